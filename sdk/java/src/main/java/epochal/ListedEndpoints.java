package epochal;

import epochal.codec.Bytes;
import epochal.ledger.ApiEndpoint;
import epochal.transport.AddressBook;
import epochal.transport.Endpoint;
import java.io.IOException;
import java.net.URI;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Connects to what members list. A member can list any address, so the token that goes there is good only at that
 * member's nodes.
 *
 * @param given the client's own endpoints
 * @param accepted the certificates that it accepts at each of those, or null for the JDK's
 * @param credential null if it has none
 * @param follows whether it calls any others than its own
 */
record ListedEndpoints(
        Bytes network, Map<URI, Endpoint> given, Function<URI, String> accepted, String credential, boolean follows)
        implements AddressBook.Connector {
    @Override
    public Optional<Endpoint> connect(int member, ApiEndpoint listed) {
        try {
            URI address = Access.address(listed.url());
            // A client whose own endpoints all have TLS sends nothing in the clear.
            if (isPlain(address) && given.keySet().stream().noneMatch(ListedEndpoints::isPlain)) {
                return Optional.empty();
            }
            String pem =
                    listed.certificates().stream().map(ListedEndpoints::pem).collect(Collectors.joining());
            if (given.containsKey(address)
                    && (isPlain(address) || compact(pem).equals(compact(accepted.apply(address))))) {
                return Optional.of(given.get(address));
            }
            if (!follows) {
                return Optional.empty();
            }
            String token =
                    credential == null ? null : Access.signedToken("member " + member + " of " + network, credential);
            return Optional.of(new Endpoint(address, token, pem.isEmpty() ? null : pem));
        } catch (IOException | RuntimeException e) {
            // A member can list anything, and that must fail no call.
            return Optional.empty();
        }
    }

    @Override
    public String audience(String url) {
        return Access.audience(url);
    }

    private static boolean isPlain(URI address) {
        return address.getScheme().equals("http");
    }

    private static String pem(ApiEndpoint.Certificate certificate) {
        String body = Base64.getMimeEncoder().encodeToString(certificate.der().toArray());
        return "-----BEGIN CERTIFICATE-----\n" + body + "\n-----END CERTIFICATE-----\n";
    }

    private static String compact(String pem) {
        return pem == null ? "" : pem.replaceAll("\\s", "");
    }
}
