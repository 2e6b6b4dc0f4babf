# R312. A credential that had expired or been narrowed on the ledger read everything at its inviters

**Found by** a tester of the fixes to access.

**How it showed.** Other banks refused it, and both inviters served another bank's balance.

**Cause.** The invitation's line has no expiry and reads all, and only a revocation ended it.

**Fix.** Once its bank lists an invited credential, that listing takes the line's place.

**Test.** That of [R311](R311-a-founder-shut-out-by-its-first-listing.md).
