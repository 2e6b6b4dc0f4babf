package epochal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.ledger.Sender;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outbox's process is killed at each of its syncs and renames in turn, by {@code strace}. */
@Timeout(900)
class KillTest {
    private static final int KILLED = 128 + 9;

    /** Pays under a key, and prints the position. With no trust file only this thread syncs, as {@code strace} counts by thread. */
    public static void main(String[] arguments) throws Exception {
        try (Client client = Client.builder()
                .endpoints(arguments[1].split(","))
                .digest(arguments[2])
                .timeout(Duration.ofSeconds(120))
                .connect()) {
            Outbox outbox = client.outbox(Path.of("outbox"), SecretKey.read(Path.of("client.key")), Sender.client(0));
            System.out.print(outbox.transfer(arguments[0], 0, 8, 1).position());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fsync", "/^rename"})
    void aKeyPaysOnceAfterAKillAtAnyCall(String call) throws Exception {
        Localnet net = Localnet.get();
        String shown = Localnet.run(net.file("."), Localnet.EPOCHAL, "trust", "show", "--json");
        String digest = Vectors.JSON.readTree(shown).get("digest").asText();
        try (Client client = net.connect()) {
            long before = client.balance(8).existing().balance().longValueExact();
            int nth = 0;
            for (int status = KILLED; status != 0; ) {
                nth++;
                String[] pay = {
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-cp",
                    System.getProperty("java.class.path"),
                    KillTest.class.getName(),
                    call + " " + nth,
                    String.join(",", net.endpoints),
                    digest
                };
                var line = new ArrayList<>(List.of(
                        "strace", "-f", "-o", "/dev/null", "-e", "inject=" + call + ":signal=KILL:when=" + nth));
                line.addAll(List.of(pay));
                status = new ProcessBuilder(line)
                        .directory(net.file(".").toFile())
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor();
                assertTrue(status == 0 || status == KILLED, "it ended with " + status);
                client.hasSeen(Long.parseLong(Localnet.run(net.file("."), pay)));
                assertEquals(
                        before + nth, client.balance(8).existing().balance().longValueExact());
            }
            assertTrue(nth > 1);
        }
    }
}
