package epochal;

import static epochal.MalformedException.require;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.core.Make;
import epochal.core.Method;
import epochal.core.NativeObject;
import epochal.ledger.Request;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** An Ed25519 secret key. */
public final class SecretKey implements SigningKey {
    private static final int SEED_BYTES = 32;

    private final NativeObject key;
    private final Bytes publicKey;

    SecretKey(NativeObject key) {
        this.key = key;
        publicKey = key.call(Method.Key.PUBLIC.with()).hash();
    }

    /** Returns the key that 32 secret, random bytes stand for. */
    public static SecretKey fromSeed(byte[] seed) {
        require(seed.length == SEED_BYTES, "a secret key is 32 bytes");
        return new SecretKey(NativeObject.of(Make.SECRET_KEY.with().raw(seed).bool(false)));
    }

    /** Reads a plain file that {@code epochal keygen} made. {@link Keys} opens every kind of key. */
    public static SecretKey read(Path file) throws IOException {
        String digits = ClientBuilder.trimmed(new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
        require(!digits.startsWith("-----BEGIN"), file + " is in PEM, so open it with Keys.open");
        require(
                digits.matches("\\p{XDigit}{64}"),
                file + " is not a key file, which holds 64 hexadecimal digits in UTF-8");
        return fromSeed(Bytes.fromHex(digits).toArray());
    }

    @Override
    public Bytes publicKey() {
        return publicKey;
    }

    /** Signs deterministically. For a sequence that a node suggested, use a {@link Signer}. */
    public Request sign(Bytes network, Request.Body body) {
        return Request.signedAs(
                key.call(Method.Key.SIGN_REQUEST.with().hash(network).counted(Borsh.encode(body))));
    }

    @Override
    public byte[] sign(byte[] message) {
        return key.call(Method.Key.SIGN.with().counted(message)).rest();
    }

    byte[] seed() {
        return key.call(Method.Key.SEED.with()).rest();
    }

    /** Returns the same key with another nonce prefix, so that no other copy makes the same signatures. */
    SecretKey hedged() {
        return new SecretKey(NativeObject.of(Make.SECRET_KEY.with().raw(seed()).bool(true)));
    }
}
