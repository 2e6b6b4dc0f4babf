"""V406. A run of a payroll finds no record of it, and then another run in its folder begins it."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import epochal
from machine import wait_until

from clients import Command
from network import PAYEE, PAYER, Net, Proxy
from test_payroll import PAY, REFERENCE, WAGE, results, write

PARTS = 6
ROWS = PARTS * 1024
LINE = f"{PAY} --idempotency-key march"


def test_a_run_asks_no_more_once_another_has_begun_its_payroll(net: Net, command: Command) -> None:
    """Each question takes a sequence, for which it would race the other run's parts."""
    write(command, "march.csv", *[WAGE] * ROWS)
    with ThreadPoolExecutor() as pool, closing(Proxy(net.urls[0])) as lossy:
        lossy.mutes_after = REFERENCE
        with net.holding_all_from(epochal.reference_of("march")):
            asking = pool.submit(command.run, LINE)
            wait_until(lambda: net.proxies[0].is_mute, "the question about the first part")
            command.interrupt(f"{LINE} --endpoint {lossy.url}", lambda: net.paid() == 102_400)
        assert (asking.result().verdict, net.paid()) == ("done", ROWS * 100)
    assert results(command) == ["paid"] * ROWS
    sequences = [epochal.Request(file.read_bytes()).sequence for file in command.outbox.glob("*/*.request")]
    # Only the question that was held lies among the parts and the rows' digest.
    assert max(sequences) - min(sequences) <= len(sequences) == PARTS + 1


def test_two_runs_that_start_together_both_succeed(net: Net, command: Command) -> None:
    write(command, "march.csv", *[(PAYER, PAYEE, 1)] * 20_000)
    with ThreadPoolExecutor() as pool:
        for nth in range(1, 5):
            answers = list(pool.map(command.run, [f"{PAY} --idempotency-key {nth}"] * 2))
            assert [answer.verdict for answer in answers] == ["done", "done"], answers
            assert net.paid() == nth * 20_000
