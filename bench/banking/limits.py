"""Time limits, business days, and a bank that never answers and is then removed."""

import datetime
import json
import uuid
from collections import Counter, defaultdict
from collections.abc import Iterator
from urllib.parse import parse_qs, urlsplit

from banking import iso
from banking.business import Books, Movement, expect
from banking.callers import Bank
from banking.network import BICS, SILENT, Network, accounts_of, wait_for

QUOTA = 400
PATIENT = "--timeout 3min"
GOVERNOR = f"--as 0 --key governor.key {PATIENT}"


def moment(text: str) -> datetime.datetime:
    return datetime.datetime.fromisoformat(text)


def admit(network: Network) -> int:
    """Admits a bank that can be paid and runs no node or gateway, and gives its account."""
    operator = f"--as {SILENT} --key operator-{SILENT}.key {PATIENT}"
    operator_key = network.key(f"operator-{SILENT}")
    network.run(f"governor admit --no-node --name Silent --operator-key {operator_key} {GOVERNOR}")
    client = network.run(f"member register-client {network.key('silent')} {operator}")[0]["outcome"][
        "created"
    ]
    opened = network.run(f"account open EUR --as {client} --key silent.key {PATIENT}")
    account: int = opened[0]["outcome"]["created"]
    key = network.run("keygen --encryption silent-details.key")[0]["encryption_key"]
    network.run(f"member set-encryption-key {key} {operator}")
    network.run(f"member set-settlement-accounts {account} {operator}")
    network.run(f"governor set-bic {SILENT} {BICS[SILENT]} {GOVERNOR}")
    return account


def pay_silent_bank(payer: Bank, count: int) -> dict[str, str]:
    """Sends so many payments of a cent, each with a limit of a minute, and gives each one's reason code."""
    amounts = {str(uuid.uuid4()): 1 for _ in range(count)}
    message = iso.pacs009(payer.number, SILENT, amounts)
    reports = iso.find_all(
        payer.post("/v1/iso20022/messages?expires_in=60", lambda: message).got, "TxInfAndSts"
    )
    return {uetr: iso.text(report, "Cd") for uetr, report in zip(amounts, reports, strict=True)}


def fall_silent_and_be_removed(network: Network, payer: Bank, books: Books) -> None:
    """One bank floods another that never answers, and trades on. The governors then remove the other."""
    wait_for("the joiner's client", network.joiner_has_client.is_set)
    account, source = admit(network), accounts_of(payer.number)[0]
    quota = f"--clients 9 --accounts 9 --windows 9 --holds {QUOTA}"
    network.run(f"governor set-quota {payer.number} {quota} {GOVERNOR}")
    codes = pay_silent_bank(payer, QUOTA + 10)
    held = [uetr for uetr, code in codes.items() if code in ("", "AB05")]
    print("payments to the silent bank, by reason:", dict(Counter(codes.values())), flush=True)
    expect(0 < len(held) <= QUOTA // 2 and set(codes.values()) <= {"", "AB03", "AB05", "AB08"}, True)

    network.run(f"governor remove {SILENT} {GOVERNOR}")
    expect(network.run(f"directory {PATIENT}")[0]["removed"], [SILENT])
    expect(set(pay_silent_bank(payer, 1).values()), {"CNOR"}, {"AB03"})
    for payee in (BICS[SILENT], str(account)):
        order = json.dumps({"from": str(source), "to": payee, "amount": "0.01", "currency": "EUR"})
        expect(json.loads(payer.call("/v1/payments", order, payee).got).get("refusal"), "payee_removed")
    for uetr in held:
        books.movements += [Movement(kind, source, account, 1, uetr) for kind in ("hold", "expire")]
        books.messages.append((payer.number, "pacs.002", uetr))
        payer.receive("pacs.002", uetr)


def limits_given(bank: Bank) -> dict[str, set[datetime.datetime]]:
    """The time limit in each copy of each payment that the bank sent with one, by its reference."""
    limits = defaultdict(set)
    for call in bank.calls:
        url = urlsplit(call.path)
        if call.sent and url.path == "/v1/holds" and "expires" in (order := json.loads(call.sent)):
            limits[order["reference"]].add(moment(order["expires"]))
        elif call.sent and (seconds := parse_qs(url.query).get("expires_in")):
            for transfer in iso.find_all(call.sent, "CdtTrfTxInf"):
                made = moment(iso.find_all(call.sent, "CreDtTm")[0].text or "")
                limits[iso.text(transfer, "UETR")].add(made + datetime.timedelta(seconds=int(seconds[0])))
    return limits


def check_time_limits(bank: Bank) -> Iterator[str]:
    limits, ends = limits_given(bank), {}
    for event in bank.events:
        reference, when = event["reference"], moment(event["time"])
        if reference in limits and event["kind"] == "hold":
            ends[reference] = moment(event["expires"])
            if ends[reference] not in limits[reference]:
                yield f"a hold does not end at its payment's time limit: {event}"
        if reference in ends and event["kind"] in ("hold", "accept") and when >= ends[reference]:
            yield f"this came after its payment's time limit: {event}"
    late = sum(">AB03<" in call.got or '"late"' in call.got for call in bank.calls)
    print(f"bank {bank.number} placed {len(ends)} holds with a time limit, and {late} answers said late")


def check_other_payees(bank: Bank) -> Iterator[str]:
    for call in bank.calls:
        is_refused = any(words in call.got for words in (">AB08<", "payee_backlog", "used up its quota"))
        if is_refused and call.sent and BICS[SILENT] not in call.sent:
            yield f"the silent bank stopped a payment to another: {call}"


def check_value_dates(network: Network, bank: Bank) -> Iterator[str]:
    """The day has one cut-off. What comes before it has its date, and what comes after has the next."""
    cutoff, first = network.clocks.cutoff, network.clocks.date
    xml = bank.call(f"/v1/iso20022/accounts/{accounts_of(bank.number)[0]}/camt.053").got
    dates = Counter[str]()
    for entry in iso.find_all(xml, "Ntry"):
        booked, date = moment(iso.text(entry, "DtTm")), iso.text(entry, "Dt")
        dates[date] += 1
        if date != str(first + datetime.timedelta(days=booked >= cutoff)):
            yield f"an entry at {booked} has the value date {date}, and the cut-off was at {cutoff}"
    print(f"bank {bank.number}'s entries by value date:", dict(dates))


def check(network: Network, banks: list[Bank]) -> Iterator[str]:
    for bank in banks:
        yield from check_time_limits(bank)
        yield from check_other_payees(bank)
        yield from check_value_dates(network, bank)
