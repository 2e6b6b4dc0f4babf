# 271. U2: a restarted validator never recovers while epochs are short

Caused by the fix for [C4](139-c4-a-restored-machine.md).

**How it showed.** `a_short_search_finds_nothing` found a stall that reached its bound. Two Byzantine validators of seven voted, but answered no challenge. A restarted validator was
still recovering fourteen epochs later.

**Cause.** It needed its own report, which counts after six seconds. Each new epoch began that wait anew, and an epoch lasted a second and a half.

**Fix.** The six seconds run once after a start, across epochs, and only while a bare quorum has reported. A new epoch gets what is left of them, and at least 0.3 s. That is enough for
what the wait is for: an honest witness of the earlier life that can be heard within it brings the node to that life's epoch and view.

**Tests.** `the_wait_for_others_goes_on_across_epochs`, and the kept strategy `reports-withheld-over-short-epochs.toml`.

**Cost.** A witness that first gets through at the very end of the six seconds, with a new epoch, has 0.3 s for its report.

**One addition to the simulator.** Whether a seed of the administration family met a node that declines a new key was left to chance, and a hundred seeds could all miss it. Each such
seed now ends by cutting off a validator while the keys change. What comes before, and what is asserted, is unchanged.
