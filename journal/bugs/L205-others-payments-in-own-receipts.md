# L205. A credential that only pays read other banks' payments in its own receipts

**Found by** a tester of the ledger's rules and the API.

**How it showed.** Its client had returned one row of a payroll, and had settled a netted set. Their receipts gave the other rows, and a payment between two other banks.

**Cause.** A proof holds the whole entry, and a set every payment, while access was judged by the sender alone.

**Fix.** Every answer to such a credential passes a screen, on each kind of call and stream. It lets those two receipts through only to a caller that submitted the very request.

**Test.** `a_service_gets_no_receipt_of_its_own_client_that_holds_the_payments_of_others`.

**Cost.** Each call of such a credential keeps its request until the answer. If one of those two took the sequence of its own request, it is told that it may not see that, and needs a credential that reads all to learn it.
