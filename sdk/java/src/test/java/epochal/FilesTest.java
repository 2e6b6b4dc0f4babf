package epochal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import epochal.transport.Endpoint;
import epochal.trust.LightClient;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file as people really save it gives the same result as a clean one, or a message that names the cause. */
class FilesTest {
    private static final Pattern BODY = Pattern.compile("BEGIN CERTIFICATE-----\n(.*)\n");

    private static JsonNode cases(String name) throws IOException {
        return Vectors.JSON.readTree(new File("../files.json")).get(name);
    }

    private static List<String> bodies(String pem) {
        return pem == null
                ? null
                : BODY.matcher(pem).results().map(found -> found.group(1)).toList();
    }

    /** An endpoint that lacks a label is refused, and so has no certificate. */
    private static String partFor(String url, byte[] content) {
        try {
            return Access.certificatesFor(url, content);
        } catch (MalformedException e) {
            assertTrue(e.getMessage().contains("add the line `endpoint: " + url + "`"), e.getMessage());
            return "";
        }
    }

    @Test
    void certificatesAreForTheEndpointThatTheirLabelNamesOrTheFileIsRefused() throws Exception {
        for (JsonNode each : cases("certificates")) {
            byte[] content = each.get("text")
                    .asText()
                    .getBytes(each.has("encoding") ? StandardCharsets.UTF_16LE : StandardCharsets.UTF_8);
            JsonNode accepted = each.get("accepted");
            if (accepted.isTextual()) {
                var error = assertThrows(
                        MalformedException.class,
                        () -> Access.certificatesFor("https://a:1", content),
                        each.toString());
                assertTrue(error.getMessage().contains(accepted.asText()), each.toString());
            } else {
                var found = Stream.of("https://a:1", "https://b:1", "https://c:1")
                        .map(url -> bodies(partFor(url, content)))
                        .toList();
                assertEquals(accepted, Vectors.JSON.valueToTree(found), each.toString());
            }
        }
    }

    @Test
    void aTrustFileOfTheFirstReleaseOpens() throws Exception {
        for (JsonNode each : cases("trust_files")) {
            var trust = LightClient.fromBytes(Vectors.bytes(each.get("hex")), InstantSource.system());
            assertEquals(each.get("latest").asText(), trust.latest().digest().toString());
        }
    }

    @Test
    void everyEndpointThatTheOtherSdksTakeGetsAChannel() throws Exception {
        for (JsonNode each : cases("endpoints")) {
            String url = each.get("url").asText();
            assertEquals(each.get("audience").textValue(), Access.audience(url), url);
            if (each.get("audience").isNull()) {
                assertThrows(MalformedException.class, () -> Client.builder().endpoints(url));
            } else {
                Client.builder().endpoints(url);
                // It connects only on first use.
                new Endpoint(URI.create("https://" + Access.audience(url) + "/"), null, null).close();
            }
        }
    }

    /** A JVM takes its names from a file only if it is told so at its start, so this runs {@link #main} in another. */
    @Test
    void aNameWithAnUnderscoreIsReached(@TempDir Path folder) throws Exception {
        Localnet net = Localnet.get();
        Files.writeString(folder.resolve("hosts"), Localnet.HOST + " bank_a\n");
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String url = net.endpoints[0].replace(Localnet.HOST, "bank_a");
        Localnet.run(
                folder,
                java,
                "-Djdk.net.hosts.file=hosts",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                url,
                net.digest);
    }

    public static void main(String[] given) throws IOException {
        Client.builder()
                .endpoints(given[0])
                .digest(given[1])
                .timeout(Duration.ofSeconds(120))
                .connect()
                .close();
    }

    @Test
    void aByteOrderMarkAndWindowsLineEndsChangeNoKeyAndUtf16IsNamed(@TempDir Path folder) throws Exception {
        String digits = "00".repeat(32);
        Path file = Files.writeString(folder.resolve("key"), "\uFEFF" + digits + "\r\n");
        assertEquals(
                SecretKey.fromSeed(new byte[32]).publicKey(),
                SecretKey.read(file).publicKey());
        Files.writeString(file, digits, StandardCharsets.UTF_16);
        assertTrue(assertThrows(MalformedException.class, () -> SecretKey.read(file))
                .getMessage()
                .contains("UTF-8"));
        assertThrows(MalformedException.class, () -> Client.builder().token("e\0p\0o\0"));
    }
}
