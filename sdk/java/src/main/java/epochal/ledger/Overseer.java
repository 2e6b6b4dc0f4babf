package epochal.ledger;

import epochal.codec.Bytes;
import epochal.codec.Fixed;
import java.util.List;

/** The authority to which all payments' details are sealed, besides the two banks. */
public record Overseer(
        String name, List<Bytes> credentials, @Fixed(32) Bytes encryptionKey) {}
