package epochal.core;

import java.lang.ref.Cleaner;
import java.lang.ref.Reference;

/** Something in the library that has state and needs no network, such as a key. Threads may share it. */
public final class NativeObject {
    private static final Cleaner CLEANER = Cleaner.create();

    private final long handle;
    private final Cleaner.Cleanable cleanable;

    NativeObject(long handle) {
        this.handle = handle;
        cleanable = CLEANER.register(this, () -> Native.release(handle));
    }

    /** Makes one from a {@link Make}'s message. */
    public static NativeObject of(Message make) {
        Native.require();
        return new NativeObject(Native.answer(Native.make(make.toBytes())).u64());
    }

    /** Drops it now, and not once it is garbage. Later calls fail. */
    public void release() {
        cleanable.clean();
    }

    /** Answers a {@link Method}'s message, on this thread. */
    public Answer call(Message method) {
        try {
            return Native.answer(Native.call(handle, method.toBytes()));
        } finally {
            Reference.reachabilityFence(this);
        }
    }
}
