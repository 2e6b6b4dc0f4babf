"""A client follows the committee, whatever a Byzantine member lists."""

import base64
import contextlib
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest
from banks import Banks
from conftest import Json, Localnet, Serve
from layouts import DirectoryPage
from stand_ins import unbase64

from epochal import Client, EpochalError, OutcomeUnknown, Profile, Role, SecretKey, Sender, Signer, Transfer
from epochal.codec import decode, encode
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
        with Client(Profile.read(tmp_path / "home-0/epochal.toml")) as client:
            use_until_it_keeps(client, tmp_path / "home-0/epochal.endpoints", "https")
        banks.leave(3)
        banks.move(1)
        pay(1)
        banks.move(2)
        pay(2)
        banks.move(0)
        pay(3)


def use_until_it_keeps(client: Client, file: Path, url: str) -> None:
    deadline = time.monotonic() + 60
    while not file.exists() or url.encode() not in file.read_bytes():
        assert client.balance(0).account
        assert time.monotonic() < deadline


@pytest.fixture
def gone(serve: Serve) -> list[str]:
    return [serve(lambda *_: b"gone") for _ in range(2)]


@pytest.mark.parametrize("place", [0, 2])
def test_no_single_endpoint_is_taken_at_its_word_for_the_committee(
    localnet: Localnet, gone: list[str], place: int
) -> None:
    gone.insert(place, localnet.profile.endpoints[0])
    profile = replace(localnet.profile, follow_committee=True, trust_file=None, endpoints=gone)
    with Client(profile) as client, pytest.raises(OutcomeUnknown, match="put their present endpoints"):
        client.balance(0, deadline=5)


def test_the_committee_stands_in_only_for_an_endpoint_seen_to_move_whatever_junk_is_listed(
    steady_localnet: Localnet, steady_client: Client, gone: list[str], tmp_path: Path
) -> None:
    nodes, key = steady_localnet.profile.endpoints, SecretKey.read(steady_localnet.folder / "operator-1.key")
    operator = Signer(steady_client.light_client.network, key, Sender(Role.OPERATOR, 1), 0)
    profile = replace(steady_localnet.profile, follow_committee=True, trust_file=tmp_path / "own.trust")
    file = tmp_path / "own.endpoints"

    def see_listed(*endpoints: ApiEndpoint) -> None:
        position = steady_client.submit(operator.sign(SetEndpoints(endpoints))).entry.position
        assert page_of(steady_localnet, {"min_position": str(position)}).listings[1].endpoints == endpoints
        with Client(replace(profile, endpoints=[nodes[0], nodes[2], gone[0]])) as client:
            use_until_it_keeps(client, file, endpoints[0].url)

    see_listed(ApiEndpoint(gone[0]))
    with Client(replace(profile, endpoints=[nodes[0], *gone])) as client, pytest.raises(OutcomeUnknown):
        client.balance(0, deadline=5)
    junk = ApiEndpoint(nodes[3].replace("http:", "https:"), (ApiCertificate(b"junk"),))
    see_listed(ApiEndpoint("https://[]:1"), junk, ApiEndpoint(nodes[2]))
    with Client(replace(profile, endpoints=[nodes[0], *gone])) as client:
        assert client.balance(0).account


def test_listed_endpoints_that_reject_the_token_do_not_lower_how_many_must_vouch(
    steady_localnet: Localnet, steady_client: Client, gone: list[str], serve: Serve, tmp_path: Path
) -> None:
    nodes, key = steady_localnet.profile.endpoints, SecretKey.read(steady_localnet.folder / "operator-3.key")
    rejecting = tuple(
        ApiEndpoint(serve(lambda *_: {"problem": {"code": "UNAUTHENTICATED"}})) for _ in range(2)
    )
    operator = Signer(steady_client.light_client.network, key, Sender(Role.OPERATOR, 3), 0)
    profile = replace(steady_localnet.profile, follow_committee=True, trust_file=tmp_path / "own.trust")
    steady_client.submit(operator.sign(SetEndpoints((ApiEndpoint(nodes[3]), *rejecting))))
    with Client(profile) as client:
        use_until_it_keeps(client, tmp_path / "own.endpoints", rejecting[0].url)
    with Client(replace(profile, endpoints=[*gone, nodes[3]])) as client, pytest.raises(OutcomeUnknown):
        client.balance(0, deadline=5)


def page_of(net: Localnet, fields: Json) -> DirectoryPage:
    return decode(DirectoryPage, unbase64(net.forward("get_directory", fields)["page"]))


def test_a_doctored_directory_is_refused(steady_localnet: Localnet, serve: Serve) -> None:
    def read(change: Callable[[DirectoryPage], DirectoryPage]) -> int:
        def doctor(method: str, fields: Json) -> Json:
            answer = steady_localnet.forward(method, fields)
            if method == "get_directory" and answer.get("page"):
                page = change(decode(DirectoryPage, unbase64(answer["page"])))
                answer["page"] = base64.b64encode(encode(page)).decode()
            return answer

        with Client(replace(steady_localnet.profile, endpoints=[serve(doctor)])) as client:
            return len(client.directory(deadline=3).members)

    assert read(lambda page: page) == 4
    for lie in [
        lambda page: replace(page, listings=page.listings[::-1]),
        lambda page: replace(page, listings=page.listings[::-1], digests=page.digests[::-1]),
        lambda page: replace(page, listings=page.listings[:-1]),
    ]:
        with pytest.raises(OutcomeUnknown, match="false answer"):
            read(lie)


def test_a_member_with_a_second_address_neither_declines_a_call_alone_nor_chooses_the_path(
    steady_localnet: Localnet, steady_client: Client, serve: Serve, tmp_path: Path
) -> None:
    net, methods, is_cut_off = steady_localnet, set[str](), False

    def decline(method: str, fields: Json) -> Json:
        methods.add(method)
        return {"problem": {"code": "MALFORMED"}}

    liar, second = serve(decline), serve(decline) + "/chosen/path"
    honest = [serve(lambda *call: b"gone" if is_cut_off else net.forward(*call)) for _ in range(3)]
    for member, url in enumerate([*honest, second]):
        key, sender = SecretKey.read(net.folder / f"operator-{member}.key"), Sender(Role.OPERATOR, member)
        operator = Signer(steady_client.light_client.network, key, sender, 10)
        steady_client.submit(operator.sign(SetEndpoints((ApiEndpoint(url),))))
    profile = replace(net.profile, follow_committee=True, trust_file=tmp_path / "own.trust")
    with Client(replace(profile, endpoints=[*honest, liar])) as client:
        use_until_it_keeps(client, tmp_path / "own.endpoints", second)
        is_cut_off = True
        with pytest.raises(EpochalError) as raised:
            client.balance(0, deadline=5)
    assert (raised.type, [each for each in methods if "chosen" in each]) == (OutcomeUnknown, [])
