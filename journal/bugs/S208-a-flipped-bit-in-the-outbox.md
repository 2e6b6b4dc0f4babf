# S208. One flipped bit in a stored request paid its key again

**Found by** a tester of the command and the SDKs.

**How it showed.** After one bit of the stored signature was flipped, the command, Python and Java each paid again and reported success.

**Cause.** Nodes give a used sequence's receipt before any check. Its bytes differed from the damaged ones, which passed for a lost race.

**Fix.** An outbox verifies each request that it reads, and a damaged one makes the call unknown. No SDK says `SequenceTaken` or `CalledOff` of a request whose signature does not hold.

**Test.** `test_a_damaged_request_is_not_signed_again` in `sdk/faults/test_outbox.py`.

**Cost.** A signature is verified at each read of a stored request, and at each lost race.
