"""What the Rust client does on the caller's thread, with its failures as this package's errors."""

from . import _native


def error_of(failure: bytes) -> Exception:
    # Some errors hold values whose own modules need this one.
    from .failures import decode_failure

    return decode_failure(failure)


def compute(*function: bytes) -> bytes:
    try:
        return _native.compute(b"".join(function))
    except _native.Failed as failed:
        raise error_of(*failed.args) from None


def make(*what: bytes) -> _native.Object:
    try:
        return _native.Object(b"".join(what))
    except _native.Failed as failed:
        raise error_of(*failed.args) from None


def call(on: _native.Object, *method: bytes, may_block: bool = False) -> bytes:
    try:
        return (on.call_blocking if may_block else on.call)(b"".join(method))
    except _native.Failed as failed:
        raise error_of(*failed.args) from None
