package epochal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OddNameTrustTest {
    @TempDir
    Path folder;

    private Path certificate(String file) throws Exception {
        String command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=bank_b"
                + " -addext subjectAltName=DNS:Bank_A -keyout key -out " + file;
        assertEquals(
                0,
                new ProcessBuilder(command.split(" "))
                        .directory(folder.toFile())
                        .start()
                        .waitFor());
        return folder.resolve(file);
    }

    @Test
    void aCertificateMustBeTrustedAndListTheName() throws Exception {
        Path shown = certificate("shown");
        try (var pem = Files.newInputStream(shown)) {
            X509Certificate[] chain = {
                (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem)
            };
            new OddNameTrust("bank_a", Files.readString(shown)).checkServerTrusted(chain, "UNKNOWN");
            for (var trust : new OddNameTrust[] {
                new OddNameTrust("bank_b", Files.readString(shown)),
                new OddNameTrust("bank_a", Files.readString(certificate("other"))),
                new OddNameTrust("bank_a", null)
            }) {
                assertThrows(CertificateException.class, () -> trust.checkServerTrusted(chain, "UNKNOWN"));
            }
        }
    }
}
