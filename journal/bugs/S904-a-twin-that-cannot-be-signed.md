# S904. A stored request was called malformed while its twin could not be signed

**Found by** a tester of the Python SDK.

**How it showed.** A request waited in an outbox while the client's key was replaced, and the new key's signer was down. The call failed as malformed, which says that no ledger could accept the payment. A rerun then paid it.

**Cause.** The outbox reported the signer's failure as a mistake of the caller's.

**Fix.** The key is unknown.

**Test.** `test_a_stored_request_is_unknown_and_not_malformed_while_its_twin_cannot_be_signed`.
