package epochal;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Domains;
import epochal.ledger.Operation;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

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
    private static final SecureRandom RANDOM = new SecureRandom();
    /** The deadlines that stand for none are in the years 9000 to 9998. These are microseconds since 1970. */
    private static final long FAR_FROM = 221_845_392_000_000_000L;

    private static final long FAR_UNTIL = 253_370_764_800_000_000L;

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
        return sign(key, network, new Request.Body(sender, sequence, new Operation.Void(), Optional.empty()));
    }

    synchronized Request sign(Operation operation, Optional<Instant> deadline) {
        var body = new Request.Body(sender, nextSequence, operation, deadline);
        Request request = sign(hedged, network, key instanceof SecretKey ? body : randomised(body));
        nextSequence++;
        return request;
    }

    /** Returns the deadline of a request that has none, and has an idempotency key. */
    static Instant noDeadline() {
        return Instant.EPOCH.plus(FAR_FROM, ChronoUnit.MICROS);
    }

    static Request sign(SigningKey key, Bytes network, Request.Body body) {
        byte[] encoded = Borsh.encode(body);
        byte[] framed = Domains.frame(network, "request", encoded);
        byte[] publicKey = key.publicKey().toArray();
        byte[] signature = key.sign(framed);
        // A faulty signature can give away the secret, and one by another key would leave a gap in the sequences.
        if (!(key instanceof SecretKey || holds(signature, publicKey, framed))) {
            throw new KeyUnusableException("the key's signature does not verify under its public key");
        }
        return new Request(Bytes.of(publicKey, encoded, signature).toArray());
    }

    private static boolean holds(byte[] signature, byte[] publicKey, byte[] message) {
        return signature.length == Ed25519.SIGNATURE_SIZE
                && publicKey.length == Ed25519.PUBLIC_KEY_SIZE
                && Ed25519.verify(signature, 0, publicKey, 0, message, 0, message.length);
    }

    private static Request.Body randomised(Request.Body body) {
        Instant far = Instant.EPOCH.plus(RANDOM.nextLong(FAR_FROM, FAR_UNTIL), ChronoUnit.MICROS);
        Optional<Long> nonce = body.deadline().map(unused -> RANDOM.nextLong());
        return new Request.Body(
                body.sender(),
                body.sequence(),
                body.operation(),
                Optional.of(body.deadline().orElse(far)),
                nonce);
    }
}
