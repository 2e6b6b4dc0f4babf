package epochal.transport;

import epochal.trust.LedgerHead;
import io.grpc.StatusRuntimeException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Confirms a log while no poll succeeds, as in a halt, by asking a client's endpoints whether they hold it. Each ledger
 * head is asked about once, and an endpoint that could not be asked is left alone for a while. So the calls and
 * connections do not grow with the receipts.
 */
final class LogHolders {
    private final List<Endpoint> endpoints;
    private final Map<Endpoint, Long> leftUntil = new ConcurrentHashMap<>();
    /** Whether enough hold the log of each recent head. The oldest is first. */
    private final Map<LedgerHead, CompletableFuture<Boolean>> findings = new LinkedHashMap<>();

    LogHolders(List<Endpoint> endpoints) {
        this.endpoints = endpoints;
    }

    /** Returns whether enough hold the log that this head certifies. Its sender does, if it is one of them. */
    boolean areEnough(LedgerHead head, Endpoint sender) {
        int missing = Vouching.enoughOf(endpoints.size()) - (endpoints.contains(sender) ? 1 : 0);
        return missing == 0 || finding(head, sender, missing).join();
    }

    private synchronized CompletableFuture<Boolean> finding(LedgerHead head, Endpoint sender, int missing) {
        if (findings.size() > Limits.KEPT_FINDINGS) {
            findings.remove(findings.keySet().iterator().next());
        }
        return findings.computeIfAbsent(head, unused -> find(head, sender, missing));
    }

    private CompletableFuture<Boolean> find(LedgerHead head, Endpoint sender, int missing) {
        var found = new CompletableFuture<Boolean>();
        var holders = new AtomicInteger();
        Runnable count = () -> {
            if (holders.incrementAndGet() >= missing) {
                found.complete(true);
            }
        };
        var answers = endpoints.stream()
                .filter(each -> each != sender && leftUntil.getOrDefault(each, Long.MIN_VALUE) <= Scheduling.now())
                .map(each -> CompletableFuture.runAsync(() -> ask(each, head, count), Scheduling.WORKERS))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(answers).whenComplete((all, error) -> {
            if (found.complete(false)) {
                CompletableFuture.delayedExecutor(Limits.HOLDER_PAUSE, TimeUnit.MILLISECONDS)
                        .execute(() -> forget(head));
            }
        });
        return found;
    }

    private void ask(Endpoint endpoint, LedgerHead head, Runnable ifHeld) {
        try {
            endpoint.checkHoldsLog(head);
            ifHeld.run();
        } catch (StatusRuntimeException e) {
            leftUntil.put(endpoint, Scheduling.now() + Limits.HOLDER_PAUSE);
        }
    }

    private synchronized void forget(LedgerHead head) {
        findings.remove(head);
    }
}
