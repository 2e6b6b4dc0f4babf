"""Asks each honest node directly, over JSON, with no SDK to hide a wrong answer by going elsewhere."""

import http.client
import json
import random
import re
import threading
import time

from .schedule import CLIENTS

GAP_S = 0.01
TIMEOUT_S = 10


class Probes:
    def __init__(self, homes, schedule):
        self.homes, self.schedule, self.stop = homes, schedule, threading.Event()
        # (validator, when it last refused a connection, when it answered, method, call, answer)
        self.answers = []
        # (validator, method, when it was sent, when it was answered or timed out)
        self.timings = []
        self.highest = 0
        self.honest = [validator for validator in schedule.validators if validator not in schedule.liars]
        self.threads = [threading.Thread(target=self.probe, args=[validator]) for validator in self.honest]

    def __enter__(self):
        for thread in self.threads:
            thread.start()

    def __exit__(self, *_):
        self.stop.set()
        for thread in self.threads:
            thread.join()

    def address(self, validator):
        try:
            config = (self.homes / str(validator) / "config.toml").read_text()
        except FileNotFoundError:
            return None
        found = re.search(r'api_listen = "(.*)"', config)
        return found and found[1]

    def draw_call(self, is_first):
        """A node's first answer after a start is the likeliest to be stale, so it is asked for with no floor."""
        account, kind = random.randrange(400), 0 if is_first else random.randrange(4)
        sequence = random.randrange(1 + self.highest * 11 // 10 // CLIENTS)
        return [
            ("get_balance", {"account": account, "min_position": 0}),
            ("get_balance", {"account": account, "min_position": self.highest}),
            ("get_receipt", {"sender": f"client:{random.randrange(CLIENTS)}", "sequence": sequence}),
            ("get_status", {}),
        ][kind]

    def probe(self, validator):
        connection, down, is_first = None, None, True
        while not self.stop.wait(GAP_S):
            if not connection:
                # Once its home is gone the run is over, and another may have its port.
                if not (address := self.address(validator)):
                    continue
                connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
            (method, call), sent = self.draw_call(is_first), time.monotonic()
            try:
                connection.request("POST", f"/v1/{method}", json.dumps(call))
                answer = json.load(connection.getresponse())
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                connection = None
                if isinstance(error, ConnectionRefusedError):
                    down, is_first = sent, True
                elif isinstance(error, TimeoutError):
                    self.timings.append((validator, method, sent, time.monotonic()))
                continue
            self.timings.append((validator, method, sent, time.monotonic()))
            for bulky in ("proof", "receipt", "detail"):
                answer.pop(bulky, None)
            if method == "get_balance" and not answer.get("problem"):
                self.highest, is_first = max(self.highest, int(answer.get("position", 0))), False
            self.answers.append((validator, down, time.monotonic(), method, call, answer))
