"""Account statements, which the localnet's first validator keeps."""

import base64
import contextlib
import dataclasses
import os
import subprocess
from collections.abc import Callable, Iterator

import pytest
from conftest import Json, Localnet, Serve, balance_of
from layouts import Posting, Postings

import epochal
from epochal import Client, Transfer, decode, encode


def test_pages_add_up_to_the_proved_balance(localnet: Localnet, client: Client) -> None:
    signer, invoice = localnet.signer(client), Transfer(0, 7, 30)
    start = client.submit(signer.transfer(Transfer(0, 7, 10))).entry.position
    client.submit(signer.sign(epochal.Transfers.of([Transfer(7, 0, 1), Transfer(7, 0, 1 << 63), invoice])))
    client.submit(signer.transfer(Transfer(7, 0, 4)))

    # The validators that keep no statements come first.
    endpoints = list(reversed(localnet.profile.endpoints))
    with Client(dataclasses.replace(localnet.profile, endpoints=endpoints)) as reader:
        reader.seen = client.seen
        first = reader.statement(7, start, limit=2)
        assert first.next is not None
        last = reader.statement(7, first.next)
        assert [line.change for line in first.lines + last.lines] == [10, -1, 30, -4]
        # The transfer that was refused has the index 1.
        assert [str(line.id) for line in first.lines[1:]] == [
            f"P{first.lines[1].position}-{n}" for n in (0, 2)
        ]
        assert (last.next, last.lines[-1].balance) == (None, balance_of(client, 7))
        assert reader.statement(7, reference=invoice.reference).lines == first.lines[-1:]

    with (
        Client(dataclasses.replace(localnet.profile, endpoints=endpoints[:-1])) as reader,
        pytest.raises(epochal.Declined, match="keeps no account statements"),
    ):
        reader.statement(7)


def moved(posting: Posting) -> Posting:
    entry = dataclasses.replace(posting.receipt.entry, time=1)
    return dataclasses.replace(posting, receipt=dataclasses.replace(posting.receipt, entry=entry))


LIES: dict[str, Callable[[list[Posting]], list[Posting]]] = {
    "a changed entry": lambda page: [moved(page[0]), *page[1:]],
    "an entry left out": lambda page: [page[0], page[2]],
    "the wrong order": lambda page: page[::-1],
    "a false balance": lambda page: [dataclasses.replace(page[0], after=10**9)],
}


@pytest.mark.parametrize("kind", LIES)
def test_a_doctored_page_is_refused(localnet: Localnet, client: Client, serve: Serve, kind: str) -> None:
    signer = localnet.signer(client)
    start = min(client.submit(signer.transfer(Transfer(0, 8, 1))).entry.position for _ in range(3))
    told = []

    def lie(method: str, fields: Json) -> Json:
        answer = localnet.forward(method, fields)
        if answer.get("postings"):
            page = LIES[kind](list(decode(Postings, base64.b64decode(answer["postings"])).page))
            answer["postings"] = base64.b64encode(encode(Postings(tuple(page)))).decode()
            told.append(page)
        return answer

    with Client(dataclasses.replace(localnet.profile, endpoints=[serve(lie)])) as captive:
        captive.seen = client.seen
        with pytest.raises(epochal.OutcomeUnknown):
            captive.statement(8, start, deadline=3)
    assert told


@contextlib.contextmanager
def credits_frozen_by_the_governors(localnet: Localnet, client: Client) -> Iterator[None]:
    def govern(*words: str) -> None:
        files = ["--key", localnet.folder / "governor.key", "--profile", localnet.folder / "epochal.toml"]
        subprocess.run([os.environ["EPOCHAL"], *words, "--member", "0", *map(str, files)], check=True)
        client.seen = int(localnet.forward("get_status", {})["position"])

    govern("freeze", "--credits")
    try:
        yield
    finally:
        govern("unfreeze")


def test_an_account_shows_a_freeze_by_the_governors(localnet: Localnet, client: Client) -> None:
    with credits_frozen_by_the_governors(localnet, client):
        read, listed = client.balance(0), client.accounts(0)[0]
    assert read.account is not None
    assert read.account.frozen == listed.frozen == read.frozen_by_governors == epochal.Freeze(credits=True)
    assert read.frozen_by_bank == client.accounts(0)[0].frozen == epochal.Freeze()


@pytest.mark.parametrize("old_leaves", [0, 3])
def test_a_node_cannot_hide_a_freeze_by_the_governors(
    localnet: Localnet, client: Client, serve: Serve, old_leaves: int
) -> None:
    before = localnet.forward("get_balance", {"account": "0"})["freeze_proof"][:old_leaves]
    liar = serve(lambda method, fields: {**localnet.forward(method, fields), "freeze_proof": before})
    with (
        credits_frozen_by_the_governors(localnet, client),
        Client(dataclasses.replace(localnet.profile, endpoints=[liar])) as captive,
    ):
        captive.seen = client.seen
        with pytest.raises(epochal.OutcomeUnknown):
            captive.balance(0, deadline=2)


@pytest.mark.parametrize("places", [(0, 1, 1), (0, 2, 2), (0, 2, 1)])
def test_true_leaves_in_the_wrong_places_prove_no_freeze(
    localnet: Localnet, serve: Serve, places: tuple[int, ...]
) -> None:
    def swap(method: str, fields: Json) -> Json:
        answer = localnet.forward(method, fields)
        if leaves := answer.get("freeze_proof"):
            answer["freeze_proof"] = [leaves[place] for place in places]
        return answer

    with (
        Client(dataclasses.replace(localnet.profile, endpoints=[serve(swap)])) as captive,
        pytest.raises(epochal.OutcomeUnknown),
    ):
        captive.balance(0, deadline=2)
