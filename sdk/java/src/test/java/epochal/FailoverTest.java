package epochal;

import static epochal.Localnet.PAYER;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.ledger.Transfer;
import epochal.v1.Epochal.Problem;
import epochal.v1.Epochal.ReceiptResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Neither a dead connection nor a minority of its endpoints stops a client. */
@Timeout(300)
class FailoverTest {
    private final Localnet net = Localnet.get();

    @Test
    void aMinorityOfManyEndpointsCannotDeclineACall() throws IOException {
        var no = ReceiptResponse.newBuilder()
                .setProblem(Problem.newBuilder().setCode(Problem.Code.MALFORMED))
                .build();
        var proxies = new ArrayList<Proxy>();
        for (int nth = 0; nth < 7; nth++) {
            boolean lies = nth < 3;
            proxies.add(new Proxy(
                    net.endpoints[nth % 4], answer -> lies && answer instanceof ReceiptResponse ? no : answer));
        }
        try (Client client = net.through(proxies.stream().map(each -> each.url).toArray(String[]::new))
                .connect()) {
            assertTrue(client.receipt(PAYER, 0).isPresent());
        } finally {
            proxies.forEach(Proxy::close);
        }
    }

    @Test
    void aConnectionThatAFirewallHasForgottenIsMadeAgain() throws IOException {
        try (var firewall = new Firewall(URI.create(net.endpoints[0]));
                Client client = net.through("http://127.0.0.1:" + firewall.server.getLocalPort())
                        .connect()) {
            Signer signer = client.signer(net.key, PAYER);
            firewall.restarts.incrementAndGet();
            assertTrue(client.submit(signer.transfer(Transfer.of(0, 1, 1))).isDone());
        }
    }

    /** Passes TCP to one node. After a restart, it drops in silence what comes on the connections that were open. */
    private static final class Firewall implements AutoCloseable {
        final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        final AtomicInteger restarts = new AtomicInteger();
        private final ExecutorService threads = Executors.newCachedThreadPool();

        Firewall(URI node) throws IOException {
            threads.submit(() -> {
                while (true) {
                    Socket near = server.accept();
                    var far = new Socket(node.getHost(), node.getPort());
                    threads.submit(() -> pass(near, far));
                    threads.submit(() -> pass(far, near));
                }
            });
        }

        private Void pass(Socket from, Socket to) throws IOException {
            int openedAfter = restarts.get();
            byte[] bytes = new byte[1 << 16];
            try (to) {
                var input = from.getInputStream();
                for (int count = input.read(bytes); count > 0; count = input.read(bytes)) {
                    if (openedAfter == restarts.get()) {
                        to.getOutputStream().write(bytes, 0, count);
                    }
                }
            }
            return null;
        }

        @Override
        public void close() throws IOException {
            server.close();
            threads.shutdown();
        }
    }
}
