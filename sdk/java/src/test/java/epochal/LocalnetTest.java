package epochal;

import static epochal.Localnet.PAYER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.ledger.CurrencyStatus;
import epochal.ledger.Entry;
import epochal.ledger.Freeze;
import epochal.ledger.Motion;
import epochal.ledger.Operation;
import epochal.ledger.Outcome;
import epochal.ledger.PaymentId;
import epochal.ledger.PlacedHold;
import epochal.ledger.Refusal;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import epochal.trust.LightClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The SDK against honest validators, whose epochs last two seconds. */
@Timeout(300)
class LocalnetTest {
    private final Localnet net = Localnet.get();
    private Client client;

    @BeforeEach
    void connect() throws IOException {
        client = net.connect();
    }

    @AfterEach
    void close() {
        client.close();
    }

    @Test
    void aPaymentThatWasProvedIsReturnedOnce() {
        Signer signer = client.signer(net.key, PAYER);
        Entry entry = client.submit(signer.sign(Operation.transfer(Transfer.of(8, 9, 500))))
                .entry();
        var paid = new PaymentId(entry.position(), 0);
        if (!client.submit(signer.sign(client.paymentProof(paid))).outcome().isDone()) {
            client.submit(signer.sign(client.paymentProof(paid)));
        }
        var back = new Operation.Return(Transfer.of(9, 8, 500), paid);
        assertEquals(new Outcome.Done(), client.submit(signer.sign(back)).outcome());
        assertEquals(
                new Outcome.Refused(Refusal.RETURN_TOO_LARGE),
                client.submit(signer.sign(back)).outcome());
    }

    @Test
    void aTwoPhasePaymentSettlesThroughAHandover() throws Exception {
        var key = SecretKey.fromSeed(new SecureRandom().generateSeed(32));
        Signer bank = client.signer(SecretKey.read(net.file("operator-1.key")), Sender.operator(1));
        int owner = (int) create(bank.sign(new Operation.RegisterClient(key.publicKey())));
        Signer payee = client.signer(key, Sender.client(owner));
        long account = create(payee.sign(new Operation.OpenAccount("EUR")));
        Signer payer = client.signer(net.key, PAYER);
        CurrencyStatus euro = client.currencies().get("EUR");

        var transfer = new Transfer(0, account, euro.toMinorUnits(new BigDecimal("2.50")), UUID.randomUUID());
        Entry placed = client.submit(payer.sign(Operation.hold(transfer, Duration.ofMinutes(10))))
                .entry();
        PlacedHold lapsing = client.submit(
                        payer.sign(Operation.hold(Transfer.of(0, account, 1), Duration.ofSeconds(1))))
                .entry()
                .placedHold()
                .orElseThrow();
        PlacedHold offer = client.feed(owner, 1).items().get(0).incomingHold().orElseThrow();
        assertEquals(placed.placedHold(), Optional.of(offer));
        assertEquals(BigInteger.ZERO, client.balance(account).balance());

        client.follow(placed.position())
                .filter(entry ->
                        entry.content() instanceof Entry.Close && entry.time().isAfter(lapsing.expires()))
                .findFirst()
                .orElseThrow();
        Receipt accepted = client.submit(payee.sign(offer.accept()));
        assertEquals(new Outcome.Resolved(offer), accepted.outcome());
        assertTrue(accepted.entry().epoch() > placed.epoch());
        assertEquals(
                new Outcome.Refused(Refusal.HOLD_RESOLVED),
                client.submit(payee.sign(offer.reject())).outcome());
        assertEquals(
                new Outcome.Refused(Refusal.HOLD_EXPIRED),
                client.submit(payee.sign(lapsing.accept())).outcome());
        assertEquals(BigInteger.valueOf(250), client.balance(account).balance());
        assertEquals(euro, client.currencies().get("EUR"));

        assertEquals(Set.of(account), client.accounts(owner, 0).keySet());
        VerifiedBalance earlier = client.balance(account);
        for (Listing<?, ?> listing : List.of(client.currencies(), client.accounts(owner, 0))) {
            assertTrue(listing.epoch() >= earlier.epoch() && listing.position() >= earlier.position());
        }
        assertTrue(client.statement(account, Statement.Mark.START).epoch() >= earlier.epoch());
        var found = client.search(account, transfer.reference());
        assertEquals(List.of(placed, accepted.entry()), List.copyOf(found.values()));
        assertTrue(found.epoch() >= earlier.epoch() && found.position() >= earlier.position());
        Feed feed = client.feed(owner, 1);
        assertEquals(
                "[HOLD, HOLD, EXPIRE, ACCEPT]",
                feed.items().stream()
                        .map(item -> item.movement().kind())
                        .toList()
                        .toString());
        assertEquals("P" + accepted.position() + "-0", feed.items().get(3).id().toString());
        Feed empty = client.feed(owner, feed.next());
        assertEquals(new Feed(List.of(), feed.next(), empty.epoch(), empty.position()), empty);
        assertTrue(empty.epoch() >= earlier.epoch() && empty.position() >= earlier.position());
        Statement before = client.statement(account, Statement.Mark.START)
                .before(accepted.entry().time());
        Statement after = client.statement(account, before.mark());
        assertEquals(
                List.of(3, 0), List.of(before.lines().size(), before.closing().intValueExact()));
        assertEquals(
                List.of(1, 250), List.of(after.lines().size(), after.closing().intValueExact()));
        assertEquals(feed.items().get(3).id(), after.lines().get(0).id());

        Signer governor = client.signer(SecretKey.read(net.file("governor.key")), new Sender(Sender.Role.GOVERNOR, 0));
        for (Freeze freeze : List.of(new Freeze(true, false), new Freeze(false, false))) {
            client.submit(governor.sign(new Operation.Approve(new Motion.FreezeMember(1, freeze))));
            assertEquals(
                    List.of(freeze, new Freeze(false, false)),
                    List.of(
                            client.balance(account).frozenByGovernors(),
                            client.balance(0).frozenByGovernors()));
            assertEquals(freeze, client.balance(account).existing().frozen());
            assertEquals(freeze, client.accounts(owner, 0).get(account).frozen());
        }
    }

    @Test
    void transfersSettleOnceEachThroughHandoversWhileThePreferredValidatorFreezes() throws Exception {
        Signer signer = client.signer(net.key, PAYER);
        BigInteger before = client.balance(3).balance();
        var receipts = new TreeMap<Long, Receipt>();
        Runnable payMany = () -> Stream.generate(() -> client.submitAsync(signer.transfer(Transfer.of(0, 3, 1))))
                .limit(400)
                .toList()
                .forEach(future -> assertNull(receipts.put(future.join().position(), future.join())));
        payMany.run();
        net.signal(0, "STOP");
        try {
            long frozenIn = receipts.lastEntry().getValue().entry().epoch();
            while (receipts.lastEntry().getValue().entry().epoch() < frozenIn + 2) {
                payMany.run();
                assertEquals(
                        before.add(BigInteger.valueOf(receipts.size())),
                        client.balance(3).balance());
            }
        } finally {
            net.signal(0, "CONT");
        }

        List<Entry> logged = client.follow(receipts.firstKey())
                .limit(receipts.lastKey() - receipts.firstKey() + 1)
                .filter(entry -> receipts.containsKey(entry.position()))
                .toList();
        assertEquals(receipts.values().stream().map(Receipt::entry).toList(), logged);
        Receipt oldest = receipts.firstEntry().getValue();
        assertEquals(oldest, client.submit(new Request(oldest.request().toBytes())));
        assertEquals(Optional.of(oldest), client.receipt(PAYER, oldest.request().sequence()));
    }

    @Test
    void outcomesAreCertifiedWhateverTheyAre() {
        Signer signer = client.signer(net.key, PAYER);
        Request late = signer.sign(
                Operation.transfer(Transfer.of(0, 1, 1)), client.balance(0).time());
        assertEquals(new Outcome.Refused(Refusal.LATE), client.submit(late).outcome());
        var taken = assertThrows(SequenceTakenException.class, () -> client.submit(signer.cancel(late.sequence())));
        assertEquals(late, taken.receipt().request());
        assertEquals(Optional.empty(), client.receipt(PAYER, late.sequence() + 1));
        assertEquals(Optional.empty(), client.balance(1_000_000).account());

        // Three of the largest requests do not fit in one message.
        var largest = new Operation.Transfers(true, Collections.nCopies(1024, Transfer.of(0, 4, 1)));
        var batches = Stream.generate(() -> signer.sign(largest)).limit(3).toList().stream()
                .map(client::submitAsync)
                .toList();
        batches.forEach(
                batch -> assertEquals(1024, batch.join().entry().movements().size()));

        Request stolen = client.signer(SecretKey.fromSeed(new byte[32]), PAYER).transfer(Transfer.of(0, 1, 1));
        assertEquals(
                "WRONG_KEY",
                assertThrows(DeclinedException.class, () -> client.submit(stolen))
                        .code());
    }

    @Test
    void anIdempotencyKeyPaysOnceAcrossThreadsCrashesAndPrograms() throws Exception {
        BigInteger before = client.balance(9).balance();
        ExecutorService threads = Executors.newCachedThreadPool();
        // Keys belong to the client, which other classes of tests share.
        var payments = Stream.of("a", "b", "c", "d", "a", "b", "c", "d")
                .map(key -> threads.submit(() -> pay("thread " + key, 7)))
                .toList();
        for (int i = 0; i < 4; i++) {
            assertEquals(payments.get(i).get(), payments.get(i + 4).get());
        }
        threads.shutdown();
        assertThrows(KeyReusedException.class, () -> pay("thread a", 8));

        // One run stores its request and cannot send it. Another program then takes its sequence.
        Request stored = storeUnsent("e");
        client.submit(new Signer(client.network(), net.key, PAYER, stored.sequence()).transfer(Transfer.of(0, 1, 1)));
        Receipt paid = pay("e", 7);
        assertNotEquals(stored, paid.request());

        // The command shares the folder, and finds the same payment.
        String printed = Localnet.run(
                net.folder,
                Localnet.EPOCHAL,
                "transfer",
                "--json",
                "--from",
                "0",
                "--to",
                "9",
                "--amount",
                "0.07",
                "--idempotency-key",
                "e");
        assertEquals(
                paid.position(), Vectors.JSON.readTree(printed).get("position").asLong());
        assertEquals(before.add(BigInteger.valueOf(5 * 7)), client.balance(9).balance());
    }

    @Test
    void aPaymentThatWasCalledOffIsNeverMade() throws Exception {
        BigInteger before = client.balance(9).balance();
        client.submit(client.signer(net.key, PAYER).cancel(storeUnsent("v").sequence()));
        var off = assertThrows(CalledOffException.class, () -> pay("v", 7));
        assertThrows(MalformedException.class, () -> new Bundled.Result(off.receipt(), 0));
        assertThrows(CalledOffException.class, () -> pay("v", 7));
        assertEquals(before, client.balance(9).balance());
    }

    @Test
    void aPaymentBehindAFenceIsSignedAgain() throws Exception {
        BigInteger before = client.balance(9).balance();
        long stored = storeUnsent("fenced").sequence();
        client.submit(client.signer(net.key, PAYER).cancel(stored + 127));
        var signer = new Signer(client.network(), net.key, PAYER, 1 << 17);
        var fence = client.submit(signer.sign(new Operation.Fence())).entry();
        for (long other : List.of(0L, stored + 127, (1L << 17) + 1)) {
            assertThrows(VerificationException.class, () -> Receipt.of(fence, PAYER, other));
        }
        pay("fenced", 7);
        pay("fenced", 7);
        assertEquals(before.add(BigInteger.valueOf(7)), client.balance(9).balance());
    }

    @Test
    void aCutOffBeforeTheMarkIsRefused() throws Exception {
        Instant paid = pay("marked", 7).entry().time();
        Statement later =
                client.statement(9, client.statement(9, Statement.Mark.START).mark());
        assertThrows(IllegalArgumentException.class, () -> later.before(paid));
        assertEquals(
                client.balance(9).balance(), later.before(paid.plusNanos(1)).closing());
    }

    @Test
    void aMistypedMarkStopsNoLaterRead() throws Exception {
        try (Client hasty =
                net.through(net.endpoints).timeout(Duration.ofSeconds(10)).connect()) {
            var mistyped = new Statement.Mark(1_000_000_000, 0, Instant.EPOCH);
            assertThrows(OutcomeUnknownException.class, () -> hasty.statement(1, mistyped));
            assertTrue(hasty.balance(1).account().isPresent());
        }
    }

    @Test
    void theCommandWaitsForTheLockThatJavaTakes() throws Exception {
        var command = new ProcessBuilder(
                Localnet.EPOCHAL,
                "transfer",
                "--from",
                "0",
                "--to",
                "8",
                "--amount",
                "0.01",
                "--idempotency-key",
                "locked");
        Process process;
        try (var lock = FileChannel.open(outboxFolder().resolve("lock"), StandardOpenOption.WRITE)) {
            lock.lock();
            process = command.directory(net.folder.toFile()).start();
            assertFalse(process.waitFor(5, TimeUnit.SECONDS), "the command did not wait");
        }
        assertEquals(0, process.waitFor());
    }

    @Test
    void theCommandReadsATrustFileThatTheSdkWrote() throws Exception {
        Path file = net.file("java.trust");
        try (Client keeper = net.through(net.endpoints).trustFile(file).connect()) {
            keeper.follow(1).filter(entry -> entry.epoch() > 1).findFirst().orElseThrow();
        }
        assertNotEquals(
                0,
                LightClient.fromBytes(Files.readAllBytes(file), InstantSource.system())
                        .latest()
                        .epoch());
        Localnet.run(net.folder, Localnet.EPOCHAL, "balance", "0", "--trust-file", file.toString());
    }

    @Test
    void theProgramInTheReadmePaysOnceHoweverOftenItRuns() throws Exception {
        String program =
                Files.readString(Path.of("README.md")).split("```java\n")[1].split("```")[0];
        Files.writeString(net.folder.resolve("Pay.java"), program.replace("http://127.0.0.1:7200", net.endpoints[0]));
        String[] java = {
            System.getProperty("java.home") + "/bin/java", "-cp", System.getProperty("java.class.path"), "Pay.java"
        };
        BigInteger expected = client.balance(2).balance().add(BigInteger.valueOf(999));

        String first = Localnet.run(net.folder, java);
        assertTrue(first.endsWith("account 2 has " + expected + "\n"), first);
        assertEquals(first, Localnet.run(net.folder, java));
    }

    private long create(Request request) {
        return assertInstanceOf(Outcome.Created.class, client.submit(request).outcome())
                .number();
    }

    private Receipt pay(String key, long amount) throws IOException {
        return client.outbox(net.file("outbox"), net.key, PAYER).transfer(key, 0, 9, amount);
    }

    private Request storeUnsent(String key) throws Exception {
        try (var mute = new Proxy(net.endpoints[0], response -> response).withoutSubmissions();
                Client crashed =
                        net.through(mute.url).timeout(Duration.ofSeconds(10)).connect()) {
            crashed.hasSeen(client.seen());
            Outbox outbox = crashed.outbox(net.file("outbox"), net.key, PAYER);
            assertThrows(OutcomeUnknownException.class, () -> outbox.transfer(key, 0, 9, 7));
        }
        String name = HexFormat.of().formatHex(key.getBytes(StandardCharsets.UTF_8)) + ".request";
        return new Request(Files.readAllBytes(outboxFolder().resolve(name)));
    }

    private Path outboxFolder() {
        return net.file("outbox").resolve(client.network().toString().substring(0, 16) + "-client-0");
    }
}
