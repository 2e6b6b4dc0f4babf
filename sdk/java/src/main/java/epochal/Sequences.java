package epochal;

/**
 * The sequences that a sender has used, as the ledger proves them.
 *
 * @param floor the lowest unused
 * @param next one above the highest used
 */
public record Sequences(long floor, long next) {}
