package epochal.transport;

import epochal.EpochalException;
import epochal.MalformedException;
import epochal.VerificationException;
import epochal.codec.Bytes;
import epochal.trust.LightClient;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.InstantSource;

/** Keeps a light client in a file that other processes may share. */
public final class TrustFiles {
    private TrustFiles() {}

    /** Returns the file's own name. Its locks, position and renewal record are beside that, and not beside a link. */
    public static Path resolve(Path file) throws IOException {
        if (Files.isRegularFile(file)
                && file.getFileSystem().supportedFileAttributeViews().contains("unix")
                && (int) Files.getAttribute(file, "unix:nlink") > 1) {
            throw new IOException(file + " has a hard link, which a renewal of trust would not reach;"
                    + " keep one name, and make the others symbolic links");
        }
        if (!Files.isSymbolicLink(file)) {
            return file;
        }
        Path real;
        try {
            real = file.toRealPath();
        } catch (IOException e) {
            throw new IOException("cannot follow the link " + file + ": " + e, e);
        }
        // The first release kept the position, and its notes, beside the link.
        Path old = SeenFile.beside(file);
        Path kept = SeenFile.beside(real);
        String name = old.getFileName().toString();
        if (old.getParent().toRealPath().resolve(name).equals(kept)) {
            return real;
        }
        try (var files = Files.newDirectoryStream(old.getParent())) {
            for (Path left : files) {
                String found = left.getFileName().toString();
                if (found.equals(name) || found.startsWith(name + "-")) {
                    throw new IOException("a position was kept beside the link " + file
                            + "; stop its programs, and move " + left + " to " + kept + found.substring(name.length())
                            + "; if both exist, keep the one with the later epoch, or else the higher position");
                }
            }
        }
        return real;
    }

    /** Reads the file, and has it {@linkplain LightClient#obey obey} the digest, unless that is null. */
    public static synchronized LightClient load(Path file, Bytes digest) throws IOException {
        LightClient lightClient = read(file);
        if (digest == null || !lightClient.obey(digest)) {
            return lightClient;
        }
        try (var channel = openLock(file)) {
            RecordLocks.lock(channel);
            lightClient = read(file);
            lightClient.obey(digest);
            DurableFiles.replace(file, lightClient.toBytes());
            return lightClient;
        }
    }

    private static LightClient read(Path file) throws IOException {
        return LightClient.fromBytes(Files.readAllBytes(file), InstantSource.system());
    }

    static FileChannel openLock(Path file) throws IOException {
        Path lock = file.resolveSibling(file.getFileName() + ".lock");
        return FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /**
     * Takes in what the file holds and then replaces it, so that no conflict is undone. It does nothing unless the
     * light client has matched the latest renewal. The file's lock belongs to the whole process, so threads take turns first.
     */
    public static synchronized void merge(LightClient lightClient, Fence fence) throws IOException {
        Path file = fence.trustFile();
        try (var channel = openLock(file)) {
            RecordLocks.lock(channel);
            try {
                if (fence.check(lightClient).isEmpty()) {
                    return;
                }
            } catch (EpochalException e) {
                // Every call says so.
                return;
            }
            try {
                lightClient.merge(Files.readAllBytes(file));
            } catch (NoSuchFileException | MalformedException | VerificationException e) {
                // A file that is missing or damaged has nothing to lose.
            }
            DurableFiles.replace(file, lightClient.toBytes());
        }
    }
}
