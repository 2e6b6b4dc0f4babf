package epochal;

/**
 * The light client would not accept something. A {@link Client} asks another validator, and throws this only if the
 * reason {@linkplain #isFatal is fatal}, or if a statement is incomplete.
 */
public final class VerificationException extends EpochalException {
    /** The verdicts of {@code docs/reference/vectors.md}, and one of the trust file. */
    public enum Reason {
        /** A signature, a proof or a committee does not hold, or it does not answer the question. */
        INVALID,
        /** It rests on a checkpoint that the light client has not heard yet. */
        BEHIND,
        /** It is certified by a committee whose epoch has closed. Any node can prove it again. */
        RETIRED,
        /** It contradicts the pinned checkpoint. */
        OVERRULED,
        /** It follows another checkpoint than the one that was heard. */
        DIVERGES,
        /** One committee certified two checkpoints. The trust file holds the evidence. */
        CONFLICT,
        /** The latest checkpoint is older than its trusting period. */
        EXPIRED,
        /** The trust file has been renewed to a checkpoint that this client does not hold. */
        RENEWED
    }

    private final Reason reason;

    /** Creates one with that verdict. */
    public VerificationException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    /** Throws one with the verdict {@code INVALID} unless the condition holds. */
    public static void verifyThat(boolean condition, String otherwise) {
        if (!condition) {
            throw new VerificationException(Reason.INVALID, otherwise);
        }
    }

    /** Returns the verdict. */
    public Reason reason() {
        return reason;
    }

    /** Returns whether every call will fail until a new client is started from a recent digest. */
    public boolean isFatal() {
        return reason == Reason.CONFLICT || reason == Reason.EXPIRED || reason == Reason.RENEWED;
    }
}
