package epochal;

import epochal.codec.Bytes;
import epochal.core.Pure;
import epochal.ledger.Operation;
import epochal.ledger.Request;

/** The secret half of an encryption key. Keep each one for as long as what was sealed to it must be read. */
public final class DecryptionKey {
    private final SecretKey key;
    private final Bytes publicKey;

    /** Derives it from what {@link Keys#readFile} finds in a file of {@code epochal keygen --encryption}. */
    public DecryptionKey(SecretKey key) {
        this.key = key;
        publicKey = Pure.ENCRYPTION_KEY.with().raw(key.seed()).compute().hash();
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
        return Pure.OPEN_DETAILS
                .with()
                .raw(key.seed())
                .hash(network)
                .counted(request.toBytes())
                .compute()
                .rest();
    }
}
