package epochal;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;

/**
 * When a network's business days end.
 *
 * @param cutoffSeconds after midnight UTC
 */
public record BusinessDays(long daySeconds, long cutoffSeconds) {
    /** Returns the end of the business day of an entry with this time. */
    public Instant cutoffAfter(Instant time) {
        long seconds = time.getEpochSecond();
        return Instant.ofEpochSecond(seconds + daySeconds - Math.floorMod(seconds - cutoffSeconds, daySeconds));
    }

    /** Returns the date of that day, which is the date in UTC of its last moment. */
    public LocalDate dateOf(Instant time) {
        return LocalDate.ofInstant(cutoffAfter(time).minusSeconds(1), ZoneOffset.UTC);
    }
}
