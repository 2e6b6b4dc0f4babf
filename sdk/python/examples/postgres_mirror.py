"""Mirrors the log into PostgreSQL, each entry exactly once, resuming where the tables end.

    pip install 'psycopg[binary]'
    python postgres_mirror.py localnet/epochal.toml postgresql://localhost/bank

A page of verified entries is written in one transaction, so the highest position in the table is all the
progress there is to keep. The primary key stops a second mirror from writing anything twice.
"""

import argparse
import uuid
from datetime import UTC, datetime, timedelta

import psycopg

import epochal

# Amounts, and the account numbers in a refused transfer, can be any 64 bits. A bigint holds only 63.
SCHEMA = """
CREATE TABLE IF NOT EXISTS entries (
    position bigint PRIMARY KEY, epoch bigint NOT NULL, time timestamptz NOT NULL,
    sender text, sequence bigint, encoded bytea NOT NULL
);
CREATE TABLE IF NOT EXISTS transfers (
    position bigint REFERENCES entries, nth integer, payer numeric NOT NULL, payee numeric NOT NULL,
    amount numeric NOT NULL, reference uuid NOT NULL, refusal text, PRIMARY KEY (position, nth)
)
"""


def write(cursor: psycopg.Cursor, entries: list[epochal.Entry]) -> None:
    with cursor.copy("COPY entries FROM STDIN") as copy:
        for entry in entries:
            time = datetime.fromtimestamp(0, UTC) + timedelta(microseconds=entry.time)
            sent = (str(entry.request.sender), entry.request.sequence) if entry.request else (None, None)
            copy.write_row((entry.position, entry.epoch, time, *sent, epochal.encode(entry)))
    with cursor.copy("COPY transfers FROM STDIN") as copy:
        for entry in entries:
            for nth, (transfer, refusal) in enumerate(entry.transfers()):
                money = transfer.payer, transfer.payee, transfer.amount, uuid.UUID(bytes=transfer.reference)
                copy.write_row((entry.position, nth, *money, refusal and refusal.value))


def mirror(profile: epochal.Profile, database: str, until: int | None) -> None:
    with epochal.Client(profile) as client, psycopg.connect(database, autocommit=True) as db:
        db.execute(SCHEMA)
        [(position,)] = db.execute("SELECT coalesce(max(position), 0) FROM entries")
        pages = client.follow(position + 1)
        while until is None or position < until:
            entries = next(pages)
            with db.transaction(), db.cursor() as cursor:
                write(cursor, entries)
            position = entries[-1].position
            print(f"mirrored through position {position}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("profile", type=epochal.Profile.read)
    parser.add_argument("database", help="a PostgreSQL connection string")
    parser.add_argument("--until", type=int, metavar="POSITION", help="stop once this has been mirrored")
    arguments = parser.parse_args()
    mirror(arguments.profile, arguments.database, arguments.until)
