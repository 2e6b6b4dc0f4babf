# I5009. After a change of accounts, an answer rejected the wrong payment

**Found by** a tester of ISO 20022. A bank's callers were given an account that had already been paid. An answer by that payment's `TxId` rejected another bank's payment with the same id.

**Cause.** The index of ids had one cursor, and the gained account's events lay before it.

**Fix.** Each set of accounts and clients has a cursor of its own, over the same rows. The cursor of earlier releases is not read, so a hole that they left is filled too.
The long histories that the gateway keeps in memory had the same fault when callers were reloaded. Each now knows for which set it was read.

**Cost.** After the upgrade, and after each change of that set, the first answer by `TxId` has all received payments opened again. A cursor for each feed would read only the new account, but a page of events cannot be asked for by feed.

**Test.** `an_id_fits_the_earlier_payments_of_an_account_that_the_gateway_has_gained`, in `gateway/iso_naming.rs`. No test covers the histories in memory.
