# 095. Carrying the log on after a quorum is lost

**Problem.** If a third of the stake lost its voting keys, the runbook said to found a new network from "the last certified
balances". No command exported them. Worse, nobody could know which they were: a leader can hand out a receipt and die with the only
commit certificate. A new network also has a new id, so every sequence, hold and old receipt would have been lost.

## What to keep

| Option | Loses |
|---|---|
| The last checkpoint | up to an epoch of saved transfers |
| The highest commit certificate that a survivor holds | what only the lost validators and a client knew (`recovery_commits_only`) |
| The longest certified branch | a commit of a later view that abandoned it (`recovery_by_height`) |
| Every block that a survivor voted for | nothing by itself, but there may be several branches, and a lone report cannot be checked |
| **The branch of the highest QC** | nothing, while the honest witnesses are a blocking set |

It is the view change's rule, with a blocking set of honest reports in place of a quorum of timeouts. A timeout binds its signer for one
view. A report must bind it for ever, since lost validators may come back and complete a quorum. So the key is erased first, and no mode
or flag is needed to keep a survivor from voting: a node without its key is already an observer.

The simulator shows that the second option is not a theoretical loss. It cuts all power as the first machine commits, and keeps three of seven.
In 12 runs of 12, no survivor had committed the entry, and the plan kept it. In 3,000 seeds of random faults, attacks and churn, with
reports gathered only until a plan could be made, every plan kept every entry that any machine had committed, and the network went on.
Eleven weakenings were planted in the code, and each was caught.

## Who counts

A report counts by **the key that it erased**, not by who signed it. That one rule covers a member that had lost its keys, one whose
report is from before it was seated again, and a joining member. It also lets any member report merely to keep its seat.

If the branch closes its epoch, the next committee may have begun unseen, so it needs witnesses too. Its ordinary checkpoint is kept
exactly as it would have been signed, because a client may hold it. The recovery then closes the *next* epoch. Putting new seats into
the old epoch's checkpoint would have made a rival to a true one.

## Who sits

Keeping every seat would keep the fault bound, but the network could not start until the lost members had new machines. Seating only
those who report starts at once, and raises the Byzantine share. We seat those who report, with their old stakes, and let a rebuilt
member report. The rest are taken to ask for their seats back, so the old weights return without any motion.

## The models

| Model | Bounds | Result |
|---|---|---|
| `ordering.py -d` | 5 blocks, 3 views; stakes 1,1,1:1 and 2,2,1:2 | safe, in 6 s each. With 6 blocks and 4 views, safe in 74 s, which `spec/check` leaves out |
| the same, five weakenings | | each loses a commit |
| `disaster.rs` | six members, four seats in each committee, one loss of keys | 6,253,526 states, holds |
| the same, five weakenings | | each loses a saved transfer |

Nothing proves that the two compose. The second has no Byzantine members, and neither has the approvals or a second disaster.

**Wrong guesses.**
- We set out to claim no loss "while lost, silent and Byzantine stake are under two thirds". That is not enough. The highest QC extends every
  commit only if Byzantine stake alone is under a third, and the model loses a commit with stakes 1,1:2 although everyone honest reports.
- The first try at that counterexample, 1,1,1:2, was safe. A quorum of five is four, so two quorums still share an honest validator.
- The first test of power losses raised its count of writes by one for each retry. Each aborted start leaves a segment that costs the next start one more
  write, so it never ended. It now goes back to the same disks for each count.

**Left out.** A survivor too far behind to execute the branch cannot check the plan, and takes the digest on trust. Putting entries in
the plan would mend that, and make its size unbounded. Letting it catch up first does the same.
