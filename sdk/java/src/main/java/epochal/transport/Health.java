package epochal.transport;

import java.util.concurrent.atomic.AtomicLong;

/** Whether others are preferred to one validator for now, which Envoy calls outlier ejection. */
final class Health {
    /** It is false for the endpoint of a member that no longer has a seat, which gets no calls. */
    volatile boolean isInUse = true;
    /** Whether the client has the endpoint from the directory. */
    volatile boolean isListed;

    private final AtomicLong ejectedUntil = new AtomicLong();

    void eject(long now, long millis) {
        ejectedUntil.accumulateAndGet(now + millis, Math::max);
    }

    boolean isEjected(long now) {
        return now < ejectedUntil.get();
    }
}
