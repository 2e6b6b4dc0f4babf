# G207. Another body under a used key got 200

**Found by.** A tester of the gateway.

**How it showed.** After a lost store, a hold with other seconds and details was reported as done, and the true one got 422.

**Cause.** Only the kind and the transfer were compared, and the newcomer's fingerprint was then stored.

**Fix.** The order is compared with all of the logged request, whose details are opened. No caller's fingerprint is stored for a request that was read from the log.

**Test.** `gateway::forgetting::every_kind_of_order_has_its_first_answer_after_the_store_is_lost_and_no_other_body_has`, and
`gateway::untagged::a_doubt_names_every_like_request_with_no_tag_and_only_a_caller_who_was_told_can_pass_them`.

**Cost.** A gateway with no key to open the details answers 409.
