# 975. A second reading of the changed tests, and an attack on the allowance and the replay

## The changed tests

Every change to an existing test, checker, fault model and planted bug since 4e6a9bed was read by someone who had not made it. No limit, timing, workload or seed had been loosened. Three checks had become narrower, and are restored.

| What had been lost | Restored by |
|---|---|
| The planted bug `a_pause_counts_as_hearing` now breaks [the new rule for long pauses](819-a-pause-within-a-hearing.md) too, and its test has only a long one. So nothing showed that the rule for shorter pauses is tested | `rival_checkpoints::missed::a_clock_that_leaps_a_little_at_a_time_does_not_end_the_hearing`, and the planted bug `a_short_pause_counts_as_hearing` |
| Simulated machines now keep [a note](800-a-note-carries-the-wait.md), and the test of restarts without one had fewer stakes and limits than the old one | `old_keys_disk::nor_does_one_that_can_keep_no_note` has them all |
| `rival_checkpoints::conflicts::a_digest_ends_the_halt_of_a_bare_quorum_whose_validator_went_down_wary` had given up its old case for a new one | It runs both |

## Peers that answer a replay just late

This attacks [863](863-a-replay-over-a-narrow-link.md). In the simulator, one of thirteen validators replayed 28 MB, and four that seemed nearer than the rest held its pages back. Each case ran once.

| They answer | The replay takes |
|---|---|
| At once | 2.6 s |
| As soon as it has asked another | 4.1 s |
| After 0.8, 1.2 or 2.5 s | 4.9, 3.9 and 6.3 s |
| Never | 6.3 s |
| After 0.4 s, which is in time | 11.7 s |

So being late gains no more than silence. Being just in time gains more, since such a peer keeps the job for sixteen pages on average, as it did before.

## Liars that save up their allowance

This attacks [860](860-a-link-that-stood-still.md). Ten simulated validators shared four cores, under 2,000 transfers a second. Three censors sent nothing extra for 66 s, and then offered each honest one 20 MB of forgeries in a second.
These are the longest waits in the next ten seconds, from one run each.

| The forgeries are | Cores | If they answer pings | If they answer none |
|---|---|---|---|
| Forwarded | As in the table of costs | 1.5 s | 2.0 s |
| In overdue lists | The same | 2.0 s | 1.7 s |
| Forwarded | Five times slower | 4.2 s | 5.0 s |
| In overdue lists | The same | 6.1 s | 8.8 s |

So saving up costs little unless processors are short. There it makes [K20](199-a-crowd-on-eight-cores.md) worse, though not as bad as the 17 s of [liars that keep within their allowance](865-what-the-allowance-left-untested.md), and the fix stays.
