# 132. B12: no node found a receipt once its entry was left to the public archives

Also found as A9.

**How it showed.** After the founders had gone, every node served an old entry by its position, and answered `HistoryMissing` to a search
for its receipt and to a resend. A payment in doubt stayed so for ever.

**Cause.** Volumes had no index by request.

**Fix.** A publisher puts an index beside each volume, and a summary of each sender's sequences beside each run of 16, 256 and so on. The
archived position waits until they are there. A node that does not find a receipt, and lacks archived entries, searches them newest first.
They are hints: the entry is proved and must be of that request, and otherwise the next archive is tried. They are not part of the volumes,
since a newcomer could not check a summary of years that it never read.

**Test.** `a_receipt_is_still_found_by_its_request_once_its_entry_is_left_to_the_archives`, and
`a_forgotten_receipt_is_found_by_its_request_though_one_archives_indexes_are_lost_or_false`.

**Cost.** 21 bytes in each archive for each request, and a second read of each volume by its publisher. Such a search takes tens of requests to
an archive, and at most 448 indexes are opened in each.
