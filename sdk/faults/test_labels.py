"""Slips in a file of certificates."""

import subprocess

from clients import Client
from network import Net
from test_trust import edit

ISSUE = "openssl req -x509 -newkey rsa:2048 -nodes -keyout bank.key -subj /CN=bank"


def test_a_misspelt_label_is_refused_at_once(net: Net, payer: Client) -> None:
    """K223. The endpoint with TLS is a spare one, so the last payment does not need it."""
    certificate = subprocess.check_output(ISSUE.split(), cwd=payer.profile.parent, text=True)
    spare = net.urls[0].replace("http://127.0.0.1", "https://localhost")
    edit(payer.profile, endpoints=[net.proxies[0].url, net.urls[0], spare], ca_file="ca.pem")

    def said_under(label: str) -> str:
        payer.profile.with_name("ca.pem").write_text(f"{label}\n{certificate}")
        return payer.pay("rent").said

    for word in "endpiont", "enpoint:", "# endpoint:":
        assert "line 1" in said_under(f"{word} {spare.removeprefix('https://')}")
    slips = [
        spare.replace("localhost", host) for host in ("lcoalhost", "localhot", "localhosd", "localhost2")
    ]
    for label in *slips, "https://localhost:1":
        assert f"add the line `endpoint: {spare}" in said_under(f"endpoint: {label}")
    assert net.paid() == 0
    remarks = "# End date: 2031-12-31\n# ends on 31.12.2031\n# Endeavour Ltd.\n# Westpoint N.A."
    assert said_under(f"{remarks}\nendpoint: {spare}\nauthorities: system\nendpoint: {slips[-1]}") == ""
    assert net.paid() == 100
