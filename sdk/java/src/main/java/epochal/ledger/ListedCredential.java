package epochal.ledger;

import epochal.codec.Bytes;
import epochal.codec.Fixed;
import epochal.codec.Variant;
import java.time.Instant;
import java.util.Optional;

/** The public half of a credential, as the ledger lists it. */
public record ListedCredential(@Fixed(32) Bytes key, AccessRole role, Optional<Instant> expires) {
    /** What its holder may ask of a node. */
    public sealed interface AccessRole {}

    /** The role of a client service. */
    @Variant(0)
    public record Pay(int client) implements AccessRole {}

    /** The role of a bank itself. */
    @Variant(1)
    public record Member() implements AccessRole {}

    /** The role of the overseer, which no member can give. */
    @Variant(2)
    public record Overseer() implements AccessRole {}
}
