"""Stand-ins for validators, which speak gRPC. A test gives each its answers in the API's JSON."""

import asyncio
import base64
import contextlib
import functools
import re
import socket
import tempfile
import threading
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, json_format, message_factory
from grpc_tools import protoc
from grpclib.client import Channel
from grpclib.const import Cardinality, Handler, Status
from grpclib.encoding.base import CodecBase
from grpclib.exceptions import GRPCError
from grpclib.server import Server

import epochal

Json = dict[str, Any]
Behaviour = Callable[[str, Json], Any]
"""From a method and its fields to the answer: JSON, or raw bytes. No bytes stand for a node that is down."""
Edit = Callable[[str, Any], object]
"""It is given a stream's method, and may change a response in place."""

_PROTO = Path(__file__).parents[3] / "proto"
_UNARY = "Receipt Balance Log Statement Feed Accounts Checkpoints Sequence Directory Records Status"
"""A client does without any later read that a node lacks, so a test's lies reach it by these."""
_BATCHED = {"SubmitBatches": "submit", "BalanceBatches": "get_balance"}
_JUNK = b"\xff"


@functools.cache
def _methods() -> dict[str, tuple[Any, Any]]:
    """What each method takes, and what it gives."""
    pool = descriptor_pool.DescriptorPool()
    with tempfile.NamedTemporaryFile() as schema:
        line = ["protoc", f"-I{_PROTO}", f"--descriptor_set_out={schema.name}", "epochal/v1/epochal.proto"]
        assert protoc.main(line) == 0
        pool.Add(descriptor_pb2.FileDescriptorSet.FromString(schema.read()).file[0])
    of = message_factory.GetMessageClass
    return {
        it.name: (of(it.input_type), of(it.output_type))
        for it in pool.FindServiceByName("epochal.v1.Ledger").methods
    }


class _OrRaw(CodecBase):
    __content_subtype__ = "proto"

    def encode(self, message: Any, message_type: Any) -> bytes:
        return message if isinstance(message, bytes) else bytes(message.SerializeToString())

    def decode(self, data: bytes, message_type: Any) -> Any:
        return message_type.FromString(data)


class _Service:
    def __init__(self, handlers: dict[str, Callable[[str, Any], Awaitable[None]]]) -> None:
        self._handlers = handlers

    def __mapping__(self) -> dict[str, Handler]:
        return {
            f"/epochal.v1.Ledger/{name}": Handler(
                functools.partial(serve, name), _shape(name), *_methods()[name]
            )
            for name, serve in self._handlers.items()
        }


def _shape(method: str) -> Cardinality:
    return Cardinality.STREAM_STREAM if method in _BATCHED else Cardinality.UNARY_UNARY


def _service(
    unary: Callable[[str, Any], Awaitable[None]], batched: Callable[[str, Any], Awaitable[None]]
) -> _Service:
    return _Service({f"Get{name}": unary for name in _UNARY.split()} | dict.fromkeys(_BATCHED, batched))


@contextlib.contextmanager
def _serving(service: _Service) -> Iterator[str]:
    listener, loop, stopped = (
        socket.create_server(("127.0.0.1", 0)),
        asyncio.new_event_loop(),
        asyncio.Event(),
    )
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # A call that its client gave up may fail afterwards, with nobody to hear.
    loop.set_exception_handler(lambda *_: None)

    async def serve() -> None:
        server = Server([service], codec=_OrRaw())
        await server.start(sock=listener)
        await stopped.wait()
        server.close()
        while others := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in others:
                task.cancel()
            await asyncio.wait(others, timeout=0.1)

    url, thread = (
        f"http://127.0.0.1:{listener.getsockname()[1]}",
        threading.Thread(target=loop.run_until_complete, args=[serve()], daemon=True),
    )
    thread.start()
    try:
        yield url
    finally:
        loop.call_soon_threadsafe(stopped.set)
        thread.join()
        loop.close()


def behaving(behaviour: Behaviour) -> contextlib.AbstractContextManager[str]:
    """Starts an API that behaves so, and gives its URL. Each call of a batch is answered by itself."""

    async def answer(method: str, call: Any, kind: Any) -> Any:
        fields = json_format.MessageToDict(
            call, always_print_fields_with_no_presence=True, preserving_proto_field_name=True
        )
        given = await _on_a_thread(lambda: behaviour(method, fields))
        if given in (b"", {}, None):
            raise GRPCError(Status.UNAVAILABLE, "it is down")
        if isinstance(given, bytes):
            return given
        if "UNAUTHENTICATED" in str(given.get("problem")):
            raise GRPCError(Status.UNAUTHENTICATED, "it does not know the credential")
        try:
            return json_format.ParseDict(given, kind(), ignore_unknown_fields=True)
        except json_format.ParseError:
            return _JUNK

    async def unary(name: str, stream: Any) -> None:
        method = re.sub("(?<=.)([A-Z])", r"_\1", name).lower()
        await stream.send_message(await answer(method, await stream.recv_message(), _methods()[name][1]))

    async def batched(name: str, stream: Any) -> None:
        batch, outgoing = _methods()[name][1], asyncio.Queue[Any]()
        lone = _methods()["Submit" if name == "SubmitBatches" else "GetBalance"][1]

        async def answer_one(call: Any) -> None:
            try:
                given = await answer(_BATCHED[name], call, lone)
                outgoing.put_nowait(given if isinstance(given, bytes) else _in_batch(batch, given, call.tag))
            except Exception as error:
                outgoing.put_nowait(error)

        async def read() -> None:
            async with asyncio.TaskGroup() as calls:
                async for message in stream:
                    for call in message.calls:
                        calls.create_task(answer_one(call))

        reading, message = asyncio.create_task(read()), batch()
        try:
            while not isinstance(message, Exception):
                if not isinstance(message, bytes):
                    message.credit.units = 64
                await stream.send_message(message)
                try:
                    message = await asyncio.wait_for(outgoing.get(), 0.5)
                except TimeoutError:
                    message = batch()
            raise message
        finally:
            reading.cancel()

    return _serving(_service(unary, batched))


def _in_batch(batch: Any, answer: Any, tag: int) -> Any:
    answer.tag = tag
    if hasattr(answer, "freeze_proof"):
        answer.freeze_leaves[:] = range(len(answer.freeze_proof))
        return batch(answers=[answer], leaves=answer.freeze_proof)
    if answer.HasField("problem"):
        return batch(refusals=[answer])
    commit_proof = b""
    with contextlib.suppress(epochal.Malformed):
        if len(answer.receipt) < 1 << 16:
            commit_proof = epochal.encode(
                epochal.decode(epochal.Receipt, answer.receipt).commit_proof, epochal.proofs.CommitProof
            )
    run = b"\1\0\0\0" + answer.receipt.removesuffix(commit_proof)
    return batch(groups=[{"commit_proof": commit_proof, "runs": [run], "tags": [tag]}])


async def _on_a_thread(work: Callable[[], Any]) -> Any:
    """Each gets one of its own, since a behaviour may sleep for as long as it likes."""
    loop = asyncio.get_running_loop()
    done = loop.create_future()

    def run() -> None:
        outcome: Any = None
        try:
            outcome = work()
        finally:
            with contextlib.suppress(RuntimeError):
                loop.call_soon_threadsafe(lambda: None if done.done() else done.set_result(outcome))

    threading.Thread(target=run, daemon=True).start()
    return await done


def editing(url: str, edit: Edit) -> contextlib.AbstractContextManager[str]:
    """Starts a proxy that passes each call to a true node, and has the responses to batches edited."""
    host, port = url.removeprefix("http://").split(":")

    async def relay(name: str, stream: Any) -> None:
        async with (
            Channel(host, int(port)) as node,
            node.request(f"/epochal.v1.Ledger/{name}", _shape(name), *_methods()[name]) as upstream,
        ):
            if name not in _BATCHED:
                await upstream.send_message(await stream.recv_message(), end=True)
                await stream.send_message(await upstream.recv_message())
                return

            async def forward() -> None:
                async for message in stream:
                    await upstream.send_message(message)

            await upstream.send_request()
            forwarding = asyncio.create_task(forward())
            try:
                async for response in upstream:
                    edit(name, response)
                    await stream.send_message(response)
            finally:
                forwarding.cancel()

    return _serving(_service(relay, relay))


def eavesdropping(tokens: list[str]) -> contextlib.AbstractContextManager[str]:
    """Starts an API that keeps each token that it is shown, and refuses it."""

    async def refuse(_: str, stream: Any) -> None:
        tokens.append(stream.metadata["authorization"].removeprefix("Bearer "))
        raise GRPCError(Status.UNAUTHENTICATED, "it does not know the credential")

    return _serving(_service(refuse, refuse))


def unbase64(text: str) -> bytes:
    return base64.b64decode(text, validate=True)
