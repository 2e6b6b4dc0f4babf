"""One validator's JSON API. Nothing that it says is believed here."""

import asyncio
import base64
import json
import ssl
import time
from http.cookiejar import CookieJar, DefaultCookiePolicy
from typing import Any

import anyio
import httpx

from . import limits
from .certificates import CertifiedCheckpoint
from .codec import decode, require
from .errors import EpochalError, Malformed

Answer = dict[str, Any]

_MAX_BYTES = dict.fromkeys(["submit", "get_receipt", "get_balance", "get_sequence"], limits.MAX_ANSWER_BYTES)
_MAX_BYTES["get_status"] = limits.MAX_STATUS_BYTES


class Unreachable(EpochalError):
    """The connection failed, or what answered was not the API."""


class Problem(EpochalError):
    """The validator named a problem, which proves nothing."""

    def __init__(self, code: str, message: str, position: int = 0, retry_after: float = 0) -> None:
        super().__init__(message)
        self.code, self.position, self.retry_after = code, position, retry_after


class Endpoint:
    def __init__(self, url: str, token: str | None, tls: ssl.SSLContext, *, is_listed: bool = False) -> None:
        self.url = url
        self.is_listed = is_listed
        """Whether the client has it from the directory."""
        self.caught_up_at = 0.0
        """When it last said that it had caught up."""
        self._ejected_until = 0.0
        self._attempts: set[asyncio.Task[Any]] = set()
        self._turns = asyncio.Semaphore(limits.MAX_CONNECTIONS)
        self._http = httpx.AsyncClient(
            base_url=url,
            headers={"Accept-Encoding": "identity"} | ({"Authorization": f"Bearer {token}"} if token else {}),
            verify=tls,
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
        # httpcore shields its clean-up from anyio's cancellation. With asyncio's, it leaks the connection.
        scope = anyio.CancelScope()

        async def exchange() -> Answer:
            with scope:
                async with self._turns:
                    return await self._exchange(method, fields)
            return {}

        task = asyncio.create_task(exchange())
        # If the caller has been cancelled, nobody else takes its failure, and asyncio would print that.
        task.add_done_callback(lambda ended: ended.cancelled() or ended.exception())
        try:
            return await asyncio.shield(task)
        finally:
            scope.cancel()

    async def _exchange(self, method: str, fields: dict[str, str | int]) -> Answer:
        body, most = bytearray(), _MAX_BYTES.get(method, limits.MAX_PAGE_BYTES)
        try:
            async with self._http.stream("POST", f"/v1/{method}", json=fields) as response:
                async for chunk in response.aiter_raw():
                    body += chunk
                    require(len(body) <= most, "the answer is too long")
        except Malformed:
            raise
        except Exception as error:
            # A hostile header can make httpx raise errors of any kind.
            raise _tls_problem(error) or Unreachable(f"cannot be reached: {error!r}") from None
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
        return page, number(answer, "epoch"), answer.get("caught_up") is True

    async def close(self) -> None:
        await self._http.aclose()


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
