# 233. Q4: a node was whole while its archive refused the bytes of its objects

**How it showed.** In an attack on the fix for D3. An archive lists an old object and gives its size, but refuses to return it, as S3 does
once a lifecycle rule has moved it to cold storage. The node could serve none of those entries, but stayed whole, kept its claim and counted
as margin.

**Cause.** The archive counted as within reach after any round without an error, and a round that only compared sizes, or only uploaded,
read nothing old.

**Fix.** The check of each segment also reads a byte of both objects, and stays at a segment that fails. After a start or a failure, a round
counts only if it includes that check. Uploads go on meanwhile.

**Test.** `an_archive_that_lists_a_segment_but_refuses_its_bytes_is_not_vouched_for`.

**Cost.** Two more small requests a second. One such object is found when its turn comes, at a segment a second from the oldest.
