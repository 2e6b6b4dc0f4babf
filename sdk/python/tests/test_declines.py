"""How many validators it takes to decline a call, and whose error a call reports."""

import asyncio

import pytest

from epochal.access import accepting
from epochal.endpoint import Endpoint, Problem, Unreachable
from epochal.errors import Malformed, OutcomeUnknown
from epochal.retry_loop import RetryLoop, Unconfirmed


def test_three_listed_members_of_ten_cannot_decline_a_call() -> None:
    tls = accepting(None)
    endpoints = [Endpoint("http://127.0.0.1:1", None, tls, is_listed=nth > 0) for nth in range(10)]

    async def attempt(endpoint: Endpoint) -> str:
        if not endpoint.is_listed:
            raise Unreachable("it is down")
        if endpoint in endpoints[:4]:
            raise Problem("MALFORMED", "a lie")
        return "the answer"

    assert asyncio.run(RetryLoop(endpoints, 0, attempt).run(30)) == "the answer"


def test_junk_from_another_endpoint_does_not_hide_that_too_few_vouch() -> None:
    endpoints = [Endpoint("http://127.0.0.1:1", None, accepting(None)) for _ in range(2)]
    errors = [Unconfirmed("1 of 2"), Malformed("it is no JSON"), Problem("CATCHING_UP", "ask another")]

    async def attempt(_: Endpoint) -> None:
        if errors:
            raise errors.pop(0)
        await asyncio.Event().wait()

    with pytest.raises(OutcomeUnknown, match="retired keys: 1 of 2"):
        asyncio.run(RetryLoop(endpoints, 0, attempt).run(1))
