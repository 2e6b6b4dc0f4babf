package epochal;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.codec.Bytes;
import epochal.ledger.ApiEndpoint;
import epochal.ledger.Operation;
import epochal.ledger.Outcome;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client follows the committee, whatever a Byzantine member lists. */
class CommitteeTest {
    private static final String GONE = "http://" + Localnet.HOST + ":7198";
    private static final String ALSO_GONE = "http://" + Localnet.HOST + ":7199";

    @TempDir
    Path folder;

    @Test
    void aFoundingProfilePaysAfterEveryFounderHasLeftOrMoved() throws Exception {
        Process banks = new ProcessBuilder("python3", "../python/tests/banks.py", folder.toString())
                .redirectError(folder.resolve("banks.log").toFile())
                .start();
        try {
            tell(banks, "found", "leave 3", "move 1", "move 2");
            // This is the profile's first use, and only its own bank is where it was.
            pay(1);
            tell(banks, "move 0");
            pay(2);
        } finally {
            banks.outputWriter().close();
            banks.waitFor();
        }
    }

    @Test
    void onlyTheFirstEndpointIsTakenAtItsWordForTheCommittee() throws Exception {
        Localnet net = Localnet.get();
        try (Client client = net.through(net.endpoints[0], GONE, ALSO_GONE)
                .followCommittee(true)
                .connect()) {
            assertTrue(client.balance(0).account().isPresent());
        }
        try (Client client = net.through(GONE, ALSO_GONE, net.endpoints[0])
                .followCommittee(true)
                .timeout(Duration.ofSeconds(10))
                .connect()) {
            assertThrows(OutcomeUnknownException.class, () -> client.balance(0));
        }
    }

    @Test
    void aMemberThatListsJunkStopsNoClientAndTheCommandKeepsTheSameFile() throws Exception {
        Localnet net = Localnet.steady(8100);
        var junk = List.of(new ApiEndpoint.Certificate(Bytes.of(new byte[] {7})));
        var listing = new Operation.SetEndpoints(List.of(
                new ApiEndpoint("https://[]:1", List.of()),
                new ApiEndpoint(net.endpoints[3].replace("http:", "https:"), junk),
                new ApiEndpoint(net.endpoints[2], List.of())));
        ClientBuilder builder = net.through(net.endpoints[0], GONE, ALSO_GONE)
                .followCommittee(true)
                .trustFile(net.file("epochal.trust"));
        try (Client client = builder.connect()) {
            Signer operator = client.signer(SecretKey.read(net.file("operator-1.key")), Sender.operator(1));
            assertEquals(
                    new Outcome.Done(), client.submit(operator.sign(listing)).outcome());
        }
        Path file = net.file("epochal.endpoints");
        Files.deleteIfExists(file);
        try (Client client = builder.connect()) {
            while (!Files.exists(file)) {
                assertTrue(client.balance(0).account().isPresent());
            }
        }
        byte[] written = Files.readAllBytes(file);
        Files.delete(file);
        while (!Files.exists(file)) {
            Localnet.run(net.folder, Localnet.EPOCHAL, "balance", "0");
        }
        assertArrayEquals(written, Files.readAllBytes(file));
    }

    private void tell(Process banks, String... steps) throws IOException {
        for (String step : steps) {
            banks.outputWriter().append(step).append('\n').flush();
            assertEquals("done", banks.inputReader().readLine(), Files.readString(folder.resolve("banks.log")));
        }
    }

    private void pay(long sequence) throws IOException {
        Path home = folder.resolve("home-0");
        String profile = Files.readString(home.resolve("epochal.toml"));
        try (Client client = Client.builder()
                .endpoints(Pattern.compile("https://[^\"]+")
                        .matcher(profile)
                        .results()
                        .map(MatchResult::group)
                        .toArray(String[]::new))
                .digest(profile.split("digest = \"")[1].substring(0, 64))
                .token(Files.readString(home.resolve("own.token")))
                .caFile(home.resolve("banks.pem"))
                .trustFile(home.resolve("epochal.trust"))
                .timeout(Localnet.PATIENCE)
                .connect()) {
            var signer = new Signer(
                    client.network(), SecretKey.read(folder.resolve("client-0.key")), Localnet.PAYER, sequence);
            client.submit(signer.transfer(Transfer.of(0, 1, 1)));
            assertEquals(5001 + sequence, client.balance(1).balance().longValueExact());
        }
    }
}
