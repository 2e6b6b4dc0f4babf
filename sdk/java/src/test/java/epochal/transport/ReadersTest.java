package epochal.transport;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An endpoint that is not preferred must not use its trials to hold a reader up. */
class ReadersTest {
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final Readers readers = new Readers();
    /** The milliseconds that each endpoint takes over a page. */
    private volatile long[] delays;

    private void serve(long... millis) throws IOException {
        delays = millis;
        while (endpoints.size() < millis.length) {
            endpoints.add(new Endpoint(URI.create("http://127.0.0.1:1"), null, null));
        }
    }

    @AfterEach
    void stop() {
        endpoints.forEach(Endpoint::close);
    }

    private static void pause(long millis) {
        new CompletableFuture<Void>()
                .completeOnTimeout(null, millis, TimeUnit.MILLISECONDS)
                .join();
    }

    private long read(long start, int items, boolean hasMore) {
        return readers.log(new Reads(endpoints, Duration.ofSeconds(60), () -> {}), start, 0, endpoint -> {
            pause(delays[endpoints.indexOf(endpoint)]);
            return Reads.Page.of(start + items, endpoint, items, start + items, hasMore, 0);
        });
    }

    @Test
    void oneSilentEndpointDoesNotHoldAScantFirstPageUp() throws Exception {
        serve(0, 20_000, 0);
        for (int reader = 0; reader < 20; reader++) {
            assertTimeoutPreemptively(Duration.ofSeconds(14), () -> read(1, 3, true));
        }
    }

    /** The reader's rate is low because the log has been quiet, so a late page of a burst seems quick. */
    @Test
    void aPageThatTheReaderHasLongHadEarnsNoTimeToStallIt() throws Exception {
        serve(300, 5_000);
        long start = 1;
        for (int items : new int[] {1, 1, 1, 1, 200}) {
            start = read(start, items, false);
        }
        pause(7_000);
        serve(300, 20_000);
        long last = start;
        assertTimeoutPreemptively(Duration.ofSeconds(10), () -> read(last, 1, false));
    }
}
