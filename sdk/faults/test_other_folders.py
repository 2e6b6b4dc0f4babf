"""What an outbox makes of the requests that its client has signed elsewhere, or with an earlier release."""

import base64
import json
import re
import shutil
from dataclasses import replace
from unittest import mock

import epochal
import pytest
from epochal import reference_of
from epochal.request import sign_tagged

from clients import Client, Command
from network import PAYEE, PAYER, Net
from test_outbox import OWN_REFERENCE, TRANSFER, file_of, position_of


def sign_for_later(command: Command, *keys: str) -> None:
    for key in keys:
        if command.run(f"{TRANSFER} --idempotency-key {key} --sign-to {key}.json").verdict != "done":
            pytest.fail("nothing was signed")


def pay_untagged(net: Net, key: str, amount: int = 100) -> None:
    """Pays with the key's reference and no nonce, as an earlier release does, or one who passes money on."""
    reference = reference_of(key).hex()
    net.run(f"transfer --from {PAYER} --to {PAYEE} --amount {amount}minor --reference {reference}")


def test_a_reference_does_not_pass_for_a_key(net: Net, payer: Client) -> None:
    """S317."""
    for key, amount in ("invoice", 7), ("rent", 100):
        pay_untagged(net, key, amount)
        position_of(payer, key)
    assert net.paid() == 307


def test_a_like_payment_with_the_keys_reference_from_before_the_folder_is_in_doubt(
    net: Net, payer: Client
) -> None:
    pay_untagged(net, "rent")
    assert (payer.pay("rent").verdict, net.paid()) == ("unknown", 100)


def begin_as_an_earlier_release(net: Net, command: Command) -> None:
    command.run(f"{TRANSFER} --sign-to {net.home}/old.json")
    signed = json.loads((net.home / "old.json").read_text())["request"]
    file_of(command, "old").write_bytes(base64.b64decode(signed))
    net.run("submit old.json")


@pytest.mark.protocol(2, 3)
def test_an_upgraded_folder_doubts_a_key_that_another_folder_of_its_release_had_paid(
    net: Net, payer: Client, command: Command
) -> None:
    """S511."""
    pay_untagged(net, "wages")
    begin_as_an_earlier_release(net, command)
    assert (payer.pay("wages").verdict, net.paid()) == ("unknown", 200)


@pytest.mark.known_bug("S447")
def test_an_upgraded_folder_doubts_another_folders_key_with_its_own_reference(
    net: Net, command: Command
) -> None:
    net.run(f"{TRANSFER} --reference {OWN_REFERENCE}")
    begin_as_an_earlier_release(net, command)
    assert command.pay("may", reference=OWN_REFERENCE).verdict == "unknown"


def test_an_upgraded_folder_goes_on_with_a_standing_order_whose_old_files_were_deleted(
    net: Net, payer: Client, command: Command
) -> None:
    net.run(f"{TRANSFER} --reference {OWN_REFERENCE}")
    begin_as_an_earlier_release(net, command)
    position_of(payer, "june", reference=OWN_REFERENCE)


@pytest.mark.protocol(2, 3)
def test_an_earlier_releases_folder_doubts_only_what_followed_its_last_signing(
    net: Net, payer: Client, command: Command
) -> None:
    """Q504. The folder is a backup, and lacks the key "rent". Another host had upgraded before it."""
    first = position_of(Command(net.profile("second")), "tax")
    net.run(TRANSFER)
    begin_as_an_earlier_release(net, command)
    pay_untagged(net, "rent")
    position_of(payer, "wages")
    assert (payer.pay("rent").verdict, net.paid()) == ("unknown", 500)
    assert position_of(payer, "tax") == first


def test_a_random_nonce_does_not_hide_an_earlier_releases_reference(net: Net, payer: Client) -> None:
    """S316. A hardware key gave one to each request with a deadline."""
    profile, sender = epochal.Profile.read(payer.profile), epochal.Sender.client(0)
    rent = epochal.Transfers.of([epochal.Transfer(PAYER, PAYEE, 100, reference_of("rent"))])
    with epochal.Client(profile) as client:
        client.submit(
            sign_tagged(profile.open_key(), client.light_client.network, sender, 1, rent, 2**52, b"a random")
        )
    assert (payer.pay("rent").verdict, net.paid()) == ("unknown", 100)


@pytest.mark.protocol(2, 3)
def test_python_reads_a_backlog_in_batches(command: Command, has_tags: bool) -> None:
    """S318."""
    profile, sender = epochal.Profile.read(command.profile), epochal.Sender.client(0)
    with epochal.Client(profile) as client:
        signer = epochal.Signer(client.light_client.network, profile.open_key(), sender, 1)
        for _ in range(100):
            client.submit(signer.sign(epochal.Void()))
        outbox = epochal.Outbox(command.outbox, client.light_client.network, profile.open_key(), sender)
        read = epochal.AsyncClient.receipt
        with mock.patch.object(epochal.AsyncClient, "receipt", autospec=True, side_effect=read) as single:
            client.submit_once(outbox, "rent", epochal.Void())
    assert (single.call_count, outbox.used.unknown(range(101 if has_tags else 102), 1)) == (0, [])


def test_a_key_that_another_folder_has_paid_is_not_called_off(
    net: Net, payer: Client, command: Command
) -> None:
    """S314."""
    sign_for_later(command, "wages", "rent")
    first = position_of(Command(net.profile("second")), "rent")
    net.run("void client:0 2 --key client.key")
    assert (position_of(payer, "rent"), net.paid()) == (first, 100)


@pytest.mark.protocol(2)
def test_a_stored_order_is_not_sent_once_its_key_has_paid_another(
    net: Net, payer: Client, command: Command
) -> None:
    """S322."""
    sign_for_later(command, "wages", "rent")
    assert Command(net.profile("second")).pay("rent", 90).verdict == "done"
    answer = payer.pay("rent")
    assert (answer.verdict, "void sequence 2" in answer.said) == ("unknown", True)
    net.run("void client:0 2 --key client.key")
    assert (payer.pay("rent").verdict, net.paid()) == ("reused", 90)


def test_a_key_is_refused_for_another_duration_of_a_credential(net: Net, command: Command) -> None:
    """S312."""
    net.run("credential pay --out pay.token")
    add = f"member add-credential {net.home}/pay.token --client 0 --as 0 --key {net.home}/operator-0.key"
    answers = [
        command.run(f"{add} --idempotency-key token --expires {it}") for it in ("1day", "300days", "24h")
    ]
    assert [answer.verdict for answer in answers] == ["done", "reused", "done"]
    assert answers[0].position == answers[2].position


@pytest.mark.known_bug("K209")
def test_a_key_that_was_called_off_stays_so_when_its_folder_is_lost(
    net: Net, payer: Client, command: Command
) -> None:
    sign_for_later(command, "rent")
    net.run("void client:0 1 --key client.key")
    shutil.rmtree(payer.outbox)
    payer.pay("rent")
    assert net.paid() == 0


def test_a_key_is_found_below_a_wide_gap(net: Net, payer: Client, command: Command) -> None:
    sign_for_later(command, "wages")
    command.pay("rent")
    net.run("void client:0 200 --key client.key")
    shutil.rmtree(payer.outbox)
    payer.pay("rent")
    assert net.paid() == 100


def test_two_hosts_that_send_a_key_at_once_pay_it_once(net: Net, payer: Client, command: Command) -> None:
    """The first host has two requests in flight, so the hosts give the key different sequences."""
    sign_for_later(command, "wages", "rent")
    second = replace(payer, profile=net.profile("second"))
    second.pay("rent")
    command.submit(command.profile.with_name("rent.json"))
    assert payer.pay("rent").position == second.pay("rent").position


def test_a_lost_key_that_an_earlier_release_paid_with_its_own_reference_is_not_paid_again(
    net: Net, payer: Client
) -> None:
    """That release signed such a key's request just as one with no key."""
    net.run(f"{TRANSFER} --reference {OWN_REFERENCE}")
    payer.pay("rent", reference=OWN_REFERENCE)
    assert net.paid() == 100


def test_a_standing_order_goes_on_in_the_folder_of_an_earlier_release(
    net: Net, payer: Client, command: Command
) -> None:
    """S316. The like payment is the folder's own, under last month's key."""
    command.run(f"{TRANSFER} --reference {OWN_REFERENCE} --sign-to {net.home}/old.json")
    signed = json.loads((net.home / "old.json").read_text())["request"]
    file_of(payer, "may").write_bytes(base64.b64decode(signed))
    net.run("submit old.json")
    position_of(payer, "june", reference=OWN_REFERENCE)
    assert net.paid() == 200


def test_the_doubt_about_a_like_payment_says_how_to_go_on(net: Net, payer: Client) -> None:
    """S316."""
    net.run(f"{TRANSFER} --reference {OWN_REFERENCE}")
    said = payer.pay("june", reference=OWN_REFERENCE).said
    assert (advice := re.search(r"write (\d+) into (\S+since)", said)), said
    (payer.profile.parent / advice[2]).write_text(advice[1])
    for month in "june", "july":
        position_of(payer, month, reference=OWN_REFERENCE)
    assert net.paid() == 300
