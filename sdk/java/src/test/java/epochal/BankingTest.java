package epochal;

import static epochal.Localnet.PAYER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import epochal.codec.Bytes;
import epochal.ledger.Account;
import epochal.ledger.Entry;
import epochal.ledger.Freeze;
import epochal.ledger.Operation;
import epochal.ledger.Operation.QueuedPayment;
import epochal.ledger.Outcome;
import epochal.ledger.PaymentId;
import epochal.ledger.Refusal;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import epochal.v1.Epochal.RecordsResponse;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What {@code docs/pay/banking.md} does with the command, in Java, and the vectors that all SDKs share for it. */
@Timeout(300)
class BankingTest {
    private static Localnet net;
    private static Client client;
    private static Party operator;
    private static Party payer;
    /** It is of bank 1, which is BANKDEFF, and owns {@link #theirs}. The others are of bank 0. */
    private static Party payee;

    private static long theirs;

    private record Party(SigningKey key, Sender sender) {
        Receipt asks(Operation operation) {
            return client.submit(client.signer(key, sender).sign(operation));
        }

        /** Returns why it was refused, or null. */
        Refusal pays(Transfer transfer) {
            return asks(Operation.transfer(transfer)).outcome() instanceof Outcome.Refused no ? no.refusal() : null;
        }

        long creates(Operation operation) {
            return ((Outcome.Created) asks(operation).outcome()).number();
        }

        Party registers() {
            var made = SecretKey.fromSeed(new SecureRandom().generateSeed(32));
            return new Party(made, Sender.client((int) creates(new Operation.RegisterClient(made.publicKey()))));
        }

        Entry queues(Transfer transfer, int seconds, Transfer... others) {
            return asks(new Operation.Queue(transfer, seconds, List.of(others))).entry();
        }
    }

    @BeforeAll
    static void found() throws Exception {
        net = Localnet.steady(8300);
        client = Profile.read(net.file("epochal.toml"))
                .builder()
                .timeout(Localnet.PATIENCE)
                .connect();
        operator = new Party(SecretKey.read(net.file("operator-0.key")), Sender.operator(0));
        payer = new Party(net.key, PAYER);
        payee = new Party(SecretKey.read(net.file("operator-1.key")), Sender.operator(1)).registers();
        theirs = payee.creates(new Operation.OpenAccount("EUR"));
        String governor = " --as 0 --key governor.key";
        net.command("governor set-bic 1 BANKDEFF" + governor);
        net.command("governor set-overseer --overseer O --overseer-key " + net.command("keygen --encryption o.key")
                + governor);
        net.command("member set-settlement-accounts " + theirs + " --as 1 --key operator-1.key");
        for (int bank = 0; bank < 2; bank++) {
            String key = net.command("keygen --encryption " + bank + ".key");
            net.command("member set-encryption-key %s --as %d --key operator-%<d.key".formatted(key, bank));
        }
    }

    @AfterAll
    static void close() {
        client.close();
    }

    @Test
    void theCommandOpensWhatJavaSealedToABicAndThePayerReadsWhyItWasRejected() throws Exception {
        Directory directory = client.directory();
        assertEquals(theirs, directory.accountOf("bankdeffxxx", "EUR"));
        assertEquals(1, client.memberOf(payee.sender.number()));
        String text = "<Nm>Zoë</Nm>" + "x".repeat(4083);
        var hold = Operation.hold(Transfer.of(0, theirs, 2000), Duration.ofMinutes(10));
        Receipt held = payer.asks(new Sealer(client.network(), PAYER, directory)
                .seal(hold, Optional.empty(), text.getBytes(UTF_8), 0, directory.memberWith("BANKDEFF")));
        for (String reader : List.of("0", "1", "o")) {
            assertTrue(net.command("details " + held.position() + " --key " + reader + ".key")
                    .contains(text));
        }
        long id = held.entry().placedHold().orElseThrow().id();
        Request rejection =
                inFeed(payee.asks(new Operation.Reject(id).withReason("AC04")).position());
        assertEquals(Optional.of("AC04"), rejection.details().orElseThrow().reason());
    }

    @Test
    void aHoldUntilItsDeadlineEndsThen() {
        var hold = Operation.holdUntilDeadline(Transfer.of(0, theirs, 1));
        assertThrows(MalformedException.class, () -> payer.asks(hold));
        Instant limit = Instant.ofEpochSecond(Instant.now().getEpochSecond() + 600);
        Receipt held = client.submit(client.signer(payer.key, payer.sender).sign(hold, limit));
        assertEquals(limit, held.entry().placedHold().orElseThrow().expires());
    }

    @Test
    void aPaymentAfterTheCutOffHasTheNextDate() {
        assertEquals(new BusinessDays(86_400, 0), client.businessDays());
        var days = new BusinessDays(86_400, 18 * 3600);
        Instant cutoff = Instant.parse("2027-01-10T18:00:00Z");
        assertEquals("2027-01-10", days.dateOf(cutoff.minusNanos(1000)).toString());
        assertEquals("2027-01-11", days.dateOf(cutoff).toString());
    }

    @Test
    void theDirectoryNamesARemovedBankAndGivesNoAccountOfIt() throws Exception {
        String governor = " --as 0 --key governor.key";
        net.command("governor set-bic 3 BANKITMM" + governor);
        net.command("validator leave --as 3 --key operator-3.key");
        net.command("governor close" + governor);
        while (!net.command("status").contains("left after epoch")) {
            Thread.sleep(100);
        }
        net.command("governor remove 3" + governor);
        payer.pays(Transfer.of(0, 1, 1));
        Directory directory = client.directory();
        assertEquals(List.of(3), directory.removed());
        var refusal = assertThrows(NoSuchElementException.class, () -> directory.accountOf("BANKITMM", "EUR"));
        assertTrue(refusal.getMessage().contains("removed"));
    }

    @Test
    void thePayeeOpensTheDetailsOfANettedPayment() throws Exception {
        var queue = new Operation.Queue(Transfer.of(0, theirs, 0), 60, List.of());
        Receipt queued = payer.asks(new Sealer(client.network(), PAYER, client.directory())
                .seal(queue, Optional.empty(), "Ada".getBytes(UTF_8), 0, 1));
        Receipt settled =
                payee.asks(new Operation.SettleNet(List.of(new QueuedPayment(queued.position(), queue.transfer()))));
        var key = new DecryptionKey(Keys.readFile(net.file("1.key"), null));
        for (int index = 0; index < 2; index++) {
            Request request =
                    client.requestOf(new PaymentId(settled.position(), index)).orElseThrow();
            assertEquals("Ada", new String(key.open(client.network(), request), UTF_8));
        }
    }

    private static void addTo(Resolver resolver, long from, long to, long amount) {
        var payment = new QueuedPayment(resolver.waiting().size(), Transfer.of(from, to, amount));
        resolver.add(new Resolver.Waiting(payment, Instant.MAX, Optional.empty(), 1));
    }

    @Test
    void aRingThatNoRequestCanHoldStopsNobodyElse() {
        var resolver = new Resolver();
        for (int nth = 0; nth < 600; nth++) {
            addTo(resolver, 10 + nth, 10 + (nth + 1) % 600, 1);
        }
        addTo(resolver, 1, 2, 70);
        addTo(resolver, 2, 1, 70);
        addTo(resolver, 0, 3, 10);
        assertEquals(
                List.of(600L, 601L, 602L),
                resolver.find(Map.of(0L, BigInteger.TEN)).stream()
                        .map(QueuedPayment::position)
                        .toList());
    }

    @Test
    void aPayerThatSpoilsASetWaitsBehindTheOthersAndAFrozenOneIsLeftOut() {
        var resolver = new Resolver();
        List.of(0, 0, 1, 2).forEach(from -> addTo(resolver, from, 9, 0));
        resolver.learn(resolver.find(Map.of()), new Outcome.BatchRefused(0, Refusal.NOT_APPROVED));
        resolver.forgetStopped(
                Map.of(2L, new Account(BigInteger.ZERO, 0, "EUR", BigInteger.ZERO, 0, new Freeze(true, false), false)));
        assertEquals(
                List.of(2L),
                resolver.find(Map.of()).stream().map(QueuedPayment::position).toList());
    }

    @Test
    void javaOpensAMessageThatTheCommandSealed() throws Exception {
        Files.writeString(net.file("recall.xml"), "<Rcl/>");
        String sent = net.command("message --from 0 --to " + theirs + " --reason DUPL --details recall.xml --json");
        Request request = inFeed(Vectors.JSON.readTree(sent).get("position").asLong());
        var key = new DecryptionKey(Keys.readFile(net.file("1.key"), null));
        assertEquals("<Rcl/>", new String(key.open(client.network(), request), UTF_8));
        assertEquals(
                key.publicKey(),
                client.directory().members().get(1).encryptionKeys().get(0));
    }

    @Test
    void aBankThatIsNotListedOrALongTextIsAnError() {
        Directory directory = client.directory();
        assertThrows(NoSuchElementException.class, () -> directory.accountOf("BANKFRPP", "EUR"));
        assertThrows(NoSuchElementException.class, () -> directory.accountOf("BANKDEFF", "USD"));
        var sealer = new Sealer(client.network(), PAYER, directory);
        var reject = new Operation.Reject(1);
        assertThrows(SealException.class, () -> sealer.seal(reject, Optional.empty(), new byte[0], 0, 4));
        assertThrows(MalformedException.class, () -> sealer.seal(reject, Optional.empty(), new byte[4097], 0, 1));
    }

    @Test
    void aServicePaysWithinItsCapsUntilTheyAreRevoked() {
        Party service = operator.registers();
        int number = service.sender.number();
        var caps = new Operation.Caps(BigInteger.valueOf(100), BigInteger.valueOf(150));
        assertTrue(payer.asks(new Operation.SetAllowance(1, number, Optional.of(caps)))
                .isDone());
        assertEquals(Refusal.ABOVE_PAYMENT_CAP, service.pays(Transfer.of(1, 0, 101)));
        assertEquals(null, service.pays(Transfer.of(1, 0, 90)));
        assertEquals(Refusal.ABOVE_DAILY_CAP, service.pays(Transfer.of(1, 0, 90)));
        assertEquals(
                List.of(new AccountLimits.Allowance(number, caps, BigInteger.valueOf(90))),
                client.limits(1).allowances());
        assertEquals(List.of(), client.limits(0).allowances());
        assertTrue(operator.asks(new Operation.SetAllowance(1, number, Optional.empty()))
                .isDone());
        assertEquals(List.of(), client.limits(1).allowances());
        assertEquals(Refusal.NOT_OWNER, service.pays(Transfer.of(1, 0, 1)));
    }

    @Test
    void aTableOfSeveralPagesIsReadWholeAndNoRecordOfItCanBeChanged() throws Exception {
        Signer bank = client.signer(operator.key, operator.sender);
        var caps = Optional.of(new Operation.Caps(BigInteger.ONE, BigInteger.TEN));
        List<Integer> services = Stream.generate(() -> SecretKey.fromSeed(new SecureRandom().generateSeed(32)))
                .limit(400)
                .map(key -> client.submitAsync(bank.sign(new Operation.RegisterClient(key.publicKey()))))
                .toList()
                .stream()
                .map(receipt -> (int) ((Outcome.Created) receipt.join().outcome()).number())
                .sorted()
                .toList();
        services.stream()
                .map(service -> client.submitAsync(bank.sign(new Operation.SetAllowance(9, service, caps))))
                .toList()
                .forEach(CompletableFuture::join);
        var lies = new AtomicInteger();
        UnaryOperator<Object> lie = response -> {
            if (!(response instanceof RecordsResponse records) || records.hasProblem()) {
                return response;
            }
            byte[] forged = records.getRecords().toByteArray();
            forged[4]++;
            lies.incrementAndGet();
            return records.toBuilder().setRecords(ByteString.copyFrom(forged)).build();
        };
        assertEquals(
                services,
                client.limits(9).allowances().stream()
                        .map(AccountLimits.Allowance::client)
                        .toList());
        try (var liar = new Proxy(net.endpoints[0], lie);
                Client captive =
                        net.through(liar.url).timeout(Duration.ofSeconds(8)).connect()) {
            assertThrows(OutcomeUnknownException.class, () -> captive.limits(9));
            assertTrue(lies.get() > 0);
        }
    }

    @Test
    void aLargePaymentNeedsItsApprovalAndATreasurySweeps() {
        Party second = operator.registers();
        Transfer large = Transfer.of(2, 3, 5000);
        var rule = new Operation.ApprovalRule(second.sender.number(), BigInteger.valueOf(1000));
        assertTrue(operator.asks(new Operation.RequireApproval(2, Optional.of(rule)))
                .isDone());
        assertEquals(Refusal.NOT_APPROVED, payer.pays(large));
        assertTrue(second.asks(new Operation.ApprovePayment(0, large, 600)).isDone());
        assertEquals(null, payer.pays(large));
        assertEquals(Refusal.NOT_APPROVED, payer.pays(large));
        assertTrue(operator.asks(new Operation.SetTreasury(Optional.of(rule.approver())))
                .isDone());
        assertEquals(Optional.of(rule), client.limits(2).approval());
        assertEquals(Optional.of(rule.approver()), client.limits(2).treasury());
        assertEquals(Optional.empty(), client.limits(theirs).treasury());
        assertEquals(null, second.pays(Transfer.of(3, second.creates(new Operation.OpenAccount("EUR")), 5000)));
    }

    @Test
    void aResolverSettlesAGridlockAndADealAndLeavesOutWhatWasCancelled() {
        long had = client.balance(4).balance().longValueExact();
        long first = payer.queues(Transfer.of(4, theirs, 10 * had), 600).position();
        payee.queues(Transfer.of(theirs, 4, 10 * had - 5), 600);
        var legs = List.of(Transfer.of(theirs, 6, 50), Transfer.of(5, theirs, 70));
        payee.queues(legs.get(0), 600, legs.get(1));
        payer.queues(legs.get(1), 600, legs.get(0));
        Entry cancelled = payer.queues(Transfer.of(4, theirs, 1), 600);
        Entry lapsing = payer.queues(Transfer.of(4, theirs, 2), 1);
        long last = payer.asks(new Operation.Unqueue(cancelled.position())).position();

        assertEquals(
                List.of(first),
                List.copyOf(client.queued(4).headMap(lapsing.position()).keySet()));
        assertEquals(2, client.queued(theirs).size());

        var resolver = new Resolver();
        client.follow(first).limit(last - first + 1).forEach(resolver::follow);
        resolver.expire(lapsing.time().plusSeconds(1));
        for (int set = 0; set < 2; set++) {
            var found = resolver.find(
                    Map.of(4L, BigInteger.valueOf(had), 5L, client.balance(5).balance()));
            resolver.follow(payee.asks(new Operation.SettleNet(found)).entry());
        }
        assertEquals(List.of(), resolver.waiting());
        assertEquals(
                List.of(had - 5, 25L),
                client.balances(List.of(4L, theirs)).stream()
                        .map(each -> each.balance().longValue())
                        .toList());
    }

    @Test
    void detailsThatAnySdkSealedOpenAndForgedOnesDoNot() throws Exception {
        for (JsonNode each : cases("sealed")) {
            var key = new DecryptionKey(SecretKey.fromSeed(Vectors.bytes(each.get("seed"))));
            var request = new Request(Vectors.bytes(each.get("request")));
            Bytes network = Bytes.fromHex(each.get("network").asText());
            if (each.get("text").isNull()) {
                assertThrows(
                        SealException.class,
                        () -> key.open(network, request),
                        each.get("name").asText());
            } else {
                assertEquals(
                        each.get("text").asText(),
                        Bytes.of(key.open(network, request)).toString());
            }
        }
    }

    @Test
    void theResolverFindsTheSameSetsAsTheOtherSdks() throws Exception {
        for (JsonNode each : cases("queues")) {
            var resolver = new Resolver();
            for (JsonNode row : each.get("payments")) {
                var bits = new BigInteger(row.get(3).asText(), 16);
                var reference = new UUID(bits.shiftRight(64).longValue(), bits.longValue());
                var transfer = new Transfer(
                        row.get(0).asLong(), row.get(1).asLong(), row.get(2).bigIntegerValue(), reference);
                Optional<Bytes> set =
                        Optional.ofNullable(row.get(4).textValue()).map(Bytes::fromHex);
                resolver.add(new Resolver.Waiting(
                        new QueuedPayment(resolver.waiting().size(), transfer),
                        Instant.MAX,
                        set,
                        row.path(5).asInt(1)));
            }
            var balances = new HashMap<Long, BigInteger>();
            each.get("balances").forEach(balance -> balances.put((long) balances.size(), balance.bigIntegerValue()));
            var found = resolver.find(balances).stream()
                    .map(QueuedPayment::position)
                    .toList();
            assertEquals(
                    each.get("found"), Vectors.reads(found), each.get("name").asText());
        }
    }

    @Test
    void aSetFitsOneRequestHoweverLongTheQueue() {
        var resolver = new Resolver();
        for (int nth = 0; nth < 1100; nth++) {
            var payment = new QueuedPayment(nth, Transfer.of(nth % 2, 1 - nth % 2, 100));
            resolver.add(new Resolver.Waiting(payment, Instant.MAX, Optional.empty(), 1));
        }
        assertEquals(512, resolver.find(Map.of()).size());
    }

    private static JsonNode cases(String kind) throws IOException {
        return Vectors.JSON.readTree(Path.of("../banking.json").toFile()).get(kind);
    }

    private static Request inFeed(long position) {
        return ((Entry.Executed) client.feed(0, position).items().get(0).entry().content()).request();
    }
}
