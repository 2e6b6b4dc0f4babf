"""Clients with no SDK, which sign every kind of operation on money themselves and record each call and its answer.

They compete for a few small balances and the same holds. They also sign two requests under one sequence, send each to a
different node, and forge signatures. Beside them a reader for each honest node copies the log and reads proved records.
"""

import http.client
import itertools
import json
import random
import threading
import time
from base64 import b64decode, b64encode
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3
from nacl.signing import SigningKey

from . import formats
from .formats import CLIENT, GOVERNOR, OPERATOR
from .probes import TIMEOUT_S, Probes
from .schedule import LOAD_MS

# `answer` is None if the connection failed, and `timed_out` says whether it stayed silent instead.
Call = namedtuple("Call", "validator sent done method body answer timed_out")
Signer = namedtuple("Signer", "role number key sequences")
CURRENCIES = [b"AUA\0", b"AUB\0"]
SUPPLY_ACCOUNTS = 1 << 48
TRADERS, THREADS, GAP_S = 6, 18, 0.04
# The lab's own requests for the governors stay far below this.
FIRST_GOVERNOR_SEQUENCE = 100_000
REFERENCE = bytes(16)


class Stopped(Exception):
    """The run is over."""


class Traders(Probes):
    def __init__(self, homes, schedule):
        super().__init__(homes, schedule)
        self.calls, self.signed, self.forged, self.errors = [], [], set(), []
        self.accounts, self.holds, self.cursor, self.network = [], [], 1, None
        self.threads += [threading.Thread(target=self.guard, args=[self.read, node]) for node in self.honest]
        self.threads.append(threading.Thread(target=self.guard, args=[self.trade]))

    def guard(self, work, *arguments):
        try:
            work(*arguments)
        except Stopped:
            pass
        except Exception as error:
            self.errors.append(f"{work.__name__} failed: {error!r}")

    def call(self, validator, method, **body):
        if self.stop.wait(GAP_S):
            raise Stopped
        if not (address := self.address(validator)):
            return {}
        connection, sent = http.client.HTTPConnection(address, timeout=TIMEOUT_S), time.monotonic()
        answer, timed_out = None, False
        try:
            connection.request("POST", f"/v1/{method}", json.dumps(body))
            answer = json.load(connection.getresponse())
        except (OSError, http.client.HTTPException) as error:
            timed_out = isinstance(error, TimeoutError)
        connection.close()
        self.calls.append(Call(validator, sent, time.monotonic(), method, body, answer, timed_out))
        return answer or {}

    def read(self, validator):
        epoch = 0
        while True:
            page = self.call(validator, "get_log", **{"from": self.cursor})
            self.cursor = max(self.cursor, int(page.get("next", 0)))
            self.call(validator, "get_log", limit=20, **{"from": random.randint(1, self.cursor)})
            account = random.choice([SUPPLY_ACCOUNTS + random.randrange(5), *itertools.chain(*self.accounts)])
            self.call(validator, "get_balance", account=account, min_position=self.cursor - 1)
            epoch += len(self.call(validator, "get_checkpoints", from_epoch=epoch).get("checkpoints", []))
            if self.signed and random.random() < 0.5:
                self.call(validator, "submit", request=b64encode(random.choice(random.choice(self.signed))).decode())

    def sign(self, signer, sequence, operation, deadline=None):
        public = bytes(signer.key.verify_key)
        request = formats.encode(formats.REQUEST, (public, signer.role, signer.number, sequence, operation))
        request += formats.encode("u64", deadline) if deadline else b""
        return request + signer.key.sign(formats.frame(self.network, "request", request[32:])).signature

    def submit(self, request):
        """Sends the same bytes to one node after another, and returns the entry that used their sequence."""
        while True:
            answer = self.call(random.choice(self.honest), "submit", request=b64encode(request).decode())
            if answer.get("receipt"):
                return formats.decode(formats.RECEIPT, b64decode(answer["receipt"])).entry.value

    def send(self, signer, *operation, deadline=None, rival=None):
        sequence = next(signer.sequences)
        requests = [self.sign(signer, sequence, each, deadline) for each in (operation, rival) if each]
        self.signed.append(requests)
        with ThreadPoolExecutor() as pool:
            return [*pool.map(self.submit, requests)][0].content.outcome

    def forge(self, signer, *operation):
        """The sequence is one that the signer will soon use."""
        sequence = next(signer.sequences)
        real, void = self.sign(signer, sequence, operation), self.sign(signer, sequence, ("Void",))
        forged = real[:-64] + void[-64:]
        if forged != void:
            self.forged.add(forged)
            self.call(random.choice(self.honest), "submit", request=b64encode(forged).decode())
        self.signed.append([void])
        self.submit(void)

    def carry(self, *motion):
        with ThreadPoolExecutor() as pool:
            outcomes = pool.map(lambda governor: self.send(governor, "Approve", motion), self.governors)
            return next((outcome for outcome in [*outcomes] if outcome.kind != "Approvals"), None)

    def governor(self, number):
        name = f'epochal lab Some({self.schedule.seed}) ("governor", {number})'
        return Signer(
            GOVERNOR, number, SigningKey(blake3(name.encode()).digest()), itertools.count(FIRST_GOVERNOR_SEQUENCE)
        )

    def admit(self, number):
        key = SigningKey.generate()
        public = bytes(key.verify_key)
        signing, applicant = (
            key.sign(formats.frame(bytes(32), "possession", public + use)).signature for use in (b"\0", b"\3" + public)
        )
        name = f"traders-{number}".encode()
        member = self.carry("Admit", name, public, signing, public, applicant, b"traders.invalid:1", None)
        return Signer(OPERATOR, member.number, key, itertools.count())

    def register(self, number):
        key = SigningKey.generate()
        client = self.send(self.banks[number % 2], "RegisterClient", bytes(key.verify_key))
        return Signer(CLIENT, client.number, key, itertools.count())

    def open_accounts(self, trader):
        return [self.send(trader, "OpenAccount", currency).number for currency in CURRENCIES]

    def trade(self):
        while not (found := self.call(random.choice(self.honest), "get_checkpoints", from_epoch=0).get("checkpoints")):
            pass
        self.network = formats.decode(formats.CERTIFIED, b64decode(found[0])).checkpoint.value.network
        end = time.monotonic() + LOAD_MS / 1000
        self.governors = [self.governor(1), self.governor(2)]
        with ThreadPoolExecutor(THREADS) as pool:
            self.banks = [*pool.map(self.admit, range(2))]
            self.traders = [*pool.map(self.register, range(TRADERS))]
            [*pool.map(lambda nth: self.carry("SetCurrency", CURRENCIES[nth], 2, self.traders[nth].number), range(2))]
            self.accounts = [*pool.map(self.open_accounts, self.traders)]

            def work(nth):
                draw = random.Random(f"{self.schedule.seed} {nth}")
                while time.monotonic() < end:
                    self.act(draw) if nth else self.freeze(draw)

            [*pool.map(work, range(THREADS))]

    def freeze(self, draw):
        """One thread alone freezes, briefly, so that most payments pass."""
        bank, flags = draw.choice(self.banks), (draw.random() < 0.6, draw.random() < 0.6)
        account, by_governors = draw.choice(draw.choice(self.accounts)), draw.random() < 0.3
        for freeze in flags, (False, False):
            if by_governors:
                self.carry("FreezeMember", bank.number, freeze)
            else:
                self.send(bank, "FreezeAccount", account, freeze)

    def act(self, draw):
        me, other, nth = draw.randrange(TRADERS), draw.randrange(TRADERS), draw.randrange(2)
        trader, mine, theirs = self.traders[me], self.accounts[me], self.accounts[other]
        now_us = time.time_ns() // 1000
        deadline = now_us + draw.randint(-50_000, 500_000) if draw.random() < 0.2 else None

        def transfer():
            payer = (mine if draw.random() < 0.95 else theirs)[nth]
            payee = (
                draw.choice(self.accounts)[nth] if draw.random() < 0.93 else draw.choice([0, theirs[1 - nth], 1 << 39])
            )
            return payer, payee, draw.randint(0, 300), REFERENCE

        def batch():
            return "Transfers", draw.random() < 0.5, [transfer() for _ in range(draw.choice([1, 1, 2, 5]))]

        kind = draw.choice("issue issue redeem pay pay rival forge return hold hold hold end end end close".split())
        if kind == "issue":
            issuer = self.traders[nth] if draw.random() < 0.9 else trader
            self.send(issuer, "Issue", theirs[nth], draw.randint(0, 400), REFERENCE, deadline=deadline)
        elif kind == "redeem":
            self.send(trader, "Redeem", transfer()[0], draw.randint(0, 600), REFERENCE, deadline=deadline)
        elif kind == "pay":
            self.send(trader, *batch(), deadline=deadline)
        elif kind == "rival":
            self.send(trader, *batch(), rival=draw.choice([batch(), ("Void",)]))
        elif kind == "forge":
            self.forge(trader, *batch())
        elif kind == "return":
            self.send(trader, "Return", transfer(), draw.randint(1, self.cursor * 5 // 4), 0, deadline=deadline)
        elif kind == "hold":
            counter = draw.choice([None, (theirs[1 - nth], mine[1 - nth], draw.randint(0, 400))])
            held = mine[nth], theirs[nth], draw.randint(1, 300), REFERENCE
            outcome = self.send(trader, "Hold", held, counter, draw.randint(1, 3), deadline=deadline)
            if outcome.kind == "Held":
                self.holds.append((outcome.hold, self.traders[other], counter and (*held[1:3], counter)))
        elif kind == "end" and self.holds:
            hold, payee, exchange = draw.choice(self.holds[-6:])
            operation = draw.choice([("Accept", hold, exchange)] * 3 + [("Accept", hold, None), ("Reject", hold)])
            self.send(payee if draw.random() < 0.9 else trader, *operation, deadline=deadline)
        elif kind == "close":
            account = self.send(trader, "OpenAccount", CURRENCIES[nth]).number
            payment = "Transfers", False, [(mine[nth], account, 1, REFERENCE)]
            for operation in draw.sample([payment, ("CloseAccount", account)], 2):
                self.send(trader, *operation)
