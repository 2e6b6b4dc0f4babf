# I311. An enquiry about a settled leg got the rejection of the onward leg

A tester of the ISO 20022 fixes found it. A bank failed to pass a payment on, asked by the ids of the leg that it had received, and got `RJCT`.

**Cause.** An enquiry was compared only with an onward leg that had been placed.

**Fix.** An order is compared by its amount. If ids or an amount fit the received leg, and nothing rules out an onward leg that was never placed, the answer is `PDNG RC01`.

**Tests,** in `gateway/iso_doubts.rs`: `an_enquiry_that_fits_a_settled_leg_never_gets_the_rejection_of_the_onward_leg`.

**Cost and limits.** Such an enquiry must be sent again with a bank or a message named. A rejection keeps no ids, and both legs may have the same.
