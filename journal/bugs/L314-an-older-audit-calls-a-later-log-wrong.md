# L314. An audit that was too old for the protocol version called a sound log wrong

- **Found by** a tester of the ledger's fixes, with the audit of 02233261 and a log of version 3.
- **Cause.** The audit replayed epochs of any version by the rules that it had.
- **Fix.** It stops at a checkpoint that begins a later version than it runs, and asks to be upgraded. The checkpoint must be signed or vouched for by its digest, so a forger cannot pass a false log off as a new one.
  The program of 02233261 cannot be mended, so the runbook tells auditors to upgrade first, and the tester's script, which runs that program, still fails.
- **Test.** `auditing::an_audit_asks_for_an_upgrade_at_a_later_protocol_version`.
- **Cost.** None.
