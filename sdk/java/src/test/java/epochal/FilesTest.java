package epochal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import epochal.trust.LightClient;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file as people really save it gives the same result as a clean one, or a message that names the cause. */
class FilesTest {
    private static JsonNode cases(String name) throws IOException {
        return Vectors.JSON.readTree(new File("../files.json")).get(name);
    }

    @Test
    void aTrustFileOfTheFirstReleaseOpens() throws Exception {
        for (JsonNode each : cases("trust_files")) {
            var trust = LightClient.fromBytes(Vectors.bytes(each.get("hex")), InstantSource.system());
            assertEquals(each.get("latest").asText(), trust.latest().digest().toString());
        }
    }

    @Test
    void everyEndpointThatTheOtherSdksTakeIsTaken() throws Exception {
        for (JsonNode each : cases("endpoints")) {
            String url = each.get("url").asText();
            if (each.get("audience").isNull()) {
                assertThrows(MalformedException.class, () -> Client.builder().endpoints(url));
            } else {
                Client.builder().endpoints(url);
            }
        }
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
