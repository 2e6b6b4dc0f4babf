# D1051. A revoked caller could still give an order

**Found** by a tester of deployment. A caller sent a payment's headers, its token was revoked, and five seconds later it sent the body. The payment was made. A body may take up to a minute, and a thief could keep thousands of such calls open.

**Cause.** The gateway checked the credential only when the headers came.

**Fix.** It checks again at the end of the body, and answers 503 if the credential or the caller's rights have changed.

**Test.** `gateway::reloading::a_call_that_began_before_its_token_was_revoked_orders_nothing_afterwards`.
