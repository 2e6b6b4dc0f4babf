"""Pays a payroll file, with progress. Run it again after any interruption: nobody is paid twice.

    python payroll.py localnet/epochal.toml 0 march.csv

The file has the columns `account` and `amount`, in minor units. The whole of it is signed, and kept as
`march.csv.signed`, before anything is sent. Nothing else may sign for this client until the run is complete.
"""

import argparse
import asyncio
import contextlib
import csv
import hashlib
import os
import sys
import tempfile
from pathlib import Path

import epochal

IN_FLIGHT = 8


def read_payroll(path: Path, payer: int) -> list[epochal.Transfer]:
    def reference(line: int) -> bytes:
        return hashlib.sha256(f"{path.name}:{line}".encode()).digest()[:16]

    with path.open(newline="") as file:
        rows = enumerate(csv.DictReader(file), 2)
        return [epochal.Transfer(payer, int(r["account"]), int(r["amount"]), reference(n)) for n, r in rows]


def keep(path: Path, requests: list[epochal.Request]) -> None:
    """After a power loss the file is there whole or not at all. Of two at once, the first stays."""
    with tempfile.NamedTemporaryFile("w", dir=path.parent) as draft:
        draft.writelines(bytes(request).hex() + "\n" for request in requests)
        draft.flush()
        os.fsync(draft.fileno())
        with contextlib.suppress(FileExistsError):
            os.link(draft.name, path)


def load(path: Path) -> list[epochal.Request]:
    """It makes the file's name durable first, since its writer may not have."""
    folder = os.open(path.parent, os.O_RDONLY)
    os.fsync(folder)
    os.close(folder)
    return [epochal.Request(bytes.fromhex(line)) for line in path.read_text().split()]


async def pay(profile: epochal.Profile, payer: int, path: Path) -> int:
    """Returns how many lines were refused."""
    if profile.client is None or profile.key is None:
        raise SystemExit("the profile must name a client and its key")
    transfers, size = read_payroll(path, payer), epochal.MAX_TRANSFERS
    batches = [epochal.Transfers.of(transfers[at : at + size]) for at in range(0, len(transfers), size)]
    signed = path.with_name(path.name + ".signed")

    async with await epochal.AsyncClient.connect(profile) as client:
        if not signed.exists():
            sender, key = epochal.Sender.client(profile.client), epochal.SecretKey.read(profile.key)
            signer = epochal.Signer(
                client.light_client.network, key, sender, (await client.sequences(sender)).next
            )
            keep(signed, [signer.sign(batch) for batch in batches])
        requests = load(signed)
        if [request.operation for request in requests] != batches:
            raise SystemExit(f"{path} has changed since it was signed; put corrections in a new file")

        turns, done, refused = asyncio.Semaphore(IN_FLIGHT), 0, 0

        async def settle(request: epochal.Request, first_line: int) -> None:
            nonlocal done, refused
            async with turns:
                results = (await client.submit(request)).entry.transfers()
            for line, (transfer, refusal) in enumerate(results, first_line):
                if refusal:
                    refused += 1
                    print(f"line {line}: account {transfer.payee} was not paid: {refusal}")
            done += len(results)
            print(f"{done} of {len(transfers)}", end="\r", file=sys.stderr)

        async with asyncio.TaskGroup() as group:
            for nth, request in enumerate(requests):
                group.create_task(settle(request, 2 + nth * size))
    print(f"{done - refused} paid, {refused} refused")
    return refused


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("profile", type=epochal.Profile.read)
    parser.add_argument("payer", type=int, help="the account to pay from")
    parser.add_argument("payroll", type=Path)
    arguments = parser.parse_args()
    try:
        sys.exit(1 if asyncio.run(pay(arguments.profile, arguments.payer, arguments.payroll)) else 0)
    except* epochal.EpochalError as errors:
        sys.exit(f"stopped: {errors.exceptions[0]}")
