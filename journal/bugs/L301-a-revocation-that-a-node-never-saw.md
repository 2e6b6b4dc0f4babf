# L301. A node that never saw a credential listed does not know that it was revoked

**Found by** the author of [the fix for L204](../1802-a-config-line-has-a-member.md), which leaves this case.

**How it showed.** A node's config listed another bank's credential by hand. The node was down while that bank listed the credential on the ledger and revoked it, and afterwards let it in.

**Cause.** The ledger keeps no trace of a revoked credential.

**Fix.** From protocol version 3 the ledger keeps the keys of each member's latest 4,096 revocations, and a node holds its config against them. They are in a ring, since a table that is full
would have to refuse a revocation. Only the member itself can push one out, and it could as well list that key again. Revocations from before the move left no trace, so the upgrade has a step for them.

**Tests.** `a_revocation_ends_a_credential_at_a_node_that_was_down_for_as_long_as_it_was_listed`, and the ledger's `revocations::`.

**Cost.** Up to 128 KiB of state and of memory for each member.
