# G509. A return that got 400 or 409 had sent its proof

**Found by** a tester of the gateway, as a lead.

**How it showed.** The log grew by an entry, though such a call promises to send nothing. No money moved.

**Cause.** The proof went before the order was held against the log's strays, and its refusal was given as 400.

**Fix.** A return is first checked for doubts. If the ledger refuses its proof, the return is sent all the same, and gets 402.

**Test.** `a_return_whose_proof_the_ledger_refuses_gets_402_since_something_was_sent` and `a_return_that_is_in_doubt_or_malformed_sends_no_proof`.

**Cost.** That 402 says only that the payment was not proved. The gateway's log says why.
