package epochal;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Stream;

/** Lines of text that each end in a checksum, so that damage costs only the lines that it touches. */
final class CheckedLines {
    private CheckedLines() {}

    /** Returns a whole line with this text. */
    static String of(String text) {
        return text + " " + Outbox.referenceOf(text).toString().substring(0, 8) + "\n";
    }

    /** Returns the words of each line that is sound. */
    static Stream<String[]> sound(byte[] bytes) {
        return Arrays.stream(new String(bytes, StandardCharsets.US_ASCII).split("\n"))
                .filter(line -> line.contains(" ")
                        && of(line.substring(0, line.lastIndexOf(' '))).equals(line + "\n"))
                .map(line -> line.split(" "));
    }
}
