package epochal;

import epochal.codec.Bytes;

/**
 * An Ed25519 key with which a {@link Signer} or an {@link Outbox} signs. {@link Keys#open} opens those that the command
 * makes. Implement this for a signing service of another kind. Each of its signatures is verified before it is used.
 */
public interface SigningKey {
    /** Returns the half that your bank registers. */
    Bytes publicKey();

    /**
     * Signs exactly these bytes with plain Ed25519 (RFC 8032). It may block, and several threads may call it.
     *
     * <p>The same bytes must always get the same signature. Log none: that for the purpose {@code outbox} is a secret.
     */
    byte[] sign(byte[] message);
}
