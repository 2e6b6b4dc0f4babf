# 106. Attacking disaster recovery

**Problem.** A recovery checkpoint is the one exception to promise 3, so someone who had written none of it attacked it before it was merged.
We found no way to lose or move a saved transfer within [the bound](../docs/operate/disaster.md#what-can-be-lost). We found two ways across a recovery without
its digest, one false verdict from the audit, and five ways to block a recovery that the bound allows. Using a recovered network showed two more faults.

| Attack | Cause | Fix |
|---|---|---|
| Restore a later backup, be refused, empty `data/` and start again. The node now follows the recovery | The refusal came after the start had moved the keyring to the backup's checkpoint | The chain is verified before a replica or an offline tool sees it |
| Restore a later backup that lacks one checkpoint | The check stopped at the hole, and looked only at whether signatures were present | The same check follows the signatures, and refuses a hole |
| Give `audit --recovery` a log that the old committee certified. It is "sound" | The digest was allowed, and not demanded | Each digest must be reached |
| Copy an honest report's offer and its proof. Nobody can tell which of the two to leave out | The proof of possession named no node | It names the node key |
| Add reports from an earlier disaster. Their lost authors are seated, and there is no quorum | Nothing dated a report | A seat needs a witness's report, or one dated after the last close |
| As drafter, date the plan just after the last block, which shortens or ends its trusting period | Only the last block bounded it from below | Each survivor refuses a plan that is dated over a minute before its own report |
| As leader, spoil the signatures on a justify. An honest report that holds the block is called false | A node skips the signatures of a QC that it knows | Such a justify is passed over |
| None: a node key changes in mid-handover, and its member can witness for only one committee | Each seat demanded its own node key | The new key speaks for both |
| None: ask for a statement after any recovery. The index has stopped for good, and feeds with it | The indexer executes the log a second time, and knew only ordinary blocks | It replays as a replica does, and waits for the rest of a block that may be a recovery's |
| None: repeat `adopt` after the next close. It asks for a new report, which erases the node's keys | Only a log that ended at the checkpoint counted as adopted | So does one in a later epoch |

Two attacks failed. In 500 seeds the correct machines stood down one by one amid random faults and attacks, and the rest ran on after the plan was
made. They committed nothing that it lacked. The Python and Java SDKs refuse a real recovered network without its digest, and read across the recovery with it.

## Options

**Where to check the chain.** In `restore`, a copied folder or a disk snapshot would go unchecked. In the replica, the chain is read after the
keyring has moved, which was the flaw. Checking as the store opens covers every path, and replaces the check in the replica. The cost is that a node
which has lost both `keys/` and a checkpoint file needs its trust renewed.

**How to tell a stale report.** Its checkpoint cannot tell, because an honest survivor may be epochs behind and a rebuilt one has only its anchor. A
nonce would need a round of agreement before anyone could report. A date needs neither, and a witness does not depend on it.

**A wrong guess.** We first thought that the date was enough. A plan that is dated a little early makes its own reports look later than it, so the offer
must also differ from the key that the seat has.

## Left as it is

- A liar can still delay a plan by one round, by claiming a longer log. The message names it.
- Whoever stole a lost member's node key can report for it, or answer a later roll call. That member counts as Byzantine.
- The checker of recorded histories rejects the close of a recovery, so it cannot yet judge a run that crosses one.
- The models know nothing of offers, dates, node keys, disks, the audit or the index, which is where all ten faults lay.
