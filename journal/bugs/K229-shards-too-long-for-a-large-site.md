# K229. Relays cannot reach all of a large site (open)

**Found by** a review of vast committees (journal 1460).

**Cause.** A payload has at most 256 shards, and a relay sends at most `MAX_RELAY_BYTES`. A shard of the largest payload is then too long to send to a site of 360, and the rest must fetch the block. How long that takes is still not measured.

**Test.** `a_relay_may_send_a_shard_of_the_largest_payload_to_all_of_a_site_of_hundreds`, which is expected to fail.

No fix was tried. A leader could split such a site into several audiences, or keep its payloads to what its widest audience can be sent.
