package epochal;

import epochal.ledger.Operation;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/**
 * Who may pay from an account besides its owner, and which of its payments need a second key. None of it is older than
 * that epoch and position.
 *
 * @param allowances in the order of their clients
 * @param treasury the client that may sweep all the accounts of its bank
 */
public record AccountLimits(
        List<Allowance> allowances,
        Optional<Operation.ApprovalRule> approval,
        Optional<Integer> treasury,
        long epoch,
        long position) {
    /** One client's caps, and what it has paid in this business day, with open holds counted. */
    public record Allowance(int client, Operation.Caps caps, BigInteger spentToday) {}
}
