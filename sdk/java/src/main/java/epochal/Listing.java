package epochal;

import epochal.core.Answer;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** A list that takes several reads, and a proved point of the log that none of them is older than. */
public final class Listing<K, V> extends TreeMap<K, V> {
    private static final long serialVersionUID = 1;

    private final long epoch;
    private final long position;

    private Listing(long epoch, long position) {
        this.epoch = epoch;
        this.position = position;
    }

    /** Reads one whose values name their own keys. */
    static <K, V> Listing<K, V> read(Answer answer, Function<Answer, V> value, Function<V, K> key) {
        return read(answer, item -> {
            V read = value.apply(item);
            return Map.entry(key.apply(read), read);
        });
    }

    static <K, V> Listing<K, V> read(Answer answer, Function<Answer, Map.Entry<K, V>> item) {
        var listing = new Listing<K, V>(answer.u64(), answer.u64());
        answer.list(item).forEach(each -> listing.put(each.getKey(), each.getValue()));
        return listing;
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
