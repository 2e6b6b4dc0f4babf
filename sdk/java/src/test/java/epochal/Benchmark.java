package epochal;

import epochal.ledger.Operation;
import epochal.ledger.Outcome;
import epochal.ledger.Transfer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Times the SDK against a new localnet, whose profile is its argument. It prints each call's rate, and this process's
 * processor time for each item. It checks every answer. The README has the command.
 */
public final class Benchmark {
    private final Client client;
    private final Signer signer;
    private final long start;
    private final long payee;
    private int paid;

    private Benchmark(Client client, Signer signer) {
        this.client = client;
        this.signer = signer;
        Receipt opened = client.submit(signer.sign(new Operation.OpenAccount("EUR")));
        start = opened.position();
        payee = ((Outcome.Created) opened.outcome()).number();
    }

    /** The first rounds also pay for compiling. */
    public static void main(String[] arguments) throws Exception {
        Profile profile = Profile.read(Path.of(arguments[0]));
        try (Client client = profile.builder().connect()) {
            var benchmark = new Benchmark(client, client.signer(profile.openKey(null), profile.sender()));
            for (int count : new int[] {100, 10_000, 20_000}) {
                benchmark.pay(count);
                benchmark.payInTurn(1, Math.min(count, 300));
                benchmark.payInTurn(32, Math.min(count, 5000));
                benchmark.readHistory();
                benchmark.readBalances();
            }
        }
    }

    private void pay(int count) {
        time(
                count + " transfers at once",
                count,
                () -> Stream.generate(
                                () -> client.submitAsync(signer.transfer(Transfer.of(anyAccount() % 10, payee, 1))))
                        .limit(count)
                        .toList()
                        .forEach(receipt -> check(receipt.join().isDone())));
        paid += count;
    }

    /** Each thread waits for one receipt before it signs again. */
    private void payInTurn(int threads, int count) {
        var left = new AtomicInteger(count);
        Runnable payer = () -> {
            while (left.getAndDecrement() > 0) {
                check(client.submit(signer.transfer(Transfer.of(anyAccount() % 10, payee, 1)))
                        .isDone());
            }
        };
        time("transfers, " + threads + " at once", count, () -> runOn(threads, payer));
        paid += count;
    }

    private static void runOn(int threads, Runnable work) {
        Stream.generate(() -> CompletableFuture.runAsync(work, task -> new Thread(task).start()))
                .limit(threads)
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void readHistory() {
        time(
                "a proved statement of " + paid + " lines",
                paid,
                () -> check(
                        client.statement(payee, Statement.Mark.START).lines().size() == paid));
        time("a feed of " + paid + " payments", paid, () -> {
            long next = start + 1;
            long found = 0;
            while (found < paid) {
                Feed page = client.feed(0, next);
                found += page.items().stream()
                        .filter(item -> item.account() == payee)
                        .count();
                next = page.next();
            }
        });
        time(
                "a log of " + paid + " entries",
                paid,
                () -> check(client.follow(start).limit(paid).toList().size() == paid));
    }

    private void readBalances() {
        for (int threads : new int[] {1, 64, 512}) {
            var left = new AtomicInteger(threads == 1 ? 2000 : 50_000);
            Runnable reader = () -> {
                while (left.getAndDecrement() > 0) {
                    long account = anyAccount();
                    check(account, client.balance(account));
                }
            };
            time("balances, " + threads + " at once", left.get(), () -> runOn(threads, reader));
        }
        List<Long> accounts =
                Stream.generate(Benchmark::anyAccount).limit(50_000).toList();
        time("balances, in one call", accounts.size(), () -> {
            var readings = client.balances(accounts).iterator();
            accounts.forEach(account -> check(account, readings.next()));
        });
    }

    /** A few accounts are far busier than the rest. That one does not exist takes a proof too. */
    private static long anyAccount() {
        return (long) Math.pow(1 - ThreadLocalRandom.current().nextDouble(), -2) % 1_000_000;
    }

    private void check(long account, VerifiedBalance reading) {
        check(reading.account().isPresent() == account <= payee);
    }

    private static void check(boolean isRight) {
        if (!isRight) {
            throw new AssertionError("an answer is wrong");
        }
    }

    private static void time(String name, int count, Runnable work) {
        long began = System.nanoTime();
        long used = processorNanos();
        work.run();
        double rate = count * 1e9 / (System.nanoTime() - began);
        System.out.printf("%-40s%,9.0f a second%,9.0f us each%n", name, rate, (processorNanos() - used) / 1e3 / count);
    }

    private static long processorNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
