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
import java.nio.charset.StandardCharsets;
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
            tell(banks, "found");
            try (Client client = founder()) {
                useUntilItKeeps(client, folder.resolve("home-0/epochal.endpoints"), "https");
            }
            tell(banks, "leave 3", "move 1");
            pay(1);
            tell(banks, "move 2");
            pay(2);
            tell(banks, "move 0");
            pay(3);
        } finally {
            banks.outputWriter().close();
            banks.waitFor();
        }
    }

    @Test
    void noSingleEndpointIsTakenAtItsWordForTheCommittee() throws Exception {
        Localnet net = Localnet.get();
        for (ClientBuilder builder : List.of(
                net.through(net.endpoints[0], GONE, ALSO_GONE), net.through(GONE, ALSO_GONE, net.endpoints[0]))) {
            assertStops(builder.followCommittee(true));
        }
    }

    @Test
    void theCommitteeStandsInOnlyForAnEndpointSeenToMoveAndTheCommandKeepsTheSameFile() throws Exception {
        Localnet net = Localnet.steady(8100);
        var junk = List.of(new ApiEndpoint.Certificate(Bytes.of(new byte[] {7})));
        var listing = new Operation.SetEndpoints(List.of(
                new ApiEndpoint("https://[]:1", List.of()),
                new ApiEndpoint(net.endpoints[3].replace("http:", "https:"), junk),
                new ApiEndpoint(net.endpoints[2], List.of())));
        Path file = net.file("epochal.endpoints");
        SecretKey key = SecretKey.read(net.file("operator-1.key"));
        try (Client client = following(net, net.endpoints[2]).connect()) {
            Signer operator = client.signer(key, Sender.operator(1));
            client.submit(operator.sign(new Operation.SetEndpoints(List.of(new ApiEndpoint(GONE, List.of())))));
            useUntilItKeeps(client, file, GONE);
            assertStops(following(net, ALSO_GONE));
            assertEquals(
                    new Outcome.Done(), client.submit(operator.sign(listing)).outcome());
            useUntilItKeeps(client, file, "https://[]:1");
        }
        try (Client client = following(net, ALSO_GONE).connect()) {
            assertTrue(client.balance(0).account().isPresent());
        }
        forgetListings(net);
        try (Client client = following(net, net.endpoints[2]).connect()) {
            useUntilItKeeps(client, file, "https://[]:1");
        }
        byte[] written = Files.readAllBytes(file);
        forgetListings(net);
        while (!Files.exists(file)) {
            Localnet.run(net.folder, Localnet.EPOCHAL, "balance", "0");
        }
        assertArrayEquals(written, Files.readAllBytes(file));
    }

    private static void forgetListings(Localnet net) throws IOException {
        try (var files = Files.newDirectoryStream(net.file(""), "epochal.endpoints*")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    private static ClientBuilder following(Localnet net, String third) {
        return net.through(net.endpoints[0], GONE, third).followCommittee(true).trustFile(net.file("epochal.trust"));
    }

    private static void assertStops(ClientBuilder builder) throws IOException {
        try (Client client = builder.timeout(Duration.ofSeconds(10)).connect()) {
            String said = assertThrows(OutcomeUnknownException.class, () -> client.balance(0))
                    .getMessage();
            assertTrue(said.contains("put their present endpoints"), said);
        }
    }

    private static void useUntilItKeeps(Client client, Path file, String url) throws IOException {
        while (!Files.exists(file)
                || !Files.readString(file, StandardCharsets.ISO_8859_1).contains(url)) {
            assertTrue(client.balance(0).account().isPresent());
        }
    }

    private void tell(Process banks, String... steps) throws IOException {
        for (String step : steps) {
            banks.outputWriter().append(step).append('\n').flush();
            assertEquals("done", banks.inputReader().readLine(), Files.readString(folder.resolve("banks.log")));
        }
    }

    private Client founder() throws IOException {
        Path home = folder.resolve("home-0");
        String profile = Files.readString(home.resolve("epochal.toml"));
        return Client.builder()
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
                .connect();
    }

    private void pay(long sequence) throws IOException {
        try (Client client = founder()) {
            var signer = new Signer(
                    client.network(), SecretKey.read(folder.resolve("client-0.key")), Localnet.PAYER, sequence);
            client.submit(signer.transfer(Transfer.of(0, 1, 1)));
            assertEquals(5001 + sequence, client.balance(1).balance().longValueExact());
        }
    }
}
