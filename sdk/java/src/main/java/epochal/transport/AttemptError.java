package epochal.transport;

import epochal.MalformedException;
import epochal.VerificationException;
import epochal.v1.Epochal.Problem;
import io.grpc.Metadata;
import io.grpc.Status;
import java.security.cert.CertificateException;
import java.util.Random;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Why one attempt at one validator failed. It proves nothing, and another attempt may do better. */
final class AttemptError extends RuntimeException {
    private static final Set<String> HOPELESS = Set.of("MALFORMED", "BAD_SIGNATURE", "FORBIDDEN");
    private static final Set<String> OF_ONE_VALIDATOR =
            Set.of("UNAUTHENTICATED", "CERTIFICATE_REJECTED", "WRONG_SCHEME", "NO_STATEMENTS");
    private static final Metadata.Key<String> NEEDS_TLS =
            Metadata.Key.of("epochal-needs-tls", Metadata.ASCII_STRING_MARSHALLER);
    private static final Set<String> NOT_YET_KNOWN = Set.of("UNKNOWN_SENDER", "WRONG_KEY", "NOT_FOUND");
    private static final Set<String> UNAVAILABLE = Set.of("BUSY", "NO_QUORUM", "CATCHING_UP");
    private static final String UNCONFIRMED =
            "too few of the endpoints are up and have caught up to rule out retired keys: ";

    /** The code of the problem that the validator named, or empty if it named none. */
    final String code;
    /** For how long other validators should be preferred. */
    final long ejection;

    private final long position;
    private final long retryAfter;

    private AttemptError(String code, String message, long ejection, long position, long retryAfter) {
        super(message.substring(0, Math.min(message.length(), code.isEmpty() ? 2_000 : 500)), null, false, false);
        this.code = code;
        this.ejection = ejection;
        this.position = position;
        this.retryAfter = retryAfter;
    }

    /** The validator named a problem, as of that position. */
    static AttemptError of(Problem problem, long position) {
        String code = problem.getCode().name();
        long ejection = UNAVAILABLE.contains(code) ? Limits.EJECT_DOWN : 0;
        long retryAfter = Integer.toUnsignedLong(problem.getRetryAfterMs());
        return new AttemptError(code, code + ": " + problem.getMessage(), ejection, position, retryAfter);
    }

    /** The call failed, or its answer did not verify. */
    static AttemptError of(Throwable error) {
        if (error instanceof AttemptError failure) {
            return failure;
        } else if (error instanceof VerificationException verdict) {
            return switch (verdict.reason()) {
                case INVALID, OVERRULED, DIVERGES -> unnamed(error.getMessage(), Limits.EJECT_BYZANTINE);
                // Honest validators cause the first two around a handover, and are not to blame for the others.
                case BEHIND, RETIRED, CONFLICT, EXPIRED, RENEWED -> unnamed(error.getMessage(), 0);
            };
        } else if (error instanceof MalformedException) {
            return unnamed(error.getMessage(), Limits.EJECT_BYZANTINE);
        } else if (Status.fromThrowable(error).getCode() == Status.Code.UNAUTHENTICATED) {
            Metadata trailers = Status.trailersFromThrowable(error);
            return trailers != null && trailers.containsKey(NEEDS_TLS)
                    ? rejected("WRONG_SCHEME", "this port needs TLS, so write https://")
                    : rejected("UNAUTHENTICATED", "the token is missing, wrong or expired");
        }
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException || cause instanceof SSLPeerUnverifiedException) {
                return rejected("CERTIFICATE_REJECTED", "its certificate is not accepted: " + cause.getMessage());
            }
        }
        return unnamed(error + (error.getCause() == null ? "" : ", " + error.getCause()), Limits.EJECT_DOWN);
    }

    private static AttemptError rejected(String code, String message) {
        return new AttemptError(code, message, Limits.EJECT_DOWN, 0, 0);
    }

    static AttemptError unnamed(String message, long ejection) {
        return new AttemptError("", message, ejection, 0, 0);
    }

    /** The answer verifies, but too few endpoints vouch that its epoch has not closed. */
    static AttemptError unconfirmed(String why) {
        return unnamed(UNCONFIRMED + why, 0);
    }

    /** Returns whether a call reports this in place of an earlier reason. That too few vouch says more than who is down or behind. */
    boolean replaces(String reason) {
        return getMessage().startsWith(UNCONFIRMED) || !reason.contains(UNCONFIRMED);
    }

    /** Returns whether this validator will never take the call. One that is behind may not yet know a sender. */
    boolean declines(long seen) {
        return HOPELESS.contains(code) || isOfOneValidator() || (NOT_YET_KNOWN.contains(code) && position >= seen);
    }

    /** Returns whether it comes of one validator's settings, so that however many say it, another may not. */
    boolean isOfOneValidator() {
        return OF_ONE_VALIDATOR.contains(code);
    }

    /** Returns the delay after the nth failed attempt, from 1: exponential back-off, with jitter. */
    long backoff(int nth, Random random) {
        long delay = Math.max(retryAfter, Limits.MIN_BACKOFF << Math.min(nth - 1, 8));
        delay = Math.min(delay, Limits.MAX_BACKOFF);
        return delay + random.nextLong(delay / 2 + 1);
    }
}
