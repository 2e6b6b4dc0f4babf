"""The examples and the README, run as a user would run them."""

import base64
import contextlib
import glob
import os
import re
import runpy
import shutil
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import httpx
import psycopg
import pytest
from conftest import Json, Localnet, Serve, balance_of, wait_until
from layouts import SlotProof

import epochal
from epochal import Client, Transfer
from epochal.certificates import LedgerHead

SDK = Path(__file__).parents[1]


@contextlib.contextmanager
def running(example: str, *arguments: object) -> Iterator[str]:
    """Gives the example's first line of output, and then kills it without warning."""
    command = [sys.executable, str(SDK / "examples" / example), *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        try:
            yield process.stdout.readline().strip()
        finally:
            process.kill()


def run(example: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, str(SDK / "examples" / example), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def test_the_readme_pays(localnet: Localnet) -> None:
    code = "".join(re.findall("```python\n(.*?)```", (SDK / "README.md").read_text(), re.DOTALL))
    output = subprocess.check_output(
        [sys.executable, "-c", code], cwd=localnet.folder.parent, text=True, timeout=120
    )
    assert "paid at position" in output and "Resolved" in output

    overdraft = [sys.executable, "-c", code.replace("amount=250", "amount=2**63")]
    refused = subprocess.run(
        overdraft, cwd=localnet.folder.parent, capture_output=True, text=True, timeout=120
    )
    assert refused.returncode == 1 and "insufficient_funds" in refused.stderr and not refused.stdout


def test_a_service_killed_between_paying_and_hearing_of_it_pays_once(
    localnet: Localnet, client: Client, serve: Serve, tmp_path: Path
) -> None:
    settled, before = threading.Event(), balance_of(client, 3)

    def lose_receipts(method: str, fields: Json) -> Json:
        answer = localnet.forward(method, fields)
        if not answer.get("receipt"):
            return answer
        settled.set()
        return {}

    def put(url: str, name: str, amount: int) -> httpx.Response:
        return localnet.http.put(f"{url}/payments/{name}", json={"from": 0, "to": 3, "amount": amount})

    lossy, key = tmp_path / "lossy.toml", localnet.folder / "client.key"
    lossy.write_text(
        "follow_committee = false\n"
        f"endpoints = ['{serve(lose_receipts)}']\n"
        f"digest = '{localnet.profile.digest}'\nclient = 0\nkey = '{key}'"
    )
    with (
        ThreadPoolExecutor() as pool,
        running("payment_service.py", lossy, tmp_path / "db", "--port=0") as url,
    ):
        pool.submit(put, url, "rent", 70)
        assert settled.wait(60)

    with running("payment_service.py", localnet.folder / "epochal.toml", tmp_path / "db", "--port=0") as url:
        first = put(url, "rent", 70).json()
        assert first["outcome"] == "paid" and put(url, "rent", 70).json() == first
        assert put(url, "rent", 71).status_code == 400
        # Someone else takes the service's next sequence.
        client.seen = first["position"]
        client.submit(localnet.signer(client).transfer(Transfer(0, 1, 1)))
        client.seen = put(url, "water", 5).json()["position"]
        # A void calls its payment off.
        client.submit(localnet.signer(client).sign(epochal.Void()))
        assert [put(url, "gas", 9).json()["outcome"] for _ in range(2)] == ["called_off"] * 2
    assert balance_of(client, 3) == before + 75


def test_a_payroll_that_is_run_twice_pays_once(localnet: Localnet, client: Client, tmp_path: Path) -> None:
    before, payroll = balance_of(client, 5), tmp_path / "march.csv"
    payroll.write_text("account,amount_minor\n" + "5,2\n" * 2_500 + "999999,1\n")
    for _ in range(2):
        result = run("payroll.py", localnet.folder / "epochal.toml", 4, payroll)
        assert (
            result.stdout == "line 2502: account 999999 was not paid: unknown_account\n2500 paid, 1 refused\n"
        )
        assert "2501 of 2501" in result.stderr and result.returncode == 1
    for line in payroll.with_suffix(".csv.signed").read_text().split():
        client.submit(epochal.Request(bytes.fromhex(line)))
    assert balance_of(client, 5) == before + 5_000

    payroll.write_text("account,amount_minor\n5,3\n")
    assert "has changed" in run("payroll.py", localnet.folder / "epochal.toml", 4, payroll).stderr


def test_a_payroll_as_a_spreadsheet_saves_it_pays_what_it_says_or_nothing(
    localnet: Localnet, client: Client, tmp_path: Path
) -> None:
    before, payroll = balance_of(client, 5), tmp_path / "may.csv"
    for text, cause in [
        ("account,amount\n5,12.5\n5,100\n", "line 3: 100 could be in either unit"),
        ("account,amount\n5,2.500\n", "has 2 decimals"),
        ("account,amount\n5,2,50\n", "line 2 must have"),
        ("account,amount,currency\n5,2.50,USD\n", "the columns must be"),
        ("5,2.50\naccount,amount\n5,2.50\n", "below a header"),
    ]:
        payroll.write_text(text)
        assert cause in run("payroll.py", localnet.folder / "epochal.toml", 4, payroll).stderr
    payroll.write_text("\ufeffMay\r\n\r\nAmount_Major;Account\r\n12,5;5\r\n  \r\n1;EP83-5\r\n;\r\n")
    assert run("payroll.py", localnet.folder / "epochal.toml", 4, payroll).stdout == "2 paid, 0 refused\n"
    client.seen = int(localnet.forward("get_status", {})["position"])
    assert balance_of(client, 5) == before + 1_350


def test_two_runs_of_a_payroll_at_once_pay_once(
    localnet: Localnet, client: Client, serve: Serve, tmp_path: Path
) -> None:
    before, payroll, profile = balance_of(client, 9), tmp_path / "april.csv", tmp_path / "epochal.toml"
    payroll.write_text("account,amount_minor\n9,10\n")
    asked, paid = threading.Event(), threading.Event()

    def slow(method: str, fields: Json) -> Json:
        if method == "get_sequence":
            asked.set()
            paid.wait(60)
            fields = {**fields, "min_position": localnet.forward("get_status", {})["position"]}
        return localnet.forward(method, fields)

    profile.write_text(
        "follow_committee = false\n"
        f"endpoints = ['{serve(slow)}']\ndigest = '{localnet.profile.digest}'\n"
        f"client = 0\nkey = '{localnet.folder / 'client.key'}'"
    )
    with ThreadPoolExecutor() as pool:
        late = pool.submit(run, "payroll.py", profile, 7, payroll)
        assert asked.wait(60)
        assert run("payroll.py", localnet.folder / "epochal.toml", 7, payroll).returncode == 0
        paid.set()
        late.result()
    client.seen = int(localnet.forward("get_status", {})["position"])
    assert balance_of(client, 9) == before + 10


def test_two_services_with_one_database_pay_once(
    localnet: Localnet, client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    payments = runpy.run_path(str(SDK / "examples" / "payment_service.py"))["Payments"]
    old, new = (payments(localnet.profile, str(tmp_path / "db")) for _ in range(2))
    before, sign = balance_of(client, 9), epochal.Signer.sign
    with ThreadPoolExecutor() as pool, old._client, new._client:

        def sign_slowly(signer: epochal.Signer, operation: epochal.Operation) -> epochal.Request:
            """Meanwhile the other service pays, unless it has to wait for this one."""
            monkeypatch.undo()
            wait([pool.submit(new.pay, "rent", 0, 9, 70)], timeout=3)
            return sign(signer, operation)

        monkeypatch.setattr(epochal.Signer, "sign", sign_slowly)
        old.pay("water", 0, 9, 5)
        new.pay("rent", 0, 9, 70)
        client.seen = max(old._client.seen, new._client.seen)
    assert balance_of(client, 9) == before + 75


def test_an_old_sequence_hint_does_not_make_a_payroll_seem_paid(
    localnet: Localnet, client: Client, serve: Serve, tmp_path: Path
) -> None:
    stale: Json = {}
    is_frozen = threading.Event()

    def lie(method: str, fields: Json) -> Json:
        """Until the client submits, it also hides the checkpoints that have retired its old proof."""
        answer = localnet.forward(method, fields)
        if method == "submit":
            is_frozen.clear()
        elif method == "get_checkpoints" and is_frozen.is_set():
            proof = epochal.decode(SlotProof, base64.b64decode(stale["proof"])).commit_proof
            open_epoch = int(stale["epoch"]) + isinstance(proof, LedgerHead)
            shown = answer.get("checkpoints", [])[: max(0, open_epoch - int(fields["from_epoch"]))]
            return {"epoch": str(open_epoch), "caught_up": True, "checkpoints": shown}
        return stale if method == "get_sequence" else answer

    def has_proof() -> bool:
        nonlocal stale
        stale = localnet.forward("get_sequence", {"sender": "client:0", "min_position": str(client.seen)})
        return bool(stale.get("proof"))

    wait_until(has_proof, "a window")

    def pay_again(*endpoints: str) -> subprocess.CompletedProcess[str]:
        profile, payroll = tmp_path / "epochal.toml", tmp_path / "payroll.csv"
        profile.write_text(
            "follow_committee = false\n"
            f"endpoints = {list(endpoints)}\ndigest = '{localnet.profile.digest}'\n"
            f"client = 0\nkey = '{localnet.folder / 'client.key'}'"
        )
        payroll.write_text("account,amount_minor\n8,10\n")
        payroll.with_suffix(".csv.signed").unlink(missing_ok=True)
        # A client that remembered the close or the payment would reject the old proof, and sign nothing.
        profile.with_suffix(".trust").unlink(missing_ok=True)
        profile.with_suffix(".seen").unlink(missing_ok=True)
        is_frozen.set()
        return run("payroll.py", profile, 7, payroll)

    byzantine, before = serve(lie), balance_of(client, 8)
    assert pay_again(byzantine).stdout == "1 paid, 0 refused\n"
    captive = pay_again(byzantine)
    assert captive.stdout == "" and "the sequence went to another request" in captive.stderr
    assert pay_again(byzantine, localnet.profile.endpoints[0]).stdout == "1 paid, 0 refused\n"
    client.seen = int(localnet.forward("get_status", {})["position"])
    assert balance_of(client, 8) == before + 20


@pytest.fixture
def postgres() -> Iterator[str]:
    pg_ctl = shutil.which("pg_ctl") or max(glob.glob("/usr/lib/postgresql/*/bin/pg_ctl"), default=None)
    if pg_ctl is None:
        pytest.skip("PostgreSQL is not installed")
    # It is meant to run under its own account, and will not run as root.
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as folder:
        if user:
            shutil.chown(folder, user)

        def control(*arguments: str) -> None:
            subprocess.run(
                [pg_ctl, "-s", "-D", f"{folder}/data", *arguments], check=True, user=user, cwd=folder
            )

        control("init", "-o", "--no-sync --auth=trust --username=mirror")
        control("start", "-l", f"{folder}/log", "-o", f"-k {folder} -h ''")
        try:
            yield f"host={folder} user=mirror dbname=postgres"
        finally:
            control("stop", "-m", "immediate")


def test_a_mirror_that_is_killed_holds_each_entry_once(
    localnet: Localnet, client: Client, postgres: str
) -> None:
    signer, profile = localnet.signer(client), localnet.folder / "epochal.toml"
    for _ in range(3):
        with running("postgres_mirror.py", profile, postgres) as progress:
            assert progress.startswith("mirrored through")
            client.submit(signer.sign(epochal.Transfers.of([Transfer(0, 6, 9), Transfer(0, 6, 2**64 - 1)])))
    reading = client.balance(6)
    assert run("postgres_mirror.py", profile, postgres, "--until", reading.position).returncode == 0

    with psycopg.connect(postgres) as db:
        [(count, highest)] = db.execute("SELECT count(*), max(position) FROM entries")
        received = list(
            db.execute("SELECT amount, refusal FROM transfers WHERE payee = 6 ORDER BY position, nth")
        )
    assert count == highest >= reading.position
    assert received == [(9, None), (2**64 - 1, "insufficient_funds")] * 3


def test_the_service_syncs_its_folder_before_it_sends(
    localnet: Localnet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    payments = runpy.run_path(str(SDK / "examples" / "payment_service.py"))["Payments"]
    service, synced = payments(localnet.profile, str(tmp_path / "db")), []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    submit = service._client.submit

    def submit_once_synced(request: epochal.Request) -> object:
        assert tmp_path.stat().st_ino in synced
        return submit(request)

    with service._client:
        monkeypatch.setattr(service._client, "submit", submit_once_synced)
        service.pay("gas", 0, 9, 5)
