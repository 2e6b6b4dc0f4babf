package epochal;

/**
 * Not final: several validators, or the only endpoint, would not take the call. They may be behind or Byzantine, so
 * a request may yet settle. Fix the cause and send the same request again, or cancel its sequence.
 */
public final class DeclinedException extends EpochalException {
    private final String code;

    /** Creates one from what a validator said. */
    public DeclinedException(String code, String message) {
        super(message);
        this.code = code;
    }

    /**
     * Returns a problem's code from {@code docs/reference/api.md}, such as {@code WRONG_KEY}. If no endpoint can
     * be used as it is configured, it is {@code UNAUTHENTICATED}, {@code CERTIFICATE_REJECTED} or
     * {@code WRONG_SCHEME}.
     */
    public String code() {
        return code;
    }
}
