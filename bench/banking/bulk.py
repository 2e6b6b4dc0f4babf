"""A steady stream of keyed payments, too many to keep. Answers and events are each folded into a tally."""

import http.client
import json
import random
import ssl
import threading
import time
import zlib
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from banking import iso
from banking.callers import IN_DOUBT
from banking.network import BANKS, JOINER, OPENING, wait_for
from banking.reconcile import number

ACCOUNTS = 8
BALANCE = 10**12
# Its readers stop once this file exists and they have had every event.
CLOSED = Path("closed")
# So many earlier calls are kept, to be repeated.
REMEMBERED = 200

# For each account: how many postings it has had, the sum of their changes, and the sum of their checksums.
Tally = Counter[tuple[int, str]]


def accounts_of(bank: int) -> range:
    first = JOINER * len(OPENING) + bank * ACCOUNTS
    return range(first, first + ACCOUNTS)


def posting(movement: str, account: int, cents: int) -> dict[tuple[int, str], int]:
    checksum = zlib.crc32(f"{movement} {cents}".encode())
    return {(account, "postings"): 1, (account, "change"): cents, (account, "checksum"): checksum}


@dataclass
class Caller:
    """It keeps its connections open, and goes to any of its bank's gateways."""

    bank: int
    ports: list[int]
    token: str

    def call(self, links: threading.local, path: str, body: object = None, key: str = "") -> Any:
        """Repeats a call until it is not in doubt. Any answer but 200 is then wrong."""
        headers = {"Authorization": f"Bearer {self.token}"} | ({"Idempotency-Key": key} if key else {})

        def attempt() -> Any:
            port, status, got = random.choice(self.ports), 0, b""
            if not (link := vars(links).pop(str(port), None)):
                tls = ssl.create_default_context(cafile="tls.pem")
                link = http.client.HTTPSConnection("localhost", port, timeout=15, context=tls)
            with suppress(OSError, http.client.HTTPException):
                link.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
                answer = link.getresponse()
                got, status = answer.read(), answer.status
                vars(links)[str(port)] = link
            if status not in (200, *IN_DOUBT):
                raise AssertionError(f"bank {self.bank}: {path} {key} got {status}: {got!r}")
            return json.loads(got) if status == 200 else None

        return wait_for(f"bank {self.bank}: {path} {key}", attempt)

    def settle(self, links: threading.local, payments: dict[str, Any]) -> dict[str, Any]:
        """Gives each key's order."""
        if len(payments) == 1:
            return {key: self.call(links, "/v1/payments", body, key) for key, body in payments.items()}
        orders: dict[str, Any] = {}

        def attempt() -> bool:
            left = [{"key": key, "payment": body} for key, body in payments.items() if key not in orders]
            answers = self.call(links, "/v1/batches", {"payments": left})["answers"]
            for given, answer in zip(left, answers, strict=True):
                if answer["status"] == 200:
                    orders[given["key"]] = answer["order"]
                elif answer["status"] not in IN_DOUBT:
                    raise AssertionError(f"{given} got {answer}")
            return len(orders) == len(payments)

        wait_for(f"bank {self.bank}: a batch", attempt)
        return orders

    def draw(self, dice: random.Random, count: int) -> dict[str, Any]:
        """Each account is twice as busy as the next."""
        weights = [2**-nth for nth in range(ACCOUNTS)]
        other = dice.choice([bank for bank in BANKS if bank != self.bank])
        payers, payees = (dice.choices(accounts_of(bank), weights, k=count) for bank in (self.bank, other))
        return {
            f"{dice.getrandbits(128):032x}": {
                "from": str(payer),
                "to": str(payee),
                "amount": iso.major(dice.randrange(1, 10_000)),
                "currency": "EUR",
            }
            for payer, payee in zip(payers, payees, strict=True)
        }

    def pay(self, rate: float, batch: int, seconds: int) -> Tally:
        """Pays on a fixed schedule. Every two seconds it repeats an earlier call, of any age."""
        dice, links, tally, lock = random.Random(), threading.local(), Tally(), threading.Lock()
        earlier: dict[int, tuple[dict[str, Any], dict[str, Any]]] = {}

        def give(nth: int, due: float, payments: dict[str, Any]) -> None:
            orders = self.settle(links, payments)
            with lock:
                waits.write(f"{due:.3f},{time.time() - due:.3f}\n")
                for key, order in orders.items():
                    payer, payee, asked = number(order["from"]), number(order["to"]), payments[key]
                    if (str(payer), str(payee), order["amount"]) != (
                        asked["from"],
                        asked["to"],
                        asked["amount"],
                    ):
                        raise AssertionError(f"{asked} got {order}")
                    tally.update(posting(order["id"], payer, -iso.minor(order["amount"])))
                    tally.update(posting(order["id"], payee, iso.minor(order["amount"])))
                if (place := dice.randint(0, nth)) < REMEMBERED:
                    earlier[place] = payments, orders

        def repeat(payments: dict[str, Any], orders: dict[str, Any]) -> None:
            if (again := self.settle(links, payments)) != orders:
                raise AssertionError(f"a repeat changed {orders} to {again}")

        began, calls_per_second, calls = time.time(), rate / batch, list[Future[None]]()
        with Path(f"waits-{self.bank}-{batch}.csv").open("w", 1) as waits, ThreadPoolExecutor(64) as pool:
            for nth in range(int(seconds * calls_per_second)):
                due = began + nth / calls_per_second
                time.sleep(max(0, due - time.time()))
                calls.append(pool.submit(give, nth, due, self.draw(dice, batch)))
                if earlier and dice.random() < 0.5 / calls_per_second:
                    with lock:
                        calls.append(pool.submit(repeat, *dice.choice(list(earlier.values()))))
                while calls and calls[0].done():
                    calls.pop(0).result()
            for call in calls:
                call.result()
        return tally

    def read_events(self) -> Tally:
        links, tally, after = threading.local(), Tally(), "0"
        while True:
            is_last = CLOSED.exists()
            page = self.call(links, f"/v1/events?after={after}&wait=2&limit=1000")
            for event in page["events"]:
                tally.update(posting(event["id"], number(event["account"]), iso.minor(event["change"])))
            after = page["next"]
            if is_last and not page["events"]:
                return tally
            if len(page["events"]) < 1000:
                time.sleep(0.05)
