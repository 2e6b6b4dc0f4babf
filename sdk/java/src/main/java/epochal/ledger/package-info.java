/**
 * The ledger's values: what a request asks for, and what came of it. {@code docs/reference/ledger.md} has the rules.
 *
 * <p>Amounts are in minor units, and are {@link java.math.BigInteger}s since they use all 64 bits. Every other number
 * is unsigned too, but none that the ledger hands out comes near the sign bit.
 */
package epochal.ledger;
