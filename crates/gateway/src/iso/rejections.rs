//! The one key of each payment and each return, and the rejections that end such a key.
//!
//! A bank that gets `RJCT` pays in another way. A duplicate that comes later must then move no money, even if the cause has gone.
//! So a key has either an order or a rejection, and the log holds both. Of a rejection it holds only the reason's code.

use std::collections::HashMap;

use epochal_iso20022::{Flaw, Uetr};
use epochal_protocol::{AccountId, Currency, Reference, codec};

use crate::error::Error;
use crate::gateway::SHARED;
use crate::store::records::Records;

/// The log has each code as its index here, so add new ones at the end.
const CODES: [&str; 13] =
    ["NARR", "FF01", "AG01", "RC01", "CNOR", "NOOR", "AM01", "AM03", "AM05", "AM09", "AM12", "DT01", "AG03"];
/// The number with which a hold that is given in JSON ends the key of the payment that it carries. It is no rejection.
pub const TAKEN_IN_JSON: u8 = 200;
const PAGE: usize = 10_000;
/// The records in which release 02233261 kept its rejections.
pub const SPACE: &str = "rejections";

pub fn payment_key(uetr: Uetr) -> String {
    format!("{SHARED}iso20022/pay/{uetr}")
}

pub fn return_key(uetr: Uetr, id: Option<&str>) -> String {
    format!("{SHARED}iso20022/return/{uetr}/{}", id.unwrap_or_default())
}

/// The key under which one caller's rejection is kept, if that does not end the shared one.
pub fn callers_own(key: &str) -> &str {
    key.trim_start_matches(SHARED)
}

/// The number with which a flaw ends a key.
pub fn number_of(code: &str) -> u8 {
    CODES.iter().position(|known| *known == code).unwrap_or(0) as u8
}

/// The flaw of any transaction whose key was ended with this number.
pub fn rejected_before(number: u8) -> Flaw {
    let code = CODES.get(usize::from(number)).unwrap_or(&CODES[0]);
    Flaw::new("", "it was rejected before, and stays so; a new attempt takes a new UETR or RtrId").coded(code)
}

/// The caller, the UETR, the account, four texts, the currency and the payee's BIC.
type StoredAttempt =
    (String, Reference, Option<AccountId>, [Option<String>; 4], Option<Currency>, Option<String>);

/// The number with which each rejection that release 02233261 kept in the store alone ends its key.
pub async fn read_all(records: Records) -> Result<HashMap<String, u8>, Error> {
    let (mut all, mut after) = (HashMap::new(), None);
    loop {
        let mut rows = records.list(&[], after.as_deref(), PAGE).await?;
        for (attempt, why) in &rows {
            all.extend(read_one(attempt, why)?);
        }
        let Some((last, _)) = rows.pop() else { return Ok(all) };
        after = Some(last);
    }
}

fn read_one(attempt: &[u8], why: &[u8]) -> Result<Option<(String, u8)>, Error> {
    let (_, reference, _, [return_id, _, returned, _], ..): StoredAttempt = codec::decode(attempt)?;
    let Some(uetr) = Uetr::of(reference) else { return Ok(None) };
    let key = if returned.is_some() { return_key(uetr, return_id.as_deref()) } else { payment_key(uetr) };
    Ok(Some((key, number_of(String::from_utf8_lossy(why).split(' ').next().unwrap_or_default()))))
}

#[test]
fn a_rejection_that_the_earlier_release_stored_ends_the_key_of_its_payment_or_return() {
    let reference = epochal_input::parse_reference(&epochal_iso20022::samples::uetr(1)).unwrap();
    let (uetr, euro) = (Uetr::of(reference).unwrap(), "EUR".parse::<Currency>().ok());
    let read = |texts: [Option<&str>; 4], why: &str| {
        let attempt =
            codec::encode(&("core", reference, None::<AccountId>, texts, euro, Some("BANKDEFFXXX")));
        let (key, number) = read_one(&attempt, why.as_bytes()).unwrap().unwrap();
        (key, rejected_before(number).code)
    };
    assert_eq!(read([None, Some("10.50"), None, None], "CNOR no bank"), (payment_key(uetr), "CNOR"));
    assert_eq!(
        read([Some("R"), None, Some("1"), None], "NOOR too early"),
        (return_key(uetr, Some("R")), "NOOR")
    );
}
