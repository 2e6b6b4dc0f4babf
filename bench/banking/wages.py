"""Deals with batches, and with orders that their callers give up, look up or call off.

Each books only what its answers say was paid. So an order that pays after its 404 or its 204, or twice, shows
when the books are held against the ledger.
"""

import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any

from banking import iso
from banking.business import Deal, Movement, expect
from banking.callers import IN_DOUBT, Call
from banking.network import wait_for
from banking.reconcile import number


class Wages(Deal):
    """With a key file, payments with no details share a signature and an entry."""

    def run(self) -> None:
        self.orders = {str(uuid.uuid4()): self.wage() for _ in range(self.dice.choice([1, 1, 4, 12, 100]))}
        story = self.dice.choice([self.pay_all, self.give_up])
        for order in story():
            accounts, cents = (number(order["from"]), number(order["to"])), iso.minor(order["amount"])
            asked = self.orders[order["key"]]
            expect((order["amount"], order["reference"]), (asked["amount"], asked["reference"]))
            self.books.movements.append(Movement("transfer", *accounts, cents, order["reference"]))
            if self.dice.random() < 0.1:
                found = self.payee.get(f"/v1/search?reference={order['reference']}")["events"]
                expect([event["id"] for event in found], [order["id"]])

    def wage(self) -> dict[str, str]:
        cents = 10**12 if self.dice.random() < 0.03 else self.dice.randrange(1, 5000)
        wage = {"from": str(self.source), "to": str(self.target + self.dice.choice([0, 0, 0, 1]))}
        wage |= {"amount": iso.major(cents), "currency": "EUR", "reference": self.reference()}
        if self.dice.random() < 0.05:
            self.books.details[wage["reference"]] = wage["details"] = self.name
        return wage

    def send_once(self, keys: list[str], options: str) -> dict[str, Call]:
        """Gives each key's answer, which it records as the single call that must get the same."""
        if len(keys) == 1:
            body = json.dumps(self.orders[keys[0]])
            return {keys[0]: self.payer.call_once(f"/v1/payments?{options}", body, keys[0])}
        batch = {"payments": [{"key": key, "payment": self.orders[key]} for key in keys]}
        mixed = self.dice.choice(["true", "false"])
        call = self.payer.call_once(f"/v1/batches?mixed={mixed}&{options}", json.dumps(batch), "")
        answers = json.loads(call.got)["answers"] if call.status == 200 else [vars(call)] * len(keys)
        parts = {
            key: replace(
                call,
                path="/v1/payments",
                key=key,
                sent=json.dumps(self.orders[key]),
                status=answer["status"],
                got=json.dumps(answer.get("order") or answer.get("problem")),
            )
            for key, answer in zip(keys, answers, strict=True)
        }
        self.payer.calls.extend(parts.values())
        return parts

    def pay_all(self) -> list[Any]:
        """Repeats what is in doubt, while others pay, poll and call off some of the same keys."""
        answers: dict[str, Call] = {}

        def attempt() -> bool:
            got = self.send_once([key for key in self.orders if key not in answers], "wait=10")
            answers.update((key, call) for key, call in got.items() if call.status not in IN_DOUBT)
            return len(answers) == len(self.orders)

        def poll(key: str) -> None:
            while key not in answers and time.monotonic() < until:
                expect(
                    self.payer.call_once(f"/v1/orders/{key}", None, "").status, *IN_DOUBT, 200, 402, 404, 410
                )
                time.sleep(0.05)

        single, polled, stopped = self.dice.choices(list(self.orders), k=3)
        until = time.monotonic() + 30
        with ThreadPoolExecutor(8) as pool:
            others = [pool.submit(poll, polled) for _ in range(self.dice.choice([0, 4]))]
            alone = pool.submit(self.payer.call, "/v1/payments", json.dumps(self.orders[single]), single)
            ending = pool.submit(self.call_off, stopped) if self.dice.random() < 0.3 else None
            wait_for("a batch", attempt)
        for other in others:
            other.result()
        for call in (*answers.values(), alone.result()):
            expect(call.status, 200, 402)
        if ending:
            expect(bool(ending.result()), answers[stopped].status == 200)
        return [json.loads(call.got) for call in answers.values() if call.status == 200]

    def call_off(self, key: str) -> Any:
        """Gives the order if that was carried out first."""
        call = self.payer.call(f"/v1/orders/{key}", method="DELETE")
        expect(call.status, 204, 409)
        return call.status == 409 and json.loads(call.got)

    def give_up(self) -> list[Any]:
        """Sends them once, with no patience, and then only asks what became of them."""
        self.orders = dict(list(self.orders.items())[:12])
        calls = self.send_once(list(self.orders), "wait=0").values()
        with ThreadPoolExecutor(4) as pool:
            return [order for order in pool.map(self.learn, calls) if order]

    def learn(self, call: Call) -> Any:
        expect(call.status, *IN_DOUBT, 200, 402)
        # A call with no answer may still lie unread at a gateway that is paused, so a 404 would not be final.
        if call.status == 0:
            return self.call_off(call.key)
        is_promised, order = call.status == 202 and not self.payer.stores_go_back, self.orders[call.key]
        if is_promised and iso.minor(order["amount"]) < 5000:
            self.payee.receive("transfer", order["reference"])
        time.sleep(self.dice.choice([0, 0, 3, 10]))
        found = self.payer.call(f"/v1/orders/{call.key}")
        possible = (200, 402) if is_promised else (200, 402, 404)
        expect(found.status, *(possible if call.status in IN_DOUBT else [call.status]))
        return found.status == 200 and json.loads(found.got)
