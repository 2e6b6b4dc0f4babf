# P6001. A largest amount stops an exchange that was held before it (open)

**Found by** a tester of the core, on 50ad08cc. It breaks the rule that a limit does not apply to what is already held.

**Harm.** Tier 3. The payer's money stays held until a rejection or the expiry.

**Steps.**

1. Place a hold of 50.00 EUR between two members, with a counter-transfer of 50.00 EUR.
2. The governors pass `governor set-largest-amount EUR 10.00`.
3. The payee accepts, and is refused with `above_largest_amount`.

**Control.** A hold of the same amount with no counter-transfer settles.

**Cause, by reading.** `holds::accept` in the ledger makes the second leg with `accounts::pay`, which tests today's limit. `holds::place` does not test that leg, so it also places exchanges that cannot be accepted.

**Proposed fix, not built.** Test the leg in `place`, and use `pay_any_amount` in `accept`. That changes a rule of the ledger.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
