"""Every hash and signature says what it is of, so that none can be passed off as another."""

import functools

from blake3 import blake3


def hash_as(name: str, data: bytes) -> bytes:
    return blake3(data, key=_key(name)).digest()


@functools.cache
def _key(name: str) -> bytes:
    return f"epochal {name}".encode().ljust(32, b"\0")


def frame(network: bytes, purpose: str, message: bytes) -> bytes:
    namespace = f"epochal/{purpose}/".encode() + network
    return bytes([len(namespace)]) + namespace + message
