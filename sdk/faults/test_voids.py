"""`void` ends a key as its outbox would, and gives the same answer however often it runs."""

import re
import shutil

import epochal

from clients import Client, Command
from network import Net
from test_ledger_keys import is_called_off
from test_other_folders import sign_for_later
from test_outbox import file_of, position_of

VOID = "void client:0 1 --key client.key"


def test_a_void_that_is_run_again_gives_its_first_receipt(net: Net, command: Command) -> None:
    """S443."""
    sign_for_later(command, "rent")
    first = command.run(VOID)
    position_of(command, "wages")
    assert (first.verdict, command.run(VOID), Command(net.profile("second")).run(VOID)) == (
        "done",
        first,
        first,
    )


def test_a_void_calls_off_its_key_after_a_plain_one(net: Net, payer: Client) -> None:
    """S445."""
    sign_for_later(signer := Command(net.profile("second")), "rent")
    net.run(VOID)
    position_of(signer, "wages")
    assert (signer.run(VOID).verdict, is_called_off(payer, "rent"), net.paid()) == ("done", True, 100)


def test_no_void_succeeds_for_a_key_that_has_paid(net: Net, command: Command) -> None:
    """S445."""
    sign_for_later(command, "wages", "rent")
    position_of(Command(net.profile("second")), "rent")
    net.run(void := "void client:0 2 --key client.key")
    assert [command.run(void).reason for _ in range(2)] == ["repeated"] * 2


def test_another_order_under_a_key_that_was_called_off_is_told_so(payer: Client, command: Command) -> None:
    """S448."""
    sign_for_later(command, "rent")
    assert "may yet" in payer.pay("rent", 90).said
    assert command.run(VOID).verdict == "done"
    assert payer.pay("rent", 90).reason in ("called_off", "CalledOff")


def test_a_void_that_a_fence_has_passed_does_not_advise_to_sign_again(net: Net, command: Command) -> None:
    """S407."""
    profile, sender = epochal.Profile.read(command.profile), epochal.Sender.client(0)
    key = epochal.SecretKey.read(net.home / "client.key")
    with epochal.Client(profile) as client:
        client.submit(key.sign(client.light_client.network, sender, 2**17, epochal.Fence()))
    answer = command.run(VOID)
    assert (answer.verdict, answer.reason) == ("failed", "sequence_taken")
    assert ("nothing was called off" in answer.said, "sign" in answer.said) == (True, False)


def test_a_void_calls_off_every_key_that_was_signed_under_its_sequence(net: Net, command: Command) -> None:
    """R507."""
    sign_for_later(command, "rent")
    sign_for_later(second := Command(net.profile("second")), "wages")
    file_of(second, "wages").rename(file_of(command, "wages"))
    assert command.run(VOID).verdict == "done"
    assert (is_called_off(command, "rent"), is_called_off(command, "wages"), net.paid()) == (True, True, 0)


def test_any_host_calls_off_a_key_by_its_name(net: Net, payer: Client, command: Command) -> None:
    """K209. The folder that signed it is lost before its next call."""
    sign_for_later(command, "wages", "rent")
    shutil.rmtree(command.outbox)
    first, again = (Command(net.profile(host)).run("void --idempotency-key rent") for host in "ab")
    assert (first.verdict, again) == ("done", first)
    assert (is_called_off(payer, "rent"), command.run("submit rent.json").verdict != "done") == (True, True)
    assert net.paid() == 0


def test_a_void_by_key_takes_the_sequence_that_its_folder_has_signed(net: Net, command: Command) -> None:
    sign_for_later(command, "rent")
    void = command.run("void --idempotency-key rent")
    assert (void.verdict, void.position) == ("done", net.run("receipt get client:0 1")["position"])
    assert (command.run("submit rent.json").reason, net.next_sequence()) == ("called_off", 2)


def test_no_void_by_key_succeeds_once_that_has_paid(net: Net, command: Command) -> None:
    first = position_of(command, "rent")
    for host in command, Command(net.profile("second")):
        answer = host.run("void --idempotency-key rent")
        assert (answer.verdict, answer.reason, position_of(host, "rent")) == ("refused", "repeated", first)


def test_a_void_by_sequence_stops_the_key_of_every_host(net: Net, payer: Client, command: Command) -> None:
    """S5008. In an outage, each host's waiting request has the lowest unused sequence."""
    sign_for_later(command, "rent")
    sign_for_later(second := Command(net.profile("second")), "tax")
    assert second.run(VOID).verdict == "done"
    assert (is_called_off(payer, "rent"), is_called_off(second, "tax"), net.paid()) == (True, True, 0)


def test_the_void_of_another_key_does_not_pass_for_that_of_the_sequence(net: Net, command: Command) -> None:
    """S5008. The key that the user means is signed again at its next call."""
    sign_for_later(command, "rent")
    second = Command(net.profile("second"))
    assert second.run("void --idempotency-key tax").verdict == "done"
    assert [host.run(VOID).reason for host in (second, command)] == ["sequence_taken"] * 2
    [advice] = re.findall("`epochal (void .*)`", command.run(VOID).said)
    assert (command.run(advice).verdict, is_called_off(command, "rent"), net.paid()) == ("done", True, 0)
