# G210. A 409 named a payment to somebody else

**Found by.** A tester of the gateway.

**How it showed.** Two orders of a pay run differed only in their payees. Whoever checked the named entry found the order new, and paid it twice.

**Cause.** The store kept only the last stray of a trace.

**Fix.** Every request carries a tag of its key, by which a forgotten order is found ([1720](../1720-tags-in-the-gateways-requests.md)). Requests with no tag are all kept, and a 409 names each with its payee. A migrated store reads those that it had dropped.

**Test.** `gateway::forgetting::every_kind_of_order_has_its_first_answer_after_the_store_is_lost_and_no_other_body_has`, and
`gateway::untagged::a_doubt_names_every_like_request_with_no_tag_and_only_a_caller_who_was_told_can_pass_them`, and
`gateway::untagged::a_store_of_format_1_keeps_its_orders_sends_those_pending_and_reads_the_strays_that_it_dropped`.

**Cost.** A store of format 1 that had strays scans its orders once, and reads the strays again, before its first order.
