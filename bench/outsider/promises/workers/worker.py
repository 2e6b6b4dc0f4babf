"""Makes the calls that it reads, all at once, with the Python SDK, and prints what came of each. See ../sdks.go."""

import asyncio
import contextlib
import json
import sys
from pathlib import Path

import epochal

endpoints, digest, number, seen = sys.argv[1:]
DEADLINE = 6


async def call(client, outbox, method, name, a, b, c):
    if method == "pay":
        transfers = epochal.Transfers.of([epochal.Transfer(a, b, c, epochal.reference_of(name))])
        entry = (await client.submit_once(outbox, name, transfers, deadline=DEADLINE)).entry
        return {"position": entry.position, "epoch": entry.epoch, "done": bool(entry.outcome)}
    if method == "balance":
        read = await client.balance(a, deadline=DEADLINE)
        return {"position": read.position, "epoch": read.epoch, "balance": read.account.balance}
    if method == "statement":
        read = await client.proved_statement(a, epochal.Mark(*map(int, name.split(":"))), deadline=DEADLINE)
        mark, lines = read.mark, [[line.position, a, line.change, line.balance] for line in read.lines]
        return {"position": mark.position, "epoch": read.epoch, "opening": read.opening, "balance": read.closing, "items": lines,
                "mark": f"{mark.position}:{mark.postings}:{mark.last_line}"}
    if method == "feed":
        page = await client.feed(a, b, deadline=DEADLINE)
        return {"next": page.next, "items": [[item.position, item.account, item.change] for item in page.items]}
    return {"items": [[entry.position, entry.epoch, entry.time] for entry in await client.log(b, deadline=DEADLINE)]}


async def answer(client, outbox, tag, method, name, *numbers):
    try:
        result = await call(client, outbox, method, name, *map(int, numbers))
    except epochal.OutcomeUnknown as error:
        result = {"error": "unknown", "why": str(error)}
    except epochal.CalledOff:
        result = {"error": "called off"}
    except Exception as error:
        result = {"error": "unexpected", "why": repr(error)}
    print(tag, json.dumps(result), flush=True)


async def main():
    credential = Path("../api.token").read_text().strip()
    profile = epochal.Profile(endpoints.split(","), digest, Path("epochal.trust"), credential, Path("../api.pem"))
    client = None
    while not client:
        with contextlib.suppress(epochal.OutcomeUnknown):
            client = await epochal.AsyncClient.connect(profile, DEADLINE)
    client.seen = max(client.seen, int(seen))
    outbox = epochal.Outbox("outbox", client.light_client.network, epochal.SecretKey.read("../payer.key"), epochal.Sender.client(int(number)))
    async with asyncio.TaskGroup() as calls:
        while line := await asyncio.to_thread(sys.stdin.readline):
            calls.create_task(answer(client, outbox, *line.split()))


asyncio.run(main())
