# 117. D1: replacing disks one at a time erased saved entries

Also found as A1 and B1.

**How it showed.** Four honest operators each replaced a disk once the last node said `voting, ready`, as the runbook told them. About 320,000 saved
entries were then on no disk.

**Cause.** A node votes once it has the state, long before it has its history. Its role, the margin and the runbook all went by votes. And its
`HoldHistory` stood for as long as its seat, so it could release a leaver on the strength of a disk that was gone.

**Fix.** One predicate, `Replica::is_whole`, decides the role (`rebuilding` or `voting`), what the node tells its peers, the margin, an alert
and `status --wait-until`, on which the runbook now waits. The node still votes and stays `ready`: otherwise a gap that nobody can fill
would stop the log, or take every node out of service. For that case the governors have `WaiveHistory`. A node that cannot vouch
withdraws its claim, and the releases that rested on it are taken back. Claims carry a revision, since a node request has no sequence
and could otherwise be replayed. A node with no claim on the log withdraws once all the same, to void one that a leader may be keeping
back. The model in `spec/` now loses disks.

**Test.** `lost_history.rs` in the simulator; the rules in `ledger/tests/rules/handover.rs`; and `every_disk_is_replaced_in_turn_…` on real
processes, with and without pruning, which ends with an audit. The test of a claim that outlives its disk now waits until the node
votes, where it waited for `ready` with a gap held open. Its assertions are unchanged.

**Cost.** A rolling replacement takes as long as the backfills. `HoldHistory`, the member's record and the peers' status each have a new field. A
validator that is rebuilding adds one entry an epoch while a leaver waits. A claim still counts between the loss of a disk and the
withdrawal, during which that validator is one of the faulty ones.
