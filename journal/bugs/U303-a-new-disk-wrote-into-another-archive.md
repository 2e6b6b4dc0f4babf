# U303. A node with an empty data folder wrote into another network's archive

**Found** by a tester of the operator's tools. An audit of the old archive then said `WRONG`.

**Cause.** The check of the network ran once, and passed if the node had no checkpoint yet.

**Fix.** The store leaves its archive alone until it has a checkpoint. The check also goes on past a damaged checkpoint, where it used to pass.

**Test.** `other_networks::a_node_with_a_new_disk_leaves_another_networks_archive_alone`.

**Cost.** None. An archive that was mixed before this fix stays mixed.
