//! What a payee's bank said in its pacs.002, and the report that carries it to the payer's.

use crate::kind::Kind;
use crate::status::{Posting, State, Status, report};
use crate::transaction::Transaction;
use crate::values::Stamp;

/// The elements of a status that its payer's bank gets beside the reasons.
const CARRIED: [&str; 2] = ["ChrgsInf", "AcctSvcrRef"];

impl Transaction {
    /// The code of a status.
    pub fn status_code(&self) -> &str {
        self.text("TxSts").unwrap_or_default()
    }

    /// What a status says that its bank did with the money.
    pub fn posting(&self) -> Option<Posting> {
        let all = [Posting::Credited, Posting::Changed, Posting::Unposted, Posting::Blocked];
        all.into_iter().find(|&posting| State::Reported(posting).code() == self.status_code())
    }

    /// Whether a status says more than the ledger shows by itself, so that the other bank needs its words.
    pub fn says_more(&self) -> bool {
        self.posting().is_some() || CARRIED.iter().chain(&["StsRsnInf"]).any(|name| self.text(name).is_some())
    }
}

/// A pacs.002 with one status, and with all else that is carried of the answer which brought it about.
pub fn answer_report(stamp: &Stamp, status: &Status, answer: Option<&Transaction>) -> String {
    let mut element = status.element();
    for (answer, name) in answer.into_iter().flat_map(|answer| CARRIED.map(|name| (answer, name))) {
        Kind::Status.layout().shape.fill(&mut element, answer.body.all(name).cloned());
    }
    report(stamp, [element])
}
