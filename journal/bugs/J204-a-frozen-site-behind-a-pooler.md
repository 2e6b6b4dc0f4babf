# J204. Behind PgBouncer, a frozen site stopped the other

**Found by** a tester of what the gateway assumes of its databases.

**How it showed.** The other site gave 503 for as long as the first was frozen.

**Cause.** The limit on an idle transaction was an option of the login, which the pooler drops.

**Fix.** Each transaction sets that limit itself, and the other settings are statements too. The gateway sends no options of its own.

**Test.** `behind_a_pooler_a_frozen_site_holds_up_the_other_only_for_seconds`.
