# 890. BUG: S50, without the governors a lost member holds the others up for ever

**Answered by [an export](1021-exporting-a-ledger.md#s50), and now a limit.** Nothing is lost, no answer is wrong, and the log goes on. It is a cost of the fix for [S22](533-a-minority-that-returns-first.md).

**How it showed.** A disaster unseated five members of ten. Four came back, and the fifth had lost its node, operator and recovery keys. Too few governors had their keys to cancel its return.
After twenty closes and a second recovery, the four had no seats and a leaver had not left.

**Cause.** Only the absent member or the governors can end a wait for missing stake. It is the same for an absent newcomer, with no disaster.

**No rule of seating can fix it.** The log of this case has the same entries as that of S22's attack, in which the absent member is honest and kept out. A rule that lets the others in here lets the attackers in there, however long it waits.
So somebody must decide. The operators who sign a recovery could, if a plan could cancel joins or name new governors. That is a new power and a new format, and was not built.

**What helps.** Any one of the member's node, operator and recovery keys ends the wait, and so do enough governors' keys from their backups. None but the first belongs on a validator's machine.

**Tests.** In `ledger/tests/rules/disaster.rs`, `members_return_and_leave_after_a_disaster_that_took_the_governors_keys` is expected to fail. `a_recovery_key_ends_the_wait_for_a_lost_member_without_the_governors` passes.
