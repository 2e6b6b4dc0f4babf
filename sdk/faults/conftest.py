"""The fixtures that run each scenario against each client."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from clients import SDKS, Client, Command, Sdk
from network import Net, running


@pytest.fixture
def protocol(request: pytest.FixtureRequest) -> list[str]:
    """The localnet's option for the version that the scenario asks for."""
    return [f"--protocol-version={request.param}"] if hasattr(request, "param") else []


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if versions := metafunc.definition.get_closest_marker("protocol"):
        metafunc.parametrize("protocol", versions.args, indirect=True)


@pytest.fixture
def net(request: pytest.FixtureRequest, tmp_path: Path, protocol: list[str]) -> Iterator[Net]:
    size = request.node.get_closest_marker("validators")
    with running(tmp_path, size.args[0] if size else 1, *protocol) as net:
        yield net


@pytest.fixture
def command(net: Net) -> Command:
    return Command(net.profile("office"))


@pytest.fixture(params=["command", *SDKS])
def payer(request: pytest.FixtureRequest, command: Command) -> Client:
    """Each client in turn. It shares its profile, trust file and outbox with `command`."""
    return command if request.param == "command" else Sdk(command.profile, SDKS[request.param])


def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    for item in items:
        for name, *clients in (mark.args for mark in list(item.iter_markers("known_bug"))):
            if not clients or item.callspec.params["payer"] in clients:
                item.add_marker(
                    pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"known bug {name}")
                )
