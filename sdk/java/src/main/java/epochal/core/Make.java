package epochal.core;

/** What a {@link NativeObject} can be made from, in the library's order. */
public enum Make {
    SECRET_KEY,
    KEY_FILE,
    MODULE_KEY,
    RESOLVER,
    TRUST,
    SAVED_TRUST,
    LOADED_TRUST;

    /** Begins its message. */
    public Message with() {
        return new Message().u8(ordinal());
    }
}
