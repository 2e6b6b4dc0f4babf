# Z5008. An applicant shut out another bank's credential

**Found by** a tester of the ledger's rules and of access, on 2f0f3bd6.

**How it showed.** A new bank gave the digest of another bank's credential in its application. Once it had listed a credential of its own, each node that had invited it answered that credential with 401, even the victim's own node.

**Cause.** The config's line took the place of every listing on the ledger, and ended as the applicant's invitation.

**Fix.** A line for another member hides only that member's listing. The same line could also have confined the victim, let it expire, or given its reads the applicant's name, and can do none of that now. [3411](../3411-one-set-of-rights-for-each-credential.md) has the design and the options that lost.

**Cost.** While a node has yet to read its ledger, a signed token whose line for another member is refused gets 503 and not 401.

**Test.** `a_line_for_one_member_neither_ends_nor_confines_the_credential_that_another_lists`, in `api/auth/tests.rs`.
