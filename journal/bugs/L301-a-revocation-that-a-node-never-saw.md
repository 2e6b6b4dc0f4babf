# L301. A node that never saw a credential listed does not know that it was revoked

**Found by** the author of [the fix for L204](../1802-a-config-line-has-a-member.md), which leaves this case.

**How it showed.** A node's config listed another bank's credential by hand. The node was down while that bank listed the credential on the ledger and revoked it, and afterwards let it in.

**Cause.** The ledger keeps no trace of a revoked credential.

**It is open.** The ledger must keep the digests of revoked credentials, which takes a protocol version.

**Test.** `a_revocation_ends_a_credential_at_a_node_that_was_down_for_as_long_as_it_was_listed`, which is expected to fail.
