# 2640. A second reading of the lab and its checker

A tester who had not written [2580](2580-a-lab-that-runs-what-a-bank-runs.md) read it, and ran it with at most four founders and 100 transfers a second.

## What held

- **The checker.** A reading of the old and new checks, side by side, found no wrong history that only the old one rejects. A repeat is caught at any distance, because each sender's logged sequences are kept.
  An offer that no entry takes is judged at the end. No random histories were run through both.
- **`--bulk`** checks each commit proof with the light client, each run of entries against that proof's head, and each entry against the signature that it sent.
- **Runs** with `--deployed`, `--keyed` and `--bulk`, in several combinations, passed through kills, pauses, joins, leaves and a liar. Those that lost their quorum failed, as they should.
- **One workload folder** gave the same offers under 486dc0ef's lab and this one. No flag or field of the summary has gone.
- **Two changed tests.** `old_roots/version_2.rs` asserts what it did, through a shared function. `new_network.rs` is as strict, and its test of S450 now asserts both the refusal and the balance.

## What broke

[L721](bugs/L721-a-dead-node-counted-in-the-labs-lags.md) and [L722](bugs/L722-merge-panicked-on-a-short-file-of-offers.md). Neither let a wrong history pass.

[L723](bugs/L723-an-opening-index-counted-as-falling-behind.md) failed sound runs. It showed only once other work had saturated the disk.

## What was left

- The rule for a growing lag compares the least lag of each third. So an index that keeps up for the first third, and then stops, passes. `index_lag_ms` does show it.
  Comparing the last third with the end would catch more, but it sets a late sample against a minimum, and so could fail a lag that is steady and noisy.
- A lane of `--bulk` never returns to a validator that it has left. After a restart, that validator has no clients of its own.
- On the saturated disk, two tests of `runs.rs` failed and were not changed. The deployed run counted no closed epoch within its five seconds, and the test of pauses under two seconds missed its limit.
