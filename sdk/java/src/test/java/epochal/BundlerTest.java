package epochal;

import static epochal.Localnet.PAYER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.codec.Bytes;
import epochal.ledger.Refusal;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A bundler gives each transfer its own outcome, and sends nothing that its store has not kept. */
@Timeout(300)
class BundlerTest {
    private final Localnet net = Localnet.get();

    @Test
    void transfersWithEqualDeadlinesShareABundleAndKeepTheirOwnOutcomes() throws IOException {
        try (Client client = net.connect()) {
            BigInteger before = client.balance(1).balance();
            var sizes = new CopyOnWriteArrayList<Integer>();
            var bundler = new Bundler<Integer>(
                    client,
                    client.signer(net.key, PAYER),
                    Duration.ofDays(1),
                    (request, names) -> sizes.add(names.size()));
            var paid = new ArrayList<Bundled>();
            for (int row = 0; row < 63; row++) {
                paid.add(bundler.add(row, Transfer.of(0, 1, 1)));
            }
            Bundled late = bundler.add(63, Transfer.of(0, 1, 1), Instant.ofEpochSecond(1));
            Bundled large = bundler.add(64, Transfer.of(0, 1, 1L << 60));

            assertTrue(paid.stream()
                    .allMatch(each -> each.outcome().join().refusal().isEmpty()));
            assertEquals(Optional.of(Refusal.LATE), late.outcome().join().refusal());
            assertEquals(
                    Optional.of(Refusal.INSUFFICIENT_FUNDS),
                    large.outcome().join().refusal());
            assertEquals(List.of(1, 63, 1), sizes);
            assertEquals(before.add(BigInteger.valueOf(63)), client.balance(1).balance());
        }
    }

    @Test
    void aBundleThatWasDeclinedIsSentAgainThoughItsCallersHaveGone() throws Exception {
        try (Client client = net.connect()) {
            var key = SecretKey.fromSeed(Bytes.fromHex("b7".repeat(32)).toArray());
            String register = "member register-client %s --json --as 1 --key operator-1.key";
            String made = net.command(register.formatted(net.command("keygen before-bundler.key")));
            var sender = Sender.client(
                    Vectors.JSON.readTree(made).findValue("created").asInt() + 1);
            var signer = new Signer(client.network(), key, sender, 0);
            var bundler = new Bundler<Integer>(client, signer, Duration.ZERO, (request, names) -> {});
            var outcome = bundler.add(0, Transfer.of(0, 1, 1)).outcome();
            assertInstanceOf(
                    DeclinedException.class,
                    assertThrows(CompletionException.class, outcome::join).getCause());

            Path file = Files.writeString(Files.createTempFile(net.folder, "", ".key"), "b7".repeat(32));
            net.command(register.formatted(net.command("keygen --show " + file)));
            while (client.receipt(sender, 0).isEmpty()) {
                Thread.sleep(200);
            }
        }
    }

    @Test
    void aBundlerWhoseStoreIsStuckTakesOnlySoManyTransfers() throws IOException {
        var disk = new CompletableFuture<Void>();
        try (Client client = net.connect()) {
            var bundler = new Bundler<Integer>(
                    client, client.signer(net.key, PAYER), Duration.ofDays(1), (request, names) -> disk.join());
            var transfer = Transfer.of(0, 1, 1);
            for (int row = 0; row < 1 << 18; row++) {
                bundler.add(row, transfer);
            }
            assertThrows(RejectedExecutionException.class, () -> bundler.add(-1, transfer));
        } finally {
            disk.cancel(false);
        }
    }

    @Test
    void aStoreThatFailsAfterItsWriteStopsTheBundlerAndItsBundleIsPaidOnceFromTheStore() throws IOException {
        try (Client client = net.connect()) {
            BigInteger before = client.balance(1).balance();
            var kept = new CopyOnWriteArrayList<Request>();
            var bundler =
                    new Bundler<Integer>(client, client.signer(net.key, PAYER), Duration.ZERO, (request, names) -> {
                        kept.add(request);
                        throw new IOException("the connection was lost");
                    });
            for (int row = 0; row < 2; row++) {
                var outcome = bundler.add(row, Transfer.of(0, 1, 1)).outcome();
                assertInstanceOf(
                        IllegalStateException.class,
                        assertThrows(CompletionException.class, outcome::join).getCause());
            }
            assertEquals(1, kept.size());
            assertEquals(Optional.empty(), client.receipt(PAYER, kept.get(0).sequence()));

            assertEquals(Optional.empty(), new Bundled.Result(client.submit(kept.get(0)), 0).refusal());
            assertEquals(before.add(BigInteger.ONE), client.balance(1).balance());
        }
    }
}
