package epochal;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.ledger.Details;
import epochal.ledger.Operation;
import epochal.ledger.Request;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;

/** The secret half of an encryption key. Keep each one for as long as what was sealed to it must be read. */
public final class DecryptionKey {
    private static final String FORGED =
            "the details do not open, so their sender sealed them wrongly or copied them from another payment";

    private final AsymmetricCipherKeyPair pair;
    private final Bytes publicKey;

    /** Derives it from what {@link Keys#readFile} finds in a file of {@code epochal keygen --encryption}. */
    public DecryptionKey(SecretKey key) {
        pair = Sealer.hpke().deriveKeyPair(key.seed());
        publicKey = Bytes.of(Sealer.hpke().serializePublicKey(pair.getPublic()));
    }

    /** Returns the half that the directory lists. */
    public Bytes publicKey() {
        return publicKey;
    }

    /**
     * Returns the text that is sealed in a request, or throws {@link SealException}. Take the request from a verified
     * entry, since this checks no signature.
     */
    public byte[] open(Bytes network, Request request) {
        if (request.operation() instanceof Operation.SettleNet) {
            throw new SealException("a netted payment's details are in the request that queued it; use `requestOf`");
        }
        Details.Sealed sealed = request.details()
                .flatMap(Details::sealed)
                .orElseThrow(() -> new SealException("the request has no sealed details"));
        Details.Recipient own = sealed.recipients().stream()
                .filter(recipient -> recipient.key().equals(publicKey))
                .findFirst()
                .orElseThrow(() -> new SealException(
                        "the details are not sealed to this key; try the one that was listed when they were sent"));
        byte[] binding = Borsh.encode(new Sealer.Binding(
                network, request.sender(), request.details().flatMap(Details::reason), request.operation()));
        try {
            byte[] contentKey = Sealer.hpke()
                    .setupBaseR(own.encapsulated().toArray(), pair, Sealer.PURPOSE.toArray())
                    .open(binding, own.wrapped().toArray());
            if (!Sealer.commitment(contentKey).equals(sealed.commitment())) {
                throw new SealException(FORGED);
            }
            return Sealer.cipher(Cipher.DECRYPT_MODE, contentKey, binding)
                    .doFinal(sealed.ciphertext().toArray());
        } catch (InvalidCipherTextException | GeneralSecurityException | IllegalStateException e) {
            throw new SealException(FORGED);
        }
    }
}
