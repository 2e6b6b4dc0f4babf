"""A payment service that survives its own crash without paying twice.

    python payment_service.py localnet/epochal.toml payments.db
    curl -X PUT localhost:8080/payments/invoice-17 -d '{"from": 0, "to": 1, "amount": 250}'

A payment is signed once, and stored before it is sent. From then on only those bytes are ever sent, and the
ledger gives a sequence at most one entry. So it is safe to repeat the PUT, and to kill this at any moment.
"""

import argparse
import contextlib
import hashlib
import json
import os
import sqlite3
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import epochal

SCHEMA = """
CREATE TABLE IF NOT EXISTS payments (
    id TEXT PRIMARY KEY, sequence INTEGER UNIQUE NOT NULL, request BLOB NOT NULL, receipt BLOB
)
"""
SWEEP_SECONDS = 5


class Payments:
    def __init__(self, profile: epochal.Profile, database: str) -> None:
        if profile.client is None or profile.key is None:
            raise SystemExit("the profile must name a client and its key")
        self._client = epochal.Client(profile)
        self._sender, self._key = epochal.Sender.client(profile.client), profile.open_key()
        self._db = sqlite3.connect(database, timeout=60, isolation_level=None, check_same_thread=False)
        self._db.execute(SCHEMA)
        self._folder = os.path.dirname(os.path.realpath(database))
        self._lock = threading.Lock()
        self._lowest_free = self._client.sequences(self._sender).next

    def pay(self, name: str, payer: int, payee: int, amount: int) -> epochal.Receipt:
        reference = hashlib.sha256(name.encode()).digest()[:16]
        operation = epochal.Transfers.of([epochal.Transfer(payer, payee, amount, reference)])
        with self._transaction():
            stored = self._load(name)[0] or self._sign_and_store(name, operation)
        if stored.operation != operation:
            raise ValueError(f"{name} already names another payment")
        return self._settle(name)

    def sweep(self) -> None:
        """Finishes what a crash or a deadline left in doubt, since a gap in the sequences must not stay."""
        while True:
            with self._transaction():
                names = self._db.execute("SELECT id FROM payments WHERE receipt IS NULL").fetchall()
            for (name,) in names:
                with contextlib.suppress(epochal.OutcomeUnknown, epochal.Declined):
                    self._settle(name)
            time.sleep(SWEEP_SECONDS)

    def _settle(self, name: str) -> epochal.Receipt:
        while True:
            with self._transaction():
                request, receipt = self._load(name)
            assert request is not None
            if receipt:
                return receipt
            self._sync_folder()
            try:
                encoded = epochal.encode(self._client.submit(request))
            except epochal.CalledOff as error:
                encoded = epochal.encode(error.receipt)
            except epochal.SequenceTaken:
                # Only a receipt that gives its sequence to something else makes it safe to sign again.
                with self._transaction():
                    if self._load(name)[0] == request:
                        self._sign_and_store(name, request.operation)
                continue
            with self._transaction():
                self._db.execute("UPDATE payments SET receipt = ? WHERE id = ?", (encoded, name))

    def _sync_folder(self) -> None:
        """SQLite commits by deleting its journal. Until that is synced, a power loss undoes the commit."""
        folder = os.open(self._folder, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)

    @contextlib.contextmanager
    def _transaction(self) -> Iterator[None]:
        """It keeps out other threads, and other processes with this database."""
        with self._lock, self._db:
            self._db.execute("BEGIN IMMEDIATE")
            yield

    def _load(self, name: str) -> tuple[epochal.Request | None, epochal.Receipt | None]:
        row = self._db.execute("SELECT request, receipt FROM payments WHERE id = ?", (name,)).fetchone()
        request, receipt = row or (None, None)
        return request and epochal.Request(request), receipt and epochal.decode(epochal.Receipt, receipt)

    def _sign_and_store(self, name: str, operation: epochal.Operation) -> epochal.Request:
        (following,) = self._db.execute("SELECT coalesce(max(sequence) + 1, 0) FROM payments").fetchone()
        sequence = max(following, self._lowest_free)
        request = epochal.Signer(self._client.light_client.network, self._key, self._sender, sequence).sign(
            operation
        )
        self._db.execute("REPLACE INTO payments VALUES (?, ?, ?, NULL)", (name, sequence, bytes(request)))
        return request


def serve(payments: Payments, port: int) -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            try:
                order = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                name = self.path.removeprefix("/payments/")
                entry = payments.pay(name, order["from"], order["to"], order["amount"]).entry
            except (KeyError, TypeError, ValueError) as error:
                self.answer(400, {"error": repr(error)})
            except epochal.EpochalError as error:
                self.answer(503, {"error": str(error), "advice": "send the same PUT again"})
            else:
                # The entry of a payment that was called off is the void's, which has no transfer.
                outcomes = [refusal or "paid" for _, refusal in entry.transfers()] or ["called_off"]
                self.answer(200, {"outcome": outcomes[0], "position": entry.position})

        def answer(self, status: int, body: dict[str, Any]) -> None:
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode() + b"\n")

    server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
    threading.Thread(target=payments.sweep, daemon=True).start()
    print(f"http://127.0.0.1:{server.server_port}", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("profile", type=epochal.Profile.read)
    parser.add_argument("database")
    parser.add_argument("--port", type=int, default=8080)
    arguments = parser.parse_args()
    serve(Payments(arguments.profile, arguments.database), arguments.port)
