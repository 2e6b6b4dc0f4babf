# D209. A frozen bank issued money in a network founded from an export

**Found by** a tester who followed other testers' leads.

**How it showed.** Its client opened an account, issued a million and paid it out, though nobody had lifted the freeze.

**Cause.** A genesis cannot freeze a member, so the export froze only the accounts that existed.

**Fix.** A frozen member's clients, and the owner of its released stake, open with no key. `frozen-clients.csv` has the old keys. A frozen member that the others accept as a founder can give them keys itself.

**Test.** `a_frozen_members_client_can_do_nothing_in_the_new_network`.

**Cost.** The custodian must give each such client a key.
