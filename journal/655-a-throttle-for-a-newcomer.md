# 655. S1: the log is throttled for a newcomer that lags

It is what remained of [250](250-a-newcomer-is-kept-far-behind.md).

**How it showed.** Attackers with a fifth of the stake filled their turns with 32 MiB, withheld the blocks from two newcomers, and crowded the servers. Within seconds a newcomer was over 500,000 entries
behind, and would answer no summons. Its join and every leave waited, at every close.

**Cause.** Nothing tied what leaders can order to what a newcomer is served. Quicker fetches only moved the point at which it lost.

**Fix.** Backpressure: the throttle. The member says that it lags, and validators hold the log to about 3 MiB/s, whoever leads. Among equal seats, the smallest newcomer's share of the honest
servers is about 5 MiB/s. In the simulator, one that asks for a hundredth of the stake fetches about 26,000 entries a second under siege, while the attackers order 4,000. The roll call also waits for it, up to a minute.
A seated member that asks for a rise holds up leaves in the same way, so it is treated alike.

The member may lie, and so may validators. Each rule answers one lie:

| Rule | Without it |
|---|---|
| A leader heeds a blocking set | One Byzantine validator throttles the log |
| A voter waits for a quorum, and then for a later view | A member that tells only the voters makes honest leaders' views fail |
| An honest leader spreads its budget over time | Attackers flood honest leaders, whose full terms then follow one another at once |
| Only a tenth of the time is to be had at will | A Byzantine newcomer slows the log until the governors act |
| All are charged for what any validator asks | Byzantine validators complete a blocking set with each honest one in turn |
| The last tenth of the epoch and the roll call are not rationed | The attackers use up the time beforehand |

| Considered | Why not |
|---|---|
| Small views whenever a join is pending | Every join, and a dead newcomer, would slow the log for a whole epoch |
| Validators push blocks to newcomers | It does nothing for one that is behind already |
| A state sync in place of the replay | It does that already, and a large state takes as long as the attackers need to get ahead again |

**Limits.** A roll call that the governors call early can still be missed by a newcomer that needs over a minute to catch up, if attackers have used up the rationed time. So can the first roll call of a node that has never
reached the head. The next scheduled one is not. The rates are an estimate, and no model checks them. If Byzantine members hold most of the seats, few servers are honest, and the smallest newcomer's share of them can be under 3 MiB/s.
[909](909-the-throttle-on-real-processes.md) ran it on real processes. [W30](710-an-honest-join-throttled-the-log.md) narrowed who may use the rationed time. [S52](892-a-tenth-of-an-epoch-is-too-short.md) shows a scheduled roll call that is missed after all.

**Tests.** In `sim/tests/scenarios/blinded_newcomers.rs`, `a_long_siege_with_the_largest_turns_keeps_no_bank_out`, which is unchanged, and `a_roll_call_waits_for_a_small_newcomer_that_has_been_outrun`.
`throttling.rs` there has the lies, and `replica/src/ordering/throttle.rs` the rationing and the reserved time. The model is `throttle.rs`, with three planted twins.

**Cost.** Speed: a throttled log takes about 1.4 MB/s, or some 7,000 single transfers a second, and a greater load queues. A Byzantine member with room under its ceiling can bring that about for a fifth of the time, of which half is
in one stretch at the end of the epoch, until the governors cancel its request. So does an honest newcomer that is too slow for the load. Either can delay a close, and so an eviction, by a minute. Formats: the peer messages `Lagging` and `Throttle`.
