# Q501. A funding hold answered for the payment

**Found by** a tester of the gateway.

**How it showed.** A customer funded a payment with a sealed hold under its UETR. A caller with both accounts got that hold's `ACSC` for a rejected payment, and `RJCT` for the repeat of a settled one.

**Cause.** The fix of [G406](G406-another-callers-hold.md) tested only other callers' holds.

**Fix.** No hold within the bank is a payment that it sent, and one that carries ISO 20022 comes before one that does not.

**Test.** `another_callers_hold_with_the_uetr_hides_no_payment`.

**Cost.** A repeat may open the payment's details once more. A payment that 02233261 refused with `AM05` for such a hold is taken if it comes again.
