# N1102. `validator enrol` met the ceiling only after the money was paid in

**Found by** a reader of the manual.

**How it showed.** With a ceiling of 1,000, `validator enrol 1000000` waited for the whole amount, and was then refused.

**Cause.** Only the ledger compared the two, at the command's last request.

**Fix.** The command compares them before it sends anything, using the status that it reads anyway. That status is not proved, but a false one can only stop the command or leave the check to the ledger.

**Test.** `a_newcomer_is_postponed_until_it_runs_and_then_takes_its_seat_as_others_leave_and_restake`.

**Cost.** The command can no longer be started while the governors have yet to raise the ceiling. `test_a_bank_enrols_before_any_import` asked for more than its ceiling, and now has that raised first.
