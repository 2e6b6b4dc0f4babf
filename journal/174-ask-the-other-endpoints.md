# 174. G11: one endpoint hid a payment from a feed, and denied every statement

**How it showed.** The first endpoint left a payment out of a feed, which moved past it for good. It also served empty statements. Those
failed their proof every time, though an honest node stood next in the list.

**Cause.** A feed was one node's word. A statement's completeness was checked after the failover had ended.

**Fix.** A statement that fails its proof is read again from each endpoint alone, until one proves. A feed asks every endpoint, and merges
their pages as far as all of them reach. Entries that are not the client's are dropped first, so that they can neither move it on nor hold
it back. The accounts' counts of postings would prove a feed, but only from a mark for each account, and not for an account that is hidden
altogether.

**Tests.** `withholding.rs`, `test_a_node_cannot_hide_lines_or_pass_off_anothers_payment` and two tests of `ByzantineTest`.

**Cost.** Each poll of a feed is a call to every endpoint, and takes three seconds while one is down or silent. A feed is still not proved:
it can skip an entry if no honest keeper of statements answers in that time. A wrong mark is tried at every endpoint before it fails.

**Superseded,** for feeds, by [350](350-a-feed-is-proved.md).
