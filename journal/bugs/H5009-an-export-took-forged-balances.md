# H5009. An export took balances that retired keys had forged

**Found by.** A tester of the history.

**How it showed.** A survivor restored a backup of epoch 1 that was longer than the true log of epoch 4. Its export passed, and the runbook preferred it.

**Cause.** The trust judged a ledger only by the close of the ledger's own epoch, which it no longer knew.

**Fix.** The trust rules out a ledger of an earlier epoch that is as long as a later pinned checkpoint. Nothing can refute a shorter one, so an export that is two or more closes behind is refused without `--accept-unvouched`, and one that is a close behind says that only retired keys certify it. The runbook compares epochs first.

**Cost.** A lone survivor with an old backup must give one more option.

**Test.** `trust::saved::tests::a_ledger_of_a_long_retired_epoch_is_ruled_out_once_it_is_as_long_as_a_trusted_checkpoint`.

**What was considered, and what is left.** Following the backup's signatures from the genesis would show that its committee was real, but a forger can leave the early checkpoints out.
