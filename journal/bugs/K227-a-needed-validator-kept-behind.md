# K227. Attackers keep a needed validator behind (open)

**Found by** a reader of journal 1462. The scenarios passed because they allowed 30 or 300 s.

**Cause.** Byzantine leaders certify large blocks that one honest validator never sees, and then withhold their votes. It must fetch those blocks from servers that the attackers keep busy.

**Test.** `attackers_that_keep_a_needed_validator_short_hold_no_transfer_for_five_seconds`, which is expected to fail. Attackers that hide a slow validator have W21's expected failure, and no new one.

**What we tried.** The transfer takes 9.5 s with fifty attackers. Serving every seat that the QC lacks before all others leaves 9.5 s, and serving those by their stake 9.6 s, since the attackers sign nothing and look like their victim.
A server that sends 128 MiB/s, and not 16, gives 4.0 s, or 3.0 s with the first change. That was not kept: it lets attackers fill a gigabit link, which the limit is there to prevent.
