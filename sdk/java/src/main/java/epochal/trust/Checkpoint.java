package epochal.trust;

import epochal.codec.Bytes;
import epochal.codec.Fixed;
import epochal.core.Pure;
import epochal.ledger.Seat;
import java.util.List;

/** How one epoch ends, and who sits in the next. Genesis is the checkpoint of epoch 0. */
public record Checkpoint(
        @Fixed(32) Bytes network,
        LedgerHead ledgerHead,
        List<Seat> next,
        int nextVersion,
        long trustingSeconds,
        @Fixed(32) Bytes previous) {
    /** Returns the epoch that it closes. */
    public long epoch() {
        return ledgerHead.epoch();
    }

    /** Returns its hash, which can serve as a trust anchor. */
    public Bytes digest() {
        return Pure.CHECKPOINT_DIGEST
                .with()
                .value(Checkpoint.class, this)
                .compute()
                .hash();
    }
}
