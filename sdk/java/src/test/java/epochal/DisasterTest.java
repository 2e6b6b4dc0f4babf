package epochal;

import static epochal.Localnet.EPOCHAL;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.ledger.Entry;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The SDK against a real network that has recovered from a disaster. */
@Timeout(300)
class DisasterTest {
    private static final String HOME = " --home localnet/validator-0";
    private static final String ADDRESS = Localnet.HOST + ":7600";

    @TempDir
    Path folder;

    private Process cosigner;

    @BeforeEach
    void foundANetworkOfOneAndStartOnlyItsCosigner() throws Exception {
        run("localnet --once --validators 1 --listen " + ADDRESS);
        cosigner = new ProcessBuilder(command("cosigner --stop-with-stdin --home localnet/cosigner-0"))
                .directory(folder.toFile())
                .start();
        assertTrue(cosigner.errorReader().lines().anyMatch(line -> line.contains("started")));
    }

    @AfterEach
    void stopTheCosigner() throws InterruptedException {
        if (cosigner != null) {
            cosigner.destroy();
            cosigner.waitFor();
        }
    }

    @Test
    void onlyTheDigestLeadsAClientAcrossARecovery() throws Exception {
        String genesis = digestFrom("genesis digest localnet/genesis.json");
        run("disaster report --erase-voting-keys --out report" + HOME);
        String digest = digestFrom("disaster plan report --out plan" + HOME);
        run("disaster sign plan --key localnet/operator-0.key --out approval --digest " + digest);
        run("disaster adopt plan approval --digest " + digest + HOME);

        Process node = new ProcessBuilder(command("node --stop-with-stdin" + HOME))
                .directory(folder.toFile())
                .redirectError(folder.resolve("log").toFile())
                .start();
        try {
            try (Client informed = connect(digest, Localnet.PATIENCE)) {
                assertEquals(
                        1,
                        informed.receipt(Localnet.PAYER, 0)
                                .orElseThrow()
                                .entry()
                                .epoch());
                assertInstanceOf(
                        Entry.DisasterRecovery.class, informed.log(1).get(1).content());
                // A node serves history before it serves balances, and the next client is not patient.
                informed.balance(1);
            }
            Exception refusal = assertThrows(Exception.class, () -> {
                try (Client uninformed = connect(genesis, Duration.ofSeconds(5))) {
                    uninformed.balance(1);
                }
            });
            var said = new StringWriter();
            refusal.printStackTrace(new PrintWriter(said));
            assertTrue(said.toString().contains("no committee signed"), said::toString);
        } finally {
            node.destroy();
            node.waitFor();
        }
    }

    private static Client connect(String digest, Duration timeout) throws Exception {
        return Client.builder()
                .endpoints("http://" + ADDRESS)
                .digest(digest)
                .timeout(timeout)
                .connect();
    }

    private String digestFrom(String line) throws Exception {
        return Vectors.JSON.readTree(run(line + " --json")).get("digest").asText();
    }

    private String run(String line) throws Exception {
        return Localnet.run(folder, command(line));
    }

    private static String[] command(String line) {
        return Stream.concat(Stream.of(EPOCHAL), Stream.of(line.split(" "))).toArray(String[]::new);
    }
}
