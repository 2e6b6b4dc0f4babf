# R319. Two banks that wait for `spare` are released together

**Found by** a tester of the operator's tools and their fixes.

**How it showed.** Two of four banks waited while a third was away. Both waits ended at its return, both banks stopped, and the log halted.

**Cause.** The wait reserves nothing. Each answer is true when it is given.

**It is open,** and no fix has been tried. A node whose operator waits could tell its peers, who would count it out if its number is the lower.

**Test.** `of_two_banks_that_wait_at_once_only_one_is_told_that_it_is_spare`, which is expected to fail.
