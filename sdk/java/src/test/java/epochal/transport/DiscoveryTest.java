package epochal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Optional;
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
    void everyCheckpointIsFoundAndTheNewestEarly() {
        for (long sought = 0; sought < 50; sought++) {
            assertEquals(Optional.of(sought), search(50, 51, sought));
            assertEquals(Optional.of(sought), search(50, 0, sought));
        }
        assertTrue(search(5000, 5000, 4990).isPresent() && calls < 10);
        assertTrue(search(5000, 1L << 60, 4990).isEmpty() && calls == 2);
    }
}
