package epochal.core;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The Borsh of an answer, which is read from its start to its end. */
public final class Answer {
    private final ByteBuffer bytes;

    Answer(ByteBuffer bytes) {
        this.bytes = bytes.order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Reads a value that {@link Borsh} knows. */
    public <T> T read(Class<T> type) {
        return Borsh.read(type, bytes);
    }

    /** Reads a {@code bool}. */
    public boolean bool() {
        return u8() != 0;
    }

    /** Reads a {@code u8}. */
    public int u8() {
        return Byte.toUnsignedInt(bytes.get());
    }

    /** Reads a {@code u32}. */
    public int u32() {
        return bytes.getInt();
    }

    /** Reads a {@code u64}. */
    public long u64() {
        return bytes.getLong();
    }

    /** Reads so many bytes. */
    public byte[] fixed(int size) {
        byte[] part = new byte[size];
        bytes.get(part);
        return part;
    }

    /** Reads a hash, a key or a network's id. */
    public Bytes hash() {
        return Bytes.of(fixed(32));
    }

    /** Reads all that is left. */
    public byte[] rest() {
        return fixed(bytes.remaining());
    }

    /** Returns whether nothing is left. */
    public boolean isEmpty() {
        return !bytes.hasRemaining();
    }

    /** Reads counted bytes, as an answer of their own. */
    public Answer counted() {
        int size = u32();
        var part = new Answer(bytes.slice(bytes.position(), size));
        bytes.position(bytes.position() + size);
        return part;
    }

    /** Reads a file's name. */
    public Path path() {
        return Path.of(new String(counted().rest(), Message.FILE_NAMES));
    }

    /** Reads an {@code Option}. */
    public <T> Optional<T> option(Function<Answer, T> item) {
        return bool() ? Optional.of(item.apply(this)) : Optional.empty();
    }

    /** Reads a {@code Vec}. */
    public <T> List<T> list(Function<Answer, T> item) {
        var items = new ArrayList<T>();
        for (int left = u32(); left > 0; left--) {
            items.add(item.apply(this));
        }
        return List.copyOf(items);
    }
}
