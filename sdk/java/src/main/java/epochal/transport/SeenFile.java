package epochal.transport;

import epochal.OutcomeUnknownException;
import epochal.trust.LightClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The highest position that the programs with one trust file have verified. {@code docs/formats.md} has the files. */
final class SeenFile {
    /** The first release appended two elements after a renewal. */
    private static final Pattern CONTENT =
            Pattern.compile("\\s*\\[\\s*\"(\\p{XDigit}{64})\"\\s*,\\s*(\\d+)\\s*,\\s*(\\d+)"
                    + "(?:\\s*,\\s*\\d+\\s*,\\s*\"\\p{XDigit}{64}\")?\\s*]\\s*");
    /** The file's lock belongs to the whole process, so threads take turns first. */
    private static final Object TURN = new Object();

    private final Fence fence;
    private final LightClient trust;
    private final Path file;
    private final Path otherFile;
    private final String network;
    private final Pattern noteName;
    private volatile Seen saved = Seen.NOTHING;
    private Seen wanted = Seen.NOTHING;
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private boolean hasLastWriteBegun = true;

    SeenFile(Fence fence, LightClient trust) {
        this.fence = fence;
        this.file = beside(fence.trustFile());
        String name = file.getFileName().toString();
        this.trust = trust;
        this.network = trust.pinned().network().toString();
        otherFile = file.resolveSibling(name + "-" + network.substring(0, 16));
        noteName = Pattern.compile(Pattern.quote(otherFile.getFileName().toString()) + "-(\\d+)-(\\d+)");
    }

    static Path beside(Path trustFile) {
        return withExtension(trustFile, "seen");
    }

    static Path withExtension(Path trustFile, String extension) {
        String name = trustFile.getFileName().toString().replaceFirst("(?<=.)\\.[^.]*$", "") + "." + extension;
        return trustFile.toAbsolutePath().resolveSibling(name);
    }

    Seen read() {
        try {
            return readAfter(notes());
        } catch (IOException | UncheckedIOException | NumberFormatException e) {
            throw new OutcomeUnknownException("cannot read " + file + ", so a read could be too old: " + e);
        }
    }

    /** Completes once the disk has at least this. All the calls that arrive during one write share the next. */
    synchronized CompletableFuture<Void> keep(Seen seen) {
        if (!seen.isBeyond(saved)) {
            return CompletableFuture.completedFuture(null);
        }
        wanted = wanted.max(seen);
        if (hasLastWriteBegun) {
            hasLastWriteBegun = false;
            lastWrite = lastWrite.exceptionally(error -> null).thenRunAsync(this::write, Scheduling.WORKERS);
        }
        return lastWrite.copy();
    }

    /** Returns why a future of {@link #keep} has failed. */
    static String reasonOf(Throwable error) {
        return error.getCause() == null
                ? "its position was not saved in time"
                : error.getCause().getMessage();
    }

    private void write() {
        Seen seen;
        synchronized (this) {
            hasLastWriteBegun = true;
            seen = wanted;
        }
        try {
            if (seen.isBeyond(saved)) {
                raise(seen);
                saved = seen;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + ": " + e, e);
        }
    }

    private void raise(Seen seen) throws IOException {
        synchronized (TURN) {
            try (var channel = TrustFiles.openLock(file)) {
                RecordLocks.lock(channel);
                fence.check(trust).orElseThrow(Fence::renewed);
                Map<Path, Seen> notes = notes();
                if (!seen.isBeyond(readAfter(notes))) {
                    // Its writer may have been killed first.
                    DurableFiles.syncFolder(file.getParent());
                    return;
                }
                String text = "[\"" + network + "\"," + seen.epoch() + "," + seen.position() + "]";
                DurableFiles.replace(readFile().getKey(), text.getBytes(StandardCharsets.US_ASCII));
                for (Path note : notes.keySet()) {
                    Files.delete(note);
                }
            }
        }
    }

    private Map<Path, Seen> notes() throws IOException {
        var notes = new HashMap<Path, Seen>();
        try (var files = Files.list(file.getParent())) {
            files.forEach(each -> {
                Matcher note = noteName.matcher(each.getFileName().toString());
                if (note.matches()) {
                    notes.put(each, new Seen(Long.parseLong(note.group(1)), Long.parseLong(note.group(2))));
                }
            });
        }
        return notes;
    }

    /** A note is deleted only once the file has it, so the notes are read first. */
    private Seen readAfter(Map<Path, Seen> notes) throws IOException {
        Seen noted = notes.values().stream().reduce(Seen.NOTHING, Seen::max);
        return noted.max(readFile().getValue());
    }

    /** Returns this network's file and position. The usual file belongs to the network that first wrote it. */
    private Map.Entry<Path, Seen> readFile() throws IOException {
        for (Path path : List.of(file, otherFile)) {
            Matcher content;
            try {
                content = CONTENT.matcher(Files.readString(path));
            } catch (NoSuchFileException e) {
                return Map.entry(path, Seen.NOTHING);
            }
            if (!content.matches()) {
                throw new IOException("it holds no position");
            } else if (content.group(1).equals(network)) {
                return Map.entry(path, new Seen(Long.parseLong(content.group(2)), Long.parseLong(content.group(3))));
            }
        }
        throw new IOException("it holds another network's position");
    }
}
