# 232. Q3: a false index in a public archive stopped every node that searched it

**How it showed.** In an attack on the fix for B12. One archive gives an index whose head is said to lie near offset 2^64, with a true
checksum. Any search for a receipt that reaches it then panics.

**Cause.** Frames were read only from a node's own files until B12, and the reader added to an offset without a check.

**Fix.** No frame lies beyond 2^62, so such an index is damaged, and the next archive is tried.

**Test.** `an_index_that_points_far_beyond_its_end_stops_no_node`.

**Cost.** None. An archive that lies can still make a search slow, by as many as 448 indexes.
