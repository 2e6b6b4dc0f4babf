package epochal.ledger;

import java.time.Instant;
import java.util.Optional;

/** A hold, as the ledger keeps it. */
public record PlacedHold(long id, Transfer transfer, Optional<CounterTransfer> counter, Instant expires) {
    /** Returns the operation by which the payee settles it. It never pays: a hold with a counter-transfer is refused. */
    public Operation accept() {
        return new Operation.Accept(id, Optional.empty());
    }

    /** Returns the operation that settles it and pays its counter-transfer, if its terms are the agreed ones. */
    public Operation accept(Exchange agreed) {
        return new Operation.Accept(id, Optional.of(agreed));
    }

    /** Returns the operation by which the payee gives it back. */
    public Operation reject() {
        return new Operation.Reject(id);
    }
}
