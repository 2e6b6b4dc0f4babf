"""How many validators it takes to decline a call."""

import asyncio

from epochal.access import accepting
from epochal.endpoint import Endpoint, Problem, Unreachable
from epochal.retry_loop import RetryLoop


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
