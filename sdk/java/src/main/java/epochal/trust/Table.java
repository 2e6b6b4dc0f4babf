package epochal.trust;

import java.util.List;
import java.util.Optional;

/** Where a table of the state is. Each of its segments has twice the slots of the one before. */
public record Table(long length, List<Long> segments) {
    /** Added to the address of a segment in which each client has a leaf to itself. */
    private static final long SPACED = 1L << 62;

    /** A slot's segment, the slots in that, and its place among them. */
    private record Found(long segment, long size, long place) {
        /** Returns the address that follows so many clients' slots. */
        long after(long clients) {
            return segment >= SPACED ? segment - SPACED + 16 * clients : segment + 2 * clients;
        }
    }

    /** Locates a slot of {@code width} records. */
    public Optional<Long> address(int number, int width) {
        return find(number).map(found -> found.segment + width * found.place);
    }

    /** Locates a client's window, in the table of clients. */
    public Optional<Long> window(int client) {
        return find(client).map(found -> found.after(found.place));
    }

    /** Locates a client's lists. */
    Optional<Long> lists(int client) {
        return find(client).map(found -> found.after(found.size) + 16 * found.place);
    }

    private Optional<Found> find(int number) {
        long index = Integer.toUnsignedLong(number);
        int segment = Long.SIZE - 1 - Long.numberOfLeadingZeros(index / 8 + 1);
        long size = 8L << segment;
        return index < length && segment < segments.size()
                ? Optional.of(new Found(segments.get(segment), size, index + 8 - size))
                : Optional.empty();
    }
}
