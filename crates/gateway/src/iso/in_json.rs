//! A hold that is given in JSON, and carries a payment in its details. The other bank takes it for a payment like any other.
//!
//! Its request has the tag of its caller's key, and a request has only one. So it first ends the key of its UETR, in a request of its
//! own. The ledger then lets only one of the two interfaces pay under that UETR, whichever gateways are called and whenever.

use epochal_iso20022::Message;

use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::iso::rejections::{TAKEN_IN_JSON, payment_key};
use crate::ledger::TIMEOUT;
use crate::order::{Ending, Kind, State};
use crate::signed::Terms;

/// Keeps ISO 20022 from paying under the UETR of such a hold, and fails if it has come first. Any other order passes at no cost.
pub async fn take_uetr(
    gateway: &Gateway,
    caller: &Caller,
    terms: Terms,
    details: &[u8],
) -> Result<(), Error> {
    let Terms { kind: Kind::Hold, transfer, .. } = terms else { return Ok(()) };
    let Some(Ok(message)) = Message::unpack(details) else { return Ok(()) };
    let uetr = message.uetr();
    if !message.kind().is_payment()
        || uetr.reference() != transfer.reference
        || !gateway.keeps(transfer.from).await?
        || gateway.keeps(transfer.to).await?
    {
        return Ok(());
    }
    match gateway.end(caller, &payment_key(uetr), TAKEN_IN_JSON, TIMEOUT).await? {
        Ending::Ended(TAKEN_IN_JSON) => Ok(()),
        Ending::Ordered(order) if order.state == State::Pending => {
            Err(Error::Unavailable(format!("a payment with the UETR {uetr} is being sent in ISO 20022")))
        }
        _ => Err(Error::Invalid(format!(
            "details: a payment with the UETR {uetr} was sent in ISO 20022, so ask about that with a pacs.028, or use a new UETR"
        ))),
    }
}
