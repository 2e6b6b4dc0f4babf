"""A payroll of several parts is one order, whichever run or host signs each part."""

import shutil

import epochal
import pytest
from machine import wait_until

from clients import Command
from network import PAYEE, PAYER, Net
from test_outbox import file_of
from test_payroll import PAY, REFERENCE, WAGE, results, write

MARCH = f"{PAY} --idempotency-key march"
LATER = b"\xcd" * 16


def test_a_payroll_that_was_voided_pays_no_later_part(net: Net, command: Command) -> None:
    """Q507."""
    write(command, "march.csv", *[WAGE] * 1025)
    with net.holding_all_from(REFERENCE):
        command.interrupt(MARCH, net.is_mute)
        sequence = epochal.Request(file_of(command, "march").read_bytes()).sequence
        void = f"void client:0 {sequence} --key client.key --endpoint {net.urls[0]}"
        assert command.run(void).verdict == "done"
    assert (command.run(MARCH).reason, set(results(command)), net.paid()) == ("called_off", {"called_off"}, 0)


def test_a_payroll_whose_deadline_has_passed_pays_no_later_part(net: Net, command: Command) -> None:
    """Q508."""
    write(command, "march.csv", *[WAGE] * 1025)
    with net.holding_all_from(REFERENCE):
        command.interrupt(f"{MARCH} --deadline 1s", net.is_mute)
        deadline = epochal.Request(file_of(command, "march").read_bytes()).deadline
        # This reads the ledger's clock, and takes no sequence of the client's.
        motion = "governor set-ceiling 0 5000000 --as 0 --key governor.key"
        wait_until(lambda: net.run(motion)["time"] > deadline, "the deadline")
    again = command.run(f"{MARCH} --deadline 1h")
    assert (again.reason, set(results(command)), net.paid()) == ("late", {"late"}, 0)


def test_no_host_goes_on_from_a_file_with_other_rows(net: Net, command: Command) -> None:
    """Q505. The edit moves the one wage from the third part into the second."""
    second, other = Command(net.profile("second")), (PAYER, 5, 1)
    for host, between in (command, 1024), (second, 1000):
        write(host, "march.csv", *[other] * 1024)
        with host.profile.with_name("march.csv").open("a") as file:
            file.write(f"{PAYER},5,1,{LATER.hex()}\n" * between + f"{PAYER},{PAYEE},100,{LATER.hex()}\n")
    with net.holding_all_from(LATER):
        command.interrupt(MARCH, net.is_mute)
        second.run(f"{MARCH} --endpoint {net.urls[0]}")
    assert (command.run(MARCH).verdict, net.paid()) == ("done", 100)


def begin_with_other_rows_elsewhere(net: Net, command: Command, line: str) -> None:
    """Another host pays the payroll from a file that lacks a row of the second part, and ends with a wage."""
    second, other = Command(net.profile("second")), (PAYER, 5, 1)
    write(command, "march.csv", *[other] * 2048, WAGE)
    write(second, "march.csv", *[other] * 2047, WAGE)
    with net.losing_answers_after(REFERENCE):
        command.interrupt(line, lambda: net.paid(5))
    assert (second.run(line).verdict, net.paid()) == ("done", 100)


def test_parts_that_an_earlier_release_signed_are_not_sent_once_other_rows_are_paid(
    net: Net, command: Command
) -> None:
    """R504. That release signed all parts at once, and recorded no digest of the rows."""
    begin_with_other_rows_elsewhere(net, command, MARCH)
    profile, sender = epochal.Profile.read(command.profile), epochal.Sender.client(0)
    with epochal.Client(profile) as client:
        signer = epochal.Signer(client.light_client.network, profile.open_key(), sender, net.next_sequence())
    for nth, rows in (1, [(PAYER, 5, 1)] * 1024), (2, [WAGE]):
        part = epochal.Transfers.of([epochal.Transfer(*row, REFERENCE) for row in rows])
        key = epochal.reference_of(f"march\0part\0{nth}").hex()
        file_of(command, key).write_bytes(bytes(signer.sign(part)))
    answer = command.run(MARCH)
    assert (answer.verdict, "other rows" in answer.said, net.paid()) == ("unknown", True, 100)


def test_a_payroll_that_gave_way_to_other_rows_is_never_called_finished(net: Net, command: Command) -> None:
    """S602."""
    begin_with_other_rows_elsewhere(net, command, PAY)
    first, again = (command.run(PAY) for _ in range(2))
    assert (first.verdict, "other rows" in first.said, again) == ("unknown", True, first)
    write(command, "march.csv", WAGE, WAGE)
    assert ("pay no row anew" in command.run(PAY).said, net.paid()) == (True, 100)


def test_a_void_calls_off_the_unsigned_parts_of_its_own_group(net: Net, command: Command) -> None:
    """R501. The outbox is left as a kill would leave it between the signing of two parts."""
    write(command, "march.csv", *[WAGE] * 1024)
    with command.profile.with_name("march.csv").open("a") as file:
        file.write(f"{PAYER},{PAYEE},100,{LATER.hex()}\n" * 1025)
    direct = f"--endpoint {net.urls[0]}"
    with net.holding_all_from(LATER):
        command.interrupt(MARCH, net.is_mute)
        stored = {epochal.Request(it.read_bytes()).sequence: it for it in command.outbox.glob("*/*.request")}
        stored.pop(max(stored)).unlink()
        assert command.run(f"void client:0 {max(stored)} --key client.key {direct}").verdict == "done"
        command.run(f"{MARCH} {direct}")
        assert (set(results(command)[1024:]), net.paid()) == ({"called_off"}, 102_400)


def test_the_longest_key_pays_a_payroll_of_several_parts(net: Net, command: Command) -> None:
    """R502."""
    write(command, "march.csv", *[WAGE] * 2048)
    assert (command.run(f"{PAY} --idempotency-key {'k' * 100}").verdict, net.paid()) == ("done", 204_800)


def test_a_deadline_that_is_past_abandons_a_payroll_with_nothing_to_void(net: Net, command: Command) -> None:
    """R503."""
    write(command, "march.csv", *[WAGE] * 1025)
    with net.losing_answers_after(REFERENCE):
        command.interrupt(f"{MARCH} --deadline 1h", net.paid)
    command.run(f"{MARCH} --deadline 2000-01-01T00:00:00Z")
    assert (results(command)[1023:], net.paid()) == (["paid", "late"], 102_400)


@pytest.mark.parametrize("is_overtaken", [True, False])
def test_an_abandoned_payroll_pays_no_part_that_was_signed_and_never_sent(
    net: Net, command: Command, is_overtaken: bool
) -> None:
    """S5006. Another host may have taken those parts' sequences, so that they cannot be voided."""
    write(command, "march.csv", *[WAGE] * 1024)
    with command.profile.with_name("march.csv").open("a") as file:
        file.write(f"{PAYER},{PAYEE},100,{LATER.hex()}\n" * 1025)
    direct = f"--endpoint {net.urls[0]}"
    with net.holding_all_from(LATER):
        command.interrupt(MARCH, net.is_mute)
        for _ in range(2 * is_overtaken):
            net.run("transfer --from 0 --to 1 --amount 1minor")
        answer = command.run(f"{MARCH} --deadline 2000-01-01T00:00:00Z {direct}")
    assert (answer.verdict, set(results(command)[1024:])) == ("partly_paid", {"called_off"})
    shutil.rmtree(command.outbox)
    assert (command.run(MARCH).verdict, net.paid()) == ("partly_paid", 102_400)
