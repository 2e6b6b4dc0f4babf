"""Takes stores and key files back during the day, and away after it. No key's answer may change."""

import copy
import json
import random
import shutil
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from banking import iso
from banking.callers import Bank, Call
from banking.network import Network, accounts_of, psql


def store_of(name: str) -> Path:
    """The folder of a server's store. It does not exist if that server has none of its own."""
    return Path("database/data" if name == "database" else f"store-{name.removeprefix('gateway-')[:-1]}")


def harm(name: str, dice: random.Random) -> Iterator[str]:
    """Harms the store and the key file of a stopped server, if it has them."""
    keys = Path(name, "key-file")
    if store_of(name).exists():
        yield go_back(store_of(name), dice)
    if keys.exists():
        yield go_back(keys, dice) if dice.random() < 0.5 else damage(keys, dice)


def damage(folder: Path, dice: random.Random) -> str:
    """Cuts each file of a key file short, or changes a few of its bytes."""
    for file in (path for path in folder.rglob("*") if path.is_file() and path.name != "identity"):
        content = bytearray(file.read_bytes())
        for place in dice.sample(range(len(content)), min(len(content), 3)):
            content[place] ^= 1 + dice.randrange(255)
        file.write_bytes(content[: dice.choice([len(content), len(content) // 2])])
    return f"damaged {folder}"


def go_back(store: Path, dice: random.Random) -> str:
    """Backs a folder up the first time. Every later time, it restores or loses it."""
    backup = store.with_suffix(".backup")
    if not backup.exists():
        subprocess.run(["cp", "-a", store, backup], check=True)
        return f"backed up {store}"
    shutil.rmtree(store)
    if store != store_of("database") and dice.random() < 0.3:
        return f"lost {store}"
    subprocess.run(["cp", "-a", backup, store], check=True)
    return f"restored {store}"


def call_off(network: Network, bank: Bank) -> Iterator[str]:
    """Voids the sequence that the bank's next order gets. The orders are too large to move any money."""
    account = str(accounts_of(bank.number)[0])
    body = json.dumps({"from": account, "to": account, "amount": "1" + "0" * 12, "currency": "EUR"})
    # Each gateway has its own sequences.
    bank = copy.copy(bank)
    bank.ports = bank.ports[:1]
    # A gateway that fences first passes the void by.
    for attempt in range(5):
        last = json.loads(bank.call("/v1/payments", body, f"before-void-{attempt}").got)["sequence"]
        network.run(f"void client:{bank.number} {last + 1} --key client-{bank.number}.key")
        if json.loads(bank.call("/v1/payments", body, f"voided-{attempt}").got)["status"] == "called_off":
            return
    yield f"bank {bank.number} could call no order off"


def repeat_orders(bank: Bank) -> Iterator[str]:
    def repeat(first: Call) -> list[str]:
        found, again = bank.call(f"/v1/orders/{first.key}"), bank.call(first.path, first.sent, first.key)
        outcome = first.status, json.loads(first.got)
        # The look-up of a key that was called off need not show an order.
        is_gone = found.status == 410 and outcome[1]["status"] == "called_off"
        told = [again] if is_gone else [found, again]
        changed = (call for call in told if (call.status, json.loads(call.got)) != outcome)
        return [f"an outcome changed from {first} to {call}" for call in changed]

    outcomes = {call.key: call for call in bank.calls if call.key and call.status in (200, 402)}
    with ThreadPoolExecutor(16) as pool:
        for problems in pool.map(repeat, outcomes.values()):
            yield from problems
    print(f"bank {bank.number} repeated {len(outcomes)} orders on an empty store")


def repeat_messages(bank: Bank) -> Iterator[str]:
    """Only a hold that was open, or a pacs.002 that was refused, may get another status than at first."""

    def statuses(call: Call) -> list[str]:
        return [iso.text(status, "TxSts") for status in iso.find_all(call.got, "TxInfAndSts")]

    def repeat(first: Call) -> list[str]:
        call = bank.call(first.path, first.sent)
        # Once its hold has ended, a refused status gets the payment's, and is told that it has no effect.
        if statuses(first) == ["RJCT"] and "OrgnlUETR" not in first.got and "no effect" in call.got:
            return []
        pairs = zip(statuses(first), statuses(call), strict=True)
        has_changed = any(was not in (now, "ACSP", "PDNG") for was, now in pairs)
        return [f"a status changed from {first} to {call}"] * has_changed

    answered = (call for call in bank.calls if call.status == 200 and ">PDNG<" not in call.got)
    sent = {call.sent: call for call in answered if call.sent and call.path.startswith("/v1/iso20022")}
    with ThreadPoolExecutor(16) as pool:
        for problems in pool.map(repeat, sent.values()):
            yield from problems
    print(f"bank {bank.number} repeated {len(sent)} messages on an empty store")


def read_again(bank: Bank) -> Iterator[str]:
    """The events and the inbox are just what the bank was given, under the same cursors."""
    closed = threading.Event()
    closed.set()
    for path, name, given in (
        ("/v1/events", "events", bank.events),
        ("/v1/iso20022/messages", "messages", bank.messages),
    ):
        again: list[Any] = []
        bank.follow(path, name, again, closed)
        if again != given:
            yield f"bank {bank.number} got other {name} from an empty store"


def check(network: Network, banks: list[Bank]) -> Iterator[str]:
    """Loses every store and key file, looks up and repeats each decided order, and repeats every message."""
    for bank in banks:
        yield from call_off(network, bank)
    gateways = [server for name, server in network.processes.items() if name.startswith("gateway")]
    for gateway in gateways:
        gateway.kill()
        for folder in (store_of(gateway.name), Path(gateway.name, "key-file")):
            shutil.rmtree(folder, ignore_errors=True)
    for database in network.databases.values():
        psql(database, "DROP TABLE epochal_gateway")
    for gateway in gateways:
        gateway.start()
    for bank in banks:
        yield from repeat_orders(bank)
        yield from repeat_messages(bank)
        yield from read_again(bank)
