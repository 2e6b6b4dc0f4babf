# S210. Python made a new outbox where a volume was not mounted

**Found by** a tester of the command and the SDKs.

**How it showed.** With `outbox` a link into an empty mount point, Python paid a key again.

**Cause.** It resolved the broken link, and then made its target.

**Fix.** It makes the folder before it resolves the name, which fails on a broken link. An empty folder is covered by the fix of K209.

**Test.** `test_an_outbox_whose_volume_is_not_mounted_is_not_made_anew` in `sdk/faults/test_outbox.py`.

**Cost.** None.
