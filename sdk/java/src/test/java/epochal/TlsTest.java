package epochal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.codec.Bytes;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** A network that is founded as the runbook says, so that its API needs TLS and a credential. */
@Timeout(300)
class TlsTest {
    private static final String PEER = Localnet.HOST + ":7600";
    private static final String API = Localnet.HOST + ":7601";

    @TempDir
    Path folder;

    private Optional<Process> cosigner = Optional.empty();

    @AfterEach
    void stopTheCosigner() {
        cosigner.ifPresent(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void onlyACallerWithACredentialPaysAndOnlyAtACertifiedNode() throws Exception {
        String digest = found();
        epochal("credential service --client 0 --out service.token --home home");
        ClientBuilder builder = Client.builder().endpoints("https://" + API).digest(digest);
        ClientBuilder inTheClear = Client.builder().endpoints("http://" + API).digest(digest);
        String token = Files.readString(folder.resolve("payroll.token"));
        Process node = new ProcessBuilder(Localnet.EPOCHAL, "node", "--home", "home")
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile())
                .start();
        try (Client client = builder.token(token)
                .caFile(folder.resolve("api.pem"))
                .timeout(Localnet.PATIENCE)
                .connect()) {
            Signer signer = client.signer(SecretKey.read(folder.resolve("client.key")), Sender.client(0));
            assertTrue(client.submit(signer.transfer(Transfer.of(0, 1, 4))).isDone());

            try (Client service = builder.token(Files.readString(folder.resolve("service.token")))
                    .connect()) {
                assertMayOnlyPay(service);
            }

            Signer stranger = new Signer(client.network(), SecretKey.fromSeed(new byte[32]), Sender.client(0), 2);
            var declined =
                    assertThrows(DeclinedException.class, () -> client.submit(stranger.transfer(Transfer.of(0, 1, 4))));
            assertTrue(declined.getMessage().contains("do not sign"), declined.getMessage());
            declined = assertThrows(DeclinedException.class, builder.token("wrong")::connect);
            assertEquals("UNAUTHENTICATED", declined.code());
            assertFalse(declined.getMessage().contains("sign"), declined.getMessage());
            builder.token(tokenFor(API, token)).connect().close();
            String elsewhere = tokenFor("b.example:7200", token);
            assertEquals(
                    "UNAUTHENTICATED",
                    assertThrows(DeclinedException.class, builder.token(elsewhere)::connect)
                            .code());

            // A certificate is good only at the endpoint of its label.
            String shown = Files.readString(folder.resolve("api.pem"));
            String other = Files.readString(certificate("other"));
            String labels = "endpoint: https://b.example:7200\n%sendpoint: https://" + API + "\n%s";
            Path banks = Files.writeString(folder.resolve("banks.pem"), labels.formatted(other, shown));
            builder.token("\uFEFF" + token + "\r\n").caFile(banks).connect().close();
            Files.writeString(banks, labels.formatted(shown, other));
            assertEquals(
                    "CERTIFICATE_REJECTED",
                    assertThrows(DeclinedException.class, builder::connect).code());

            builder.token(token).caFile(certificate("impostor"));
            assertEquals(
                    "CERTIFICATE_REJECTED",
                    assertThrows(DeclinedException.class, builder::connect).code());
            assertEquals(
                    "WRONG_SCHEME",
                    assertThrows(DeclinedException.class, inTheClear::connect).code());
        } finally {
            node.destroy();
            node.waitFor();
        }
    }

    /** Returns the token that a credential signs for that endpoint, as {@code docs/reference/api.md} says. */
    private static String tokenFor(String audience, String credential) {
        var key = SecretKey.fromSeed(Bytes.fromHex(credential.strip().replace("epochal-credential-", ""))
                .toArray());
        String namespace = "epochal/token/" + "\0".repeat(32);
        byte[] framed = ((char) namespace.length() + namespace + audience).getBytes(StandardCharsets.US_ASCII);
        return "epochal-token-" + key.publicKey() + "-" + Bytes.of(key.sign(framed));
    }

    private void assertMayOnlyPay(Client service) throws Exception {
        assertEquals(2, service.currencies().get("EUR").decimals());
        Outbox outbox = service.outbox(
                folder.resolve("outbox"), SecretKey.read(folder.resolve("client.key")), Sender.client(0));
        assertTrue(outbox.transfer("rent", 0, 1, 1).isDone());
        assertTrue(service.receipt(Sender.client(0), 1).isPresent());
        assertEquals(1, service.directory().members().size());
        Stream.<Executable>of(
                        () -> service.balance(0),
                        () -> service.balances(List.of(0L, 1L)),
                        () -> service.log(1),
                        () -> service.sequences(Sender.operator(0)))
                .forEach(call -> assertEquals(
                        "FORBIDDEN", assertThrows(DeclinedException.class, call).code()));
    }

    /** Prepares the home of the only validator, and returns the digest of genesis. */
    private String found() throws Exception {
        certificate("api");
        epochal("cosigner init --home cosigner --address %1$s:7602 --listen %1$s:7602 --out pairing", Localnet.HOST);
        Process started = new ProcessBuilder(Localnet.EPOCHAL, "cosigner", "--home", "cosigner")
                .directory(folder.toFile())
                .start();
        cosigner = Optional.of(started);
        assertTrue(started.errorReader().readLine().contains("started"));
        epochal(
                "genesis founder --home home --name bank --stake 1000000 --out bank.json --tls-certificate api.pem"
                        + " --cosigner pairing --cosigner-shares-machine"
                        + " --tls-key api.key --address %s --peer-listen %s --api-listen %s --operator-key %s",
                PEER, PEER, API, epochal("keygen operator.key"));
        epochal(
                "genesis assemble bank.json --name n --governor %s --client 0:%s --accounts 0:EUR:0.09:2",
                epochal("keygen governor.key"), epochal("keygen client.key"));
        String digest = Vectors.JSON
                .readTree(epochal("genesis digest genesis.json --json"))
                .get("digest")
                .asText();
        epochal("genesis install genesis.json --home home --digest %s", digest);
        epochal("credential payroll --read-all --out payroll.token --home home");
        return digest;
    }

    private Path certificate(String name) throws Exception {
        String command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=%1$s"
                + " -addext basicConstraints=critical,CA:FALSE -addext subjectAltName=IP:%2$s -keyout %1$s.key -out %1$s.pem";
        Localnet.run(folder, command.formatted(name, Localnet.HOST).split(" "));
        return folder.resolve(name + ".pem");
    }

    private String epochal(String line, Object... values) throws Exception {
        Stream<String> words = Stream.concat(
                Stream.of(Localnet.EPOCHAL), Stream.of(line.formatted(values).split(" ")));
        return Localnet.run(folder, words.toArray(String[]::new)).strip();
    }
}
