# R701. Between sites, a validator with slow syncs keeps leading

**Found by** a tester of faults under load.

**How it showed.** One of seven validators had a slow disk or cosigner, with 80 ms between sites. Each of its turns ended in a timeout, and nobody got a receipt for about a second. It cost more than a dead validator.

**Cause.** Between sites a validator judged itself late only if a QC came before it had decided its vote. The disk and the cosigner delay the vote after that, so they never counted.

**Fix.** A validator sits out if its syncs take far longer than a quorum's. [Journal 2560](../2560-sitting-out-for-slow-syncs.md) has the rule and the figures.

**Tests.** `between_sites_a_slow_disk_costs_no_more_than_a_dead_validator`, and the same for a cosigner.
