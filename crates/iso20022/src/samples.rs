//! Made-up messages, for tests and benchmarks. They are plain text, so that they share no code with what reads them.

fn document(name: &str, root: &str, content: &str) -> String {
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{name}"><{root}>{content}</{root}></Document>"#
    )
}

fn header(id: &str, rest: &str) -> String {
    format!("<GrpHdr><MsgId>{id}</MsgId><CreDtTm>2027-01-08T09:30:00Z</CreDtTm>{rest}</GrpHdr>")
}

fn settled(count: usize) -> String {
    format!("<NbOfTxs>{count}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>")
}

/// An element that names a bank.
pub fn agent(name: &str, bic: &str) -> String {
    format!("<{name}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{name}>")
}

/// A UETR for each number.
pub fn uetr(number: u64) -> String {
    format!("{:08x}-0000-4000-8000-{:012x}", (number as u32).wrapping_mul(0x9e37_79b9), number >> 32)
}

/// One transaction of a pacs.008, in euros, with what a retail payment usually has.
pub fn transfer(uetr: &str, amount: &str, from: &str, to: &str) -> String {
    let (debtor_agent, creditor_agent) = (agent("DbtrAgt", from), agent("CdtrAgt", to));
    format!(
        r#"<CdtTrfTxInf>
  <PmtId><EndToEndId>E2E-{id}</EndToEndId><TxId>TX-{id}</TxId><UETR>{uetr}</UETR></PmtId>
  <PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>
  <IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt>
  <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>
  <Dbtr><Nm>Müller &amp; Söhne</Nm><PstlAdr><StrtNm>Hafenstraße</StrtNm><BldgNb>12</BldgNb><PstCd>20359</PstCd>
    <TwnNm>Hamburg</TwnNm><Ctry>DE</Ctry></PstlAdr></Dbtr>
  <DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
  {debtor_agent}{creditor_agent}
  <Cdtr><Nm>Anne Payée</Nm><PstlAdr><StrtNm>Rue du Port</StrtNm><BldgNb>7</BldgNb><PstCd>44000</PstCd>
    <TwnNm>Nantes</TwnNm><Ctry>FR</Ctry></PstlAdr></Cdtr>
  <CdtrAcct><Id><IBAN>FR1420041010050500013M02606</IBAN></Id></CdtrAcct>
  <RmtInf><Ustrd>Invoice {id} &lt;b&gt;</Ustrd></RmtInf>
</CdtTrfTxInf>"#,
        id = &uetr[..8]
    )
}

/// A pacs.008 with these [`transfer`]s.
pub fn pacs008(id: &str, transfers: &[String]) -> String {
    document(
        "pacs.008.001.08",
        "FIToFICstmrCdtTrf",
        &(header(id, &settled(transfers.len())) + &transfers.concat()),
    )
}

/// A pacs.009, in euros.
pub fn pacs009(uetr: &str, amount: &str, from: &str, to: &str) -> String {
    let (header, debtor, creditor) = (header("FI-1", &settled(1)), agent("Dbtr", from), agent("Cdtr", to));
    let content = format!(
        r#"{header}<CdtTrfTxInf><PmtId><EndToEndId>FUNDING</EndToEndId><UETR>{uetr}</UETR></PmtId>
        <IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt>{debtor}{creditor}</CdtTrfTxInf>"#
    );
    document("pacs.009.001.08", "FICdtTrf", &content)
}

/// A pacs.002 that accepts these payments, or rejects them for a reason.
pub fn pacs002(uetrs: &[impl AsRef<str>], rejection: Option<&str>) -> String {
    let verdict = rejection.map_or("<TxSts>ACCP</TxSts>".into(), |code| {
        format!(
            "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>{code}</Cd></Rsn><AddtlInf>Ask us</AddtlInf></StsRsnInf>"
        )
    });
    let mut content = header("STS-1", "");
    for uetr in uetrs {
        content += &format!("<TxInfAndSts><OrgnlUETR>{}</OrgnlUETR>{verdict}</TxInfAndSts>", uetr.as_ref());
    }
    document("pacs.002.001.10", "FIToFIPmtStsRpt", &content)
}

/// A pacs.028.
pub fn pacs028(uetr: &str) -> String {
    let content = format!("{}<TxInf><OrgnlUETR>{uetr}</OrgnlUETR></TxInf>", header("ASK-1", ""));
    document("pacs.028.001.03", "FIToFIPmtStsReq", &content)
}

/// A pacs.004, in euros.
pub fn pacs004(id: &str, uetr: &str, amount: &str) -> String {
    let content = format!(
        r#"{}<TxInf><RtrId>{id}</RtrId><OrgnlUETR>{uetr}</OrgnlUETR>
        <RtrdIntrBkSttlmAmt Ccy="EUR">{amount}</RtrdIntrBkSttlmAmt>
        <RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf></TxInf>"#,
        header("RTR-1", &settled(1))
    );
    document("pacs.004.001.10", "PmtRtr", &content)
}

fn assignment(from: &str, to: &str) -> String {
    let (from, to) = (agent("Agt", from), agent("Agt", to));
    format!(
        "<Assgnmt><Id>CASE-1</Id><Assgnr>{from}</Assgnr><Assgne>{to}</Assgne>
        <CreDtTm>2027-01-08T09:30:00Z</CreDtTm></Assgnmt>"
    )
}

/// A camt.056.
pub fn camt056(uetr: &str, from: &str, to: &str) -> String {
    let content = format!(
        "{}<Undrlyg><TxInf><CxlId>CXL-1</CxlId><OrgnlUETR>{uetr}</OrgnlUETR>
        <CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf></TxInf></Undrlyg>",
        assignment(from, to)
    );
    document("camt.056.001.08", "FIToFIPmtCxlReq", &content)
}

/// A camt.029 that turns a recall down.
pub fn camt029(uetr: &str, from: &str, to: &str) -> String {
    let content = format!(
        "{}<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts><OrgnlUETR>{uetr}</OrgnlUETR>
        <CxlStsRsnInf><Rsn><Cd>CUST</Cd></Rsn></CxlStsRsnInf></TxInfAndSts></CxlDtls>",
        assignment(from, to)
    );
    document("camt.029.001.09", "RsltnOfInvstgtn", &content)
}
