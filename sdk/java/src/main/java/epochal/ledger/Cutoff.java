package epochal.ledger;

import java.util.Optional;

/**
 * The time of day at which a business day ends.
 *
 * @param seconds after midnight on the zone's clocks
 */
public record Cutoff(int seconds, Zone zone) {
    /** A zone's rule. Offsets are signed, in seconds ahead of UTC, and nothing follows from the name. */
    public record Zone(String name, int offset, Optional<SummerTime> summer) {}

    /** The part of each year in which a zone has another offset. */
    public record SummerTime(int offset, ClockChange begins, ClockChange ends) {}

    /** A moment of each year. Week 5 is the month's last, weekday 0 is Sunday, and the seconds are signed. */
    public record ClockChange(byte month, byte week, byte weekday, int seconds) {}
}
