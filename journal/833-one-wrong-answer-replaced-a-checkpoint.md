# 833. R31: one wrong answer of an archive had an intact checkpoint replaced

A consequence of the fix for [U22](645-rot-in-a-second-copy.md).

**How it showed.** One read of a checkpoint came back changed, and the node uploaded its own copy over the intact object. Had that been [one which a disaster recovery gave up](584-a-given-up-checkpoint-in-an-archive.md), it would not have been set aside first.

**Cause.** The check of a checkpoint believed the first answer. That of a segment reads twice.

**Fix.** It reads twice too.

**Test.** `one_wrong_answer_does_not_have_an_intact_checkpoint_replaced`.

**Cost.** One more read of a damaged checkpoint.
