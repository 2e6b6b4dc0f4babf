"""Borsh, read off type annotations, so that each format is declared once.

A dataclass or `tuple[A, B]` is its fields in order, `list[T]` or `tuple[T, ...]` a list, `T | None` an
option, and any other union a choice whose variants are numbered in the order written. So are the members of
an enum.
"""

import dataclasses
import enum
import functools
import struct
import types
import typing
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple, TypeVar

from .errors import Malformed

T = TypeVar("T")


class Reader:
    __slots__ = ("at", "data")

    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    @property
    def left(self) -> int:
        return len(self.data) - self.at

    def peek(self, count: int) -> bytes:
        return self.data[self.at : self.at + count]

    def take(self, count: int) -> bytes:
        taken = self.data[self.at : self.at + count]
        if len(taken) < count:
            raise Malformed("the bytes are cut short")
        self.at += count
        return taken

    def unpack(self, layout: struct.Struct) -> tuple[Any, ...]:
        try:
            values = layout.unpack_from(self.data, self.at)
        except struct.error:
            raise Malformed("the bytes are cut short") from None
        self.at += layout.size
        return values


class Codec(NamedTuple):
    write: Callable[[Any], bytes]
    read: Callable[[Reader], Any]
    layout: str = ""
    """How `struct` reads it, if it can. A dataclass of such fields is read in one step."""

    def mapped(self, to_plain: Callable[[Any], Any], from_plain: Callable[[Any], Any]) -> "Codec":
        return Codec(lambda value: self.write(to_plain(value)), lambda reader: from_plain(self.read(reader)))


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise Malformed(otherwise)


def integer(size: int) -> Codec:
    def write(value: int) -> bytes:
        if not (type(value) is int and 0 <= value < 1 << 8 * size):
            raise Malformed(f"{value!r} is not a whole number from 0 to 2^{8 * size} - 1")
        return value.to_bytes(size, "little")

    letter = {1: "B", 4: "I", 8: "Q"}[size]
    layout = struct.Struct("<" + letter)
    return Codec(write, lambda reader: reader.unpack(layout)[0], letter)


def fixed(size: int) -> Codec:
    def write(value: bytes) -> bytes:
        if not (isinstance(value, bytes) and len(value) == size):
            raise Malformed(f"expected exactly {size} bytes")
        return value

    return Codec(write, lambda reader: reader.take(size), f"{size}s")


def signed(size: int) -> Codec:
    return fixed(size).mapped(
        lambda value: value.to_bytes(size, "little", signed=True),
        lambda data: int.from_bytes(data, "little", signed=True),
    )


_COUNT = integer(4)
BYTES = Codec(lambda value: _COUNT.write(len(value)) + value, lambda reader: reader.take(_COUNT.read(reader)))
REST = Codec(bytes, lambda reader: reader.take(reader.left))

U8 = Annotated[int, integer(1)]
U32 = Annotated[int, integer(4)]
U64 = Annotated[int, integer(8)]
I32 = Annotated[int, signed(4)]
I128 = Annotated[int, signed(16)]
Hash = Annotated[bytes, fixed(32)]
Key = Annotated[bytes, fixed(32)]


def encode(value: object, kind: Any = None) -> bytes:
    return _codec(kind or type(value)).write(value)


@typing.overload
def decode(kind: type[T], data: bytes) -> T: ...
@typing.overload
def decode(kind: Any, data: bytes) -> Any: ...
def decode(kind: Any, data: bytes) -> Any:
    """Decodes all of `data`; anything left over is an error."""
    reader = Reader(data)
    value = _codec(kind).read(reader)
    require(reader.left == 0, "there are bytes left over")
    return value


def read(kind: Any, reader: Reader) -> Any:
    """Decodes the next value."""
    return _codec(kind).read(reader)


class KeepsEncoding:
    """A frozen dataclass that need not be encoded again once decoded, since a value has only one encoding."""

    @functools.cached_property
    def encoded(self) -> bytes:
        return encode(self)


def _derive(kind: Any) -> Codec:
    origin, arguments = typing.get_origin(kind), typing.get_args(kind)
    if origin is Annotated:
        return typing.cast(Codec, arguments[1])
    if origin is list or (origin is tuple and arguments[-1] is ...):
        return _list(_codec(arguments[0]), origin)
    if origin is tuple:
        return _in_turn([_codec(argument) for argument in arguments])
    if origin in (types.UnionType, typing.Union):
        return _option(_codec(arguments[0])) if arguments[1] is types.NoneType else _choice(arguments)
    if dataclasses.is_dataclass(kind):
        return _fields(kind)
    if issubclass(kind, enum.Enum):
        return _one_of(list(kind))
    return _PLAIN[kind]


_codec: Callable[[Any], Codec] = functools.cache(_derive)


def _one_of(values: list[Any]) -> Codec:
    def write(value: Any) -> bytes:
        if value not in values:
            raise Malformed(f"expected one of {values}, not {value!r}")
        return bytes([values.index(value)])

    def read(reader: Reader) -> Any:
        (number,) = reader.take(1)
        if number >= len(values):
            raise Malformed("there is no such variant")
        return values[number]

    return Codec(write, read)


def _choice(variants: tuple[type, ...]) -> Codec:
    tag, codecs = _one_of(list(variants)), {variant: _codec(variant) for variant in variants}
    return Codec(
        lambda value: tag.write(type(value)) + codecs[type(value)].write(value),
        lambda reader: codecs[tag.read(reader)].read(reader),
    )


def _option(item: Codec) -> Codec:
    is_present = _PLAIN[bool]
    return Codec(
        lambda value: (
            is_present.write(False) if value is None else is_present.write(True) + item.write(value)
        ),
        lambda reader: item.read(reader) if is_present.read(reader) else None,
    )


def _list(item: Codec, kind: Callable[[list[Any]], Any]) -> Codec:
    size = struct.calcsize(layout := "<" + item.layout)

    def read(reader: Reader) -> Any:
        count = _COUNT.read(reader)
        if size:
            return kind([value for (value,) in struct.iter_unpack(layout, reader.take(count * size))])
        return kind([item.read(reader) for _ in range(count)])

    return Codec(lambda values: _COUNT.write(len(values)) + b"".join(map(item.write, values)), read)


def _in_turn(codecs: list[Codec]) -> Codec:
    return Codec(
        lambda values: b"".join([codec.write(value) for codec, value in zip(codecs, values, strict=True)]),
        lambda reader: tuple([codec.read(reader) for codec in codecs]),
    )


def _fields(kind: Any) -> Codec:
    fields = [(field.name, _codec(field.type)) for field in dataclasses.fields(kind)]
    writers = [(name, codec.write) for name, codec in fields]
    readers = [codec.read for _, codec in fields]

    def write(value: Any) -> bytes:
        return b"".join([write(getattr(value, name)) for name, write in writers])

    def read(reader: Reader) -> Any:
        return kind(*[read(reader) for read in readers])

    def read_and_keep(reader: Reader) -> Any:
        start, value = reader.at, read(reader)
        vars(value)["encoded"] = reader.data[start : reader.at]
        return value

    if all(codec.layout for _, codec in fields):
        layout = struct.Struct("<" + "".join(codec.layout for _, codec in fields))
        return Codec(write, lambda reader: kind(*reader.unpack(layout)))
    return Codec(write, read_and_keep if issubclass(kind, KeepsEncoding) else read)


def _text(data: bytes) -> str:
    try:
        return data.decode()
    except UnicodeDecodeError:
        raise Malformed("a string is not UTF-8") from None


_PLAIN: dict[type, Codec] = {
    bool: _one_of([False, True]),
    bytes: BYTES,
    str: BYTES.mapped(str.encode, _text),
}
