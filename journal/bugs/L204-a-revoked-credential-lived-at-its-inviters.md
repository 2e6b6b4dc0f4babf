# L204. A bank that had joined could not revoke its credential

**Found by** a tester of the ledger's rules and the API.

**How it showed.** Nine seconds after the revocation was done, the two banks that had invited it still served the whole ledger to that credential.

**Cause.** An invitation is a line in the inviter's config, with no end, and the config overrode the ledger.

**Fix.** [A line of the config ends when its member revokes it](../1802-a-config-line-has-a-member.md), and an invitation also when its member lists other credentials.

**Test.** `a_revocation_on_the_ledger_ends_an_invitation_and_a_credential_that_was_listed_by_hand`.

**Cost.** A new file in the home, `credentials.json`. A bank that lists other credentials and not `own.token` must list that too.
