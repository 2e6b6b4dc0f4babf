# U402. `verify --home --archive` passed a short archive, once the node had noticed the loss

**Found** by a tester of the operator's tools.

**Cause.** The node renames the manifest of a segment that it misses to `*.lost`, and the check looked only at `*.manifest`. An operator could then erase the old archive, which had the only copy.

**Fix.** The check also demands those segments, but for the entries that peers have replaced or the governors have waived.

**Test.** `short_archives::an_archive_lacks_what_its_node_has_missed_in_it_until_peers_have_replaced_that`.

**Cost.** A second listing of the archive, if a segment is lost.
