# G502. A dump of format 1 stopped a running gateway's orders until somebody restarted it

**Found by** a tester of the gateway, as a lead.

**How it showed.** The gateway ran on, and could not read its counter.

**Cause.** Only a start migrates a store.

**Fix.** The gateway exits, so that its supervisor starts it again. To migrate in place would have had to renew all that a start reads once, such as the old rejections.

**Test.** `a_gateway_exits_under_a_dump_of_format_1_and_migrates_that_when_it_starts_again`.

**Cost.** A restart.
