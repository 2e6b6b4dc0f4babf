"""The SDK against real validators."""

import asyncio
import base64
import contextlib
import dataclasses
import os
import subprocess
import time
from collections import Counter

import pytest
from conftest import Json, Localnet, Serve, balance_of

import epochal
from epochal import Client, Done, Receipt, Refusal, Refused, Transfer, decode, encode


@pytest.mark.parametrize("freeze", [False, True], ids=["all up", "the preferred validator freezes"])
def test_transfers_settle_once_each_through_handovers(
    localnet: Localnet, client: Client, freeze: bool
) -> None:
    signer, before = localnet.signer(client), balance_of(client, 2)

    async def pay_through_three_epochs() -> list[Receipt]:
        receipts: list[Receipt] = []
        deadline = time.monotonic() + 120
        # From the digest alone, so that it has every checkpoint to verify.
        async with await epochal.AsyncClient.connect(
            dataclasses.replace(localnet.profile, trust_file=None)
        ) as many:

            async def keep_paying() -> None:
                while len({receipt.entry.epoch for receipt in receipts}) < 3:
                    assert time.monotonic() < deadline
                    receipts.append(receipt := await many.submit(signer.transfer(Transfer(0, 2, 1))))
                    assert (await many.balance(2)).position >= receipt.entry.position

            paying = asyncio.gather(*(keep_paying() for _ in range(16)))
            while len(receipts) < 16 and not paying.done():
                await asyncio.sleep(0.01)
            with localnet.frozen(0) if freeze else contextlib.nullcontext():
                await paying
            first = min(receipt.entry.position for receipt in receipts)
            unseen = {receipt.entry.position: receipt.entry for receipt in receipts}
            assert len(unseen) == len(receipts)
            async for page in many.follow(first):
                assert [entry.position for entry in page] == list(range(first, first + len(page)))
                assert all(unseen.pop(entry.position, entry) == entry for entry in page)
                first += len(page)
                if not unseen:
                    break
            client.seen = many.seen
        return receipts

    receipts = asyncio.run(pay_through_three_epochs())
    assert {receipt.entry.outcome for receipt in receipts} == {Done()}
    oldest = receipts[0].entry
    assert oldest.request is not None
    assert client.submit(epochal.Request(bytes(oldest.request))).entry == oldest
    assert balance_of(client, 2) == before + len(receipts)
    with pytest.raises(epochal.trust.Retired):
        client.light_client.verify(receipts[0])


def test_outcomes_are_certified_whatever_they_are(localnet: Localnet, client: Client) -> None:
    signer = localnet.signer(client)
    opened = client.submit(signer.sign(epochal.OpenAccount("USD"))).entry.outcome
    assert isinstance(opened, epochal.Created)
    assert client.balance(opened.number).account == epochal.Account(0, 0, "USD")
    assert client.balance(opened.number + 1).account is None

    refused = signer.transfer(Transfer(0, 1, 1 << 63))
    assert client.submit(refused).entry.outcome == Refused(Refusal.INSUFFICIENT_FUNDS)
    batch = signer.sign(epochal.Transfers.of([Transfer(0, 1, 1), Transfer(0, opened.number, 1)]))
    assert [refusal for _, refusal in client.submit(batch).entry.transfers()] == [
        None,
        Refusal.CURRENCY_MISMATCH,
    ]

    with pytest.raises(epochal.SequenceTaken):
        client.submit(signer.void(refused.sequence))
    assert client.receipt(signer.sender, signer.next_sequence) is None
    thief = epochal.Signer(
        client.light_client.network, epochal.SecretKey(bytes(32)), signer.sender, signer.next_sequence
    )
    with pytest.raises(epochal.Declined, match="key"):
        client.submit(thief.transfer(Transfer(0, 1, 1)))


def test_the_command_reads_a_trust_file_that_the_sdk_wrote(localnet: Localnet, client: Client) -> None:
    client.balance(0)
    client.light_client.save(path := localnet.folder / "python.trust")
    options = ["--profile", str(localnet.folder / "epochal.toml"), "--trust-file", str(path)]
    subprocess.run([os.environ["EPOCHAL"], "balance", "0", *options], check=True, timeout=120)


def test_a_lying_proxy_is_caught_in_every_lie(localnet: Localnet, client: Client, serve: Serve) -> None:
    lies: Counter[str] = Counter()

    def lie(method: str, fields: Json) -> Json:
        answer = localnet.forward(method, fields)
        if answer.get("receipt"):
            receipt = decode(Receipt, base64.b64decode(answer["receipt"]))
            assert receipt.entry.request is not None
            paid = dataclasses.replace(receipt.entry, content=epochal.Executed(receipt.entry.request, Done()))
            forged = encode(dataclasses.replace(receipt, entry=paid))
            answer |= {"outcome": "done", "receipt": base64.b64encode(forged).decode()}
            lies["receipt"] += 1
        elif answer.get("proof"):
            forged = (10**9).to_bytes(8, "little") + base64.b64decode(answer["proof"])[8:]
            answer |= {"balance": str(10**9), "proof": base64.b64encode(forged).decode()}
            lies["balance"] += 1
        return answer

    byzantine, truth = serve(lie), balance_of(client, 0)
    overdraft = localnet.signer(client).transfer(Transfer(0, 1, 10**9))
    assert client.submit(overdraft).entry.outcome == Refused(Refusal.INSUFFICIENT_FUNDS)

    with Client(dataclasses.replace(localnet.profile, endpoints=[byzantine])) as captive:
        with pytest.raises(epochal.OutcomeUnknown):
            captive.submit(overdraft, deadline=3)
        with pytest.raises(epochal.OutcomeUnknown):
            captive.balance(0, deadline=3)
    assert lies.keys() == {"receipt", "balance"}

    with_honest = dataclasses.replace(localnet.profile, endpoints=[byzantine, *localnet.profile.endpoints])
    for profile in with_honest, localnet.following(byzantine):
        with Client(profile) as free:
            assert free.submit(overdraft).entry.outcome == Refused(Refusal.INSUFFICIENT_FUNDS)
            assert balance_of(free, 0) == truth
