package epochal.transport;

import epochal.MalformedException;
import epochal.VerificationException;
import epochal.trust.LightClient;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps a light client in a file that other processes may share. */
public final class TrustFiles {
    private TrustFiles() {}

    /**
     * Takes in what the file holds and then replaces it, so that neither a renewal nor a conflict is undone. The file's
     * lock belongs to the whole process, so threads take turns first.
     */
    public static synchronized void merge(LightClient lightClient, Path file) throws IOException {
        Path lock = file.resolveSibling(file.getFileName() + ".lock");
        try (var channel = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.lock();
            try {
                lightClient.merge(Files.readAllBytes(file));
            } catch (NoSuchFileException | MalformedException | VerificationException e) {
                // A file that is missing or damaged has nothing to lose.
            }
            DurableFiles.replace(file, lightClient.toBytes());
        }
    }
}
