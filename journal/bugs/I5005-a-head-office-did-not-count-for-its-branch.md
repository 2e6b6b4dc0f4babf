# I5005. A head office did not count for its branch in an answer by `TxId`

**Found by** a tester of ISO 20022. The payment's `DbtrAgt` was a branch, and the answer named its head office. It got `NOOR`.

**Cause.** The search by `TxId` had its own comparison of banks, with `==`.

**Fix.** That comparison is gone, since [one function](../3441-one-function-resolves-a-reference.md) now chooses for every kind of name. It costs nothing.

**Test.** `a_head_office_names_the_payment_of_its_branch_by_its_id`, in `gateway/iso_naming.rs`.
