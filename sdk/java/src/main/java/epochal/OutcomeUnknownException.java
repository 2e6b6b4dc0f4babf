package epochal;

/** Not final: time ran out. A request may yet settle, so send the same one again, and never sign a new one. */
public final class OutcomeUnknownException extends EpochalException {
    /** What the last validator to answer a read said, or empty if none named a problem. */
    final String code;

    /** Creates one with the last thing that went wrong. */
    public OutcomeUnknownException(String reason) {
        this(reason, "");
    }

    /** Does the same, with the code of the last problem that a validator named. */
    public OutcomeUnknownException(String reason, String code) {
        super("no verified answer; it is safe to send the same again (" + reason + ")");
        this.code = code;
    }
}
