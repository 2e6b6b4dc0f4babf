package epochal.transport;

import io.grpc.ChannelCredentials;
import io.grpc.EquivalentAddressGroup;
import io.grpc.Grpc;
import io.grpc.ManagedChannelBuilder;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reaches the names that the other SDKs take and that are no host to {@link URI}, and so to gRPC, such as one with an
 * underscore.
 */
final class OddNames extends NameResolverProvider {
    private static final String SCHEME = "epochal-name";

    static {
        NameResolverRegistry.getDefaultRegistry().register(new OddNames());
    }

    private OddNames() {}

    static ManagedChannelBuilder<?> channelTo(String hostAndPort, ChannelCredentials credentials) {
        return Grpc.newChannelBuilder(SCHEME + ":///" + hostAndPort, credentials);
    }

    @Override
    public NameResolver newNameResolver(URI target, NameResolver.Args unused) {
        if (!SCHEME.equals(target.getScheme())) {
            return null;
        }
        String[] parts = target.getPath().substring(1).split(":");
        return new NameResolver() {
            private Listener2 listener;

            @Override
            public String getServiceAuthority() {
                // It must be a host to URI too. The token and the certificate are checked against the true name.
                return "node.invalid";
            }

            @Override
            public void start(Listener2 listener) {
                this.listener = listener;
                refresh();
            }

            @Override
            public void refresh() {
                Scheduling.WORKERS.execute(() -> listener.onResult(ResolutionResult.newBuilder()
                        .setAddressesOrError(lookUp(parts[0], Integer.parseInt(parts[1])))
                        .build()));
            }

            @Override
            public void shutdown() {}
        };
    }

    private static StatusOr<List<EquivalentAddressGroup>> lookUp(String host, int port) {
        try {
            return StatusOr.fromValue(Stream.of(InetAddress.getAllByName(host))
                    .map(address -> new EquivalentAddressGroup(new InetSocketAddress(address, port)))
                    .toList());
        } catch (UnknownHostException e) {
            return StatusOr.fromStatus(Status.UNAVAILABLE.withCause(e));
        }
    }

    @Override
    public String getDefaultScheme() {
        return SCHEME;
    }

    @Override
    protected boolean isAvailable() {
        return true;
    }

    /** The lowest, so that it is the default for no other channel. */
    @Override
    protected int priority() {
        return 0;
    }
}
