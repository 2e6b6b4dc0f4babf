package epochal;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Variant;
import epochal.ledger.Entry;
import epochal.ledger.Motion;
import epochal.ledger.Operation;
import epochal.ledger.Outcome;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.trust.CertifiedCheckpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** The test vectors that all the SDKs share, which {@code docs/reference/vectors.md} describes. */
final class Vectors {
    static final ObjectMapper JSON = new ObjectMapper();
    static final JsonNode ALL = load();

    private static final Set<Class<?>> UNNAMED_FIELD = Set.of(
            Operation.Approve.class,
            Operation.Accuse.class,
            Outcome.Created.class,
            Outcome.Approvals.class,
            Outcome.Refused.class,
            Outcome.PartlyRefused.class,
            Outcome.Moved.class,
            Outcome.Resolved.class);

    private Vectors() {}

    static byte[] bytes(JsonNode hex) {
        return HexFormat.of().parseHex(hex.asText());
    }

    static byte[] blob(String name) {
        return bytes(ALL.get("blobs").get(name));
    }

    static CertifiedCheckpoint checkpoint(String name) {
        return Borsh.decode(CertifiedCheckpoint.class, blob(name));
    }

    /** Returns a value in the form that the command prints, parsed as the vectors are. */
    static JsonNode reads(Object value) throws Exception {
        return JSON.readTree(JSON.writeValueAsString(plain(value)));
    }

    private static Object plain(Object value) {
        if (value instanceof Optional<?> option) {
            return option.map(Vectors::plain).orElse(null);
        } else if (value instanceof List<?> list) {
            return list.stream().map(Vectors::plain).toList();
        } else if (value instanceof Bytes || value instanceof UUID || value instanceof Enum) {
            return value.toString().replace("-", "").toLowerCase(Locale.ROOT);
        } else if (value instanceof Instant time) {
            return time.getEpochSecond() * 1_000_000 + time.getNano() / 1_000;
        } else if (value instanceof Sender sender) {
            return Map.of(plain(sender.role()), sender.number());
        } else if (value instanceof Entry.Expired expired) {
            return Map.of("expired", plain(expired.hold()));
        } else if (value instanceof Motion.SetCutoff change) {
            String from = LocalDate.ofEpochDay(change.from()).toString();
            return Map.of("set_cutoff", Map.of("from", from, "cutoff", plain(change.cutoff())));
        } else if (value instanceof Request request) {
            var fields = new HashMap<>(Map.of(
                    "key",
                    plain(request.key()),
                    "sender",
                    plain(request.sender()),
                    "sequence",
                    request.sequence(),
                    "operation",
                    plain(request.operation())));
            if (request.operation() instanceof Operation.CosignedAnswer it) {
                var answer = new Operation.Answer(it.epoch(), it.key(), it.possession(), it.newestVersion());
                fields.put("operation", plain(answer));
                fields.put("endorsement", plain(it.endorsement()));
            }
            request.details().ifPresent(details -> fields.put("details", plain(details)));
            request.deadline().ifPresent(deadline -> fields.put("deadline", plain(deadline)));
            return fields;
        }
        return value instanceof Record record ? plainRecord(record) : value;
    }

    private static Object plainRecord(Record record) {
        var fields = new LinkedHashMap<String, Object>();
        for (RecordComponent component : record.getClass().getRecordComponents()) {
            try {
                fields.put(
                        snakeCase(component.getName()),
                        plain(component.getAccessor().invoke(record)));
            } catch (ReflectiveOperationException e) {
                throw new AssertionError(e);
            }
        }
        Object content = fields;
        if (UNNAMED_FIELD.contains(record.getClass())) {
            content = fields.values().iterator().next();
        } else if (record instanceof Outcome.BatchRefused
                || record instanceof Outcome.RefusedAt
                || record instanceof Outcome.UsedWord) {
            content = List.copyOf(fields.values());
        }
        if (!record.getClass().isAnnotationPresent(Variant.class)) {
            return content;
        }
        String name = record instanceof Entry.Executed
                ? "request"
                : snakeCase(record.getClass().getSimpleName());
        return fields.isEmpty() ? name : Map.of(name, content);
    }

    private static String snakeCase(String name) {
        return name.replaceAll("(?<=.)([A-Z])", "_$1").toLowerCase(Locale.ROOT);
    }

    private static JsonNode load() {
        try {
            return JSON.readTree(Path.of("../vectors.json").toFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
