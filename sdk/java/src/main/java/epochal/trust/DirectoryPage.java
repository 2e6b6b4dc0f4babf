package epochal.trust;

import epochal.codec.Bytes;
import epochal.codec.Fixed;
import epochal.ledger.ApiEndpoint;
import java.util.List;
import java.util.Optional;

/** What a page of the directory says of each member. */
public final class DirectoryPage {
    private DirectoryPage() {}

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
}
