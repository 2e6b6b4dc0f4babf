package epochal.ledger;

/** Where the log has a payment: the position of its entry, and its index in that entry's batch. */
public record PaymentId(long position, int index) {
    /** Returns it as statements show it, and as {@code epochal return} takes it. */
    @Override
    public String toString() {
        return "P" + Long.toUnsignedString(position) + "-" + Integer.toUnsignedString(index);
    }
}
