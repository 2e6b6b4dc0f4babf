package epochal;

import epochal.ledger.Request;

/** An idempotency key was used before, for another operation. Nothing was sent. */
public final class KeyReusedException extends EpochalException {
    KeyReusedException(Request stored) {
        super("the idempotency key was already used, for " + stored
                + "; nothing was sent, but that request stands, so use a new key only for another payment");
    }
}
