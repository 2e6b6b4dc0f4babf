package epochal;

/** A key could not be opened, or could not sign. No sequence was used. */
public final class KeyUnusableException extends EpochalException {
    /** Creates one that says why. */
    public KeyUnusableException(String message) {
        super(message);
    }
}
