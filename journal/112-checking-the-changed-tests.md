# 112. Checking the tests that changed, and the tests of flow control

**Problem.** Between 13cbb57 and 87d7c65 some tests of faults had their limits, workloads or names changed along with the code. Several new tests
of flow control had never been seen to fail. Someone who wrote none of it read every such change, and planted the faults that the tests are for.

## Tests that changed

Four had become weaker. Each is restored, and the system passes it.

| Test | What was lost | Now |
|---|---|---|
| `late_calls_are_not_resent_into_an_overload…`, from 12 s to 3 s | The shorter wait is [the design](087-overload-in-the-sdk.md). But the test then passed with either half of that rule removed | One new test for each half: nothing goes before 3 s though the usual timeout is short, and at most three probes go before 12 s |
| `when_all_turn_slow_at_once_…terms_stay_whole`, from 20 views to 80 | Terms there last five rounds, not 250 ms. There are 30 views, and the 55 of terms that never grow also passed | At most 33 |
| `a_validator_that_only_times_out…` | The validator had been kept from hearing votes | It runs both ways |
| `power_losses_at_any_stage_of_a_round…` | It was pinned to one word for each page, when the default became twelve | It runs with both |

| The others | Verdict |
|---|---|
| `…in_the_lull…`, `four_floods_leave…`, `an_answer_that_only_a_validator_which_never_leads…`, `a_light_reader…`, `…miss_a_close…`, `a_machine_sits_out…`, `four_censors_in_a_row…`, `a_worthless_first_batch…` | As strict, or stricter. Each was seen to fail with its planted bug |
| `lined_up` and the test of a full validator, in `refusals.rs` | The workloads and limits of ce2520c. The second endpoint comes later, or the backlog would not line up. Two of the four fail if a refusal does not shrink a lane, and one if a dead stream's calls are forgotten |
| `…steps_down_on_time…`, once `…early…` | The same 500 ms, and no timeout. Yielding early was removed, with its unit test and its planted bug |
| `a_leader_that_grows_ever_slower…` | Stricter: 850 ms, for 2,500 |
| Java's `creditWithoutEndIsCapped` | As strict. One call more than the cap would now go to another validator, cap or no cap |
| The set-ups of `usual_round.rs` and `view_timer.rs`, and `pacing.rs` | The same assertions. Their first block now follows a timeout, since only such a block is timed |
| `an_old_header_is_wanted…` | The rule changed. It still refuses a second header for a height, and two new tests bound the new case |
| The oversized frame, an idle node's write-back, the two tests of state sync | Weakened on the way, and restored by e20b869, 911b3cb and c84adeb |
| The alert on timeouts | Its old cases stand, with two more |
| Wrong certificates and schemes, in Rust, Python and Java; the runbooks; a peer of another wire version | Stricter, or the same with the new commands. A call in the clear now gets a 401, even with the right token |
| The checkers, for recoveries, rekeying closes and `WrongKey` | Each exception needs its cause: an approved recovery, a request on the log, a later change of that key. The lab's checker allows no recovery |
| The adversary's new caps on memory | With an assertion in their place, only the strategy that was written for them reaches one |
| `bench/auditing`, `release/`, `long-join.csv` | Additions, or a harsher schedule. 0e6c7b7 changed no test |

Those that are not said to have failed were judged by reading.

## Flow control

34 faults were planted against four clauses: every valid submission gets its receipt, none is overtaken by more than the limit, a call that fails says why, and a rude
client costs only its own share. All are now in `bugs.toml`, and all are caught. No fault of the system was found. These were the gaps.

- **`…censors_it_and_yet_passes_on_its_receipts` could not fail.** Its validator waited with a function that panics after 30 s. That broke the stream, and so freed a client that had never left.
- No test had more calls than `MAX_CALLS`, so neither the bound on the queue nor the wait for a place was covered.
- New calls could go before resends. The test with that in its name queued nothing until the resends had gone.
- A stream could be denied credit without a reason, and could be told of its newest call in place of its oldest.
- Dropping the rest of a batch when credit runs out only made a test hang.

The test in `quotas.rs` of a client that never reads fails if connections or windows are unbounded. It passes without credit, since HTTP/2 stops that client first.
Credit and its division by credential rest on `credit.rs` and on the unit tests of `runtime/waiters.rs`. Memory is judged by the bytes that a client can write, and not by the process's size.

## The release's promises

By reading, each has a check that would fail: the drill in `cli/tests/processes/disaster.rs`, `release/upgrade`, and `release/check`. The drill was also run with survivors that
keep their voting keys, and fails where the lost validators come back. `release/check` runs only in `make dist`.
