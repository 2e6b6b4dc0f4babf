"""From protocol version 3 on, the ledger gives a key its first outcome, whichever folder asks."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import epochal
import pytest

from clients import Client, Command
from network import OPENING_BALANCE, PAYEE, PAYER, Net
from test_other_folders import sign_for_later
from test_outbox import TRANSFER, position_of
from test_payroll import PAY, WAGE, results, write


def is_called_off(payer: Client, key: str) -> bool:
    return payer.pay(key).reason in ("called_off", "CalledOff")


def test_a_key_that_its_folder_has_voided_stays_called_off(net: Net, payer: Client, command: Command) -> None:
    """K209."""
    sign_for_later(command, "rent")
    assert command.run("void client:0 1 --key client.key").verdict == "done"
    shutil.rmtree(payer.outbox)
    assert (is_called_off(payer, "rent"), is_called_off(payer, "rent"), net.paid()) == (True, True, 0)


def test_a_call_off_that_was_reported_outlives_the_folder(net: Net, payer: Client, command: Command) -> None:
    """K209."""
    sign_for_later(command, "rent")
    net.run("void client:0 1 --key client.key")
    assert is_called_off(payer, "rent")
    shutil.rmtree(payer.outbox)
    assert (is_called_off(payer, "rent"), net.paid()) == (True, 0)


def test_the_void_of_one_key_calls_no_other_off(net: Net, payer: Client, command: Command) -> None:
    sign_for_later(command, "rent")
    sign_for_later(second := Command(net.profile("second")), "wages")
    assert second.run("void --idempotency-key wages").verdict == "done"
    assert (payer.pay("rent").verdict, net.paid()) == ("done", 100)


def test_the_void_of_a_key_that_has_paid_is_no_success(net: Net, payer: Client, command: Command) -> None:
    sign_for_later(command, "wages", "rent")
    first = position_of(Command(net.profile("second")), "rent")
    assert command.run("void client:0 2 --key client.key").reason == "repeated"
    assert position_of(payer, "rent") == command.run("submit rent.json").position == first


@pytest.mark.parametrize("amounts", [(90, 100), (100, 90)], ids=["first order first", "own order first"])
def test_the_order_that_used_a_key_first_counts_in_every_folder(
    net: Net, payer: Client, command: Command, amounts: tuple[int, int]
) -> None:
    """S322."""
    sign_for_later(command, "wages", "rent")
    first = Command(net.profile("second")).pay("rent", 90).position
    answers = {amount: payer.pay("rent", amount) for amount in amounts}
    assert (answers[90].verdict, answers[90].position, answers[100].verdict) == ("done", first, "reused")
    assert (command.run("submit rent.json").verdict, net.paid()) == ("reused", 90)


def test_a_refused_order_leaves_the_stored_one_free_to_pay(net: Net, payer: Client, command: Command) -> None:
    sign_for_later(command, "rent")
    assert (payer.pay("rent", 90).verdict, payer.pay("rent").verdict, net.paid()) == ("reused", "done", 100)


def test_a_file_gets_the_receipt_of_the_host_that_paid_its_key(net: Net, command: Command) -> None:
    sign_for_later(command, "wages", "rent")
    first = Command(net.profile("second")).pay("rent")
    assert command.run("submit rent.json") == first


@pytest.mark.validators(4)
def test_three_hosts_that_run_payrolls_at_once_pay_each_row_once(net: Net) -> None:
    """S315."""
    hosts = [Command(net.profile(name)) for name in "abc"]

    def pay(host: Command) -> list[str]:
        write(host, "march.csv", *[(PAYER, PAYEE, 1)] * 5000)
        return [host.run(f"{PAY} --idempotency-key {month}").verdict for month in range(10)]

    with ThreadPoolExecutor() as pool:
        assert (list(pool.map(pay, hosts)), net.paid()) == ([["done"] * 10] * 3, 50_000)


def test_a_payroll_that_another_host_has_paid_needs_no_funds_and_cannot_grow(
    net: Net, command: Command
) -> None:
    position_of(second := Command(net.profile("second")), "rent")
    rows = [(PAYER, PAYEE, OPENING_BALANCE // 2), *[WAGE] * 1500]
    write(command, "march.csv", *rows)
    assert command.run(f"{PAY} --idempotency-key march").verdict == "done"
    write(second, "march.csv", *rows, *[WAGE] * 1000)
    assert second.run(f"{PAY} --idempotency-key march").verdict == "reused"
    write(second, "march.csv", *rows)
    assert second.run(f"{PAY} --idempotency-key march").verdict == "done"
    assert (results(second), net.paid()) == (["paid"] * 1501, 650_100)


def test_a_new_folder_that_cannot_talk_to_a_node_does_not_call_its_key_failed(
    net: Net, payer: Client
) -> None:
    """S403."""
    position_of(payer, "rent")
    shutil.rmtree(payer.outbox)
    payer.profile.write_text(payer.profile.read_text().replace("http:", "https:"))
    assert payer.pay("rent", timeout=3).verdict == "unknown"


def test_a_file_is_not_called_off_by_a_void_that_knows_no_key(net: Net, command: Command) -> None:
    """S405."""
    sign_for_later(command, "wages", "rent")
    first = position_of(Command(net.profile("second")), "rent")
    net.run("void client:0 2 --key client.key")
    assert command.run("submit rent.json").position == first
    # With no signing key it cannot ask.
    command.profile.with_name("client.key").unlink()
    assert command.run("submit rent.json").verdict == "unknown"


def test_each_kind_of_order_gets_its_first_receipt_in_a_new_folder(net: Net, command: Command) -> None:
    """The audit replays the repeats too."""
    paid = net.run(TRANSFER)["position"]
    place = TRANSFER.replace("transfer", "hold")
    lines = [
        f"return {paid}",
        place,
        f"accept {net.run(place)['outcome']['held']['hold']}",
        "account open USD",
    ]
    position_of(second := Command(net.profile("second")), "rent")
    for nth, line in enumerate(lines):
        first = command.run(keyed := f"{line} --idempotency-key {nth}")
        shutil.rmtree(command.outbox)
        assert (first.verdict, command.run(keyed), second.run(keyed)) == ("done", first, first), line
        with epochal.Client(epochal.Profile.read(command.profile)) as client:
            last = client.receipt(sender := epochal.Sender.client(0), client.sequences(sender).next - 1)
        assert isinstance(last and last.entry.outcome, epochal.Repeated), line
    net.run("audit genesis.json")
