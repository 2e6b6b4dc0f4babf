package epochal;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcePKCSPBEInputDecryptorProviderBuilder;

/**
 * Opens a key wherever the command keeps one, as {@code docs/keys.md} describes. If a passphrase or a PIN is needed and
 * is null, it is the first line of the file that {@code EPOCHAL_PASSPHRASE_FILE} names.
 */
public final class Keys {
    private static final String PASSPHRASE_FILE = "EPOCHAL_PASSPHRASE_FILE";

    private Keys() {}

    /** Opens a key file, which may be encrypted, or the key that a {@code pkcs11:} URI names in a hardware module. */
    public static SigningKey open(String location, String secret) throws IOException {
        if (!ModuleUri.isOne(location)) {
            return readFile(Path.of(location), secret);
        }
        ModuleUri uri = ModuleUri.parse(location);
        String pin = uri.pinFile() == null
                ? orDefault(secret, "the PIN of the token " + uri.token())
                : TextFiles.firstLine(Path.of(uri.pinFile()));
        try {
            return ModuleKey.open(uri, pin);
        } catch (NoClassDefFoundError e) {
            throw new KeyUnusableException("a hardware module needs the dependency org.xipki:ipkcs11wrapper: " + e);
        }
    }

    /** Does the same for a file. As by the command, one that is not encrypted is refused if others can read it. */
    public static SecretKey readFile(Path file, String passphrase) throws IOException {
        String text = TextFiles.read(file).strip();
        if (text.startsWith("-----BEGIN ENCRYPTED")) {
            String password = orDefault(passphrase, "the passphrase of " + file);
            // The first release took a byte order mark in the passphrase's file for part of the passphrase.
            return fromPem(text, password)
                    .or(() -> fromPem(text, "\uFEFF" + password))
                    .orElseThrow(() -> new KeyUnusableException(
                            "the passphrase of " + file + " is wrong, or it holds no Ed25519 key"));
        }
        var posix = Files.getFileAttributeView(file, PosixFileAttributeView.class);
        if (posix != null
                && !PosixFilePermissions.toString(posix.readAttributes().permissions())
                        .endsWith("------")) {
            throw new KeyUnusableException("other users can read " + file + "; run `chmod 600` on it");
        }
        if (!text.startsWith("-----BEGIN")) {
            return SecretKey.read(file);
        }
        return fromPem(text, "").orElseThrow(() -> new KeyUnusableException(file + " holds no Ed25519 key as PKCS#8"));
    }

    private static String orDefault(String secret, String what) throws IOException {
        String file = System.getenv(PASSPHRASE_FILE);
        if (secret == null && file == null) {
            throw new KeyUnusableException("give " + what + ", or set " + PASSPHRASE_FILE);
        }
        return secret == null ? TextFiles.firstLine(Path.of(file)) : secret;
    }

    private static Optional<SecretKey> fromPem(String text, String password) {
        try (var parser = new PEMParser(new StringReader(text))) {
            Object found = parser.readObject();
            if (found instanceof PKCS8EncryptedPrivateKeyInfo encrypted) {
                found = encrypted.decryptPrivateKeyInfo(new JcePKCSPBEInputDecryptorProviderBuilder()
                        .setProvider(new BouncyCastleProvider())
                        .build(password.toCharArray()));
            }
            return found instanceof PrivateKeyInfo info
                            && PrivateKeyFactory.createKey(info) instanceof Ed25519PrivateKeyParameters key
                    ? Optional.of(SecretKey.fromSeed(key.getEncoded()))
                    : Optional.empty();
        } catch (IOException | PKCSException | IllegalArgumentException | IllegalStateException e) {
            return Optional.empty();
        }
    }
}
