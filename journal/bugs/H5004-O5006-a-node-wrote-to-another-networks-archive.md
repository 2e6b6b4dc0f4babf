# H5004 and O5006. A node wrote to another network's archive

**Found by.** A tester of the history, and a tester of the operator's tools.

**How it showed.** The wrong disk was mounted under a running node, which overwrote that archive's checkpoints. The index of statements was uploaded even to an archive that the node had refused.

**Cause.** The archive's network was checked once in a run, and only by the thread that uploads segments.

**Fix.** Each upload of a checkpoint, a segment, a renewal or a run first reads the archive's oldest checkpoint. A publisher reads the volume before the one that it uploads.

**Cost.** Two small requests for each upload. A swap between the check and the write can still let one object through.

**Test.** `foreign::a_running_node_writes_nothing_once_another_networks_archive_has_taken_the_place_of_its_own`.

**What was considered, and what is left.** Checking again only after a failure would miss a swap between two rounds.
