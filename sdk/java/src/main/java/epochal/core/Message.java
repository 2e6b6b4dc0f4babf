package epochal.core;

import static epochal.MalformedException.require;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import java.util.function.BiConsumer;

/** The Borsh of a message to the library, which is written from its start to its end. */
public final class Message {
    /** How the JVM spells the names of files. */
    static final Charset FILE_NAMES = Charset.forName(System.getProperty("sun.jnu.encoding", "UTF-8"));

    private ByteBuffer bytes = ByteBuffer.allocate(256).order(ByteOrder.LITTLE_ENDIAN);

    Message() {}

    /** Adds a value that {@link Borsh} knows. A variant gets its number if the type is its interface. */
    public <T> Message value(Class<T> type, T value) {
        return raw(Borsh.encode(type, value));
    }

    /** Adds a {@code bool}. */
    public Message bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    /** Adds a {@code u8}. */
    public Message u8(int value) {
        room(1).put((byte) value);
        return this;
    }

    /** Adds a {@code u32}. */
    public Message u32(int value) {
        room(4).putInt(value);
        return this;
    }

    /** Adds a {@code u64}. */
    public Message u64(long value) {
        room(8).putLong(value);
        return this;
    }

    /** Adds bytes with no count. */
    public Message raw(byte[] part) {
        room(part.length).put(part);
        return this;
    }

    /** Adds bytes after their count. */
    public Message counted(byte[] part) {
        return u32(part.length).raw(part);
    }

    /** Adds a hash, a key or a network's id. */
    public Message hash(Bytes hash) {
        require(hash.size() == 32, "a key, a hash or a network's id has 32 bytes");
        return raw(hash.toArray());
    }

    /** Adds a {@code String}. */
    public Message text(String text) {
        return value(String.class, text);
    }

    /** Adds a file's name. */
    public Message path(Path path) {
        return counted(path.toAbsolutePath().toFile().getPath().getBytes(FILE_NAMES));
    }

    /** Adds an {@code Option}. */
    public <T> Message option(Optional<T> option, BiConsumer<Message, T> item) {
        bool(option.isPresent());
        option.ifPresent(present -> item.accept(this, present));
        return this;
    }

    /** Adds a {@code Vec}. */
    public <T> Message list(Collection<T> items, BiConsumer<Message, T> item) {
        u32(items.size());
        items.forEach(each -> item.accept(this, each));
        return this;
    }

    /** Has the library compute it, if it is a {@link Pure} function's. */
    public Answer compute() {
        Native.require();
        return Native.answer(Native.compute(toBytes()));
    }

    byte[] toBytes() {
        return Arrays.copyOf(bytes.array(), bytes.position());
    }

    private ByteBuffer room(int size) {
        if (bytes.remaining() < size) {
            bytes = ByteBuffer.allocate(Math.max(2 * bytes.capacity(), bytes.position() + size))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .put(bytes.flip());
        }
        return bytes;
    }
}
