# R311. Listing one service shut a founder's own credential out of the other banks

**Found by** a tester of the fixes to access.

**How it showed.** In a network that the first release had founded, a bank listed a service, and its `own.token` then got 401 everywhere else.

**Cause.** [The fix of L204](../1802-a-config-line-has-a-member.md) took the founders' lines for invitations.

**Fix.** A line of the first release, which names no member, ends only with a revocation that the node has seen.

**Test.** `an_invitation_gets_no_more_than_the_ledger_gives_it_and_a_line_of_the_first_release_outlasts_other_listings`.
