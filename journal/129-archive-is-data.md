# 129. I10: an archive that was `data/` by another name deleted the history

**How it showed.** Each node read a segment back from itself, and then pruned it.

**Cause.** Nothing checked where the archive was, or whose.

**Fix.** A node refuses an archive that has the device and inode of `data/`, or lies within it. It writes nothing to one whose oldest checkpoint
is another network's.

**Test.** `an_archive_in_the_data_folder_is_refused_by_any_name` and `an_archive_of_another_network_is_not_written_to`.

**Cost.** None.
