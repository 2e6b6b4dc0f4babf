package epochal.trust;

import static epochal.VerificationException.verifyThat;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Domains;
import epochal.codec.Fixed;
import epochal.codec.Trailing;
import epochal.ledger.ApiEndpoint;
import epochal.ledger.Overseer;
import java.util.List;
import java.util.Optional;

/** Some consecutive members' listings, with their proofs. */
public record DirectoryPage(
        Contents contents,
        int first,
        List<Listing> listings,
        LeafProof leaf,
        CommitProof commitProof,
        @Trailing Optional<Removed> removed) {
    private static final int RECORD = 127;
    private static final int PAGE_LISTINGS = 64;

    /** The overseer, and the digest of each member's listing. */
    public record Contents(Optional<Overseer> overseer, List<Bytes> digests) {}

    /** The members that stand removed, if there are any. */
    public record Removed(List<Integer> members) {}

    private record Listed(Contents contents, @Trailing Optional<Removed> removed) {}

    /** A member's part of the directory. */
    public record Listing(
            Optional<String> bic,
            List<Bytes> encryptionKeys,
            List<SettlementAccount> accounts,
            List<ApiEndpoint> endpoints,
            List<FormerBic> formerBics) {}

    /** What a member had as its BIC before the entry at a position changed it. */
    public record FormerBic(Optional<String> bic, long until) {}

    /** Where a member takes payments in one currency. */
    public record SettlementAccount(@Fixed(4) String currency, long account) {}

    /** Verifies, under a trusted head, that this is the whole page that begins with that member. */
    public void verify(int from, LedgerHead head) {
        boolean isEmpty = contents.overseer.isEmpty() && contents.digests.isEmpty() && removed.isEmpty();
        byte[] listed = Borsh.encode(new Listed(contents, removed));
        Bytes record = isEmpty ? Bytes.of(new byte[32]) : Domains.hash("directory", listed);
        List<Bytes> due =
                contents.digests.stream().skip(from).limit(PAGE_LISTINGS).toList();
        List<Bytes> digests = listings.stream()
                .map(listing -> Domains.hash("listing", Borsh.encode(listing)))
                .toList();
        verifyThat(
                record.equals(leaf.records(RECORD, head).get(0)) && first == from && digests.equals(due),
                "the page is not the one that the directory has");
    }
}
