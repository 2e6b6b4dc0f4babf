"""Holds the operator's tables against every bank's statements of two business days, to the cent.

The first is an hour short, since summer time begins in it. The governors end the second.
"""

import csv
import datetime
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import count
from typing import Any

from banking import iso
from banking.callers import Bank
from banking.clocks import HOUR, SECOND
from banking.limits import GOVERNOR, moment
from banking.network import BICS, OPENING, Network, accounts_of, wait_for
from banking.reconcile import differences, number, signed


@dataclass
class Day:
    date: datetime.date
    begins: datetime.datetime
    ends: datetime.datetime


def end_today(network: Network) -> datetime.datetime:
    """Has the governors move today's cut-off to a few seconds from now, and gives that time."""
    for seconds in (5, 20, 60):
        ends = datetime.datetime.now(network.clocks.further_east).replace(microsecond=0) + seconds * SECOND
        with suppress(RuntimeError):
            network.run(
                f"governor set-cutoff {ends:%T} --time-zone={ends.isoformat()[-6:]} --from today {GOVERNOR}"
            )
            return ends
    raise RuntimeError("the ledger refused to end the day")


def select(network: Network, query: str) -> list[dict[str, str]]:
    command = ["psql", "-X", "--csv", network.database("scheme"), "-c", query]
    rows = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    return list(csv.DictReader(rows.splitlines()))


def read_statement(bank: Bank, account: int, day: Day) -> tuple[list[Any], dict[str, int]]:
    """The entries of all its pages, and the balances at the day's two ends."""
    entries, balances = [], dict[str, int]()
    for page in count(1):
        xml = bank.call(f"/v1/iso20022/accounts/{account}/camt.053?day={day.date}&page={page}").got
        entries += iso.find_all(xml, "Ntry")
        found = {iso.text(balance, "Cd"): signed(balance) for balance in iso.find_all(xml, "Bal")}
        balances = found | balances | {"CLBD": found["CLBD"]}
        if iso.find_all(xml, "LastPgInd")[0].text == "true":
            break
    return entries, balances


def check_day(network: Network, bank: Bank, day: Day, booked: dict[int, int]) -> Iterator[str]:
    """`booked` has each account's balance as the day begins, and gets those at its end."""
    what, on_day = f"bank {bank.number} on {day.date}", f"business_date = '{day.date}'"
    end = wait_for(what, lambda: (got := bank.get(f"/v1/days/{day.date}?wait=3"))["is_over"] and got)
    if (moment(end["begins"]), moment(end["ends"])) != (day.begins, day.ends):
        yield f"{what}: the gateway has {end}, and it is {day}"
    if any(posted != end for posted in bank.day_ends if posted["date"] == end["date"]):
        yield f"{what}: a webhook differs from {end}"
    ended = f"SELECT ended_at FROM epochal.days WHERE {on_day} AND ended_at IS NOT NULL"
    if moment(wait_for("the operator's tables", lambda: select(network, ended))[0]["ended_at"]) != day.ends:
        yield f"{what}: the operator's day has another end"

    payments = select(network, f"SELECT * FROM epochal.payments WHERE {on_day} AND status = 'settled'")
    net, lines = 0, 0
    for closing in end["balances"]:
        account = number(closing["account"])
        entries, balances = read_statement(bank, account, day)
        changes = list(map(signed, entries))
        for entry in entries:
            when, value_date = moment(iso.text(entry, "DtTm")), iso.text(entry, "Dt")
            if not day.begins <= when < day.ends or value_date != str(day.date):
                yield f"{what}: an entry of {when} has the value date {value_date}"
        rows = [
            sign * iso.minor(payment["amount"])
            for payment in payments
            for sign, party in ((1, "payee_account"), (-1, "payer_account"))
            if payment[party] == str(account)
        ]
        yield from differences(f"{what}: the operator's payments of {account}", rows, changes)

        due = {"opening": booked[account], "closing": booked[account] + sum(changes)}
        due |= {"credits": sum(max(it, 0) for it in changes), "debits": sum(max(-it, 0) for it in changes)}
        statement = bank.get(f"/v1/accounts/{account}/statement?day={day.date}")
        got = [("opening", balances["OPBD"]), ("closing", balances["CLBD"])]
        got += [("closing", iso.minor(closing["booked"]))]
        got += [("closing", iso.minor(statement["closing"]) + iso.minor(closing["held"]))]
        if account == accounts_of(bank.number)[0]:
            [row] = select(network, f"SELECT * FROM epochal.balances WHERE {on_day} AND account = {account}")
            # On the day when an account is listed, the tables have only its closing balance.
            known = ["closing"] if day.date == network.clocks.date else list(due)
            got += [(name, iso.minor(row[name])) for name in known]
        yield from (
            f"{what}: account {account} has {it}, against {due}" for it in got if it not in due.items()
        )
        booked[account], net, lines = due["closing"], net + sum(changes), lines + len(entries)

    position = f"SELECT net FROM epochal.positions WHERE {on_day} AND bic LIKE '{BICS[bank.number]}%'"
    if sum(iso.minor(row["net"]) for row in select(network, position)) != net:
        yield f"{what}: the operator's position is not {net}"
    held = sum(iso.minor(closing["held"]) for closing in end["balances"])
    print(f"{what}: {lines} entries, a net of {iso.major(net)}, and {iso.major(held)} held at its end")


def check_ends_among_events(network: Network, bank: Bank) -> Iterator[str]:
    end = bank.get(f"/v1/days/{network.clocks.date}")
    count = sum(moment(event["time"]) < network.clocks.cutoff for event in bank.events)
    if bank.days != [[*bank.events[:count], end], bank.events[count:]]:
        yield f"bank {bank.number} was not told of the day's end once, and between the two days' events"


def check(network: Network, banks: list[Bank]) -> Iterator[str]:
    cutoff, date = network.clocks.cutoff, network.clocks.date
    days = [Day(date, cutoff - 23 * HOUR, cutoff), Day(date + 24 * HOUR, cutoff, end_today(network))]
    for bank in banks:
        yield from check_ends_among_events(network, bank)
        booked = dict(zip(accounts_of(bank.number), OPENING, strict=True))
        for day in days:
            yield from check_day(network, bank, day, booked)
    last = str(days[-1].date)
    wait_for(
        "the days' webhooks", lambda: all(any(it["date"] == last for it in bank.day_ends) for bank in banks)
    )
