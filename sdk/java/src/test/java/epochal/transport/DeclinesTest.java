package epochal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import epochal.v1.Epochal.Problem;
import org.junit.jupiter.api.Test;

/** How many validators it takes to decline a call. */
class DeclinesTest {
    @Test
    void listedMembersDeclineACallOnlyOnceTheyAreHalfOfAllEndpoints() {
        var declines = new Declines(() -> 10, () -> 1, 0);
        var lie = AttemptError.of(
                Problem.newBuilder().setCode(Problem.Code.MALFORMED).build(), 0);
        for (int listed = 1; listed <= 5; listed++) {
            assertEquals(listed == 5, declines.note(listed, true, lie).isPresent());
        }
    }
}
