package epochal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.codec.Bytes;
import epochal.ledger.Operation;
import epochal.ledger.Request;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.xipki.pkcs11.wrapper.KeyPairTemplate;
import org.xipki.pkcs11.wrapper.Mechanism;
import org.xipki.pkcs11.wrapper.PKCS11Constants;
import org.xipki.pkcs11.wrapper.PKCS11Module;

/** Keys that the command made, in encrypted files and in SoftHSM, pay on a real network. */
@Timeout(300)
class KeysTest {
    private static final String PASSPHRASE = "2468 é";
    private static final String PIN = "246810";

    @TempDir
    Path folder;

    @Test
    void aProfileWithAnEncryptedKeyServesTheCommandAndTheSdkAsWindowsSavesBoth() throws Exception {
        save("secret", PASSPHRASE + "\n");
        register(epochal("keygen --encrypt key.pem"), "key.pem");
        save("key.pem", Files.readString(folder.resolve("key.pem")));
        Profile profile = Profile.read(folder.resolve("epochal.toml"));
        pay(profile, profile.openKey(PASSPHRASE));
        assertRefused("is wrong", () -> profile.openKey("other"));
        assertRefused("is wrong", () -> profile.openKey(""));
        assertRefused("EPOCHAL_PASSPHRASE_FILE", () -> profile.openKey(null));
        save("key.pem", "01".repeat(32));
        Files.setPosixFilePermissions(folder.resolve("key.pem"), PosixFilePermissions.fromString("rw-r-----"));
        assertRefused("chmod 600", () -> profile.openKey(null));
    }

    @Test
    void aProfileWithAModulesKeyServesTheCommandAndTheSdkAndEachMistakeIsNamed() throws Exception {
        Path module = Stream.of("/usr/lib/softhsm", "/usr/lib64/pkcs11", "/usr/local/lib/softhsm")
                .map(each -> Path.of(each, "libsofthsm2.so"))
                .filter(Files::exists)
                .findFirst()
                .orElseThrow();
        save("secret", PIN + "\n");
        Files.writeString(
                folder.resolve("conf"), "directories.tokendir = " + Files.createDirectory(folder.resolve("tokens")));
        run("softhsm2-util", "--init-token", "--free", "--label", "Bank A", "--so-pin", "135790", "--pin", PIN);
        String uri = "pkcs11:token=Bank%20A;object=payments?module-path=" + module;
        register(epochal("keygen " + uri), uri);
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String all = System.getProperty("java.class.path");
        // The tests' own way into the module prints a banner.
        assertTrue(run(java, "-cp", all, getClass().getName(), uri).endsWith("passed"));
        String own = folder.resolve("tokens").toFile().listFiles()[0].toString();
        run("softhsm2-util", "--init-token", "--free", "--label", "host", "--so-pin", "135790", "--pin", PIN);
        assertTrue(run(java, "-cp", all, WithOwnToken.class.getName(), uri, own).endsWith("passed"));
    }

    /** A program keeps the session that it opened by itself, while the token of the SDK's key is away. */
    static final class WithOwnToken {
        public static void main(String[] given) throws Exception {
            SigningKey key = Keys.open(given[0], PIN);
            for (var slot : PKCS11Module.getInstance(moduleOf(given[0])).getSlotList(true)) {
                if (slot.getToken().getTokenInfo().getLabel().startsWith("host")) {
                    var session = slot.getToken().openSession(false);
                    session.login(PKCS11Constants.CKU_USER, PIN.toCharArray());
                    Files.move(Path.of(given[1]), Path.of("away"));
                    assertThrows(KeyUnusableException.class, () -> key.sign(new byte[1]));
                    assertEquals(
                            PKCS11Constants.CKS_RO_USER_FUNCTIONS,
                            session.getSessionInfo().getState());
                    System.out.println("passed");
                    return;
                }
            }
        }
    }

    /** SoftHSM takes its settings from the environment, so this part runs in a process of its own. */
    public static void main(String[] given) throws Exception {
        String uri = given[0];
        assertRefused("is wrong", () -> Keys.open(uri, "1357"));
        assertRefused("not tried", () -> Keys.open(uri, ""));
        assertRefused("0 tokens", () -> Keys.open(uri.replace("Bank", "Other"), PIN));
        assertRefused(
                "0 Ed25519", () -> Keys.open(uri.replace("payments", "other") + "&pin-source=file:secret", "1357"));
        assertRefused("cannot load", () -> Keys.open(uri + ".missing", PIN));
        Profile profile = Profile.read(Path.of("epochal.toml"));
        SigningKey key = profile.openKey(null);

        var guarded = new KeyPairTemplate(PKCS11Constants.CKK_EC_EDWARDS).labels("guarded", "guarded");
        guarded.publicKey().ecParams(Bytes.fromHex("06032b6570").toArray());
        guarded.privateKey().private_(true).alwaysAuthenticate(true);
        PKCS11Module.getInstance(moduleOf(uri))
                .getSlotList(true)[0]
                .getToken()
                .openSession(true)
                .generateKeyPair(new Mechanism(PKCS11Constants.CKM_EC_EDWARDS_KEY_PAIR_GEN), guarded);
        assertRefused("CKA_ALWAYS_AUTHENTICATE", () -> Keys.open(uri.replace("payments", "guarded"), PIN));
        SigningKey second = profile.openKey(null);
        Files.move(Path.of("tokens"), Path.of("away"));
        assertThrows(KeyUnusableException.class, () -> key.sign(new byte[1]));
        Files.move(Path.of("away"), Path.of("tokens"));
        assertEquals(Bytes.of(key.sign(new byte[1])), Bytes.of(second.sign(new byte[1])));
        pay(profile, key);
        System.out.println("passed");
    }

    @Test
    void aFaultySignatureIsNeverUsedAndTakesNoSequence() {
        SecretKey own = SecretKey.fromSeed(new byte[32]);
        var inUse = new AtomicReference<>(
                SecretKey.fromSeed(Bytes.fromHex("01".repeat(32)).toArray()));
        var external = new SigningKey() {
            @Override
            public Bytes publicKey() {
                return own.publicKey();
            }

            @Override
            public byte[] sign(byte[] message) {
                return inUse.get().sign(message);
            }
        };
        var signer = new Signer(Bytes.of(new byte[32]), external, Localnet.PAYER, 7);
        assertRefused("does not verify", () -> signer.sign(new Operation.Void()));
        inUse.set(own);
        assertEquals(7, signer.sign(new Operation.Void()).sequence());
    }

    @Test
    void aUriThatCouldMisleadOrAProfileThatIsGarbledIsRefused() throws Exception {
        Map.of(
                        "token=a;object=k", "`module-path` is missing",
                        "token=a;object=k;id=%01?module-path=m", "`id` is not supported",
                        "token=a;object=k;object=j?module-path=m", "twice",
                        "token=a;object=k?module-path=m&pin-value=1234", "use `pin-source`",
                        "token=a;object=k?module-path=m&pin-source=file://vault/pin", "another host")
                .forEach((uri, why) -> assertRefused(why, () -> Keys.open("PKCS11:" + uri, PIN)));
        for (String text : List.of("endpoints = [", "endpoints = 'http://127.0.0.1:1'", "follow_committee = 'no'")) {
            save("epochal.toml", text);
            assertRefused(
                    "epochal.toml",
                    () -> Profile.read(folder.resolve("epochal.toml")).builder());
        }
    }

    private static String moduleOf(String uri) {
        return uri.split("module-path=")[1];
    }

    private static void pay(Profile profile, SigningKey key) throws Exception {
        try (Client client = profile.builder().timeout(Localnet.PATIENCE).connect()) {
            var opening = new Operation.OpenAccount("EUR");
            for (Optional<Instant> until :
                    List.of(Optional.<Instant>empty(), Optional.of(Instant.now().plusSeconds(600)))) {
                long sequence = client.sequences(profile.sender()).next();
                List<Request> twins = Stream.generate(() ->
                                new Signer(client.network(), key, profile.sender(), sequence).sign(opening, until))
                        .limit(2)
                        .toList();
                assertTrue(client.submit(twins.get(0)).isDone());
                assertThrows(SequenceTakenException.class, () -> client.submit(twins.get(1)));
            }
        }
    }

    private static void assertRefused(String why, Executable call) {
        String message = assertThrows(EpochalException.class, call).getMessage();
        assertTrue(message.contains(why), message);
    }

    /** Makes a client with that key, and a profile with which the command acts for it. */
    private void register(String publicKey, String location) throws Exception {
        Localnet net = Localnet.get();
        String network =
                "endpoints = ['%s']\ndigest = '%s'\n".formatted(String.join("', '", net.endpoints), net.digest);
        save("epochal.toml", network);
        String made =
                epochal("member register-client " + publicKey + " --json --as 2 --key " + net.file("operator-2.key"));
        save(
                "epochal.toml",
                network
                        + "client = %s\nkey = '%s'\n"
                                .formatted(Vectors.JSON.readTree(made).findValue("created"), location));
        epochal("account open EUR");
    }

    private void save(String name, String text) throws Exception {
        Files.writeString(folder.resolve(name), "\uFEFF" + text.replace("\n", "\r\n"));
    }

    private String epochal(String line) throws Exception {
        return run(Stream.concat(Stream.of(Localnet.EPOCHAL), Stream.of(line.split(" ")))
                .toArray(String[]::new));
    }

    private String run(String... command) throws Exception {
        var environment = Stream.of("env", "SOFTHSM2_CONF=conf", "EPOCHAL_PASSPHRASE_FILE=secret");
        return Localnet.run(
                        folder, Stream.concat(environment, Stream.of(command)).toArray(String[]::new))
                .strip();
    }
}
