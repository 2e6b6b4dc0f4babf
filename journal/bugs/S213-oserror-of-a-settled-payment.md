# S213. Python raised `OSError` of a payment that had settled

**Found by** a tester of the command and the SDKs.

**How it showed.** On a full disk, a `submit` that learned of a close raised an error that is no `EpochalError`.

**Cause.** A failed write of the trust file escaped from the verification of the receipt.

**Fix.** The failure is logged, as in Java, and the write is tried again at each poll. The call is unknown if its position cannot be saved either.

**Test.** `sdk/python/tests/test_unsaved_trust.py`. A first test passed without the fix, because a poll learned of the close before the receipt did. It stays, for all three clients, as `test_a_payment_is_done_or_unknown_if_a_close_cannot_be_saved` in `sdk/faults/test_doubt.py`.

**Cost.** None.
