# I706. A payment could settle after its payer was told that it was cancelled

**Found by** going through camt.029 element by element.

**How it showed.** A camt.029 with `CNCL` was delivered while the hold stayed open, so an acceptance could still follow it.

**Cause.** The answer to a recall was passed on unread.

**Fix.** The gateway refuses `CNCL` and `ACCR` until the hold has ended. It does not end the hold itself, since only a status may.

**Test.** `a_recall_is_granted_only_once_its_hold_cannot_settle`.
