"""The load: programs that pay under idempotency keys as the guides say, and keep what they were told."""

import hashlib
import itertools
import json
import threading
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor

from .machines import Bank, Broken, expect, until

ACCOUNTS_PER_BANK = 4


class Payer:
    """Pays a cent from its bank's first account to its second, under one new key after another."""

    # How many transfers each key pays, and how many keys are in progress at once.
    rows, threads = 1, 1

    def __init__(self, bank: Bank) -> None:
        self.bank = bank
        self.source = ACCOUNTS_PER_BANK * bank.number
        self.payee = self.source + 1
        # The position of each key's entry.
        self.paid: dict[int, int] = {}
        self.times: list[float] = []
        self._stopping = threading.Event()
        self._loops: list[Future[None]] = []

    def attempt(self, key: int) -> int | None:
        """The position at which the key has paid, or None if the call must be repeated."""
        raise NotImplementedError

    def pay(self, key: int) -> None:
        def has_paid() -> bool:
            position = self.attempt(key)
            if position is not None:
                first = self.paid.setdefault(key, position)
                expect(
                    first == position, f"bank {self.bank.number}'s key {key} paid at {first} and {position}"
                )
            # A rehearsal that has failed leaves nothing to pay through.
            return position is not None or (self._stopping.is_set() and not self.bank.running)

        until(f"bank {self.bank.number}'s key {key} has an outcome", has_paid)

    def start(self) -> None:
        keys = itertools.count()

        def loop() -> None:
            while not self._stopping.wait(0.05):
                self.pay(next(keys))
                self.times.append(time.monotonic())

        pool = ThreadPoolExecutor(self.threads)
        self._loops = [pool.submit(loop) for _ in range(self.threads)]

    def await_more(self) -> None:
        """Waits until some more keys have paid."""
        goal = len(self.paid) + 2 * self.threads

        def has_paid_more() -> bool:
            for loop in self._loops:
                if loop.done():
                    loop.result()
            return len(self.paid) >= goal

        until(f"bank {self.bank.number} has paid again", has_paid_more)

    def give_up(self) -> None:
        self._stopping.set()

    def stop(self) -> None:
        self.give_up()
        for loop in self._loops:
            loop.result()

    def repeat(self, most: int | None = None) -> None:
        """Gives the order of each key again, or of so many that are spread evenly."""
        keys = sorted(self.paid.copy())
        with ThreadPoolExecutor(8 * self.threads) as pool:
            list(pool.map(self.pay, keys[:: max(1, len(keys) // (most or len(keys)))]))

    def check_statement(self, reader: Bank, options: str = "") -> None:
        """The payee's statement must have each key's payments where its receipt said, and nothing else."""
        *lines, end = reader.lines(f"statement {self.payee} --timeout 2min {options}")
        shown = Counter(line["position"] for line in lines)
        told = Counter(position for position in self.paid.values() for _ in range(self.rows))
        expect(shown == told, f"account {self.payee} lacks {told - shown}, and also has {shown - told}")
        gained = end["closing_balance"] - end["opening_balance"]
        expect(gained == told.total(), f"account {self.payee} gained {gained}, and not {told.total()}")


def reference_of(key: int) -> str:
    return hashlib.sha256(str(key).encode()).hexdigest()[:32]


class GatewayPayer(Payer):
    threads = 4

    def attempt(self, key: int) -> int | None:
        order = {"from": str(self.source), "to": str(self.payee), "amount": "0.01", "currency": "EUR"}
        order |= {"reference": reference_of(key)} if key % 2 else {}
        order |= {"details": f"Invoice {key}"} if key % 3 == 0 else {}
        status, answer = self.bank.call("/v1/payments", json.dumps(order), f"key-{key}")
        if status in (0, 202, 503):
            return None
        expect(status == 200, f"bank {self.bank.number}'s key {key} got {status}: {answer}")
        return int(json.loads(answer)["position"])


class CommandPayer(Payer):
    """It keeps its keys in an outbox."""

    def order(self, key: int) -> str:
        details = " --details gateway.token" if key % 3 == 0 else ""
        return f"--from {self.source} --to {self.payee} --amount 0.01{details}"

    def attempt(self, key: int) -> int | None:
        done = self.bank.attempt(f"transfer {self.order(key)} --idempotency-key key-{key}")
        if done.returncode == 0:
            return int(json.loads(done.stdout)["position"])
        if done.returncode == 4 and json.loads(done.stderr.splitlines()[-1])["reason"] == "timed_out":
            return None
        raise Broken(f"bank {self.bank.number}'s key {key} exited with {done.returncode}: {done.stderr}")


class BatchPayer(CommandPayer):
    rows = 250

    def __init__(self, bank: Bank) -> None:
        super().__init__(bank)
        rows = f"{self.source},{self.payee},0.01\n" * self.rows
        (bank.folder / "batch.csv").write_text(f"from,to,amount\n{rows}")

    def order(self, key: int) -> str:
        return "--batch batch.csv"
