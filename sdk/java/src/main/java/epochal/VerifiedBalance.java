package epochal;

import epochal.ledger.Account;
import java.math.BigInteger;
import java.time.Instant;
import java.util.NoSuchElementException;
import java.util.Optional;

/**
 * An account as it stood after the entry at a position.
 *
 * @param time the ledger's time there; every later entry has a later one
 * @param account empty if it is proved that there is no such account
 */
public record VerifiedBalance(long epoch, long position, Instant time, Optional<Account> account) {
    /** Returns what can be spent, in minor units, or throws {@link NoSuchElementException}. */
    public BigInteger balance() {
        return existing().balance();
    }

    Account existing() {
        return account.orElseThrow(
                () -> new NoSuchElementException("there is no such account at position " + position));
    }
}
