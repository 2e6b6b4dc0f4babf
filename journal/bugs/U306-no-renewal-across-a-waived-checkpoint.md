# U306. The trust of a home from before a waived checkpoint cannot be renewed

**Found** by a tester of the operator's tools. The restored node stays `recovering`, and `trust renew --home` fails.

**Cause.** A renewal demands every checkpoint from the home's pinned one to the digest, to tell whether the home followed that history.

**It is open.** The fix changes a rule of trust, so it needs a model first, and none has been tried. The design is this:

1. Fetch ancestors backwards from the digest. Accept a shorter run only if the ledger, proved under that digest, waives the checkpoints before it. One endpoint's refusal must not be enough, or a liar could cost a node its data.
2. A home that is older than the run can be neither confirmed nor ruled out. Treat it as one that went astray: set its data aside, and erase its voting keys but for one that the checkpoint seats.
3. Show in `spec/` that such a key cannot sign twice, with the cosigner's record as the only memory.

**Test.** `waived_trust::the_trust_of_a_home_is_renewed_across_a_waived_checkpoint` is expected to fail.
