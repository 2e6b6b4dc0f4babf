"""Takes seven banks to the next release by the guide's steps, under load, while one of them is down."""

import json
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from typing import Any

from .interbank import Deal, bic_of, read_on, settlement_account
from .machines import TOKEN, Bank, expect, start_database, until
from .payers import ACCOUNTS_PER_BANK, BatchPayer, CommandPayer, GatewayPayer, Payer

BANKS = 7
OPENING_CENTS = 100_000_000
# Small segments let the first bank archive and prune within seconds.
PRUNING = 'segment_kib = 256\narchive = "../archive"\nkeep_segments = 2\n'
# Bank 2 gives these orders with the old release, from its third account to its fourth, and again at the end.
PAYROLL_ROWS = 2500
PAYROLL = "transfer --batch payroll.csv --total 25.00 --idempotency-key payroll"
UNSENT = "transfer --from 10 --to 11 --amount 0.01 --idempotency-key unsent"


class Rehearsal:
    """Each bank has a part of its own.

    Bank 0 prunes, and has a gateway on a folder. Bank 1 has a gateway on PostgreSQL, with a key file.
    Banks 2 and 3 pay with the command. Bank 4 restores an old backup, and bank 5 a whole old home. Bank 6
    misses the upgrade. One more member stands removed, so the directory names it.
    """

    def __init__(self, folder: Path, old: Path, new: Path, first_port: int, running: ExitStack) -> None:
        self.folder, self.old, self.new = folder, old, new
        self.database = start_database(first_port + 4 * BANKS, running)
        self.banks = [Bank(folder, number, old, first_port) for number in range(BANKS)]
        self.gateways = self.banks[:2]
        self.payers: list[Payer] = [GatewayPayer(bank) for bank in self.gateways]
        self.payers += [CommandPayer(self.banks[2]), BatchPayer(self.banks[3])]
        self.deals: list[Deal] = []
        # What the old release gave: an audit's digest, and each gateway's first events and statement.
        self.audited = ""
        self.events: list[Any] = []
        self.marks: list[Any] = []
        for payer in self.payers:
            running.callback(payer.give_up)
        for bank in self.banks:
            running.callback(bank.kill_all)

    def found(self) -> None:
        for bank in self.banks:
            cosigner = f"--address {bank.cosigner} --listen {bank.cosigner}"
            bank.run(f"cosigner init --home cosigner {cosigner} --out pairing")
            bank.start("cosigner")
            founder = (
                f"genesis founder --home home --name bank-{bank.number} --address {bank.peer} --stake 1000 "
                f"--operator-key {bank.keygen('operator.key')} --client-key {bank.keygen('client.key')} "
                f"--cosigner pairing --cosigner-shares-machine --peer-listen {bank.peer} "
                f"--api-listen {bank.api} --out ../founder-{bank.number}.json"
            )
            bank.run(founder)
        first, files = self.banks[0], " ".join(f"../founder-{number}.json" for number in range(BANKS))
        assemble = f"genesis assemble {files} --name rehearsal --currency EUR:2 --out ../genesis.json"
        assemble += "".join(f" --governor {first.keygen(f'governor-{n}.key')}" for n in range(3))
        assemble += "".join(
            f" --accounts {client}:EUR:{OPENING_CENTS}minor:{ACCOUNTS_PER_BANK}" for client in range(BANKS)
        )
        digest = first.run(assemble)["digest"]
        for bank in self.banks:
            bank.run(f"genesis install ../genesis.json {files} --home home --digest {digest}")
            profile = bank.home / "epochal.toml"
            profile.write_text(f'key = "../client.key"\n{profile.read_text()}')
            (bank.folder / "gateway.token").write_text(TOKEN)
        (first.folder / "archive").mkdir()
        (first.folder / "archive/epochal-archive").touch()
        config = first.home / "config.toml"
        config.write_text(re.sub(r"(?ms)^\[history\].*?(?=^\[|\Z)", "", config.read_text()))
        config.write_text(f"{config.read_text()}\n[history]\n{PRUNING}")
        for bank in self.banks:
            bank.start("node")
        for bank in self.banks:
            bank.await_status(role="voting", ready=True)

    def begin_to_pay(self) -> None:
        for bank in self.banks[:3]:
            key = bank.keygen("--encryption details.key")
            bank.run(f"member set-encryption-key {key} {bank.operator}")
        for bank, store in zip(self.gateways, ["store", self.database], strict=True):
            self.resolve(f"set-bic {bank.number} {bic_of(bank)}")
            bank.run(f"member set-settlement-accounts {settlement_account(bank)} {bank.operator}")
            (bank.folder / "gateway.toml").write_text(
                f"listen = '{bank.gateway}'\nstore = '{store}'\ndecryption_keys = ['details.key']\n"
                f"callers = [{{ name = 'core', token_file = 'gateway.token', clients = [{bank.number}] }}]\n"
            )
        self.give_a_key_file(self.gateways[1])
        for bank in self.gateways:
            bank.start("gateway")
        for payer in self.payers:
            payer.start()
        first = self.banks[0]
        applicant = f"--name gone --address 127.0.0.1:1 --operator-key {first.keygen('gone.key')}"
        first.run(f"apply --home gone {applicant} --out gone.json")
        self.resolve("admit gone.json")
        self.resolve(f"remove {BANKS}")
        self.deal()
        self.close()

    def keep_what_the_old_release_makes(self) -> None:
        first, second = self.gateways
        self.banks[4].run("backup --home home --to backup")
        self.restart(self.banks[5], lambda: self.copy(self.banks[5], "home", "old-home"))
        first.stop("gateway")
        self.copy(first, "store", "old-store")
        first.start("gateway")
        subprocess.run(["pg_dump", "--clean", "-f", second.folder / "old.sql", self.database], check=True)
        self.audited = first.run("audit ../genesis.json --save audited.bin")["digest"]
        first.run("log --export old-log.bin")
        (self.banks[2].folder / "payroll.csv").write_text("from,to,amount\n" + "10,11,0.01\n" * PAYROLL_ROWS)
        self.banks[2].run(PAYROLL)
        self.banks[2].run(f"{UNSENT} --sign-to unsent.json")
        self.await_payments()
        for bank, payer in zip(self.gateways, self.payers, strict=False):
            receipt = bank.ask("/v1/orders/key-0?receipt=true")["receipt"]
            (bank.folder / "receipt.json").write_text(json.dumps({"receipt": receipt}))
            self.events.append(bank.ask("/v1/events?after=0"))
            self.marks.append(bank.ask(f"/v1/accounts/{payer.payee}/statement"))

    def upgrade_half(self) -> None:
        self.banks[6].kill_all()
        for number in [0, 2, 4]:
            self.install(self.banks[number], self.new)
        self.deal()

    def close_and_kill_while_mixed(self) -> None:
        self.close()
        for bank in [self.banks[self.banks[0].status()["leader"]], self.banks[3], self.banks[4]]:
            if bank.running:
                bank.stop("node", "cosigner", how=signal.SIGKILL)
                self.await_payments()
                bank.start("cosigner", "node")
                bank.await_status(role="voting", ready=True)

    def roll_one_back(self) -> None:
        self.install(self.banks[2], self.old)
        self.close()

    def upgrade_the_rest(self) -> None:
        for number in [1, 2, 3, 5]:
            self.install(self.banks[number], self.new)
        self.deal()
        for payer in self.payers:
            payer.repeat(20)

    def move_to_the_new_protocol(self) -> None:
        described = subprocess.run([self.new, "--version"], check=True, capture_output=True, text=True).stdout
        version = int(re.findall(r"protocol (\d+)", described)[0])
        self.resolve(f"allow-version {version}")
        self.close()
        self.banks[0].await_status(version=version)
        self.close()
        self.resolve("set-time-limit 1h")
        for bank in self.banks[:6]:
            bank.await_status(role="voting", ready=True, unnamed_cosigner=None, trouble=None)
        self.deal()

    def bring_back_the_last(self) -> None:
        bank = self.banks[6]
        bank.start("cosigner", "node")
        bank.await_status(role="outdated")
        bank.stop("node", "cosigner")
        bank.binary = self.new
        bank.start("cosigner", "node")
        bank.await_status(role="voting", ready=True)
        self.close()
        bank.await_status(role="voting", ready=True, unnamed_cosigner=None, trouble=None)

    def restore_old_backups(self) -> None:
        fourth, fifth = self.banks[4:6]

        def restore() -> None:
            fourth.run("verify --backup backup --home home")
            shutil.rmtree(fourth.home / "data")
            fourth.run("restore --home home --from backup")

        self.restart(fourth, restore)
        self.restart(fifth, lambda: self.copy(fifth, "old-home", "home"), role="observing")
        self.close()
        fifth.await_status(role="voting", ready=True)

        first, second = self.gateways
        for bank in self.gateways:
            bank.stop("gateway", how=signal.SIGKILL)
        self.copy(first, "old-store", "store")
        subprocess.run(
            ["psql", "-qXo", "/dev/null", "-f", second.folder / "old.sql", self.database], check=True
        )
        for bank in self.gateways:
            bank.start("gateway")

    def move_to_a_key_file(self) -> None:
        bank = self.gateways[0]
        self.give_a_key_file(bank)
        bank.stop("gateway")
        bank.start("gateway")
        self.deal()

    def check_keys(self) -> None:
        for payer in self.payers:
            payer.stop()
        for payer in self.payers:
            payer.repeat()
        for line in ["submit unsent.json", UNSENT, PAYROLL]:
            self.banks[2].run(line)
        gained = self.banks[2].run("balance 11")["balance"] - OPENING_CENTS
        expect(gained == PAYROLL_ROWS + 1, f"the payroll and the file that was not sent paid {gained}")
        for deal in self.deals:
            deal.finish()
        for bank in self.gateways:
            moved = sum(150 * ((deal.payee is bank) - (deal.payer is bank)) for deal in self.deals)
            account = bank.run(f"balance {settlement_account(bank)}")
            expect((account["balance"], account["held"]) == (OPENING_CENTS + moved, 0), f"wrong: {account}")

    def check_statements(self) -> None:
        for payer in self.payers:
            payer.check_statement(payer.bank)
        for bank in self.banks:
            for payer in self.payers[:3]:
                payer.check_statement(bank, f"--endpoint https://{bank.api}")
        for bank, payer, old, marked in zip(
            self.gateways, self.payers, self.events, self.marks, strict=False
        ):
            later = bank.ask(f"/v1/accounts/{payer.payee}/statement?mark={marked['mark']}")
            expect(len(marked["lines"]) + len(later["lines"]) == len(payer.paid), "an old mark lost lines")
            events = read_on(bank, "/v1/events", "events")[0]
            credits = [event for event in events if event["account"] == marked["account"]]
            expect(len(credits) == len(payer.paid), f"{len(credits)} events for {len(payer.paid)} payments")
            rest = read_on(bank, "/v1/events", "events", old["next"])[0]
            for was, now in zip(old["events"] + rest, events, strict=True):
                expect(was.items() <= now.items(), f"the event {was} has become {now}")
            expect(bank.run("receipt verify receipt.json")["position"] == payer.paid[0], "another receipt")

    def check_logs(self) -> None:
        first = self.banks[0]
        digest = first.run("trust show")["digest"]
        for start in ["../genesis.json", f"audited.bin --checkpoint {self.audited}"]:
            expect(first.run(f"audit {start}")["digest"] == digest, f"the audit from {start} ends elsewhere")
        first.run("audit ../genesis.json --log old-log.bin")
        first.run("audit ../genesis.json --archive archive")
        for bank in self.banks:
            bank.run("status --wait-until whole")
            expect(bank.status()["checkpoint"] == digest, f"bank {bank.number} has another checkpoint")
        for bank in self.banks:
            bank.stop(*list(bank.running))
        for bank in self.banks:
            # It hashes every entry and page, and holds them against the roots that a quorum has signed.
            verdict = bank.run("verify --home home")
            expect(verdict["state"] and bool(verdict["pruned"]) == (bank is first), f"unexpected: {verdict}")
        first.run("verify --home home --archive")

    def resolve(self, motion: str) -> None:
        for governor in range(2):
            self.banks[0].run(f"governor {motion} --as {governor} --key governor-{governor}.key")

    def close(self) -> None:
        epoch = self.banks[0].status()["epoch"]
        self.resolve("close")
        until("the epoch has closed", lambda: self.banks[0].status().get("epoch", 0) > epoch)

    def deal(self) -> None:
        """Finishes the payments that the last step began, and begins one each way."""
        for deal in self.deals[-2:]:
            deal.finish()
        self.deals += [Deal(*self.gateways), Deal(*reversed(self.gateways))]

    def await_payments(self) -> None:
        for payer in self.payers:
            payer.await_more()

    def restart(self, bank: Bank, meanwhile: Callable[[], None], role: str = "voting") -> None:
        bank.run("status --wait-until spare")
        bank.stop("node", "cosigner")
        meanwhile()
        bank.start("cosigner", "node")
        bank.await_status(role=role, ready=True)

    def install(self, bank: Bank, binary: Path) -> None:
        self.restart(bank, lambda: setattr(bank, "binary", binary))
        statement = f"statement {self.payers[2].payee} --endpoint https://{bank.api}"
        until("the node has its index again", lambda: bank.attempt(statement).returncode == 0)
        if bank in self.gateways:
            # A kill leaves it with orders pending.
            bank.stop("gateway", how=signal.SIGKILL)
            bank.start("gateway")
        self.await_payments()

    @staticmethod
    def give_a_key_file(bank: Bank) -> None:
        config = bank.folder / "gateway.toml"
        config.write_text(f"key_file = 'keys'\n{config.read_text()}")

    @staticmethod
    def copy(bank: Bank, source: str, target: str) -> None:
        shutil.rmtree(bank.folder / target, ignore_errors=True)
        subprocess.run(["cp", "--archive", source, target], cwd=bank.folder, check=True)


def rehearse_banks(folder: Path, old: Path, new: Path, first_port: int) -> None:
    with ExitStack() as running:
        rehearsal, began = Rehearsal(folder, old, new, first_port, running), time.monotonic()
        under_load = [
            rehearsal.begin_to_pay,
            rehearsal.keep_what_the_old_release_makes,
            rehearsal.upgrade_half,
            rehearsal.close_and_kill_while_mixed,
            rehearsal.roll_one_back,
            rehearsal.upgrade_the_rest,
            rehearsal.move_to_the_new_protocol,
            rehearsal.bring_back_the_last,
            rehearsal.restore_old_backups,
            rehearsal.move_to_a_key_file,
        ]
        checks = [rehearsal.check_keys, rehearsal.check_statements, rehearsal.check_logs]
        for step in [rehearsal.found, *under_load, *checks]:
            print(
                f"{time.monotonic() - began:4.0f} s  {step.__name__.replace('_', ' ').capitalize()}",
                flush=True,
            )
            step()
            if step in under_load:
                rehearsal.await_payments()
        for payer in rehearsal.payers:
            pause, at = max((later - earlier, earlier) for earlier, later in pairwise(sorted(payer.times)))
            print(
                f"Bank {payer.bank.number} paid {len(payer.paid)} keys once each. "
                f"Its longest pause was {pause:.1f} s, from {at - began:.0f} s."
            )
