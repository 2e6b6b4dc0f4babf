"""A bank's own systems. They call its gateways as the documents say, and record every call."""

import base64
import datetime
import hmac
import http.client
import json
import random
import ssl
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from banking.network import Network, wait_for

# No answer at all is recorded as status 0.
IN_DOUBT = (0, 202, 503)


@dataclass
class Call:
    port: int
    path: str
    key: str
    sent: str | None
    began: float
    seconds: float = 0
    status: int = 0
    got: str = ""


class Bank:
    def __init__(self, network: Network, number: int, stores_go_back: bool = False) -> None:
        self.stores_go_back = stores_go_back
        self.number, self.ports, self.token = number, network.gateway_ports[number], network.tokens[number]
        self.tls = ssl.create_default_context(cafile="tls.pem")
        # Some callers hang up while the gateway is at work.
        self.patience = [0.05, 4, 20, 20, 20]
        self.calls: list[Call] = []
        self.events: list[Any] = []
        self.messages: list[Any] = []
        self.hooks: list[tuple[str, Any]] = []
        self.day_ends: list[Any] = []
        # Each day's events, with its end as the last item once that has come.
        self.days: list[list[Any]] = [[]]
        self.arrived: dict[tuple[str, str], Any] = {}

    def call_once(self, path: str, body: str | None, key: str, method: str = "GET") -> Call:
        call = Call(random.choice(self.ports), path, key, body, time.time())
        headers = {"Authorization": f"Bearer {self.token}"} | ({"Idempotency-Key": key} if key else {})
        patience = random.choice(self.patience)
        link = http.client.HTTPSConnection("localhost", call.port, timeout=patience, context=self.tls)
        with closing(link), suppress(OSError, http.client.HTTPException):
            link.request("POST" if body else method, path, body.encode() if body else None, headers)
            answer = link.getresponse()
            call.got, call.status = answer.read().decode(), answer.status
        call.seconds = time.time() - call.began
        self.calls.append(call)
        return call

    def call(self, path: str, body: str | None = None, key: str = "", method: str = "GET") -> Call:
        """Repeats a call until it has an answer that is not in doubt."""

        def attempt() -> Call | None:
            call = self.call_once(path, body, key, method)
            return None if call.status in IN_DOUBT or (body and ">PDNG<" in call.got) else call

        return wait_for(f"bank {self.number}: {path} {key or body}", attempt)

    def get(self, path: str) -> Any:
        return json.loads(self.call(path).got)

    def post(self, path: str, body: Callable[[], str], key: str = "") -> Call:
        """Sometimes the same is sent again seconds later, or by three callers at once."""
        if random.random() < 0.1:
            self.call(path, body(), key)
            time.sleep(random.uniform(1, 15))
        copies = random.choice([1, 1, 1, 3])
        with ThreadPoolExecutor(copies) as pool:
            return random.choice(list(pool.map(lambda _: self.call(path, body(), key), range(copies))))

    def follow(self, path: str, name: str, into: list[Any], closed: threading.Event) -> None:
        """Reads events or messages, until a page that was asked for after the day's close is empty."""
        after = "0"
        while True:
            is_last = closed.is_set()
            page = self.get(f"{path}?after={after}&wait=2")
            into.extend(page[name])
            for item in page[name]:
                self.arrived[item.get("kind") or item["type"], item.get("reference") or item.get("uetr")] = (
                    item
                )
            after = page["next"]
            if is_last and not page[name]:
                return

    def follow_days(self, first: datetime.date, closed: threading.Event) -> None:
        """Reads the events again, as a system does that closes its books at each day's end."""
        after = "0"
        while True:
            is_last, date = closed.is_set(), first + datetime.timedelta(len(self.days) - 1)
            page = self.get(f"/v1/events?after={after}&through={date}&wait=2")
            self.days[-1].extend(page["events"])
            after = page["next"]
            if "day_end" in page:
                self.days[-1].append(page["day_end"])
                self.days.append([])
            elif is_last and not page["events"]:
                return

    def receive(self, kind: str, reference: str) -> Any:
        return wait_for(f"{kind} {reference}", lambda: self.arrived.get((kind, reference)))


def take_webhooks(network: Network, banks: list[Bank]) -> None:
    """Serves every bank's webhook. It takes only what is signed, and fails one delivery in 200."""

    class Hook(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            signed = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body
            signature = base64.b64encode(hmac.digest(network.hook_secret, signed, "sha256")).decode()
            is_taken = self.headers["webhook-signature"] == f"v1,{signature}" and random.random() > 0.005
            bank, post = banks[int(self.path[1:])], json.loads(body)
            if is_taken and post["type"] == "day.ended":
                bank.day_ends.append(post["data"])
            elif is_taken:
                bank.hooks.append((self.headers["webhook-id"], post["data"]))
            self.send_response_only(204 if is_taken else 500)
            self.send_header("Content-Length", "0")
            self.end_headers()

    class Server(ThreadingHTTPServer):
        def finish_request(self, request: Any, client_address: Any) -> None:
            with suppress(OSError), tls.wrap_socket(request, server_side=True) as link:
                super().finish_request(link, client_address)

    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain("tls.pem", "tls.key")
    server = Server(("127.0.0.1", network.hooks_port), Hook)
    threading.Thread(target=server.serve_forever, daemon=True).start()
