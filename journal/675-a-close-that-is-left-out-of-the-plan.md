# 675. Z20: a disaster plan kept forged entries if the close that retired their keys was left out

What [553](553-forged-commits-and-a-close-given-up.md) left of Z12.

**How it showed.** A Byzantine survivor with retired keys drafted the plan, and left out the report that held the close. An honest survivor that lagged took its forged commits with `--accept-loss`, although it was told that the witnesses were too few.

**Cause.** Certificates were doubted only if a report in the plan held the close, and the drafter chooses the reports. A forged close was never doubted.

**Fix.** Only a blocking set of witnesses shows that a committee has signed no close. So with too few, as when a close is given up, the last certificate that the plan follows must be in the survivor's own report or in one that it names with `--believe`.
That certificate may be a QC, a commit or a checkpoint, of any epoch.

**Tests.** `with_too_few_witnesses_a_survivor_takes_no_certificate_on_trust`, and `a_node_without_a_seat_believes_the_only_survivor_that_has_one_and_gives_it_the_state` on real processes.

**What cannot be fixed.** False reports can also make up the count of witnesses. The honest witnesses are then no blocking set, which is beyond the stated bound. The plan is the same bytes as in a network that never closed the epoch,
where those reports are true and hold saved transfers. A rule that refuses the one refuses the other.

**Cost.** With too few witnesses, a survivor that is behind the others has to name one of them, though all are honest.
