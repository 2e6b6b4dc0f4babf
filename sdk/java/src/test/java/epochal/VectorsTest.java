package epochal;

import static epochal.Vectors.blob;
import static epochal.Vectors.bytes;
import static epochal.Vectors.checkpoint;
import static epochal.Vectors.reads;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.ledger.Account;
import epochal.ledger.CurrencyStatus;
import epochal.ledger.Entry;
import epochal.ledger.Operation;
import epochal.ledger.Refusal;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import epochal.trust.CertifiedCheckpoint;
import epochal.trust.LightClient;
import epochal.trust.Responses;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Everything that needs no network. */
class VectorsTest {
    private Instant now = Instant.EPOCH;

    @Test
    void requestsReadAndSignAsPublished() throws Exception {
        for (JsonNode vector : Vectors.ALL.get("requests")) {
            var request = new Request(bytes(vector.get("bytes")));
            assertEquals(vector.get("reads"), reads(request));
            var body = new Request.Body(
                    request.sender(),
                    request.sequence(),
                    request.details()
                            .<Operation>map(details -> new Operation.Detailed(details, request.operation()))
                            .orElse(request.operation()),
                    request.deadline());
            var key = SecretKey.fromSeed(bytes(vector.get("seed")));
            assertEquals(request, key.sign(Bytes.of(bytes(vector.get("network"))), body));
        }
    }

    @Test
    void aNonceMayFollowTheDeadline() throws Exception {
        JsonNode vectors = Vectors.ALL.get("requests");
        byte[] plain = bytes(vectors.get(vectors.size() - 1).get("bytes"));
        // The first bytes of the signature become the nonce.
        var request = new Request(Arrays.copyOf(plain, plain.length + 8));
        assertEquals(
                new Request(plain).deadline().orElseThrow(), request.deadline().orElseThrow());
        assertThrows(MalformedException.class, () -> new Request(Arrays.copyOf(plain, plain.length + 32)));
    }

    @Test
    void malformedRequestsAreRefused() {
        for (var vector : Vectors.ALL.get("malformed_requests").properties()) {
            assertThrows(MalformedException.class, () -> new Request(bytes(vector.getValue())), vector.getKey());
        }
    }

    @Test
    void entriesReadAndHashAsPublished() throws Exception {
        for (JsonNode vector : Vectors.ALL.get("entries")) {
            Entry entry = Borsh.decode(Entry.class, bytes(vector.get("bytes")));
            assertEquals(vector.get("reads"), reads(entry));
            assertArrayEquals(bytes(vector.get("bytes")), Borsh.encode(entry));
            assertEquals(vector.get("hash"), reads(entry.hash()));
            assertEquals(vector.get("movements"), reads(entry.movements()));
        }
    }

    @Test
    void recordsAndAccountNumbersReadAsPublished() throws Exception {
        JsonNode records = Vectors.ALL.get("records");
        for (JsonNode vector : records.get("accounts")) {
            byte[] record = bytes(vector.get("bytes"));
            assertEquals(vector.get("reads"), reads(Account.isIn(record) ? Account.fromRecord(record) : null));
        }
        for (JsonNode vector : records.get("currencies")) {
            assertEquals(vector.get("reads"), reads(CurrencyStatus.fromRecord(bytes(vector.get("bytes")))));
        }
        for (JsonNode vector : records.get("printed")) {
            String text = vector.get("text").asText();
            assertEquals(text, Account.print(vector.get("number").asLong()));
            assertEquals(vector.get("number").asLong(), Account.parse(text));
            assertThrows(MalformedException.class, () -> Account.parse(text + "1"));
        }
    }

    @Test
    void theRefusalsAreThoseThatTheFormatsList() throws IOException {
        String list = Files.readString(Path.of("../../docs/reference/formats.md"))
                .split("The refusals, from 0:")[1]
                .split("\\.")[0];
        assertEquals(
                List.of(Refusal.values()).toString(),
                "[" + list.replaceAll("[`\\s]", "").replace(",", ", ").toUpperCase(Locale.ROOT) + "]");
    }

    @TestFactory
    Stream<DynamicTest> theLightClientGivesEveryVerdict() {
        return Vectors.ALL.get("scenarios").properties().stream()
                .map(scenario -> dynamicTest(scenario.getKey(), () -> {
                    LightClient client =
                            startAt(scenario.getValue().get("pinned").asText());
                    assertEquals(
                            scenario.getValue().get("digest"),
                            reads(client.pinned().digest()));
                    for (JsonNode step : scenario.getValue().get("steps")) {
                        String name = step.get("blob").asText();
                        // Proofs of the state change nothing in a light client, and only the library reads them.
                        if (!name.matches("(checkpoint|receipt|page) .*")) {
                            continue;
                        }
                        long micros = step.path("now").asLong();
                        now = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
                        assertEquals(step.get("expect"), judge(client, name, blob(name)), name);
                    }
                }));
    }

    @Test
    void noByteOfAnAnswerCanBeChanged() throws Exception {
        var random = new Random(1);
        LightClient client = startAt("checkpoint 0");
        Set<String> rejections = Set.of("malformed", "invalid", "behind", "retired", "overruled");
        for (String name : List.of("receipt in epoch 1", "page in epoch 1", "checkpoint 1")) {
            for (int index = 0; index < blob(name).length; index++) {
                byte[] bent = blob(name);
                bent[index] ^= (byte) (1 << random.nextInt(8));
                assertTrue(rejections.contains(judge(client, name, bent).asText()), name + ", byte " + index);
            }
        }
    }

    @Test
    void aTrustFileKeepsWhatWasHeardAndAConflict() {
        LightClient client = startAt("checkpoint 0");
        client.update(checkpoint("checkpoint 1"));
        assertEquals(
                client.latest(),
                LightClient.fromBytes(client.toBytes(), () -> now).latest());
        assertThrows(VerificationException.class, () -> client.update(checkpoint("checkpoint 1 of a rival")));
        var error =
                assertThrows(VerificationException.class, LightClient.fromBytes(client.toBytes(), () -> now)::check);
        assertEquals(VerificationException.Reason.CONFLICT, error.reason());
    }

    @Test
    void amountsAreNeverRoundedOrWrapped() {
        var euro = new CurrencyStatus("EUR", 2, Optional.empty(), BigInteger.ZERO, 0);
        assertEquals(BigInteger.valueOf(250), euro.toMinorUnits(new BigDecimal("2.5")));
        assertThrows(MalformedException.class, () -> euro.toMinorUnits(new BigDecimal("2.500")));
        assertEquals("2.50", euro.toMajorUnits(BigInteger.valueOf(250)).toString());
        assertThrows(MalformedException.class, () -> euro.toMinorUnits(new BigDecimal("2.505")));

        var signer = new Signer(Bytes.of(new byte[32]), SecretKey.fromSeed(new byte[32]), Sender.client(0), 5);
        assertThrows(MalformedException.class, () -> signer.transfer(Transfer.of(0, 1, -1)));
        var tooMuch = new Transfer(0, 1, BigInteger.ONE.shiftLeft(64), UUID.randomUUID());
        assertThrows(MalformedException.class, () -> signer.transfer(tooMuch));
        assertEquals(5, signer.transfer(Transfer.of(0, 1, 1)).sequence());
    }

    private LightClient startAt(String name) {
        return new LightClient(checkpoint(name).checkpoint(), () -> now);
    }

    private static JsonNode judge(LightClient client, String name, byte[] bytes) throws Exception {
        try {
            switch (name.split(" ")[0]) {
                case "checkpoint":
                    return reads(client.update(Borsh.decode(CertifiedCheckpoint.class, bytes)) ? "moved" : "known");
                case "receipt":
                    Entry entry =
                            Borsh.decode(Responses.ProvedEntry.class, bytes).verify(client::verify);
                    return field("position", entry.position());
                case "page":
                    var page = Borsh.decode(Responses.LogPage.class, bytes);
                    page.proof().verify(page.entries(), client.verify(page.commitProof()));
                    return field(
                            "positions",
                            page.entries().stream().map(Entry::position).toList());
                default:
                    throw new AssertionError("the SDK has no type for the " + name);
            }
        } catch (MalformedException e) {
            return reads("malformed");
        } catch (VerificationException e) {
            return reads(e.reason());
        }
    }

    private static JsonNode field(String name, Object value) throws Exception {
        return Vectors.JSON.createObjectNode().set(name, reads(value));
    }
}
