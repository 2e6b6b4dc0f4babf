package epochal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The SDK numbers the library's messages as the library does. */
class MessagesTest {
    @Test
    void eachVariantHasTheNumberOfItsVector() throws Exception {
        JsonNode vectors = new ObjectMapper().readTree(new File("../messages.json"));
        Map.<String, Enum<?>[]>of(
                        "In", Core.In.values(),
                        "Call", Call.values(),
                        "Function", Pure.values(),
                        "Make", Make.values(),
                        "Kind", Failures.Kind.values(),
                        "KeyMethod", Method.Key.values(),
                        "ResolverMethod", Method.Resolver.values(),
                        "TrustMethod", Method.Trust.values(),
                        "ClientMethod", Method.Client.values())
                .forEach((type, variants) -> {
                    var numbers = new HashMap<Integer, String>();
                    vectors.get(type)
                            .properties()
                            .forEach(each -> numbers.put(
                                    HexFormat.fromHexDigits(each.getValue().asText(), 0, 2), each.getKey()));
                    for (Enum<?> variant : variants) {
                        String name = variant.name().replace("_", "");
                        assertEquals(0, name.compareToIgnoreCase(numbers.get(variant.ordinal())), type + " " + variant);
                    }
                });
        // The SDK need not know every call, but it must know every failure.
        assertEquals(vectors.get("Kind").size(), Failures.Kind.values().length);
    }
}
