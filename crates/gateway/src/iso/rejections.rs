//! Keeps a rejection final when the ledger has no record of it.
//!
//! A bank that gets `RJCT` pays in another way. A duplicate that comes later must then move no money, even if the cause has gone.

use epochal_iso20022::{Flaw, Transaction};
use epochal_protocol::{AccountId, codec};

use crate::iso::desk::{Desk, Stop};
use crate::store::records::Records;

/// Where a transaction names the message of the payment that it is about.
pub const ORIGINAL_MESSAGE: &str = "OrgnlGrpInf/OrgnlMsgId";

/// One caller's payment or return. A correction of its amount, its currency or the bank that it is for makes another.
pub struct Attempt {
    rejections: Records,
    key: Vec<u8>,
}

impl Attempt {
    pub fn new(desk: &Desk, message: &Transaction, account: Option<AccountId>) -> Self {
        let texts = ["RtrId", "IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt", ORIGINAL_MESSAGE]
            .map(|path| message.text(path));
        let payee = message.next_agent().ok().map(|(bic, _)| bic.to_string());
        let key = (desk.caller.name(), message.uetr().reference(), account, texts, message.currency(), payee);
        Self { rejections: desk.gateway.records("rejections"), key: codec::encode(&key) }
    }

    /// Fails if it was rejected before.
    pub async fn check(&self) -> Result<(), Stop> {
        let Some(why) = self.rejections.get(&self.key).await? else { return Ok(()) };
        let why = String::from_utf8_lossy(&why);
        Err(Flaw::new("", format_args!("it was rejected before, and stays so: {why}")).coded("NARR").into())
    }

    /// Passes a result on, once any rejection in it is stored.
    pub async fn record<T>(&self, result: Result<T, Stop>) -> Result<T, Stop> {
        let Err(Stop::Flaw(flaw) | Stop::Ambiguous(flaw)) = result else { return result };
        self.rejections.swap(&self.key, None, Some(format!("{} {flaw}", flaw.code).into())).await?;
        Err(flaw.into())
    }
}
