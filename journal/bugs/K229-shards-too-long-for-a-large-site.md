# K229. Relays cannot reach all of a large site

**Found by** a review of vast committees (journal 1460).

**Cause.** A payload has at most 256 shards, and a relay sends at most `MAX_RELAY_BYTES`. A shard of the largest payload is then too long to send to a site of 360, and the rest must fetch the block.

**Fix.** Within its own site a relay may always send one shard of the largest payload to every seat. More shards would change which blocks are valid, and smaller blocks would be a brake.

**Test.** `a_relay_may_send_a_shard_of_the_largest_payload_to_all_of_a_site_of_hundreds`. It used to divide two constants, and so could pass only with a new rule of validity. It now counts whom the relay sends to, and still wants all 358. No network of that size was run.

**Cost.** In a site of over 339 seats, a leader can make a relay send 12 KiB to each for one block, which is more than 4 MiB in all.
Outside its site the limit stays, since it protects the long links. So over 339 seats that no site's own relays serve may still have to fetch the largest blocks.
