package epochal.core;

/** What a {@link NativeObject} is asked, in the library's order. */
public final class Method {
    private Method() {}

    /** What a key does. */
    public enum Key {
        PUBLIC,
        SEED,
        SIGN,
        SIGN_REQUEST;

        /** Begins its message. */
        public Message with() {
            return new Message().u8(0).u8(ordinal());
        }
    }

    /** What a resolver does. */
    public enum Resolver {
        FOLLOW,
        ADD,
        FORGET,
        FORGET_STOPPED,
        LEARN,
        EXPIRE,
        WAITING,
        FIND;

        /** Begins its message. */
        public Message with() {
            return new Message().u8(1).u8(ordinal());
        }
    }

    /** What a light client does. */
    public enum Trust {
        PINNED,
        LATEST,
        HELD,
        CHECK,
        UPDATE,
        VERIFY_COMMIT,
        SAVE,
        MERGE,
        SAVED;

        /** Begins its message. */
        public Message with() {
            return new Message().u8(2).u8(ordinal());
        }
    }

    /** What a client says without the network. */
    public enum Client {
        SEEN,
        HAS_SEEN,
        STANDING,
        RESUME,
        STILL_TRUSTS;

        /** Begins its message. */
        public Message with() {
            return new Message().u8(3).u8(ordinal());
        }
    }
}
