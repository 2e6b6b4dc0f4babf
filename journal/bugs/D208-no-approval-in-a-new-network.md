# D208. A network founded from an export paid without the second key

**Found by** a tester who followed other testers' leads.

**How it showed.** A payment of 5,000.00 that the old network refused was the first entry of the new one.

**Cause.** A genesis holds no approval rule, and the export neither carried nor listed them.

**Fix.** Such an account opens with its debits frozen. `approval-rules.csv` and `allowances.csv` list what to set again. To carry the rules themselves would take a new format of genesis.

**Test.** `an_account_that_needed_approval_pays_nothing_alone_in_the_new_network`.

**Cost.** Its bank must set the rule and lift the freeze before it pays anything.
