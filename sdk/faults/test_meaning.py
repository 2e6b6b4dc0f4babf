"""Neither a receipt nor an order is taken for its opposite."""

import base64

import epochal
import httpx
import pytest
from epochal.codec import decode

from clients import Command
from network import Net


def test_python_finds_no_transfer_in_the_receipt_of_a_void(net: Net) -> None:
    """S404."""
    net.run("void client:0 1 --key client.key")
    with epochal.Client(epochal.Profile.read(net.home / "epochal.toml")) as client:
        assert (void := client.receipt(epochal.Sender.client(0), 1))
    with pytest.raises(epochal.Malformed):
        epochal.refusal_of(void, 0)


def test_a_brief_approval_is_no_withdrawal(net: Net) -> None:
    """S406."""
    line = (
        f"limit approve --spender 1 --from 2 --to 3 --amount 1.00 --reference {'ab' * 16} --expires-in 500ms"
    )
    assert net.run(f"{line} --sign-to it.json")["signed"]["operation"]["approve_payment"]["seconds"] == 1


def test_a_range_of_sequences_gives_the_receipt_of_its_lowest_used_one(net: Net) -> None:
    """V404. No SDK asks for one, but the API offers it."""
    voids = [net.run(f"void client:0 {sequence}")["receipt"] for sequence in (300, 500_000)]

    def lowest(first: int, last: int) -> int | None:
        call = {"sender": "client:0", "sequence": str(first), "through": str(last)}
        answer = httpx.post(f"{net.urls[0]}/v1/get_receipt", json=call).json()
        if not answer.get("receipt"):
            return None
        return decode(epochal.Receipt, base64.b64decode(answer["receipt"])).entry.position

    first, second = (decode(epochal.Receipt, base64.b64decode(it)).entry.position for it in voids)
    assert [lowest(1, 299), lowest(1, 500_000), lowest(301, 520_000)] == [None, first, second]


@pytest.mark.protocol(2)
def test_a_payment_that_version_3_cannot_settle_is_not_tried_after_the_move(net: Net) -> None:
    """S604."""
    net.run(f"queue add --from 0 --to 0 --amount {2**63}minor --expires-in 1h")
    net.move_to_version(3)
    before = net.next_sequence()
    assert Command(net.home / "epochal.toml").run("queue resolve").verdict == "done"
    assert net.next_sequence() == before
