"""Neither a receipt nor an order is taken for its opposite."""

import epochal
import pytest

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
