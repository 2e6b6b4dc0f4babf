# 063. An adversary that searches

**Problem.** Hundreds of thousands of seeds and 22 named attacks missed two halts that reading found
([048](048-uncommitted-chains.md)). Random faults do not add up to a plan, and a named attack does only what its author
thought of. A seed also asked for progress only after the faults had ended, so a slow attack could not fail it.

**Options.** Only the last was built.

| | |
|---|---|
| Fuzz messages, guided by code coverage | Almost no mutation survives a signature check, and a stall covers no new code |
| Twins: two honest replicas with one key | The seeds have it. It gives equivocation, and no message that an honest replica would not build |
| An attacker written from nothing | To stay in the committee it must execute blocks and answer roll calls, so it would be a second replica |
| **Real replicas as puppets, with filters and rules round them, bred by the harm that they do** | An empty strategy is an honest validator, so shrinking leaves just the attack |

[docs/internals/simulator.md](../docs/internals/simulator.md#the-adversary) describes it. It sees only events and actions. Even memory is measured from outside, by
delivering each payload in a buffer that counts itself until it is dropped. One core runs two to five trials a second.

## Faults planted back

Each counts as found only if its strategy passes with nothing planted. Processors differed by up to a factor of two.

| Fault | Searches | Found | Core-minutes to each find | In all |
|---|---|---|---|---|
| The long chain | 4, on two threads | 3 | 1.8 and 4.8 as a halt, 4.9 as memory | 14 |
| The whispered answer | 8, on eight threads | 1 | 16 | 436 |
| The crowded block server | 8, on one thread; then 2, on eight | 2 | 4.3 by its own bound, 27 as a stall of 28 s (20 s without it) | 86 |

The first two rows are for the code with most of the fixes below, and the third is mostly for earlier code. Twenty earlier searches,
of about three core-hours in all, had not found the whispered answer. It needs a validator so slow that it declines to lead for 30 s on
end. Three caveats. The planted long chain has no window at all, where the old code checked the newest block, so it is easier to
find. The crowded server is planted as one share for each node key, and not as the old first-in, first-out queue. And the bound
that catches it was written by someone who knew of it.

## What it found in the real code

| Finding | Core-minutes | Fix |
|---|---|---|
| A relay sent a shard to 32 observers, over its limit | 0.1 | Reading had just found the same |
| A replaying validator asked silent peers again and again, and failed views lengthened each wait to 17 s. Its clients waited over 26 s | 0.9 | The peer table keeps the time spent waiting for each peer, and the quickest is asked |
| The same for blocks, where the quorum needed the validator: no commit for 26 s | 10 | The same |
| The same with each of a member's observers in turn | 26 | A failure counts against all of a member's keys |
| A validator stored two blocks for one place and accused nobody, if the second came after the view, or after a restart | 0.7 | A rival is looked for in any view |
| The same, if a commit had meanwhile removed the first from the tree | 1.4 | The signed header is kept until its height commits |
| Byzantine leaders make rounds slow and views fail, and are then waited for 5 to 14 s each | 18 | Left open then. [080](080-a-ceiling-on-a-turn.md) has the fix |

The last search of the real code ran for 10.1 core-hours: 87,000 trials in eleven searches of eight threads. Eight found nothing.
One found the observers, and two the open finding. So the code does not yet survive ten core-hours. The bound was not widened to
let it: a turn of five seconds is what the timeouts are meant to give.

**Wrong guesses.**

- The first fix doubled a peer's time at each failure. After a partition every honest peer then looks slower than a Byzantine one that
  answers just before each timeout, for ever. Adding up waits gives each peer an equal share of our time instead.
- One measure for blocks and entries failed two old scenarios. A peer that has forgotten a block is still good for its entries.
- One finding, 351 MiB of memory, was the harness's fault. It pushed messages past the inbox that the node bounds for each link, and
  counted them. It now respects that bound, and measures when the inbox is empty.
- A trial's own memory is not bounded. Two searches with planted bugs died at 17 and 32 GiB.

## Bounds, and the models

Marking each bound in the code would go stale, so `variants/bounds` moves each limit and sees whose trace changes. Without the seeds and
the load scenarios, of 38 limits, 13 bind as they are, and 18 more when tightened, in a scenario that still passes. No scenario
reached `REPLAY_AHEAD`, `REPLAY_IN_FLIGHT`, `REPLAY_RANGES` or `REPLAY_STEP`, nor state sync's `ALWAYS_REPLAYED`,
`FAR_CHUNK_ROUND_TRIPS` or `MAX_COMMIT_BYTES`.

Tying the models' weakenings to the code took 19 new planted bugs. The simulator missed four, and has a new scenario for each. Two old
ones, `justify_need_not_be_an_ancestor` and `vote_need_not_descend_from_the_last`, were caught by random forgers before votes were
collected in every site. In the run after that the first was missed, and the second had not been caught when the run was stopped.
The cause was not established. They are now left to the tests of the rules, which catch them every time.
