"""The day's business. Each deal is one story between two banks, which books what its answers told it."""

import json
import random
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

from banking import iso
from banking.callers import Bank
from banking.network import accounts_of

NAMES = ["A. Payer", "Müller & Söhne <GmbH>", "=1+1", '株式会社 "東" O\'Neil']
T = TypeVar("T")


class Movement(NamedTuple):
    kind: str
    payer: int
    payee: int
    cents: int
    reference: str


@dataclass
class Books:
    """What the callers believe: each movement, each message due to a bank, and each payment's text."""

    movements: list[Movement] = field(default_factory=list)
    messages: list[tuple[int, str, str]] = field(default_factory=list)
    details: dict[str, str] = field(default_factory=dict)


def expect(got: object, *allowed: object) -> None:
    if got not in allowed:
        raise AssertionError(f"got {got!r}, and not one of {allowed!r}")


class Deal:
    def __init__(self, banks: list[Bank], books: Books, seed: float) -> None:
        self.books, self.dice = books, random.Random(seed)
        self.payer = self.dice.choices(banks, [6, 3, 1])[0]
        self.payee = self.dice.choices([bank for bank in banks if bank is not self.payer], [4, 1])[0]
        self.source, self.target = accounts_of(self.payer.number)[0], accounts_of(self.payee.number)[0]
        self.name = self.dice.choice(NAMES)
        # The payee of a short hold answers at about the moment when it expires, or never.
        self.seconds = self.dice.choice([3, 3600, 3600])

    def run(self) -> None:
        self.dice.choice([self.pay, self.hold, self.pay_in_xml])()

    def reference(self) -> str:
        return str(uuid.UUID(int=self.dice.getrandbits(128), version=4))

    def cents(self) -> int:
        return 10**12 if self.dice.random() < 0.03 else 4 + int(self.dice.lognormvariate(8, 2.5))

    def book(self, kind: str, cents: int, reference: str, is_back: bool = False) -> None:
        accounts = (self.target, self.source) if is_back else (self.source, self.target)
        self.books.movements.append(Movement(kind, *accounts, cents, reference))

    def answer(self, send: Callable[[str], T]) -> dict[str, T]:
        """The payee accepts or rejects. Sometimes two of its systems do both at once."""
        verdicts = self.dice.choices([["accept"], ["reject"], ["accept", "reject"]], [6, 1, 2])[0]
        if self.seconds < 60:
            time.sleep(self.seconds * self.dice.uniform(0.6, 1.1))
            verdicts = self.dice.choice([verdicts, verdicts, []])
        with ThreadPoolExecutor() as pool:
            return dict(zip(verdicts, pool.map(send, verdicts), strict=True))

    def give_back(self, cents: int, reference: str, send: Callable[[int], bool]) -> None:
        """The payee may return parts, which can add up to more than it got."""
        left = cents
        for part in self.dice.sample(range(1, cents), self.dice.choice([0, 0, 1, 3])):
            if send(part):
                left -= part
                self.book("return", part, reference, is_back=True)
        expect(left >= 0, True)

    def order(self, bank: Bank, path: str, **body: object) -> Any:
        """Gives the order if it was carried out."""
        key = str(uuid.uuid4())
        call = bank.post(path, lambda: json.dumps(body), key)
        if call.status not in (200, 402):
            raise AssertionError(call)
        if "amount" in body and random.random() < 0.1:
            expect(bank.call(path, json.dumps(body | {"details": "Another"}), key).status, 422)
        return json.loads(call.got) if call.status == 200 else None

    def place(self, path: str, kind: str, **more: object) -> tuple[Any, int, str]:
        self.source += self.dice.choices(range(3), [6, 2, 2])[0]
        self.target += self.dice.choice([0, 0, 1])
        cents, reference = self.cents(), self.reference()
        self.books.details[reference] = self.name
        more |= {"from": str(self.source), "to": str(self.target), "reference": reference}
        if self.dice.random() < 0.2 and "expires" not in more:
            more["deadline"] = self.dice.choices(["2200-01-01T00:00:00Z", "2020-01-01T00:00:00Z"], [9, 1])[0]
        order = self.order(
            self.payer, path, amount=iso.major(cents), currency="EUR", details=self.name, **more
        )
        if order:
            self.book(kind, cents, reference)
        return order and self.payee.receive(kind, reference), cents, reference

    def return_in_json(self, payment: str, part: int) -> bool:
        path = f"/v1/payments/{payment}/return"
        return bool(self.order(self.payee, path, amount=iso.major(part), currency="EUR"))

    def pay(self) -> None:
        event, cents, reference = self.place("/v1/payments", "transfer")
        if not event:
            return
        # Only their keys tell these messages apart.
        message = {"from": str(self.source), "to": str(self.target), "reference": reference}
        for _ in range(self.dice.choice([0, 0, 2])):
            expect(bool(self.order(self.payer, "/v1/messages", **message)), True)
            self.book("message", 0, reference)
        self.give_back(cents, reference, lambda part: self.return_in_json(event["id"], part))

    def hold(self) -> None:
        ends: list[dict[str, object]] = [{"seconds": self.seconds}, {"expires": iso.time_in(self.seconds)}]
        event, cents, reference = self.place("/v1/holds", "hold", **self.dice.choice(ends))
        if not event:
            return
        answers = self.answer(lambda verdict: self.order(self.payee, f"/v1/holds/{event['hold']}/{verdict}"))
        for kind in [verdict for verdict, order in answers.items() if order] or ["expire"]:
            self.book(kind, cents, reference)
            self.payer.receive(kind, reference)
        if accepted := answers.get("accept"):
            self.give_back(cents, reference, lambda part: self.return_in_json(accepted["id"], part))

    def send(self, bank: Bank, write: Callable[[], str]) -> list[str]:
        """Gives each transaction's status. Each copy of the message has a `MsgId` of its own."""
        call = bank.post(f"/v1/iso20022/messages?expires_in={self.seconds}", write)
        if call.status != 200:
            raise AssertionError(call)
        return [iso.text(status, "TxSts") for status in iso.find_all(call.got, "TxInfAndSts")]

    def deliver(self, bank: Bank, kind: str, uetr: str) -> Any:
        self.books.messages.append((bank.number, kind, uetr))
        return bank.receive(kind, uetr)

    def pay_in_xml(self) -> None:
        amounts = {self.reference(): self.cents() for _ in range(self.dice.choice([1, 1, 1, 4]))}
        banks, kind = (self.payer.number, self.payee.number), self.dice.choice(["pacs.008", "pacs.009"])
        if kind == "pacs.008":
            self.books.details |= dict.fromkeys(amounts, self.name)
            statuses = self.send(self.payer, lambda: iso.pacs008(*banks, amounts, self.name))
        else:
            statuses = self.send(self.payer, lambda: iso.pacs009(*banks, amounts))
        for (uetr, cents), status in zip(amounts.items(), statuses, strict=True):
            expect(status, "ACSP", "RJCT")
            # A short hold can have expired before its payer got any answer.
            if status == "ACSP" or (
                self.seconds < 60 and self.payer.get(f"/v1/search?reference={uetr}")["events"]
            ):
                self.book("hold", cents, uetr)
                self.deliver(self.payee, kind, uetr)
                self.conclude(uetr, cents)

    def recall(self, uetr: str) -> None:
        banks = self.payer.number, self.payee.number
        expect(self.send(self.payer, lambda: iso.camt056(uetr, *banks)), ["ACTC"])
        self.book("message", 0, uetr)
        self.deliver(self.payee, "camt.056", uetr)
        expect(self.send(self.payee, lambda: iso.camt029(uetr, *banks)), ["ACTC"])
        self.book("message", 0, uetr, is_back=True)
        self.deliver(self.payer, "camt.029", uetr)

    def conclude(self, uetr: str, cents: int) -> None:
        if self.dice.random() < 0.15:
            self.recall(uetr)
        self.answer(lambda verdict: self.send(self.payee, lambda: iso.pacs002(uetr, verdict)))
        self.send(self.payer, lambda: iso.pacs028(uetr))
        self.deliver(self.payee, "pacs.002", uetr)
        [report] = iso.find_all(self.deliver(self.payer, "pacs.002", uetr)["document"], "TxInfAndSts")
        if iso.text(report, "TxSts") == "RJCT":
            self.book("expire" if iso.text(report, "Cd") == "AB05" else "reject", cents, uetr)
            return
        self.book("accept", cents, uetr)

        def send_return(part: int) -> bool:
            name = uuid.uuid4().hex
            statuses = self.send(self.payee, lambda: iso.pacs004(uetr, name, part))
            expect(statuses, ["ACSC"], ["RJCT"])
            return statuses == ["ACSC"] and bool(self.deliver(self.payer, "pacs.004", uetr))

        self.give_back(cents, uetr, send_return)
