package epochal.ledger;

import static epochal.MalformedException.require;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Fixed;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Optional;

/**
 * A currency that the ledger knows.
 *
 * @param issuer the client that may issue it
 * @param supply the sum of all balances, holds and stake in it, in minor units
 */
public record CurrencyStatus(String currency, int decimals, Optional<Integer> issuer, BigInteger supply, int revision) {
    private record Layout(
            BigInteger low,
            int issuer,
            @Fixed(4) String currency,
            BigInteger high,
            int revision,
            byte decimals,
            boolean hasIssuer,
            @Fixed(2) Bytes zeros) {}

    /** Decodes a record of 32 bytes that is in use. */
    public static CurrencyStatus fromRecord(byte[] record) {
        Layout raw = Borsh.decode(Layout.class, record);
        Optional<Integer> issuer = raw.hasIssuer ? Optional.of(raw.issuer) : Optional.empty();
        return new CurrencyStatus(
                raw.currency, raw.decimals, issuer, raw.high.shiftLeft(64).add(raw.low), raw.revision);
    }

    /**
     * Converts an amount such as 2.50 to minor units. More decimals than the currency has are refused even if they are
     * zeros, since 2.500 may mean 2500.
     */
    public BigInteger toMinorUnits(BigDecimal amount) {
        require(amount.scale() <= decimals, currency + " has only " + decimals + " decimals");
        return amount.movePointRight(decimals).toBigIntegerExact();
    }

    /** Converts minor units to an amount such as 2.50. */
    public BigDecimal toMajorUnits(BigInteger amount) {
        return new BigDecimal(amount, decimals);
    }
}
