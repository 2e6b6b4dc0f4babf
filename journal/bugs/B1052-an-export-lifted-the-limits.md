# B1052. An export lifted the scheme's limits

**Found by** a tester of the scheme ([3150](../3150-testing-the-scheme.md)).

**Cause.** A genesis had no place for the time limit or the largest amounts. So a network that was founded from an export took payments of any size, and fell back to the old genesis's cut-off in UTC. No command said so. Nor did a genesis's summary show a BIC that its assembler had written in.

**Fix.** The export and the genesis carry both limits and the next day's cut-off, and each founder's check refuses other limits. The summary shows them, and any BIC or encryption key.

**Test.** `the_schemes_limits_and_cut_off_hold_in_the_new_network_and_a_capped_account_pays_nothing`.
