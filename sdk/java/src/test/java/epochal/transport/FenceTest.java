package epochal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FenceTest {
    @Test
    void aRecordIsReadAsInTheOtherSdks() throws Exception {
        for (JsonNode each :
                new ObjectMapper().readTree(new File("../files.json")).get("renewals")) {
            String text = each.get("text").asText();
            if (each.get("fields").isNull()) {
                assertThrows(IOException.class, () -> Fence.Renewal.parse(text), text);
            } else {
                Fence.Renewal read = Fence.Renewal.parse(text);
                String fields =
                        "[\"%s\",\"%s\",%d,\"%s\"]".formatted(read.id(), read.network(), read.epoch(), read.digest());
                assertEquals(each.get("fields").toString(), fields);
            }
        }
    }
}
