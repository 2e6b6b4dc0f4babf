package epochal;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import epochal.ledger.Operation;
import epochal.ledger.Sender;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/** A real network of four validators, which all the tests share. Client 0 owns accounts 0 to 9. */
final class Localnet {
    static final String EPOCHAL = Objects.requireNonNull(System.getenv("EPOCHAL"), "set EPOCHAL, or run ./check");
    static final Sender PAYER = Sender.client(0);
    static final Duration PATIENCE = Duration.ofSeconds(120);
    /** A loopback address of this run's own, so that several checks can run at once. */
    static final String HOST = "127.64." + (ProcessHandle.current().pid() >> 8 & 255) + "."
            + (ProcessHandle.current().pid() & 255);

    private static Localnet shared;

    final Path folder = Files.createTempDirectory("epochal");
    final String[] endpoints;
    final String digest;
    final SecretKey key;

    private final List<JsonNode> pids;

    private Localnet(String epochLength, int port) throws Exception {
        Process process = new ProcessBuilder(
                        EPOCHAL,
                        "--json",
                        "localnet",
                        "--no-gateway",
                        "--epoch-length",
                        epochLength,
                        "--listen",
                        HOST + ":" + port)
                .directory(folder.toFile())
                .redirectError(folder.resolve("log").toFile())
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(process)));
        // It prints its validators, and then the receipt of a first transfer.
        List<String> lines = process.inputReader().lines().limit(2).toList();
        assertEquals(2, lines.size(), Files.readString(folder.resolve("log")));
        JsonNode validators = Vectors.JSON.readTree(lines.get(0));
        endpoints = validators.findValuesAsText("api").toArray(String[]::new);
        pids = validators.findValues("pid");
        digest = Files.readString(file("epochal.toml")).split("digest = \"")[1].substring(0, 64);
        key = SecretKey.read(file("client.key"));
    }

    static synchronized Localnet get() {
        try {
            shared = shared == null ? new Localnet("2s", 7200) : shared;
            return shared;
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    /** Starts another, whose epoch outlasts the tests, so that no close retires an old proof. */
    static Localnet steady() throws Exception {
        return steady(7900);
    }

    static Localnet steady(int port) throws Exception {
        return new Localnet("1h", port);
    }

    /** Runs a program that must succeed, and returns what it printed. */
    static String run(Path folder, String... command) throws Exception {
        Path errors = Files.createTempFile(folder, "", ".log");
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectError(errors.toFile())
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertEquals(0, process.waitFor(), String.join(" ", command) + ": " + Files.readString(errors));
        return output;
    }

    /** Returns what {@code epochal} prints for these words, in the localnet's folder. */
    String command(String line) throws Exception {
        var words = Stream.concat(Stream.of(EPOCHAL), Stream.of(line.split(" ")));
        return run(file(""), words.toArray(String[]::new)).strip();
    }

    Path file(String name) {
        return folder.resolve("localnet").resolve(name);
    }

    /** Starts from the digest of genesis, so that the client has every checkpoint to verify. It uses no other endpoints. */
    ClientBuilder through(String... urls) {
        return Client.builder()
                .endpoints(urls)
                .followCommittee(false)
                .digest(digest)
                .timeout(PATIENCE);
    }

    /** Connects a client that cannot read from before the last test's end. */
    Client connect() throws IOException {
        Client client = through(endpoints).connect();
        client.outbox(file("outbox"), key, PAYER).submit(UUID.randomUUID().toString(), new Operation.Void());
        return client;
    }

    void signal(int validator, String signal) throws Exception {
        run(folder, "sh", "-c", "kill -" + signal + " " + pids.get(validator));
    }

    private void stop(Process process) {
        process.destroy();
        process.onExit().join();
        try (Stream<Path> files = Files.walk(folder)) {
            files.sorted(Comparator.reverseOrder())
                    .forEach(file -> file.toFile().delete());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
