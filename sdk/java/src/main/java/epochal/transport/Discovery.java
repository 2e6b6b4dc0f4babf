package epochal.transport;

import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** The order in which a validator's checkpoints are searched for a digest. */
final class Discovery {
    private static final int USUAL_PAGE = 8;

    /** The checkpoints from some epoch on, and the epoch that the validator says it is in. */
    record Page<T>(List<T> items, long epoch) {}

    private Discovery() {}

    /** Searches the first page, and then the rest from the newest back, since a digest soon expires. */
    static <T> Optional<T> search(LongFunction<Page<T>> fetch, Predicate<T> isSought) {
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
