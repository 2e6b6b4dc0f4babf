"""Holds the callers' books, and all that the gateways told them, against the ledger."""

import json
import subprocess
import uuid
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from banking import iso
from banking.business import Books, Movement
from banking.callers import Bank
from banking.network import OPENING, Network, accounts_of

SETTLING = ("transfer", "accept", "return")


def differences(what: str, got: Iterable[object], due: Iterable[object]) -> Iterator[str]:
    have, want = Counter(got), Counter(due)
    yield from (f"{what}: one too many of {item}" for item in (have - want).elements())
    yield from (f"{what}: lacks {item}" for item in (want - have).elements())


def movement(line: Any) -> Movement:
    moved = line["movement"]
    reference = str(uuid.UUID(moved["reference"]))
    return Movement(moved["kind"], moved["from"], moved["to"], moved["amount"] or 0, reference)


def number(account: str) -> int:
    return int(account.rpartition("-")[2])


def signed(element: ElementTree.Element) -> int:
    return iso.minor(iso.text(element, "Amt")) * (1 if iso.text(element, "CdtDbtInd") == "CRDT" else -1)


def check_orders(bank: Bank, ledger: dict[str, Movement]) -> Iterator[str]:
    answers: dict[str, Any] = {}
    for call in bank.calls:
        if call.key and call.status in (200, 402):
            order = json.loads(call.got)
            if answers.setdefault(call.key, order) != order:
                yield f"a key had two outcomes: {answers[call.key]} and {order}"
            if call.status == 200 and ledger[order["id"]][3:] != (
                iso.minor(order["amount"]),
                order["reference"],
            ):
                yield f"{order} is {ledger[order['id']]} in the ledger"


def check_events(bank: Bank, feed: list[Any], books: Books) -> Iterator[str]:
    def seen(event: Any) -> object:
        parties = number(event["from"]), number(event["to"])
        moved = (event["kind"], *parties, iso.minor(event["amount"]), event["reference"])
        return event["id"], number(event["account"]), iso.minor(event["change"]), moved

    due = [(line["id"], line["account"], line["change"], movement(line)) for line in feed]
    yield from differences("events", map(seen, bank.events), due)
    if list(dict(bank.hooks).values()) != bank.events:
        yield "the webhooks, less those that were repeated, are not the events in their order"
    in_xml = {uetr for _, _, uetr in books.messages}
    for event in bank.events:
        is_text = event["kind"] in ("transfer", "hold") and event["reference"] not in in_xml
        if is_text and event.get("details") != books.details.get(event["reference"]):
            yield f"the details changed: {event}"


def check_messages(bank: Bank, ledger: dict[str, Movement], books: Books) -> Iterator[str]:
    got = [(bank.number, message["type"], message["uetr"]) for message in bank.messages]
    yield from differences("messages", got, (due for due in books.messages if due[0] == bank.number))
    for message in bank.messages:
        root = ElementTree.fromstring(message["document"])
        if message["type"] in ("pacs.008", "pacs.009", "pacs.004"):
            amount = iso.text(root, "RtrdIntrBkSttlmAmt") or iso.text(root, "IntrBkSttlmAmt")
            if ledger[message["id"]][3:] != (iso.minor(amount), message["uetr"]):
                yield f"{message} is {ledger[message['id']]} in the ledger"
        if message["type"] == "pacs.008" and iso.text(root, "Nm") != books.details[message["uetr"]]:
            yield f"the name changed: {message}"
    settled = {moved.reference for moved in ledger.values() if moved.kind == "accept"}
    for xml in documents(bank):
        for report in iso.find_all(xml, "TxInfAndSts"):
            uetr, status = iso.text(report, "OrgnlUETR"), iso.text(report, "TxSts")
            if uetr and status in (["RJCT"] if uetr in settled else ["ACSC", "ACWP", "BLCK", "ACCC"]):
                yield f"{uetr} was wrongly reported as {status}: {xml}"


def check_account(network: Network, bank: Bank, account: int, books: Books) -> Iterator[str]:
    opening = OPENING[account % len(OPENING)]
    settled = [moved for moved in books.movements if moved.kind in SETTLING]
    booked = [moved.cents for moved in settled if moved.payee == account]
    booked += [-moved.cents for moved in settled if moved.payer == account]
    *lines, end = network.run(f"statement {account}")
    statement, now = bank.get(f"/v1/accounts/{account}/statement"), bank.get(f"/v1/accounts/{account}")
    got = [(line["id"], iso.minor(line["change"]), iso.minor(line["balance"])) for line in statement["lines"]]
    due = [(line["id"], line["change"], line["balance"]) for line in lines]
    yield from differences(f"statement {account}", got, due)
    balances = {"ledger": end["closing_balance"], "statement": iso.minor(statement["closing"])}
    balances |= {"balance": iso.minor(now["balance"]), "held": iso.minor(now["held"])}
    for kind in ("camt.053", "camt.054"):
        xml = bank.call(f"/v1/iso20022/accounts/{account}/{kind}").got
        yield from differences(f"{kind} of {account}", map(signed, iso.find_all(xml, "Ntry")), booked)
        balances |= {iso.text(balance, "Cd"): signed(balance) for balance in iso.find_all(xml, "Bal")}
    closing = dict.fromkeys(["ledger", "statement", "balance", "ITBD", "ITAV"], opening + sum(booked))
    yield from differences(
        f"account {account}", balances.items(), (closing | {"OPBD": opening, "held": 0}).items()
    )


def documents(bank: Bank) -> Iterator[str]:
    yield from (call.got for call in bank.calls if call.got.startswith("<"))
    yield from (
        message[part] for message in bank.messages for part in ("document", "header") if part in message
    )


def check_schemas(banks: list[Bank], schemas: Path) -> Iterator[str]:
    files = defaultdict(list)
    Path("xml").mkdir()
    for count, xml in enumerate(xml for bank in banks for xml in documents(bank)):
        Path("xml", str(count)).write_text(xml)
        files[ElementTree.fromstring(xml).tag.partition("}")[0].rpartition(":")[2]].append(str(count))
    for version, names in sorted(files.items()):
        command = ["xmllint", "--noout", "--schema", str(schemas / f"{version}.xsd"), *names]
        said = subprocess.run(command, cwd="xml", capture_output=True, text=True, check=False).stderr
        yield from (line for line in said.splitlines() if not line.endswith(" validates"))
        print(f"checked {len(names)} of {version}")


def check_feeds(network: Network, banks: list[Bank], books: Books, feeds: list[list[Any]]) -> Iterator[str]:
    ledger = {line["id"]: movement(line) for feed in feeds for line in feed}
    yield from differences("the ledger", ledger.values(), books.movements)
    for bank, feed in zip(banks, feeds, strict=True):
        yield from check_orders(bank, ledger)
        yield from check_events(bank, feed, books)
        yield from check_messages(bank, ledger, books)
        for account in accounts_of(bank.number):
            yield from check_account(network, bank, account, books)


def check(network: Network, banks: list[Bank], books: Books) -> Iterator[str]:
    feeds = [network.run(f"feed --client {bank.number}") for bank in banks]
    yield from check_feeds(network, banks, books, feeds)
    network.run("audit genesis.json")
