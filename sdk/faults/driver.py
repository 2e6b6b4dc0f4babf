"""Makes one call with the Python SDK, and prints how it ended. Each argument is like `name=value`."""

import base64
import json
import pickle
import sys
from dataclasses import dataclass
from pathlib import Path

import epochal


@dataclass
class FailingKey:
    public: bytes
    why: str

    def sign(self, message: bytes) -> bytes:
        raise epochal.KeyUnusable(self.why)


def pay(client: epochal.Client, profile: epochal.Profile, call: dict[str, str]) -> epochal.Receipt:
    network, sender = client.light_client.network, epochal.Sender.client(0)
    reference = bytes.fromhex(call.get("reference", "")) or epochal.reference_of(call["key"])
    transfer = epochal.Transfer(int(call["from"]), int(call["to"]), int(call["amount"]), reference)
    # Programs without a type checker pass a list, which signing accepts.
    operation: epochal.Operation = epochal.Transfers(False, [transfer])  # type: ignore[arg-type]
    if "returns" in call:
        operation = epochal.Return(transfer, epochal.PaymentId(int(call["returns"])))
    if "details" in call:
        text, reason = call["details"].encode(), call.get("reason")
        operation = epochal.seal(network, sender, operation, text, client.directory(), (0, 0), reason)
        # S321: the seal may have been made in another process.
        operation = pickle.loads(pickle.dumps(operation))
    elif "reason" in call:
        operation = epochal.Detailed(epochal.Details(call["reason"]), operation)
    key = FailingKey(profile.open_key().public, call["signer"]) if "signer" in call else profile.open_key()
    outbox = epochal.Outbox(Path(call["profile"]).with_name("outbox"), network, key, sender)
    return client.submit_once(outbox, call["key"], operation, deadline=int(call["timeout"]))


def request_in(file: str) -> epochal.Request:
    return epochal.Request(base64.b64decode(json.loads(Path(file).read_text())["request"]))


def submit(client: epochal.Client, profile: epochal.Profile, call: dict[str, str]) -> epochal.Receipt:
    return client.submit(request_in(call["file"]), int(call["timeout"]))


def repeat(client: epochal.Client, profile: epochal.Profile, call: dict[str, str]) -> epochal.Receipt:
    request, folder = request_in(call["file"]), Path(call["profile"]).with_name("outbox")
    outbox = epochal.Outbox(folder, client.light_client.network, profile.open_key(), request.sender)
    return client.submit_once(outbox, call["key"], request.operation, deadline=int(call["timeout"]))


def main(call: dict[str, str]) -> None:
    try:
        profile = epochal.Profile.read(call["profile"])
        with epochal.Client(profile) as client:
            verb = {"pay": pay, "submit": submit, "repeat": repeat}[call["verb"]]
            entry = verb(client, profile, call).entry
        print("done" if entry.outcome == epochal.Done() else "refused", entry.position)
    except epochal.EpochalError as error:
        print(type(error).__name__, error)
    except OSError as error:
        print("Disk", error)


if __name__ == "__main__":
    main(dict(word.split("=", 1) for word in sys.argv[1:]))
