package epochal.ledger;

import static epochal.MalformedException.require;

import epochal.codec.Borsh;
import epochal.codec.Fixed;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An account's record in the state.
 *
 * @param balance what can be spent, in minor units, which does not include {@code held}
 * @param owner the client that may spend it
 * @param held the sum of its open holds
 * @param postings how many lines its whole statement has
 * @param frozen which payments are stopped, whether by its bank or by the governors
 */
public record Account(
        BigInteger balance, int owner, String currency, BigInteger held, long postings, Freeze frozen, boolean closed) {
    private static final int CURRENCY_OFFSET = 12;
    private static final Pattern PRINTED = Pattern.compile("(EP[0-9]{2}-)?([0-9]{1,13})");

    private record Layout(
            BigInteger balance, int owner, @Fixed(4) String currency, BigInteger held, long rest) {}

    /** Returns whether a record holds an account. One with no currency is unused, or holds the ledger's salt. */
    public static boolean isIn(byte[] record) {
        return ByteBuffer.wrap(record).getInt(CURRENCY_OFFSET) != 0;
    }

    /** Decodes a record of 32 bytes that is in use. */
    public static Account fromRecord(byte[] record) {
        Layout raw = Borsh.decode(Layout.class, record);
        long postings = raw.rest & ((1L << 56) - 1);
        long flags = raw.rest >>> 56;
        var frozen = new Freeze((flags & 1) != 0, (flags & 2) != 0);
        return new Account(raw.balance, raw.owner, raw.currency, raw.held, postings, frozen, (flags & 4) != 0);
    }

    /** Returns its record of 32 bytes. */
    public byte[] toRecord() {
        long flags = (frozen.debits() ? 1 : 0) | (frozen.credits() ? 2 : 0) | (closed ? 4 : 0);
        return Borsh.encode(new Layout(balance, owner, currency, held, postings | flags << 56));
    }

    /** Returns this account with another freeze in force too. */
    public Account with(Freeze other) {
        var both = new Freeze(frozen.debits() || other.debits(), frozen.credits() || other.credits());
        return new Account(balance, owner, currency, held, postings, both, closed);
    }

    /** Returns an account's number as people should pass it on, with check digits, such as {@code EP69-42}. */
    public static String print(long number) {
        return String.format(Locale.ROOT, "EP%02d-%d", 98 - number % 97 * 100 % 97, number);
    }

    /** Parses the printed form of an account's number, or a plain number, which has no check. */
    public static long parse(String text) {
        Matcher parts = PRINTED.matcher(text.toUpperCase(Locale.ROOT));
        require(parts.matches(), text + " is not an account, like EP69-42");
        long number = Long.parseLong(parts.group(2));
        require(parts.group(1) == null || print(number).equals(parts.group()), text + " has a typing error");
        return number;
    }
}
