package epochal.codec;

import static epochal.MalformedException.require;

import epochal.MalformedException;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Borsh, derived from the declarations of records, so that each format of {@code docs/reference/formats.md} is
 * declared once.
 *
 * <p>A record is its components in order, and a sealed interface a choice among its {@link Variant}s. {@code byte},
 * {@code int} and {@code long} are unsigned. A {@link BigInteger} is an amount and an {@link Instant} a time, both
 * of 64 bits. A {@link UUID} is its 16 bytes. {@link Bytes} in a list are hashes.
 */
public final class Borsh {
    private record Codec(BiConsumer<Object, ByteArrayOutputStream> writer, Function<ByteBuffer, Object> reader) {
        /** Derives the codec of a type that is represented as this one's. */
        <A, B> Codec map(Class<A> plain, Function<A, B> decode, Class<B> type, Function<B, A> encode) {
            return new Codec(
                    (value, out) -> writer.accept(encode.apply(type.cast(value)), out),
                    in -> decode.apply(plain.cast(reader.apply(in))));
        }
    }

    private static final Codec U8 = new Codec((value, out) -> out.write((Byte) value), ByteBuffer::get);
    private static final Codec U32 = new Codec((value, out) -> write((Integer) value, 4, out), ByteBuffer::getInt);
    private static final Codec U64 = new Codec((value, out) -> write((Long) value, 8, out), ByteBuffer::getLong);
    private static final Codec BOOL = oneOf(List.of(false, true));
    private static final Codec REST =
            new Codec((value, out) -> out.writeBytes((byte[]) value), in -> take(in, in.remaining()));
    private static final Codec COUNTED = new Codec(
            (value, out) -> {
                write(((byte[]) value).length, 4, out);
                out.writeBytes((byte[]) value);
            },
            in -> take(in, in.getInt()));

    private static final Map<Class<?>, Codec> PLAIN = Map.ofEntries(
            Map.entry(boolean.class, BOOL),
            Map.entry(byte.class, U8),
            Map.entry(int.class, U32),
            Map.entry(Integer.class, U32),
            Map.entry(long.class, U64),
            Map.entry(Long.class, U64),
            Map.entry(BigInteger.class, U64.map(Long.class, Borsh::unsigned, BigInteger.class, Borsh::amount)),
            Map.entry(Instant.class, U64.map(Long.class, Borsh::instant, Instant.class, Borsh::micros)),
            Map.entry(UUID.class, fixed(16).map(byte[].class, Borsh::uuid, UUID.class, Borsh::bytes)),
            Map.entry(String.class, COUNTED.map(byte[].class, Borsh::text, String.class, Borsh::utf8)),
            Map.entry(Bytes.class, asBytes(COUNTED)));

    private static final ClassValue<Codec> CODECS = new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
            return derive(type);
        }
    };

    private Borsh() {}

    /** Encodes a record. A variant is encoded without its number, unless it is a component of another record. */
    public static byte[] encode(Record value) {
        return encodeAs(value.getClass(), value);
    }

    /** Encodes a value of that type. A variant is encoded with its number if the type is its interface. */
    public static <T> byte[] encode(Class<T> type, T value) {
        return encodeAs(type, value);
    }

    private static byte[] encodeAs(Class<?> type, Object value) {
        var out = new ByteArrayOutputStream(128);
        CODECS.get(type).writer.accept(value, out);
        return out.toByteArray();
    }

    /** Decodes all of the bytes, or throws {@link MalformedException}. */
    public static <T> T decode(Class<T> type, byte[] bytes) {
        var in = ByteBuffer.wrap(bytes);
        T value = read(type, in);
        require(!in.hasRemaining(), "there are bytes left over");
        return value;
    }

    /** Decodes the start of the bytes, and ignores the rest. */
    public static <T> T decodePrefix(Class<T> type, byte[] bytes) {
        return read(type, ByteBuffer.wrap(bytes));
    }

    /** Decodes the next value in a buffer. */
    public static <T> T read(Class<T> type, ByteBuffer in) {
        try {
            return type.cast(CODECS.get(type).reader.apply(in.order(ByteOrder.LITTLE_ENDIAN)));
        } catch (BufferUnderflowException e) {
            throw new MalformedException("the bytes are cut short");
        }
    }

    /** Returns the value of 64 unsigned bits. */
    public static BigInteger unsigned(long bits) {
        BigInteger low = BigInteger.valueOf(bits & Long.MAX_VALUE);
        return bits < 0 ? low.setBit(63) : low;
    }

    private static Codec derive(Class<?> type) {
        if (PLAIN.containsKey(type)) {
            return PLAIN.get(type);
        } else if (type.isEnum()) {
            return oneOf(List.of(type.getEnumConstants()));
        } else if (type.isRecord()) {
            return fields(type);
        } else if (type.isSealed()) {
            return choice(type);
        }
        Constructor<?> parser = reflect(() -> type.getConstructor(byte[].class));
        return new Codec(
                (value, out) -> COUNTED.writer.accept(((Embedded) value).toBytes(), out),
                in -> reflect(() -> parser.newInstance(COUNTED.reader.apply(in))));
    }

    private static Codec fields(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        Constructor<?> constructor = reflect(() -> type.getDeclaredConstructor(types));
        constructor.setAccessible(true);
        List<Method> accessors =
                Stream.of(components).map(RecordComponent::getAccessor).toList();
        accessors.forEach(accessor -> accessor.setAccessible(true));
        List<Codec> codecs = Stream.of(components).map(Borsh::field).toList();
        return new Codec(
                (value, out) -> {
                    for (int i = 0; i < codecs.size(); i++) {
                        Method accessor = accessors.get(i);
                        codecs.get(i).writer.accept(reflect(() -> accessor.invoke(value)), out);
                    }
                },
                in -> {
                    Object[] values = new Object[codecs.size()];
                    Arrays.setAll(values, i -> codecs.get(i).reader.apply(in));
                    return reflect(() -> constructor.newInstance(values));
                });
    }

    private static Codec field(RecordComponent component) {
        boolean isTrailing = component.isAnnotationPresent(Trailing.class);
        if (component.getGenericType() instanceof ParameterizedType generic) {
            Class<?> itemType = (Class<?>) generic.getActualTypeArguments()[0];
            Codec item = itemType == Bytes.class ? asBytes(fixed(32)) : CODECS.get(itemType);
            return component.getType() == List.class ? list(item) : option(item, !isTrailing);
        }
        Except refused = component.getAnnotation(Except.class);
        if (refused != null) {
            return except(refused.value(), CODECS.get(component.getType()));
        }
        Fixed size = component.getAnnotation(Fixed.class);
        if (size == null) {
            return isTrailing ? asBytes(REST) : CODECS.get(component.getType());
        } else if (component.getType() == Bytes.class) {
            return asBytes(fixed(size.value()));
        }
        return fixed(size.value())
                .map(
                        byte[].class,
                        bytes -> text(bytes).replaceFirst("\0+\\z", ""),
                        String.class,
                        text -> Arrays.copyOf(utf8(text), size.value()));
    }

    private static Stream<Class<?>> variantsOf(Class<?> type) {
        return type.isSealed() ? Stream.of(type.getPermittedSubclasses()).flatMap(Borsh::variantsOf) : Stream.of(type);
    }

    private static Codec choice(Class<?> type) {
        List<Class<?>> variants = variantsOf(type)
                .sorted(Comparator.comparingInt(
                        variant -> variant.getAnnotation(Variant.class).value()))
                .toList();
        Codec tag = oneOf(variants);
        return new Codec(
                (value, out) -> {
                    tag.writer.accept(value.getClass(), out);
                    CODECS.get(value.getClass()).writer.accept(value, out);
                },
                in -> CODECS.get((Class<?>) tag.reader.apply(in)).reader.apply(in));
    }

    private static Codec except(int variant, Codec choice) {
        return new Codec(choice.writer, in -> {
            require(in.duplicate().get() != variant, "that variant cannot stand here");
            return choice.reader.apply(in);
        });
    }

    private static Codec oneOf(List<?> values) {
        return new Codec((value, out) -> out.write(values.indexOf(value)), in -> {
            int number = Byte.toUnsignedInt(in.get());
            require(number < values.size(), "there is no such variant");
            return values.get(number);
        });
    }

    private static Codec option(Codec item, boolean isTagged) {
        return new Codec(
                (value, out) -> {
                    Optional<?> option = (Optional<?>) value;
                    if (isTagged) {
                        BOOL.writer.accept(option.isPresent(), out);
                    }
                    option.ifPresent(present -> item.writer.accept(present, out));
                },
                in -> {
                    boolean isPresent = isTagged ? (Boolean) BOOL.reader.apply(in) : in.hasRemaining();
                    return isPresent ? Optional.of(item.reader.apply(in)) : Optional.empty();
                });
    }

    private static Codec list(Codec item) {
        return new Codec(
                (value, out) -> {
                    List<?> items = (List<?>) value;
                    write(items.size(), 4, out);
                    items.forEach(each -> item.writer.accept(each, out));
                },
                in -> {
                    // Nothing is allocated ahead, so a false count only runs out of bytes.
                    var items = new ArrayList<>();
                    for (long left = Integer.toUnsignedLong(in.getInt()); left > 0; left--) {
                        items.add(item.reader.apply(in));
                    }
                    return List.copyOf(items);
                });
    }

    private static Codec fixed(int size) {
        return new Codec(
                (value, out) -> {
                    require(((byte[]) value).length == size, "a key, hash or signature has the wrong length");
                    out.writeBytes((byte[]) value);
                },
                in -> take(in, size));
    }

    private static Codec asBytes(Codec array) {
        return array.map(byte[].class, Bytes::of, Bytes.class, Bytes::toArray);
    }

    private static void write(long value, int size, ByteArrayOutputStream out) {
        byte[] bytes = new byte[size];
        for (int i = 0; i < size; i++) {
            bytes[i] = (byte) (value >>> 8 * i);
        }
        out.writeBytes(bytes);
    }

    private static byte[] take(ByteBuffer in, int count) {
        require(count >= 0 && count <= in.remaining(), "the bytes are cut short");
        byte[] bytes = new byte[count];
        in.get(bytes);
        return bytes;
    }

    private static long amount(BigInteger value) {
        require(value.signum() >= 0 && value.bitLength() <= 64, "an amount is from 0 to 2^64 - 1");
        return value.longValue();
    }

    private static Instant instant(long micros) {
        return Instant.ofEpochSecond(
                Long.divideUnsigned(micros, 1_000_000), Long.remainderUnsigned(micros, 1_000_000) * 1_000);
    }

    private static long micros(Instant time) {
        require(!time.isBefore(Instant.EPOCH) && !time.isAfter(instant(-1)), "the time is out of range");
        return time.getEpochSecond() * 1_000_000 + time.getNano() / 1_000;
    }

    private static UUID uuid(byte[] bytes) {
        var buffer = ByteBuffer.wrap(bytes);
        return new UUID(buffer.getLong(), buffer.getLong());
    }

    private static byte[] bytes(UUID uuid) {
        return ByteBuffer.allocate(16)
                .putLong(uuid.getMostSignificantBits())
                .putLong(uuid.getLeastSignificantBits())
                .array();
    }

    private static String text(byte[] bytes) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new MalformedException("a string is not UTF-8");
        }
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    /** Runs a reflective call, and passes on what a record's constructor throws when it validates. */
    private static <T> T reflect(Callable<T> call) {
        try {
            return call.call();
        } catch (Exception e) {
            Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
            throw cause instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(cause);
        }
    }
}
