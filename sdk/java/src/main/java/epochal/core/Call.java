package epochal.core;

/** The calls that a {@link Core} makes to the network, in the library's order. */
public enum Call {
    OPEN,
    SUBMIT,
    SUBMIT_ONCE,
    RECEIPT,
    BALANCE,
    BALANCES,
    SEQUENCES,
    MEMBER_OF,
    DIRECTORY,
    CURRENCIES,
    BUSINESS_DAYS,
    ACCOUNTS,
    LIMITS,
    QUEUED,
    REQUEST_OF,
    PAYMENT_PROOF,
    LOG,
    FEED,
    STATEMENT,
    PROVED_STATEMENT,
    STATUS,
    PANIC,
    SEARCH;

    /** Begins its message. */
    public Message with() {
        return new Message().u8(ordinal());
    }
}
