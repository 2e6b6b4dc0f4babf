# 1802. Each credential in a config has a member, and the ledger can end it

**The problem.** Both the config and the ledger say who may call, and the config won. A line that the node could not tie to a member was let in.
That gave [L204](bugs/L204-a-revoked-credential-lived-at-its-inviters.md), [L203](bugs/L203-a-removed-bank-came-back-at-a-restart.md), [E206](bugs/E206-an-application-that-was-never-admitted.md) and [K213](bugs/K213-a-credential-listed-by-hand.md).

**A line with no member.** Older configs do not show whether it is the bank's own service or another bank. Refusing all of them would stop every such service at the upgrade.
While no member stands removed, none can be a removed member's, so they are refused only from then on. The node names them in its log at each start.

**A revocation.** The ledger keeps no trace of one.

| Option | Verdict |
|---|---|
| An invitation expires after some days | A leak lasts until then, and older invitations have no date |
| The ledger keeps revoked keys | It needs a protocol version, and cannot cover earlier revocations |
| The node reads each operator's old requests at its start | It is exact, but access would then wait for history, which may be archived or waived |
| **The node notes which lines it has seen on the ledger, and an invitation ends once its member lists anything** | Built |

Only the line's own member counts, or any member could end another's credential by listing and revoking its key.

**What is left.** A node that did not run, or ran an earlier release, for the whole time that a credential was listed does not know of its revocation.
An invitation then lasts until the bank lists a replacement, and a line that was added by hand or by the first release until its operator removes it ([L301](bugs/L301-a-revocation-that-a-node-never-saw.md)).
