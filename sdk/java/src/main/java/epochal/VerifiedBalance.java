package epochal;

import epochal.ledger.Account;
import epochal.ledger.Freeze;
import epochal.trust.LedgerHead;
import java.math.BigInteger;
import java.time.Instant;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.IntFunction;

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
    /** Adds the governors' freeze of its owner's bank to a record. Both must be verified under that head. */
    static VerifiedBalance of(Optional<Account> record, IntFunction<Freeze> governorsFreeze, LedgerHead head) {
        var none = new Freeze(false, false);
        Freeze bank = record.map(Account::frozen).orElse(none);
        Freeze governors =
                record.map(found -> governorsFreeze.apply(found.owner())).orElse(none);
        Optional<Account> account = record.map(found -> found.with(governors));
        return new VerifiedBalance(head.epoch(), head.position(), head.time(), account, bank, governors);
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
