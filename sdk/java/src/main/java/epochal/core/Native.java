package epochal.core;

import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The functions of {@code crates/binding-java}. A handle is a number in a table there, so a wrong one is only an error.
 *
 * <p>Each function gives a byte that says whether it has failed, and then its answer or its failure.
 */
final class Native {
    private static final Optional<String> UNUSABLE = Library.load();

    private Native() {}

    /** Throws unless the library is loaded. Every call says why, which an error in a class's initialiser would not. */
    static void require() {
        if (UNUSABLE.isPresent()) {
            throw new UnsatisfiedLinkError(UNUSABLE.get());
        }
    }

    /** Returns a function's answer, or throws its failure. */
    static Answer answer(byte[] result) {
        var answer = new Answer(ByteBuffer.wrap(result));
        if (answer.bool()) {
            throw Failures.of(answer);
        }
        return answer;
    }

    /** Gives the handle of a new core. */
    static native byte[] start();

    static native byte[] send(long core, byte[] messages);

    /** Waits until the core has something to say. Gives a count, and for each a kind, an id and counted bytes. */
    static native byte[] take(long core);

    /** Gives the handle of the object that stands for the core's client. */
    static native byte[] client(long core);

    /** Gives the handle of a new object. */
    static native byte[] make(byte[] make);

    static native byte[] call(long object, byte[] method);

    static native byte[] compute(byte[] function);

    /** Drops a core or an object. */
    static native byte[] release(long handle);
}
