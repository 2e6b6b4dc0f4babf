package epochal.trust;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Domains;
import epochal.codec.Fixed;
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
        return Domains.hash("checkpoint", Borsh.encode(this));
    }

    /** Returns whether this is a recovery checkpoint after that one. It is trusted only if given out of band. */
    public boolean recoversFrom(Checkpoint parent) {
        return previous.equals(Domains.hash("recovery link", parent.digest().toArray()));
    }
}
