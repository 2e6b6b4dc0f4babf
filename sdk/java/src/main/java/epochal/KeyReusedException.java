package epochal;

import epochal.ledger.Request;

/** An idempotency key was used before, for another operation. That one may settle, and this is not carried out. */
public final class KeyReusedException extends EpochalException {
    /** Creates one from the request that has the key. */
    public KeyReusedException(Request stored) {
        super("the idempotency key was already used, for " + stored
                + "; this one was not carried out, but that one may have settled or may yet,"
                + " so use a new key only for another payment, or once this key has been called off");
    }
}
