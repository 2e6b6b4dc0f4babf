"""Deals in which an ISO 20022 message must do what it says, or be refused.

They book only what their true messages order. So an advice or a copy that moved money shows when the books
are held against the ledger, as does a status that was dropped or delivered twice.
"""

import re
import uuid
from collections.abc import Callable
from functools import partial

from banking import iso
from banking.business import Deal, expect
from banking.callers import Bank
from banking.network import wait_for


def copied(xml: str) -> str:
    return iso.tag(
        "Envelope", iso.tag("AppHdr", iso.tag("CpyDplct", "COPY")) + xml.removeprefix(iso.DECLARATION)
    )


def original(message: str, name: str) -> str:
    return iso.tag("OrgnlMsgId", message) + iso.tag("OrgnlMsgNmId", name)


def concerning(name: str, xml: str, own_id: str = "") -> str:
    """Makes a status or an enquiry one about another kind of message."""
    names = iso.tag("OrgnlGrpInf", original("NOTPROVIDED", name)) + (
        own_id and iso.tag("OrgnlInstrId", own_id)
    )
    return re.sub("<Orgnl(UETR|TxId)>", lambda found: names + found[0], xml)


def with_group(xml: str, delivery: str, name: str, status: str) -> str:
    group = iso.tag("OrgnlGrpInfAndSts", original(delivery, name) + iso.tag("GrpSts", status))
    return xml.replace("</GrpHdr>", "</GrpHdr>" + group)


class Meaning(Deal):
    """One payment, which either has a UETR or goes by its `TxId`."""

    def run(self) -> None:
        self.seconds, self.amount = 3600, min(self.cents(), 100_000)
        self.banks, self.uetr = (self.payer.number, self.payee.number), self.reference()
        self.id = uuid.uuid4().hex if self.dice.random() < 0.5 else ""
        self.kind = "pacs.008" if self.id else "pacs.009"
        self.refuse(self.payer, lambda: iso.pacs008(*self.banks, {self.uetr: self.amount + 1}, self.name))
        if delivery := self.place_hold():
            self.settle(delivery)
            self.take_back()

    def named(self, xml: str) -> str:
        """Puts the `TxId` in place of the UETR, if the payment goes by that."""
        for name, other in (("UETR", "TxId"), ("OrgnlUETR", "OrgnlTxId")) if self.id else ():
            xml = xml.replace(iso.tag(name, self.uetr), iso.tag(other, self.id))
        return xml

    def tell(self, bank: Bank, write: Callable[[], str], status: str) -> None:
        expect(self.send(bank, lambda: self.named(write())), [status])

    def refuse(self, bank: Bank, write: Callable[[], str]) -> None:
        """Sends a payment or a return as a copy, or as one that settles elsewhere."""
        method = self.dice.choice(["COVE", "INDA", "INGA", ""])
        self.tell(
            bank, lambda: write().replace(">CLRG<", f">{method}<") if method else copied(write()), "RJCT"
        )

    def place_hold(self) -> str | None:
        """Sends the true payment, and gives the id of its delivery unless the payer lacks the money."""
        amounts = {self.uetr: self.amount}
        write = partial(iso.pacs008, name=self.name) if self.id else iso.pacs009
        path = f"/v1/iso20022/messages?expires_in={self.seconds}"
        call = self.payer.post(path, lambda: self.named(write(*self.banks, amounts)))
        [status] = iso.find_all(call.got, "TxInfAndSts")
        expect((iso.text(status, "TxSts"), iso.text(status, "Cd")), ("ACSP", ""), ("RJCT", "AM04"))
        if iso.text(status, "TxSts") == "RJCT":
            return None
        self.uetr = iso.text(status, "OrgnlUETR")
        self.books.details[self.uetr] = self.name
        self.book("hold", self.amount, self.uetr)
        return str(self.deliver(self.payee, self.kind, self.uetr)["id"])

    def status(self, code: str) -> str:
        return iso.pacs002(self.uetr, "accept").replace(">ACCP<", f">{code}<")

    def settle(self, delivery: str) -> None:
        """After statuses that must end no hold, the payee accepts, and may say how it posted the money."""
        self.tell(self.payee, lambda: concerning("camt.056.001.08", self.status("ACCP")), "RJCT")
        idle = [
            (lambda: with_group(self.status("ACCP"), delivery, self.kind, "RJCT"), "RJCT"),
            (lambda: copied(self.status("ACCP")), "RJCT"),
            (lambda: self.status("ACTC"), "ACSP"),
        ]
        write, answer = self.dice.choice(idle)
        self.tell(self.payee, write, answer)

        codes = self.dice.choice([[], ["ACWP"], ["ACWP", "BLCK", "ACCC"]])
        for code in codes:
            self.tell(self.payee, partial(self.status, code), "ACSC")
        if not codes:
            empty = partial(iso.document, "pacs.002.001.10", "FIToFIPmtStsRpt")
            self.tell(
                self.payee, lambda: with_group(empty(iso.header()), delivery, self.kind, "ACCP"), "ACSC"
            )
        self.book("accept", self.amount, self.uetr)
        for _ in codes[1:]:
            self.book("message", 0, self.uetr, is_back=True)
        due = codes or ["ACSC"]
        self.deliver(self.payee, "pacs.002", self.uetr)
        self.books.messages += [(self.payer.number, "pacs.002", self.uetr)] * len(due)
        wait_for(f"the statuses of {self.uetr}", lambda: len(self.told()) >= len(due))
        expect(self.told(), due)
        self.tell(self.payer, lambda: iso.pacs028(self.uetr), due[-1])
        # The payee has sent no such payment, so it must not be told that one has settled.
        asked = self.payee.call_once("/v1/iso20022/messages", self.named(iso.pacs028(self.uetr)), "")
        expect(asked.status != 200 or ">PDNG<" in asked.got, True)

    def told(self) -> list[str]:
        """The statuses of the payment in its payer's inbox."""
        reports = [
            it for it in self.payer.messages if (it["type"], it.get("uetr")) == ("pacs.002", self.uetr)
        ]
        return [iso.text(iso.find_all(it["document"], "TxInfAndSts")[0], "TxSts") for it in reports]

    def take_back(self) -> None:
        """The payer recalls, the payee returns a cent, and each asks what became of its own message."""
        self.tell(self.payer, lambda: iso.camt056(self.uetr, *self.banks), "ACTC")
        self.book("message", 0, self.uetr)
        self.deliver(self.payee, "camt.056", self.uetr)
        self.tell(self.payer, lambda: concerning("camt.056", iso.pacs028(self.uetr), self.uetr[:8]), "ACTC")
        self.refuse(self.payee, lambda: iso.pacs004(self.uetr, "R-1", 2))
        for name, cents, status in (("R-1", 1, "ACSC"), ("R-2", self.amount, "RJCT")):
            self.tell(self.payee, partial(iso.pacs004, self.uetr, name, cents), status)
            self.tell(self.payee, partial(concerning, "pacs.004", iso.pacs028(self.uetr), name), status)
        self.book("return", 1, self.uetr, is_back=True)
        self.deliver(self.payer, "pacs.004", self.uetr)
