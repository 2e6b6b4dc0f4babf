"""Takes a bank from the chart, and one from the compose file, to a settled payment in a localnet."""

import json
import os
import shutil
import sys
import tempfile
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster
from containers import Container, Site, put
from processes import HOST, Processes, free_port, until

DEPLOY = Path(__file__).resolve().parent.parent
GUIDE = (DEPLOY.parent / "docs/operate/deploying.md").read_text()
PARTS = ["cosigner", "node", "gateway"]


@dataclass
class Bank:
    site: Site
    bic: str
    parts: dict[str, Container]
    # Puts a paper where the parts find it.
    give: Callable[[str, str], None]
    keys: Path


def block(language: str) -> str:
    return GUIDE.split(f"```{language}\n")[1].split("```")[0]


def filled(bank: str, name: str, bic: str, processes: Processes) -> str:
    key = processes.run("epochal", "keygen", f"{name}.key").strip()
    bank = bank.replace("THE LINE FROM KEYGEN", key).replace("stake = 1000000", "stake = 1000")
    return bank.replace("Bank E", name).replace("BANKLULL", bic)


def from_chart(processes: Processes) -> Bank:
    site, bic, desk = Site("chart", processes), "BANKLULL", processes.folder / "desk"
    desk.mkdir()
    text = filled(block("toml"), site.name, bic, processes) + 'certificate_for = "gateway.internal"\n'
    (desk / "bank.toml").write_text(text)
    processes.run("epochal", "bank", "apply", "gateway", "--file", desk / "bank.toml")
    cluster = Cluster(processes)
    cluster.install(DEPLOY / "chart", desk / "bank.toml")
    pods, rendered = cluster.get("pods"), cluster.get("configmaps")["bank-bank"]["data"]["bank.toml"]
    processes.stop()

    # The folders in which each ConfigMap or Secret is mounted.
    parts: dict[str, Container] = {}
    folders: dict[str, list[Path]] = {}
    for part in PARTS:
        pod = pods[f"bank-{part}-0"]["spec"]
        [spec], volumes = pod["containers"], {volume["name"]: volume for volume in pod["volumes"]}
        parts[part] = Container(site, part, spec["args"], {it["name"]: it["value"] for it in spec["env"]})
        ports = {port["name"]: port["containerPort"] for port in spec["ports"]}
        probes = [spec[f"{kind}Probe"]["httpGet"] for kind in ["startup", "liveness", "readiness"]]
        site.probes += [f"http://{site.address(ports[it['port']])}{it['path']}" for it in probes]
        for mount in spec["volumeMounts"]:
            folder, volume = (
                parts[part].mount(mount["mountPath"], not mount.get("readOnly")),
                volumes[mount["name"]],
            )
            for source in volume.get("projected", {}).get("sources", [volume]):
                given = source.get("configMap") or source.get("secret") or {}
                folders.setdefault(given.get("name") or given.get("secretName", ""), []).append(folder)
        parts[part].describe(rendered)
    assert [len(folders[f"bank-{it}"]) for it in ["bank", "papers", "pairing", "keys"]] == [3, 3, 1, 1]

    def give(name: str, content: str, resource: str = "papers") -> None:
        for folder in folders["bank-pairing" if name == "cosigner.pairing" else f"bank-{resource}"]:
            put(folder / name, content)

    for resource in ["keys", "papers"]:
        for file in (desk / resource).iterdir():
            give(file.name, file.read_text(), resource)
    return Bank(site, bic, parts, give, desk / "keys")


def from_compose(processes: Processes) -> Bank:
    site, bic, folder = Site("compose", processes), "BANKMTMT", processes.folder / "compose"
    folder.mkdir()
    text = filled((DEPLOY / "bank.toml").read_text(), site.name, bic, processes)
    file = shutil.copy(DEPLOY / "compose.yml", folder)
    config = processes.run("docker-compose", "--file", file, "--profile", "*", "config", "--format", "json")
    parts = {}
    for part, service in json.loads(config)["services"].items():
        parts[part] = Container(site, part, service["command"], service["environment"])
        for volume in service["volumes"]:
            is_writable = not volume.get("read_only")
            shared = Path(volume["source"]) if volume["type"] == "bind" and is_writable else None
            parts[part].mount(volume["target"], is_writable, shared)
        parts[part].describe(text)
    return Bank(
        site, bic, parts, lambda name, text: put(folder / "papers" / name, text, True), folder / "keys"
    )


def join_and_pay(bank: Bank) -> None:
    processes, name = bank.site.processes, bank.site.name
    cosigner, node, gateway = (bank.parts[part] for part in PARTS)
    for part in bank.parts.values():
        part.start()

    def epochal(line: str) -> dict[str, object]:
        return dict(json.loads(processes.run("epochal", *line.split(), "--json")))

    def fetch(part: Container, paper: str, words: str = "") -> str:
        text = until(paper, lambda: shown if words in (shown := part.show(paper)) else None)
        (processes.folder / paper).write_text(text)
        return text

    def sign(words: str) -> None:
        fetch(gateway, "to-sign.json", words)
        signed = processes.folder / str(epochal(f"bank sign to-sign.json --key {name}.key")["file"])
        bank.give(signed.name, signed.read_text())

    bank.give("cosigner.pairing", fetch(cosigner, "cosigner.pairing"))
    bank.give("application.json", fetch(node, "application.json"))
    governor = "--as 0 --key localnet/governor.key"
    admitted = epochal(f"governor admit application.json {governor}")["outcome"]
    assert isinstance(admitted, dict)
    epochal(f"governor set-bic {admitted['created']} {bank.bic} {governor}")
    for nth in range(2):
        invitation = epochal(f"invite application.json --home localnet/validator-{nth} --out invitation.json")
        bank.give(f"invitation-{nth}.json", json.dumps(invitation))
    bank.give("node.json", fetch(node, "node.json"))
    sign("register_client")
    account = until("it has an account", lambda: gateway.said_after("Opened the account"))
    epochal(f"transfer --from 2 --to {account} --amount 100.00")
    sign("set_stake")
    until("it has asked for a seat", lambda: gateway.said_after("asks for a seat"))

    payment = block("xml").replace("BANKLULL", bank.bic)
    payment = payment.replace("9d1c7a52-4be0-4c6f-8a13-27f05e6b9c84", str(uuid.uuid4()))
    token, address = (bank.keys / "core.token").read_text().strip(), bank.site.address(7600)
    call = ["curl", "-sS", "--cacert", str(bank.keys / "tls.pem"), "--connect-to", f"::{address}"]
    call += ["-H", f"Authorization: Bearer {token}", "--data-binary", "@-"]
    call += ["https://gateway.internal/v1/iso20022/messages"]
    until("it has settled", lambda: "<TxSts>ACSC</TxSts>" in processes.attempt(*call, stdin=payment).stdout)
    assert epochal(f"balance {account}")["balance"] == 10_000 - 1_000 - 1_999
    until(
        "each probe passes",
        lambda: all(processes.attempt("curl", "-f", it).returncode == 0 for it in bank.site.probes),
    )
    for part in [gateway, node, cosigner]:
        part.process.terminate()
        assert part.process.wait(30) == 0, f"{part.name} did not stop cleanly"
    print(f"The {name} bank's commands reached a settled payment.")


def main() -> None:
    os.umask(0o022)
    # Another folder for temporary files may be closed to the image's user.
    with tempfile.TemporaryDirectory(dir="/tmp") as scratch:
        processes = Processes(Path(scratch))
        processes.folder.chmod(0o755)
        (processes.folder / "bin").mkdir()
        shutil.copy(sys.argv[1], processes.folder / "bin/epochal")
        try:
            banks = [from_chart(processes), from_compose(processes)]
            print(
                "The chart's pods are admitted as restricted, and the validator's two are on different hosts."
            )
            listen = f"--listen={HOST}:{min(free_port(), 60_000)}"
            processes.start("localnet", ["epochal", "localnet", "--banks=3", listen])
            until("the localnet runs", lambda: "answers by itself" in processes.log("localnet"))
            for bank in banks:
                join_and_pay(bank)
        except BaseException:
            for log in sorted(processes.folder.glob("*.log")):
                print(f"== {log.name}", *log.read_text().splitlines()[-12:], sep="\n", file=sys.stderr)
            raise
        finally:
            processes.stop()


if __name__ == "__main__":
    main()
