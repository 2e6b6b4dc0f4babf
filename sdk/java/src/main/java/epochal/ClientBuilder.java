package epochal;

import static epochal.MalformedException.require;

import epochal.codec.Bytes;
import epochal.core.Call;
import epochal.core.Failures;
import epochal.core.Message;
import epochal.core.Pure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/** A client's settings. It needs endpoints, and a digest or a trust file that exists. */
public final class ClientBuilder {
    private final Set<String> addresses = new LinkedHashSet<>();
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
            Pure.CHECK_ENDPOINT.with().text(url).compute();
            addresses.add(url);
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
        this.token = trimmed(token);
        require(this.token.matches("[ -~]*"), "the token is not plain text; save its file as UTF-8");
        return this;
    }

    /** Sets the PEM certificates to accept, in place of the system's. A line {@code endpoint: URL} says whose follow. */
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
        Message open = Call.OPEN
                .with()
                .list(addresses, Message::text)
                .option(Optional.ofNullable(digest), Message::hash)
                .option(Optional.ofNullable(trustFile), Message::path)
                .option(Optional.ofNullable(token), Message::text)
                .option(Optional.ofNullable(caFile), Message::path)
                .bool(followsCommittee);
        return Failures.withFiles(() -> new Client(open, timeout));
    }

    /** Returns the text without a byte order mark, or the blanks and line ends around it. */
    static String trimmed(String text) {
        return text.replaceFirst("^\\uFEFF", "").strip();
    }
}
