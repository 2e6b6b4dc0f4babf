# R203. An export founded no network once the minimum stake had been raised

**Found by** a tester of the operator's tools.

**How it showed.** `genesis assemble` refused the exported stake as too small, and any other as not the export's.

**Cause.** A raised minimum binds only later requests, but a genesis holds every founder to it.

**Fix.** The export lowers the minimum to the smallest founder's stake, and says so.

**Test.** `founders_whose_stake_is_below_a_raised_minimum_found_a_new_network`.

**Cost.** The new governors must raise it again.
