package epochal.trust;

import epochal.ledger.Entry;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Function;

/** What the {@code bytes} fields of the API hold. Each is only a node's claim until it has been verified. */
public final class Responses {
    private Responses() {}

    /** One entry, with its proofs: a {@code Receipt} in {@code docs/reference/formats.md}. */
    public record ProvedEntry(Entry entry, RangeProof proof, CommitProof commitProof) {
        /** Verifies it with a function that verifies commit proofs, and returns the entry. */
        public Entry verify(Function<CommitProof, LedgerHead> trust) {
            proof.verify(List.of(entry), trust.apply(commitProof));
            return entry;
        }
    }

    /** Consecutive entries, whose commit proof comes apart from them. */
    public record ProvedEntries(List<Entry> entries, RangeProof proof) {}

    /** Consecutive entries, with their proofs. */
    public record LogPage(List<Entry> entries, RangeProof proof, CommitProof commitProof) {}

    /** An entry of a statement, and the balances that the node claims for the account around it. */
    public record Posting(ProvedEntry receipt, BigInteger before, BigInteger after) {}

    /** A page of a statement. */
    public record Postings(List<Posting> page) {}

    /** An entry of a feed, and the accounts in it that the node claims are the client's. */
    public record Notice(ProvedEntry receipt, List<Long> accounts) {}

    /** A page of a feed. */
    public record Notices(List<Notice> page) {}
}
