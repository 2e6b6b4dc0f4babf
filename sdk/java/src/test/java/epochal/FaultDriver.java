package epochal;

import epochal.codec.Bytes;
import epochal.ledger.Details;
import epochal.ledger.Operation;
import epochal.ledger.PaymentId;
import epochal.ledger.Request;
import epochal.ledger.Transfer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes one call for a scenario of {@code sdk/faults}, and prints how it ended. Each argument is like name=value. */
final class FaultDriver {
    private FaultDriver() {}

    public static void main(String[] arguments) {
        Map<String, String> call = Stream.of(arguments)
                .map(word -> word.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        try {
            Profile profile = Profile.read(Path.of(call.get("profile")));
            Duration timeout = Duration.ofSeconds(Long.parseLong(call.get("timeout")));
            try (Client client = profile.builder().timeout(timeout).connect()) {
                Receipt receipt =
                        switch (call.get("verb")) {
                            case "pay" -> pay(client, profile, call);
                            case "repeat" -> repeat(client, profile, call);
                            default -> client.submit(requestIn(call));
                        };
                System.out.println((receipt.isDone() ? "done " : "refused ") + receipt.position());
            }
        } catch (EpochalException e) {
            System.out.println(e.getClass().getSimpleName().replace("Exception", " ") + e.getMessage());
        } catch (IOException e) {
            System.out.println("Disk " + e);
        }
    }

    private static Receipt pay(Client client, Profile profile, Map<String, String> call) throws IOException {
        UUID reference = Outbox.referenceOf(call.get("key"));
        if (call.containsKey("reference")) {
            var given = ByteBuffer.wrap(HexFormat.of().parseHex(call.get("reference")));
            reference = new UUID(given.getLong(), given.getLong());
        }
        long[] numbers = Stream.of("from", "to", "amount")
                .map(call::get)
                .mapToLong(Long::parseLong)
                .toArray();
        Transfer transfer = Transfer.of(numbers[0], numbers[1], numbers[2], reference);
        Operation operation = call.containsKey("returns")
                ? new Operation.Return(transfer, new PaymentId(Long.parseLong(call.get("returns")), 0))
                : Operation.transfer(transfer);
        Optional<String> reason = Optional.ofNullable(call.get("reason"));
        if (call.containsKey("details")) {
            byte[] text = call.get("details").getBytes(StandardCharsets.UTF_8);
            operation = new Sealer(client.network(), profile.sender(), client.directory())
                    .seal(operation, reason, text, 0, 0);
        } else if (reason.isPresent()) {
            operation = new Operation.Detailed(new Details(reason, Optional.empty()), operation);
        }
        Path folder = Path.of(call.get("profile")).resolveSibling("outbox");
        SigningKey own = profile.openKey(null);
        SigningKey key = call.containsKey("signer") ? new FailingKey(own.publicKey(), call.get("signer")) : own;
        return client.outbox(folder, key, profile.sender()).submit(call.get("key"), operation);
    }

    private record FailingKey(Bytes publicKey, String why) implements SigningKey {
        @Override
        public byte[] sign(byte[] message) {
            throw new IllegalStateException(why);
        }
    }

    private static Receipt repeat(Client client, Profile profile, Map<String, String> call) throws IOException {
        Request request = requestIn(call);
        Path folder = Path.of(call.get("profile")).resolveSibling("outbox");
        return client.outbox(folder, profile.openKey(null), request.sender())
                .submit(call.get("key"), request.operation());
    }

    private static Request requestIn(Map<String, String> call) throws IOException {
        String signed =
                Files.readString(Path.of(call.get("file"))).replaceFirst("(?s).*\"request\": *\"([^\"]*)\".*", "$1");
        return new Request(Base64.getDecoder().decode(signed));
    }
}
