"""One validator's API: JSON for lone calls, and gRPC for batches. Nothing that it says is believed here."""

import asyncio
import base64
import contextlib
import json
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from http.cookiejar import CookieJar, DefaultCookiePolicy
from typing import Any, Self, TypeVar

import anyio
import httpx
from google.protobuf.message import DecodeError

from . import limits
from .certificates import CertifiedCheckpoint
from .codec import decode, require
from .errors import EpochalError, Malformed
from .messages import METHODS

T = TypeVar("T")
Answer = dict[str, Any]

_CODES = dict(
    enumerate(
        [
            "CODE_UNSPECIFIED",
            "MALFORMED",
            "BAD_SIGNATURE",
            "UNKNOWN_SENDER",
            "WRONG_KEY",
            "NOT_FOUND",
            "BEYOND_WINDOW",
            "BUSY",
            "NO_QUORUM",
            "CATCHING_UP",
            "NOT_YET",
            "HISTORY_MISSING",
            "NO_STATEMENTS",
            "FORBIDDEN",
        ]
    )
)
_GRPC = {"Content-Type": "application/grpc", "TE": "trailers"}
_PREFIX_BYTES = 5
"""Before each message of gRPC: that it is not compressed, and its length."""

_MAX_BYTES = dict.fromkeys(["submit", "get_receipt", "get_balance", "get_sequence"], limits.MAX_ANSWER_BYTES)
_MAX_BYTES["get_status"] = limits.MAX_STATUS_BYTES


class Unreachable(EpochalError):
    """The connection failed, or what answered was not the API."""


class NoBatches(EpochalError):
    """The endpoint does not answer in gRPC, as behind a proxy for HTTP/1.1. Lone calls may still work."""


class Problem(EpochalError):
    """The validator named a problem, which proves nothing."""

    def __init__(self, code: str, message: str, position: int = 0, retry_after: float = 0) -> None:
        super().__init__(message)
        self.code, self.position, self.retry_after = code, position, retry_after

    @classmethod
    def in_message(cls, response: Any) -> Self:
        problem = response.problem
        code = _CODES.get(problem.code, str(problem.code))
        return cls(code, problem.message[:500], response.position, problem.retry_after_ms / 1000)


class Endpoint:
    def __init__(self, url: str, token: str | None, tls: ssl.SSLContext, *, is_listed: bool = False) -> None:
        self.url = url
        self.is_listed = is_listed
        """Whether the client has it from the directory."""
        self.caught_up_at = 0.0
        """When it last said that it had caught up."""
        self.owner = ""
        """Whose node it last said that it is."""
        self.signed_token = token if token and token.startswith("epochal-token-") else None
        self._ejected_until = 0.0
        self._attempts: set[asyncio.Task[Any]] = set()
        self._turns = asyncio.Semaphore(limits.MAX_CONNECTIONS)
        self.lone_calls = asyncio.Semaphore(limits.MAX_CONNECTIONS)
        """Submissions and balances wait here first, so that no backlog of them holds up the other calls."""
        self._token, self._tls = token, tls
        self._http = self._new_client(is_grpc=False)
        self._idle: list[httpx.AsyncClient] = []
        """Each has one connection, for one batch at a time. A node grants credit by the connection."""
        self._no_batches_until, self._has_spoken_grpc = 0.0, False

    def _new_client(self, *, is_grpc: bool) -> httpx.AsyncClient:
        shown = {"Authorization": f"Bearer {self._token}"} if self._token else {}
        return httpx.AsyncClient(
            base_url=self.url,
            headers={"Accept-Encoding": "identity"} | shown | (_GRPC if is_grpc else {}),
            verify=self._tls,
            http1=not is_grpc,
            http2=is_grpc,
            timeout=None,
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=limits.MAX_CONNECTIONS),
            cookies=CookieJar(DefaultCookiePolicy(allowed_domains=[])),
            trust_env=False,
        )

    @property
    def is_ejected(self) -> bool:
        return time.monotonic() < self._ejected_until

    @property
    def attempts(self) -> int:
        """How many calls are waiting for this validator."""
        return len(self._attempts)

    def count(self, attempt: asyncio.Task[Any]) -> None:
        """Counts it among the `attempts` until it ends."""
        self._attempts.add(attempt)
        attempt.add_done_callback(self._attempts.discard)

    def eject(self, seconds: float) -> None:
        self._ejected_until = max(self._ejected_until, time.monotonic() + seconds)

    async def call(self, method: str, fields: dict[str, str | int]) -> Answer:
        async def exchange() -> Answer:
            async with self._turns:
                return await self._exchange(method, fields)

        return await _shielded(exchange)

    async def call_batch(
        self, method: str, calls: Sequence[Mapping[str, object]], take: Callable[[Any], Awaitable[None]]
    ) -> None:
        """Sends one message on a stream of batches, and has each response taken until the stream ends."""
        if time.monotonic() < self._no_batches_until:
            raise NoBatches
        asked, answered = METHODS[method]
        message = asked(calls=calls).SerializeToString()
        body = len(message).to_bytes(_PREFIX_BYTES, "big") + message
        http = self._idle.pop() if self._idle else self._new_client(is_grpc=True)
        try:
            responses = self._responses(http, method, body)
            while (response := await _shielded(lambda: anext(responses, None))) is not None:
                try:
                    await take(answered.FromString(response))
                except DecodeError:
                    raise Malformed("a response is not protobuf") from None
        except BaseException:
            await asyncio.shield(http.aclose())
            raise
        if self._http.is_closed or len(self._idle) >= limits.MAX_CONNECTIONS:
            await http.aclose()
        else:
            self._idle.append(http)

    async def _responses(self, http: httpx.AsyncClient, method: str, body: bytes) -> AsyncIterator[bytes]:
        is_grpc, unread = False, bytearray()
        # A server for HTTP/1.1 hangs up. If one that has spoken gRPC does, it has more likely stopped.
        hanging_up = () if self._has_spoken_grpc else (httpx.ProtocolError, httpx.ReadError, httpx.WriteError)
        with _as_unreachable():
            request = http.build_request("POST", f"/epochal.v1.Ledger/{method}", content=body)
            with contextlib.suppress(*hanging_up):
                response = await http.send(request, stream=True)
                kind = response.headers.get("content-type", "")
                is_grpc = kind.startswith("application/grpc") and "grpc-status" not in response.headers
        if not is_grpc:
            # If it refuses this client, a lone call will hear why.
            self._no_batches_until = time.monotonic() + limits.NO_BATCHES
            raise NoBatches
        self._has_spoken_grpc = True
        with _as_unreachable():
            async for chunk in response.aiter_raw():
                unread += chunk
                while len(unread) >= _PREFIX_BYTES:
                    end = _PREFIX_BYTES + int.from_bytes(unread[:_PREFIX_BYTES], "big")
                    require(end <= limits.MAX_ANSWER_BYTES, "the answer is too long")
                    if len(unread) < end:
                        break
                    yield bytes(unread[_PREFIX_BYTES:end])
                    del unread[:end]

    async def _exchange(self, method: str, fields: dict[str, str | int]) -> Answer:
        body, most = bytearray(), _MAX_BYTES.get(method, limits.MAX_PAGE_BYTES)
        with _as_unreachable():
            async with self._http.stream("POST", f"/v1/{method}", json=fields) as response:
                async for chunk in response.aiter_raw():
                    body += chunk
                    require(len(body) <= most, "the answer is too long")
        if response.status_code == httpx.codes.UNAUTHORIZED:
            if "epochal-needs-tls" in response.headers:
                raise Problem("WRONG_SCHEME", "this port needs TLS, so write https://")
            raise Problem("UNAUTHENTICATED", "the credential is missing, wrong, expired or for another URL")
        try:
            answer = json.loads(body)
        except (ValueError, RecursionError):
            answer = None
        if isinstance(answer, dict) and isinstance(problem := answer.get("problem"), dict):
            code, message = str(problem.get("code")), str(problem.get("message"))[:500]
            raise Problem(code, message, number(answer, "position"), number(problem, "retry_after_ms") / 1000)
        if not (response.is_success and isinstance(answer, dict)):
            raise Unreachable(f"answers with HTTP status {response.status_code}: {bytes(body[:200])!r}")
        return answer

    async def checkpoints(self, from_epoch: int) -> tuple[list[CertifiedCheckpoint], int]:
        """A page of checkpoints, and the epoch that the validator says it is in."""
        return (await self.latest_checkpoints(from_epoch))[:2]

    async def latest_checkpoints(self, from_epoch: int) -> tuple[list[CertifiedCheckpoint], int, bool]:
        """The same, and whether it says that it has caught up. If not, it may not know of the last close."""
        answer = await self.call("get_checkpoints", {"from_epoch": str(from_epoch)})
        encoded = answer.get("checkpoints", [])
        require(isinstance(encoded, list), "the checkpoints are not a list")
        page = [decode(CertifiedCheckpoint, unbase64(text)) for text in encoded]
        in_order = all(each.checkpoint.epoch == epoch for epoch, each in enumerate(page, from_epoch))
        require(in_order, "the checkpoints are not those asked for")
        self.owner = str(answer.get("owner", ""))
        return page, number(answer, "epoch"), answer.get("caught_up") is True

    async def close(self) -> None:
        idle, self._idle = self._idle, []
        for http in (self._http, *idle):
            await http.aclose()


async def _shielded(exchange: Callable[[], Awaitable[T]]) -> T:
    """httpcore shields its clean-up from anyio's cancellation. With asyncio's, it leaks the connection."""
    scope = anyio.CancelScope()

    async def scoped() -> T:
        with scope:
            return await exchange()
        raise asyncio.CancelledError

    task = asyncio.create_task(scoped())
    # If the caller has been cancelled, nobody else takes its failure, and asyncio would print that.
    task.add_done_callback(lambda ended: ended.cancelled() or ended.exception())
    try:
        return await asyncio.shield(task)
    finally:
        scope.cancel()


@contextlib.contextmanager
def _as_unreachable() -> Iterator[None]:
    try:
        yield
    except Malformed:
        raise
    except Exception as error:
        # A hostile header can make httpx raise errors of any kind.
        raise _tls_problem(error) or Unreachable(f"cannot be reached: {error!r}") from None


def _tls_problem(error: BaseException | None) -> Problem | None:
    """What is wrong with the settings, if that is why a connection failed."""
    while error is not None:
        if isinstance(error, ssl.SSLCertVerificationError):
            return Problem("CERTIFICATE_REJECTED", f"its certificate is not accepted: {error}")
        if isinstance(error, ssl.SSLError) and error.reason in {
            "WRONG_VERSION_NUMBER",
            "RECORD_LAYER_FAILURE",
        }:
            return Problem("WRONG_SCHEME", "it does not speak TLS; check the port, or write http://")
        error = error.__cause__ or error.__context__
    return None


def number(answer: Answer, field: str) -> int:
    text = str(answer.get(field, 0))
    require(text.isascii() and text.isdigit() and len(text) <= 20 and int(text) < 1 << 64, f"bad `{field}`")
    return int(text)


def unbase64(text: Any) -> bytes:
    try:
        return base64.b64decode(text, validate=True)
    except (TypeError, ValueError):
        raise Malformed("a field is not base64") from None
