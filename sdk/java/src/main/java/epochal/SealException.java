package epochal;

/** Details cannot be sealed to those banks, or do not open with that key. */
public final class SealException extends EpochalException {
    /** Creates one that says why. */
    public SealException(String message) {
        super(message);
    }
}
