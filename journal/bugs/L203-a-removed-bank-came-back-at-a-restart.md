# L203. A restart gave a removed bank the whole ledger again

**Found by** a tester of the ledger's rules and the API.

**How it showed.** The bank was invited before its admission, was removed, and changed its node key. Its inviter refused it until the next restart.

**Cause.** The line was tied to a node key, and one that matched no member was let in.

**Fix.** [Such a line is refused](../1802-a-config-line-has-a-member.md).

**Test.** `an_invitation_whose_node_key_is_no_members_is_refused`.

**The script** stops, since `invite` now refuses a bank that has not been admitted. A copy in which the command of 02233261 writes the invitation, on a network of protocol version 2, gets 401 before and after the restart.
