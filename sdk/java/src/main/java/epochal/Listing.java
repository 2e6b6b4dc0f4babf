package epochal;

import java.util.TreeMap;

/** A list that takes several reads, and a proved point of the log that none of them is older than. */
public final class Listing<K, V> extends TreeMap<K, V> {
    private static final long serialVersionUID = 1;

    private final long epoch;
    private final long position;

    Listing(VerifiedBalance first) {
        this(first.epoch(), first.position());
    }

    Listing(long epoch, long position) {
        this.epoch = epoch;
        this.position = position;
    }

    /** Returns the epoch of that point. */
    public long epoch() {
        return epoch;
    }

    /** Returns its position. */
    public long position() {
        return position;
    }
}
