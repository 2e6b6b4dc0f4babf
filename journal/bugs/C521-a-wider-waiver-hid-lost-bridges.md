# C521. R506 remained if the waiver began before the gap

**Found by** a tester of the fixes to salvage and to `verify`.

**How it showed.** With `bridges` emptied, `verify` and `backup` exited 0, and no earlier receipt was served.

**Cause.** The check passed over a gap if the entry just before it was waived, as it is when whole volumes are.

**Fix.** It proves the last entry before the waiver.

**Test.** `a_waiver_that_begins_before_a_gap_leaves_an_earlier_entry_to_prove`.
