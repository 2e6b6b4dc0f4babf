# G5001. A look-up denied a paid key that had spaces or quotes around it (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** A key of a fixed width paid in a header. A look-up of the same text gave 404.

**Cause.** A header drops those characters. [G901](G901-a-padded-key-in-a-batch.md) had a batch and a `DELETE` refuse such a key, each by a call of its own, and left the look-up out.

**Fix.** `json/keys.rs` reads every key into one type, which carries any flaw of its spelling. A key with a flaw is looked up as it stands, since a header in quotes can have used it, and gets 400 if it has no order. That covers a path which is not ASCII too.

**Cost.** None.

**Test.** `a_key_that_is_spelled_in_another_way_is_neither_denied_nor_paid_again`.
