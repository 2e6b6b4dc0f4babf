"""Pays a payroll file, with progress. Run it again after any interruption: nobody is paid twice.

    python payroll.py localnet/epochal.toml 0 march.csv

The file has the columns `account` and `amount`, like 2.50. If some amounts are whole numbers, head them
`amount_major` or `amount_minor`. The whole of it is signed, and kept as `march.csv.signed`, before
anything is sent. Nothing else may sign for this client until the run is complete.
"""

import argparse
import asyncio
import contextlib
import csv
import hashlib
import itertools
import os
import re
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import epochal

IN_FLIGHT = 8
AMOUNTS = ("amount", "amount_major", "amount_minor")


def read_rows(path: Path) -> Iterator[tuple[int, dict[str, str]]]:
    """Each row that holds anything, with its line. The header may be below a title."""
    lines = path.read_text(encoding="utf-8-sig").splitlines()
    top = next(
        (
            nth
            for nth, line in enumerate(lines)
            if re.search(r"(?i)\baccount\W+amount|\bamount\w*\W+account", line)
        ),
        None,
    )
    if top is None or any(re.match(r'(?i)[\s"]*(\d|EP\d)', line) for line in lines[:top]):
        raise ValueError("the rows must come below a header, such as `account,amount`")
    delimiter = csv.Sniffer().sniff(lines[top], ",;\t").delimiter
    header, *rows = ([cell.strip() for cell in row] for row in csv.reader(lines[top:], delimiter=delimiter))
    names = [name.lower() for name in header]
    if sorted(filter(None, names)) not in [["account", amount] for amount in AMOUNTS]:
        raise ValueError(f"the columns must be `account` and one of {AMOUNTS}, not {header}")
    for line, row in enumerate(rows, top + 2):
        cells = [(name, cell) for name, cell in itertools.zip_longest(names, row) if cell]
        if cells and (len(cells) != 2 or not all(name for name, _ in cells)):
            raise ValueError(f"line {line} must have an account and an amount, and nothing else")
        if cells:
            yield line, dict(cells)


def minor_units(row: dict[str, str], currency: epochal.CurrencyStatus) -> int:
    """Refuses an amount that could mean two sums."""
    (text,) = (row[name] for name in AMOUNTS if name in row)
    if "amount" in row and text.isdigit() and currency.decimals:
        raise ValueError(f"{text} could be in either unit; head the column `amount_major` or `amount_minor`")
    if re.search(r"\d[.,\s']\d+[.,\s']\d", text):
        raise ValueError(f"{text} has a separator between thousands; write it without")
    if currency.decimals >= 3 and re.fullmatch(r"[1-9]\d{0,2}[.,]\d{3}", text):
        raise ValueError(f"the mark in {text} could separate thousands; give `amount_minor`")
    return currency.minor_units(text.replace(",", "."))


async def read_payroll(client: epochal.AsyncClient, path: Path, payer: int) -> dict[int, epochal.Transfer]:
    """The transfers by their lines."""
    rows, transfers = list(read_rows(path)), {}
    if not rows:
        raise ValueError("it has no rows below its header")
    if "amount_minor" in rows[0][1]:
        currency = epochal.CurrencyStatus("a minor unit", 0, None, 0, 0)
    elif account := (await client.balance(payer)).account:
        currency = (await client.currencies())[account.currency]
    else:
        raise ValueError(f"there is no account {payer}")
    for nth, (line, row) in enumerate(rows, 2):
        reference = hashlib.sha256(f"{path.name}:{nth}".encode()).digest()[:16]
        try:
            payee, amount = epochal.parse_account(row["account"]), minor_units(row, currency)
        except (ValueError, epochal.Malformed) as flaw:
            raise ValueError(f"line {line}: {flaw}") from None
        transfers[line] = epochal.Transfer(payer, payee, amount, reference)
    return transfers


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
    signed, size = path.with_name(path.name + ".signed"), epochal.MAX_TRANSFERS

    async with await epochal.AsyncClient.connect(profile) as client:
        try:
            by_line = await read_payroll(client, path, payer)
        except (ValueError, OSError, csv.Error) as flaw:
            raise SystemExit(f"nothing was signed from {path}: {flaw}") from None
        lines, transfers = list(by_line), list(by_line.values())
        batches = [epochal.Transfers.of(transfers[at : at + size]) for at in range(0, len(transfers), size)]
        if not signed.exists():
            sender, key = epochal.Sender.client(profile.client), profile.open_key()
            signer = epochal.Signer(
                client.light_client.network, key, sender, (await client.sequences(sender)).next
            )
            keep(signed, [signer.sign(batch) for batch in batches])
        requests = load(signed)
        if [request.operation for request in requests] != batches:
            raise SystemExit(f"{path} has changed since it was signed; put corrections in a new file")

        turns, done, refused = asyncio.Semaphore(IN_FLIGHT), 0, 0

        async def settle(request: epochal.Request, first: int) -> None:
            nonlocal done, refused
            async with turns:
                results = (await client.submit(request)).entry.transfers()
            for nth, (transfer, refusal) in enumerate(results, first):
                if refusal:
                    refused += 1
                    print(f"line {lines[nth]}: account {transfer.payee} was not paid: {refusal}")
            done += len(results)
            print(f"{done} of {len(transfers)}", end="\r", file=sys.stderr)

        async with asyncio.TaskGroup() as group:
            for nth, request in enumerate(requests):
                group.create_task(settle(request, nth * size))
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
