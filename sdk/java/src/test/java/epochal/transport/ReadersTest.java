package epochal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.fail;

import epochal.VerificationException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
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

    private <T> T log(long start, Function<Endpoint, Reads.Page<T>> attempt) {
        return readers.log(new Reads(endpoints, Duration.ofSeconds(60), () -> {}), start, 0, attempt);
    }

    private long read(long start, int items, boolean hasMore) {
        return log(start, endpoint -> {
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

    @Test
    void aBurstThatComesWhileTheProgramIsNotReadingEarnsNoTimeToStallIt() throws Exception {
        serve(300, 5_000);
        for (long start : new long[] {1, 2, 3, 4, 5}) {
            log(start, endpoint -> {
                pause(delays[endpoints.indexOf(endpoint)]);
                int items = endpoint == endpoints.get(0) ? 1 : 200;
                return Reads.Page.of(items, endpoint, items, start + items, items > 1, 0);
            });
        }
        pause(7_000);
        serve(300, 20_000);
        assertTimeoutPreemptively(Duration.ofSeconds(10), () -> read(6, 1, false));
    }

    /** A trial goes with every fourth page. The liar's proofs are old ones, that show no more of the log. */
    @Test
    void halfAPageInEachTrialDoesNotKeepASlowEndpointFromLeading() throws Exception {
        serve(700, 1_500);
        long next = 1;
        for (int nth = 0; nth < 40; nth++) {
            long start = next;
            int few = nth % 4 == 0 ? 100 : 1;
            int items = log(start, endpoint -> {
                pause(delays[endpoints.indexOf(endpoint)]);
                return endpoint == endpoints.get(0)
                        ? Reads.Page.of(few, endpoint, few, start + few, false, 0)
                                .under(start + few - 1)
                        : Reads.Page.of(200, endpoint, 200, start + 200, true, 0)
                                .under(2_000);
            });
            if (items == 200) {
                return;
            }
            next += items;
        }
        fail("the honest endpoint never led");
    }

    @Test
    void aCloseThatRetiresTheProofOfASlowPageDoesNotLetOneEntryOvertakeIt() throws Exception {
        serve(0, 0);
        var hasClosed = new AtomicBoolean();
        int read = log(1, endpoint -> {
            int items = endpoint == endpoints.get(0) ? 1 : 20;
            if (items == 20 && !hasClosed.getAndSet(true)) {
                throw new VerificationException(VerificationException.Reason.RETIRED, "its committee has retired");
            }
            return Reads.Page.of(items, endpoint, items, 1 + items, items < 20, 0);
        });
        assertEquals(20, read);
    }
}
