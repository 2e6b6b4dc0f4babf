package epochal.core;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Loads the native library that is inside the jar.
 *
 * <p>The system loads only files. So the library is copied into a new folder that only this user may enter, where nobody
 * can swap it, and is deleted once it is loaded. Each class loader thus has a copy of its own, as the JVM demands.
 */
final class Library {
    private static final String NAME = System.mapLibraryName("epochal_java");
    /** The folder in the jar, which {@code build-native} names in the same way. */
    private static final String PLATFORM = (System.getProperty("os.name") + "-" + System.getProperty("os.arch"))
            .replace(" ", "")
            .toLowerCase(Locale.ROOT);

    private Library() {}

    /** Returns why it could not, and what to do. */
    static Optional<String> load() {
        String given = System.getProperty("epochal.library");
        if (given != null) {
            try {
                System.load(Path.of(given).toAbsolutePath().toString());
                return Optional.empty();
            } catch (UnsatisfiedLinkError e) {
                return Optional.of("cannot load the file that the property epochal.library names: " + e.getMessage());
            }
        }
        String resource = PLATFORM + "/" + NAME;
        if (Library.class.getResource(resource) == null) {
            return Optional.of("this jar of Epochal has no native library for " + PLATFORM
                    + "; build one there with `mvn -f sdk/java install -DskipTests`, which needs a Unix, Rust and a C"
                    + " compiler");
        }
        var failures = new ArrayList<String>();
        for (String parent : parents()) {
            try {
                loadCopy(resource, Path.of(parent));
                return Optional.empty();
            } catch (IOException | UnsatisfiedLinkError e) {
                failures.add("in " + parent + ": " + e);
            }
        }
        return Optional.of("cannot load Epochal's native library. It needs glibc, and a folder that can be written and"
                + " is not mounted noexec. Name one with -Depochal.tmpdir=FOLDER, or take epochal/core/" + resource
                + " out of the jar and give -Depochal.library=FILE. It failed " + String.join("; ", failures));
    }

    /** The usual temporary folder may be full, read-only or mounted noexec. */
    private static List<String> parents() {
        String chosen = System.getProperty("epochal.tmpdir");
        if (chosen != null) {
            return List.of(chosen);
        }
        return Stream.of(
                        System.getProperty("java.io.tmpdir"),
                        System.getenv("XDG_RUNTIME_DIR"),
                        System.getProperty("user.home"),
                        "/var/tmp")
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private static void loadCopy(String resource, Path parent) throws IOException {
        Path folder = Files.createTempDirectory(parent, ".epochal-").toAbsolutePath();
        Path file = folder.resolve(NAME);
        try (InputStream content = Library.class.getResourceAsStream(resource)) {
            Files.copy(content, file);
            System.load(file.toString());
        } finally {
            // A network's file system may keep a file that is in use, which does no harm.
            file.toFile().delete();
            folder.toFile().delete();
        }
    }
}
