//! What a status, an enquiry, a return or a recall says of the transaction that it is about.

use crate::element::Element;
use crate::flaw::Flaw;
use crate::kind::Kind;
use crate::status::{Ids, customers_banks};
use crate::transaction::{Transaction, is_given};
use crate::values::Unit;

const NAME: &str = "OrgnlGrpInf/OrgnlMsgNmId";

/// Checks that a transaction is about a kind of message that it can be about. The path of a flaw leaves out its name.
pub fn check_subject(kind: Kind, body: &Element) -> Result<(), Flaw> {
    let Some(name) = body.text_at(NAME).filter(|name| is_given(name)) else { return Ok(()) };
    let advice = match (kind, Kind::named(name)) {
        (_, Some(Kind::CustomerTransfer | Kind::BankTransfer))
        | (Kind::Resolution, Some(Kind::Recall))
        | (Kind::Enquiry, Some(Kind::Return | Kind::Recall | Kind::Resolution)) => return Ok(()),
        (Kind::Status, Some(Kind::Recall)) => "answer a recall with a camt.029",
        (_, Some(Kind::Return)) => "a return is final, and needs no answer",
        _ => "name the payment's pacs.008 or pacs.009",
    };
    let problem = format!("a {} about a {name} is not carried out; {advice}", kind.family());
    Err(Flaw::new(NAME, problem).coded("NOOR"))
}

impl Transaction {
    /// The kind of the message that it is about, if it names one that is known here.
    pub fn about(&self) -> Option<Kind> {
        Kind::named(self.text(NAME)?)
    }

    /// Fails if it is about a kind of message that it cannot be about, such as a status about a recall.
    pub fn check_subject(&self) -> Result<(), Flaw> {
        check_subject(self.kind, &self.body).map_err(|flaw| flaw.within(&self.body.name))
    }

    /// The flaw of an element that names another payment than its UETR does.
    pub fn misnames(&self, path: &str) -> Flaw {
        self.flaw("NOOR", path, "it is not that of the payment with this UETR")
    }

    /// The path of each customer's bank that it names, and whether that is the payment's, if the payment names one.
    pub(crate) fn named_banks(&self, original: &Ids) -> impl Iterator<Item = (&'static str, Option<bool>)> {
        let named = self.body.get("OrgnlTxRef").map(customers_banks).unwrap_or_default();
        let pairs = named.into_iter().zip(&original.customers_banks);
        pairs.zip(["OrgnlTxRef/DbtrAgt", "OrgnlTxRef/CdtrAgt"]).filter_map(|((named, known), path)| {
            named.map(|named| (path, known.as_ref().map(|known| named.may_mean(known))))
        })
    }

    /// Checks the rest of its reference, beyond what [`Self::check_original`] does. Only its sender's gateway asks for this,
    /// since earlier releases did not, and what they delivered must stay so.
    pub fn check_reference(&self, original: &Ids, unit: Unit, amount: u64) -> Result<(), Flaw> {
        // In the answer to a recall, these may be the recall's.
        if self.about().is_none_or(Kind::is_payment) {
            if self.about().zip(original.message.as_ref()).is_some_and(|(named, (_, kind))| named != *kind) {
                return Err(self.misnames(NAME));
            }
            let instruction = self.given_id("OrgnlInstrId").zip(original.instruction.as_deref());
            if instruction.is_some_and(|(named, known)| named != known) {
                return Err(self.misnames("OrgnlInstrId"));
            }
        }
        if let Some((path, _)) = self.named_banks(original).find(|(_, is_same)| *is_same == Some(false)) {
            return Err(self.misnames(path));
        }
        match &self.envelope.control_sum {
            Some(sum) if unit.read(sum) != Ok(amount) => Err(self.misnames("OrgnlCtrlSum")),
            _ => Ok(()),
        }
    }
}
