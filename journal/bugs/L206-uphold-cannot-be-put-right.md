# L206. The governors' last decision in a dispute over a key was refused

- **Found by** a tester of the ledger. They upheld the owner, the thief and the owner again. The third was `already_approved`, and the thief took the bank.
- **Cause.** A digest is carried out once, and this motion's occasion did not change when it was undone. `ReplaceGovernor` had the same fault.
- **Fix.** A spent digest of those two is hashed again until it is fresh. Upholding what is upheld is `already_approved`, so a late approval starts nothing, and an upholding voids the open approvals for the other side. This takes [protocol version 3](../1821-protocol-version-3.md).
- **Test.** `version_3::the_governors_can_uphold_the_owner_again_after_they_have_upheld_the_thief` and `a_governor_can_be_given_a_key_that_it_has_had_before`.
- **Cost.** One hash for each time that the motion was carried before.
