package epochal;

import epochal.codec.Bytes;
import epochal.core.Answer;
import epochal.core.Failures;
import epochal.core.Pure;
import epochal.ledger.Sender;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** An {@code epochal.toml}, such as the one that {@code epochal localnet} writes. Relative paths start from its folder. */
public final class Profile {
    private final Path file;
    private final List<String> endpoints;
    private final Optional<Bytes> digest;
    private final Optional<Path> trustFile;
    private final Optional<String> token;
    private final Optional<Path> caFile;
    private final boolean followsCommittee;
    private final Optional<Integer> client;
    private final Optional<String> key;

    private Profile(Path file, Answer read) {
        this.file = file;
        endpoints = read.list(Profile::text);
        digest = read.option(Answer::hash);
        trustFile = read.option(Answer::path);
        token = read.option(Profile::text);
        caFile = read.option(Answer::path);
        followsCommittee = read.bool();
        client = read.option(Answer::u32);
        key = read.option(Profile::text);
    }

    /** Reads one, and its credential. An unknown setting is refused, since it may be a misspelt one. */
    public static Profile read(Path file) throws IOException {
        return new Profile(
                file.toAbsolutePath(),
                Failures.withFiles(Pure.READ_PROFILE.with().path(file)::compute));
    }

    /** Returns a builder with its endpoints, trust and credential. */
    public ClientBuilder builder() throws IOException {
        ClientBuilder builder =
                Client.builder().endpoints(endpoints.toArray(String[]::new)).followCommittee(followsCommittee);
        digest.map(Bytes::toString).ifPresent(builder::digest);
        trustFile.ifPresent(builder::trustFile);
        token.ifPresent(builder::token);
        caFile.ifPresent(builder::caFile);
        return builder;
    }

    /** Returns its {@code client}, who pays. */
    public Sender sender() {
        return Sender.client(client.orElseThrow(() -> new MalformedException(file + " has no number of a `client`")));
    }

    /** Opens its {@code key}, as {@link Keys#open} does. The passphrase or PIN may be null. */
    public SigningKey openKey(String secret) throws IOException {
        return Keys.open(key.orElseThrow(() -> new KeyUnusableException(file + " names no `key`")), secret);
    }

    private static String text(Answer read) {
        return read.read(String.class);
    }
}
