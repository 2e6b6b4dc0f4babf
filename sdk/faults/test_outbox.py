"""The same call under a key gets its first outcome, and any other is refused, whatever befalls the outbox."""

import fcntl
import shutil
from dataclasses import replace
from pathlib import Path

import epochal
import pytest
from epochal import reference_of

from clients import Client, Command
from network import PAYEE, PAYER, Net

TRANSFER = f"transfer --from {PAYER} --to {PAYEE} --amount 100minor"
OWN_REFERENCE = "ab" * 16


def file_of(payer: Client, key: str) -> Path:
    [folder] = payer.outbox.glob("*-client-0")
    return folder / f"{key.encode().hex()}.request"


def flip_a_bit(file: Path, at: int) -> None:
    data = bytearray(file.read_bytes())
    data[at] ^= 1
    file.write_bytes(data)


def position_of(payer: Client, key: str, **more: str) -> int | None:
    answer = payer.pay(key, 100, 30, **more)
    assert answer.verdict == "done", answer
    return answer.position


@pytest.fixture
def sealing(net: Net) -> None:
    key = net.run("keygen --encryption details.key")["encryption_key"]
    net.run(f"member set-encryption-key {key} --as 0 --key operator-0.key")


def test_the_same_call_after_a_lost_receipt_gets_the_receipt(
    net: Net, payer: Client, command: Command
) -> None:
    """S201."""
    with net.losing_answers_after(reference_of("rent")):
        command.interrupt(f"{TRANSFER} --idempotency-key rent", net.paid)
    assert position_of(payer, "rent") == position_of(payer, "rent")
    assert net.paid() == 100


@pytest.mark.usefixtures("sealing")
def test_a_key_is_refused_for_another_reason_or_other_details(
    net: Net, payer: Client, command: Command
) -> None:
    """A203."""
    first = position_of(payer, "order", reason="SALA", details="Alice")
    assert payer.pay("order", reason="SALA", details="Carol").verdict == "reused"
    assert payer.pay("order", reason="SUPP", details="Alice").verdict == "reused"
    assert payer.pay("order", reason="SALA").verdict == "reused"
    for each in payer, command:
        assert position_of(each, "order", reason="SALA", details="Alice") == first
    assert net.paid() == 100


@pytest.mark.usefixtures("sealing")
def test_details_that_cannot_be_compared_are_neither_done_nor_refused(net: Net, payer: Client) -> None:
    position_of(payer, "order", details="Alice")
    flip_a_bit(file_of(payer, "order").with_suffix(".details"), 100)
    assert payer.pay("order", details="Alice").verdict == "unknown"
    shutil.rmtree(payer.outbox)
    assert payer.pay("order", details="Carol").verdict == "unknown"
    assert net.paid() == 100


@pytest.mark.usefixtures("sealing")
def test_an_earlier_releases_key_is_not_done_for_another_text_of_the_same_length(payer: Client) -> None:
    """S501. Releases up to 02233261 kept no digest of the text."""
    position_of(payer, "order", details="Alice")
    file_of(payer, "order").with_suffix(".details").unlink()
    assert payer.pay("order", details="Carol").verdict == "unknown"


@pytest.mark.parametrize("at", [0, 37, 67, -40], ids=["key", "sequence", "amount", "signature"])
def test_a_damaged_request_is_not_signed_again(net: Net, payer: Client, command: Command, at: int) -> None:
    """S208."""
    position_of(command, "rent")
    flip_a_bit(file_of(payer, "rent"), at)
    assert (payer.pay("rent").verdict, net.paid()) == ("unknown", 100)


def test_an_outbox_whose_volume_is_not_mounted_is_not_made_anew(
    net: Net, payer: Client, tmp_path: Path
) -> None:
    """S210."""
    (mounted := tmp_path / "volume/outbox").mkdir(parents=True)
    payer.outbox.symlink_to(mounted)
    position_of(payer, "rent")
    shutil.rmtree(mounted)
    assert (payer.pay("rent").verdict, net.paid(), mounted.exists()) == ("unknown", 100, False)


@pytest.mark.parametrize("more", [{}, {"reference": OWN_REFERENCE}], ids=["usual reference", "own reference"])
def test_a_lost_outbox_finds_its_keys_in_the_log(
    net: Net, payer: Client, command: Command, more: dict[str, str]
) -> None:
    """K209."""
    first = position_of(payer, "rent", **more)
    for each in payer, command:
        shutil.rmtree(payer.outbox)
        assert each.pay("rent", 101, 30, **more).verdict == "reused"
        assert position_of(each, "rent", **more) == first
    assert net.paid() == 100


def test_a_lost_outbox_that_cannot_read_the_log_does_not_call_its_key_failed(net: Net, payer: Client) -> None:
    position_of(payer, "rent")
    shutil.rmtree(payer.outbox)
    with net.losing_answers_after(b"client:0"):
        assert payer.pay("rent", timeout=2).verdict == "unknown"


def test_a_copy_that_lacks_one_request_finds_it_in_the_log(net: Net, payer: Client, command: Command) -> None:
    """A backup that is taken file by file can be so."""
    first = position_of(command, "rent")
    position_of(command, "wages")
    file_of(payer, "rent").unlink()
    assert position_of(payer, "rent") == first
    assert net.paid() == 200


def test_a_key_that_another_host_has_paid_is_not_sent_from_the_first(
    net: Net, payer: Client, command: Command
) -> None:
    """K209. The first host had signed two requests, and crashed before it sent them."""
    for key in "wages", "rent":
        assert command.run(f"{TRANSFER} --idempotency-key {key} --sign-to {key}.json").verdict == "done"
    first = position_of(replace(payer, profile=net.profile("second")), "rent")
    assert (position_of(payer, "rent"), net.paid()) == (first, 100)
    # The sequence that it gave up is no gap.
    assert position_of(payer, "wages") == net.run("receipt get client:0 3")["position"]


def test_a_key_that_is_in_flight_above_a_gap_is_not_paid_by_another_host(
    net: Net, payer: Client, command: Command
) -> None:
    for key in "wages", "rent":
        command.run(f"{TRANSFER} --idempotency-key {key} --sign-to {key}.json")
    replace(payer, profile=net.profile("second")).pay("rent")
    command.run("submit rent.json")
    assert net.paid() == 100


def test_a_key_is_found_above_a_wide_gap(net: Net, payer: Client, command: Command) -> None:
    assert command.run(f"{TRANSFER} --sign-to never-sent.json").verdict == "done"
    net.run("void client:0 60000 --key client.key")
    first = position_of(payer, "rent")
    shutil.rmtree(payer.outbox)
    assert (position_of(payer, "rent"), net.paid()) == (first, 100)


def test_a_key_is_found_below_a_fence(net: Net, payer: Client, command: Command) -> None:
    assert command.run(f"{TRANSFER} --sign-to never-sent.json").verdict == "done"
    first = position_of(command, "rent")
    profile, key = epochal.Profile.read(payer.profile), epochal.SecretKey.read(net.home / "client.key")
    with epochal.Client(profile) as client:
        client.submit(key.sign(client.light_client.network, epochal.Sender.client(0), 2**17, epochal.Fence()))
    shutil.rmtree(payer.outbox)
    assert (position_of(payer, "rent"), net.paid()) == (first, 100)


def test_a_key_that_was_cut_short_is_paid_after_the_signing_key_is_replaced(
    net: Net, payer: Client, command: Command
) -> None:
    """S212."""
    paid = position_of(command, "wages")
    assert command.run(f"{TRANSFER} --idempotency-key rent --sign-to rent.json").verdict == "done"
    key = net.run("keygen new.key")["proved_key"]
    net.run(f"member rotate-client 0 {key} --as 0 --key operator-0.key")
    shutil.copy(net.home / "new.key", payer.profile.with_name("client.key"))
    assert position_of(payer, "rent") == position_of(command, "rent")
    assert (position_of(payer, "wages"), net.paid()) == (paid, 200)


@pytest.mark.parametrize("lock", ["epochal.seen.lock", "outbox/*/lock"])
def test_a_paused_program_that_holds_a_lock_hangs_no_call(
    net: Net, payer: Client, command: Command, lock: str
) -> None:
    """S207 and S701. The program may be paying that very key, so neither call may be said to have failed."""
    position_of(command, "wages")
    with next(payer.profile.parent.glob(lock)).open("a") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        assert payer.pay("wages", timeout=2).verdict in ("done", "unknown")
        assert payer.pay("rent", timeout=2).verdict in ("done", "unknown")
    position_of(payer, "rent")
    assert net.paid() == 200


def test_a_held_lock_is_no_failure_of_the_disk(payer: Client) -> None:
    """S701 and S725. A program may take an error about a file to mean that nothing was paid."""
    position_of(payer, "wages")
    with file_of(payer, "wages").with_name("lock").open("a") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        answer = payer.pay("rent", timeout=1)
    assert (answer.verdict, answer.reason in ("timed_out", "OutcomeUnknown")) == ("unknown", True)


def test_a_host_that_cannot_sign_or_store_does_not_call_a_paid_key_failed(net: Net, command: Command) -> None:
    """S701. A folder in a file's place stands for a failing disk."""
    position_of(Command(net.profile("second")), "rent")
    assert command.run(f"{TRANSFER} --idempotency-key rent --key unmounted/client.key").verdict == "unknown"
    position_of(command, "wages")
    (reserved := file_of(command, "wages").with_name("reserved")).unlink()
    reserved.mkdir()
    assert (command.pay("rent").verdict, net.paid()) == ("unknown", 200)
