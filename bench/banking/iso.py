"""Writes the ISO 20022 messages that a bank sends, and reads those that it gets."""

import datetime
import uuid
from decimal import Decimal
from xml.etree import ElementTree
from xml.sax.saxutils import escape

from banking.network import BICS

DECLARATION = '<?xml version="1.0" encoding="UTF-8"?>'
PARIS = datetime.timezone(datetime.timedelta(hours=1))


def time_in(seconds: float) -> str:
    return (datetime.datetime.now(PARIS) + datetime.timedelta(seconds=seconds)).isoformat()


def created() -> str:
    return tag("CreDtTm", time_in(0))


def major(cents: int) -> str:
    return f"{Decimal(cents) / 100:.2f}"


def minor(amount: str) -> int:
    cents, fraction = divmod(Decimal(amount) * 100, 1)
    assert not fraction, amount
    return int(cents)


def find_all(xml: str, name: str) -> list[ElementTree.Element]:
    return ElementTree.fromstring(xml).findall(".//{*}" + name)


def text(element: ElementTree.Element, name: str) -> str:
    return element.findtext(".//{*}" + name, "")


def document(version: str, root: str, body: str) -> str:
    namespace = f"urn:iso:std:iso:20022:tech:xsd:{version}"
    return f'{DECLARATION}\r\n<Document xmlns="{namespace}">{tag(root, body)}</Document>'


def tag(name: str, body: object) -> str:
    return f"<{name}>{body}</{name}>"


def money(name: str, cents: int) -> str:
    return f'<{name} Ccy="EUR">{major(cents)}</{name}>'


def agent(name: str, bank: int) -> str:
    return tag(name, tag("FinInstnId", tag("BICFI", BICS[bank])))


def header(transactions: int = 0) -> str:
    settlement = tag("NbOfTxs", transactions) + tag("SttlmInf", tag("SttlmMtd", "CLRG"))
    return tag("GrpHdr", tag("MsgId", uuid.uuid4().hex) + created() + (settlement if transactions else ""))


def assignment(sender: int, receiver: int) -> str:
    parties = tag("Assgnr", agent("Agt", sender)) + tag("Assgne", agent("Agt", receiver))
    return tag("Assgnmt", tag("Id", uuid.uuid4().hex) + parties + created())


def transfer(uetr: str, cents: int, rest: str) -> str:
    names = tag("PmtId", tag("EndToEndId", uetr[:8]) + tag("UETR", uetr))
    return tag("CdtTrfTxInf", names + money("IntrBkSttlmAmt", cents) + rest)


def pacs008(payer: int, payee: int, amounts: dict[str, int], name: str) -> str:
    parties = tag("ChrgBr", "SLEV") + tag("Dbtr", tag("Nm", escape(name))) + agent("DbtrAgt", payer)
    parties += agent("CdtrAgt", payee) + tag("Cdtr", tag("Nm", "B. Payee"))
    body = "\r\n".join(transfer(uetr, cents, parties) for uetr, cents in amounts.items())
    return document("pacs.008.001.08", "FIToFICstmrCdtTrf", header(len(amounts)) + body)


def pacs009(payer: int, payee: int, amounts: dict[str, int]) -> str:
    parties = agent("Dbtr", payer) + agent("Cdtr", payee)
    body = "".join(transfer(uetr, cents, parties) for uetr, cents in amounts.items())
    return document("pacs.009.001.08", "FICdtTrf", header(len(amounts)) + body)


def pacs002(uetr: str, verdict: str) -> str:
    reason = tag("StsRsnInf", tag("Rsn", tag("Cd", "AC04")))
    status = tag("TxSts", "ACCP") if verdict == "accept" else tag("TxSts", "RJCT") + reason
    body = header() + tag("TxInfAndSts", tag("OrgnlUETR", uetr) + status)
    return document("pacs.002.001.10", "FIToFIPmtStsRpt", body)


def pacs004(uetr: str, name: str, cents: int) -> str:
    body = tag("RtrId", name) + tag("OrgnlUETR", uetr) + money("RtrdIntrBkSttlmAmt", cents)
    body += tag("RtrRsnInf", tag("Rsn", tag("Cd", "FOCR")))
    return document("pacs.004.001.10", "PmtRtr", header(1) + tag("TxInf", body))


def pacs028(uetr: str) -> str:
    return document("pacs.028.001.03", "FIToFIPmtStsReq", header() + tag("TxInf", tag("OrgnlUETR", uetr)))


def camt056(uetr: str, payer: int, payee: int) -> str:
    names = tag("CxlId", uetr[:8]) + tag("OrgnlUETR", uetr)
    recall = tag("TxInf", names + tag("CxlRsnInf", tag("Rsn", tag("Cd", "DUPL"))))
    return document("camt.056.001.08", "FIToFIPmtCxlReq", assignment(payer, payee) + tag("Undrlyg", recall))


def camt029(uetr: str, payer: int, payee: int) -> str:
    names = tag("CxlStsId", uetr[:8]) + tag("OrgnlUETR", uetr)
    answer = tag("CxlDtls", tag("TxInfAndSts", names + tag("TxCxlSts", "RJCR")))
    body = assignment(payee, payer) + tag("Sts", tag("Conf", "RJCR")) + answer
    return document("camt.029.001.09", "RsltnOfInvstgtn", body)
