package epochal;

import static epochal.Localnet.PAYER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import epochal.ledger.Account;
import epochal.ledger.Transfer;
import epochal.v1.Epochal.BalanceBatch;
import epochal.v1.Epochal.BalanceResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Balances that are read at once travel in batches, to real validators whose responses a liar may change. */
@Timeout(300)
class BatchesTest {
    private static final List<Long> ACCOUNTS = LongStream.range(0, 20).boxed().toList();
    private static Localnet net;
    private static Client honest;
    private static Signer signer;

    @BeforeAll
    static void connect() throws Exception {
        net = Localnet.steady(8500);
        honest = net.connect();
        signer = honest.signer(net.key, PAYER);
        LongStream.range(1, 10).forEach(account -> honest.submit(signer.transfer(Transfer.of(0, account, account))));
    }

    @AfterAll
    static void close() {
        honest.close();
    }

    @Test
    void manyBatchesGiveWhatLoneReadsDoInTheOrderAsked() {
        var alone = ACCOUNTS.stream()
                .map(account -> honest.balance(account).account())
                .toList();
        List<Long> asked =
                LongStream.range(0, 3000).map(nth -> nth * 7 % 20).boxed().toList();
        assertEquals(
                asked.stream().map(account -> alone.get(account.intValue())).toList(), read(honest, asked));
    }

    @Test
    void aThreadReadsItsOwnPaymentWhileOthersReadsAreUnderWay() {
        Consumer<Long> payAndRead = account -> {
            for (int round = 0; round < 5; round++) {
                long paid = honest.submit(signer.transfer(Transfer.of(0, 1, 1))).position();
                for (int read = 0; read < 20; read++) {
                    VerifiedBalance reading = honest.balance(account);
                    assertTrue(reading.position() >= paid);
                    assertEquals(account < 10, reading.account().isPresent());
                }
            }
        };
        ACCOUNTS.stream()
                .map(account ->
                        CompletableFuture.runAsync(() -> payAndRead.accept(account), task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    @Test
    void aLieInABatchIsCaughtAndTheReadsGoElsewhere() throws Exception {
        List<Consumer<BalanceResponse.Builder>> lies = List.of(
                answer -> answer.setProof(flipped(answer.getProof(), 0)),
                answer -> answer.setProof(
                        flipped(answer.getProof(), answer.getProof().size() - 60)),
                answer -> answer.setTag(19 - answer.getTag()),
                answer -> answer.setTag(99),
                answer -> answer.clearFreezeLeaves(),
                answer -> answer.clearFreezeLeaves().addAllFreezeLeaves(List.of(0, -1, 77)));
        for (var lie : lies) {
            assertCaught(batch -> batch.getAnswersBuilderList().stream()
                    .filter(answer -> !answer.hasProblem())
                    .forEach(lie));
        }
        assertCaught(BalanceBatch.Builder::clearAnswers);
    }

    @Test
    void anOldBalanceInABatchIsNotBelieved() throws Exception {
        var first = new AtomicReference<BalanceBatch>();
        Consumer<BalanceBatch.Builder> record = batch -> {
            if (batch.getLeavesCount() > 0) {
                first.compareAndSet(null, batch.build());
            }
        };
        try (var recorder = liar(record, new AtomicInteger());
                Client client = net.through(recorder.url).connect()) {
            read(client, ACCOUNTS);
        }
        honest.submit(signer.transfer(Transfer.of(0, 5, 1)));
        assertCaught(batch -> batch.clear().mergeFrom(first.get()));
    }

    private static void assertCaught(Consumer<BalanceBatch.Builder> lie) throws Exception {
        var count = new AtomicInteger();
        try (var byzantine = liar(lie, count);
                Client free = net.through(byzantine.url, net.endpoints[1], net.endpoints[2])
                        .connect();
                Client captive = net.through(byzantine.url)
                        .timeout(Duration.ofSeconds(2))
                        .connect()) {
            List.of(free, captive).forEach(client -> client.hasSeen(honest.seen()));
            assertEquals(read(honest, ACCOUNTS), read(free, ACCOUNTS));
            assertThrows(OutcomeUnknownException.class, () -> read(captive, ACCOUNTS));
            assertNotEquals(0, count.get());
        }
    }

    private static Proxy liar(Consumer<BalanceBatch.Builder> lie, AtomicInteger count) throws Exception {
        return new Proxy(net.endpoints[0], response -> {
            if (!(response instanceof BalanceBatch batch) || batch.getAnswersCount() == 0) {
                return response;
            }
            var forged = batch.toBuilder();
            lie.accept(forged);
            count.incrementAndGet();
            return forged.build();
        });
    }

    private static List<Optional<Account>> read(Client client, List<Long> accounts) {
        return client.balances(accounts).stream().map(VerifiedBalance::account).toList();
    }

    private static ByteString flipped(ByteString bytes, int at) {
        byte[] changed = bytes.toByteArray();
        changed[at] ^= 1;
        return ByteString.copyFrom(changed);
    }
}
