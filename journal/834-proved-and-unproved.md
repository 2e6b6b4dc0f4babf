# 834. R33: `verify --archive` listed positions as both proved and unproved

**How it showed.** After a restore the archive held a short copy of a segment beside the whole one. The short copy's last positions were in both lists.

**Cause.** Each copy was judged alone, and the lists were merged apart.

**Fix.** A position is unproved only if no copy of it is proved.

**Test.** `the_entries_of_a_short_copy_are_not_called_unproved_if_a_longer_copy_is_proved`.

**Cost.** None. Neither the problems nor the exit status change.
