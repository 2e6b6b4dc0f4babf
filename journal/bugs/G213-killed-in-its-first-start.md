# G213. A gateway that was killed while it made its store never started again

**Found by** a tester of the gateway.

**How it showed.** 39 of 100 aimed kills left a folder that failed each later start. It was found again as J207.

**Cause.** Fjall makes its journal before its version file, and cannot go on from between.

**Fix.** Each database is made under another name, and then renamed.

**Test.** `a_database_that_was_half_made_is_made_again`.
