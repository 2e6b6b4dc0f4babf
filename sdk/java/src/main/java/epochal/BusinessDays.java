package epochal;

import epochal.core.Pure;
import epochal.ledger.Motion;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;

/**
 * When a network's business days end. It is final for entries that were in the log when it was read, and the governors
 * may move a later cut-off.
 *
 * @param cutoffSeconds after midnight UTC, until the first change
 */
public record BusinessDays(long daySeconds, long cutoffSeconds, List<Motion.SetCutoff> changes) {
    private record Day(int date, Instant end) {}

    /** Creates one whose cut-off has never changed. */
    public BusinessDays(long daySeconds, long cutoffSeconds) {
        this(daySeconds, cutoffSeconds, List.of());
    }

    /** Returns the end of the business day of an entry with this time. */
    public Instant cutoffAfter(Instant time) {
        return dayOf(time).end();
    }

    /** Returns the date of that day. */
    public LocalDate dateOf(Instant time) {
        return LocalDate.ofEpochDay(dayOf(time).date());
    }

    private Day dayOf(Instant time) {
        var function = Pure.DAY_OF.with().value(BusinessDays.class, this).value(Instant.class, time);
        return function.compute().read(Day.class);
    }
}
