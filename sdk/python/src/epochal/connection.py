"""One Rust client, whose answers end the futures of an event loop."""

import asyncio
import itertools
import logging
import os
import struct
import threading
import weakref
from collections.abc import Callable
from typing import Any

from . import _native
from .codec import BYTES, U64, decode, encode, require
from .messages import In
from .native import error_of
from .outbox import Outbox
from .proofs import SharedProof

_ANSWER, _RECEIPT, _PROOF, _FAILED, _SIGN, _LOG, _ENDED = range(7)
_CALL = struct.Struct("<cQQ")
_LONGEST_SECONDS = 1e9
_BURST = 128
"""Calls leave together at the loop's next turn, so that they share a block. So many do not wait for it."""


class Connection:
    """It belongs to one process, and to one event loop at a time."""

    def __init__(self) -> None:
        try:
            self._core = _native.Core()
        except _native.Failed as failed:
            raise error_of(*failed.args) from None
        self._process = os.getpid()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._ids, self._unsent = itertools.count(), list[bytes]()
        self._open: dict[int, asyncio.Future[Any]] = {}
        self._proof = SharedProof(b"")
        self._ended: bytes | None = None
        self._closing: asyncio.Future[None] | None = None
        self.outboxes = weakref.WeakValueDictionary[int, Outbox]()
        """Those whose keys the client may ask to sign, by their numbers."""
        self.before_answers: Callable[[], None] | None = None

    @property
    def has_ended(self) -> bool:
        return self._ended is not None

    def client(self) -> _native.Object:
        try:
            return self._core.client()
        except _native.Failed as failed:
            raise error_of(*failed.args) from None

    async def call(self, call: bytes, deadline: float) -> Any:
        """The bytes of the answer. For a receipt, those of its entry and its `SharedProof`."""
        loop, unsent = asyncio.get_running_loop(), self._unsent
        if not unsent or loop is not self._loop:
            self._attach(loop)
            if self._ended:
                raise error_of(self._ended)
            loop.call_soon(self._flush)
        number, millis = next(self._ids), int(1000 * min(max(deadline, 0), _LONGEST_SECONDS))
        unsent.append(_CALL.pack(In.CALL, number, millis) + call)
        self._open[number] = answer = loop.create_future()
        if len(unsent) >= _BURST:
            self._flush()
        try:
            return await answer
        except asyncio.CancelledError:
            if self._open.pop(number, None):
                self._tell(In.CANCEL + encode(number, U64))
            raise

    async def close(self) -> None:
        """Calls that are open fail with their outcome unknown."""
        if self._process == os.getpid() and not self._ended:
            self._attach(loop := asyncio.get_running_loop())
            if not self._closing or self._closing.get_loop() is not loop:
                self._closing = loop.create_future()
            self.stop()
            await asyncio.shield(self._closing)

    def stop(self) -> None:
        """Any thread may call it."""
        if self._process == os.getpid():
            self._core.send(b"\1\0\0\0" + In.STOP)

    def _attach(self, loop: asyncio.AbstractEventLoop) -> None:
        require(
            self._process == os.getpid(), "an AsyncClient cannot cross a fork; connect one in each worker"
        )
        if loop is not self._loop and not self._ended:
            if self._loop and not self._loop.is_closed():
                require(not self._loop.is_running(), "an AsyncClient serves one event loop at a time")
                self._loop.remove_reader(self._core.bell())
            self._loop = loop
            self._open = {each: it for each, it in self._open.items() if not it.get_loop().is_closed()}
            loop.add_reader(self._core.bell(), self._take)

    def _tell(self, message: bytes) -> None:
        """Sends what is no call, after the calls that were made before it."""
        if self._loop and not self._ended:
            if not self._unsent:
                self._loop.call_soon(self._flush)
            self._unsent.append(message)

    def _flush(self) -> None:
        if unsent := self._unsent:
            messages = len(unsent).to_bytes(4, "little") + b"".join(unsent)
            unsent.clear()
            self._core.send(messages)

    def _take(self) -> None:
        taken, pop = self._core.take(), self._open.pop
        if self.before_answers:
            self.before_answers()
        for variant, number, rest in taken:
            if variant in (_RECEIPT, _ANSWER, _FAILED):
                if (answer := pop(number, None)) is None or answer.done():
                    continue
                if variant == _FAILED:
                    answer.set_exception(_error_or_why_not(rest))
                else:
                    answer.set_result((rest, self._proof) if variant == _RECEIPT else rest)
            elif variant == _PROOF:
                self._proof = SharedProof(rest)
            elif variant == _SIGN:
                self._sign(number, *decode(tuple[U64, bytes], rest))
            elif variant == _LOG:
                logging.getLogger("epochal").error("%s", rest.decode())
            elif variant == _ENDED:
                self._end(rest)

    def _sign(self, question: int, key: int, message: bytes) -> None:
        """The key may block, so it signs on another thread. The outbox is locked until it replies."""
        outbox, core = self.outboxes.get(key), self._core

        def reply(kind: In, rest: bytes) -> None:
            core.send(b"\1\0\0\0" + kind + encode(question, U64) + rest)

        def sign() -> None:
            try:
                if outbox is None:
                    raise LookupError("its call was given up")
                reply(In.SIGNED, BYTES.write(outbox._sign(message)))
            except BaseException as error:
                reply(In.NOT_SIGNED, encode(repr(error)))

        try:
            # An executor takes no work once the main thread has ended, and the loop's own may be full.
            threading.Thread(target=sign, name="epochal-signer", daemon=False).start()
        except RuntimeError as error:
            reply(In.NOT_SIGNED, encode(repr(error)))

    def _end(self, failure: bytes) -> None:
        self._ended = failure
        self._unsent.clear()
        asyncio.get_running_loop().remove_reader(self._core.bell())
        for answer in self._open.values():
            if not answer.done():
                answer.set_exception(error_of(failure))
        self._open.clear()
        if self._closing and not self._closing.get_loop().is_closed():
            self._closing.set_result(None)


def _error_or_why_not(failure: bytes) -> Exception:
    """A failure that cannot be read must not leave the other calls unanswered."""
    try:
        return error_of(failure)
    except Exception as error:
        return error
