package epochal;

import static epochal.MalformedException.require;

import epochal.codec.Bytes;
import epochal.codec.Domains;
import java.nio.charset.StandardCharsets;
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
    private static final String LABEL = "endpoint:";
    private static final Pattern URL =
            Pattern.compile("(https?)://([a-z0-9._-]+|\\[[0-9a-f:.]*])(?::0*([0-9]{1,5}))?(?:/[!-~]*)?");

    private Access() {}

    /** Returns the token that a credential signs for this endpoint. A plain token goes to the first endpoint only. */
    static String tokenFor(String url, String secret, boolean isFirst) {
        if (secret == null || !secret.startsWith(CREDENTIAL)) {
            return isFirst ? secret : null;
        }
        String digits = secret.substring(CREDENTIAL.length());
        String audience = audience(url);
        require(digits.matches("[0-9a-fA-F]{64}"), "the credential is damaged");
        require(audience != null, url + " is not like https://host:port");
        HexFormat hex = HexFormat.of();
        byte[] seed = hex.parseHex(digits);
        byte[] framed = Domains.frame(Bytes.of(new byte[32]), "token", audience.getBytes(StandardCharsets.US_ASCII));
        byte[] key = new byte[Ed25519.PUBLIC_KEY_SIZE];
        byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
        Ed25519.generatePublicKey(seed, 0, key, 0);
        Ed25519.sign(seed, 0, framed, 0, framed.length, signature, 0);
        return "epochal-token-" + hex.formatHex(key) + "-" + hex.formatHex(signature);
    }

    /** Returns the part of a file of certificates that is meant for this endpoint, or null for the JDK's. */
    static String certificatesFor(String url, String text) {
        String audience = audience(url);
        var common = new StringBuilder();
        StringBuilder own = null;
        StringBuilder section = common;
        for (String line : text.split("\n")) {
            if (!line.stripLeading().startsWith(LABEL)) {
                section.append(line).append('\n');
            } else if (audience != null
                    && audience.equals(
                            audience(line.strip().substring(LABEL.length()).strip()))) {
                own = own == null ? new StringBuilder() : own;
                section = own;
            } else {
                section = new StringBuilder();
            }
        }
        if (own != null) {
            return own.toString();
        }
        return section == common || common.indexOf("-----BEGIN") >= 0 ? common.toString() : null;
    }

    /** Returns the {@code host:port} at which a token or a certificate is good, or null. */
    private static String audience(String url) {
        Matcher parts = URL.matcher(url.toLowerCase(Locale.ROOT));
        if (!parts.matches()) {
            return null;
        }
        String usualPort = parts.group(1).equals("https") ? "443" : "80";
        return parts.group(2) + ":" + (parts.group(3) == null ? usualPort : parts.group(3));
    }
}
