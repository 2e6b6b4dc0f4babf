"""No failure is called final while something that was sent has settled, or can."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochal
from epochal import reference_of
from epochal.operations import ApiEndpoint, SetEndpoints
from machine import wait_until

from clients import Client, Command
from network import EPOCHAL, PAYEE, PAYER, Net

TRANSFER = f"transfer --from {PAYER} --to {PAYEE} --amount 100minor"
REFERENCE = reference_of("rent")


def public_key_of_client(net: Net) -> bytes:
    """Each of its requests begins with this."""
    return epochal.SecretKey.read(net.home / "client.key").public


def close_the_epoch(net: Net, options: str = "") -> None:
    epoch = net.run("balance 0")["epoch"]
    net.run(f"governor close --as 0 --key governor.key {options}")
    wait_until(lambda: net.run("balance 0")["epoch"] > epoch, "the close")


def test_a_request_of_another_network_is_not_said_to_have_lost_its_sequence(net: Net, payer: Client) -> None:
    """S209."""
    net.run(f"{TRANSFER} --sequence 0 --network {'ab' * 32} --sign-to foreign.json")
    assert payer.submit(net.home / "foreign.json").verdict == "unknown"


def test_a_listed_endpoint_that_cannot_be_parsed_ends_no_call(net: Net, payer: Client) -> None:
    """I215."""
    listing = SetEndpoints((ApiEndpoint(f"{net.urls[0]}/<api>", ()),))
    key, operator = (
        epochal.SecretKey.read(net.home / "operator-0.key"),
        epochal.Sender(epochal.Role.OPERATOR, 0),
    )
    with epochal.Client(epochal.Profile.read(payer.profile)) as client:
        request = key.sign(client.light_client.network, operator, client.sequences(operator).next, listing)
        assert client.submit(request).entry.outcome == epochal.Done()
    payer.profile.write_text(payer.profile.read_text().replace("follow_committee = false", ""))
    assert payer.pay("wages").verdict == "done"
    with net.losing_answers_after(REFERENCE):
        answer = payer.pay("rent", timeout=8)
    assert answer.reason in (None, "timed_out", "OutcomeUnknown") and answer.verdict != "hung", answer


def test_the_advice_to_resend_works_as_it_is_printed(net: Net, tmp_path: Path) -> None:
    """S209."""
    (tmp_path / "elsewhere").mkdir()
    elsewhere, profile = Command(tmp_path / "elsewhere/none.toml"), net.profile("head office")
    with net.losing_answers_after(REFERENCE):
        answer = elsewhere.run(f"{TRANSFER} --reference {REFERENCE.hex()} --profile '{profile}'")
    [advice] = re.findall("`epochal (submit .*)`", answer.said)
    assert (elsewhere.run(advice).verdict, net.paid()) == ("done", 100)


def test_a_payment_is_done_or_unknown_if_a_close_cannot_be_saved(
    net: Net, payer: Client, command: Command
) -> None:
    """S213. A folder in the lock's place stands for a full disk."""
    assert command.run(f"{TRANSFER} --sign-to rent.json").verdict == "done"
    (lock := payer.profile.with_name("epochal.trust.lock")).unlink()
    lock.mkdir()
    with ThreadPoolExecutor() as pool, net.holding_all_from(public_key_of_client(net)):
        call = pool.submit(payer.submit, payer.profile.with_name("rent.json"))
        wait_until(lambda: call.done() or net.proxies[0].is_mute, "the request")
        close_the_epoch(net)
    answer = call.result()
    assert answer.verdict == "done" or answer.reason == "OutcomeUnknown", answer


def test_a_return_whose_proof_is_in_flight_is_unknown_and_can_be_run_again(
    net: Net, command: Command
) -> None:
    """A208."""
    line = f"return {command.pay('rent').position}"
    with net.losing_answers_after(public_key_of_client(net)):
        answer = command.run(line)
    assert (answer.verdict, answer.reason) == ("unknown", "timed_out")
    assert "run the same command again" in answer.said
    assert (command.run(line).verdict, net.paid()) == ("done", 0)


def test_every_run_of_one_keyed_return_gets_its_receipt(net: Net, command: Command) -> None:
    """E213. The second run makes the return after the first has looked in the outbox."""
    line = f"return {command.pay('rent').position} --amount 40minor"
    assert command.run(line).verdict == "done"
    line += " --already-returned 40minor --idempotency-key refund"
    [proxy] = net.proxies
    with ThreadPoolExecutor() as pool, net.holding_all_from(b"client:0"):
        first = pool.submit(command.run, line)
        wait_until(lambda: proxy.is_mute, "the first run's read of its sequences")
        second = command.run(f"{line} --endpoint {net.urls[0]}")
    assert (first.result(), second.verdict, net.paid()) == (second, "done", 20)


def test_a_resolver_that_has_moved_money_does_not_fail(net: Net, command: Command) -> None:
    """A205. Its receipt cannot be printed."""
    net.run(f"queue add --from {PAYER} --to {PAYEE} --amount 2000100minor")
    net.run(f"queue add --from {PAYEE} --to {PAYER} --amount 2000000minor")
    with open("/dev/full", "w") as full:
        ended = subprocess.run([EPOCHAL, "queue", "resolve"], cwd=net.home, stdout=full, timeout=120)
    assert (ended.returncode, net.paid()) == (4, 100)


def test_a_keyed_command_with_a_duration_gets_its_first_receipt(net: Net) -> None:
    """E211."""
    net.run("credential service --out service.token")
    line = "member add-credential service.token --client 0 --as 0 --key operator-0.key --idempotency-key a"
    operator = Command(net.home / "epochal.toml")
    first, again = (operator.run(f"{line} --expires 90days") for _ in range(2))
    assert (first.verdict, again) == ("done", first)
    assert operator.run(f"{line} --expires 2099-01-01T00:00:00Z").verdict == "reused"


def test_a_keyed_motion_to_close_gets_its_first_receipt_in_the_next_epoch(net: Net) -> None:
    """E211."""
    close_the_epoch(net, "--idempotency-key a")
    again = Command(net.home / "epochal.toml").run(
        "governor close --as 0 --key governor.key --idempotency-key a"
    )
    assert again.position == net.run("receipt get governor:0 0")["position"]


def test_a_host_whose_files_are_cut_short_does_not_call_a_paid_key_failed(net: Net, command: Command) -> None:
    """S5002. None of these is a fault of the order, and none would have stopped the first host."""
    command.profile.with_name("rows.csv").write_text(rows := f"from,to,amount\n{PAYER},{PAYEE},1.00\n")
    line = "transfer --batch rows.csv --total 1.00 --idempotency-key rent --profile epochal.toml"
    assert command.run(line).verdict == "done"
    second = Command(net.profile("second"))
    profile = second.profile.read_text()
    with_ca = profile.replace("http:", "https:") + 'ca_file = "empty.pem"'
    second.profile.with_name("empty.pem").touch()
    cuts = [(it, rows) for it in ("", profile[:70], profile.partition("key =")[0], with_ca)]
    for settings, file in [*cuts, *((profile, rows[:end]) for end in (0, 15, -4))]:
        second.profile.write_text(settings)
        second.profile.with_name("rows.csv").write_text(file)
        assert second.run(line).verdict == "unknown", (settings, file)
    # Another host's profile may say that this is in cents.
    assert second.run(f"{TRANSFER.removesuffix('minor')} --idempotency-key rent").verdict == "unknown"
    for fault in "--from 2 --to 3 --amount 0.001", "--from 9999 --to 3 --amount 1.00":
        assert second.run(f"transfer {fault} --idempotency-key wages").verdict == "failed"


def test_a_host_whose_signer_is_down_does_not_call_a_paid_key_failed(net: Net, payer: Client) -> None:
    """K5050."""
    assert Command(net.profile("second")).pay("rent").verdict == "done"
    answer = payer.pay("rent", signer="down")
    assert (answer.verdict, "down" in answer.said) == ("unknown", True), answer
