# D412. A node reported a gap that its own archive held

**Found** by a tester of the operator's tools. The manifests had been deleted, and the node asked its peers for entries that it had archived itself.

**Cause.** A node looked in its archive only for segments of which it had a manifest.

**Fix.** When it first lists the archive after a start, it notes the segments that end in a gap. It takes one back if its entries hash to the root with which the log goes on, and its bytes have the digest in its name. The name alone would not do, since an archive can hold a history that was given up. So a gap closes from its end, and what lies before a segment that is truly lost is still left to peers.

**Tests.** `short_archives::segments_whose_manifests_are_gone_are_taken_back_from_the_archive_only_if_they_are_true`.

**Cost.** Each such segment is read three times.
