"""Who may vouch for an answer or decline a call, as endpoints move, lapse, lie and fall silent."""

import socket
import statistics
import threading
import time
from pathlib import Path

import httpx
import pytest
from machine import wait_until

from clients import Client, Command, gateway
from network import PAYEE, PAYER, Net, Proxy
from test_trust import edit

UNUSED = "3f2b8c1e-9a47-4d05-b6e3-71c0d2a94f58"


def see_listed(net: Net, payer: Client, places: dict[int, str]) -> None:
    """Has each of these banks list that URL, and uses the client until it has saved them."""
    for bank, url in places.items():
        net.run(f"validator set-endpoints {url} --as {bank} --key operator-{bank}.key")

    def has_kept() -> bool:
        assert payer.pay("rent").verdict == "done"
        return all(url.encode() in beside(payer.profile, "endpoints") for url in places.values())

    wait_until(has_kept, "the listings on disk")


def see_its_only_endpoint_move(net: Net, payer: Client) -> None:
    own = Proxy(net.urls[0])
    edit(payer.profile, endpoints=[own.url], follow_committee=True)
    see_listed(net, payer, {0: own.url})
    see_listed(net, payer, {bank: proxy.url for bank, proxy in enumerate(net.proxies)})
    own.close()


def lose_one_of_two_endpoints(net: Net, payer: Client) -> None:
    """The client has heard both, and has learned where the four banks are."""
    edit(payer.profile, endpoints=[proxy.url for proxy in net.proxies[:2]], follow_committee=True)
    see_listed(net, payer, {bank: proxy.url for bank, proxy in enumerate(net.proxies)})

    def has_the_term() -> bool:
        assert payer.pay("rent").verdict == "done"
        # Both files name the listings by their digests, which follow the network's id.
        digests = beside(payer.profile, "endpoints").partition(b"\n")[2][32 : 32 + 4 + 4 * 32]
        return digests in beside(payer.profile, "term")

    wait_until(has_the_term, "the end of the epoch on disk")
    cut(net.proxies[1])


def beside(profile: Path, kind: str) -> bytes:
    return b"".join(file.read_bytes() for file in profile.parent.glob(f"epochal.{kind}-*"))


def cut(*proxies: Proxy) -> None:
    for proxy in proxies:
        proxy.is_mute = True


@pytest.mark.validators(4)
def test_one_endpoint_vouches_with_a_quorum_and_not_with_less(net: Net, payer: Client) -> None:
    """K215."""
    lose_one_of_two_endpoints(net, payer)
    assert (paid := payer.pay("wages")).verdict == "done", paid
    cut(net.proxies[2])
    answer = payer.pay("taxes", timeout=12)
    assert (answer.verdict, "only 50% of the stake" in answer.said) == ("unknown", True), answer


@pytest.mark.validators(4)
def test_a_quorum_does_not_vouch_once_its_epoch_is_overdue(net: Net, payer: Client) -> None:
    """The epoch lasts an hour. Its time in the client's file is moved back, as if the client had slept."""
    lose_one_of_two_endpoints(net, payer)
    (file,) = payer.profile.parent.glob("epochal.term-*")
    saved = file.read_bytes()
    assert 6900 < int.from_bytes(saved[-8:], "little") / 1e6 - time.time() <= 7200
    file.write_bytes(saved[:-8] + (time.time_ns() // 1000).to_bytes(8, "little"))
    answer = payer.pay("wages", timeout=12)
    assert (answer.verdict, "may have retired" in answer.said) == ("unknown", True), answer


@pytest.mark.validators(4)
def test_a_quorum_does_not_vouch_without_one_of_the_profile(net: Net, payer: Client) -> None:
    """The profile's endpoints are at addresses that nobody lists."""
    own = [Proxy(url) for url in net.urls[:2]]
    edit(payer.profile, endpoints=[proxy.url for proxy in own], follow_committee=True)
    wait_until(lambda: payer.pay("rent").verdict == "done" and beside(payer.profile, "term"), "the term")
    for proxy in own:
        proxy.close()
    answer = payer.pay("wages", timeout=8)
    assert (answer.verdict, "must vouch with it" in answer.said) == ("unknown", True), answer


@pytest.mark.validators(4)
def test_a_gateway_is_served_by_one_endpoint_and_a_quorum(net: Net, command: Command) -> None:
    """K215. It starts in the outage, so it has no earlier poll to go by."""
    lose_one_of_two_endpoints(net, command)
    with gateway(command.profile) as api:
        order = {"from": str(PAYER), "to": str(PAYEE), "amount": "1.00", "currency": "EUR"}
        assert api.post("/v1/payments", json=order, headers={"Idempotency-Key": "wages"}).status_code == 200
        assert api.get("/v1/search", params={"reference": UNUSED}).status_code == 200


@pytest.mark.validators(4)
@pytest.mark.parametrize("first", [2, 0], ids=["its own", "another"])
def test_no_call_of_a_gateway_waits_for_a_frozen_validator(net: Net, command: Command, first: int) -> None:
    """V701. Each call is a denial, for which the gateway must have seen all that is final."""
    # Only validator 0 keeps statements, so it must stay.
    edit(command.profile, endpoints=[proxy.url for proxy in net.proxies[first:] + net.proxies[:first]])
    with gateway(command.profile) as api:

        def ask() -> float:
            began = time.monotonic()
            assert api.get("/v1/search", params={"reference": UNUSED}).json()["events"] == []
            assert api.get("/v1/accounts/999999").status_code in (403, 404)
            return time.monotonic() - began

        ask()
        cut(net.proxies[2])
        waits = [ask() for _ in range(9)]
        assert statistics.median(waits) < 0.6, waits


@pytest.mark.validators(4)
def test_a_bank_cannot_make_anothers_endpoint_depart(net: Net, payer: Client) -> None:
    """K214. The endpoint is cut off throughout, so the client has only what an earlier run saved of it."""
    edit(payer.profile, endpoints=[proxy.url for proxy in net.proxies[:3]], follow_committee=True)
    # A quorum at addresses that are never cut would make up for the endpoints that are.
    see_listed(net, payer, {bank: net.proxies[bank].url for bank in range(3)})
    # The second endpoint is then needed, and so is sure to be heard.
    cut(net.proxies[2])
    see_listed(net, payer, {3: net.proxies[3].url})
    net.proxies[2].is_mute = False
    cut(net.proxies[1])
    see_listed(net, payer, {3: net.proxies[1].url})
    see_listed(net, payer, {3: net.urls[3]})
    cut(net.proxies[2])
    assert payer.pay("wages", timeout=10).verdict != "done"
    assert Command(payer.profile).run("balance 0", timeout=1).verdict != "done"
    assert len(list(payer.profile.parent.glob("epochal.owners-*"))) == 1


@pytest.mark.validators(4)
def test_half_of_the_stake_does_not_stand_in_for_an_endpoint(net: Net, payer: Client) -> None:
    """K214. Its own bank is cut off, since that could stand in alone."""
    see_its_only_endpoint_move(net, payer)
    cut(net.proxies[0])
    assert (paid := payer.pay("wages")).verdict == "done", paid
    cut(net.proxies[2])
    assert payer.pay("taxes", timeout=8).verdict != "done"


@pytest.mark.validators(4)
def test_an_endpoint_that_is_listed_as_every_member_does_not_vouch_alone(net: Net, payer: Client) -> None:
    """Retired keys could forge such a directory, so the client must not believe even a true one."""
    edit(payer.profile, follow_committee=True)
    see_listed(net, payer, {bank: proxy.url for bank, proxy in enumerate(net.proxies)})
    for bank in 1, 2, 3:
        net.run(f"validator set-endpoints {net.proxies[0].url} --as {bank} --key operator-{bank}.key")
    cut(*net.proxies[1:])
    assert payer.pay("wages", timeout=10).verdict == "unknown"


@pytest.mark.validators(4)
def test_a_bank_stands_in_for_its_own_endpoint(net: Net, payer: Client) -> None:
    """V403."""
    see_its_only_endpoint_move(net, payer)
    cut(*net.proxies[2:])
    assert (paid := payer.pay("wages")).verdict == "done", paid


@pytest.mark.validators(4)
def test_one_endpoint_is_not_believed_alone_if_the_others_shut_a_client_out_before_its_first_call(
    net: Net, payer: Client
) -> None:
    """S503. The error says which endpoints to take out, and the client works once they are."""
    shut_out_at_all_but_the_first(net)
    answer = payer.pay("wages", timeout=8)
    named = answer.said.partition("credential is rejected at")[2]
    assert answer.verdict != "done"
    assert [proxy.url in named for proxy in net.proxies] == [False, True, True, True], answer
    edit(payer.profile, endpoints=[net.proxies[0].url])
    assert (paid := payer.pay("wages")).verdict == "done", paid


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_a_connection_that_never_speaks_is_given_up(payer: Client, command: Command, scheme: str) -> None:
    """Q413. A host that hangs and is then power-cycled leaves such a connection."""
    assert command.run("balance 0").verdict == "done"
    with socket.create_server(("127.0.0.1", 0)) as server:
        edit(payer.profile, endpoints=[f"{scheme}://127.0.0.1:{server.getsockname()[1]}"])
        paying = threading.Thread(target=lambda: payer.pay("rent", timeout=25))
        paying.start()
        server.settimeout(0.1)
        taken: dict[socket.socket, float] = {}
        while paying.is_alive():
            try:
                connection, _ = server.accept()
            except TimeoutError:
                continue
            taken[connection] = time.monotonic()
    for connection in taken:
        connection.close()
    assert max(taken.values()) - min(taken.values()) > 5, "it made no later connection"


@pytest.mark.validators(4)
def test_the_last_endpoint_that_lets_a_client_in_is_not_believed_alone(net: Net, payer: Client) -> None:
    """S422 and S603."""
    assert payer.pay("rent").verdict == "done"
    shut_out_at_all_but_the_first(net)
    answer = payer.pay("wages", timeout=8)
    assert (answer.verdict != "done", "credential" in answer.said) == (True, True), answer


def shut_out_at_all_but_the_first(net: Net) -> None:
    """A localnet's node takes anybody until it lists a credential."""
    for bank in 1, 2, 3:
        net.run(f"credential other --out other-{bank}.token --read-all --home validator-{bank}")

    def is_shut(url: str) -> bool:
        return httpx.post(f"{url}/v1/get_status", json={}, timeout=60, trust_env=False).status_code == 401

    wait_until(lambda: all(map(is_shut, net.urls[1:])), "the rejections")
