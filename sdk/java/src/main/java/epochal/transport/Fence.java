package epochal.transport;

import epochal.OutcomeUnknownException;
import epochal.VerificationException;
import epochal.VerificationException.Reason;
import epochal.codec.Bytes;
import epochal.trust.LightClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One program's standing with the renewals of one trust file. A renewal fences the program off until its light client
 * matches the renewal's checkpoint. {@code docs/formats.md} has the rule.
 */
public final class Fence {
    private static final Pattern RECORD =
            Pattern.compile("epochal renewal 1 ([0-9a-f]{64}) ([0-9a-f]{64}) ([0-9]{1,18}) ([0-9a-f]{64})\n");

    /** The record of a trust file's latest renewal. Its id tells two renewals to one checkpoint apart. */
    record Renewal(Bytes id, Bytes network, long epoch, Bytes digest) {
        static Renewal parse(String text) throws IOException {
            Matcher fields = RECORD.matcher(text);
            if (!fields.matches()) {
                throw new IOException("it is damaged or of a later version; run `epochal trust renew` again");
            }
            return new Renewal(
                    Bytes.fromHex(fields.group(1)),
                    Bytes.fromHex(fields.group(2)),
                    Long.parseLong(fields.group(3)),
                    Bytes.fromHex(fields.group(4)));
        }
    }

    private final Path trustFile;
    private final Path recordFile;
    /** The renewal that was there before the program took its trust, or null. */
    private final Renewal atStart;
    /** It still counts if its record is deleted. */
    private Renewal lastFound;

    private String lastText;
    /** Trust only moves forward, so a match outlasts the checkpoint that showed it. */
    private volatile Renewal matched;

    /** Creates one. That must come before the trust file is loaded. */
    public Fence(Path trustFile) {
        this.trustFile = trustFile;
        recordFile = trustFile.toAbsolutePath().resolveSibling(trustFile.getFileName() + ".renewal");
        Renewal found = null;
        try {
            found = read();
        } catch (OutcomeUnknownException e) {
            // It fails each check, and counts as new once it can be read.
        }
        atStart = found;
    }

    Path trustFile() {
        return trustFile;
    }

    /**
     * Throws if the light client cannot match the latest renewal, and is empty if it is still behind that. Otherwise an
     * answer counts if it was verified under the checkpoint of the epoch returned, or a later one.
     */
    OptionalLong check(LightClient trust) {
        if (trust.hasChangedHistory()) {
            throw renewed();
        }
        Renewal renewal = read();
        if (renewal == null) {
            return OptionalLong.of(0);
        }
        if (!renewal.equals(matched)) {
            boolean isOld = renewal.equals(atStart);
            if (isOld && !renewal.network.equals(trust.pinned().network())) {
                return OptionalLong.of(0);
            } else if (trust.latest().epoch() < renewal.epoch) {
                return OptionalLong.empty();
            } else if (!trust.digestOf(renewal.epoch)
                    .map(renewal.digest::equals)
                    .orElse(isOld)) {
                throw renewed();
            }
            matched = renewal;
        }
        return OptionalLong.of(renewal.epoch);
    }

    static VerificationException renewed() {
        return new VerificationException(
                Reason.RENEWED,
                "trust has been renewed to a checkpoint that this program does not hold, so restart it;"
                        + " if a restart does not help, run `epochal trust renew` again");
    }

    private synchronized Renewal read() {
        try {
            String text = Files.readString(recordFile, StandardCharsets.ISO_8859_1);
            if (!text.equals(lastText)) {
                lastFound = Renewal.parse(text);
                lastText = text;
            }
        } catch (NoSuchFileException e) {
            // There has been no renewal since the last that was found.
        } catch (IOException e) {
            throw new OutcomeUnknownException("cannot read " + recordFile + ": " + e);
        }
        return lastFound;
    }
}
