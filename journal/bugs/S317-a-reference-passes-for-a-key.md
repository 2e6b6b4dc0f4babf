# S317. A key that was never used was taken for used

Found by a tester of the clients.

**How it showed.** A shop passed on a customer's payment under the reference that it came with. Its own key of the same name was then refused, or exited 0 and paid nothing.

**Cause.** The start of a reference counted as a key's tag.

**Fix.** Every keyed request has its tag as its nonce, and only a nonce gives a receipt or a refusal (journal 1900).

**Test.** In `sdk/faults`, `test_a_reference_does_not_pass_for_a_key`.

**Cost.** Up to 16 bytes for each keyed request. A key is unknown if the very same payment, with its reference, is older than the folder.
