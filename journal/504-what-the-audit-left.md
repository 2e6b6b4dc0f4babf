# 504. The last doubts that had been written down, and the checks that are still loose

| Doubt | Verdict |
|---|---|
| After an outage of the trusting period, a needed node cannot verify a state sync ([347](347-suspicions-that-are-settled.md)) | No bug once it is renewed: `a_needed_validator_syncs_the_state_after_a_long_outage_once_its_trust_is_renewed` |
| `bench/overload` kept 43% of the rate, against its limit of 80% | It lost nothing, receipts never stopped, and latency came back. So it breaks no promise: SECURITY.md gives no rate under overload. The run shared its cores with the load and with other work. **The cause was not found**, and it has not been run since the fixes |
| `reads_are_served_at_once_while_nothing_settles` has a node answer three seconds into a cut | Its timeout is two seconds, so that is within the five turns for which [the read gate](173-b9-a-node-that-is-cut-off.md) stays open. It shows that reads are not rationed in a stall. `a_node_that_has_long_been_cut_off_does_not_deny_a_saved_transfer` demands the refusal |

The fixed seeds must now reach a link that turns slow and blocks that are withheld, as they already had to reach new node keys, roll-backs and retired keys as evidence.

These were not made stricter.

- `bench/audit` still allows silences of 15 s, counts a call that expires beside refusals as told to retry, and does not judge a change that still waits. [The outside checker](../docs/reference/promises.md) judges all three, with a limit of 10 s.
- The soak has not been run again, with seed 2 or any other.
- The adversary's search withholds blocks, but draws none of the other faults that the seeds have gained. It holds all the stake that the bound allows, and owes progress, so a roll-back of an honest validator would be beyond that bound.
