package epochal.transport;

import epochal.trust.LedgerHead;

/** How far a client has verified the log. Of two, the one with the later epoch is further. */
record Seen(long epoch, long position) {
    static final Seen NOTHING = new Seen(0, 0);

    static Seen of(LedgerHead head) {
        return new Seen(head.epoch(), head.position());
    }

    boolean isBeyond(Seen other) {
        return epoch == other.epoch ? position > other.position : epoch > other.epoch;
    }

    Seen max(Seen other) {
        return isBeyond(other) ? this : other;
    }
}
