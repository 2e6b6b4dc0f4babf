package epochal.core;

/** The functions that need neither state nor a network, in the library's order. */
public enum Pure {
    READ_PROFILE,
    CHECK_REQUEST,
    IS_SIGNED,
    MESSAGE_TO_SIGN,
    ASSEMBLE,
    REFERENCE_OF,
    ENTRY_HASH,
    CHECKPOINT_DIGEST,
    SET_DIGEST,
    SEAL,
    ENCRYPTION_KEY,
    OPEN_DETAILS,
    PROOFS,
    VERIFY_ENTRIES,
    CHECK_ENDPOINT,
    DAY_OF;

    /** Begins its message. */
    public Message with() {
        return new Message().u8(ordinal());
    }
}
