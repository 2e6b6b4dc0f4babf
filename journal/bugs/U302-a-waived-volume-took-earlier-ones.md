# U302. A waived volume was never published, and nodes forgot the entries that it had to prove

**Found** by a tester of the operator's tools. No node then served receipts that were neither lost nor waived.

**Cause.** A proof from a public archive needs the headers of later volumes. A waived volume counted as published even if its publisher held it.

**Fix.** A publisher uploads a waived volume whenever it can build it. Members do not check such a volume, so `forget_pruned` also stops once any entry comes before a waiver.

If the volume was lost for good, a node that lacked the earlier entries still could not prove them. So a publisher now uploads each volume's *bridge*, the nodes that it completes, as a small object of its own.
For a waived volume that it cannot build, it takes them from [its own bridges](../1701-bridges.md). Its scrub adds them for older volumes. A reader asks for one only if the volume's header is lost, and verifies the proof as ever.
Members do not compare bridges, as they do not compare parity, so the stop of `forget_pruned` stays.

**Tests.** The store's `waived_volumes` tests.

**Cost.** After a waiver, nodes go on relying on their own archives. A publisher makes two more small requests for each volume.
