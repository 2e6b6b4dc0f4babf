package epochal;

import static epochal.Localnet.PAYER;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import epochal.ledger.Entry;
import epochal.ledger.Request;
import epochal.ledger.Transfer;
import epochal.v1.Epochal.ReceiptBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** A renewal of a trust file fences off every program that uses it, until the program's trust matches. */
@Timeout(300)
class RenewalTest {
    private final Localnet net = Localnet.get();

    @TempDir
    Path folder;

    private Path trustFile() {
        return folder.resolve("epochal.trust");
    }

    private Client start(String... urls) throws IOException {
        return net.through(urls).trustFile(trustFile()).connect();
    }

    private Request payment() throws IOException {
        try (Client client = net.connect()) {
            return client.signer(net.key, PAYER).transfer(Transfer.of(0, 5, 1));
        }
    }

    private JsonNode command(String... words) throws Exception {
        var line = new ArrayList<>(List.of(Localnet.EPOCHAL, "--json"));
        line.addAll(List.of(words));
        line.addAll(List.of("--trust-file", trustFile().toString()));
        return Vectors.JSON.readTree(Localnet.run(net.file("."), line.toArray(String[]::new)));
    }

    /** Records a renewal to a checkpoint of that epoch which this network does not have. */
    private void renewToAnotherHistory(Client client, long epoch) {
        String id = UUID.randomUUID().toString().replace("-", "").repeat(2);
        String text = "epochal renewal 1 %s %s %d %s\n".formatted(id, client.network(), epoch, "0".repeat(64));
        try {
            Path written = Files.writeString(Files.createTempFile(folder, "", ""), text);
            Files.move(written, folder.resolve("epochal.trust.renewal"), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void assertFenced(Executable call) {
        assertEquals(
                VerificationException.Reason.RENEWED,
                assertThrows(VerificationException.class, call).reason());
    }

    @Test
    void everyCallOfAMisledClientFailsAndChangesNoFile() throws Exception {
        Request payment = payment();
        JsonNode recent = command("trust", "show");
        while (recent.get("epoch").asLong() == 0) {
            recent = command("trust", "show");
        }
        command("trust", "renew", recent.get("digest").asText());
        long pinned = recent.get("epoch").asLong();
        // It holds another checkpoint of that epoch, has dropped the one that it held, or will never come so far.
        for (long epoch : new long[] {pinned, pinned - 1, 999_999}) {
            command("trust", "renew", recent.get("digest").asText());
            try (Client client = start(net.endpoints)) {
                Iterator<Entry> log = client.follow(1).iterator();
                log.next();
                Outbox outbox = client.outbox(folder.resolve("outbox"), net.key, PAYER);
                renewToAnotherHistory(client, epoch);
                byte[] seen = Files.readAllBytes(folder.resolve("epochal.seen"));
                assertFenced(() -> client.submit(payment));
                assertFenced(() -> client.balance(0));
                assertFenced(() -> client.feed(0, 1));
                assertFenced(() -> outbox.transfer("fenced", 0, 6, 1));
                assertFenced(log::next);
                assertArrayEquals(seen, Files.readAllBytes(folder.resolve("epochal.seen")));
            }
        }
    }

    @Test
    void aReceiptThatWasOnItsWayIsWithheld() throws Exception {
        Request payment = payment();
        try (Client other = net.connect();
                var renewing = new Proxy(net.endpoints[0], response -> {
                    if (response instanceof ReceiptBatch batch && batch.getGroupsCount() > 0) {
                        renewToAnotherHistory(other, 0);
                    }
                    return response;
                });
                Client client = start(renewing.url)) {
            assertFenced(() -> client.submit(payment));
        }
    }

    @Test
    void aClientThatIsOnlyBehindCatchesUpAndARestartNeedsNoMatch() throws Exception {
        try (Client idle = start(net.endpoints)) {
            long epoch = idle.balance(0).epoch();
            JsonNode renewed = command("trust", "renew", net.digest);
            while (renewed.get("epoch").asLong() <= epoch) {
                renewed = command("trust", "renew", net.digest);
            }
            assertTrue(idle.submit(payment()).isDone());

            command("trust", "renew", renewed.get("digest").asText());
            renewToAnotherHistory(idle, 0);
        }
        try (Client restarted = start(net.endpoints)) {
            assertTrue(restarted.submit(payment()).isDone());
        }
    }

    @Test
    void aPositionFileThatTheFirstReleaseRenewedStillCounts() throws Exception {
        try (Client client = start(net.endpoints)) {
            String text = "[\"%s\",999999,7,0,\"%s\"]".formatted(client.network(), net.digest);
            Files.writeString(folder.resolve("epochal.seen"), text);
            assertEquals(7, client.seen());
        }
    }
}
