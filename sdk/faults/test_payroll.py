"""A payroll, which only the command has, is checked whole, pays each row once, and keeps what it knows."""

import csv
import fcntl
import json
import os
import shutil
import signal
import subprocess

import pytest
from machine import wait_until

from clients import TIMEOUT, Command
from network import EPOCHAL, OPENING_BALANCE, PAYEE, PAYER, Net

PAY = "transfer --batch march.csv --results results.csv"
REFERENCE = b"\xab" * 16
WAGE = PAYER, PAYEE, 100


def write(command: Command, name: str, *rows: tuple[int, int, int]) -> None:
    lines = [f"{payer},{payee},{amount},{REFERENCE.hex()}\n" for payer, payee, amount in rows]
    command.profile.with_name(name).write_text("from,to,amount_minor,reference\n" + "".join(lines))


def results(command: Command) -> list[str]:
    with command.profile.with_name("results.csv").open() as file:
        return [row["result"] for row in csv.DictReader(file)]


@pytest.fixture
def unfinished(net: Net, command: Command) -> None:
    """Two rows are paid, and their receipt is lost."""
    write(command, "march.csv", WAGE, WAGE)
    with net.losing_answers_after(REFERENCE):
        command.interrupt(PAY, net.paid)


@pytest.mark.usefixtures("unfinished")
def test_the_rest_of_an_unfinished_payroll_is_not_paid_under_a_new_name(net: Net, command: Command) -> None:
    """K203."""
    write(command, "rest.csv", WAGE)
    assert command.run("transfer --batch rest.csv").reason == "already_begun"
    assert (command.run(PAY).verdict, net.paid()) == ("done", 200)


@pytest.mark.usefixtures("unfinished")
def test_an_unfinished_payroll_stays_unknown_while_its_profile_cannot_be_read(command: Command) -> None:
    """E212."""
    assert command.run(f"{PAY} --profile unmounted/epochal.toml").verdict == "unknown"
    command.profile.write_text('endpoints = ["')
    assert command.run(PAY).verdict == "unknown"


def test_a_run_that_hears_nothing_leaves_the_results_of_one_that_finished(net: Net, command: Command) -> None:
    """S202."""
    write(command, "march.csv", WAGE, WAGE)
    words = [EPOCHAL, *PAY.split(), f"--timeout={TIMEOUT}s"]
    with net.losing_answers_after(REFERENCE), subprocess.Popen(words, cwd=command.profile.parent) as first:
        wait_until(net.paid, "the first run's payments")
        first.send_signal(signal.SIGSTOP)
        second = command.run(f"{PAY} --endpoint {net.urls[0]}")
        first.send_signal(signal.SIGCONT)
    assert (first.returncode, second.verdict, results(command), net.paid()) == (4, "done", ["paid"] * 2, 200)


def test_the_results_of_last_month_do_not_pass_for_those_of_this(net: Net, command: Command) -> None:
    write(command, "march.csv", WAGE)
    assert command.run(f"{PAY} --idempotency-key february").verdict == "done"
    with net.losing_answers_after(REFERENCE):
        assert command.run(f"{PAY} --idempotency-key march").verdict == "unknown"
    assert results(command) == ["unknown"]


def test_a_payroll_whose_outbox_is_lost_is_neither_paid_again_nor_taken_for_a_new_one(
    net: Net, command: Command
) -> None:
    """K209."""
    write(command, "march.csv", *[WAGE] * 1500)
    assert command.run(PAY).verdict == "done"
    shutil.rmtree(command.outbox)
    assert (command.run(PAY).reason, net.paid()) == ("already_begun", 150_000)


def test_a_payer_can_spend_only_what_earlier_rows_have_brought_it(net: Net, command: Command) -> None:
    """S203."""
    credit, debit = (5, PAYER, 1), (PAYER, PAYEE, OPENING_BALANCE + 1)
    for rows in (credit, debit, WAGE), (debit, credit):
        write(command, "march.csv", *rows)
        assert (command.run(PAY).verdict, net.paid()) == ("failed", 0)
    write(command, "march.csv", credit, debit)
    assert command.run(PAY).verdict == "done"


def test_a_finished_payroll_is_refused_with_other_options(command: Command) -> None:
    """S320."""
    write(command, "march.csv", WAGE, WAGE)
    assert command.run(f"{PAY} --idempotency-key march").verdict == "done"
    assert command.run(f"{PAY} --idempotency-key march --all-or-nothing").verdict == "reused"


@pytest.mark.usefixtures("unfinished")
def test_a_payroll_whose_outbox_is_lost_is_unknown_in_an_outage(net: Net, command: Command) -> None:
    """S320."""
    shutil.rmtree(command.outbox)
    with net.losing_answers_after(b"client:0"):
        assert command.run(PAY, timeout=2).verdict == "unknown"


@pytest.mark.usefixtures("unfinished")
def test_a_payroll_whose_outbox_is_lost_gives_its_results(command: Command) -> None:
    """S320."""
    shutil.rmtree(command.outbox)
    assert (command.run(PAY).verdict, results(command)) == ("unknown", ["paid"] * 2)


def test_a_payroll_that_an_earlier_release_left_unfinished_does_not_pass_for_the_next(
    net: Net, command: Command
) -> None:
    """S401."""
    write(command, "march.csv", WAGE)
    assert command.run(PAY).verdict == "done"
    [file] = command.outbox.glob("payrolls/*.json")
    record = json.loads(file.read_text())
    old = {name: record[name] for name in ("name", "payer", "digest", "begun")}
    file.write_text(json.dumps(old | {"is_finished": False}))
    answers = [command.run(PAY) for _ in range(2)]
    assert [(it.verdict, it.reason) for it in answers] == [
        ("unknown", "already_begun"),
        ("failed", "already_begun"),
    ]
    assert (command.run(f"{PAY} --idempotency-key april").verdict, net.paid()) == ("done", 200)


def test_a_credit_in_another_currency_funds_no_row(net: Net, command: Command) -> None:
    """S402."""
    dollars, more = (net.run("account open USD")["outcome"]["created"] for _ in range(2))
    write(command, "march.csv", WAGE, (PAYER, dollars, 5), (dollars, more, 5))
    assert (command.run(PAY).verdict, net.paid()) == ("failed", 0)


def test_the_rest_is_checked_when_a_short_batch_has_paid_the_first_part(net: Net, command: Command) -> None:
    """S402."""
    write(command, "march.csv", *[WAGE] * 1024)
    assert command.run("transfer --batch march.csv --idempotency-key march").verdict == "done"
    write(command, "march.csv", *[WAGE] * 1025, (PAYER, PAYEE, OPENING_BALANCE))
    assert "which holds" in command.run(f"{PAY} --idempotency-key march").said
    assert net.paid() == 102_400


@pytest.mark.parametrize("options", ["", "--idempotency-key march"])
def test_a_payroll_is_not_failed_while_another_run_holds_a_lock(command: Command, options: str) -> None:
    """S701. That run may be beginning the same payroll."""
    write(command, "march.csv", WAGE)
    assert command.pay("rent").verdict == "done"
    (register := command.outbox / "payrolls").mkdir()
    with next(command.outbox.glob("*/lock")).open("a") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        assert command.run(f"{PAY} {options}", timeout=1).verdict == "unknown"
    fcntl.flock(folder := os.open(register, os.O_RDONLY), fcntl.LOCK_EX)
    assert command.run(f"{PAY} {options}", timeout=1).verdict == "unknown"
    os.close(folder)
    assert command.run(f"{PAY} {options}").verdict == "done"


def test_the_sum_that_a_payroll_prints_is_of_what_it_paid(command: Command) -> None:
    """U5001."""
    write(command, "march.csv", WAGE, (PAYER, 9999, 1000), (PAYER, PAYEE, 5))

    def printed(options: str) -> str:
        words = [EPOCHAL, *f"{PAY} {options}".split()]
        return subprocess.run(words, cwd=command.profile.parent, stdout=subprocess.PIPE, text=True).stdout

    assert "Paid 2 of 3 transfer(s), for 1.05 EUR." in printed("--idempotency-key march")
    shown = json.loads(printed("--idempotency-key march --json"))
    assert (shown["totals"], shown["paid_totals"]) == ({"EUR": 1105}, {"EUR": 105})
    late = printed("--idempotency-key april --deadline 2000-01-01T00:00:00Z")
    assert "Paid 0 of 3 transfer(s), for 0.00 EUR." in late


@pytest.mark.usefixtures("unfinished")
@pytest.mark.parametrize("is_written_anew", [True, False])
def test_next_months_file_does_not_succeed_by_finishing_this_months_payroll(
    net: Net, command: Command, is_written_anew: bool
) -> None:
    """K5006. A standing file is not written anew, and only its payroll's age tells."""
    if is_written_anew:
        write(command, "march.csv", WAGE, WAGE)
    else:
        [file] = command.outbox.glob("payrolls/*.json")
        record = json.loads(file.read_text())
        file.write_text(json.dumps(record | {"begun": record["begun"] - 86_400_000_000}))
    april = command.run(PAY)
    assert (april.verdict, april.reason, results(command)) == ("unknown", "already_begun", ["paid"] * 2)
    assert (command.run(f"{PAY} --idempotency-key april").verdict, net.paid()) == ("done", 400)
