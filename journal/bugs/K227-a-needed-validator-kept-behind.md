# K227. Attackers keep a needed validator behind (open)

**Found by** a reader of journal 1462. The scenarios passed because they allowed 30 or 300 s.

**Cause.** Byzantine leaders certify large blocks that one honest validator never sees, and then withhold their votes. It must fetch those blocks from servers that the attackers keep busy.

**Test.** `attackers_that_keep_a_needed_validator_short_hold_no_transfer_for_five_seconds`, which is expected to fail. Attackers that hide a slow validator have W21's expected failure, and no new one.

No fix was tried. A cure must serve first the seats that a block's QC lacks, by their stake.
