package epochal.transport;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Whose node each of a client's own endpoints says that it is. That must be remembered
 * from when the endpoint was up, since forgers act while it is cut off. {@code docs/formats.md} has the file.
 */
final class Owners {
    private static final String MAGIC = "epochal owners 1\n";

    /** What each audience has said. A node of an earlier release says nothing. */
    private final Map<String, String> said = new ConcurrentSkipListMap<>();

    private final List<Endpoint> given;
    /** It is null if there is no trust file. */
    private final Path file;

    private String saved;

    /** Starts from the record beside the trust file, unless the fence is null. */
    Owners(List<Endpoint> given, Fence fence) {
        this.given = given;
        String name = AddressBook.shortDigest(given.stream().map(each -> each.signedToken.orElse(each.audience())));
        file = fence == null ? null : SeenFile.withExtension(fence.trustFile(), "owners-" + name);
        saved = load();
        if (saved.startsWith(MAGIC)) {
            saved.lines()
                    .skip(1)
                    .map(line -> line.split(" ", 2))
                    .filter(words -> words.length == 2)
                    .forEach(words -> note(words[0], words[1]));
        }
    }

    private String load() {
        try {
            return file == null ? MAGIC : Files.readString(file);
        } catch (IOException e) {
            return MAGIC;
        }
    }

    /** Notes that this endpoint has taken the token, has caught up, and has named this owner. */
    void note(Endpoint endpoint, String owner) {
        if (given.contains(endpoint)) {
            note(endpoint.audience(), owner.matches("[ 0-9A-Za-z]{0,100}") ? owner : "");
        }
    }

    /** A member's node stays that member's once it has been replaced, so that its address can still depart. */
    private void note(String audience, String owner) {
        said.merge(audience, owner, (known, now) -> known.isEmpty() || now.startsWith("member ") ? now : known);
    }

    /** Returns whether the endpoint has said that it is this member's. */
    boolean confirms(String audience, String member) {
        return member.equals(said.get(audience));
    }

    /** Returns whether the endpoint has said that it is not this member's. The audience may be null. */
    boolean denies(String audience, String member) {
        String owner = audience == null ? "" : said.getOrDefault(audience, "");
        return !owner.isEmpty() && !owner.equals(member);
    }

    /** Writes the file if it lacks something. */
    synchronized void save() throws IOException {
        var text = new StringBuilder(MAGIC);
        said.forEach((audience, owner) ->
                text.append(audience).append(' ').append(owner).append('\n'));
        if (file != null && !saved.contentEquals(text) && !given.get(0).isClosed()) {
            DurableFiles.replace(file, text.toString().getBytes(StandardCharsets.UTF_8));
            saved = text.toString();
        }
    }
}
