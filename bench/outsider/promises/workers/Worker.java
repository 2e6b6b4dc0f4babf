import epochal.*;
import epochal.ledger.*;
import java.io.*;
import java.nio.file.*;
import java.time.*;
import java.time.temporal.ChronoUnit;
import java.util.*;

/** Makes the calls that it reads, all at once, with the Java SDK, and prints what came of each. See ../sdks.go. */
public class Worker {
    static Client client;
    static Outbox outbox;

    static long micros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }

    static String call(String method, String name, long a, long b, long c) throws IOException {
        switch (method) {
            case "pay":
                var receipt = outbox.transfer(name, a, b, c);
                return "\"position\":%d,\"epoch\":%d,\"done\":%b".formatted(receipt.position(), receipt.entry().epoch(), receipt.isDone());
            case "balance":
                var read = client.balance(a);
                return "\"position\":%d,\"epoch\":%d,\"balance\":%d".formatted(read.position(), read.epoch(), read.balance());
            case "statement":
                long[] since = Arrays.stream(name.split(":")).mapToLong(Long::parseLong).toArray();
                var s = client.statement(a, new Statement.Mark(since[0], since[1], Instant.EPOCH.plus(since[2], ChronoUnit.MICROS)));
                return "\"position\":%d,\"epoch\":%d,\"opening\":%d,\"balance\":%d,\"items\":%s,\"mark\":\"%d:%d:%d\"".formatted(
                        s.mark().position(), s.epoch(), s.opening(), s.closing(),
                        s.lines().stream().map(l -> List.of(l.position(), a, l.change(), l.balance())).toList(),
                        s.mark().position(), s.mark().postings(), micros(s.mark().lastLine()));
            case "feed":
                var page = client.feed((int) a, b);
                return "\"next\":%d,\"items\":%s".formatted(
                        page.next(), page.items().stream().map(i -> List.of(i.entry().position(), i.account(), i.change())).toList());
            default:
                return "\"items\":" + client.log(b).stream().map(e -> List.of(e.position(), e.epoch(), micros(e.time()))).toList();
        }
    }

    static String failure(String kind, Throwable why) {
        return "\"error\":\"%s\",\"why\":\"%s\"".formatted(kind, why.toString().replaceAll("[^ -~]|[\"\\\\]", " "));
    }

    static void answer(String[] words) {
        String result;
        try {
            result = call(words[1], words[2], Long.parseLong(words[3]), Long.parseLong(words[4]), Long.parseLong(words[5]));
        } catch (OutcomeUnknownException e) {
            result = failure("unknown", e);
        } catch (CalledOffException e) {
            result = failure("called off", e);
        } catch (Throwable e) {
            result = failure("unexpected", e);
        }
        System.out.println(words[0] + " {" + result + "}");
    }

    public static void main(String[] args) throws IOException {
        var builder = Client.builder().endpoints(args[0].split(",")).digest(args[1]).trustFile(Path.of("epochal.trust"))
                .token(Files.readString(Path.of("../api.token")).strip()).caFile(Path.of("../api.pem")).timeout(Duration.ofSeconds(6));
        while (client == null) {
            try {
                client = builder.connect();
            } catch (OutcomeUnknownException e) {
                // The network may be down.
            }
        }
        client.hasSeen(Long.parseLong(args[3]));
        outbox = client.outbox(Path.of("outbox"), SecretKey.read(Path.of("../payer.key")), Sender.client(Integer.parseInt(args[2])));
        new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> new Thread(() -> answer(line.split(" "))).start());
    }
}
