"""Under protocol version 2 the ledger keeps no keys, so an outbox has only its search of the log."""

import shutil
from collections.abc import Callable

import pytest

import test_other_folders as folders
import test_outbox as outbox
from clients import Client, Command
from network import Net

pytestmark = pytest.mark.protocol(2)


@pytest.mark.parametrize(
    "scenario",
    [
        outbox.test_a_key_is_found_above_a_wide_gap,
        outbox.test_a_key_is_found_below_a_fence,
        outbox.test_a_key_that_was_cut_short_is_paid_after_the_signing_key_is_replaced,
        folders.test_a_key_that_another_folder_has_paid_is_not_called_off,
        folders.test_a_key_is_found_below_a_wide_gap,
        pytest.param(
            folders.test_two_hosts_that_send_a_key_at_once_pay_it_once, marks=pytest.mark.known_bug("S315")
        ),
    ],
)
def test_as_under_version_3(
    net: Net, payer: Client, command: Command, scenario: Callable[[Net, Client, Command], None]
) -> None:
    scenario(net, payer, command)


def test_a_lost_outbox_finds_its_keys_in_the_log(net: Net, payer: Client, command: Command) -> None:
    outbox.test_a_lost_outbox_finds_its_keys_in_the_log(
        net, payer, command, {"reference": outbox.OWN_REFERENCE}
    )


def test_a_restored_folder_reads_the_log_though_it_first_signs_for_later(
    net: Net, payer: Client, command: Command
) -> None:
    """V311."""
    outbox.position_of(command, "old")
    backup = shutil.copytree(
        payer.outbox, net.home / "backup", ignore=shutil.ignore_patterns("began", "used")
    )
    first = outbox.position_of(command, "rent")
    shutil.rmtree(payer.outbox)
    backup.rename(payer.outbox)
    assert command.run(f"{outbox.TRANSFER} --sign-to other.json").verdict == "done"
    assert outbox.position_of(payer, "rent") == first


def test_a_payment_that_version_3_cannot_settle_is_not_tried_after_the_move(net: Net) -> None:
    """S604."""
    net.run(f"queue add --from 0 --to 0 --amount {2**63}minor --expires-in 1h")
    net.move_to_version_3()
    before = net.next_sequence()
    assert Command(net.home / "epochal.toml").run("queue resolve").verdict == "done"
    assert net.next_sequence() == before
