package epochal.trust;

/** Since when the ledger has kept the tags of idempotency keys. */
public enum TagsKept {
    NOT_YET,
    SINCE_UPGRADE,
    ALWAYS;

    /** The first protocol version that keeps them. */
    public static final int FROM_VERSION = 3;
}
