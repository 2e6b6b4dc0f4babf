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
