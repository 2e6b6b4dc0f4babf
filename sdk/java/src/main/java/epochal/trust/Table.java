package epochal.trust;

import java.util.List;
import java.util.Optional;

/** Where a table of the state is. Each of its segments has twice the slots of the one before. */
public record Table(long length, List<Long> segments) {
    /** Locates an element of an array that follows {@code skip} records for each slot of its segment. */
    public Optional<Long> address(int number, int skip, int width) {
        long index = Integer.toUnsignedLong(number);
        int segment = Long.SIZE - 1 - Long.numberOfLeadingZeros(index / 8 + 1);
        long size = 8L << segment;
        return index < length && segment < segments.size()
                ? Optional.of(segments.get(segment) + skip * size + width * (index + 8 - size))
                : Optional.empty();
    }
}
