# 134. I9: steps that were "safe to repeat" were not

**How it showed.** A survivor repeated `disaster report` after `adopt`, which erased the key of its new seat. `adopt` said `Adopted` again, and the network never committed. Apart from that, `genesis install` could not be run again
after a kill at 23 of its 58 writes, nor could an early `join`.

**Cause.** `report` could not tell a repeat from a second disaster, and `adopt` looked only at the log. `install` and `join` took their own remains for another's home.

**Fix.** `report` refuses while the node holds the key of a seat in a recovery checkpoint after which it has logged nothing, unless it is given `--recover-again`. A repeated `adopt` fails without that key.
Making a home, and founding in one, each leave a marker until they are done, and clear what they wrote if they find it. A founding that lacks only its trust anchor keeps its signing record.

**Tests.** `a_report_that_is_repeated_after_the_plan_was_adopted_does_not_erase_the_new_seats_key` and `a_founding_or_a_join_that_was_cut_short_can_be_run_again`.

**Cost.** One more option.
