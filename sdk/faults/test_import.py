"""No key is taken until the ledger has all of its client's, and an import gives it those that have no tag."""

import base64
import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import epochal
import pytest
from epochal import reference_of
from epochal.request import sign_tagged
from machine import wait_until

from clients import Client, Command
from network import EPOCHAL, PAYEE, PAYER, Net, running
from test_ledger_keys import is_called_off
from test_outbox import OWN_REFERENCE, TRANSFER, file_of, flip_a_bit, position_of
from test_payroll import PAY, WAGE, write

pytestmark = pytest.mark.protocol(2)

BANK = "--as 0 --key operator-0.key"


def store_untagged(host: Command, key: str, options: str = "", reference: str = "") -> None:
    """Leaves the request in the outbox and in a file, unsent, just as 02233261 signs one under a key."""
    line = f"{TRANSFER} --reference {reference or reference_of(key).hex()} --sign-to {key}.json {options}"
    assert host.run(line).verdict == "done"
    signed = json.loads(host.profile.with_name(f"{key}.json").read_text())["request"]
    file_of(host, key).write_bytes(base64.b64decode(signed))


def pay_untagged(host: Command, key: str, reference: str = "") -> int | None:
    store_untagged(host, key, reference=reference)
    return host.run(f"submit {key}.json").position


def import_keys(net: Net, options: str) -> Any:
    return net.run(f"outbox import {options}")


def kill_import(net: Net, host: Command, folders: list[Path]) -> None:
    """Starts one, and kills it once the proxy has gone mute."""
    words = [EPOCHAL, "outbox", "import", *map(str, folders)]
    with subprocess.Popen(words, cwd=host.profile.parent) as run:
        wait_until(lambda: net.proxies[0].is_mute, "the import's request")
        run.kill()


def is_refused_for(payer: Client, key: str, step: str) -> bool:
    answer = payer.pay(key)
    return answer.verdict == "unknown" and step in answer.said


def test_no_key_is_taken_below_version_3_and_none_pays_twice_after_the_step(
    net: Net, payer: Client, command: Command
) -> None:
    """S315, and K209 under version 2."""
    second = replace(payer, profile=net.profile("second"))
    write(command, "march.csv", WAGE)
    assert is_refused_for(payer, "rent", "epochal governor allow-version")
    for line in PAY, f"{TRANSFER} --idempotency-key rent --sign-to rent.json", "void --idempotency-key rent":
        assert command.run(line).reason == "idempotency_keys_need_upgrade", line
    assert command.run("outbox import --no-old-keys").reason == "idempotency_keys_need_upgrade"
    assert (net.next_sequence(), list(payer.outbox.glob("*/*.request"))) == (1, [])
    net.move_to_version(3)
    assert is_refused_for(payer, "rent", "epochal outbox import")
    import_keys(net, "--no-old-keys")
    assert (position_of(payer, "rent"), net.paid()) == (position_of(second, "rent"), 100)


def test_an_old_key_gives_its_receipt_on_every_host_and_a_like_payment_is_made(
    net: Net, payer: Client
) -> None:
    """S447. No rule of likeness could tell the two apart."""
    old = Command(net.profile("old"))
    may = pay_untagged(old, "may", OWN_REFERENCE)
    # Its own folder needs no step for that.
    assert position_of(replace(payer, profile=old.profile), "may", reference=OWN_REFERENCE) == may
    net.move_to_version(3)
    assert import_keys(net, str(old.outbox))["settled"] == 1
    assert payer.pay("may", 90, reference=OWN_REFERENCE).verdict == "reused"
    assert position_of(payer, "may", reference=OWN_REFERENCE) == may
    assert (position_of(payer, "june", reference=OWN_REFERENCE) != may, net.paid()) == (True, 200)


def test_an_import_bars_releases_that_sign_no_tag_from_the_folder(
    net: Net, payer: Client, command: Command
) -> None:
    """S447. They fail on a line of `reserved` that is no number."""
    pay_untagged(command, "rent")
    net.move_to_version(3)
    assert command.run("outbox import").verdict == "done"
    position_of(payer, "wages")
    assert file_of(payer, "rent").with_name("reserved").read_text().split()[0] == "imported"


def test_a_file_from_before_the_move_does_not_pay_its_key_again(
    net: Net, payer: Client, command: Command
) -> None:
    """S441. An SDK's `submit` sends any bytes, and stands for a request that is in flight."""
    for key in "wages", "tax", "rent":
        store_untagged(command, key)
    net.move_to_version(3)
    assert (is_refused_for(payer, "rent", "epochal outbox import"), net.paid()) == (True, 0)
    assert import_keys(net, str(command.outbox))["unsettled"] == 3
    assert payer.submit(payer.profile.with_name("rent.json")).verdict != "done"
    first = position_of(Command(net.profile("second")), "rent")
    assert (position_of(payer, "rent"), net.paid()) == (first, 100)
    position_of(payer, "wages")


def test_a_waiting_request_in_a_folder_that_was_left_out_is_sent_with_a_tag(
    net: Net, payer: Client, command: Command
) -> None:
    store_untagged(command, "wages")
    store_untagged(command, "rent", "--sequence 50")
    net.move_to_version(3)
    import_keys(net, "--no-old-keys")
    first = position_of(Command(net.profile("second")), "rent")
    assert (position_of(payer, "rent"), net.paid()) == (first, 100)


def test_a_key_that_was_voided_stays_called_off_unless_another_folder_paid_it(
    net: Net, payer: Client
) -> None:
    """S314 and S442. The folders are imported in the order of their names."""
    voiding, paying = (Command(net.profile(name)) for name in "ab")
    for sequence, key in enumerate(["rent", "wages"], 1):
        store_untagged(voiding, key)
        net.run(f"void client:0 {sequence}")
    first = pay_untagged(paying, "rent")
    net.move_to_version(3)
    assert import_keys(net, f"{voiding.outbox} {paying.outbox}")["called_off"] == 2
    assert (is_called_off(payer, "wages"), position_of(payer, "rent"), net.paid()) == (True, first, 100)


def test_an_import_names_a_key_that_two_folders_had_paid(net: Net) -> None:
    hosts = [Command(net.profile(name)) for name in "ab"]
    for host in hosts:
        pay_untagged(host, "rent")
    net.move_to_version(3)
    for _ in range(2):
        found = import_keys(net, " ".join(str(host.outbox) for host in hosts))
        assert found["used_twice"] == [{"idempotency_key": "rent", "sequences": [1, 2]}]


def test_a_doubtful_import_frees_no_key(net: Net, command: Command, tmp_path: Path) -> None:
    old = Command(net.profile("old"))
    pay_untagged(old, "rent")
    net.move_to_version(3)
    (foreign := tmp_path / "foreign/0123456789abcdef-client-0").mkdir(parents=True)
    shutil.copy(file := file_of(old, "rent"), foreign)
    for folders, advice in [
        ("", "--no-old-keys"),
        ("missing", "cannot read"),
        (file.parent, "give the outbox itself"),
        (foreign.parent, "--earlier-networks"),
    ]:
        answer = command.run(f"outbox import {folders}")
        assert (answer.verdict, advice in answer.said) == ("failed", True), answer
    flip_a_bit(file, -1)
    assert "is damaged" in command.run(f"outbox import {old.outbox}").said
    assert (is_refused_for(command, "rent", "epochal outbox import"), net.paid()) == (True, 100)


def test_an_import_that_is_killed_goes_on_where_it_was(net: Net, command: Command) -> None:
    """Each run is killed as it sends a later key. No key is taken until the last has ended."""
    old, count = Command(net.profile("old")), 1500
    store_untagged(old, "rent")
    profile, sender = epochal.Profile.read(net.home / "epochal.toml"), epochal.Sender.client(0)
    with epochal.Client(profile) as client:
        signer = epochal.Signer(client.light_client.network, profile.open_key(), sender, 2)
        orders = {str(nth): epochal.Transfers.of([epochal.Transfer(2, 3, 1)]) for nth in range(count)}
        requests = {key: signer.sign(order) for key, order in orders.items()}
        for key, request in requests.items():
            file_of(old, key).write_bytes(bytes(request))
        with ThreadPoolExecutor(64) as pool:
            positions = [it.entry.position for it in pool.map(client.submit, requests.values())]
        net.move_to_version(3)
        keys = [bytes.fromhex(it.stem).decode() for it in old.outbox.glob("*/*.request")]
        for key in keys[300::400]:
            with net.losing_answers_after(reference_of(key)[:6]):
                kill_import(net, command, [old.outbox])
        assert is_refused_for(command, "rent", "epochal outbox import")
        found = import_keys(net, f"{old.outbox} --profile {command.profile}")
        assert (found["done_before"] > 0, found["used_twice"]) == (True, [])
        assert found["done_before"] + found["settled"] + found["unsettled"] == count + 1
        outbox = epochal.Outbox(command.outbox, client.light_client.network, profile.open_key(), sender)
        with ThreadPoolExecutor(16) as pool:
            again = pool.map(lambda key: client.submit_once(outbox, key, orders[key]).entry.position, orders)
            assert (list(again), net.paid()) == (positions, count)


@pytest.mark.protocol(3)
def test_a_network_that_began_with_version_3_needs_no_import_after_its_upgrade(
    net: Net, payer: Client
) -> None:
    """Trust starts after the upgrade, so the folder must follow the checkpoints back."""
    first = position_of(Command(net.home / "epochal.toml"), "rent")
    net.move_to_version(4)
    digest = net.run("trust show")["digest"]
    payer.profile.write_text(re.sub('digest = ".*"', f'digest = "{digest}"', payer.profile.read_text()))
    assert (position_of(payer, "rent"), net.paid()) == (first, 100)
    # It has told the ledger, so another folder only asks.
    before = net.next_sequence()
    position_of(replace(payer, profile=net.profile("second")), "wages")
    assert net.next_sequence() == before + 2


def test_a_network_from_an_export_takes_no_key_until_the_import(
    net: Net, payer: Client, tmp_path: Path
) -> None:
    """S450. The old network never ran version 3."""
    old = Command(net.profile("old"))
    pay_untagged(old, "rent")
    (tmp_path / "new").mkdir()
    with running(tmp_path / "new", 1, f"--predecessor={net.run('trust show')['network']}") as new:
        payer = replace(payer, profile=new.profile("office"))
        assert is_refused_for(payer, "rent", "epochal outbox import")
        assert import_keys(new, str(old.outbox))["unknown"] == 1
        assert is_refused_for(payer, "rent", "sequence 1 of an earlier network")
        assert (payer.pay("wages").verdict, new.paid()) == ("done", 100)


def test_an_old_keyed_return_with_a_deadline_holds_up_no_key_after_a_rotation(
    net: Net, payer: Client
) -> None:
    """S622. Under version 2, 486dc0ef signed with half of the tag, which looks like a random nonce."""
    paid = net.run(f"transfer --from {PAYEE} --to {PAYER} --amount 300minor --reference {OWN_REFERENCE}")
    net.run(f"return {paid['position']} --prove-only")
    transfer = epochal.Transfer(PAYER, PAYEE, 100, bytes.fromhex(OWN_REFERENCE))
    order = epochal.Return(transfer, epochal.PaymentId(paid["position"]))
    profile, sender = epochal.Profile.read(net.home / "epochal.toml"), epochal.Sender.client(0)
    with epochal.Client(profile) as client:
        key, network, half = profile.open_key(), client.light_client.network, reference_of("first")[:8]
        first = sign_tagged(key, network, sender, net.next_sequence(), order, 2**52, half)
        assert client.submit(first).entry.outcome == epochal.Done()
        epochal.Outbox(net.home / "outbox", network, key, sender)
    file_of(Command(net.home / "epochal.toml"), "first").write_bytes(bytes(first))
    net.run(f"member rotate-client 0 {net.run('keygen new.key')['proved_key']} --as 0 --key operator-0.key")
    shutil.copy(net.home / "new.key", payer.profile.with_name("client.key"))
    net.move_to_version(3)
    assert import_keys(net, "--key new.key")["settled"] == 1
    for name in "refund", "first":
        position_of(payer, name, reference=OWN_REFERENCE, returns=str(paid["position"]), returned="100")
    assert net.paid() == -100


def test_a_key_of_486dc0ef_whose_outbox_was_left_out_pays_once(net: Net, command: Command) -> None:
    """S702. The requests lie below a fence, inside it and above a gap."""
    profile, sender = epochal.Profile.read(net.home / "epochal.toml"), epochal.Sender.client(0)
    positions = {}
    with epochal.Client(profile) as client:
        key, network = profile.open_key(), client.light_client.network
        for name, sequence in ("rent", 1), ("tax", 700), ("fence", 2**17), ("wages", 2**17 + 300):
            order = epochal.Transfers.of([epochal.Transfer(PAYER, PAYEE, 100, reference_of(name))])
            request = sign_tagged(key, network, sender, sequence, order, None, reference_of(name)[:8])
            if name == "fence":
                client.submit(epochal.Signer(network, key, sender, sequence).sign(epochal.Fence()))
            else:
                positions[name] = client.submit(request).entry.position
    net.move_to_version(3)
    found = import_keys(net, "--no-old-keys")
    assert command.pay("rent", 90).verdict == "reused"
    assert command.run("void --idempotency-key tax").verdict == "refused"
    assert ({name: position_of(command, name) for name in positions}, net.paid()) == (positions, 300)
    assert found["left_out"] == 3
    # A later import changes nothing, and new keys pay once on every host.
    second = Command(net.profile("second"))
    assert second.run("outbox import --no-old-keys").verdict == "done"
    assert position_of(second, "wages") == positions["wages"]
    assert (position_of(command, "new"), net.paid()) == (position_of(second, "new"), 400)


def test_a_killed_import_loses_no_half_and_many_threads_may_then_ask_about_theirs(
    net: Net, command: Command
) -> None:
    """S702. The log is read from its end, so each kill comes after some halves have been entered."""
    profile, sender = epochal.Profile.read(net.home / "epochal.toml"), epochal.Sender.client(0)
    order, old = epochal.Transfers.of([epochal.Transfer(PAYER, PAYEE, 1)]), range(1, 901)
    with epochal.Client(profile) as client, ThreadPoolExecutor(32) as pool:
        key, network = profile.open_key(), client.light_client.network
        halves = {nth: reference_of(str(nth))[:8] for nth in old}
        requests = [sign_tagged(key, network, sender, nth, order, None, halves[nth]) for nth in old]
        positions = [it.entry.position for it in pool.map(client.submit, requests)]
        net.move_to_version(3)
        for nth in 500, 200:
            with net.losing_answers_after(halves[nth]):
                kill_import(net, command, [Path("--no-old-keys")])
        assert is_refused_for(command, "1", "epochal outbox import")
        assert import_keys(net, f"--no-old-keys --profile {command.profile}")["left_out"] == len(old)
        outbox = epochal.Outbox(command.outbox, network, key, sender)
        paid = pool.map(
            lambda nth: client.submit_once(outbox, str(nth), order).entry.position, range(1, 1001)
        )
        assert (list(paid)[: len(old)], net.paid()) == (positions, 1000)


@pytest.mark.parametrize("more", [{}, {"reference": OWN_REFERENCE}], ids=["usual reference", "own reference"])
def test_an_old_key_whose_outbox_was_left_out_pays_once(
    net: Net, payer: Client, command: Command, more: dict[str, str]
) -> None:
    """S702. Another folder has the same order waiting."""
    pay_untagged(lost := Command(net.profile("lost")), "rent", **more)
    store_untagged(command, "tax")
    store_untagged(command, "rent", "--sequence 50", **more)
    net.move_to_version(3)
    import_keys(net, "--no-old-keys")
    for host in payer, replace(payer, profile=net.profile("new")):
        answer = host.pay("rent", 100, 30, **more)
        assert (answer.verdict, "sequence 1 made" in answer.said, net.paid()) == ("unknown", True, 100)
    position_of(payer, "wages")
    # If the outbox turns up, its key gives its receipt everywhere.
    import_keys(net, str(lost.outbox))
    assert (position_of(payer, "rent", **more), net.paid()) == (position_of(lost, "rent", **more), 200)


def test_an_import_with_all_outboxes_leaves_nothing_to_ask(net: Net, command: Command) -> None:
    """S702. A standing order has paid with no key, and goes on with keys."""
    net.run(f"{TRANSFER} --reference {OWN_REFERENCE}")
    net.move_to_version(3)
    assert command.run("outbox import --no-old-keys --all-outboxes").verdict == "done"
    before = net.next_sequence()
    position_of(command, "june", reference=OWN_REFERENCE)
    assert (net.next_sequence(), net.paid()) == (before + 1, 200)


@pytest.mark.known_bug("S702")
def test_a_key_that_the_oldest_release_uses_after_the_import_pays_once(net: Net, command: Command) -> None:
    net.move_to_version(3)
    import_keys(net, "--no-old-keys")
    net.run(f"{TRANSFER} --reference {reference_of('rent').hex()}")
    command.pay("rent")
    assert net.paid() == 100


def test_the_old_keys_of_an_operator_a_governor_and_a_recovery_key_are_imported(
    net: Net, payer: Client
) -> None:
    """S721. The ledger refuses the last order, which is final too."""
    net.run(f"member set-recovery-key {net.run('keygen recovery.key')['proved_key']} {BANK}")
    orders = [
        ("operator:0", "operator-0.key", "validator set-address a.example:7100 --as 0"),
        ("governor:0", "governor.key", "governor set-ceiling 0 5000000 --as 0"),
        ("recovery:0", "recovery.key", "member cancel-key-change --recovery --as 0"),
    ]
    old, network, positions = Command(net.home / "epochal.toml"), net.run("trust show")["network"], []
    for sender, key, line in orders:
        net.run(f"{line} --key {key} --sign-to {key}.json")
        signed = base64.b64decode(json.loads((net.home / f"{key}.json").read_text())["request"])
        (old.outbox / f"{network[:16]}-{sender.replace(':', '-')}/{b'old'.hex()}.request").write_bytes(signed)
        positions.append(old.run(f"submit {key}.json").position)
    net.move_to_version(3)
    for (sender, key, line), position in zip(orders, positions, strict=True):
        shutil.copy(net.home / key, payer.profile.with_name("client.key"))
        order = net.home / f"{key}.json", line
        assert f"epochal outbox import --sender {sender}" in payer.repeat("old", *order).said
        assert old.run(f"outbox import --sender {sender} --key {key}").verdict == "done"
        assert payer.repeat("old", *order).position == position is not None


def enrol(net: Net, folder: Path) -> str:
    """Stops it once it waits for its stake, and returns what it has said of its client and its account."""
    keys = f"--key {net.home}/operator-0.key --client-key {net.home}/client.key"
    words = [EPOCHAL, *f"validator enrol 99999999 --as 0 {keys}".split()]
    with subprocess.Popen(words, cwd=folder, stderr=subprocess.PIPE, text=True) as run:
        said = next(iter(run.stderr or ()))
        run.kill()
    return said


@pytest.mark.parametrize("first_version", [2, 3])
def test_a_bank_enrols_before_any_import(net: Net, command: Command, first_version: int) -> None:
    """S722. Every rerun gets the same client and account, and so does another folder after the import."""
    net.run("governor set-ceiling 0 99999999 --as 0 --key governor.key")
    wait_until(lambda: net.run("status")["members"][0]["ceiling"] == 99999999, "the new ceiling")
    if first_version == 3:
        net.move_to_version(3)
    first = enrol(net, folder := command.profile.parent)
    assert ("Member 0 has client 1. Waiting" in first, enrol(net, folder)) == (True, first)
    if first_version == 2:
        net.move_to_version(3)
    assert enrol(net, folder) == first
    for sender in f"operator:0 --key {net.home}/operator-0.key", "client:1 --key client.key":
        assert command.run(f"outbox import --sender {sender}").verdict == "done"
    assert enrol(net, net.profile("second").parent) == first


def test_a_stored_request_with_a_tag_waits_for_the_import_too(
    net: Net, payer: Client, command: Command
) -> None:
    """S723. After the move, 486dc0ef signed it without knowing that another folder had paid the key."""
    first = pay_untagged(old := Command(net.profile("old")), "rent", OWN_REFERENCE)
    net.move_to_version(3)
    profile, sender = epochal.Profile.read(net.home / "epochal.toml"), epochal.Sender.client(0)
    with epochal.Client(profile) as client:
        key, network = profile.open_key(), client.light_client.network
    order = epochal.Transfers.of([epochal.Transfer(PAYER, PAYEE, 100, bytes.fromhex(OWN_REFERENCE))])
    stored = sign_tagged(key, network, sender, 50, order, None, reference_of("rent"))
    store_untagged(command, "rent")
    file_of(command, "rent").write_bytes(bytes(stored))
    answer = payer.pay("rent", reference=OWN_REFERENCE)
    assert (answer.verdict, "epochal outbox import" in answer.said, net.paid()) == ("unknown", True, 100)
    import_keys(net, str(old.outbox))
    assert (position_of(payer, "rent", reference=OWN_REFERENCE), net.paid()) == (first, 100)


def test_an_imports_refusal_does_not_pass_for_the_payments(net: Net, command: Command) -> None:
    """S724. After an export, a key's error sends its user to this receipt."""
    pay_untagged(command, "rent")
    net.move_to_version(3)
    assert command.run("outbox import").verdict == "done"
    shown = subprocess.check_output([EPOCHAL, "receipt", "get", "client:0", "2"], cwd=net.home, text=True)
    assert "only imports the idempotency key of sequence 1," in shown


def test_a_void_by_sequence_calls_off_a_key_that_waited_through_the_import(
    net: Net, command: Command
) -> None:
    """S726. A payroll's part has no other name that its user knows."""
    for key in "wages", "rent":
        store_untagged(command, key)
    net.move_to_version(3)
    assert command.run("outbox import").verdict == "done"
    position_of(Command(net.profile("second")), "rent")
    assert [command.run(f"void client:0 {nth}").verdict for nth in (1, 1, 2)] == ["done", "done", "refused"]
    assert (is_called_off(command, "wages"), net.paid()) == (True, 100)
