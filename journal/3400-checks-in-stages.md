# 3400. The checks run in stages

**The problem.** CI refused two changes in a row, each for a test that fails now and then, and release 0.4.0 itself then failed a third. [B5001](bugs/B5001-tests-that-failed-now-and-then.md) has each cause.
All were likelier under load, and the checks made their own load. [2582](2582-checks-side-by-side.md) had started every step at once, to end within 20 minutes.

A tester of the checks measured that run. Just after the build, four suites with a real clock began together, and each sized itself for all 32 cores. They had 54 runnable threads on average and 93 at the worst, beside about 140 at idle priority.
Up to 8.9 GB was unwritten, and tasks waited on the disk up to 24% of the time. Slow syncs broke more tests than a lack of processors did.

**The wrong guess** in 2582 was that idle priority keeps a build from delaying a validator. It does so for the processor, and not for the disk.

| Option | |
|---|---|
| Retry a test that fails | Two of the five causes were bugs of the product, which a retry would have hidden |
| Loosen the limits of time | They are what those tests check |
| **Stages** | Chosen. First all that only computes, then a sync of the disk, then Rust's tests with a clock on half of the cores, then the SDKs' suites two at a time, and the upgrade alone |

**Seeds.** The simulator's last 200 seeds came from the clock, and the property tests had no fixed seed. Either could refuse a change for an older bug. `make test` now has the same seeds every time, and `make fresh` tries new ones and runs the outside checker.
The lab's tests and the SDKs' still draw keys and references afresh, and they have a real clock anyway.

**Finding such tests before they are merged.** `testing/repeat` runs a test 30 times, five at once, on two cores that two spinners keep busy, and adds up to 100 ms to each sync.
That costs 2 minutes for the archive's 20-odd tests, 7 for one test of a whole bank, and over half an hour for ten runs of the gateway's four imports. So a test with no thread or clock is far cheaper to add.

**What was left.** The limits of wall time that the tester listed are still there, in `test_vouching.py`, `quorum.rs`, `growth.rs`, `limits.rs`, `test_client.py`, `test_silent_endpoints.py` and `SilentEndpointsTest`. Each is the subject of its test, and none has been seen to fail.
The three schemes that give out ports still do not see each other's claims. The stages keep Rust's apart from the SDKs'.

## Two scenarios lost their luck

A genesis of protocol version 5 has another hash, and so has every block after it. To the simulator that is a new seed. Two scenarios with one seed each had passed before the version moved, and failed after it. A second reader found no change of behaviour in that commit at version 5.

| Scenario | Limit | Its seed now | Six other seeds now | The same six before |
|---|---|---|---|---|
| `censors_that_stuff_the_leaders_of_twenty_validators_…` | A wait of 5 s | 7.2 s | 3.4 to 4.2 s | Not run |
| `slow_machines_stay_prompt_when_a_region_freezes_in_a_roll_call` | A p99 of 2.5 s | Over it, with a longest wait of 3.8 s | 2.2 to 2.9 s, and three miss | 2.2 to 2.9 s, and two miss |

Both show bugs that were open already, K20 and K226, and no fix was tried this time. The 7.2 s is above the worst that [1232](1232-signatures-and-the-mempool.md) saw, which was 6.3. Each is now marked, with its seed and its limit unchanged. A wait of 10 s still fails the first, and one of 5 s the second.
Both run with leaders that rotate. With the default term, the first waited 1.4 to 2.5 s in six seeds, and the second kept its limit in eight of eight.

## Checks that are weaker

The second reader agreed to each of these, and to the two marks, if they were recorded.

- An import of a gateway's old store may take five times as long before `import_through_kills` fails.
- `make test` draws no new seeds, and nothing runs `make fresh` unasked.
- One test gives `verify` a `--digest` after a restore, so it no longer asserts what the plain command says there.

One change came after that reading. `a_used_outbox_pays_under_a_key_while_most_endpoints_are_in_conflict` wrote an empty `ready` file, which since [S5015](bugs/S5015-an-empty-ready-file.md) has the ledger asked again. It now writes what a folder of this release holds. So an outbox of 0.4.0 needs one read before it can pay in that state.
