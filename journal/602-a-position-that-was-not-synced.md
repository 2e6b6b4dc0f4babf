# 602. V53: the command and the Rust SDK showed a position that was not yet durable

A break of the fix for [V50](560-the-sdks-keep-their-position.md).

**How it showed.** Under `strace`, a read whose position was already in `epochal.seen` was shown with no sync. If that file's writer had been killed between its rename and its sync,
a power loss could then undo the position, and a later read could be older. No power loss was staged.

**Cause.** Reading the position from the file was taken to mean that the disk had it. Python and Java already synced.

**Fix.** The folder is synced in that case too.

**Test.** `a_position_that_is_already_in_the_file_is_synced_before_it_is_shown`.

**Cost.** One sync of a folder, usually a clean one, where there was none.
