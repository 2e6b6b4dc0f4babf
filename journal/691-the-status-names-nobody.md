# 691. S41: the status did not name the member that held up a join or a leave

**How it showed.** Byzantine members asked for stake, stayed away from the roll call, and then asked for another stake or none. A healthy bank and a leaver waited for `absent_newcomers` at each close, and no member's status
said `own_answer`. One motion for each attacker ends that, but the governors had to search the log to learn whom to cancel. Since [S25](572-a-newcomer-that-makes-way.md), the request could be many epochs back.

**Cause.** The status showed only the latest request and what that waits for, which any new request resets.

**Fix.** It also has `awaited` and `withdrew`, which no request resets, and `epochal status` prints them. The rules are the same.

**Test.** `governors_that_go_by_the_status_end_every_wait_with_two_motions_for_each_attacker`, in `ledger/tests/rules/absences.rs`, plays 100 random histories. After each close that holds up the two, the status must name
an attacker and no other, and the motion against it must be in order.

**Cost.** Two more fields in each member's status. An honest member that lowers or raises its awaited request is named too, so the governors still call its operator first.
