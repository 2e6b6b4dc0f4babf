package epochal;

import static epochal.Localnet.PAYER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.codec.Bytes;
import epochal.core.Call;
import epochal.ledger.Operation;
import epochal.ledger.Request;
import epochal.ledger.Transfer;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What could go wrong between the JVM and the native library. */
@Timeout(300)
class NativeTest {
    @TempDir
    Path folder;

    @Test
    void aPanicFailsItsClientsCallsAndNoOthers() throws Exception {
        Localnet net = Localnet.get();
        try (Client other = net.connect();
                var mute = new Proxy(net.endpoints[0], response -> response).withoutSubmissions();
                Client doomed = net.through(mute.url).connect()) {
            Request request = other.signer(net.key, PAYER).transfer(Transfer.of(0, 1, 1));
            var pending = doomed.submitAsync(request);
            var error = assertThrows(OutcomeUnknownException.class, () -> doomed.call(Call.PANIC.with()));
            assertTrue(error.getMessage().contains("has a bug"), error.getMessage());
            assertUnknown(pending);
            assertThrows(OutcomeUnknownException.class, () -> doomed.balance(0));
            assertThrows(OutcomeUnknownException.class, () -> doomed.follow(1).findFirst());
            assertTrue(other.submit(request).isDone());
        }
    }

    @Test
    void aCloseEndsEveryCallAndLeavesNoThreadOrSocket() throws Exception {
        Localnet net = Localnet.get();
        net.connect().close();
        long[] before = {ownThreads(), count("/proc/self/fd")};
        var closed = new ArrayList<Client>();
        for (int round = 0; round < 40; round++) {
            Client client = net.through(net.endpoints).connect();
            // So the collector closes nothing.
            closed.add(client);
            long read = client.balance(0).position();
            var follower = inThread(() -> client.follow(1L << 40).findFirst());
            client.close();
            client.close();
            assertInstanceOf(
                    OutcomeUnknownException.class,
                    assertThrows(ExecutionException.class, follower::get).getCause());
            assertThrows(OutcomeUnknownException.class, () -> client.balance(0));
            assertTrue(client.seen() >= read);
        }
        assertTrue(ownThreads() < before[0] + closed.size() / 2, "threads are left");
        assertTrue(count("/proc/self/fd") < before[1] + closed.size() / 2, "descriptors are left");
    }

    @Test
    void anInterruptEndsAWaitAndACancelledFutureStillPays() throws Exception {
        Localnet net = Localnet.get();
        try (Client client = net.connect()) {
            Thread.currentThread().interrupt();
            assertThrows(
                    OutcomeUnknownException.class, () -> client.follow(1L << 40).findFirst());
            assertTrue(Thread.interrupted());
            Request request = client.signer(net.key, PAYER).transfer(Transfer.of(0, 1, 1));
            client.submitAsync(request).cancel(true);
            while (client.receipt(PAYER, request.sequence()).isEmpty()) {
                Thread.sleep(100);
            }
        }
    }

    @Test
    void aContinuationMayBlockAndCallTheClient() throws Exception {
        Localnet net = Localnet.get();
        try (Client client = net.connect()) {
            Signer signer = client.signer(net.key, PAYER);
            var second = new CompletableFuture<CompletableFuture<Receipt>>();
            var first = client.submitAsync(signer.transfer(Transfer.of(0, 1, 1)))
                    .thenApply(paid ->
                            second.join().join().isDone() && client.balance(1).position() >= paid.position());
            second.complete(client.submitAsync(signer.transfer(Transfer.of(0, 1, 1))));
            assertTrue(first.join());
        }
    }

    @Test
    void anOutboxSignsWithAKeyThatCallsTheClientAndOutlivesItsFailures() throws Exception {
        Localnet net = Localnet.get();
        try (Client client = net.connect()) {
            var calls = new AtomicInteger();
            Outbox outbox = client.outbox(
                    folder,
                    external(net.key, message -> {
                        client.balance(0);
                        return switch (calls.incrementAndGet()) {
                            case 1 -> throw new StackOverflowError("the service is down");
                            case 2 -> null;
                            case 3 -> new byte[64];
                            default -> net.key.sign(message);
                        };
                    }),
                    PAYER);
            String key = UUID.randomUUID().toString();
            for (String why : List.of("the service is down", "NullPointer", "does not verify")) {
                var error = assertThrows(OutcomeUnknownException.class, () -> outbox.transfer(key, 0, 1, 1));
                assertTrue(error.getMessage().contains(why), error.getMessage());
            }
            assertEquals(
                    outbox.transfer(key, 0, 1, 1),
                    client.outbox(folder, net.key, PAYER).transfer(key, 0, 1, 1));
            assertEquals(0, client.keys.size());
        }
    }

    /** S5005. Cutting a text makes such keys, and UTF-8 would give them all the same bytes. */
    @Test
    void keysWithHalfACharacterDoNotCountAsOne() throws Exception {
        Localnet net = Localnet.get();
        try (Client client = net.connect()) {
            Outbox outbox = client.outbox(folder, net.key, PAYER);
            String whole = UUID.randomUUID() + Character.toString(0x20BB7);
            String cut = whole.substring(0, whole.length() - 1);
            assertThrows(OutcomeUnknownException.class, () -> outbox.transfer(cut, 0, 1, 1));
            assertTrue(outbox.transfer(whole, 0, 1, 1).isDone());
        }
    }

    /** Each loader has its own copy of the library, and an ordinary record lock would let both into the outbox. */
    @Test
    void twoClassLoadersPayAndKeepEachOtherOutOfAnOutbox() throws Exception {
        Localnet net = Localnet.get();
        URL[] classes = Stream.of(Client.class, Guest.class)
                .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
                .toArray(URL[]::new);
        var signing = new CompletableFuture<Void>();
        var signed = new CompletableFuture<Void>();
        try (Client client = net.connect();
                var loader = new URLClassLoader(classes, ClassLoader.getPlatformClassLoader())) {
            var guest = loader.loadClass(Guest.class.getName())
                    .getMethod("pay", String[].class, String.class, Path.class, Path.class, int.class);
            Callable<Object> patient =
                    () -> guest.invoke(null, net.endpoints, net.digest, net.file("client.key"), folder, 120);
            assertEquals("paid", patient.call());
            SigningKey slow = external(net.key, message -> {
                signing.complete(null);
                signed.join();
                return net.key.sign(message);
            });
            var own = inThread(() ->
                    client.outbox(folder, slow, PAYER).submit(UUID.randomUUID().toString(), new Operation.Void()));
            signing.join();
            String said = (String) guest.invoke(null, net.endpoints, net.digest, net.file("client.key"), folder, 5);
            signed.complete(null);
            assertTrue(said.contains("holds its lock"), said);
            assertEquals(List.of(true, "paid"), List.of(own.get().isDone(), patient.call()));
        } finally {
            signed.complete(null);
        }
    }

    /** What another class loader runs. */
    public static final class Guest {
        public static String pay(String[] endpoints, String digest, Path key, Path outbox, int seconds)
                throws IOException {
            try (Client client = Client.builder()
                    .endpoints(endpoints)
                    .digest(digest)
                    .timeout(Duration.ofSeconds(seconds))
                    .connect()) {
                client.outbox(outbox, SecretKey.read(key), epochal.ledger.Sender.client(0))
                        .transfer(UUID.randomUUID().toString(), 0, 1, 1);
                return "paid";
            } catch (OutcomeUnknownException e) {
                return e.getMessage();
            }
        }

        /** Uses the library twice, since an error in a class's initialiser would say why only once. */
        public static void main(String[] given) {
            for (int attempt = 0; attempt < 2; attempt++) {
                try {
                    System.out.println(Outbox.referenceOf("rent"));
                } catch (UnsatisfiedLinkError e) {
                    System.out.println(e.getMessage());
                }
            }
        }
    }

    @Test
    void theLibraryIsLoadedFromAnyUsableFolderAndLeavesNoFile() throws Exception {
        Path temporary = Files.createDirectory(folder.resolve("tmp"));
        Path home = Files.createDirectory(folder.resolve("home"));
        String works = Outbox.referenceOf("rent").toString();
        assertEquals(works, load("-Djava.io.tmpdir=" + temporary));
        assertEquals(works, load("-Djava.io.tmpdir=missing", "-Duser.home=" + home));
        assertEquals(works, load("-Depochal.tmpdir=home"));
        assertEquals(
                works, load("-Depochal.tmpdir=missing", "-Depochal.library=" + System.getenv("EPOCHAL_JAVA_LIBRARY")));
        assertEquals(0, count(temporary.toString()) + count(home.toString()));
        assertFalse(Files.exists(folder.resolve("missing")));
    }

    @Test
    void aLibraryThatCannotBeLoadedSaysWhatToDo() throws Exception {
        assertTrue(load("-Depochal.tmpdir=missing").contains("not mounted noexec"));
        assertTrue(load("-Depochal.library=missing").contains("epochal.library names"));
        assertTrue(load("-Dos.arch=riscv64").contains("no native library for linux-riscv64; build one"));
    }

    private String load(String... options) throws Exception {
        var words = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
        words.addAll(List.of(options));
        words.addAll(List.of("-cp", System.getProperty("java.class.path"), Guest.class.getName()));
        List<String> lines =
                Localnet.run(folder, words.toArray(String[]::new)).lines().toList();
        assertEquals(lines.get(0), lines.get(1));
        return lines.get(0);
    }

    private static SigningKey external(SecretKey key, UnaryOperator<byte[]> sign) {
        return new SigningKey() {
            @Override
            public Bytes publicKey() {
                return key.publicKey();
            }

            @Override
            public byte[] sign(byte[] message) {
                return sign.apply(message);
            }
        };
    }

    private static <T> FutureTask<T> inThread(Callable<T> work) {
        var task = new FutureTask<>(work);
        new Thread(task).start();
        return task;
    }

    private static void assertUnknown(CompletableFuture<Receipt> future) {
        assertInstanceOf(
                OutcomeUnknownException.class,
                assertThrows(CompletionException.class, future::join).getCause());
    }

    /** The JVM starts threads of its own as it likes. */
    private static long ownThreads() throws IOException {
        try (var threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.filter(thread -> {
                        try {
                            return Files.readString(thread.resolve("comm")).startsWith("epochal");
                        } catch (IOException ended) {
                            return false;
                        }
                    })
                    .count();
        }
    }

    private static long count(String directory) throws IOException {
        try (var files = Files.list(Path.of(directory))) {
            return files.count();
        }
    }
}
