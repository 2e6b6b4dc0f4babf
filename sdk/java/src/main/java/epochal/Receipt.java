package epochal;

import static epochal.VerificationException.verifyThat;

import epochal.ledger.Entry;
import epochal.ledger.Outcome;
import epochal.ledger.Request;
import epochal.ledger.Sender;

/**
 * A request's entry, which has been verified to be final. That does not mean that money moved: see {@link #isDone}.
 *
 * <p>To prove it again later, keep its sender and sequence for {@link Client#receipt}. Today's certificate proves
 * nothing once its epoch has closed.
 */
public record Receipt(Entry entry) {
    /** Wraps a verified entry, which must be that of the sequence that was asked about, or of its fence. */
    public static Receipt of(Entry entry, Sender sender, long sequence) {
        verifyThat(
                entry.content() instanceof Entry.Executed executed
                        && executed.request().sender().equals(sender)
                        && uses(executed, sequence),
                "the receipt is for another sequence");
        return new Receipt(entry);
    }

    private static boolean uses(Entry.Executed executed, long sequence) {
        long own = executed.request().sequence();
        return sequence == own
                || (sequence < own && executed.outcome() instanceof Outcome.Fenced found && found.wasUnused(sequence));
    }

    /** Returns the entry's position in the log. */
    public long position() {
        return entry.position();
    }

    /** Returns the request that got the sequence. */
    public Request request() {
        return ((Entry.Executed) entry.content()).request();
    }

    /** Returns what the ledger did with it. */
    public Outcome outcome() {
        return ((Entry.Executed) entry.content()).outcome();
    }

    /** Returns whether all that was asked was done. */
    public boolean isDone() {
        return outcome().isDone();
    }
}
