# Q401. A payment to a BIC went to the bank that no longer had it

**Found by** a tester of the gateway.

**How it showed.** A BIC moved to another bank. The gateway showed a later position, and then paid the former bank.

**Cause.** It used any copy of the directory that was under a second old.

**Fix.** A BIC is looked up in a copy that is no older than the last position that the gateway has seen. A change that comes while the order is under way is concurrent with it.

**Test.** `a_bic_never_stands_for_an_account_that_it_had_before_a_position_which_the_gateway_has_shown`.

**Cost.** A payment to a BIC waits for a read of the directory. Under load those of 20 ms share one.
