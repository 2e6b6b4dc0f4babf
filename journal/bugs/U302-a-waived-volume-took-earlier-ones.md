# U302. A waived volume was never published, and nodes forgot the entries that it had to prove

**Found** by a tester of the operator's tools. No node then served receipts that were neither lost nor waived.

**Cause.** A proof from a public archive needs the headers of later volumes. A waived volume counted as published even if its publisher held it.

**Fix.** A publisher uploads a waived volume whenever it can build it. Members do not check such a volume, so `forget_pruned` also stops once any entry comes before a waiver.

**Still open.** If the volume is lost for good, a node that has already forgotten the earlier entries cannot prove them from the archives. Publishers would have to upload [its bridge](../1701-bridges.md) in its place, and members compare that as they do a volume. That is a new kind of object, and has not been built.

**Tests.** The store's `waived_volumes` tests. One of them is expected to fail.

**Cost.** After a waiver, nodes go on relying on their own archives.
