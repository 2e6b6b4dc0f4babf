package epochal.ledger;

import epochal.codec.Bytes;
import java.util.List;

/** Where clients reach a member's node, and the only certificates to accept there. */
public record ApiEndpoint(String url, List<Certificate> certificates) {
    /** An X.509 certificate. */
    public record Certificate(Bytes der) {}
}
