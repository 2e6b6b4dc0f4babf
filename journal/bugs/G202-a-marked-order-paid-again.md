# G202. The very same call with `?new=true` paid again

**Found by.** A tester of the gateway.

**How it showed.** A marked order was paid, the store was restored, and its repetition was paid too.

**Cause.** The mark passed every stray, the order's own included.

**Fix.** Every request carries a tag of its key, by which a forgotten order is found ([1720](../1720-tags-in-the-gateways-requests.md)). The mark never passes a tag. It passes a request with no tag only if the same call without it was told of that request.

**Test.** `gateway::forgetting::every_kind_of_order_has_its_first_answer_after_the_store_is_lost_and_no_other_body_has`, and
`gateway::untagged::a_doubt_names_every_like_request_with_no_tag_and_only_a_caller_who_was_told_can_pass_them`.
The tester's script demanded a 409 on its way, which a tagged order no longer gets. A copy without that line shows the bug in 02233261, and passes now.

**Cost.** A caller that has suspects must first make the call without the mark.
