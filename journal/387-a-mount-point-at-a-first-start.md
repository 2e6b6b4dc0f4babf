# 387. X12: a mount point was taken for a new archive

**How it showed.** At a first start without its disk, or at any start if a stray file lay under the mount point, the node archived and pruned onto the wrong disk. Mounting the right one then hid those copies.
A public archive was begun there in the same way. It is what the fixes for Q7 and Y1 left.

**Cause.** Any folder would do at a first start, and any that was not empty afterwards.

**Fix.** A folder is an archive only while it holds the file `epochal-archive`. The node makes that only with a folder that is missing, and lies in the home or beside it. Any other is marked by the operator.
This replaces the memory of devices and inodes. `verify --archive` and `audit --archive` need no mark, and no longer make a folder that was mistyped.

**Test.** `a_folder_is_no_archive_until_it_is_marked_as_one_even_at_a_first_start`.

**Cost.** One more step for an operator, without which the node warns and prunes nothing. A folder that is emptied, mark and all, while the node runs is now out of reach, and not a loss.
