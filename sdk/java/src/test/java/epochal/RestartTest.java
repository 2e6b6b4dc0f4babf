package epochal;

import static epochal.Localnet.PAYER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.ledger.Request;
import epochal.ledger.Transfer;
import epochal.v1.Epochal.BalanceResponse;
import epochal.v1.Epochal.SequenceResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A position on disk outlives its client, and binds every other that has the same trust file. */
@Timeout(300)
class RestartTest {
    private final Localnet net = Localnet.get();

    @TempDir
    Path folder;

    private Client start(String... urls) throws IOException {
        return net.through(urls).trustFile(folder.resolve("epochal.trust")).connect();
    }

    private Request payment() throws IOException {
        try (Client client = net.connect()) {
            return client.signer(net.key, PAYER).transfer(Transfer.of(0, 5, 1));
        }
    }

    @Test
    void noReadIsOlderThanAReceiptFromBeforeARestartOrOfAnotherClient() throws Exception {
        Request payment = payment();
        var first = new AtomicReference<BalanceResponse>();
        try (var replaying = new Proxy(
                        net.endpoints[0],
                        response -> response instanceof BalanceResponse balance
                                ? first.updateAndGet(old -> old == null || old.hasProblem() ? balance : old)
                                : response);
                Client running = start(replaying.url, net.endpoints[1], net.endpoints[2])) {
            running.balance(5);
            long paid;
            try (Client payer = start(net.endpoints)) {
                paid = payer.submit(payment).entry().position();
            }
            try (Client restarted = start(replaying.url, net.endpoints[1], net.endpoints[2])) {
                assertTrue(restarted.seen() >= paid && running.seen() >= paid);
                assertTrue(restarted.balance(5).position() >= paid);
            }
            assertTrue(running.balance(5).position() >= paid);
        }
    }

    @Test
    void theCommandAndTheSdkShareThePosition() throws Exception {
        try (Client client = start(net.endpoints)) {
            long paid = client.submit(payment()).entry().position();
            payment();
            String file = folder.resolve("epochal.trust").toString();
            String reading =
                    Localnet.run(net.file("."), Localnet.EPOCHAL, "balance", "0", "--json", "--trust-file", file);
            long shown = Vectors.JSON.readTree(reading).get("position").asLong();
            assertTrue(client.seen() >= shown && shown >= paid);
            // The note of a command that could not write the file.
            String network = client.network().toString().substring(0, 16);
            Files.createFile(folder.resolve("epochal.seen-" + network + "-999999-7654321"));
            assertEquals(7654321, client.seen());
        }
    }

    /** Another caller with the same key may go on to pay, so nobody may be told to sign again. */
    @Test
    void aKeyThatLosesEveryRaceIsNotSaidToHaveFailed() throws Exception {
        try (Client other = net.connect();
                var overtaken = new Proxy(net.endpoints[0], response -> {
                    if (response instanceof SequenceResponse used && !used.hasProblem()) {
                        try {
                            other.submit(new Signer(other.network(), net.key, PAYER, used.getFloor())
                                    .transfer(Transfer.of(0, 5, 1)));
                        } catch (SequenceTakenException | CalledOffException e) {
                            // It is gone all the same.
                        }
                    }
                    return response;
                });
                // It races until this has passed.
                Client unlucky = net.through(overtaken.url)
                        .timeout(Duration.ofSeconds(30))
                        .connect()) {
            unlucky.hasSeen(other.seen());
            Outbox outbox = unlucky.outbox(folder, net.key, PAYER);
            var error = assertThrows(OutcomeUnknownException.class, () -> outbox.transfer("overtaken", 0, 6, 1));
            assertTrue(error.getMessage().contains("same key"), error.getMessage());
            assertTrue(other.outbox(folder, net.key, PAYER)
                    .transfer("overtaken", 0, 6, 1)
                    .isDone());
        }
    }

    @Test
    void aReceiptIsWithheldUntilItsPositionCanBeSaved() throws Exception {
        // It stands for a folder that cannot be written, and works for root too.
        Path obstacle = Files.createDirectory(folder.resolve("epochal.seen.lock"));
        try (Client client = start(net.endpoints)) {
            Request payment = payment();
            var error = assertThrows(OutcomeUnknownException.class, () -> client.submit(payment));
            assertTrue(error.getMessage().contains("cannot write"), error.getMessage());
            Files.delete(obstacle);
            assertTrue(client.submit(payment).isDone());
        }
    }
}
