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
