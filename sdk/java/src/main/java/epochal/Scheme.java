package epochal;

import epochal.codec.Fixed;
import epochal.ledger.Motion;
import epochal.trust.DirectoryPage.SettlementAccount;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/** What the governors have set for payments between banks, and which banks take them. */
public record Scheme(
        List<Motion.SetCutoff> cutoffs,
        Optional<Integer> timeLimit,
        List<LargestAmount> largestAmounts,
        List<Participant> participants,
        List<Assignment> assignments,
        List<Integer> signedOff) {
    /** The scheme that sets nothing. */
    public static final Scheme EMPTY =
            new Scheme(List.of(), Optional.empty(), List.of(), List.of(), List.of(), List.of());

    /** The most that one payment between two banks may be for. */
    public record LargestAmount(@Fixed(4) String currency, BigInteger amount, boolean holdsOnly) {}

    /** A bank that is no member, and is reached under its own BIC through its sponsor. */
    public record Participant(
            String bic, String name, int sponsor, List<SettlementAccount> accounts, boolean signedOff) {}

    /** The positions of the log at which an account was an indirect participant's. */
    public record Assignment(long account, String bic, long since, Optional<Long> until) {}
}
