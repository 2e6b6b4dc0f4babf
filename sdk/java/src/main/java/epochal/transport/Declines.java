package epochal.transport;

import epochal.DeclinedException;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** Counts the validators that decline one call. One's word is not enough, unless there is no other to ask. */
final class Declines {
    private final IntSupplier inUse;
    private final LongSupplier given;
    private final long seen;
    private final Map<Integer, AttemptError> declined = new TreeMap<>();
    private final BitSet failed = new BitSet(0);
    /** Those that declined and are from the directory. One member can be both among these and among the others. */
    private final BitSet listed = new BitSet(0);

    /** {@code seen} is the highest position that the client had verified when the call began. */
    Declines(IntSupplier inUse, LongSupplier given, long seen) {
        this.given = given;
        this.inUse = inUse;
        this.seen = seen;
    }

    boolean includes(int validator) {
        return declined.containsKey(validator);
    }

    /** Notes a failed attempt, and returns the exception to report if enough validators have now declined. */
    Optional<DeclinedException> note(int validator, boolean isListed, AttemptError error) {
        if (error.declines(seen)) {
            declined.put(validator, error);
            listed.set(validator, isListed);
        }
        failed.set(validator, !includes(validator) && error.code.isEmpty() && error.ejection > 0);
        if (!isEnough()) {
            return Optional.empty();
        }
        AttemptError first = declined.values().iterator().next();
        return Optional.of(new DeclinedException(first.code, first.getMessage()));
    }

    private static boolean areMany(int some, long among) {
        return some >= Limits.DECLINES && 2L * some >= among;
    }

    private boolean isEnough() {
        int count = declined.size();
        int validators = inUse.getAsInt();
        if (declined.values().stream().anyMatch(AttemptError::isOfOneValidator)) {
            return count >= validators;
        }
        boolean othersFailed = count + failed.cardinality() >= validators;
        int members = Math.max(listed.cardinality(), count - listed.cardinality());
        // A minority of the client's own endpoints must not stop it, nor listed ones that are a minority of all.
        boolean areMany =
                areMany(count - listed.cardinality(), given.getAsLong()) || areMany(listed.cardinality(), validators);
        return count >= validators || areMany || (members > 1 && othersFailed);
    }
}
