"""What a payroll says when another folder has paid some of it, or all."""

import shutil

import epochal

from clients import Command
from network import OPENING_BALANCE, PAYEE, PAYER, Net
from test_outbox import file_of, position_of
from test_payroll import PAY, REFERENCE, WAGE, results, write


def pay_unheard(net: Net, host: Command, *rows: tuple[int, int, int]) -> None:
    write(host, "march.csv", *rows)
    with net.losing_answers_after(REFERENCE):
        host.interrupt(PAY, net.paid)


def test_a_payroll_that_another_host_has_reported_does_not_pass_for_the_next(
    net: Net, command: Command
) -> None:
    """S446."""
    pay_unheard(net, command, WAGE)
    write(second := Command(net.profile("second")), "march.csv", WAGE)
    second.run(PAY)
    assert results(second) == ["paid"]
    april = command.run(PAY)
    assert (april.verdict, april.reason, net.paid()) == ("unknown", "already_begun", 100)
    assert (command.run(f"{PAY} --idempotency-key april").verdict, net.paid()) == ("done", 200)


def test_a_finished_payroll_does_not_pass_for_the_start_of_a_longer_one(net: Net, command: Command) -> None:
    """S446."""
    write(command, "march.csv", *[WAGE] * 1024)
    assert command.run(PAY).verdict == "done"
    write(second := Command(net.profile("second")), "march.csv", *[WAGE] * 1025)
    assert (second.run(PAY).reason, net.paid()) == ("already_begun", 102_400)


def test_a_finished_payroll_with_a_key_is_refused_in_a_new_folder_once_it_has_grown(
    net: Net, command: Command
) -> None:
    """S502."""
    line, second = f"{PAY} --idempotency-key wages", Command(net.profile("second"))
    write(command, "march.csv", *[WAGE] * 2048)
    assert command.run(line).verdict == "done"
    write(second, "march.csv", *[WAGE] * 2049)
    assert [second.run(line).verdict for _ in range(2)] == ["reused"] * 2
    write(second, "march.csv", *[WAGE] * 2048)
    assert (second.run(line).verdict, net.paid()) == ("done", 204_800)


def test_a_partly_paid_payroll_that_lacks_funds_is_unfinished_in_a_new_folder(
    net: Net, command: Command
) -> None:
    """S444."""
    pay_unheard(net, command, *[WAGE] * 1024)
    shutil.rmtree(command.outbox)
    write(command, "march.csv", *[WAGE] * 1024, (PAYER, PAYEE, OPENING_BALANCE))
    answer = command.run(PAY)
    assert (answer.verdict, "which holds" in answer.said, net.paid()) == ("unknown", True, 102_400)


def test_a_paid_payroll_is_not_failed_by_a_host_whose_signing_key_was_replaced(
    net: Net, command: Command
) -> None:
    """S444."""
    position_of(command, "rent")
    for host in command, (second := Command(net.profile("second"))):
        write(host, "march.csv", WAGE)
    assert second.run(line := f"{PAY} --idempotency-key march").verdict == "done"
    net.run(f"member rotate-client 0 {net.run('keygen new.key')['proved_key']} --as 0 --key operator-0.key")
    assert command.run(line, timeout=5).verdict == "unknown"


def test_an_edited_file_does_not_pay_a_row_of_a_later_part_again(net: Net, command: Command) -> None:
    """S408. All that the first host has signed settles, except its first part."""
    position_of(second := Command(net.profile("second")), "rent")
    others, line = [(PAYER, 5, 1)] * 1024, f"{PAY} --idempotency-key march"
    write(command, "march.csv", *others, WAGE)
    write(second, "march.csv", WAGE, *others)
    with (
        net.holding_all_from(REFERENCE),
        epochal.Client(epochal.Profile.read(net.home / "epochal.toml")) as client,
    ):
        command.interrupt(line, net.is_mute)
        for file in set(command.outbox.glob("*/*.request")) - {file_of(command, "march")}:
            client.submit(epochal.Request(file.read_bytes()))
        second.run(f"{line} --endpoint {net.urls[0]}")
    assert net.paid() == 200
