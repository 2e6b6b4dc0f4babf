package epochal;

import static epochal.MalformedException.require;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Files that people edit. */
final class TextFiles {
    private TextFiles() {}

    /** Returns the file's text, without any byte order mark. */
    static String read(Path file) throws IOException {
        String flaw = file + " is not text in UTF-8; save it as that";
        try {
            String text = Files.readString(file);
            require(text.indexOf(0) < 0, flaw);
            return text.replaceFirst("^\\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new MalformedException(flaw);
        }
    }

    static String firstLine(Path file) throws IOException {
        return read(file).lines().findFirst().orElse("");
    }
}
