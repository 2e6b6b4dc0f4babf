# 378. K19, K30 and others: what had been argued about progress, and what came of it

Three items were bugs: [W3](375-a-close-resets-long-timeouts.md), [W4](376-claims-without-limit.md) and [W5](377-one-state-sync-after-another.md). The rest follow. Where no test is named, the verdict is by reading.

| Item | Verdict |
|---|---|
| K19: a quorum that is short of processors gives no receipt for 9 s | No broken promise. A thread that is not scheduled is a finite delay, and timeouts follow it: `slow_network::workers_that_take_ten_seconds_for_a_job_only_slow_the_log`. The runs of journal 038 were not repeated |
| K30: a round trip of over 450 ms misses a term's opening | Cured by the overdue lists: `sieges::a_member_whose_request_misses_the_opening_is_not_passed_over_for_good` takes 3.4 s |
| K30: pages of just over 128 KiB slow a replay eightfold, and relays serve only the next leaders | Delays by a constant factor. Each such page advances the replay, and a block that is not relayed is fetched |
| Attackers commit faster than a needed validator can replay | Honest leaders then fail, so [the budget](293-kept-behind-by-many-seats.md) falls to 256 KiB a view |
| They leave transfers on cold accounts that take longer than a turn to execute | The budget bounds those too, and the executor's delay is [heeded](186-timeouts-without-limit.md) although they hide it |
| They hold block time, and so the epoch, while only their blocks commit | That ends with the first honest commit |
| A key that starts like the signer's shadows a request | Fixed as [M16](197-names-hold-the-whole-key.md) |
| A new observer key escapes a ban | A ban lasts a second, and extends to the member's other keys. The ordering thread is shared by member in any case |
| A Byzantine leader brings about [H3](192-h3-one-large-commit.md) on every validator | The fix holds for a commit of any size, whoever made it |

Three tests that had been loosened are strict again.

- Every siege in which the victim can list its request has a limit of 10 s, where it had up to 900. A new one has forgeries of up to 4 ms.
- The search's bound on memory counts both forms of a payload together ([journal 115](115-a-bound-in-the-wrong-unit.md)).
- A scenario catches the planted bug `withheld_blocks_are_waited_for`. The others miss it because it costs one wait of about 30 ms, far inside their limits.
