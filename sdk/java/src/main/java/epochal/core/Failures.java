package epochal.core;

import epochal.CalledOffException;
import epochal.DeclinedException;
import epochal.KeyReusedException;
import epochal.KeyUnusableException;
import epochal.MalformedException;
import epochal.OutcomeUnknownException;
import epochal.Receipt;
import epochal.SealException;
import epochal.SequenceTakenException;
import epochal.VerificationException;
import epochal.VerificationException.Reason;
import epochal.ledger.Entry;
import epochal.ledger.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.NoSuchElementException;
import java.util.function.Supplier;

/** Turns the library's failures into the SDK's exceptions. */
public final class Failures {
    private static final int ENOENT = 2;
    private static final int EACCES = 13;

    /** The library's kinds of failure, in its order. */
    enum Kind {
        UNKNOWN,
        DECLINED,
        SEQUENCE_TAKEN,
        CALLED_OFF,
        KEY_REUSED,
        MALFORMED,
        KEY_UNUSABLE,
        SEAL,
        NO_ACCOUNT,
        DISK,
        INVALID,
        EXPIRED,
        CONFLICT,
        RENEWED,
        BEHIND,
        RETIRED,
        OVERRULED,
        DIVERGES,
        OTHER_HISTORY
    }

    private Failures() {}

    /** Runs something that uses files, and throws their failures as checked exceptions. */
    public static <T> T withFiles(Supplier<T> work) throws IOException {
        try {
            return work.get();
        } catch (UncheckedIOException e) {
            throw (IOException) e.getCause().fillInStackTrace();
        }
    }

    static RuntimeException of(Answer failure) {
        String message = failure.read(String.class);
        Kind kind = failure.read(Kind.class);
        return switch (kind) {
            case UNKNOWN -> new OutcomeUnknownException(message, null);
            case DECLINED -> new DeclinedException(failure.read(String.class), message);
            case SEQUENCE_TAKEN -> new SequenceTakenException(new Receipt(failure.read(Entry.class)));
            case CALLED_OFF -> new CalledOffException(new Receipt(failure.read(Entry.class)));
            case KEY_REUSED -> new KeyReusedException(failure.read(Request.class));
            case MALFORMED -> new MalformedException(message);
            case KEY_UNUSABLE -> new KeyUnusableException(message);
            case SEAL -> new SealException(message);
            case NO_ACCOUNT -> new NoSuchElementException(message);
            case DISK -> new UncheckedIOException(message, ofDisk(failure.u32(), message));
            case OTHER_HISTORY -> new VerificationException(Reason.OVERRULED, message);
            case INVALID, EXPIRED, CONFLICT, RENEWED, BEHIND, RETIRED, OVERRULED, DIVERGES ->
                new VerificationException(Reason.valueOf(kind.name()), message);
        };
    }

    private static IOException ofDisk(int number, String message) {
        return switch (number) {
            case ENOENT -> new NoSuchFileException(null, null, message);
            case EACCES -> new AccessDeniedException(null, null, message);
            default -> new IOException(message);
        };
    }
}
