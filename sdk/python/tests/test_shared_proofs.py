"""Lies in the pages whose entries share one proof. A reader asks for those from its second page on."""

import base64
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Annotated

import pytest
from conftest import Json, Localnet, Serve
from test_settlement import new_payee

import epochal
from epochal import Client, Entry, Transfer, decode, encode
from epochal.codec import REST, Hash

AMOUNTS = [1, 2, 3, 4, 5, 6, 7]


@dataclass(frozen=True)
class Shared:
    entries: tuple[Entry, ...]
    between: tuple[Hash, ...]
    commit_proof: Annotated[bytes, REST]


Ask = Callable[[int], Shared]
"""Gives the true page that begins so many entries later."""

LIES: dict[str, Callable[[Shared, Ask], Shared]] = {
    "none": lambda page, _: page,
    "a changed entry": lambda page, _: replace(
        page, entries=(replace(page.entries[0], time=1), *page.entries[1:])
    ),
    "an entry left out": lambda page, _: replace(page, entries=page.entries[1:]),
    "an entry twice": lambda page, _: replace(page, entries=page.entries[:1] * 2),
    "the wrong order": lambda page, _: replace(page, entries=page.entries[::-1]),
    "a changed proof": lambda page, _: replace(page, between=(bytes(32), *page.between[1:])),
    "a true page that skips an entry": lambda _, ask: ask(1),
    "a true page that repeats an entry": lambda _, ask: ask(-1),
}


@pytest.mark.parametrize("kind", LIES)
def test_a_doctored_page_gives_no_feed_and_no_statement(
    localnet: Localnet, client: Client, serve: Serve, kind: str
) -> None:
    payer, (payee, account) = localnet.signer(client), new_payee(localnet, client)
    paid = [client.submit(payer.transfer(Transfer(0, account, it))).entry.position for it in AMOUNTS]
    told = set[str]()

    def lie(method: str, fields: Json) -> Json:
        if method not in ("get_feed", "get_statement"):
            return localnet.forward(method, fields)

        def ask(later: int) -> Shared:
            start = next(nth for nth, at in enumerate(paid) if at >= int(fields["from"]))
            page = localnet.forward(method, {**fields, "limit": 2, "from": paid[start + later]})
            return decode(Shared, base64.b64decode(page["entries"]))

        answer = localnet.forward(method, {**fields, "limit": 2})
        if answer.get("entries") and int(fields["from"]) <= paid[2]:
            answer["entries"] = base64.b64encode(encode(LIES[kind](ask(0), ask))).decode()
            told.add(method)
        return answer

    def feed(reader: Client, deadline: float) -> list[int]:
        changes, start = list[int](), 1
        while len(changes) < len(AMOUNTS):
            page = reader.feed(payee.sender.number, start, deadline)
            changes, start = changes + [item.change for item in page.items], page.next
        return changes

    def statement(reader: Client, deadline: float) -> list[int]:
        return [line.change for line in reader.proved_statement(account, deadline=deadline).lines]

    for read, method in (feed, "get_feed"), (statement, "get_statement"):
        with Client(replace(localnet.profile, endpoints=[serve(lie)])) as captive:
            captive.seen = client.seen
            if kind == "none":
                assert read(captive, 60) == AMOUNTS
            else:
                with pytest.raises((epochal.OutcomeUnknown, epochal.Invalid)):
                    read(captive, 3)
        assert method in told
