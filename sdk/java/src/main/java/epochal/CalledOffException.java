package epochal;

/** Final: a void got the request's sequence, which calls it off. Do not sign it again. */
public final class CalledOffException extends EpochalException {
    private final transient Receipt receipt;

    /** Creates one from the void's verified receipt. */
    public CalledOffException(Receipt receipt) {
        super("it was called off: its sequence was voided at position " + receipt.position()
                + ", so it will never settle");
        this.receipt = receipt;
    }

    /** Returns the receipt of the void. */
    public Receipt receipt() {
        return receipt;
    }
}
