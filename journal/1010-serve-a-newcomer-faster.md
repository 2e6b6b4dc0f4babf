# 1010. Serve a newcomer faster, and never slow the log for it

It deletes [the throttle](655-a-throttle-for-a-newcomer.md), which 1b93e7e4 still holds, and closes [S51](891-a-paused-newcomer-throttles-the-log.md) and [S52](892-a-tenth-of-an-epoch-is-too-short.md).

**The problem.** The main job ran at 1b93e7e4 on 36 machines, with no fault and no attacker. Its worst-window p99 was 12.5 s, and had been 0.6. The 30 newcomers finished their state sync, found themselves
behind, and had the log throttled three times. From second 57 to 82 it settled about 10,000 of 30,000 transfers a second. S51 had been filed as the price of a rare pause or a lie, and it was the ordinary join.

The throttle had been narrowed twice already ([710](710-an-honest-join-throttled-the-log.md), [780](780-a-newcomer-that-is-still-syncing.md)). No third rule could work, since validators cannot tell an honest
node that is slow from one under siege. And the two open bugs pulled apart: S51 wanted less throttling, and S52 more.

**The choice.** A newcomer catches up if it is served faster than the log grows. The throttle lowered the second rate for everyone. Now the first is raised, for those who are behind:

1. History and state go in equal shares to all members that have a seat or ask for one. By stake, a newcomer with a hundredth of the stake had about a sixth of the mean share, and needed as many bytes as anyone.
2. A node serves history at five times its log's recent rate, from 32 MiB/s, as before, to a cap of 128 that the operator can set. A node cannot measure what its link can spare.
3. A replay fetches one range for each seat, from 8 to 48, within the same 32,768 entries in flight. Up to eight seats nothing changes.
4. Once a third of the ranges are done, one that has taken twice their median and a round trip is also asked of a server that has finished one: a hedged request.

`Lagging` and the roll call's extra minute stay, since they hold up only a close. The message `Throttle`, the rationing of time, the throttled budget, their model and three planted bugs are gone.

| Considered | Why not |
|---|---|
| No throttle, and nothing in its place | In a trial two sieges then kept the bank out |
| Four times the serving rate, with shares by stake | Marginal in that trial: S52 passed with 8 ranges and failed with 64 |
| Four times the rate at all times | A crowd could then take 1 Gbit/s from every validator of an idle network. Now it must first fill the log, in its own name |
| Relays that push blocks to newcomers | The besiegers bypass relays, and they do nothing for a node that is behind already |
| The greater of an equal share and the share by stake | Not built. A third of the stake on one seat, beside a third of the seats, would halve a small newcomer's share |
| Equal shares of blocks too | Not built. A quorum can wait for a heavy seat's blocks, and a newcomer that lacks blocks soon replays instead |

**What each part gains.** In the simulator, equal seats are at three sites 80 ms apart, and just under a third crowd every server and send the newcomer nothing. It asks for the least stake, and is paused for 5 s. The
figure is the seconds that it then takes to come within a second of the head (`time_to_catch_up` in `blinded_newcomers.rs`, one seed).

| Seats, and transfers a second | All four | Without 4 | Nor 1: shares by stake | Nor 2: a fixed 32 MiB/s | Nor 3: eight ranges |
|---|---|---|---|---|---|
| 16, 30,000 | 2.75 | 4.7 | **not within 20** | | 5.4 |
| 16, 60,000 | | 5.4 | | 14.6 | |
| 16, 100,000 | 4.0 | 8.3 | | | |
| 31, 30,000 | 4.5 | not within 15 | | | |
| 48, 30,000 | within 1.4 s of the head after 6.5, and no nearer than 1.2 when the run was stopped at 10 | 16.3 | | | |

Each of the last three columns lacks the hedge and that one part. The gain of many ranges is small at 16 seats, and was not measured beyond: a run of 48 takes up to an hour. Nothing larger was run.

**A wrong guess.** The first three parts passed every siege, and seemed enough. But the sieges have six seats. Among 31 the newcomer stood still for seven seconds. Entries are executed in order, and among 31 ranges
one nearly always goes to a silent server, and then to another. So more ranges made that more likely. Servers that answer just within the timeout were worse, since nothing replaced them.
In `replay.rs`'s test, with a third of 100 seats Byzantine, 300,000 entries took 2.6 s beside silent servers and 7.2 s beside slow ones. With the hedge both take 1.3 s.

**Cost.** Byzantine members with most of the seats and little stake now get most of each server of history, where they got under half. The scenarios of `kept_behind.rs` have such attackers, and pass unchanged.
Wire version 7.

**Tests.** The long sieges of `blinded_newcomers.rs` pass unchanged, and so do the tests of S51 and S52. S52's lost only the requests for the throttle with which its attackers began.
`a_roll_call_waits_for_a_small_newcomer_that_has_been_outrun` now pauses its newcomer, since the attackers no longer outrun it. `laggards.rs` replaces the four tests of the throttle's own rules
with two: a lying newcomer slows no request and fails no view, and a member that asks for nothing cannot hold a roll call.
