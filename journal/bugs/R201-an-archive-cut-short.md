# R201. `verify` passed an archive that had lost what its node had pruned

**Found by** a tester of the operator's tools.

**How it showed.** Positions 21 to 83 were in neither the home nor the archive, and both checks exited 0.

**Cause.** The archive was searched only for gaps below its last segment, and the home's check believed its manifests.

**Fix.** Both checks look in the archive for each pruned segment. An index with no segment is a gap too. A home that simply lacks a segment or a checkpoint now fails as well ([1781](../1781-one-check-of-the-history.md)).

**Test.** `an_archive_that_ends_before_what_its_node_has_pruned_passes_no_check`, `a_home_that_lacks_a_segment_and_its_index_does_not_pass`.

**Cost.** `verify --home` needs the archive if the node prunes. With no home, nothing says where an archive should end.
