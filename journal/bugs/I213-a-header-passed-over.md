# I213. A payment went to another bank than its business header named

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** A header's `To` named a bank by `AnyBIC`. The payment got `ACSP`, and went to `CdtrAgt`.

**Cause.** The reader took only `FIId/FinInstnId/BICFI`, and treated any other `To` as none.

**Fix.** It reads `AnyBIC` too. A payment or a return whose `To` has no BIC gets `RC01`, unless it has an `InstdAgt`. A second `AppHdr` used to replace the first in silence, and is now refused.

**Test.** `a_business_header_is_followed_by_its_any_bic_and_is_never_passed_over`.

**Cost.** A sender whose header names a bank only by its name or clearing number must add `InstdAgt`.
