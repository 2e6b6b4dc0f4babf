# D206. A node that could not read its pruned history said `ready`

**Found** by a tester of other testers' leads, who emptied the archive's folder. The same report's `backup` is another fix.

**Cause.** Readiness asked only whether the history had a gap, and an archive that is out of reach makes none.

**Fix.** It asks what `whole` asks: whether the node can now read all that it must hold.

**Tests.** `a_node_lacks_the_history_that_it_cannot_read_from_its_archive`.

**Cost.** A pruning validator is not ready while its archive fails, unless the others are not whole either.
