# B1051. An allowance passed an account's caps

**Found by** a tester of the scheme ([3150](../3150-testing-the-scheme.md)).

**Cause.** The caps were the owner's own allowance, so only the owner's payments counted. An owner with a cap of 1,000 gave another client of its bank an allowance, and that client paid 4,000.

**Fix.** Another client's payment draws on its allowance and then on the caps. A hold's slot records that it drew on both, so a hold from before the caps gives nothing back to them. The flag lies in bytes of `member` that were always zero.

**Test.** `what_another_client_pays_under_an_allowance_counts_against_the_accounts_caps`.
