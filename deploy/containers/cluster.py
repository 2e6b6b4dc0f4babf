"""A Kubernetes control plane with made-up hosts. It admits and schedules pods, and runs none."""

import json
import secrets
from pathlib import Path
from typing import Any

from processes import HOST, Processes, free_port, until

NAMESPACE = "bank"


class Cluster:
    def __init__(self, processes: Processes) -> None:
        self.processes, folder, token = processes, processes.folder, secrets.token_hex(16)
        store, peers, port = f"http://{HOST}:{free_port()}", f"http://{HOST}:{free_port()}", free_port()
        (folder / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
        processes.run("openssl", "genrsa", "-out", "accounts.key", "2048")
        server = {"server": f"https://{HOST}:{port}", "certificate-authority": "certificates/apiserver.crt"}
        context = {"cluster": "own", "user": "admin", "namespace": NAMESPACE}
        kubeconfig = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "own", "cluster": server}],
            "users": [{"name": "admin", "user": {"token": token}}],
            "contexts": [{"name": "own", "context": context}],
            "current-context": "own",
        }
        (folder / "kubeconfig").touch(0o600)
        (folder / "kubeconfig").write_text(json.dumps(kubeconfig))
        self.start(
            f"etcd --unsafe-no-fsync --listen-client-urls={store} --advertise-client-urls={store} "
            f"--listen-peer-urls={peers} --initial-advertise-peer-urls={peers} "
            f"--initial-cluster=default={peers}"
        )
        self.start(
            f"kube-apiserver --etcd-servers={store} --bind-address={HOST} --advertise-address={HOST} "
            f"--secure-port={port} --endpoint-reconciler-type=none --cert-dir=certificates "
            "--token-auth-file=tokens.csv --service-account-issuer=own "
            "--service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key "
            "--service-cluster-ip-range=10.96.0.0/24 --disable-admission-plugins=TaintNodesByCondition"
        )
        is_ready = ["kubectl", "get", "--raw", "/readyz"]
        until("it has a certificate", (folder / "certificates/apiserver.crt").exists)
        until("the control plane is ready", lambda: processes.attempt(*is_ready).returncode == 0)
        common = "--kubeconfig=kubeconfig --leader-elect=false --secure-port=0"
        controllers = "statefulset,serviceaccount,persistentvolume-binder"
        self.start(f"kube-controller-manager {common} --controllers={controllers}")
        self.start(f"kube-scheduler {common}")
        labels = {"pod-security.kubernetes.io/enforce": "restricted"}
        self.create("Namespace", {"name": NAMESPACE, "labels": labels})
        until("pods have an account", lambda: self.get("serviceaccounts"))

    def start(self, line: str) -> None:
        self.processes.start(line.split()[0], line.split())

    def create(self, kind: str, metadata: dict[str, Any], **rest: dict[str, Any]) -> None:
        resource = {"apiVersion": "v1", "kind": kind, "metadata": metadata, **rest}
        self.processes.run("kubectl", "create", "-f", "-", stdin=json.dumps(resource))

    def get(self, kind: str) -> dict[str, Any]:
        items = json.loads(self.processes.run("kubectl", "get", kind, "-o", "json"))["items"]
        return {item["metadata"]["name"]: item for item in items}

    def add_host(self, name: str) -> None:
        room = {"cpu": "64", "memory": "256Gi", "pods": "100"}
        metadata = {"name": name, "labels": {"kubernetes.io/hostname": name}}
        self.create("Node", metadata, status={"capacity": room, "allocatable": room})

    def hosts_of_the_validator(self) -> set[str | None]:
        pods = self.get("pods")
        return {pods.get(f"bank-{it}-0", {}).get("spec", {}).get("nodeName") for it in ["node", "cosigner"]}

    def install(self, chart: Path, bank: Path) -> None:
        """Installs the chart on one host, where half of the validator must wait, and then adds another."""
        refused = self.processes.attempt("kubectl", "run", "lax", "--image=epochal").stderr
        assert "restricted" in refused, f"the policy is not enforced: {refused}"
        self.add_host("first")
        for nth in range(3):
            volume = {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"]}
            path = {"hostPath": {"path": f"/unused/{nth}"}}
            self.create("PersistentVolume", {"name": f"disk-{nth}"}, spec=volume | path)
        given = f"--set-file=bank={bank}"
        self.processes.run("helm", "lint", "--strict", chart, given)
        several = self.processes.attempt("helm", "template", chart, given, "--set=gateway.replicas=2")
        assert "PostgreSQL" in several.stderr, "it took two gateways with a folder each"
        self.processes.run("helm", "install", "bank", chart, given)
        reasons = ["kubectl", "get", "pods", "-o", "jsonpath={..conditions[*].message}"]
        until("one is kept off the other's host", lambda: "anti-affinity" in self.processes.run(*reasons))
        assert self.hosts_of_the_validator() == {"first", None}
        self.add_host("second")
        until("each has a host", lambda: self.hosts_of_the_validator() == {"first", "second"})
        until("the gateway has one", lambda: self.get("pods")["bank-gateway-0"]["spec"].get("nodeName"))
