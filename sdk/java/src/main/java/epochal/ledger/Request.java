package epochal.ledger;

import static epochal.MalformedException.require;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Embedded;
import epochal.codec.Trailing;
import epochal.core.Answer;
import epochal.core.Pure;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;

/** A signed request. Store {@link #toBytes} before you send it, and the constructor brings it back after a crash. */
public final class Request implements Embedded {
    private static final int KEY_BYTES = 32;
    private static final int SIGNATURE_BYTES = 64;
    private static final int TAG_BYTES = 16;
    private static final int MAX_BYTES = 48 << 10;

    /**
     * The part of a request that is signed. A nonce means nothing to the ledger, unless it begins a tag. Only a request
     * for a key book has {@code more}. Its last three fields are then a position and the tags of its keys.
     */
    public record Body(
            Sender sender,
            long sequence,
            Operation operation,
            @Trailing Optional<Instant> deadline,
            @Trailing Optional<Long> nonce,
            @Trailing Optional<Long> tagEnd,
            @Trailing Bytes more) {
        /** Checks that the sender may ask for it. */
        public Body {
            require(operation.mayBeSentBy(sender.role()), "a sender of that kind may not ask for this operation");
            require(
                    sender.role() != Sender.Role.NODE || (sequence == 0 && deadline.isEmpty()),
                    "a node's request has sequence 0 and no deadline");
            require(
                    !(operation instanceof Operation.Fence) || (sequence % (1 << 17) == 0 && sequence >>> 52 == 0),
                    "a fence's sequence is a multiple of 2^17, below 2^52");
            require(
                    !(operation.bare() instanceof Operation.Hold hold)
                            || hold.seconds() != Operation.Hold.UNTIL_DEADLINE
                            || deadline.isPresent(),
                    "a hold lasts 1 second or more, or else until a deadline");
            require(nonce.isEmpty() || deadline.isPresent(), "a nonce follows a deadline");
            require(tagEnd.isEmpty() || nonce.isPresent(), "a tag begins with the nonce");
            require(tagEnd.isEmpty() || !(operation instanceof Operation.Fence), "a fence takes no idempotency key");
            int keys = operation.bare() instanceof Operation.Transfers batch
                    ? batch.transfers().size()
                    : 1;
            require(
                    more.size() == 0 || (tagEnd.isPresent() && more.size() == keys * TAG_BYTES - Long.BYTES),
                    "a request for a key book has one tag, or one for each transfer");
        }

        /** Creates one that is not for a key book. */
        public Body(
                Sender sender,
                long sequence,
                Operation operation,
                Optional<Instant> deadline,
                Optional<Long> nonce,
                Optional<Long> tagEnd) {
            this(sender, sequence, operation, deadline, nonce, tagEnd, Bytes.of());
        }

        /** Creates one without a tag. */
        public Body(
                Sender sender, long sequence, Operation operation, Optional<Instant> deadline, Optional<Long> nonce) {
            this(sender, sequence, operation, deadline, nonce, Optional.empty());
        }

        /** Creates one without a nonce. */
        public Body(Sender sender, long sequence, Operation operation, Optional<Instant> deadline) {
            this(sender, sequence, operation, deadline, Optional.empty());
        }
    }

    private final byte[] bytes;
    /** It is null until it is needed, if the library has checked the bytes. Threads may each decode it. */
    private Body decoded;

    /** Parses a request. It does not verify the signature, which is the validators' job. */
    public Request(byte[] bytes) {
        int size = bytes.length;
        require(size >= KEY_BYTES + SIGNATURE_BYTES && size <= MAX_BYTES, "a request takes 96 to 49152 bytes");
        this.bytes = bytes.clone();
        body();
    }

    private Request(Answer signed) {
        bytes = signed.rest();
    }

    /** Takes a request that the SDK's library has signed, and so has checked. It is not for users. */
    public static Request signedAs(Answer signed) {
        return new Request(signed);
    }

    private Body body() {
        Body body = decoded;
        if (body == null) {
            body = Borsh.decode(Body.class, Arrays.copyOfRange(bytes, KEY_BYTES, bytes.length - SIGNATURE_BYTES));
            decoded = body;
        }
        return body;
    }

    /** Returns the public key that signed it. */
    public Bytes key() {
        return Bytes.of(Arrays.copyOf(bytes, KEY_BYTES));
    }

    /** Returns who sends it. */
    public Sender sender() {
        return body().sender();
    }

    /** Returns its sequence, which gets at most one entry, ever. */
    public long sequence() {
        return body().sequence();
    }

    /** Returns what it asks for, without any {@link #details}. */
    public Operation operation() {
        return body().operation().bare();
    }

    /** Returns its reason code and sealed details. */
    public Optional<Details> details() {
        return body().operation() instanceof Operation.Detailed detailed
                ? Optional.of(detailed.details())
                : Optional.empty();
    }

    /** Returns the time from which the ledger can only refuse it, as {@link Refusal#LATE}. */
    public Optional<Instant> deadline() {
        return body().deadline();
    }

    /** Returns its nonce, or the first half of its tag. */
    public Optional<Long> nonce() {
        return body().nonce().filter(unused -> !isBooked());
    }

    /** Returns the hash of its idempotency key. The ledger executes only a sender's first request with each. */
    public Optional<Bytes> tag() {
        int end = bytes.length - SIGNATURE_BYTES;
        boolean hasTag = body().tagEnd().isPresent() && !isBooked();
        return hasTag ? Optional.of(Bytes.of(Arrays.copyOfRange(bytes, end - TAG_BYTES, end))) : Optional.empty();
    }

    private boolean isBooked() {
        return body().more().size() > 0;
    }

    /**
     * Returns whether it is a void that calls the other request off by taking its sequence at that time. A void with a
     * tag is meant only for that key, and one that is late only asks about it.
     */
    public boolean callsOff(Request other, Instant time) {
        boolean isMeant = body().tagEnd().isEmpty()
                || (tag().isPresent()
                        && tag().equals(other.tag())
                        && time.isBefore(deadline().orElseThrow()));
        return isMeant && isVoid() && !other.isVoid();
    }

    /** Returns whether it asks for nothing but to use its sequence. */
    public boolean isVoid() {
        return operation() instanceof Operation.Void;
    }

    /** Returns whether its signature holds for that network, under its own {@link #key}. */
    public boolean isSigned(Bytes network) {
        return Pure.IS_SIGNED.with().hash(network).counted(bytes).compute().bool();
    }

    /** Returns the number of its bytes. */
    public int size() {
        return bytes.length;
    }

    @Override
    public byte[] toBytes() {
        return bytes.clone();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Request that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return sender() + "#" + Long.toUnsignedString(sequence()) + " " + operation();
    }
}
