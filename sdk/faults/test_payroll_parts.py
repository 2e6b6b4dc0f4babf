"""A payroll of several parts is one order, whichever run or host signs each part."""

import epochal
import pytest

from clients import Command
from network import PAYEE, PAYER, Net
from test_outbox import file_of
from test_payroll import PAY, REFERENCE, WAGE, results, write

MARCH = f"{PAY} --idempotency-key march"
LATER = b"\xcd" * 16


@pytest.mark.protocol(2, 3)
def test_a_payroll_that_was_voided_pays_no_later_part(net: Net, command: Command) -> None:
    """Q507."""
    write(command, "march.csv", *[WAGE] * 1025)
    with net.holding_all_from(REFERENCE):
        assert command.run(MARCH, timeout=5).verdict == "unknown"
        sequence = epochal.Request(file_of(command, "march").read_bytes()).sequence
        void = f"void client:0 {sequence} --key client.key --endpoint {net.urls[0]}"
        assert command.run(void).verdict == "done"
    assert (command.run(MARCH).reason, set(results(command)), net.paid()) == ("called_off", {"called_off"}, 0)


def test_a_payroll_whose_deadline_has_passed_pays_no_later_part(net: Net, command: Command) -> None:
    """Q508."""
    write(command, "march.csv", *[WAGE] * 1025)
    with net.holding_all_from(REFERENCE):
        assert command.run(f"{MARCH} --deadline 1s", timeout=5).verdict == "unknown"
    again = command.run(f"{MARCH} --deadline 1h")
    assert (again.reason, set(results(command)), net.paid()) == ("late", {"late"}, 0)


@pytest.mark.protocol(2, 3)
def test_no_host_goes_on_from_a_file_with_other_rows(net: Net, command: Command) -> None:
    """Q505. The edit moves the one wage from the third part into the second."""
    second, other = Command(net.profile("second")), (PAYER, 5, 1)
    for host, between in (command, 1024), (second, 1000):
        write(host, "march.csv", *[other] * 1024)
        with host.profile.with_name("march.csv").open("a") as file:
            file.write(f"{PAYER},5,1,{LATER.hex()}\n" * between + f"{PAYER},{PAYEE},100,{LATER.hex()}\n")
    with net.holding_all_from(LATER):
        assert command.run(MARCH, timeout=5).verdict == "unknown"
        second.run(f"{MARCH} --endpoint {net.urls[0]}")
    assert (command.run(MARCH).verdict, net.paid()) == ("done", 100)


def test_a_void_calls_off_the_unsigned_parts_of_its_own_group(net: Net, command: Command) -> None:
    """R501. The outbox is left as a kill would leave it between the signing of two parts."""
    write(command, "march.csv", *[WAGE] * 1024)
    with command.profile.with_name("march.csv").open("a") as file:
        file.write(f"{PAYER},{PAYEE},100,{LATER.hex()}\n" * 1025)
    direct = f"--endpoint {net.urls[0]}"
    with net.holding_all_from(LATER):
        assert command.run(MARCH, timeout=5).verdict == "unknown"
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
        assert command.run(f"{MARCH} --deadline 1h", timeout=5).verdict == "unknown"
    command.run(f"{MARCH} --deadline 2000-01-01T00:00:00Z")
    assert (results(command)[1023:], net.paid()) == (["paid", "late"], 102_400)
