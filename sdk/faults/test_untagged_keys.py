"""A key pays once although the ledger has no tag for it."""

import base64
import json
import shutil
from pathlib import Path

import epochal
import pytest
from epochal.used import reference_of

from clients import Answer, Client, Command
from network import PAYEE, PAYER, Net, running
from test_other_folders import pay_untagged, sign_for_later
from test_outbox import OWN_REFERENCE, TRANSFER, file_of, position_of

pytestmark = pytest.mark.protocol(2)

LONG_AGO = "2000-01-01T00:00:00Z"


def test_a_file_that_settled_after_the_move_is_found_by_another_folder(net: Net, payer: Client) -> None:
    """S441. An SDK's `submit` sends any bytes, and stands for a request that was in flight."""
    sign_for_later(signer := Command(net.profile("second")), "wages", "rent")
    net.move_to_version_3()
    position_of(payer, "tax")
    payer.submit(signer.profile.with_name("rent.json"))
    position_of(payer, "rent")
    assert net.paid() == 200


@pytest.mark.known_bug("S441", "python", "java")
def test_a_file_from_before_the_move_does_not_pay_its_key_again(
    net: Net, payer: Client, command: Command
) -> None:
    sign_for_later(command, "wages", "rent")
    net.move_to_version_3()
    first = position_of(Command(net.profile("second")), "rent")
    payer.submit(payer.profile.with_name("rent.json"))
    assert (net.paid(), position_of(payer, "rent")) == (100, first)


def test_a_file_from_before_the_move_gives_its_receipt_or_can_be_written_anew(
    net: Net, command: Command
) -> None:
    sign_for_later(command, "wages", "rent")
    first = command.run("submit wages.json")
    net.move_to_version_3()
    assert (command.run("submit wages.json"), command.run("submit rent.json").verdict) == (first, "unknown")
    sign_for_later(command, "rent")
    assert (command.run("submit rent.json").verdict, net.paid()) == ("done", 200)


def test_a_key_that_an_earlier_release_pays_after_the_folder_began_is_in_doubt(
    net: Net, payer: Client
) -> None:
    """S447."""
    position_of(payer, "wages")
    pay_untagged(net, "rent")
    assert (payer.pay("rent").verdict, net.paid()) == ("unknown", 200)


def place_hold(net: Net) -> str:
    placed = net.run(f"hold --from {PAYER} --to {PAYEE} --amount 1.00 --expires-in 1h")
    return str(placed["outcome"]["held"]["hold"])


@pytest.mark.parametrize("verb", ["accept", "reject"])
def test_an_earlier_releases_answer_to_a_hold_is_not_called_refused_in_a_new_folder(
    net: Net, payer: Client, command: Command, verb: str
) -> None:
    """Q506. Whichever client has read the log, the command finds the answer in its notes."""
    hold = place_hold(net)
    net.run(f"{verb} {hold} --sequence 2")
    position_of(payer, "wages")
    assert command.run(f"{verb} {hold} --idempotency-key deal").verdict == "unknown"


@pytest.mark.parametrize("verb", ["accept", "reject"])
def test_a_folder_that_has_begun_doubts_only_an_earlier_releases_answer_to_a_hold(
    net: Net, command: Command, verb: str
) -> None:
    """S512. Under a chosen sequence, the command signs as that release did under a key."""
    position_of(command, "wages")
    old, new = place_hold(net), place_hold(net)
    net.run(f"{verb} {old} --sequence 4")
    net.run(f"{verb} {new}")
    verdicts = [command.run(f"{verb} {it} --idempotency-key deal-{it}").verdict for it in (old, new)]
    assert verdicts == ["unknown", "refused"]


def receive_300(net: Net) -> str:
    """The payer gets a payment that it may return."""
    paid = net.run(f"transfer --from {PAYEE} --to {PAYER} --amount 300minor --reference {OWN_REFERENCE}")
    net.run(f"return {paid['position']} --prove-only")
    return str(paid["position"])


@pytest.mark.parametrize("has_begun", [False, True])
def test_an_earlier_releases_return_is_not_made_again(net: Net, payer: Client, has_begun: bool) -> None:
    """Q506 and S512. The command's own advice was to give `--already-returned`."""
    if has_begun:
        position_of(payer, "wages")
    paid = receive_300(net)
    net.run(f"return {paid} --amount 100minor --sequence {net.next_sequence()}")
    before = net.paid()
    answer = payer.pay("refund", reference=OWN_REFERENCE, returns=paid, returned="100")
    assert (answer.verdict, "is the same payment" in answer.said, net.paid()) == ("unknown", True, before)


@pytest.mark.protocol(2, 3)
def test_a_return_with_no_key_does_not_hold_up_an_equal_one_with_a_key(net: Net, payer: Client) -> None:
    paid = receive_300(net)
    net.run(f"return {paid} --amount 100minor")
    position_of(payer, "refund", reference=OWN_REFERENCE, returns=paid, returned="100")
    assert net.paid() == -100


def refund(payer: Client, paid: str, returned: int) -> Answer:
    return payer.pay("refund", reference=OWN_REFERENCE, returns=paid, returned=str(returned))


@pytest.mark.protocol(2, 3)
def test_a_refused_return_does_not_hold_up_its_retry_with_a_key(net: Net, payer: Client) -> None:
    """S621."""
    paid = receive_300(net)
    late = Command(net.profile("second")).run(f"return {paid} --amount 100minor --deadline {LONG_AGO}")
    assert (late.reason, refund(payer, paid, 0).verdict, net.paid()) == ("late", "done", -200)


def test_a_refused_acceptance_does_not_hold_up_its_retry_with_a_key(net: Net, command: Command) -> None:
    """S621."""
    line = f"accept {place_hold(net)}"
    assert Command(net.profile("second")).run(f"{line} --deadline {LONG_AGO}").reason == "late"
    assert (command.run(f"{line} --idempotency-key deal").verdict, net.paid()) == ("done", 100)


@pytest.mark.protocol(2, 3)
def test_a_folder_does_not_doubt_its_own_return_with_a_deadline_and_no_key(
    net: Net, payer: Client, command: Command
) -> None:
    """S621."""
    position_of(payer, "wages")
    paid = receive_300(net)
    command.run(f"return {paid} --amount 100minor --deadline 1h")
    assert (refund(payer, paid, 100).verdict, net.paid()) == ("done", 0)


def test_a_keyed_return_with_a_deadline_does_not_hold_up_another_key(net: Net, payer: Client) -> None:
    """S622."""
    paid = receive_300(net)
    net.run(f"return {paid} --amount 100minor --idempotency-key first --deadline 1h")
    assert (refund(payer, paid, 100).verdict, net.paid()) == ("done", -100)


@pytest.mark.known_bug("S622")
def test_a_keyed_return_with_a_deadline_holds_up_no_key_after_a_rotation(net: Net, command: Command) -> None:
    """An outbox cannot tell that the old key was in no hardware module."""
    paid = receive_300(net)
    net.run(f"return {paid} --amount 100minor --idempotency-key first --deadline 1h")
    net.run(f"member rotate-client 0 {net.run('keygen new.key')['proved_key']} --as 0 --key operator-0.key")
    shutil.copy(net.home / "new.key", command.profile.with_name("client.key"))
    assert refund(command, paid, 100).verdict == "done"


def test_a_folders_own_return_does_not_hide_an_earlier_one(net: Net, payer: Client, command: Command) -> None:
    """S623. An earlier release made three, and the folder has only the last. The error names the first."""
    position_of(command, "wages")
    paid, first = receive_300(net), net.next_sequence()
    for sequence in range(first, first + 3):
        line = f"return {paid} --amount 50minor --already-returned {50 * (sequence - first)}minor"
        net.run(f"{line} --sequence {sequence} --sign-to {sequence}.json")
        net.run(f"submit {sequence}.json")
    last = json.loads((net.home / f"{first + 2}.json").read_text())["request"]
    file_of(command, "last").write_bytes(base64.b64decode(last))
    answer = payer.pay("refund", 50, reference=OWN_REFERENCE, returns=paid, returned="150")
    assert (answer.verdict, net.paid()) == ("unknown", -50)
    assert f"write {first + 1} into" in answer.said
    assert "another folder has paid, can pay twice" in answer.said


def test_a_payment_with_no_key_does_not_hold_up_an_equal_one_with_a_key(net: Net, payer: Client) -> None:
    """The log and the folder are just as in the next scenario, where that payment stands for a keyed one."""
    position_of(payer, "wages")
    net.run(f"{TRANSFER} --reference {OWN_REFERENCE}")
    position_of(payer, "rent", reference=OWN_REFERENCE)


@pytest.mark.known_bug("S447")
def test_a_key_that_an_earlier_release_pays_later_with_its_own_reference_pays_once(
    net: Net, command: Command
) -> None:
    command.pay("wages")
    net.run(f"{TRANSFER} --reference {OWN_REFERENCE}")
    command.pay("rent", reference=OWN_REFERENCE)
    assert net.paid() == 200


def test_a_key_below_a_wide_gap_is_found_after_the_move(net: Net, payer: Client, command: Command) -> None:
    """S449."""
    sign_for_later(command, "wages")
    first = position_of(command, "rent")
    net.run("void client:0 300 --key client.key")
    net.move_to_version_3()
    shutil.rmtree(payer.outbox)
    assert (position_of(payer, "rent"), net.paid()) == (first, 100)


def test_a_wide_gap_does_not_hold_up_a_new_key_after_the_move(net: Net, payer: Client) -> None:
    """V404."""
    net.run("void client:0 500000 --key client.key")
    net.move_to_version_3()
    assert payer.pay("rent", timeout=3).verdict == "done"


def test_a_key_that_settles_between_two_wide_gaps_after_a_search_is_found(net: Net, payer: Client) -> None:
    """S313. The request is signed as under version 2, where a key is only a nonce."""
    net.run("void client:0 500000 --key client.key")
    net.move_to_version_3()
    position_of(payer, "wages")
    profile = epochal.Profile.read(net.home / "epochal.toml")
    rent = epochal.Transfers.of([epochal.Transfer(PAYER, PAYEE, 100, reference_of("rent"))])
    with epochal.Client(profile) as client:
        other = epochal.Outbox(
            net.home / "other", client.light_client.network, profile.open_key(), epochal.Sender.client(0)
        )
        first = client.submit(other.sign("rent", rent, None, (123_456, 123_456), None))
    assert (position_of(payer, "rent"), net.paid()) == (first.entry.position, 200)


@pytest.mark.protocol(3)
def test_a_key_that_the_outbox_has_for_another_network_is_in_doubt(payer: Client, tmp_path: Path) -> None:
    """S450."""
    (tmp_path / "old").mkdir()
    with running(tmp_path / "old", 1) as old:
        position_of(before := Command(old.profile("office")), "rent")
    before.outbox.rename(payer.outbox)
    file = file_of(payer, "rent")
    answer = payer.pay("rent")
    assert (answer.verdict, f"{file.parent.name}/{file.name}" in answer.said) == ("unknown", True)
    file.unlink()
    position_of(payer, "rent")
