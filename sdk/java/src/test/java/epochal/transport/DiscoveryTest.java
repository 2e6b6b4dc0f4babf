package epochal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.v1.Epochal.Problem;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A recent digest is found at once, however old the network is. */
class DiscoveryTest {
    private int calls;

    private Optional<Long> search(long epochs, long claimed, long sought) {
        calls = 0;
        return Discovery.search(
                from -> {
                    calls++;
                    var page = LongStream.range(from, Math.min(epochs, from + (from == 0 ? 8 : 3)));
                    return new Discovery.Page<>(page.boxed().toList(), claimed);
                },
                epoch -> epoch == sought);
    }

    @Test
    void theCheckpointsAfterThoseThatAreMissingAreFound() {
        for (long[] missing : new long[][] {{0, 1}, {0, 30}, {0, 49}, {2, 3}, {42, 43}, {45, 49}}) {
            LongPredicate isHeld = epoch -> epoch < missing[0] || epoch >= missing[1];
            var problem = Problem.newBuilder().setCode(Problem.Code.HISTORY_MISSING);
            LongFunction<Discovery.Page<Long>> fetch = from -> {
                if (!isHeld.test(from)) {
                    throw AttemptError.of(problem.build(), 0);
                }
                var page = LongStream.range(from, 50).limit(8).takeWhile(isHeld);
                return new Discovery.Page<>(page.boxed().toList(), 50);
            };
            LongStream.range(missing[1], 50)
                    .forEach(sought -> assertEquals(Optional.of(sought), Discovery.search(fetch, it -> it == sought)));
            assertThrows(AttemptError.class, () -> Discovery.search(fetch, it -> false));
        }
    }

    @Test
    void everyCheckpointIsFoundAndTheNewestEarly() {
        for (long sought = 0; sought < 50; sought++) {
            assertEquals(Optional.of(sought), search(50, 51, sought));
            assertEquals(Optional.of(sought), search(50, 0, sought));
        }
        assertTrue(search(5000, 5000, 4990).isPresent() && calls < 10);
        assertTrue(search(5000, 1L << 60, 4990).isEmpty() && calls == 2);
    }
}
