package epochal;

import static epochal.MalformedException.require;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Domains;
import epochal.codec.Fixed;
import epochal.ledger.Details;
import epochal.ledger.Operation;
import epochal.ledger.Overseer;
import epochal.ledger.Sender;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;

/**
 * Seals the details of one sender's payments to the two banks and the overseer. {@code docs/formats.md} has the scheme.
 *
 * <p>It may be kept. If its directory has gone out of date, the ledger refuses a request as {@code WRONG_RECIPIENTS},
 * though the old keys can still read it in the log.
 */
public record Sealer(Bytes network, Sender sender, Directory directory) {
    static final Bytes PURPOSE = Bytes.of("epochal/details".getBytes(StandardCharsets.US_ASCII));
    private static final SecureRandom RANDOM = new SecureRandom();
    /** The digest of each text that was sealed here, by its seal's commitment, for as long as that is in use. */
    static final Map<Bytes, Bytes> TEXT_DIGESTS = Collections.synchronizedMap(new WeakHashMap<>());

    /** The associated data. It leaves out the sequence, so that a request which lost its own can be signed again. */
    record Binding(@Fixed(32) Bytes network, Sender sender, Optional<String> reason, Operation operation) {}

    /** Adds the reason and the sealed text to an operation. The banks are the members of its two accounts. */
    public Operation.Detailed seal(Operation operation, Optional<String> reason, byte[] text, int bank, int otherBank) {
        require(text.length <= Details.MAX_BYTES, "details take up to 4,096 bytes, not " + text.length);
        byte[] contentKey = new byte[32];
        RANDOM.nextBytes(contentKey);
        byte[] binding = Borsh.encode(new Binding(network, sender, reason, operation));
        List<Details.Recipient> recipients = Stream.concat(
                        Stream.of(newestKey(bank), newestKey(otherBank)),
                        directory.overseer().map(Overseer::encryptionKey).stream())
                .distinct()
                .sorted(Comparator.comparing(Bytes::toString))
                .map(key -> wrap(contentKey, key, binding))
                .toList();
        try {
            Bytes ciphertext =
                    Bytes.of(cipher(Cipher.ENCRYPT_MODE, contentKey, binding).doFinal(text));
            var sealed = new Details.Sealed(recipients, commitment(contentKey), ciphertext);
            TEXT_DIGESTS.put(sealed.commitment(), Bytes.of(Arrays.copyOf(SecretKey.sha512(text), 32)));
            return new Operation.Detailed(new Details(reason, Optional.of(sealed)), operation);
        } catch (GeneralSecurityException e) {
            throw new SealException("this JDK cannot encrypt with ChaCha20-Poly1305: " + e);
        }
    }

    static HPKE hpke() {
        return new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_CHACHA20_POLY1305);
    }

    static Bytes commitment(byte[] contentKey) {
        return Domains.hash("content key", contentKey);
    }

    /** Each content key encrypts one text, so the nonce can be zeros. */
    static Cipher cipher(int mode, byte[] contentKey, byte[] binding) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("ChaCha20-Poly1305");
        cipher.init(mode, new SecretKeySpec(contentKey, "ChaCha20"), new IvParameterSpec(new byte[12]));
        cipher.updateAAD(binding);
        return cipher;
    }

    private Bytes newestKey(int bank) {
        var members = directory.members();
        if (bank < 0
                || bank >= members.size()
                || members.get(bank).encryptionKeys().isEmpty()) {
            throw new SealException("member " + bank + " has listed no encryption key;"
                    + " its operator lists one with `epochal member set-encryption-key`");
        }
        return members.get(bank).encryptionKeys().get(0);
    }

    private static Details.Recipient wrap(byte[] contentKey, Bytes key, byte[] binding) {
        try {
            HPKE hpke = hpke();
            var context = hpke.setupBaseS(hpke.deserializePublicKey(key.toArray()), PURPOSE.toArray());
            return new Details.Recipient(
                    key, Bytes.of(context.getEncapsulation()), Bytes.of(context.seal(binding, contentKey)));
        } catch (InvalidCipherTextException | IllegalStateException e) {
            throw new SealException("nothing can be sealed to the key " + key);
        }
    }
}
