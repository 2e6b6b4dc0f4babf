package epochal;

import static epochal.MalformedException.require;

import epochal.codec.Bytes;
import epochal.transport.AddressBook;
import epochal.transport.Endpoint;
import epochal.transport.Fence;
import epochal.transport.Reads;
import epochal.transport.TrustFiles;
import epochal.trust.Checkpoint;
import epochal.trust.LightClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** A client's settings. It needs endpoints, and a digest or a trust file that exists. */
public final class ClientBuilder {
    private final Set<URI> addresses = new LinkedHashSet<>();
    private Bytes digest;
    private Path trustFile;
    private String token;
    private Path caFile;
    private boolean followsCommittee = true;
    private Duration timeout = Duration.ofSeconds(30);

    ClientBuilder() {}

    /** Adds validators, as {@code https://host:port}. Name your own bank's, which is preferred, and then others'. */
    public ClientBuilder endpoints(String... urls) {
        for (String url : urls) {
            URI address = Access.address(url);
            // gRPC has paths of its own. One that was dropped could lead to another service behind the same proxy.
            require(url.matches("[^/]*//[^/]*/*([?].*)?"), url + " has a path, which an endpoint cannot have");
            addresses.add(address);
        }
        return this;
    }

    /** Sets the trust anchor, which a trust file must agree with: a checkpoint's digest, in hexadecimal. */
    public ClientBuilder digest(String hex) {
        digest = Bytes.fromHex(hex);
        require(digest.size() == 32, "a digest is 64 hexadecimal digits");
        return this;
    }

    /**
     * Sets where the light client is kept, so that a restart forgets neither a later checkpoint nor a fork. The highest
     * position verified is kept beside it, so its folder must be writable.
     */
    public ClientBuilder trustFile(Path file) {
        trustFile = file;
        return this;
    }

    /** Sets the credential, which signs a token for each endpoint. A plain token goes to the first one only. */
    public ClientBuilder token(String token) {
        // With what an editor may put around it, a credential would pass for a plain token, and be sent.
        this.token = Access.trimmed(token);
        require(this.token.matches("[ -~]*"), "the token is not plain text; save its file as UTF-8");
        return this;
    }

    /** Sets the PEM certificates to accept, in place of the JDK's. A line {@code endpoint: URL} says whose follow. */
    public ClientBuilder caFile(Path file) {
        caFile = file;
        return this;
    }

    /** Sets whether to use the endpoints that the ledger lists too, as it does by default. They are kept beside the trust file. */
    public ClientBuilder followCommittee(boolean follows) {
        followsCommittee = follows;
        return this;
    }

    /** Sets how long a call may take, retries included. It is 30 seconds by default. */
    public ClientBuilder timeout(Duration timeout) {
        this.timeout = timeout;
        return this;
    }

    /** Loads the trust file and holds the digest against it, or else fetches the checkpoint that has the digest. */
    public Client connect() throws IOException {
        require(!addresses.isEmpty(), "a client needs endpoints");
        var given = new LinkedHashMap<URI, Endpoint>();
        try {
            byte[] certificates = caFile == null ? null : Files.readAllBytes(caFile);
            Function<URI, String> accepted =
                    address -> certificates == null ? null : Access.certificatesFor(address.toString(), certificates);
            for (URI address : addresses) {
                String shown = Access.tokenFor(address.toString(), token, given.isEmpty());
                given.put(address, new Endpoint(address, shown, accepted.apply(address)));
            }
            List<Endpoint> endpoints = List.copyOf(given.values());
            Path file = trustFile == null ? null : TrustFiles.resolve(trustFile);
            Fence fence = file == null ? null : new Fence(file);
            LightClient lightClient = lightClient(endpoints, file, fence);
            lightClient.check();
            boolean follows = followsCommittee && !Access.isPlainToken(token);
            var connector = new ListedEndpoints(lightClient.pinned().network(), given, accepted, token, follows);
            AddressBook book = follows || endpoints.size() > 1
                    ? new AddressBook(lightClient.latest(), endpoints, connector, fence)
                    : null;
            return new Client(endpoints, book, lightClient, fence, timeout);
        } catch (IOException | RuntimeException e) {
            given.values().forEach(Endpoint::close);
            throw e;
        }
    }

    private LightClient lightClient(List<Endpoint> endpoints, Path file, Fence fence) throws IOException {
        if (file != null && !Files.notExists(file)) {
            return TrustFiles.load(file, digest);
        }
        require(digest != null, "there is no trust file, so a client needs the digest of a checkpoint");
        Checkpoint pinned = new Reads(endpoints, timeout, () -> {}).ask(0, endpoint -> endpoint.find(digest));
        var lightClient = new LightClient(pinned, InstantSource.system());
        if (file != null) {
            TrustFiles.merge(lightClient, fence);
        }
        return lightClient;
    }
}
