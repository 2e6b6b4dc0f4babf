package epochal.ledger;

import epochal.codec.Bytes;
import epochal.codec.Fixed;
import epochal.codec.Variant;
import epochal.core.Pure;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** What stands at one position of the log. */
public record Entry(long position, long epoch, Instant time, Content content) {
    /** The kinds of entry. */
    public sealed interface Content {}

    /** A request was executed. */
    @Variant(0)
    public record Executed(Request request, Outcome outcome) implements Content {}

    /** The roll call opens. */
    @Variant(1)
    public record RollCall() implements Content {}

    /** The epoch's last entry, with the next committee. */
    @Variant(2)
    public record Close(List<Seat> next, int nextVersion) implements Content {}

    /** A hold's time ran out, and its money went back to the payer. */
    public sealed interface Expired extends Content {
        /** Returns the hold. */
        PlacedHold hold();
    }

    /** An expiry under protocol version 1. */
    @Variant(3)
    public record UnsaltedExpired(PlacedHold hold) implements Expired {}

    /** An expiry from protocol version 2 on. The salt only keeps the entry's hash from confirming a guess. */
    @Variant(6)
    public record SaltedExpired(PlacedHold hold, @Fixed(16) Bytes salt) implements Expired {}

    /** A business day ends. Every earlier entry has a time before the cut-off, and no later one has. */
    @Variant(4)
    public record DayEnd(Instant cutoff) implements Content {}

    /** The members have recovered from the loss of a quorum. The next entry closes the epoch. */
    @Variant(5)
    public record DisasterRecovery() implements Content {}

    /** Returns its leaf in the log tree. */
    public Bytes hash() {
        return Pure.ENTRY_HASH.with().value(Entry.class, this).compute().hash();
    }

    /** Returns all that it did with money, in order. What was refused moved nothing. */
    public List<Movement> movements() {
        return Movement.of(content);
    }

    /** Returns the hold that it placed, if it placed one. */
    public Optional<PlacedHold> placedHold() {
        if (content instanceof Executed executed
                && executed.request().operation() instanceof Operation.Hold hold
                && executed.outcome() instanceof Outcome.Held held) {
            return Optional.of(new PlacedHold(held.hold(), hold.transfer(), hold.counter(), held.expires()));
        }
        return Optional.empty();
    }
}
