# 1098. BUG: H49, a validator is ready before it is whole

It is **open**, and loses data.

**How it showed.** `outsider promises -script hasty-disks -seed 4101` restores the first form of `every-disk`: each of four operators empties `data/` once the last node is ready and votes. All four did so
within five seconds, and entries 212,993 to 488,051 were then on no node. Balances, checkpoints and progress were intact. The runbook forbids that order, and `status` said not to stop the node. But a rolling
replacement that goes by `/ready`, as Kubernetes' does, reads neither. No node logged a warning for the gap, and `status` went on saying that it was being filled.

**Cause.** One signal answers two questions: whether clients should come here, and whether the next machine may go. The first release chose the clients, so that a gap never turns them away.

**Test.** `operators_who_wait_only_for_ready_and_for_votes_lose_no_entry`, in `sim/tests/scenarios/lost_history.rs`, is an expected failure.

**Options.** None is built or measured.

| Option | Against it |
|---|---|
| No votes until whole | A gap that nobody can fill stops the log, and so does one dead validator of four while another refills for days |
| Not `ready` until whole | Such a gap takes every node out of its load balancer. So does an outage of a node's own archive, and a newcomer is out for days |
| Not `ready` while the node has a gap that **its disk lost**, and validators with over a third of the stake say that they are whole | It changes what history.md promises of `ready`, and what `a_validator_with_a_gap_votes_and_is_ready_but_is_no_margin_to_anyone` asserts |

The third looks right. It needs no timer, Byzantine validators alone cannot keep a node unready, and a gap that nobody can fill turns no client away. The API should go on answering meanwhile, and what takes
`ready` to mean "has caught up" needs a field of its own: the SDK's choice of endpoint, `enroll`, the margin, and the ties of credentials.
