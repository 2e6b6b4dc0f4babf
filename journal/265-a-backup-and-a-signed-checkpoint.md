# 265. T6: a backup led a validator away from the checkpoint that it had signed

**How it showed.** A validator signed a close, and lost `data/` before it saw the certificate. Its data was restored from a backup that held a rival by the retired keys.
It started in the false epoch, whose ledger then retired its key.

**Cause.** A start hears the checkpoints in `data/` ([150](150-a-forged-backup.md)), and did not hold them against the signing record.

**Fix.** A start is refused if a checkpoint that was only heard is a rival to the one on the signing record. `trust renew` then sets the data aside.

**Test.** `a_backup_does_not_lead_a_validator_away_from_the_checkpoint_that_it_signed`.

**Cost.** None.
