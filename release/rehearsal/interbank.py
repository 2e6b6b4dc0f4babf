"""Payments between two banks' gateways, which begin under one release and end under another."""

import uuid
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any

from .machines import Bank, expect, until
from .payers import ACCOUNTS_PER_BANK

MESSAGES = "/v1/iso20022/messages"
PAYMENT = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>A-1</MsgId><CreDtTm>{now}</CreDtTm><NbOfTxs>1</NbOfTxs>
<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>INV-42</EndToEndId><UETR>{uetr}</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>A. Payer</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>{payer}</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>{payee}</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>B. Payee</Nm></Cdtr>
</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"""
ACCEPTANCE = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
<GrpHdr><MsgId>B-1</MsgId><CreDtTm>{now}</CreDtTm>
<InstdAgt><FinInstnId><BICFI>{payer}</BICFI></FinInstnId></InstdAgt></GrpHdr>
<TxInfAndSts><OrgnlUETR>{uetr}</OrgnlUETR><TxSts>ACCP</TxSts></TxInfAndSts>
</FIToFIPmtStsRpt></Document>"""


def bic_of(bank: Bank) -> str:
    return f"BANKDEF{'ABCDEFGH'[bank.number]}"


def settlement_account(bank: Bank) -> int:
    return ACCOUNTS_PER_BANK * bank.number + 2


def read_on(bank: Bank, path: str, items: str, after: str = "0") -> tuple[list[Any], str]:
    """All that a gateway's events or inbox have after a cursor, and the cursor at their end."""
    read: list[Any] = []
    while (page := bank.ask(f"{path}?after={after}"))[items]:
        read, after = read + page[items], page["next"]
    return read, page["next"]


@dataclass
class Deal:
    """A payment of a euro in ISO 20022, and a hold of a euro in JSON, of which half is returned."""

    payer: Bank
    payee: Bank

    def __post_init__(self) -> None:
        self.uetr, self.now = str(uuid.uuid4()), datetime.now(UTC).isoformat(timespec="seconds")
        self.hold = self.place()

    def message(self, form: str) -> str:
        return form.format(now=self.now, uetr=self.uetr, payer=bic_of(self.payer), payee=bic_of(self.payee))

    def send(self, bank: Bank, form: str, *statuses: str) -> None:
        answers = []

        def is_decided() -> bool:
            answers.append(bank.text(MESSAGES, self.message(form)))
            return ">PDNG<" not in answers[-1]

        until("a message has a status", is_decided)
        expect(any(f">{status}<" in answers[-1] for status in statuses), f"a message got {answers[-1]}")

    def place(self) -> str:
        self.send(self.payer, PAYMENT, "ACSP", "ACSC")
        order = {"from": str(settlement_account(self.payer)), "to": bic_of(self.payee), "seconds": 3000}
        order |= {"amount": "1.00", "currency": "EUR", "details": f"Rent {self.uetr}"}
        return str(self.payer.ask("/v1/holds", order, f"hold-{self.uetr}")["hold"])

    def finish(self) -> None:
        """It can be repeated, and then moves nothing."""
        expect(self.place() == self.hold, "a hold was placed twice")

        def is_delivered() -> bool:
            inbox = read_on(self.payee, MESSAGES, "messages")[0]
            return any(each["uetr"] == self.uetr and "A. Payer" in each.get("document", "") for each in inbox)

        until("the payee has the payment", is_delivered)
        self.send(self.payee, ACCEPTANCE, "ACSC")
        accepted = self.payee.ask(f"/v1/holds/{self.hold}/accept", {}, f"accept-{self.uetr}")
        events = self.payee.ask(f"/v1/search?reference={accepted['reference']}")["events"]
        expect(any(it.get("details") == f"Rent {self.uetr}" for it in events), f"no details in {events}")
        half = {"amount": "0.50", "currency": "EUR"}
        self.payee.ask(f"/v1/payments/{accepted['id']}/return", half, f"return-{self.uetr}")
