package epochal.transport;

import static epochal.VerificationException.verifyThat;

import com.google.protobuf.ByteString;
import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.trust.CertifiedCheckpoint;
import epochal.trust.Checkpoint;
import epochal.trust.DirectoryPage;
import epochal.trust.LedgerHead;
import epochal.trust.RangeProof;
import epochal.trust.RecordsProof;
import epochal.trust.Responses;
import epochal.v1.Epochal.BalanceBatch;
import epochal.v1.Epochal.CheckpointsResponse;
import epochal.v1.Epochal.DirectoryResponse;
import epochal.v1.Epochal.GetBalanceBatch;
import epochal.v1.Epochal.GetCheckpointsRequest;
import epochal.v1.Epochal.GetDirectoryRequest;
import epochal.v1.Epochal.GetLogRequest;
import epochal.v1.Epochal.GetRecordsRequest;
import epochal.v1.Epochal.Problem;
import epochal.v1.Epochal.RecordsResponse;
import epochal.v1.LedgerGrpc;
import epochal.v1.LedgerGrpc.LedgerBlockingStub;
import epochal.v1.LedgerGrpc.LedgerStub;
import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The connection to one validator. Nothing that it says is believed here. */
public final class Endpoint implements AutoCloseable {
    private static final long ANCESTOR_STRIDE = 128;

    /** A page of checkpoints, and the epoch that the validator says it is in. */
    record Checkpoints(List<CertifiedCheckpoint> page, long epoch, boolean isCaughtUp, String owner) {}

    final Health health = new Health();
    /** When the last poll began in which it had caught up. */
    volatile long caughtUpAt;
    /** Its token, if a credential signed that. */
    final Optional<String> signedToken;

    private final URI address;
    private final ManagedChannel channel;
    /** When the connection that is being made is given up. */
    private final AtomicLong readyBy = new AtomicLong(Long.MAX_VALUE);

    /** Prepares a connection to an {@code http} or {@code https} address. The token and the PEM may be null. */
    public Endpoint(URI address, String token, String certificates) throws IOException {
        this.address = address;
        signedToken = Optional.ofNullable(token).filter(text -> text.startsWith("epochal-token-"));
        ChannelCredentials credentials = InsecureChannelCredentials.create();
        if (address.getScheme().equals("https")) {
            var tls = TlsChannelCredentials.newBuilder();
            String authority = address.getAuthority();
            if (address.getHost() == null) {
                tls.trustManager(new OddNameTrust(authority.substring(0, authority.indexOf(':')), certificates));
            } else if (certificates != null) {
                tls.trustManager(new ByteArrayInputStream(certificates.getBytes(StandardCharsets.ISO_8859_1)));
            }
            credentials = tls.build();
        }
        var headers = new Metadata();
        if (token != null) {
            headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
        }
        ManagedChannelBuilder<?> builder = address.getHost() == null
                ? OddNames.channelTo(address.getAuthority(), credentials)
                : Grpc.newChannelBuilderForAddress(address.getHost(), address.getPort(), credentials);
        channel = builder.intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .maxInboundMessageSize(Limits.MAX_RESPONSE_BYTES)
                .disableServiceConfigLookUp()
                .keepAliveTime(Limits.KEEP_ALIVE, TimeUnit.MILLISECONDS)
                .keepAliveTimeout(Limits.KEEP_ALIVE, TimeUnit.MILLISECONDS)
                .disableRetry()
                .build();
    }

    /** Ends the attempt if a response has a problem. The position is the response's. */
    public static void checkProblem(Problem problem, long position) {
        if (!problem.equals(Problem.getDefaultInstance())) {
            throw AttemptError.of(problem, position);
        }
    }

    /** Returns a stub for one unary call. */
    public LedgerBlockingStub unary() {
        return unary(Limits.CALL_TIMEOUT);
    }

    LedgerStub streaming() {
        hastenConnection();
        return LedgerGrpc.newStub(channel).withMaxInboundMessageSize(Limits.MAX_BATCH_RESPONSE_BYTES);
    }

    /** Sends one batch of reads on a stream of its own, and has each response taken until the stream ends. */
    public void balances(GetBalanceBatch batch, Consumer<BalanceBatch> take) {
        ClientCalls.blockingServerStreamingCall(
                        channel, LedgerGrpc.getBalanceBatchesMethod(), unary().getCallOptions(), batch)
                .forEachRemaining(take);
    }

    Checkpoints checkpoints(long fromEpoch) {
        CheckpointsResponse response = unary(Limits.POLL_TIMEOUT)
                .getCheckpoints(GetCheckpointsRequest.newBuilder()
                        .setFromEpoch(fromEpoch)
                        .build());
        checkProblem(response.getProblem(), response.getPosition());
        var page = new ArrayList<CertifiedCheckpoint>();
        for (ByteString bytes : response.getCheckpointsList()) {
            var certified = Borsh.decode(CertifiedCheckpoint.class, bytes.toByteArray());
            verifyThat(
                    certified.checkpoint().epoch() == fromEpoch + page.size(),
                    "the checkpoints are not those asked for");
            page.add(certified);
        }
        return new Checkpoints(page, response.getEpoch(), response.getCaughtUp(), response.getOwner());
    }

    /** Returns the checkpoint that is a stride before a trusted one, or else genesis. Their digests link the two. */
    public Checkpoint ancestorOf(Checkpoint trusted) {
        long start = Math.max(trusted.epoch() - ANCESTOR_STRIDE, 0);
        var chain = new ArrayList<CertifiedCheckpoint>();
        while (start + chain.size() < trusted.epoch()) {
            verifyThat(chain.addAll(checkpoints(start + chain.size()).page()), "it withholds a checkpoint");
        }
        Checkpoint child = trusted;
        while (child.epoch() > start) {
            Checkpoint parent = chain.get((int) (child.epoch() - start - 1)).checkpoint();
            verifyThat(
                    child.previous().equals(parent.digest()) || child.recoversFrom(parent),
                    "its checkpoints do not lead to the trusted one");
            child = parent;
        }
        return child;
    }

    /** Returns a page of the directory, which is not verified yet. */
    public DirectoryPage directory(int fromMember, long minPosition) {
        var call = GetDirectoryRequest.newBuilder()
                .setFromMember(fromMember)
                .setMinPosition(minPosition)
                .build();
        DirectoryResponse response = unary(Limits.POLL_TIMEOUT).getDirectory(call);
        checkProblem(response.getProblem(), response.getPosition());
        return Borsh.decode(DirectoryPage.class, response.getPage().toByteArray());
    }

    /** Returns the first leaf of the state, unverified. */
    RecordsProof firstLeaf() {
        var call =
                GetRecordsRequest.newBuilder().setCount(RecordsProof.FIRST_LEAF).build();
        RecordsResponse response = unary(Limits.POLL_TIMEOUT).getRecords(call);
        checkProblem(response.getProblem(), response.getPosition());
        return Borsh.decode(RecordsProof.class, response.getRecords().toByteArray());
    }

    /** Throws unless the head's log is the beginning of this validator's, which is true even if it missed a close. */
    void checkHoldsLog(LedgerHead head) {
        var call =
                GetLogRequest.newBuilder().setFrom(head.position()).setLimit(1).build();
        byte[] bytes = unary(Limits.POLL_TIMEOUT).getLog(call).getPage().toByteArray();
        var page = Borsh.decode(Responses.LogPage.class, bytes);
        new RangeProof(page.proof().before(), List.of()).verify(page.entries().subList(0, 1), head);
    }

    /** Returns whether it is called without TLS. */
    boolean isPlain() {
        return address.getScheme().equals("http");
    }

    /** Finds the checkpoint with that digest. The digest is what is trusted, so any validator may supply it. */
    public Checkpoint find(Bytes digest) {
        Optional<CertifiedCheckpoint> found = Discovery.search(
                epoch -> {
                    Checkpoints checkpoints = checkpoints(epoch);
                    return new Discovery.Page<>(checkpoints.page, checkpoints.epoch);
                },
                certified -> certified.checkpoint().digest().equals(digest));
        if (found.isPresent()) {
            return found.get().checkpoint();
        }
        var problem = Problem.newBuilder()
                .setCode(Problem.Code.NOT_FOUND)
                .setMessage("no checkpoint has the digest " + digest);
        throw AttemptError.of(problem.build(), 0);
    }

    /**
     * Our own back-off decides when to try again, since gRPC's would grow to two minutes. Nor has gRPC a deadline for
     * HTTP/2's handshake, so a connection that does not get ready is given up here.
     */
    private void hastenConnection() {
        long now = Scheduling.now();
        if (channel.getState(false) == ConnectivityState.READY) {
            readyBy.set(Long.MAX_VALUE);
            return;
        }
        long due = readyBy.accumulateAndGet(now + Limits.CONNECT_TIMEOUT, Math::min);
        if (now >= due && readyBy.compareAndSet(due, now + Limits.CONNECT_TIMEOUT)) {
            channel.enterIdle();
        }
        channel.resetConnectBackoff();
    }

    private LedgerBlockingStub unary(long timeout) {
        hastenConnection();
        return LedgerGrpc.newBlockingStub(channel).withDeadlineAfter(timeout, TimeUnit.MILLISECONDS);
    }

    String audience() {
        return address.getAuthority();
    }

    /** Returns whether it has been closed. */
    public boolean isClosed() {
        return channel.isShutdown();
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }

    @Override
    public String toString() {
        return address.toString();
    }
}
