package epochal;

import static epochal.MalformedException.require;

import epochal.codec.Bytes;
import epochal.ledger.Request;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** An Ed25519 secret key. */
public final class SecretKey implements SigningKey {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int HALF = 32;

    private final byte[] seed;
    /** The secret scalar, and then the prefix from which nonces are derived (RFC 8032, section 5.1.5). */
    private final byte[] expanded;

    private final byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];

    private SecretKey(byte[] seed, byte[] expanded) {
        this.seed = seed;
        this.expanded = expanded;
        Ed25519.ExpandedKey.generatePublicKey(expanded, 0, publicKey, 0);
    }

    /** Returns the key that 32 secret, random bytes stand for. */
    public static SecretKey fromSeed(byte[] seed) {
        require(seed.length == Ed25519.SECRET_KEY_SIZE, "a secret key is 32 bytes");
        byte[] expanded = new byte[Ed25519.ExpandedKey.EXPANDED_KEY_SIZE];
        Ed25519.ExpandedKey.expandPrivateKey(seed, 0, expanded, 0);
        return new SecretKey(seed.clone(), expanded);
    }

    /** Reads a plain file that {@code epochal keygen} made. {@link Keys} opens every kind of key. */
    public static SecretKey read(Path file) throws IOException {
        String digits = Access.trimmed(new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
        require(!digits.startsWith("-----BEGIN"), file + " is in PEM, so open it with Keys.open");
        require(
                digits.matches("\\p{XDigit}{64}"),
                file + " is not a key file, which holds 64 hexadecimal digits in UTF-8");
        return fromSeed(Bytes.fromHex(digits).toArray());
    }

    @Override
    public Bytes publicKey() {
        return Bytes.of(publicKey);
    }

    /** Signs deterministically. For a sequence that a node suggested, use a {@link Signer}. */
    public Request sign(Bytes network, Request.Body body) {
        return Signer.sign(this, network, body);
    }

    @Override
    public byte[] sign(byte[] message) {
        byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
        Ed25519.ExpandedKey.sign(expanded, 0, publicKey, 0, message, 0, message.length, signature, 0);
        return signature;
    }

    byte[] seed() {
        return seed.clone();
    }

    /**
     * Returns the same key with another nonce prefix, so that no other copy makes the same signatures. Each nonce still
     * depends on the secret and on the message, so bad randomness cannot leak the key.
     */
    SecretKey hedged() {
        byte[] hedged = expanded.clone();
        byte[] random = new byte[HALF];
        RANDOM.nextBytes(random);
        byte[] prefix = sha512(
                Bytes.of(Arrays.copyOfRange(expanded, HALF, 2 * HALF), random).toArray());
        System.arraycopy(prefix, 0, hedged, HALF, HALF);
        return new SecretKey(seed, hedged);
    }

    static byte[] sha512(byte[] input) {
        var digest = Ed25519.createPrehash();
        digest.update(input, 0, input.length);
        byte[] hash = new byte[digest.getDigestSize()];
        digest.doFinal(hash, 0);
        return hash;
    }
}
