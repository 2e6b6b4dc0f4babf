package epochal.ledger;

import epochal.codec.Variant;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;

/** What came of a request. It is certified and final, and the request's sequence is used whatever it is. */
public sealed interface Outcome {
    /** Returns whether all that was asked was done. */
    default boolean isDone() {
        return !(this instanceof Refused
                || this instanceof BatchRefused
                || this instanceof PartlyRefused
                || this instanceof Pinned
                || this instanceof Repeated);
    }

    /** All that was asked was done. */
    @Variant(0)
    record Done() implements Outcome {}

    /** An account, a client or a member was created, with this number. */
    @Variant(1)
    record Created(long number) implements Outcome {}

    /** A motion has this many approvals, and needs more. */
    @Variant(2)
    record Approvals(int count) implements Outcome {}

    /** Nothing was done. */
    @Variant(3)
    record Refused(Refusal refusal) implements Outcome {}

    /** No transfer of an all-or-nothing batch was made, because of the one at this index. */
    @Variant(4)
    record BatchRefused(int index, Refusal refusal) implements Outcome {}

    /** The transfers of a batch were made, except these. */
    @Variant(5)
    record PartlyRefused(List<RefusedAt> refusals) implements Outcome {}

    /** It was done, and this much stake was bonded or withdrawn. */
    @Variant(6)
    record Moved(BigInteger amount) implements Outcome {}

    /** The hold was placed, with this number. */
    @Variant(7)
    record Held(long hold, Instant expires) implements Outcome {}

    /** This hold was accepted or rejected, as was asked. */
    @Variant(8)
    record Resolved(PlacedHold hold) implements Outcome {}

    /** The change of key was recorded. The same request completes it from this time on. */
    @Variant(9)
    record Scheduled(Instant due) implements Outcome {}

    /** The log had outgrown the payment's proof. One that is fetched from now on will hold. */
    @Variant(10)
    record Pinned() implements Outcome {}

    /** The fence voided every sequence from the floor up to its own, except those that were used. */
    @Variant(11)
    record Fenced(long floor, List<UsedWord> used) implements Outcome {
        /** Returns whether a sequence below the fence's own had no entry. */
        public boolean wasUnused(long sequence) {
            long above = sequence - floor;
            return sequence >= floor
                    && used.stream()
                            .noneMatch(word -> word.index() == above / 64 && (word.bits() >>> above % 64 & 1) == 1);
        }
    }

    /** Nothing was done, since the request under this sequence had the same idempotency key. That one may have paid. */
    @Variant(12)
    record Repeated(long first) implements Outcome {
        /** Added to {@code first} if the key came with an export, and so is in the log of an earlier network. */
        public static final long INHERITED = 1L << 62;
    }

    /** Bit {@code b} is set if the sequence {@code 64 * index + b} above the floor had an entry. */
    record UsedWord(int index, long bits) {}

    /** Why the transfer at this index of a batch, from 0, was not made. */
    record RefusedAt(int index, Refusal refusal) {}
}
