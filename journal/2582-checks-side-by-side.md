# 2582. The checks run side by side

## The problem

`make test` took 45 minutes on 32 cores. Its four stages ran in turn, and most cores were idle for most of the time: the tests on real processes mostly wait, and the models' cases ran one at a time.

## What we did

No test was dropped or shortened, and no limit was loosened.

- Each step is a target of the Makefile, and begins once what it needs has been built. `.ci/step` times each, and prints the table at the end.
- A step that only computes runs under `chrt --idle`. It gets a core only while nothing else wants it, so a compiler or a solver does not delay a validator that has a real clock.
- The Rust tests are built once, and nextest runs them from a list of binaries, so no step waits for Cargo's lock. The linters build in a folder of their own, for the same reason.
- The models' cases run in parallel.
- The rehearsal of an upgrade measures latency, so it still runs alone, last.

A machine with fewer than 24 cores runs the stages in turn, as before.

## What we did not take

**A fixed set of cores for each stage.** The stages end at different times, so any split leaves cores idle. Priorities share them with no table to keep true.

## What it gave

On 32 cores, from a clean clone, the tests were built after 218 s. The three SDKs' suites had ended by 662 s, and the tests with a real clock by 757 s. All but the upgrade had ended after 18 min 35 s, and the upgrade takes 39 s more.
The simulator's scenarios ran beside that run, from another build, and needed some minutes longer. **So no whole run has yet come in under 20 minutes.**

The run is now short of processors. The steps used about 30,000 processor-seconds: 9,800 for the simulator's scenarios with toy signatures, 5,300 for the tests with no clock, 4,200 for the build and 3,500 for the tests with a clock.
The scenarios also begin late, since their build has the lowest priority, and their longest tests begin last. Building them first, and starting those tests first, is the next thing to try.

## Tests that failed now and then

| Test | Cause |
|---|---|
| `a_deployed_run_serves_only_tls_archives_and_reports_its_lags_and_its_changes_of_leader` | A dead member's roll call left 0.9 s to spare before the load ended. The load is now longer |
| `a_payment_is_pending_while_the_ledger_is_down_and_one_that_nobody_answers_expires` | A time limit now runs from the message's own time, so its 3 s had become a limit on the gateway's first call. It is now 10 s, and the hold probably no longer expires during the outage |
| `an_order_that_was_paid_and_that_the_promoted_standby_lacks_is_not_paid_again` | PostgreSQL did not start in 90 s, once, while other builds saturated the disk. It is unchanged |
| `a_network_of_the_first_release_is_migrated_and_loses_nothing` | A bug of the node, mended in [2721](2721-a-migrated-key-that-stayed-whole.md). In one run of eleven, a migrated node still had a whole key after 90 s. The last node to start answered the roll call 70 ms before the close, and no second close came. Its answer may have missed that close, after which it should have asked for another |
