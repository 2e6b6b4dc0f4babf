package epochal.ledger;

import static epochal.MalformedException.require;

import epochal.codec.Bytes;
import epochal.codec.Fixed;
import java.util.List;
import java.util.Optional;

/**
 * What a payment carries besides its amount.
 *
 * @param reason a code that all can read, such as ISO 20022's AC04
 */
public record Details(Optional<String> reason, Optional<Sealed> sealed) {
    /** The longest text that can be sealed. */
    public static final int MAX_BYTES = 4096;

    /** Checks the code. */
    public Details {
        reason.ifPresent(code -> require(code.matches("[A-Z0-9]{1,4}"), "a reason code is 1 to 4 capitals or digits"));
    }

    /** What only the two banks and the overseer can read. A {@code Sealer} makes it. */
    public record Sealed(
            List<Recipient> recipients, @Fixed(32) Bytes commitment, Bytes ciphertext) {
        /** Checks the sizes. */
        public Sealed {
            int length = ciphertext.toArray().length;
            require(!recipients.isEmpty() && recipients.size() <= 3, "details have 1 to 3 recipients");
            require(length >= 16 && length <= MAX_BYTES + 16, "details take up to 4,096 bytes");
        }
    }

    /** One party's way to the key of the sealed details. */
    public record Recipient(
            @Fixed(32) Bytes key,
            @Fixed(32) Bytes encapsulated,
            @Fixed(48) Bytes wrapped) {}
}
