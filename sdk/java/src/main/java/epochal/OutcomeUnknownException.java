package epochal;

/** Not final: time ran out. A request may yet settle, so send the same one again, and never sign a new one. */
public final class OutcomeUnknownException extends EpochalException {
    /** Creates one with the last thing that went wrong. */
    public OutcomeUnknownException(String reason) {
        super("no verified answer; it is safe to send the same again (" + reason + ")");
    }

    /** Creates one with a whole message. The cause may be null. */
    public OutcomeUnknownException(String message, Throwable cause) {
        super(message);
        initCause(cause);
    }
}
