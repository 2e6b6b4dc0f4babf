package epochal;

import static epochal.Localnet.PAYER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import epochal.codec.Borsh;
import epochal.ledger.Entry;
import epochal.ledger.Operation;
import epochal.ledger.Outcome;
import epochal.ledger.Request;
import epochal.ledger.Transfer;
import epochal.trust.Responses;
import epochal.v1.Epochal.AccountsResponse;
import epochal.v1.Epochal.BalanceResponse;
import epochal.v1.Epochal.CheckpointsResponse;
import epochal.v1.Epochal.FeedResponse;
import epochal.v1.Epochal.GetCheckpointsRequest;
import epochal.v1.Epochal.LogResponse;
import epochal.v1.Epochal.Problem;
import epochal.v1.Epochal.ReceiptBatch;
import epochal.v1.Epochal.ReceiptResponse;
import epochal.v1.Epochal.SequenceResponse;
import epochal.v1.Epochal.StatementResponse;
import epochal.v1.LedgerGrpc;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The SDK against a validator that lies. */
@Timeout(300)
class ByzantineTest {
    private final Localnet net = Localnet.get();
    private final AtomicInteger lies = new AtomicInteger();
    private Client honest;
    private Signer signer;

    @BeforeEach
    void connect() throws IOException {
        honest = net.connect();
        signer = honest.signer(net.key, PAYER);
    }

    @AfterEach
    void close() {
        honest.close();
    }

    @Test
    void aRefusalCannotBePassedOffAsAPayment() throws Exception {
        Request overdraft = signer.transfer(Transfer.of(0, 1, Long.MAX_VALUE));
        assertFalse(honest.submit(overdraft).isDone());
        assertCaught(client -> client.submit(overdraft), ReceiptBatch.class, batch -> {
            var forged = batch.toBuilder();
            for (var group : forged.getGroupsBuilderList()) {
                var run = decode(Responses.ProvedEntries.class, group.getRuns(0));
                group.setRuns(
                        0,
                        encode(new Responses.ProvedEntries(
                                List.of(asDone(run.entries().get(0))), run.proof())));
            }
            return forged.build();
        });
        assertCaught(client -> client.receipt(PAYER, overdraft.sequence()), ReceiptResponse.class, response -> {
            var proved = decode(Responses.ProvedEntry.class, response.getReceipt());
            var forged = new Responses.ProvedEntry(asDone(proved.entry()), proved.proof(), proved.commitProof());
            return response.toBuilder().setReceipt(encode(forged)).build();
        });
    }

    @Test
    void aBalanceCannotBeRaisedOrServedStale() throws Exception {
        assertCaught(client -> client.balance(0).balance(), BalanceResponse.class, response -> {
            byte[] proof = response.getProof().toByteArray();
            proof[5]++;
            return response.toBuilder().setProof(ByteString.copyFrom(proof)).build();
        });
        var first = new AtomicReference<BalanceResponse>();
        try (var byzantine = lyingProxy(
                        BalanceResponse.class,
                        response -> first.updateAndGet(old -> old == null || old.hasProblem() ? response : old));
                Client client = net.through(withHonest(byzantine)).connect()) {
            client.hasSeen(honest.seen());
            BigInteger before = client.balance(5).balance();
            client.submit(signer.transfer(Transfer.of(0, 5, 1)));
            assertEquals(before.add(BigInteger.ONE), client.balance(5).balance());
        }
    }

    @Test
    void aPageOfTheLogCannotLoseAnEntry() throws Exception {
        assertCaught(client -> client.log(1).get(0), LogResponse.class, response -> {
            var page = decode(Responses.LogPage.class, response.getPage());
            var forged = new Responses.LogPage(
                    page.entries().subList(0, page.entries().size() - 1), page.proof(), page.commitProof());
            return response.toBuilder().setPage(encode(forged)).build();
        });
    }

    @Test
    void aStatementCannotLoseLinesThatCancel() throws Exception {
        // The network is shared, so only a new account is sure to have no other lines.
        Receipt opened = honest.submit(signer.sign(new Operation.OpenAccount("EUR")));
        long account = assertInstanceOf(Outcome.Created.class, opened.outcome()).number();
        honest.submit(signer.transfer(Transfer.of(0, account, 5)));
        honest.submit(signer.transfer(Transfer.of(account, 0, 5)));
        assertEquals(2, honest.statement(account, Statement.Mark.START).lines().size());
        ByteString none = encode(new Responses.Postings(List.of()));
        try (var byzantine = lyingProxy(
                        StatementResponse.class,
                        response -> response.toBuilder().setPostings(none).build());
                Client captive = net.through(byzantine.url).connect()) {
            captive.hasSeen(honest.seen());
            assertThrows(VerificationException.class, () -> captive.statement(account, Statement.Mark.START));
            try (Client both = net.through(byzantine.url, net.endpoints[0]).connect()) {
                both.hasSeen(honest.seen());
                assertEquals(
                        2, both.statement(account, Statement.Mark.START).lines().size());
            }
        }
    }

    @Test
    void aFeedSkipsNoPaymentWhileAnHonestEndpointHasIt() throws Exception {
        long first = honest.submit(signer.transfer(Transfer.of(0, 1, 5))).position();
        honest.submit(signer.transfer(Transfer.of(0, 1, 6)));
        UnaryOperator<FeedResponse> hide = response -> {
            var page = decode(Responses.Notices.class, response.getNotices()).page();
            return response.toBuilder()
                    .setNotices(encode(new Responses.Notices(page.subList(1, page.size()))))
                    .build();
        };
        try (var byzantine = lyingProxy(FeedResponse.class, hide);
                Client both = net.through(byzantine.url, net.endpoints[0]).connect()) {
            both.hasSeen(honest.seen());
            assertEquals(honest.feed(0, first).items(), both.feed(0, first).items());
        }
    }

    @Test
    void aFeedSkipsNoPaymentWhileTheHonestEndpointIsDown() throws Exception {
        long first = honest.submit(signer.transfer(Transfer.of(0, 1, 5))).position();
        honest.submit(signer.transfer(Transfer.of(0, 1, 6)));
        UnaryOperator<FeedResponse> hide = response -> {
            var page = decode(Responses.Notices.class, response.getNotices()).page();
            return response.toBuilder()
                    .setNotices(encode(new Responses.Notices(page.subList(1, page.size()))))
                    .build();
        };
        try (var byzantine = lyingProxy(FeedResponse.class, hide);
                Client both = net.through(byzantine.url, "http://127.0.0.1:1")
                        .timeout(Duration.ofSeconds(5))
                        .connect()) {
            both.hasSeen(honest.seen());
            assertThrows(OutcomeUnknownException.class, () -> both.feed(0, first));
        }
        try (var byzantine = lyingProxy(FeedResponse.class, hide);
                Client captive = net.through(byzantine.url)
                        .timeout(Duration.ofSeconds(5))
                        .connect()) {
            captive.hasSeen(honest.seen());
            assertThrows(OutcomeUnknownException.class, () -> captive.feed(0, first));
        }
    }

    @Test
    void anOldProofOfNothingNewDoesNotHoldAFeedUp() throws Exception {
        long from = honest.submit(signer.transfer(Transfer.of(0, 1, 5))).position() + 1;
        var first = new AtomicReference<FeedResponse>();
        UnaryOperator<FeedResponse> replay =
                response -> first.updateAndGet(kept -> kept == null || kept.hasProblem() ? response : kept);
        var asked = new CountDownLatch(1);
        try (var byzantine = lyingProxy(FeedResponse.class, replay);
                var witness = new Proxy(net.endpoints[0], response -> {
                    if (response instanceof FeedResponse || response instanceof BalanceResponse) {
                        asked.countDown();
                    }
                    return response;
                });
                Client both = net.through(byzantine.url, witness.url).connect()) {
            both.hasSeen(honest.seen());
            assertEquals(List.of(), both.feed(0, from).items());
            // A close would soon retire the proof here, so the second opinion itself is looked for.
            assertTrue(asked.await(30, TimeUnit.SECONDS));
            long paid = honest.submit(signer.transfer(Transfer.of(0, 1, 6))).position();
            assertTimeoutPreemptively(Duration.ofSeconds(60), () -> {
                while (both.feed(0, from).next() <= paid) {
                    Thread.sleep(100);
                }
            });
        }
    }

    @Test
    void anEndpointThatServesOneEntryAtATimeDoesNotKeepAFeedBehind(@TempDir Path home) throws Exception {
        long from = honest.submit(signer.transfer(Transfer.of(0, 1, 1))).position();
        long last = from;
        for (int paid = 1; paid < 20; paid++) {
            last = honest.submit(signer.transfer(Transfer.of(0, 1, 1))).position();
        }
        // Verifying the checkpoints would make the liar seem slow.
        Path trust = home.resolve("trust");
        try (Client patient = net.through(net.endpoints).trustFile(trust).connect()) {
            patient.balance(0);
        }
        try (var byzantine = new Proxy(net.endpoints[0], response -> response).withPagesOfOne();
                Client both = net.through(byzantine.url, net.endpoints[0])
                        .trustFile(trust)
                        .connect()) {
            both.hasSeen(honest.seen());
            both.balance(0);
            for (int polls = 0; polls < 10; polls++) {
                from = both.feed(0, from).next();
            }
            assertEquals(last + 1, from);
        }
    }

    @Test
    void noEndpointHidesAnAccount() throws Exception {
        UnaryOperator<AccountsResponse> hide = response -> response.toBuilder()
                .clearAccounts()
                .addAllAccounts(response.getAccountsList().stream().skip(1).toList())
                .build();
        try (var byzantine = lyingProxy(AccountsResponse.class, hide);
                Client both = net.through(byzantine.url, net.endpoints[0]).connect()) {
            both.hasSeen(honest.seen());
            assertEquals(honest.accounts(0, 0).keySet(), both.accounts(0, 0).keySet());
        }
    }

    @Test
    void aSequenceALittleAheadOfTheOtherNodesIsNotTaken() throws Exception {
        Sequences truth = honest.sequences(PAYER);
        long ahead = truth.next() + 99;
        try (var byzantine = lyingProxy(
                        SequenceResponse.class,
                        response -> response.toBuilder()
                                .setFloor(ahead)
                                .setNext(ahead)
                                .build());
                Client both = net.through(net.endpoints[0], byzantine.url).connect()) {
            both.hasSeen(honest.seen());
            // Both connections are open by then, so that neither hint comes too late to count.
            both.balance(0);
            assertEquals(truth, both.sequences(PAYER));
            try (Client captive = net.through(byzantine.url).connect()) {
                captive.hasSeen(honest.seen());
                assertEquals(truth, captive.sequences(PAYER));
            }
        }
    }

    @Test
    void anOldSequenceCannotPassAnOldReceiptOffAsNew() throws Exception {
        Transfer wages = Transfer.of(0, 7, 100);
        try (Client captive = net.through(net.endpoints[0]).connect()) {
            captive.hasSeen(honest.seen());
            // What this signer was told is old by the time that it signs.
            Signer stale = captive.signer(net.key, PAYER);
            Receipt lastMonth = honest.submit(signer.transfer(wages));
            Request thisMonth = stale.transfer(wages);
            assertEquals(
                    lastMonth,
                    assertThrows(SequenceTakenException.class, () -> captive.submit(thisMonth))
                            .receipt());
        }
    }

    @Test
    void oneValidatorCannotDeclineARequestThatSettles() throws Exception {
        var wrongKey = Problem.newBuilder().setCode(Problem.Code.WRONG_KEY);
        UnaryOperator<ReceiptBatch> decline = batch -> {
            var forged = batch.toBuilder().clearGroups();
            batch.getGroupsList()
                    .forEach(group -> forged.addRefusalsBuilder()
                            .setTag(group.getTags(0))
                            .setPosition(Long.MAX_VALUE)
                            .setProblem(wrongKey));
            return forged.build();
        };
        try (var byzantine = lyingProxy(ReceiptBatch.class, decline);
                Client client = net.through(withHonest(byzantine)).connect()) {
            Request request = signer.transfer(Transfer.of(0, 7, 1));
            // It may be overtaken by an honest validator before it has lied.
            while (lies.get() == 0) {
                assertTrue(client.submit(request).isDone());
            }
        }
    }

    @Test
    void aForkStopsTheClientEvenAfterARestart(@TempDir Path folder) throws Exception {
        Server one = history("checkpoint 0", "checkpoint 1");
        Server other = history("checkpoint 0", "checkpoint 1 of a rival");
        ClientBuilder builder = Client.builder()
                .endpoints(Loopback.url(one), Loopback.url(other))
                .digest(Vectors.checkpoint("checkpoint 0").checkpoint().digest().toString())
                .trustFile(folder.resolve("trust"));
        try (Client client = builder.connect()) {
            CompletableFuture<Receipt> pending = client.submitAsync(signer.cancel(0));
            var error = assertThrows(VerificationException.class, () -> client.balance(0));
            assertInstanceOf(
                    VerificationException.class,
                    assertThrows(CompletionException.class, pending::join).getCause());
            assertEquals(VerificationException.Reason.CONFLICT, error.reason());
            assertEquals(
                    error.reason(),
                    assertThrows(VerificationException.class, builder::connect).reason());
        } finally {
            one.shutdownNow();
            other.shutdownNow();
        }
    }

    /** With only the Byzantine one to ask, the call has no answer. With honest validators behind it, it has the true one. */
    private <A> void assertCaught(Function<Client, Object> call, Class<A> type, UnaryOperator<A> lie) throws Exception {
        try (var byzantine = lyingProxy(type, lie);
                Client captive = net.through(byzantine.url)
                        .timeout(Duration.ofSeconds(8))
                        .connect();
                Client free = net.through(withHonest(byzantine)).connect();
                Client following =
                        net.through(byzantine.url).followCommittee(true).connect()) {
            lies.set(0);
            assertThrows(OutcomeUnknownException.class, () -> call.apply(captive));
            assertNotEquals(0, lies.get());
            free.hasSeen(honest.seen());
            assertEquals(call.apply(honest), call.apply(free));
            // With the default, it gets around the liar to the committee.
            following.hasSeen(honest.seen());
            assertEquals(call.apply(honest), call.apply(following));
        }
    }

    private <A> Proxy lyingProxy(Class<A> type, UnaryOperator<A> lie) throws IOException {
        return new Proxy(net.endpoints[0], response -> {
            if (!type.isInstance(response) || response.toString().contains("problem {")) {
                return response;
            }
            A forged = lie.apply(type.cast(response));
            lies.addAndGet(forged.equals(response) ? 0 : 1);
            return forged;
        });
    }

    private String[] withHonest(Proxy byzantine) {
        return Stream.concat(Stream.of(byzantine.url), Stream.of(net.endpoints)).toArray(String[]::new);
    }

    /** Serves these checkpoints of the test vectors, and nothing else. */
    private static Server history(String... names) throws IOException {
        return Loopback.serve(LedgerGrpc.bindService(new LedgerGrpc.AsyncService() {
            @Override
            public void getCheckpoints(GetCheckpointsRequest call, StreamObserver<CheckpointsResponse> responses) {
                var response = CheckpointsResponse.newBuilder().setEpoch(names.length);
                Stream.of(names)
                        .skip(call.getFromEpoch())
                        .forEach(name -> response.addCheckpoints(ByteString.copyFrom(Vectors.blob(name))));
                responses.onNext(response.build());
                responses.onCompleted();
            }
        }));
    }

    private static Entry asDone(Entry entry) {
        var done = new Entry.Executed(new Receipt(entry).request(), new Outcome.Done());
        return new Entry(entry.position(), entry.epoch(), entry.time(), done);
    }

    private static <T> T decode(Class<T> type, ByteString bytes) {
        return Borsh.decode(type, bytes.toByteArray());
    }

    private static ByteString encode(Record value) {
        return ByteString.copyFrom(Borsh.encode(value));
    }
}
