package epochal;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.core.Pure;
import epochal.ledger.Operation;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import java.time.Instant;
import java.util.Optional;

/**
 * Signs one sender's requests, each under the next sequence. Threads may share it, and a sender must have only one.
 * Whatever it signs must be submitted or cancelled, since a gap ends up blocking the sender.
 *
 * <p>Its signatures are hedged, so no other signer makes the same bytes, even for the same operation and sequence. A
 * receipt for them is therefore never that of an earlier payment, whichever sequence a node suggested. So to resend a
 * request, store its bytes, and do not sign it again.
 *
 * <p>Only a {@link SecretKey} can be hedged. With another key the randomness goes into the request: one without a deadline
 * gets a random one in the far future, and any other gets a nonce.
 */
public final class Signer {
    private final Bytes network;
    private final SigningKey key;
    private final SigningKey hedged;
    private final Sender sender;
    private long nextSequence;

    /** Starts at a sequence, which should be one above the highest in your own store of requests. */
    public Signer(Bytes network, SigningKey key, Sender sender, long nextSequence) {
        this.network = network;
        this.key = key;
        this.hedged = key instanceof SecretKey secret ? secret.hedged() : key;
        this.sender = sender;
        this.nextSequence = nextSequence;
    }

    /** Signs one transfer. */
    public Request transfer(Transfer transfer) {
        return sign(Operation.transfer(transfer));
    }

    /** Signs an operation. One that no ledger could accept uses no sequence. */
    public Request sign(Operation operation) {
        return sign(operation, Optional.empty());
    }

    /** Signs an operation that the ledger can only refuse from the deadline on. It must still be submitted. */
    public Request sign(Operation operation, Instant deadline) {
        return sign(operation, Optional.of(deadline));
    }

    /** Signs a void, which fills a gap or races a request that is in doubt. The receipt shows which won. */
    public Request cancel(long sequence) {
        return sign(key, new Request.Body(sender, sequence, new Operation.Void(), Optional.empty()), false);
    }

    synchronized Request sign(Operation operation, Optional<Instant> deadline) {
        Request request = sign(hedged, new Request.Body(sender, nextSequence, operation, deadline), true);
        nextSequence++;
        return request;
    }

    private Request sign(SigningKey by, Request.Body body, boolean isRandomised) {
        if (by instanceof SecretKey secret) {
            return secret.sign(network, body);
        }
        byte[] message = Pure.MESSAGE_TO_SIGN
                .with()
                .hash(network)
                .counted(Borsh.encode(body))
                .bool(isRandomised)
                .compute()
                .rest();
        byte[] signature = by.sign(message.clone());
        return Request.signedAs(Pure.ASSEMBLE
                .with()
                .hash(network)
                .counted(by.publicKey().toArray())
                .counted(message)
                .counted(signature)
                .compute());
    }
}
