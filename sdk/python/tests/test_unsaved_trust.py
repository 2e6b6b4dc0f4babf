"""A trust file that cannot be written, as on a full disk."""

from dataclasses import replace
from pathlib import Path

from conftest import Localnet, wait_until

import epochal


def test_a_close_that_cannot_be_saved_fails_no_payment(
    steady_localnet: Localnet, steady_client: epochal.Client, tmp_path: Path
) -> None:
    net, trust_file, lock = steady_localnet, tmp_path / "epochal.trust", tmp_path / "epochal.trust.lock"
    with epochal.Client(replace(net.profile, trust_file=trust_file)) as client:
        signer = net.signer(client)
        lock.unlink(missing_ok=True)
        lock.mkdir()
        net.command("governor close --as 0 --key governor.key")
        wait_until(lambda: steady_client.balance(0).epoch == 2, "the close")
        assert client.submit(signer.transfer(epochal.Transfer(0, 1, 1))).entry.epoch == 2
