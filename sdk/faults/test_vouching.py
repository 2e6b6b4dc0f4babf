"""Who may vouch for an answer or decline a call, as endpoints move, lapse, lie and fall silent."""

import socket
import threading
import time
from pathlib import Path

import httpx
import pytest
from machine import wait_until

from clients import Client, Command
from network import Net, Proxy
from test_trust import edit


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


def beside(profile: Path, kind: str) -> bytes:
    return b"".join(file.read_bytes() for file in profile.parent.glob(f"epochal.{kind}-*"))


def cut(*proxies: Proxy) -> None:
    for proxy in proxies:
        proxy.is_mute = True


@pytest.mark.validators(4)
def test_a_bank_cannot_make_anothers_endpoint_depart(net: Net, payer: Client) -> None:
    """K214. The endpoint is cut off throughout, so the client has only what an earlier run saved of it."""
    edit(payer.profile, endpoints=[proxy.url for proxy in net.proxies[:3]], follow_committee=True)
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
@pytest.mark.known_bug("S503")
def test_one_endpoint_is_not_believed_alone_if_the_others_shut_a_client_out_before_its_first_call(
    net: Net, payer: Client
) -> None:
    shut_out_at_all_but_the_first(net)
    assert payer.pay("wages", timeout=60).verdict != "done"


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
