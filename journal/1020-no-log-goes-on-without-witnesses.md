# 1020. A log goes on only with a blocking set of witnesses

**The problem.** `--accept-loss` let any one survivor carry the log on. [X11](386-requests-that-no-survivor-saw.md) showed that this forks: members who have
left adopt a plan from a survivor that never saw their successors, while those go on. Its reports are the same bytes as in a network whose other machines
burned, so no offline rule tells the two apart. Seven earlier fixes had each narrowed the option ([126](126-a-disaster-just-past-a-handover.md),
[385](385-a-close-that-no-survivor-saw.md), [394](394-signers-that-a-close-leaves-out.md), [553](553-forged-commits-and-a-close-given-up.md),
[584](584-a-given-up-checkpoint-in-an-archive.md), [675](675-a-close-that-is-left-out-of-the-plan.md), [676](676-a-report-two-closes-ahead.md)), and
had brought two more options, `--give-up` and `--believe`, that an operator had to get right in the worst hour of the network's life.

| Option | What it gives | What it costs |
|---|---|---|
| Narrow it again | Nothing: 386 shows that no rule can | |
| Refuse, and offer nothing | No fork | With two thirds lost, the balances are locked in one home |
| **Refuse, and found a new network from the balances** ([1021](1021-exporting-a-ledger.md)) | No fork, since the two networks have different ids | Clients need a new digest and new sequences, holds are placed again, and the log begins empty |

Clients needed a new digest after accepted loss too, and there the old positions were used again, so that two true receipts could name one position. The last
commit with the option is 1b93e7e4.

**What went.** Three options, the doubt of certificates, the weighing of committees that nobody saw, taking a close off a survivor's disks, two models (319
lines) and five planted bugs. The doubt went with no replacement: it applied only if a close was given up or the witnesses were too few, and both are now refusals.

**What stayed, and why.**
- The ledger still seats a newcomer in a recovery's close, and an archive still sets a given-up checkpoint aside. No new plan leads to either, but logs that the
  first release wrote do. Nothing showed that once the option was gone, so that release wrote a fixture of 108 KB (`accepted_loss.rs`).
- `disaster sign` still refuses a plan that overlooks a close which the operator knows of, now with no way round. Only lying witnesses can make such a plan.

**`--believe` had a second use.** A survivor that had missed an earlier recovery took another's word for its unsigned checkpoint. It must now be given that digest.
We first thought that was enough. It is not if the recovery's parent is unsigned too, or the digest is a later one, since a report with a state holds only its latest
checkpoint. So an unsigned checkpoint counts if the survivor's own links back to it through the reports.

**The model.** `disaster.rs` now lets a joiner hear of the checkpoint without its entries, which `given_up.rs` used to cover. It holds in 15 million states, and loses
a transfer if that close is given up or one witness will do. Letting every member hear it also held, in 31 million states and 156 s against 65, and was cut back.

**The tests.** The searches over random reports had made most of their plans with accepted loss. Without it, 100 seeds gave 27 plans where the test demands 34, and
invented checkpoints gave 123 of the 375 demanded. We kept the thresholds. Each search now also exports from the same reports, and demands of the export what it had
demanded of accepted loss: the true log, as far as the honest reports prove it. Plans are tried with blank reports from the remaining witnesses added.

**What remains.** With a third gone for good, no command can know that enough of the witnesses are honest.
