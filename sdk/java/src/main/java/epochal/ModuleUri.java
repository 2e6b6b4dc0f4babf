package epochal;

import static epochal.MalformedException.require;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The part of RFC 7512 that names one key in one token. The PIN's file may be null. */
record ModuleUri(String module, String token, String label, String pinFile) {
    private static final String SCHEME = "pkcs11:";
    private static final List<String> NEEDED = List.of("module-path", "token", "object");
    private static final Pattern FILE = Pattern.compile("(?i)file:(?://([^/]*))?(.*)");

    static boolean isOne(String location) {
        return location.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    }

    /** Any other attribute is refused, since ignoring one could pick a key that was not meant. */
    static ModuleUri parse(String text) {
        String[] parts = split(text.substring(SCHEME.length()), '?');
        var found = new HashMap<String, String>();
        for (String attribute : Stream.concat(Stream.of(parts[0].split(";")), Stream.of(parts[1].split("&")))
                .toList()) {
            String[] pair = split(attribute, '=');
            String name = pair[0].toLowerCase(Locale.ROOT);
            if (attribute.isEmpty() || (name.equals("type") && pair[1].equals("private"))) {
                continue;
            }
            require(!name.equals("pin-value"), "other users could see a `pin-value`, so use `pin-source`");
            require(
                    NEEDED.contains(name) || name.equals("pin-source"),
                    "the attribute `" + name + "` is not supported");
            // The decoder is for forms, in which a plus is a blank and a lone percent sign is an error.
            String escaped = pair[1].replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B");
            require(
                    found.put(name, URLDecoder.decode(escaped, StandardCharsets.UTF_8)) == null,
                    "`" + name + "` is given twice");
        }
        NEEDED.forEach(name -> require(found.containsKey(name), "`" + name + "` is missing"));
        String source = found.get("pin-source");
        Matcher file = FILE.matcher(source == null ? "" : source);
        if (file.matches()) {
            require(
                    file.group(1) == null || file.group(1).matches("(?i)|localhost"),
                    "`pin-source` names another host");
            source = file.group(2);
        }
        return new ModuleUri(found.get("module-path"), found.get("token"), found.get("object"), source);
    }

    private static String[] split(String text, char separator) {
        int at = text.indexOf(separator);
        return at < 0 ? new String[] {text, ""} : new String[] {text.substring(0, at), text.substring(at + 1)};
    }
}
