# G216. After a caller was added, a restored store repeated events

**Found by** a tester of the gateway, from a caveat in the guide.

**How it showed.** A stored cursor gave two payments a second time.

**Cause.** That of [G204](G204-a-rebuilt-store-hid-events.md).

**Fix.** [A cursor is now a place in the log](../1801-a-cursor-is-a-place.md).

**Test.** `a_cursor_means_the_same_in_a_new_store_whether_another_caller_has_come_or_gone`.
