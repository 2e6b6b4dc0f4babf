# S205. A read of another network erased a profile's position

**Found by** a tester of the SDKs. After one read with another network's `--digest`, a node that was cut off gave a balance from before a payment, with exit 0.

**Cause.** All three clients read another network's position as zero, and then overwrote it.

**Fix.** `NAME.seen` belongs to the network that first wrote it, and any other keeps `NAME.seen-N`. Turning the old position into a note was considered first. A reader takes no lock, and could have missed both the note and the file.

**Test.** `test_another_network_does_not_erase_the_position` in `sdk/faults/test_trust.py`, for each client.

**Cost.** Each write of the position reads the small file once more.
