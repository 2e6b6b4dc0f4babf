package epochal;

import epochal.codec.Bytes;
import epochal.ledger.Details;
import epochal.ledger.Operation;
import epochal.ledger.Request;
import epochal.transport.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Whether a request is what a caller asks for under its key. No two seals are alike, and a sender may be unable to open
 * its own. So the digest of each sealed text is kept in a file beside the request's.
 */
enum Likeness {
    SAME,
    OTHER,
    /** All is the same but the sealed texts, which cannot be compared. */
    UNSURE;

    private static final Details NONE = new Details(Optional.empty(), Optional.empty());

    static Likeness of(Request request, Operation operation, Path digests) throws IOException {
        Details had = request.details().orElse(NONE);
        Details asked = detailsOf(operation);
        if (!request.operation().equals(operation.bare())
                || !had.reason().equals(asked.reason())
                || sealedBytes(had) != sealedBytes(asked)) {
            return OTHER;
        }
        if (had.equals(asked)) {
            return SAME;
        }
        String commitment = had.sealed().orElseThrow().commitment().toString();
        Bytes digest = Sealer.TEXT_DIGESTS.get(asked.sealed().orElseThrow().commitment());
        return CheckedLines.sound(read(digests))
                .filter(words -> digest != null && words[0].equals(commitment))
                .map(words -> words[1].equals(digest.toString()) ? SAME : OTHER)
                .findFirst()
                .orElse(UNSURE);
    }

    /** Call it before the request is stored. Earlier lines stay, since a crash may leave the earlier request in place. */
    static void keepDigest(Operation operation, Path digests) throws IOException {
        Optional<Bytes> commitment = detailsOf(operation).sealed().map(Details.Sealed::commitment);
        if (commitment.isPresent()) {
            Bytes digest = Sealer.TEXT_DIGESTS.get(commitment.get());
            String line = digest == null ? "" : CheckedLines.of(commitment.get() + " " + digest);
            DurableFiles.replace(
                    digests,
                    Bytes.of(read(digests), line.getBytes(StandardCharsets.US_ASCII))
                            .toArray());
        }
    }

    private static Details detailsOf(Operation operation) {
        return operation instanceof Operation.Detailed detailed ? detailed.details() : NONE;
    }

    private static int sealedBytes(Details details) {
        return details.sealed().map(seal -> seal.ciphertext().size()).orElse(0);
    }

    private static byte[] read(Path file) throws IOException {
        return Files.notExists(file) ? new byte[0] : Files.readAllBytes(file);
    }
}
