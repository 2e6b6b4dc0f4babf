package epochal.transport;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** The order in which a validator's checkpoints are searched for a digest. */
final class Discovery {
    private static final int USUAL_PAGE = 8;

    /** The checkpoints from some epoch on, and the epoch that the validator says it is in. */
    record Page<T>(List<T> items, long epoch) {}

    private Discovery() {}

    /**
     * Searches the first page, and then the rest from the newest back, since a digest soon expires. A checkpoint that is
     * missing may have been waived, so it is passed over, and its error is thrown only if the search finds nothing.
     */
    static <T> Optional<T> search(LongFunction<Page<T>> fetch, Predicate<T> isSought) {
        var missing = new AtomicReference<RuntimeException>();
        Optional<T> found = walk(from -> fetchHeld(fetch, from, missing), isSought);
        if (found.isEmpty() && missing.get() != null) {
            throw missing.get();
        }
        return found;
    }

    private static <T> Page<T> fetchHeld(
            LongFunction<Page<T>> fetch, long from, AtomicReference<RuntimeException> missing) {
        for (int skipped = 0; skipped < USUAL_PAGE; skipped++) {
            try {
                return fetch.apply(from + skipped);
            } catch (AttemptError e) {
                if (!e.code.equals("HISTORY_MISSING")) {
                    throw e;
                }
                missing.set(e);
            }
        }
        // This page is empty, and tells only which epoch the validator is in.
        return fetch.apply(Long.MAX_VALUE);
    }

    private static <T> Optional<T> walk(LongFunction<Page<T>> fetch, Predicate<T> isSought) {
        Page<T> first = fetch.apply(0);
        Optional<T> found = first.items.stream().filter(isSought).findFirst();
        long lowest = first.items.size();
        long step = lowest == 0 ? USUAL_PAGE : lowest;
        long start = Math.max(lowest, first.epoch - step);
        long end = Long.MAX_VALUE;
        long at = start;
        while (found.isEmpty() && start < end) {
            List<T> items = fetch.apply(at).items;
            if (items.isEmpty() && at == start) {
                break;
            }
            found = items.stream().filter(isSought).findFirst();
            at += items.size();
            if (items.isEmpty() || at >= end) {
                end = start;
                start = Math.max(lowest, start - step);
                at = start;
            }
        }
        return found;
    }
}
