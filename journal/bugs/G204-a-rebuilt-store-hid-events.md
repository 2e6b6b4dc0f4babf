# G204. After a caller was removed, a rebuilt store hid another caller's payments

**Found by** a tester of the gateway.

**How it showed.** A stored cursor passed over payments in silence.

**Cause.** The store counted the events of all the feeds that it followed, so a cursor depended on the history of the configuration.

**Fix.** [A cursor is now a place in the log](../1801-a-cursor-is-a-place.md).

**Test.** `a_cursor_means_the_same_in_a_new_store_whether_another_caller_has_come_or_gone`.
