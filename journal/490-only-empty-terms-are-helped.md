# 490. W20: attackers kept timeouts short by helping only the terms that placed nothing

Found by attacking the fix for [C6](186-timeouts-without-limit.md).

**How it showed.** In the simulator, four validators of thirteen hid an honest one with a round trip of 20 s. They voted only for the leader that ended a long stall, and then once each in their own views.
No transfer was saved in an hour and 720 views, and timeouts did not grow.

**Cause.** After sixteen views without a commit, leaders propose [empty blocks](205-the-blocks-of-failed-views.md). If the first QC came after the end of the term, the second block was both empty and `last`.
That handover by an honest leader undid a round of doubt and reset the time of failures, and let each Byzantine leader do so again. The argument for progress assumed that the next honest leader would hand over too.

**Fix.** A leader that keeps overdue requests does not hand over until a block of its term has been offered the oldest. That one request needs no room in the cache. So whatever stops timeouts from growing also shortens the lists.

**Test.** `slow_network::a_transfer_is_saved_although_attackers_help_only_the_terms_that_place_nothing`, in which the transfer now takes six minutes.

**Cost.** The term that ends a stall takes one more round if requests are overdue, and places them. No format changed.
