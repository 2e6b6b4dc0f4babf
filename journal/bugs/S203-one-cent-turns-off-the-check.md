# S203. One cent into the paying account turned off the check of its funds

**Found by** a tester of the command and the SDKs.

**How it showed.** A payroll of 30,000.00 from an account with 10,000.00 passed its check, and paid a third of its rows.

**Cause.** Any payer that the file credited was exempt.

**Fix.** The check runs through the rows in order, with each payer's balance.

**Test.** `test_a_payer_can_spend_only_what_earlier_rows_have_brought_it` in `sdk/faults/test_payroll.py`.

**Cost.** None.
