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
