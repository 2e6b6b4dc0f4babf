# 2721. A migrated key that stayed whole

## The problem

`a_network_of_the_first_release_is_migrated_and_loses_nothing` failed once in eleven runs: a node still had a whole key after 90 s ([2582](2582-checks-side-by-side.md)). That node had answered the roll call 70 ms before the close, and no second close came.
Eighteen more runs on a loaded machine all passed, so the cause was found by reading. The simulator can now found a network with whole keys, and showed two ways to that end.

## The first way: a checkpoint that was only heard

A close follows the last answer at once, so an answer 70 ms before it most likely **caused** it. Our first guess, that the answer had missed the close, needs the grace to end by chance at that moment.
The three others are a quorum, and certify the checkpoint alone. A node that is a little slower is shown it before its own ledger has committed the close, and enters the next epoch without signing. Only a signed checkpoint is pinned, and only a pinned one erases keys.
So the node votes with its new key and has no reason to ask for a close, while the old key stays on its disk until the next, a day later. That is so for any validator at any close, and weakens the erasure that guards against long-range forgeries.

**The fix.** A validator that has the close's commit certificate and all the blocks for it lets the shown checkpoint wait for up to a second, commits the close itself, and signs. It also spares that node a replay of entries that it already held as blocks.
No rule of trust changes. The wait is one that a slow link could have caused, and a checkpoint with any other ledger head ends it.

We did not pin a heard checkpoint once the ledger has reached it, since retired keys could have led the ledger there. A validator that lacks some of the blocks still keeps its retired key until the next close.

## The second way: a bank that starts late

The rekeying opens as soon as a quorum has started, and closed two seconds later. A bank that started after that kept its whole key as its **sitting** key. It does ask again, but the ledger allows one rekeying an hour.
In a real migration, where banks start minutes apart, that would have been the usual case, and the runbook's check for a new epoch would have passed.

**The fix.** A validator whose own key is whole is in no hurry, so it keeps a rekeying open for every seat, for a minute at most. The runbook says what to do about a later bank.
The ledger's limit could not be lifted, since a migrated network runs protocol version 1.

## Tests

`testing/sim/tests/scenarios/migrated.rs` has a scenario for each way. Without the fixes they end with one whole and one split key, and with one whole key alone. The test on real processes is unchanged.
