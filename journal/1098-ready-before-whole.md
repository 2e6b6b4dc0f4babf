# 1098. BUG: H49, a validator is ready before it is whole

It lost data, and is **fixed**.

**How it showed.** `outsider promises -script hasty-disks -seed 4101` restores the first form of `every-disk`: each of four operators empties `data/` once the last node is ready and votes. All four did so
within five seconds, and entries 212,993 to 488,051 were then on no node. Balances, checkpoints and progress were intact. The runbook forbids that order, and `status` said not to stop the node. But a rolling
replacement that goes by `/ready`, as Kubernetes' does, reads neither. No node logged a warning for the gap, and `status` went on saying that it was being filled.

**Cause.** One signal answers two questions: whether clients should come here, and whether the next machine may go. The first release chose the clients, so that a gap never turns them away.

**Test.** `operators_who_wait_only_for_ready_and_for_votes_lose_no_entry`, in `sim/tests/scenarios/lost_history.rs`, failed before the fix.

**Options.**

| Option | Against it |
|---|---|
| No votes until whole | A gap that nobody can fill stops the log, and so does one dead validator of four while another refills for days |
| Not `ready` until whole | Such a gap takes every node out of its load balancer. So does an outage of a node's own archive, and a newcomer is out for days |
| Not `ready` while the node has a gap that **its disk lost**, and validators with over a third of the stake say that they are whole | It changes what history.md promises of `ready`, and what `a_validator_with_a_gap_votes_and_is_ready_but_is_no_margin_to_anyone` asserts |

The third looks right. It needs no timer, Byzantine validators alone cannot keep a node unready, and a gap that nobody can fill turns no client away. The API should go on answering meanwhile, and what takes
`ready` to mean "has caught up" needs a field of its own: the SDK's choice of endpoint, `enroll`, the margin, and the ties of credentials.

**The fix** is the third, with two changes that came of building it. The old meaning of `ready` is now `serving`.

- It covers every seated validator with a gap, and so a newcomer too. An empty disk cannot tell what it has lost, and the ledger does not record since when a member has sat. The old
  checkpoints would tell, at the price of a search on each start. But a rolling replacement should not count on a newcomer either. The cost is that a load balancer which goes by `/ready`
  leaves a newcomer out until it has the history. The SDKs go by `serving`.
- It counts a third of the *others'* stake, and counts a seat that is out of reach as whole. With a third of all the stake, the rule would never hold for a validator with 70%. And a node
  that had yet to reach a whole peer would be ready for a moment, which is all that a script needs.

A validator that has a gap and is ready all the same now warns, since that means that most others lack history too. The test of a validator with a gap asserted the fault, that it is `ready`.
It now asserts that it serves and is not ready, and all else as before.
