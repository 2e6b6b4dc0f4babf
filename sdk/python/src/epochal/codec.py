"""Borsh, read off type annotations, so that each format is declared once.

A dataclass is its fields in order, `tuple[T, ...]` a list, `T | None` an option, and any other union a choice
whose variants are numbered in the order written. So are the members of an enum.
"""

import dataclasses
import enum
import functools
import types
import typing
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple, TypeVar

from .errors import Malformed

T = TypeVar("T")


class Reader:
    def __init__(self, data: bytes) -> None:
        self._data, self._at = data, 0

    @property
    def left(self) -> int:
        return len(self._data) - self._at

    def peek(self, count: int) -> bytes:
        return self._data[self._at : self._at + count]

    def take(self, count: int) -> bytes:
        if count > self.left:
            raise Malformed("the bytes are cut short")
        self._at += count
        return self._data[self._at - count : self._at]


class Codec(NamedTuple):
    write: Callable[[Any], bytes]
    read: Callable[[Reader], Any]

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

    return Codec(write, lambda reader: int.from_bytes(reader.take(size), "little"))


def fixed(size: int) -> Codec:
    def write(value: bytes) -> bytes:
        require(isinstance(value, bytes) and len(value) == size, f"expected exactly {size} bytes")
        return value

    return Codec(write, lambda reader: reader.take(size))


_COUNT = integer(4)
_MAX_ITEMS = 1 << 16
"""The longest true list is a page of the log, with fewer entries than this."""
BYTES = Codec(lambda value: _COUNT.write(len(value)) + value, lambda reader: reader.take(_COUNT.read(reader)))
REST = Codec(bytes, lambda reader: reader.take(reader.left))

U8 = Annotated[int, integer(1)]
U32 = Annotated[int, integer(4)]
U64 = Annotated[int, integer(8)]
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


def decode_prefix(kind: type[T], data: bytes) -> T:
    """Decodes the start of `data`, and ignores the rest."""
    return typing.cast(T, _codec(kind).read(Reader(data)))


def _derive(kind: Any) -> Codec:
    origin, arguments = typing.get_origin(kind), typing.get_args(kind)
    if origin is Annotated:
        return typing.cast(Codec, arguments[1])
    if origin is tuple:
        return _list(_codec(arguments[0]))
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
        require(number < len(values), "there is no such variant")
        return values[number]

    return Codec(write, read)


def _choice(variants: tuple[type, ...]) -> Codec:
    tag = _one_of(list(variants))
    return Codec(
        lambda value: tag.write(type(value)) + encode(value),
        lambda reader: _codec(tag.read(reader)).read(reader),
    )


def _option(item: Codec) -> Codec:
    is_present = _PLAIN[bool]
    return Codec(
        lambda value: (
            is_present.write(False) if value is None else is_present.write(True) + item.write(value)
        ),
        lambda reader: item.read(reader) if is_present.read(reader) else None,
    )


def _list(item: Codec) -> Codec:
    def read(reader: Reader) -> tuple[Any, ...]:
        count = _COUNT.read(reader)
        require(count <= _MAX_ITEMS, "a list is too long")
        return tuple(item.read(reader) for _ in range(count))

    return Codec(lambda values: _COUNT.write(len(values)) + b"".join(map(item.write, values)), read)


def _fields(kind: Any) -> Codec:
    fields = [(field.name, _codec(field.type)) for field in dataclasses.fields(kind)]
    return Codec(
        lambda value: b"".join(codec.write(getattr(value, name)) for name, codec in fields),
        lambda reader: kind(*(codec.read(reader) for _, codec in fields)),
    )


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
