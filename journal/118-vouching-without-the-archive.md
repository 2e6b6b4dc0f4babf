# 118. D3: nodes vouched for pruned history that they could not read

Also found as A12.

**How it showed.** Three nodes were restored from the backup of one that pruned, with no archive set. They reported no gap and vouched, and the only
holder was told to switch off.

**Cause.** A manifest counted as the segment. An archive that was unset or out of reach was only logged.

**Fix.** With no archive set, pruned segments are a gap, and their manifests are set aside as for any loss. With one, the store reports
`is_readable` only once the archive has listed every object at its size, and only while its rounds succeed. Without that the node is
not whole, and withdraws its claim.

**Test.** `without_an_archive_pruned_segments_are_a_gap_…` and `an_archive_out_of_reach_costs_old_reads_and_the_claim_to_them_…`. The second
replaces a test that pinned the bug, and keeps its other assertions.

**Cost.** An outage of its archive takes a node that prunes out of the margin. The archive thread reads every manifest at a start.
