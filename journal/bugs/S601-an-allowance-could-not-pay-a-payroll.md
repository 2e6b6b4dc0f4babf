# S601. A client with an allowance could not pay a payroll

**Found by** a tester of payrolls, as a lead.

**How it showed.** A long batch from another client's account was refused with "account 5 belongs to client 0, not 1", if the credential could read that account. A short batch was paid.

**Cause.** The check before a payroll took only the owner for a payer.

**Fix.** It reads the limits of such an account. The bank's treasury passes, and so does an allowance whose caps cover the largest row and the sum.

**Tests.** `payroll::a_payroll_is_paid_from_anothers_account_if_all_of_it_is_allowed` and `payroll::a_treasury_sweeps_anothers_account_in_a_payroll`.

**Cost.** Each run reads the limits of each payer that is another's. The ledger refuses a treasury's row to an account that is not its own, unless it has an allowance too ([S624](S624-a-treasurys-allowance-was-not-checked.md)).
