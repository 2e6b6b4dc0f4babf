package epochal;

import static epochal.MalformedException.require;

import epochal.ledger.Sender;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseResult;

/** An {@code epochal.toml}, such as the one that {@code epochal localnet} writes. Relative paths start from its folder. */
public final class Profile {
    private final Path file;
    private final TomlParseResult settings;

    private Profile(Path file) throws IOException {
        this.file = file;
        settings = Toml.parse(TextFiles.read(file));
        if (settings.hasErrors()) {
            throw new MalformedException(
                    "cannot understand " + file + ": " + settings.errors().get(0));
        }
    }

    /** Reads one. */
    public static Profile read(Path file) throws IOException {
        return new Profile(file.toAbsolutePath());
    }

    /** Returns a builder with its endpoints, trust and credential. */
    public ClientBuilder builder() throws IOException {
        ClientBuilder builder = Client.builder();
        for (Object url :
                get("endpoints", TomlArray.class).map(TomlArray::toList).orElse(List.of())) {
            builder.endpoints(url.toString());
        }
        String usualTrustFile = file.getFileName().toString().replaceFirst("(?<=.)\\.[^.]*$", "") + ".trust";
        builder.trustFile(path("trust_file").orElse(file.resolveSibling(usualTrustFile)));
        get("digest", String.class).ifPresent(builder::digest);
        get("follow_committee", Boolean.class).ifPresent(builder::followCommittee);
        path("ca_file").ifPresent(builder::caFile);
        Optional<Path> tokenFile = path("token_file");
        return tokenFile.isPresent() ? builder.token(TextFiles.read(tokenFile.get())) : builder;
    }

    /** Returns its {@code client}, who pays. */
    public Sender sender() {
        long number = get("client", Long.class).orElse(-1L);
        require(number >>> Integer.SIZE == 0, file + " has no number of a `client`");
        return Sender.client((int) number);
    }

    /** Opens its {@code key}, as {@link Keys#open} does. The passphrase or PIN may be null. */
    public SigningKey openKey(String secret) throws IOException {
        String key = get("key", String.class).orElseThrow(() -> new KeyUnusableException(file + " names no `key`"));
        return Keys.open(ModuleUri.isOne(key) ? key : file.resolveSibling(key).toString(), secret);
    }

    private Optional<Path> path(String name) {
        return get(name, String.class).map(file::resolveSibling);
    }

    private <T> Optional<T> get(String name, Class<T> type) {
        Object value = settings.get(name);
        require(value == null || type.isInstance(value), "`" + name + "` has the wrong type in " + file);
        return Optional.ofNullable(type.cast(value));
    }
}
