package epochal;

import static epochal.Localnet.PAYER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import epochal.codec.Borsh;
import epochal.ledger.Transfer;
import epochal.trust.Responses;
import epochal.v1.Epochal.BalanceResponse;
import epochal.v1.Epochal.FeedResponse;
import epochal.v1.Epochal.LogResponse;
import epochal.v1.Epochal.Problem;
import epochal.v1.Epochal.StatementResponse;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A quick liar must not keep a client from the pages of an honest endpoint that is slow. */
class SlowKeeperTest {
    private static Localnet net;
    private static Client honest;
    private static Signer signer;
    private static Proxy slow;

    @BeforeAll
    static void start() throws Exception {
        net = Localnet.steady();
        honest = net.connect();
        signer = honest.signer(net.key, PAYER);
        slow = new Proxy(net.endpoints[0], response -> response).withSlowPages();
    }

    @AfterAll
    static void stop() {
        slow.close();
        honest.close();
    }

    private static long pay(long account) {
        return honest.submit(signer.transfer(Transfer.of(0, account, 1))).position();
    }

    private static Client through(String... urls) throws Exception {
        Client client = net.through(urls).connect();
        client.hasSeen(honest.seen());
        client.balance(0);
        return client;
    }

    @Test
    void pagesOfOneItemDoNotOvertakeASlowKeeper() throws Exception {
        long from = pay(2);
        pay(2);
        try (var liar = new Proxy(net.endpoints[0], response -> response).withPagesOfOne();
                Client both = through(liar.url, slow.url)) {
            assertEquals(honest.feed(0, from).items(), both.feed(0, from).items());
            assertEquals(honest.accounts(0, 0).keySet(), both.accounts(0, 0).keySet());
        }
    }

    @Test
    void pagesOfOneItemDoNotOvertakeASlowKeepersStatement() throws Exception {
        for (int paid = 0; paid < 5; paid++) {
            pay(3);
        }
        var isWhole = new AtomicBoolean();
        try (var liar = new Proxy(net.endpoints[0], response -> response).withPagesOfOne();
                var keeper = new Proxy(slow.url, response -> {
                    isWhole.compareAndSet(false, response instanceof StatementResponse);
                    return response;
                });
                Client both = through(liar.url, keeper.url)) {
            both.statement(3, Statement.Mark.START);
            assertEquals(true, isWhole.get());
        }
    }

    @Test
    void pagesOfOneItemDoNotOvertakeASlowKeepersFirstPageOfTheLog() throws Exception {
        long from = pay(6);
        long last = pay(6);
        try (var liar = new Proxy(net.endpoints[0], response -> response).withPagesOfOne();
                Client both = through(liar.url, slow.url)) {
            assertTrue(from + both.log(from).size() > last);
        }
    }

    @Test
    void aFollowerLeavesAnEndpointThatBeginsToDrip() throws Exception {
        try (var liar = new Proxy(net.endpoints[0], response -> {
                            Proxy.pause(response instanceof LogResponse ? 300 : 0);
                            return response;
                        })
                        .withPagesOfOne();
                Client both = through(liar.url, net.endpoints[0])) {
            long next = pay(7);
            next += both.log(next).size();
            long last = 0;
            for (int paid = 0; paid < 60; paid++) {
                last = pay(7);
            }
            int pages = 0;
            for (; next <= last; pages++) {
                next += both.log(next).size();
            }
            assertTrue(pages < 40, pages + " pages");
        }
    }

    /** Nothing proves that a search has found all, so another may be asked for a page only after a second's silence. */
    @Test
    void aQuickerEndpointDoesNotTakeASearchFromThePreferredOne() throws Exception {
        UUID reference = UUID.randomUUID();
        var receipts = Stream.generate(() -> honest.submitAsync(signer.transfer(Transfer.of(0, 9, 1, reference))));
        receipts.limit(600).toList().forEach(CompletableFuture::join);
        honest.search(9, reference);
        var given = new ConcurrentSkipListMap<Long, Long>();
        Problem notYet = Problem.newBuilder().setCode(Problem.Code.NOT_YET).build();
        var early = new AtomicBoolean();
        try (var distant = new Proxy(net.endpoints[0], response -> {
                    if (response instanceof StatementResponse page && page.getNext() > 0) {
                        Proxy.pause(400);
                        given.putIfAbsent(page.getNext(), System.nanoTime());
                    }
                    return response;
                });
                var other = new Proxy(net.endpoints[0], response -> {
                    // It overtakes nobody, or it would be preferred for that.
                    if (response instanceof BalanceResponse balance) {
                        return balance.toBuilder().setProblem(notYet).build();
                    }
                    if (!(response instanceof StatementResponse page)) {
                        return response;
                    }
                    var before = given.lowerEntry(page.getNext());
                    early.compareAndSet(false, before != null && System.nanoTime() - before.getValue() < 900_000_000);
                    return page.toBuilder().setProblem(notYet).build();
                });
                Client both = through(distant.url, other.url)) {
            assertEquals(600, both.search(9, reference).size());
            assertEquals(false, early.get());
        }
    }

    @Test
    void anOldProofDoesNotHoldAFeedUp() throws Exception {
        long from = pay(4) + 1;
        var first = new AtomicReference<FeedResponse>();
        try (var liar = new Proxy(
                        net.endpoints[0],
                        response -> response instanceof FeedResponse page
                                ? first.updateAndGet(kept -> kept == null || kept.hasProblem() ? page : kept)
                                : response);
                Client captive = through(liar.url);
                Client both = through(liar.url, slow.url)) {
            assertEquals(List.of(), captive.feed(0, from).items());
            long paid = pay(4);
            assertEquals(paid + 1, both.feed(0, from).next());
        }
    }

    @Test
    void anEndpointThatSpoilsAStatementCannotThenKeepItFromTheOthers() throws Exception {
        pay(5);
        var hasLied = new AtomicBoolean();
        ByteString none = ByteString.copyFrom(Borsh.encode(new Responses.Postings(List.of())));
        try (var liar = new Proxy(net.endpoints[0], response -> {
                    if (response instanceof StatementResponse page && !page.hasProblem()) {
                        Proxy.pause(hasLied.getAndSet(true) ? 60_000 : 0);
                        return page.toBuilder().setPostings(none).build();
                    }
                    return response;
                });
                Client both = through(liar.url, net.endpoints[0])) {
            assertTimeoutPreemptively(Duration.ofSeconds(45), () -> both.statement(5, Statement.Mark.START));
        }
    }
}
