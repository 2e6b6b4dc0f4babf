# 221. G8: after about 1,500 epochs no client could start from a digest

**How it showed.** 80 ms from a node with 1,600 epochs, `trust renew` with the latest digest gave up after 15 s.

**Cause.** The search walked from epoch 0, eight checkpoints to a round trip.

**Fix.** All three SDKs look at the first page, which has genesis, and then go back from the epoch that the node says it is in. A digest that has not expired is near there.

**Test.** `trust/discovery.rs`, `test_discovery.py` and `DiscoveryTest`.

**Cost.** A digest from the middle of a very long history is found later than before, and one over 1,500 epochs old may not be found in time.
