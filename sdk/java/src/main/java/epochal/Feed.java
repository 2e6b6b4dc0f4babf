package epochal;

import epochal.ledger.Entry;
import epochal.ledger.Movement;
import epochal.ledger.PlacedHold;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/**
 * A page of the payments and holds of one client's accounts. Each item is proved, and so is whose account it is. Nothing
 * proves that none is left out, so reconcile each day with {@link Client#statement}.
 *
 * @param next the position to resume from; store it together with what you did about the items
 */
public record Feed(List<Item> items, long next) {
    /** One movement that names one of the client's accounts. */
    public record Item(Entry entry, long account, Movement movement) {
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
