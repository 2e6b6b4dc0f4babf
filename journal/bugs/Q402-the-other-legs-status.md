# Q402. An enquiry with the ids or the bank of one leg got the status of the other

**Found by** a tester of the gateway.

**How it showed.** A bank passed a payment on with its own `InstrId` and no `TxId`. Asked by the ids of the settled leg, the gateway gave the `RJCT` of the onward one.

**Cause.** The onward leg was ruled out only by an id that it had and that differed. `OrgnlInstrId` and the bank were not compared.

**Fix.** A received leg that has all the ids is meant if the onward one lacks any. An enquiry that names a third member does not mean the onward leg.

**Test.** `an_enquiry_with_the_ids_or_the_bank_of_one_leg_never_gets_the_status_of_the_other`.

**Cost.** None.
