package epochal;

import epochal.core.Answer;
import epochal.ledger.Account;
import epochal.ledger.Freeze;
import java.math.BigInteger;
import java.time.Instant;
import java.util.NoSuchElementException;
import java.util.Optional;

/**
 * An account as it stood after the entry at a position.
 *
 * @param time the ledger's time there; every later entry has a later one
 * @param account empty if it is proved that there is no such account
 * @param frozenByBank the part of the account's {@code frozen} that its bank has set
 * @param frozenByGovernors the part that the governors have set, for all the accounts at that bank
 */
public record VerifiedBalance(
        long epoch,
        long position,
        Instant time,
        Optional<Account> account,
        Freeze frozenByBank,
        Freeze frozenByGovernors) {
    static VerifiedBalance read(Answer answer) {
        return new VerifiedBalance(
                answer.u64(),
                answer.u64(),
                answer.read(Instant.class),
                Optional.of(answer.fixed(32)).filter(Account::isIn).map(Account::fromRecord),
                answer.read(Freeze.class),
                answer.read(Freeze.class));
    }

    /** Returns what can be spent, in minor units, or throws {@link NoSuchElementException}. */
    public BigInteger balance() {
        return existing().balance();
    }

    Account existing() {
        return account.orElseThrow(
                () -> new NoSuchElementException("there is no such account at position " + position));
    }
}
