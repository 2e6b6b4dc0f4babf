package epochal;

import static epochal.MalformedException.require;

import epochal.codec.Bytes;
import epochal.codec.Domains;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * What a client shows to each endpoint, and what it accepts from it. Any endpoint may be Byzantine. So nothing that one
 * is sent is good at another, and a certificate that one supplied vouches for no other.
 */
final class Access {
    private static final String CREDENTIAL = "epochal-credential-";
    private static final String SYSTEM = "authorities: system";
    private static final Pattern LABEL = Pattern.compile("(?i)endpoint\\s*:\\s*(.*)");
    private static final Pattern MISSPELT_LABEL =
            Pattern.compile("[#\\s]*" + slipsOf("endpoint") + "[:\\s]+[^:\\s]\\S*");

    private static final Pattern URL =
            Pattern.compile("(?i)(https?)://([a-z0-9._-]+|\\[[0-9a-f:.]*])(?::0*([0-9]{1,5}))?(?:/[!-~]*)?");

    private Access() {}

    /** A pattern for the word with one character added, left out or wrong, or two that have changed places. */
    private static String slipsOf(String word) {
        if (word.isEmpty()) {
            return "\\D";
        }
        String first = word.substring(0, 1);
        String rest = word.substring(1);
        String swapped = rest.isEmpty() ? first : rest.charAt(0) + first + rest.substring(1);
        return "(\\D" + word + "|.?" + rest + "|" + swapped + "|" + first + slipsOf(rest) + ")";
    }

    /** Returns the token that a credential signs for this endpoint. A plain token goes to the first endpoint only. */
    static String tokenFor(String url, String secret, boolean isFirst) {
        if (secret == null || !secret.startsWith(CREDENTIAL)) {
            return isFirst ? secret : null;
        }
        String audience = audience(url);
        require(audience != null, url + " is not like https://host:port");
        return signedToken(audience, secret);
    }

    static boolean isPlainToken(String secret) {
        return secret != null && !secret.startsWith(CREDENTIAL);
    }

    /** Returns an endpoint's scheme and audience alone. */
    static URI address(String url) {
        String audience = audience(url);
        require(audience != null, url + " is not like https://host:port");
        return URI.create(url.substring(0, url.indexOf(':')).toLowerCase(Locale.ROOT) + "://" + audience + "/");
    }

    /** Returns the token that a credential signs for an audience. */
    static String signedToken(String audience, String credential) {
        String digits = credential.substring(CREDENTIAL.length());
        require(digits.matches("[0-9a-fA-F]{64}"), "the credential is damaged");
        HexFormat hex = HexFormat.of();
        byte[] seed = hex.parseHex(digits);
        byte[] framed = Domains.frame(Bytes.of(new byte[32]), "token", audience.getBytes(StandardCharsets.US_ASCII));
        byte[] key = new byte[Ed25519.PUBLIC_KEY_SIZE];
        byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
        Ed25519.generatePublicKey(seed, 0, key, 0);
        Ed25519.sign(seed, 0, framed, 0, framed.length, signature, 0);
        return "epochal-token-" + hex.formatHex(key) + "-" + hex.formatHex(signature);
    }

    /**
     * Returns the part of a file of certificates that is meant for this endpoint, or null for the JDK's. A label that
     * went unnoticed would make one bank's certificate an authority for others. So a line that may be meant as one is
     * refused unless it is one.
     */
    static String certificatesFor(String url, byte[] content) {
        // Labels and PEM are ASCII. This drops byte order marks and invisible spaces, wherever they are.
        String text = new String(content, StandardCharsets.ISO_8859_1).replaceAll("\\P{ASCII}", "");
        require(text.indexOf(0) < 0, "the file of certificates is not text in UTF-8; save it as that");
        var common = new StringBuilder();
        var own = new HashMap<String, StringBuilder>();
        StringBuilder section = common;
        int number = 0;
        for (String line : text.lines().map(String::strip).toList()) {
            number++;
            Matcher label = LABEL.matcher(line);
            String named = label.matches() ? audience(label.group(1)) : null;
            if (named != null) {
                section = own.computeIfAbsent(named, unused -> new StringBuilder());
            } else if (mayBeLabel(line.toLowerCase(Locale.ROOT))) {
                throw new MalformedException("line " + number + " of the file of certificates is not like"
                        + " `endpoint: https://host:port`, but may be meant so; correct it or delete it");
            } else if (!line.isEmpty()) {
                section.append(line).append('\n');
            }
        }
        if (own.isEmpty()) {
            return common.toString();
        }
        if (!own.containsKey(audience(url))) {
            // A missing label looks just like a misspelt one, which must not leave the endpoint to other authorities.
            require(
                    !url.toLowerCase(Locale.ROOT).startsWith("https:"),
                    "the file of certificates has labels, but none for " + url + "; add the line `endpoint: " + url
                            + "`, and below it that endpoint's certificates or the line `" + SYSTEM + "`");
            return null;
        }
        String part = own.get(audience(url)).toString();
        return !part.contains("-----BEGIN") && part.lines().anyMatch(SYSTEM::equals) ? null : part;
    }

    /** Either the word or the URL survives a slip. Comments and what OpenSSL prints may have other URLs. */
    private static boolean mayBeLabel(String line) {
        boolean isRemark = line.startsWith("#") || line.startsWith("cps:") || line.contains("uri:");
        return ((line.startsWith("endpoint") || MISSPELT_LABEL.matcher(line).matches())
                        && (line.contains(":") || line.contains(".")))
                || (line.contains("://") && (line.contains("endpoint") || !isRemark));
    }

    /** Returns the text without a byte order mark, or the blanks and line ends around it. */
    static String trimmed(String text) {
        return text.replaceFirst("^\\uFEFF", "").strip();
    }

    /** Returns the {@code host:port} at which a token or a certificate is good, or null. */
    static String audience(String url) {
        Matcher parts = URL.matcher(url);
        if (!parts.matches()) {
            return null;
        }
        String usualPort = parts.group(1).equalsIgnoreCase("https") ? "443" : "80";
        int port = Integer.parseInt(parts.group(3) == null ? usualPort : parts.group(3));
        return port < 1 << 16 ? parts.group(2).toLowerCase(Locale.ROOT) + ":" + port : null;
    }
}
