"""What `docs/pay/banking.md` does with the command, in Python, and the vectors that all SDKs share."""

import base64
import datetime
import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import pytest
from conftest import Json, Localnet, Serve, balance_of, run_localnet
from vectors import BANKING

import epochal
from epochal import Client, DecryptionKey, Done, Refusal, Refused, SecretKey, Sender, Signer, Transfer
from epochal.operations import ApprovalRule, RegisterClient, RequireApproval, SetTreasury


@dataclass
class Party:
    client: Client
    signer: Signer

    @classmethod
    def of(cls, client: Client, sender: Sender, key: epochal.SigningKey) -> "Party":
        return cls(client, Signer(client.light_client.network, key, sender, client.sequences(sender).next))

    def asks(self, operation: epochal.Operation | Transfer) -> epochal.Entry:
        operation = epochal.Transfers.of([operation]) if isinstance(operation, Transfer) else operation
        return self.client.submit(self.signer.sign(operation)).entry

    def creates(self, operation: epochal.Operation) -> int:
        outcome = self.asks(operation).outcome
        assert isinstance(outcome, epochal.Created)
        return outcome.number

    def registers(self, seed: int) -> "Party":
        key = SecretKey(bytes([seed]) * 32)
        return Party.of(self.client, Sender.client(self.creates(RegisterClient(key.public))), key)


class Scene:
    """`payer` and `operator` are of bank 0. `payee` is of bank 1, which is BANKDEFF, and owns `theirs`."""

    def __init__(self, net: Localnet, client: Client) -> None:
        self.net, self.client, self.network = net, client, client.light_client.network
        self.payer, self.payee = Party(client, net.signer(client)), self._operator(1).registers(1)
        self.theirs = self.payee.creates(epochal.OpenAccount("EUR"))
        ours, their, overseer = (net.command(f"keygen --encryption {name}.key") for name in "01o")
        for line in [
            "governor set-bic 1 BANKDEFF --as 0 --key governor.key",
            f"governor set-overseer --overseer O --overseer-key {overseer} --as 0 --key governor.key",
            f"member set-settlement-accounts {self.theirs} --as 1 --key operator-1.key",
            f"member set-encryption-key {ours} --as 0 --key operator-0.key",
            f"member set-encryption-key {their} --as 1 --key operator-1.key",
        ]:
            net.command(line)
        self.operator = self._operator(0)

    def _operator(self, bank: int) -> Party:
        key = epochal.open_key(self.net.folder / f"operator-{bank}.key")
        return Party.of(self.client, Sender(epochal.Role.OPERATOR, bank), key)


@pytest.fixture(scope="module")
def scene(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Scene]:
    for net in run_localnet(tmp_path_factory, "1h"):
        with Client(net.profile) as client:
            yield Scene(net, client)


def test_the_command_opens_what_python_sealed_to_a_bic_and_the_payer_reads_why_it_was_rejected(
    scene: Scene,
) -> None:
    directory = scene.client.directory()
    assert (
        directory.account_of("BANKDEFF", "EUR") == directory.account_of("bankdeffxxx", "EUR") == scene.theirs
    )
    hold, banks = epochal.Hold(Transfer(0, scene.theirs, 2000)), (0, directory.member_with("BANKDEFF"))
    assert scene.client.member_of(scene.payee.signer.sender.number) == 1
    text = "<Nm>Zoë</Nm>".encode().ljust(4096, b"x")
    held = scene.payer.asks(epochal.seal(scene.network, Sender.client(0), hold, text, directory, banks))
    for reader in "01o":
        assert text.decode() in scene.net.command(f"details {held.position} --key {reader}.key")

    assert held.hold_placed
    rejected = scene.payee.asks(
        epochal.Detailed(epochal.Details("AC04"), epochal.Reject(held.hold_placed.id))
    )
    request = scene.client.feed(0, rejected.position).items[0].request
    assert request and request.details == epochal.Details("AC04")


def test_a_hold_until_its_deadline_ends_then(scene: Scene) -> None:
    hold = epochal.Hold(Transfer(0, scene.theirs, 1), seconds=epochal.UNTIL_DEADLINE)
    with pytest.raises(epochal.Malformed):
        scene.payer.signer.sign(hold)
    limit = (int(time.time()) + 600) * 10**6
    placed = scene.client.submit(scene.payer.signer.sign(hold, limit)).entry.hold_placed
    assert placed and placed.expires == limit


def test_a_payment_after_the_cut_off_has_the_next_date(scene: Scene) -> None:
    assert scene.client.business_days() == epochal.BusinessDays(86_400, 0)
    days, cutoff = epochal.BusinessDays(86_400, 18 * 3600), 18 * 3600 * 10**6
    assert [days.date_of(cutoff - 1), days.date_of(cutoff)] == [datetime.date(1970, 1, day) for day in (1, 2)]


def test_the_directory_names_a_removed_bank_and_gives_no_account_of_it(scene: Scene) -> None:
    governor = "--as 0 --key governor.key"
    scene.net.command(f"governor set-bic 3 BANKITMM {governor}")
    scene.net.command("validator leave --as 3 --key operator-3.key")
    scene.net.command(f"governor close {governor}")
    while "left after epoch" not in scene.net.command("status"):
        time.sleep(0.1)
    scene.net.command(f"governor remove 3 {governor}")
    scene.payer.asks(Transfer(0, 1, 1))
    assert (directory := scene.client.directory()).removed == (3,)
    with pytest.raises(LookupError, match="removed"):
        directory.account_of("BANKITMM", "EUR")


def test_python_opens_a_message_that_the_command_sealed(scene: Scene, tmp_path: Path) -> None:
    (text := tmp_path / "recall.xml").write_bytes(b"<Rcl/>")
    (key := tmp_path / "payee.key").touch(0o600)
    key.write_text("01" * 32)
    sender = f"--as {scene.payee.signer.sender.number} --key {key}"
    sent = scene.net.command(
        f"message --from {scene.theirs} --to 0 --reason DUPL --details {text} {sender} --json"
    )
    scene.payee.signer.next_sequence += 1
    request = scene.client.feed(0, json.loads(sent)["position"]).items[0].request
    assert request and request.details and request.details.reason == "DUPL"
    ours = DecryptionKey(epochal.read_key_file(scene.net.folder / "0.key"))
    assert ours.open(scene.network, request) == b"<Rcl/>"
    assert scene.client.directory().members[0].encryption_keys[0] == ours.public


def test_a_bank_that_is_not_listed_or_a_long_text_is_an_error(scene: Scene) -> None:
    directory, message = scene.client.directory(), epochal.Message(0, 1)
    for bic, currency, why in [
        ("BANKFRPP", "EUR", "no member"),
        ("BANKDEFF", "USD", "no settlement account"),
    ]:
        with pytest.raises(LookupError, match=why):
            directory.account_of(bic, currency)
    for text, bank, why in [
        (b"", 4, "no encryption key"),
        (b"", -1, "no encryption"),
        (bytes(4097), 1, "4097"),
    ]:
        with pytest.raises(epochal.EpochalError, match=why):
            epochal.seal(scene.network, Sender.client(0), message, text, directory, (0, bank))


def test_a_service_pays_within_its_caps_until_they_are_revoked(scene: Scene) -> None:
    service = scene.operator.registers(2)
    number = service.signer.sender.number
    assert scene.payer.asks(epochal.SetAllowance(1, number, epochal.Caps(100, 150))).outcome
    outcomes = [service.asks(Transfer(1, 0, amount)).outcome for amount in (101, 90, 90)]
    assert outcomes == [Refused(Refusal.ABOVE_PAYMENT_CAP), Done(), Refused(Refusal.ABOVE_DAILY_CAP)]
    assert scene.client.limits(1).allowances == [epochal.Allowance(number, epochal.Caps(100, 150), 90)]
    assert scene.client.limits(0).allowances == []
    assert scene.operator.asks(epochal.SetAllowance(1, number, None)).outcome
    assert scene.client.limits(1).allowances == []
    assert service.asks(Transfer(1, 0, 1)).outcome == Refused(Refusal.NOT_OWNER)


def test_a_table_of_several_pages_is_read_whole_and_no_record_of_it_can_be_changed(
    scene: Scene, serve: Serve
) -> None:
    def allow(nth: int) -> int:
        service = scene.operator.creates(RegisterClient(SecretKey(nth.to_bytes(32)).public))
        assert scene.operator.asks(epochal.SetAllowance(9, service, epochal.Caps(1, 10))).outcome
        return service

    def lie(method: str, fields: Json) -> Json:
        answer = scene.net.forward(method, fields)
        if forged := bytearray(base64.b64decode(answer.get("records", ""))):
            forged[4] ^= 1
            answer["records"] = base64.b64encode(forged).decode()
        return answer

    with ThreadPoolExecutor(50) as threads:
        services = sorted(threads.map(allow, range(400)))
    assert [each.client for each in scene.client.limits(9).allowances] == services
    with Client(replace(scene.net.profile, endpoints=[serve(lie)])) as captive:
        captive.balance(9)
        with pytest.raises(epochal.OutcomeUnknown, match="certified root"):
            captive.limits(9, deadline=3)


def test_a_large_payment_needs_its_approval_and_a_treasury_sweeps(scene: Scene) -> None:
    second, large = scene.operator.registers(3), Transfer(2, 3, 5000)
    number = second.signer.sender.number
    assert scene.operator.asks(RequireApproval(2, ApprovalRule(number, 1000))).outcome
    assert scene.payer.asks(large).outcome == Refused(Refusal.NOT_APPROVED)
    assert second.asks(epochal.ApprovePayment(0, large, 600)).outcome
    assert [scene.payer.asks(large).outcome for _ in range(2)] == [Done(), Refused(Refusal.NOT_APPROVED)]
    assert scene.operator.asks(SetTreasury(number)).outcome
    limits = scene.client.limits(2)
    assert (limits.approval, limits.treasury) == (ApprovalRule(number, 1000), number)
    assert scene.client.limits(scene.theirs).treasury is None
    assert second.asks(Transfer(3, second.creates(epochal.OpenAccount("EUR")), 5000)).outcome == Done()


def test_a_resolver_settles_a_gridlock_and_a_deal_and_leaves_out_what_was_cancelled(scene: Scene) -> None:
    had, theirs = balance_of(scene.client, 4), scene.theirs
    first = scene.payer.asks(epochal.Queue(Transfer(4, theirs, 10 * had), 600)).position
    scene.payee.asks(epochal.Queue(Transfer(theirs, 4, 10 * had - 5), 600))
    legs = [Transfer(theirs, 6, 50), Transfer(5, theirs, 70)]
    for party, leg, other in zip((scene.payee, scene.payer), legs, legs[::-1], strict=True):
        party.asks(epochal.Queue(leg, 600, (other,)))
    cancelled = scene.payer.asks(epochal.Queue(Transfer(4, theirs, 1), 600))
    lapsing = scene.payer.asks(epochal.Queue(Transfer(4, theirs, 2), 1))
    resolver, last = epochal.Resolver(), scene.payer.asks(epochal.Unqueue(cancelled.position)).position
    assert set(scene.client.queued(4)) - {lapsing.position} == {first}
    assert len(scene.client.queued(theirs)) == 2
    while first <= last:
        for entry in scene.client.log(first):
            resolver.follow(entry)
            first += 1
    resolver.expire(lapsing.time + 10**6)
    for _ in range(2):
        found = resolver.find({account: balance_of(scene.client, account) for account in (4, 5, theirs)})
        resolver.follow(scene.payee.asks(epochal.SettleNet(found)))
    assert resolver.waiting == []
    assert [balance_of(scene.client, account) for account in (4, theirs)] == [had - 5, 25]


@pytest.mark.parametrize("case", BANKING["sealed"], ids=lambda case: case["name"])
def test_details_that_any_sdk_sealed_open_and_forged_ones_do_not(case: Json) -> None:
    network, seed, request = (bytes.fromhex(case[name]) for name in ("network", "seed", "request"))
    try:
        opened = DecryptionKey(SecretKey(seed)).open(network, epochal.Request(request)).hex()
    except epochal.SealError:
        opened = None
    assert opened == case["text"]


@pytest.mark.parametrize("case", BANKING["queues"], ids=lambda case: case["name"])
def test_the_resolver_finds_the_same_sets_as_the_other_sdks(case: Json) -> None:
    resolver = epochal.Resolver()
    for position, (payer, payee, amount, reference, deal, *copies) in enumerate(case["payments"]):
        payment = epochal.QueuedPayment(position, Transfer(payer, payee, amount, bytes.fromhex(reference)))
        resolver.add(epochal.Waiting(payment, 1, deal and bytes.fromhex(deal), *copies))
    assert [each.position for each in resolver.find(dict(enumerate(case["balances"])))] == case["found"]


def test_a_deal_has_no_more_legs_than_one_request_can_settle() -> None:
    leg = Transfer(0, 1, 1)
    epochal.Queue(leg, 1, (leg,) * 511)
    with pytest.raises(ValueError, match="at most 512 legs"):
        epochal.Queue(leg, 1, (leg,) * 512)


def test_a_set_fits_one_request_however_long_the_queue() -> None:
    resolver = epochal.Resolver()
    for nth in range(1100):
        resolver.add(epochal.Waiting(epochal.QueuedPayment(nth, Transfer(nth % 2, 1 - nth % 2, 100)), 1))
    assert len(resolver.find({})) == 512


def test_a_ring_that_no_request_can_hold_stops_nobody_else() -> None:
    resolver, ring = epochal.Resolver(), [(10 + nth, 10 + (nth + 1) % 600, 1) for nth in range(600)]
    for nth, (payer, payee, amount) in enumerate([*ring, (1, 2, 70), (2, 1, 70), (0, 3, 10)]):
        resolver.add(epochal.Waiting(epochal.QueuedPayment(nth, Transfer(payer, payee, amount)), 1))
    assert [each.position for each in resolver.find({0: 10})] == [600, 601, 602]


def test_a_payer_that_spoils_a_set_waits_behind_the_others_and_a_closed_one_is_left_out() -> None:
    resolver = epochal.Resolver()
    for nth, payer in enumerate([0, 0, 1, 2]):
        resolver.add(epochal.Waiting(epochal.QueuedPayment(nth, Transfer(payer, 9, 0)), 1))
    resolver.learn(resolver.find({}), epochal.BatchRefused(0, Refusal.NOT_APPROVED))
    resolver.forget_stopped({2: epochal.Account(0, 0, "EUR", closed=True)})
    assert [each.position for each in resolver.find({})] == [2]


def test_the_payee_opens_the_details_of_a_netted_payment(scene: Scene) -> None:
    queue, directory = epochal.Queue(Transfer(0, scene.theirs, 0), 60), scene.client.directory()
    queued = scene.payer.asks(epochal.seal(scene.network, Sender.client(0), queue, b"Ada", directory, (0, 1)))
    settled = scene.payee.asks(epochal.SettleNet((epochal.QueuedPayment(queued.position, queue.transfer),)))
    key = DecryptionKey(epochal.read_key_file(scene.net.folder / "1.key"))
    items = scene.client.feed(scene.payee.signer.sender.number, settled.position).items
    requests = [scene.client.request_of(item.id) for item in items]
    assert [key.open(scene.network, request) for request in requests if request] == [b"Ada"] * 2
