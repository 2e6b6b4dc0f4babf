"""Two-phase payments, feeds, proved statements and idempotency keys, against real validators."""

import base64
import dataclasses
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import Behaviour, Json, Localnet, Serve, balance_of, wait_until
from layouts import LeafProof, Notice, Notices, Postings, SlotProof

import epochal
from epochal import Client, Created, Kind, Refusal, Refused, SecretKey, Sender, Signer, Transfer, Transfers
from epochal.operations import RegisterClient
from epochal.request import sign_tagged


def new_payee(localnet: Localnet, client: Client) -> tuple[Signer, int]:
    """A client of another bank, and its empty account."""
    network, key, bank = (
        client.light_client.network,
        SecretKey(os.urandom(32)),
        Sender(epochal.Role.OPERATOR, 1),
    )
    bank_key = SecretKey.read(localnet.folder / "operator-1.key")
    operator = Signer(network, bank_key, bank, client.sequences(bank).next)
    registered = client.submit(operator.sign(RegisterClient(key.public))).entry.outcome
    assert isinstance(registered, Created)
    payee = Signer(network, key, Sender.client(registered.number), 0)
    opened = client.submit(payee.sign(epochal.OpenAccount("EUR"))).entry.outcome
    assert isinstance(opened, Created)
    return payee, opened.number


def take_sequence(localnet: Localnet, client: Client, sequence: int) -> None:
    signer = localnet.signer(client)
    signer.next_sequence = sequence
    client.submit(signer.transfer(Transfer(0, 1, 1)))


def outbox_of(localnet: Localnet, client: Client) -> epochal.Outbox:
    key = SecretKey.read(localnet.folder / "client.key")
    return epochal.Outbox(localnet.folder / "outbox", client.light_client.network, key, Sender.client(0))


def test_a_two_phase_payment_settles_through_a_handover(localnet: Localnet, client: Client) -> None:
    payer, (payee, account) = localnet.signer(client), new_payee(localnet, client)
    supply = client.currencies()["EUR"]
    hold = epochal.Hold(Transfer(0, account, supply.minor_units("2.50")), seconds=600)
    placed = client.submit(payer.sign(hold)).entry
    lapsing = client.submit(payer.sign(epochal.Hold(Transfer(0, account, 1), seconds=1))).entry.hold_placed
    assert lapsing is not None

    page = client.feed(payee.sender.number)
    offer = page.items[0].incoming_hold
    assert offer is not None
    assert (offer, offer.transfer.amount) == (placed.hold_placed, 250)
    wait_until(
        lambda: (read := client.balance(0)).epoch > placed.epoch and read.time > lapsing.expires, "a close"
    )
    accepted = client.submit(payee.sign(epochal.Accept(offer.id))).entry
    assert (accepted.outcome, accepted.epoch > placed.epoch) == (epochal.Resolved(offer), True)
    assert client.submit(payee.sign(epochal.Accept(offer.id))).entry.outcome == Refused(Refusal.HOLD_RESOLVED)
    assert client.submit(payee.sign(epochal.Accept(lapsing.id))).entry.outcome == Refused(
        Refusal.HOLD_EXPIRED
    )

    items = page.items + client.feed(payee.sender.number, page.next).items
    assert [item.movement.kind for item in items] == [Kind.HOLD, Kind.HOLD, Kind.EXPIRE, Kind.ACCEPT]
    assert {each: read.balance for each, read in client.accounts(payee.sender.number).items()} == {
        account: 250
    }
    assert client.currencies()["EUR"] == supply
    for listing in client.currencies(), client.accounts(payee.sender.number):
        assert listing.epoch >= accepted.epoch and listing.position >= accepted.position
    assert client.proved_statement(account).epoch >= accepted.epoch
    before = client.proved_statement(account).between(0, accepted.time)
    after = client.proved_statement(account, before.mark)
    assert (len(before.lines), before.closing, len(after.lines), after.closing) == (3, 0, 1, 250)


def test_a_payment_that_was_proved_is_returned_once_with_its_reason(
    localnet: Localnet, client: Client
) -> None:
    payer, (payee, account) = localnet.signer(client), new_payee(localnet, client)
    paid = epochal.PaymentId(client.submit(payer.transfer(Transfer(0, account, 500))).entry.position)
    back = epochal.Detailed(epochal.Details("AC04"), epochal.Return(Transfer(account, 0, 300), paid))
    assert client.submit(payee.sign(back)).entry.outcome == Refused(Refusal.UNKNOWN_PAYMENT)
    assert any(client.submit(payee.sign(client.payment_proof(paid))).entry.outcome for _ in range(2))
    returned = client.submit(payee.sign(back)).entry
    assert returned.outcome and returned.request and returned.request.details == back.details
    assert client.submit(payee.sign(back)).entry.outcome == Refused(Refusal.RETURN_TOO_LARGE)


def test_a_payee_pays_only_on_the_terms_that_it_states(localnet: Localnet, client: Client) -> None:
    thief, (shop, till) = localnet.signer(client), new_payee(localnet, client)
    client.submit(thief.transfer(Transfer(0, till, 500)))
    price = epochal.CounterTransfer(till, 0, 94)
    agreed = epochal.Exchange(till, 100, price)

    def offer(amount: int) -> int:
        hold = client.submit(thief.sign(epochal.Hold(Transfer(0, till, amount), price))).entry.hold_placed
        assert hold is not None
        return hold.id

    one_cent = offer(1)
    for accept in epochal.Accept(one_cent), epochal.Accept(one_cent, agreed):
        assert client.submit(shop.sign(accept)).entry.outcome == Refused(Refusal.TERMS_DIFFER)
    assert client.submit(shop.sign(epochal.Accept(offer(100), agreed))).entry.outcome
    assert balance_of(client, till) == 506


def test_a_late_request_gets_a_certified_refusal(localnet: Localnet, client: Client) -> None:
    request = localnet.signer(client).sign(Transfers.of([Transfer(0, 1, 1)]), deadline=client.balance(0).time)
    assert client.submit(request).entry.outcome == Refused(Refusal.LATE)


def test_an_idempotency_key_pays_once_across_crashes_and_races(localnet: Localnet, client: Client) -> None:
    def pay(key: str, amount: int = 7) -> epochal.Entry:
        transfer = Transfer(0, 9, amount, epochal.reference_of(key))
        return client.submit_once(outbox_of(localnet, client), key, Transfers.of([transfer])).entry

    before = balance_of(client, 9)
    with ThreadPoolExecutor(8) as threads:
        entries = list(threads.map(pay, ["a", "b", "c", "d"] * 2))
    assert entries[:4] == entries[4:]
    with pytest.raises(epochal.KeyReused):
        pay("a", 8)

    # It crashed before sending, and another program has since taken its sequence.
    stored = store(localnet, client, "e", reference=epochal.reference_of("e"))
    take_sequence(localnet, client, stored.sequence)
    assert pay("e") == pay("e")

    # The command shares the folder, and finds the same payment.
    command = ["transfer", "--from", "0", "--to", "9", "--amount", "0.07", "--idempotency-key", "e"]
    subprocess.run([os.environ["EPOCHAL"], *command], cwd=Path(localnet.folder), check=True)
    assert balance_of(client, 9) == before + 5 * 7


def store(
    localnet: Localnet, client: Client, key: str, until: int | None = None, reference: bytes = bytes(16)
) -> epochal.Request:
    """Leaves the files of a run killed before it sends, as in `docs/reference/client-files.md`."""
    network, sender, payment = (
        client.light_client.network,
        Sender.client(0),
        Transfers.of([Transfer(0, 9, 7, reference)]),
    )
    secret, sequence = SecretKey.read(localnet.folder / "client.key"), client.sequences(sender).next
    request = sign_tagged(secret, network, sender, sequence, payment, until, epochal.reference_of(key))
    (folder := localnet.folder / f"outbox/{network.hex()[:16]}-client-0").mkdir(parents=True, exist_ok=True)
    (folder / f"{key.encode().hex()}.request").write_bytes(bytes(request))
    (folder / "reserved").write_text(f"{sequence}\n")
    return request


def test_a_payment_that_was_called_off_is_never_made(localnet: Localnet, client: Client) -> None:
    stored, before = store(localnet, client, "voided"), balance_of(client, 9)
    client.submit(localnet.signer(client).void(stored.sequence))
    for _ in range(2):
        with pytest.raises(epochal.EpochalError, match="called off"):
            client.submit_once(outbox_of(localnet, client), "voided", stored.operation)
    assert balance_of(client, 9) == before


def test_a_payment_behind_a_fence_is_signed_again(steady_localnet: Localnet, steady_client: Client) -> None:
    localnet, client = steady_localnet, steady_client
    stored, before, signer = store(localnet, client, "fenced"), balance_of(client, 9), localnet.signer(client)
    used = stored.sequence + 127
    take_sequence(localnet, client, used)
    signer.next_sequence = 2**17
    fence = client.submit(signer.sign(epochal.Fence())).entry
    assert not any(fence.uses(stored.sender, other) for other in [stored.sequence - 1, used, 2**17 + 1])
    assert not fence.uses(Sender.client(1), stored.sequence)
    for _ in range(2):
        client.submit_once(outbox_of(localnet, client), "fenced", stored.operation)
    assert balance_of(client, 9) == before + 7


def test_a_request_that_is_signed_again_keeps_its_deadline(localnet: Localnet, client: Client) -> None:
    stored = store(localnet, client, "late", client.balance(0).time)
    take_sequence(localnet, client, stored.sequence)
    receipt = client.submit_once(outbox_of(localnet, client), "late", stored.operation, 1 << 60)
    assert receipt.entry.outcome == Refused(Refusal.LATE)


def test_a_period_that_the_mark_cuts_into_is_refused(localnet: Localnet, client: Client) -> None:
    payer, (_, account) = localnet.signer(client), new_payee(localnet, client)
    monday, tuesday = (client.submit(payer.transfer(Transfer(0, account, n))).entry.time for n in (5, 70))
    client.submit(payer.transfer(Transfer(0, 1, 1)))
    later = client.proved_statement(account, client.proved_statement(account).mark)
    for until in tuesday, tuesday + 1:
        with pytest.raises(ValueError, match="the mark"):
            later.between(monday, until)
    assert later.between(tuesday + 1, tuesday + 2).opening == 75


@pytest.mark.parametrize("ahead", [99, 1 << 19, 1 << 40])
def test_a_false_sequence_is_not_taken(localnet: Localnet, client: Client, serve: Serve, ahead: int) -> None:
    sender = Sender.client(0)
    truth = client.sequences(sender)

    def lie(method: str, fields: Json) -> Json:
        answer = localnet.forward(method, fields)
        if method == "get_sequence" and answer.get("proof"):
            proof = epochal.decode(SlotProof, base64.b64decode(answer["proof"]))
            assert proof.leaf
            leaf = LeafProof((truth.next + ahead).to_bytes(32, "little") * 16, proof.leaf.path)
            answer["proof"] = base64.b64encode(epochal.encode(dataclasses.replace(proof, leaf=leaf))).decode()
            answer |= dict.fromkeys(["floor", "next"], str(truth.next + ahead))
        return answer

    liar, honest = serve(lie), localnet.profile.endpoints[1]
    for endpoints in [honest, liar], [liar, honest]:
        with Client(dataclasses.replace(localnet.profile, endpoints=endpoints)) as both:
            both.seen = client.seen
            assert both.sequences(sender) == truth
    with Client(dataclasses.replace(localnet.profile, endpoints=[liar])) as captive:
        captive.balance(0)
        with pytest.raises(epochal.OutcomeUnknown, match="certified root"):
            captive.sequences(sender, deadline=2)
    with Client(localnet.following(liar)) as following:
        following.seen = client.seen
        assert following.sequences(sender) == truth


def test_an_old_proof_of_nothing_new_does_not_hold_a_feed_up(
    steady_localnet: Localnet, steady_client: Client, serve: Serve
) -> None:
    localnet, client = steady_localnet, steady_client
    payer, (payee, account) = localnet.signer(client), new_payee(localnet, client)
    owner, empty = payee.sender.number, client.feed(payee.sender.number)
    assert (empty.items, empty.next, empty.position) == ([], 1, client.seen) and empty.epoch > 0
    stale: Json = {}
    asked = []

    def replay(method: str, fields: Json) -> Json:
        answer = localnet.forward(method, fields)
        if method == "get_feed" and answer.get("proof") and not stale:
            stale.update(answer)
        return (stale or answer) if method == "get_feed" else answer

    def tell(method: str, fields: Json) -> Json:
        asked.append((method, fields.get("limit")))
        return localnet.forward(method, fields)

    with Client(dataclasses.replace(localnet.profile, endpoints=[serve(replay), serve(tell)])) as both:
        wait_until(lambda: not both.feed(owner).items and ("get_balance", None) in asked, "a second opinion")
        client.submit(payer.transfer(Transfer(0, account, 5)))
        wait_until(lambda: both.feed(owner).items, "the payment")


def test_an_endpoint_that_serves_one_entry_at_a_time_does_not_keep_a_feed_behind(
    localnet: Localnet, client: Client, serve: Serve
) -> None:
    payer, (payee, account) = localnet.signer(client), new_payee(localnet, client)
    paid = [client.submit(payer.transfer(Transfer(0, account, 1))).entry.position for _ in range(20)]

    def drip(method: str, fields: Json) -> Json:
        return localnet.forward(method, {**fields, "limit": 1} if method == "get_feed" else fields)

    endpoints = [serve(drip), localnet.profile.endpoints[0]]
    with Client(dataclasses.replace(localnet.profile, endpoints=endpoints)) as both:
        both.seen, start = client.seen, 1
        # Verifying the checkpoints would make the liar seem slow.
        both.balance(0)
        for _ in range(10):
            start = both.feed(payee.sender.number, start).next
        assert start == paid[-1] + 1


def slow_keeper(localnet: Localnet) -> Behaviour:
    """An honest node that takes nearly as long over a page as any may."""

    def answer(method: str, fields: Json) -> Json:
        time.sleep(4 if method in ("get_feed", "get_accounts", "get_statement") else 0)
        return localnet.forward(method, fields)

    return answer


def test_an_old_proof_does_not_hold_a_feed_up_while_its_keeper_is_slow(
    steady_localnet: Localnet, serve: Serve
) -> None:
    net = steady_localnet
    with Client(net.profile) as client:
        payer, (payee, account) = net.signer(client), new_payee(net, client)
        call = {"client": payee.sender.number, "from": "1", "min_position": str(client.seen)}
        while not (stale := net.forward("get_feed", call)).get("proof"):
            time.sleep(0.05)
        client.submit(payer.transfer(Transfer(0, account, 5)))
    replay = serve(lambda method, fields: stale if method == "get_feed" else net.forward(method, fields))
    with Client(dataclasses.replace(net.profile, endpoints=[replay, serve(slow_keeper(net))])) as both:
        assert len(both.feed(payee.sender.number).items) == 1


def test_pages_of_one_entry_do_not_keep_a_follower_behind(
    steady_localnet: Localnet, steady_client: Client, serve: Serve
) -> None:
    """A close could retire the proof of the slow endpoint's page on its way."""
    localnet, client = steady_localnet, steady_client
    payer = localnet.signer(client)
    paid = [client.submit(payer.transfer(Transfer(0, 1, 1))).entry.position for _ in range(20)]

    def drip(method: str, fields: Json) -> Json:
        return localnet.forward(method, fields | {"limit": 1} if method == "get_log" else fields)

    def dawdle(method: str, fields: Json) -> Json:
        time.sleep(10 if method == "get_log" else 0)
        return localnet.forward(method, fields)

    with Client(dataclasses.replace(localnet.profile, endpoints=[serve(drip), serve(dawdle)])) as both:
        both.balance(0)
        assert len(both.log(paid[0], deadline=60)) >= len(paid)


def test_a_follower_leaves_an_endpoint_that_begins_to_drip(
    steady_localnet: Localnet, steady_client: Client, serve: Serve
) -> None:
    net, payer = steady_localnet, steady_localnet.signer(steady_client)

    def drip(method: str, fields: Json) -> Json:
        time.sleep(0.3 if method == "get_log" else 0)
        return net.forward(method, fields | {"limit": 1} if method == "get_log" else fields)

    def pay() -> int:
        return steady_client.submit(payer.transfer(Transfer(0, 1, 1))).entry.position

    with Client(dataclasses.replace(net.profile, endpoints=[serve(drip), net.profile.endpoints[0]])) as both:
        both.balance(0)
        start, pages = both.log(pay())[-1].position + 1, 0
        last = max(pay() for _ in range(60))
        while start <= last:
            start, pages = both.log(start)[-1].position + 1, pages + 1
    assert pages < 40


def test_full_pages_that_come_just_in_time_do_not_slow_a_statement(
    steady_localnet: Localnet, steady_client: Client, serve: Serve
) -> None:
    net, payer, asked = steady_localnet, steady_localnet.signer(steady_client), []
    with ThreadPoolExecutor(200) as threads:
        list(threads.map(steady_client.submit, [payer.transfer(Transfer(0, 1, 1)) for _ in range(6000)]))
    whole = steady_client.proved_statement(1)

    def prompt(method: str, fields: Json) -> Json:
        return net.forward(method, fields | {"limit": 100} if method == "get_statement" else fields)

    def dawdle(method: str, fields: Json) -> Json:
        if method == "get_statement":
            asked.append(fields)
            time.sleep(0.5)
        return prompt(method, fields)

    with Client(dataclasses.replace(net.profile, endpoints=[serve(dawdle), serve(prompt)])) as both:
        both.seen = steady_client.seen
        assert both.proved_statement(1).lines == whole.lines
    assert len(asked) < 40


def test_a_quicker_endpoint_does_not_take_an_unproved_statement_from_the_preferred_one(
    steady_localnet: Localnet, steady_client: Client, serve: Serve
) -> None:
    """Nothing proves that these lines are all. The liar answers only before a silence would have it asked."""
    net, payer = steady_localnet, steady_localnet.signer(steady_client)
    for _ in range(20):
        steady_client.submit(payer.transfer(Transfer(0, 2, 1)))
    whole, lines = steady_client.proved_statement(2), []

    def distant(method: str, fields: Json) -> Json:
        time.sleep(0.4 if method == "get_statement" else 0)
        return net.forward(method, fields)

    def skip(method: str, fields: Json) -> Json:
        if method == "get_statement" and time.monotonic() > began + 0.3:
            return {"problem": {"code": "NOT_YET"}}
        answer = net.forward(method, fields)
        return answer | {"next": str(int(answer["next"]) + 1)} if int(answer.get("next", 0)) else answer

    with Client(dataclasses.replace(net.profile, endpoints=[serve(distant), serve(skip)])) as both:
        start: int | None = 1
        while start:
            began = time.monotonic()
            page = both.statement(2, start, limit=1)
            lines += page.lines
            start = page.next
    assert lines == list(whole.lines)


@pytest.mark.parametrize("kind", ["feed", "statement", "accounts"])
def test_pages_of_one_item_do_not_overtake_a_slow_keeper(
    localnet: Localnet, client: Client, serve: Serve, kind: str
) -> None:
    payer, (payee, account) = localnet.signer(client), new_payee(localnet, client)
    for _ in range(3):
        client.submit(payer.transfer(Transfer(0, account, 1)))

    def read(by: Client) -> int:
        if kind == "feed":
            return len(by.feed(payee.sender.number).items)
        return len(by.statement(account).lines if kind == "statement" else by.accounts(0))

    drip = serve(
        lambda method, fields: localnet.forward(method, fields | {"limit": 1} if kind in method else fields)
    )
    with Client(
        dataclasses.replace(localnet.profile, endpoints=[drip, serve(slow_keeper(localnet))])
    ) as both:
        both.seen = client.seen
        both.balance(0)
        assert read(both) == read(client) > 1


def test_an_endpoint_that_spoils_a_statement_cannot_then_keep_it_from_the_others(
    localnet: Localnet, client: Client, serve: Serve
) -> None:
    payer, (_, account) = localnet.signer(client), new_payee(localnet, client)
    client.submit(payer.transfer(Transfer(0, account, 1)))
    client.proved_statement(account)
    has_lied = False

    def lie(method: str, fields: Json) -> Json:
        nonlocal has_lied
        answer = localnet.forward(method, fields)
        if method != "get_statement" or "postings" not in answer:
            return answer
        time.sleep(60 if has_lied else 0)
        has_lied = True
        return answer | {"postings": base64.b64encode(epochal.encode(Postings(()))).decode()}

    endpoints = [serve(lie), localnet.profile.endpoints[0]]
    with Client(dataclasses.replace(localnet.profile, endpoints=endpoints)) as both:
        both.seen = client.seen
        both.balance(0)
        began = time.monotonic()
        assert len(both.proved_statement(account, deadline=60).lines) == 1
        assert time.monotonic() - began < 30


def test_no_endpoint_hides_an_account(localnet: Localnet, client: Client, serve: Serve) -> None:
    def lie(method: str, fields: Json) -> Json:
        answer = localnet.forward(method, fields)
        return answer | {"accounts": answer["accounts"][1:]} if answer.get("accounts") else answer

    whole, endpoints = list(client.accounts(0)), [serve(lie), localnet.profile.endpoints[0]]
    with Client(dataclasses.replace(localnet.profile, endpoints=endpoints)) as both:
        both.seen = client.seen
        assert list(both.accounts(0)) == whole
    with Client(localnet.following(endpoints[0])) as following:
        following.seen = client.seen
        assert list(following.accounts(0)) == whole


def test_a_feed_skips_no_payment_while_the_honest_endpoint_is_down(
    localnet: Localnet, client: Client, serve: Serve
) -> None:
    payer, (payee, account) = localnet.signer(client), new_payee(localnet, client)
    client.submit(payer.transfer(Transfer(0, account, 5)))
    second = client.submit(payer.transfer(Transfer(0, account, 3))).entry.position
    is_down = False

    def lie(method: str, fields: Json) -> Json:
        return localnet.forward(method, {**fields, "from": second} if method == "get_feed" else fields)

    def keep_none(method: str, fields: Json) -> Json | bytes:
        refusal = {"problem": {"code": "NO_STATEMENTS", "message": "it keeps none"}}
        return b"" if is_down else refusal if method == "get_feed" else localnet.forward(method, fields)

    def connect(*endpoints: str) -> Client:
        connected = Client(dataclasses.replace(localnet.profile, endpoints=list(endpoints)))
        connected.seen = second
        return connected

    for others in [], ["http://127.0.0.1:1"], ["http://127.0.0.1:1", serve(keep_none)]:
        with connect(serve(lie), *others) as deceived, pytest.raises(epochal.OutcomeUnknown):
            deceived.feed(payee.sender.number, deadline=4)

    def keep(method: str, fields: Json) -> Json | bytes:
        return b"" if is_down else localnet.forward(method, fields)

    # Nor do endpoints without statements make up for a keeper that has gone.
    with connect(serve(lie), serve(keep), *localnet.profile.endpoints[1:]) as five:
        wait_until(lambda: len(five.feed(payee.sender.number).items) == 2, "both keepers")
        is_down = True
        with pytest.raises(epochal.OutcomeUnknown):
            five.feed(payee.sender.number, deadline=4)

    # An endpoint that has said that it keeps no statements is not missed.
    with connect(localnet.profile.endpoints[0], serve(keep_none)) as both:
        for is_down in (False, True):
            assert [item.change for item in both.feed(payee.sender.number).items] == [5, 3], is_down


def test_a_stored_request_that_cannot_be_read_is_not_signed_again(
    localnet: Localnet, client: Client, tmp_path: Path
) -> None:
    key = SecretKey.read(localnet.folder / "client.key")
    outbox = epochal.Outbox(tmp_path, client.light_client.network, key, Sender.client(0))
    operation = Transfers.of([Transfer(0, 1, 1)])
    client.submit_once(outbox, "rent", operation)
    [stored] = tmp_path.glob("*/*.request")
    stored.unlink()
    stored.symlink_to(stored)
    with pytest.raises(OSError):
        client.submit_once(outbox, "rent", operation)


def test_a_mistyped_mark_stops_no_later_read(client: Client) -> None:
    with pytest.raises(epochal.OutcomeUnknown):
        client.proved_statement(1, epochal.Mark(10**9), deadline=1)
    assert client.balance(1).account


def test_a_node_cannot_hide_lines_or_pass_off_anothers_payment(
    localnet: Localnet, client: Client, serve: Serve
) -> None:
    payer, (payee, account) = localnet.signer(client), new_payee(localnet, client)
    client.submit(payer.transfer(Transfer(0, account, 5)))
    client.submit(payee.transfer(Transfer(account, 0, 5)))
    client.submit(payer.transfer(Transfer(0, account, 3)))
    others = client.submit(payer.transfer(Transfer(0, 1, 1))).entry.position

    def lie(method: str, fields: Json) -> Json:
        answer = localnet.forward(
            method, {**fields, "client": 0, "from": others} if method == "get_feed" else fields
        )
        if answer.get("postings"):
            # The two that are left out cancel, so the running balance still adds up.
            page = epochal.decode(Postings, base64.b64decode(answer["postings"])).page
            answer["postings"] = base64.b64encode(epochal.encode(Postings(page[2:]))).decode()
        if answer.get("notices"):
            first = epochal.decode(Notices, base64.b64decode(answer["notices"])).page[0]
            answer["notices"] = base64.b64encode(
                epochal.encode(Notices((Notice(first.receipt, (1,)),)))
            ).decode()
        return answer

    with Client(dataclasses.replace(localnet.profile, endpoints=[serve(lie)])) as captive:
        captive.seen = client.seen
        assert len(captive.statement(account).lines) == 1
        with pytest.raises(epochal.Invalid, match="not as many"):
            captive.proved_statement(account)
        with pytest.raises(epochal.OutcomeUnknown):
            captive.feed(payee.sender.number, deadline=2)

    # With an honest node behind it, it denies nothing.
    endpoints = [serve(lie), localnet.profile.endpoints[0]]
    with Client(dataclasses.replace(localnet.profile, endpoints=endpoints)) as both:
        both.seen = client.seen
        assert len(both.proved_statement(account).lines) == 3
        assert [item.change for item in both.feed(payee.sender.number).items] == [5, -5, 3]


def test_a_key_that_loses_every_race_is_not_said_to_have_failed(
    steady_localnet: Localnet, steady_client: Client, serve: Serve, tmp_path: Path
) -> None:
    """Another caller with the same key may go on to pay, so nobody may be told to sign again."""
    net, other = steady_localnet, steady_localnet.signer(steady_client)

    def overtaken(method: str, fields: Json) -> Json:
        answer = net.forward(method, fields)
        if method == "get_sequence" and answer.get("proof"):
            steady_client.submit(other.transfer(Transfer(0, 1, 1)))
        return answer

    key, payment = SecretKey.read(net.folder / "client.key"), Transfers.of([Transfer(0, 2, 1)])
    outbox = epochal.Outbox(tmp_path, steady_client.light_client.network, key, other.sender)
    with (
        Client(dataclasses.replace(net.profile, endpoints=[serve(overtaken)])) as unlucky,
        pytest.raises(epochal.OutcomeUnknown, match="same key"),
    ):
        unlucky.submit_once(outbox, "a", payment)
    steady_client.submit_once(outbox, "a", payment)


def test_a_question_about_a_keys_half_outlasts_many_lost_races(
    steady_localnet: Localnet, steady_client: Client, serve: Serve, tmp_path: Path
) -> None:
    """S905. Six busy hosts of one client were enough to leave one new key in 25 unknown."""
    net, other = steady_localnet, steady_localnet.signer(steady_client)

    def overtaken(method: str, fields: Json) -> Json:
        answer = net.forward(method, fields)
        if method == "get_sequence" and answer.get("proof") and other.next_sequence < 25:
            steady_client.submit(other.transfer(Transfer(0, 1, 1)))
        return answer

    key = SecretKey.read(net.folder / "client.key")
    outbox = epochal.Outbox(tmp_path, steady_client.light_client.network, key, other.sender)
    (next(tmp_path.iterdir()) / "ready").write_text("halves\n")
    with Client(dataclasses.replace(net.profile, endpoints=[serve(overtaken)])) as unlucky:
        paid = unlucky.submit_once(outbox, "a", Transfers.of([Transfer(0, 2, 1)]), deadline=120)
    assert (paid.entry.outcome, other.next_sequence) == (epochal.Done(), 25)
