"""What an outbox makes of the requests that its client has signed elsewhere."""

import shutil
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from epochal import reference_of

from clients import Answer, Client, Command
from network import PAYEE, PAYER, Net, running
from test_outbox import OWN_REFERENCE, TRANSFER, file_of, position_of


def sign_for_later(command: Command, *keys: str) -> None:
    for key in keys:
        if command.run(f"{TRANSFER} --idempotency-key {key} --sign-to {key}.json").verdict != "done":
            pytest.fail("nothing was signed")


def test_a_reference_does_not_pass_for_a_key(net: Net, payer: Client) -> None:
    """S317 and S316. Whoever passes money on may keep its reference, and a standing order has its own."""
    for key, reference in ("rent", reference_of("rent").hex()), ("june", OWN_REFERENCE):
        net.run(f"{TRANSFER} --reference {reference}")
        position_of(payer, key, reference=reference)
    assert net.paid() == 400


def test_a_return_does_not_hold_up_an_equal_one_under_another_key(net: Net, payer: Client) -> None:
    """S621. The others are late, have no key, and have one under a signing key that is replaced."""
    paid = net.run(f"transfer --from {PAYEE} --to {PAYER} --amount 300minor --reference {OWN_REFERENCE}")
    line = f"return {paid['position']} --amount 100minor"
    assert Command(net.profile("second")).run(f"{line} --deadline 2000-01-01T00:00:00Z").reason == "late"
    net.run(line)
    net.run(f"{line} --already-returned 100minor --idempotency-key first --deadline 1h")
    net.run(f"member rotate-client 0 {net.run('keygen new.key')['proved_key']} --as 0 --key operator-0.key")
    shutil.copy(net.home / "new.key", payer.profile.with_name("client.key"))
    position_of(payer, "refund", reference=OWN_REFERENCE, returns=str(paid["position"]), returned="200")
    assert net.paid() == 0


def test_a_key_that_another_folder_has_paid_is_not_called_off(
    net: Net, payer: Client, command: Command
) -> None:
    """S314."""
    sign_for_later(command, "wages", "rent")
    first = position_of(Command(net.profile("second")), "rent")
    net.run("void client:0 2 --key client.key")
    assert (position_of(payer, "rent"), net.paid()) == (first, 100)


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


def test_a_key_that_the_outbox_has_for_another_network_is_in_doubt(payer: Client, tmp_path: Path) -> None:
    """S450."""
    (tmp_path / "old").mkdir()
    with running(tmp_path / "old", 1) as old:
        position_of(before := Command(old.profile("office")), "rent")
    before.outbox.rename(payer.outbox)
    file = file_of(payer, "rent")
    answer = payer.pay("rent")
    assert (answer.verdict, f"{file.parent.name}/{file.name}" in answer.said) == ("unknown", True)
    file.unlink()
    position_of(payer, "rent")


def test_a_key_is_refused_for_another_fixed_expiry_of_a_hold(net: Net, command: Command) -> None:
    """S5001. The second host has signed another expiry, and has not sent it."""

    def hold(host: Command, days: int, options: str = "") -> Answer:
        expiry = (today + timedelta(days)).strftime("%Y-%m-%dT00:00:00Z")
        return host.run(f"{line} --idempotency-key order --expires-at {expiry} {options}")

    line, today = TRANSFER.replace("transfer", "hold"), datetime.now(UTC)
    second, third = (Command(net.profile(name)) for name in ("second", "third"))
    assert hold(second, 3, "--sign-to hold.json").verdict == "done"
    first = hold(command, 5)
    assert (first.verdict, hold(second, 5)) == ("done", first)
    assert [hold(host, 3).verdict for host in (command, second, third)] == ["reused"] * 3
    relative = [command.run(f"{line} --idempotency-key other --expires-at 1h") for _ in range(2)]
    assert (relative[0].verdict, relative[1]) == ("done", relative[0])
