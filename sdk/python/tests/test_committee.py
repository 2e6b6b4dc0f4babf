"""A client follows the committee, whatever a Byzantine member lists."""

import contextlib
from dataclasses import replace
from pathlib import Path

import pytest
from banks import Banks
from conftest import Json, Localnet, Serve

from epochal import Client, OutcomeUnknown, Profile, Role, SecretKey, Sender, Signer, Transfer
from epochal.codec import decode
from epochal.directory import DirectoryPage
from epochal.endpoint import unbase64
from epochal.errors import Invalid
from epochal.operations import ApiCertificate, ApiEndpoint, SetEndpoints


def test_a_founding_profile_pays_after_every_founder_has_left_or_moved(tmp_path: Path) -> None:
    def pay(sequence: int) -> None:
        with Client(Profile.read(tmp_path / "home-0/epochal.toml")) as client:
            key, sender = SecretKey.read(tmp_path / "client-0.key"), Sender.client(0)
            signer = Signer(client.light_client.network, key, sender, sequence)
            client.submit(signer.transfer(Transfer(0, 1, 1)), 120)
            account = client.balance(1, 120).account
            assert account is not None
            assert account.balance == 5001 + sequence

    with contextlib.closing(Banks(tmp_path)) as banks:
        banks.found()
        banks.leave(3)
        banks.move(1)
        banks.move(2)
        pay(1)  # This is the profile's first use, and only its own bank is where it was.
        banks.move(0)
        pay(2)


@pytest.fixture
def gone(serve: Serve) -> list[str]:
    return [serve(lambda *_: b"gone") for _ in range(2)]


def test_only_the_first_endpoint_is_taken_at_its_word_for_the_committee(
    localnet: Localnet, gone: list[str]
) -> None:
    profile, node = (
        replace(localnet.profile, follow_committee=True, trust_file=None),
        localnet.profile.endpoints[0],
    )
    with Client(replace(profile, endpoints=[node, *gone])) as client:
        assert client.balance(0).account
    with Client(replace(profile, endpoints=[*gone, node])) as client, pytest.raises(OutcomeUnknown):
        client.balance(0, deadline=5)


def test_a_member_that_lists_junk_and_others_addresses_stops_no_client(
    steady_localnet: Localnet, steady_client: Client, gone: list[str]
) -> None:
    nodes, key = steady_localnet.profile.endpoints, SecretKey.read(steady_localnet.folder / "operator-1.key")
    junk = ApiEndpoint(nodes[3].replace("http:", "https:"), (ApiCertificate(b"junk"),))
    listing = SetEndpoints((ApiEndpoint("https://[]:1"), junk, ApiEndpoint(nodes[2])))
    operator = Signer(steady_client.light_client.network, key, Sender(Role.OPERATOR, 1), 0)
    position = steady_client.submit(operator.sign(listing)).entry.position
    assert (
        page_of(steady_localnet, {"min_position": str(position)}).listings[1].endpoints == listing.endpoints
    )
    with Client(
        replace(steady_localnet.profile, follow_committee=True, endpoints=[nodes[0], *gone])
    ) as client:
        assert client.balance(0).account


def page_of(net: Localnet, fields: Json) -> DirectoryPage:
    return decode(DirectoryPage, unbase64(net.forward("get_directory", fields)["page"]))


def test_a_doctored_directory_is_refused(steady_localnet: Localnet, steady_client: Client) -> None:
    page = page_of(steady_localnet, {})
    head = steady_client.light_client.verify_commit(page.commit_proof)
    page.verify(0, head)
    swapped = replace(page, listings=page.listings[::-1])
    consistent = replace(swapped, contents=replace(page.contents, digests=page.contents.digests[::-1]))
    for lie in (swapped, consistent, replace(page, listings=page.listings[:-1])):
        with pytest.raises(Invalid):
            lie.verify(0, head)
