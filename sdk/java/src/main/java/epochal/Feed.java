package epochal;

import epochal.core.Answer;
import epochal.ledger.Entry;
import epochal.ledger.Movement;
import epochal.ledger.PaymentId;
import epochal.ledger.PlacedHold;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A page of the payments and holds of one client's accounts. It is proved that none is left out, and if there are
 * none, that there were none at its position.
 *
 * @param next the position to resume from; store it together with what you did about the items
 * @param epoch the epoch of the ledger that proved the page
 * @param position its position
 */
public record Feed(List<Item> items, long next, long epoch, long position) {
    static Feed read(Answer answer) {
        var items = new ArrayList<Item>();
        for (int left = answer.u32(); left > 0; left--) {
            Entry entry = answer.read(Entry.class);
            Set<Long> own = Set.copyOf(answer.list(Answer::u64));
            for (Movement movement : entry.movements()) {
                movement.accounts().stream()
                        .filter(own::contains)
                        .forEach(account -> items.add(new Item(entry, account, movement)));
            }
        }
        return new Feed(List.copyOf(items), answer.u64(), answer.u64(), answer.u64());
    }

    /** One movement that names one of the client's accounts. */
    public record Item(Entry entry, long account, Movement movement) {
        /** Returns its id. That of a payment is what a return names. */
        public PaymentId id() {
            return new PaymentId(entry.position(), movement.index());
        }

        /** Returns by how much it changed the account's balance. */
        public BigInteger change() {
            return movement.change(account);
        }

        /** Returns the hold that the entry placed, if this account is its payee. It may since have been resolved. */
        public Optional<PlacedHold> incomingHold() {
            return entry.placedHold().filter(hold -> hold.transfer().to() == account);
        }
    }
}
