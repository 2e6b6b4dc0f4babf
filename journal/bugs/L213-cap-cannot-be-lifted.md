# L213. `SetCeiling` said `already_approved`, and left the member capped

- **Found by** a tester of the ledger. The governors cancelled the wrong member, and gave it the same ceiling again.
- **Cause.** The test for a motion with no effect compared only the amount.
- **Fix.** It is refused only if there is no sanction either. This takes [protocol version 3](../1821-protocol-version-3.md).
- **Test.** `version_3::the_same_ceiling_again_lifts_a_cap`.
- **Cost.** None.
