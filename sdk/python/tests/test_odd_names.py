"""Containers often have an underscore in their names, which some libraries for URLs and TLS refuse."""

import os
import socket
import ssl
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

import pytest
from conftest import Localnet

RESOLVER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    return real(name && !strcmp(name, "bank_a") ? "127.0.0.1" : name, port, hints, found);
}
"""
CONNECT = """
import sys, epochal
url, digest, ca_file, deadline = sys.argv[1:]
profile = epochal.Profile([url], digest, ca_file=ca_file, follow_committee=False)
try:
    epochal.Client(profile, int(deadline)).close()
except epochal.EpochalError as error:
    print(getattr(error, "code", "unknown"), end="")
"""


def connect(folder: Path, url: str, digest: str, ca_file: str = "", deadline: int = 120) -> str:
    """How it fails, if it does, in a process in which `bank_a` names this machine."""
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", "resolver.so", "-ldl"]
    subprocess.run(build, input=RESOLVER, text=True, cwd=folder, check=True)
    words = [sys.executable, "-c", CONNECT, url, digest, ca_file, str(deadline)]
    environment = {**os.environ, "LD_PRELOAD": str(folder / "resolver.so")}
    return subprocess.check_output(words, cwd=folder, env=environment, text=True)


def test_a_name_with_an_underscore_is_reached(localnet: Localnet, tmp_path: Path) -> None:
    url = localnet.profile.endpoints[0].replace("127.0.0.1", "bank_a")
    assert connect(tmp_path, url, localnet.profile.digest or "") == ""


@pytest.mark.parametrize(
    ("shown", "trusted", "is_accepted"),
    [("bank_a", "bank_a", True), ("bank_b", "bank_b", False), ("bank_a", "bank_b", False)],
)
def test_its_certificate_must_have_that_name_and_be_trusted(
    tmp_path: Path, shown: str, trusted: str, is_accepted: bool
) -> None:
    for name in {shown, trusted}:
        line = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}"
        line += f" -addext subjectAltName=DNS:{name} -addext basicConstraints=CA:FALSE"
        subprocess.run(f"{line} -keyout {name}.key -out {name}.pem".split(), cwd=tmp_path, check=True)
    tls, heard = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), set[bytes]()
    tls.load_cert_chain(tmp_path / f"{shown}.pem", tmp_path / f"{shown}.key")
    tls.set_alpn_protocols(["h2"])

    def listen() -> None:
        with suppress(OSError):
            while True:
                peer = server.accept()[0]
                with suppress(OSError), tls.wrap_socket(peer, server_side=True) as secured:
                    heard.add(secured.recv(3))

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=listen, daemon=True).start()
        ended = connect(tmp_path, f"https://bank_a:{server.getsockname()[1]}", "00" * 32, f"{trusted}.pem", 5)
        server.shutdown(socket.SHUT_RDWR)
    assert (ended, b"PRI" in heard) == (("unknown", True) if is_accepted else ("CERTIFICATE_REJECTED", False))
