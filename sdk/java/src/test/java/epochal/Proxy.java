package epochal;

import epochal.v1.Epochal.BalanceBatch;
import epochal.v1.Epochal.GetAccountsRequest;
import epochal.v1.Epochal.GetFeedRequest;
import epochal.v1.Epochal.GetLogRequest;
import epochal.v1.Epochal.GetStatementRequest;
import epochal.v1.LedgerGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** A Byzantine validator: it passes every call on to a real one, and changes the responses as it likes. */
final class Proxy implements AutoCloseable {
    final String url;

    private final ManagedChannel upstream;
    private final UnaryOperator<Object> lie;
    private final Server server;
    private volatile boolean dropsSubmissions;
    private volatile boolean shortensPages;
    private volatile long pageDelay;

    Proxy(String validator, UnaryOperator<Object> lie) throws IOException {
        this.upstream = Grpc.newChannelBuilder(
                        URI.create(validator).getAuthority(), InsecureChannelCredentials.create())
                .build();
        this.lie = lie;
        var service = ServerServiceDefinition.builder(LedgerGrpc.SERVICE_NAME);
        LedgerGrpc.getServiceDescriptor().getMethods().forEach(method -> forward(service, method));
        server = Loopback.serve(service.build());
        url = Loopback.url(server);
    }

    /** Makes it drop every submission unread. */
    Proxy withoutSubmissions() {
        dropsSubmissions = true;
        return this;
    }

    /** Makes it ask for one entry of the log, a feed, a statement or a list of accounts at a time. */
    Proxy withPagesOfOne() {
        shortensPages = true;
        return this;
    }

    /** Makes it take nearly as long over each of those pages as an honest validator may. */
    Proxy withSlowPages() {
        pageDelay = 4_000;
        return this;
    }

    /** The tests forge pages in which each entry has its own proof, so it asks only for those, as an earlier release serves. */
    private static Object withOwnProofs(Object call) {
        if (call instanceof GetFeedRequest feed) {
            return feed.toBuilder().clearSharesProof().build();
        }
        return call instanceof GetStatementRequest statement
                ? statement.toBuilder().clearSharesProof().build()
                : call;
    }

    /** Returns the call to pass on. */
    private Object alter(Object call) {
        Object shortened = call;
        if (call instanceof GetFeedRequest feed) {
            shortened = feed.toBuilder().setLimit(1).build();
        } else if (call instanceof GetStatementRequest statement) {
            shortened = statement.toBuilder().setLimit(1).build();
        } else if (call instanceof GetLogRequest log) {
            shortened = log.toBuilder().setLimit(1).build();
        } else if (call instanceof GetAccountsRequest accounts) {
            shortened = accounts.toBuilder().setLimit(1).build();
        }
        if (shortened != call) {
            pause(pageDelay);
        }
        return shortensPages ? shortened : call;
    }

    static void pause(long millis) {
        new CompletableFuture<Void>()
                .completeOnTimeout(null, millis, TimeUnit.MILLISECONDS)
                .join();
    }

    private <Q, A> void forward(ServerServiceDefinition.Builder service, MethodDescriptor<Q, A> method) {
        service.addMethod(method, (incoming, headers) -> {
            if (dropsSubmissions && method.getBareMethodName().startsWith("Submit")) {
                return new ServerCall.Listener<Q>() {};
            }
            ClientCall<Q, A> outgoing = upstream.newCall(method, CallOptions.DEFAULT);
            incoming.sendHeaders(new Metadata());
            outgoing.start(
                    new ClientCall.Listener<A>() {
                        @Override
                        @SuppressWarnings("unchecked")
                        public void onMessage(A response) {
                            incoming.sendMessage((A) lie.apply(
                                    response instanceof BalanceBatch batch
                                            ? BalanceBatches.change(batch, lie)
                                            : response));
                        }

                        @Override
                        public void onClose(Status status, Metadata trailers) {
                            incoming.close(status, new Metadata());
                        }
                    },
                    new Metadata());
            incoming.request(Integer.MAX_VALUE);
            outgoing.request(Integer.MAX_VALUE);
            return new ServerCall.Listener<Q>() {
                @Override
                @SuppressWarnings("unchecked")
                public void onMessage(Q call) {
                    outgoing.sendMessage((Q) alter(withOwnProofs(call)));
                }

                @Override
                public void onHalfClose() {
                    outgoing.halfClose();
                }
            };
        });
    }

    @Override
    public void close() {
        server.shutdownNow();
        upstream.shutdownNow();
    }
}
