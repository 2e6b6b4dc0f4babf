//! The ways in which a promise can be broken.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// How many cases of each kind are described. One bug can break millions of records.
const EXAMPLES: usize = 5;

/// A way in which a promise can be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A client holds a receipt, and the log has no such entry.
    LostTransfer,
    /// The entry is not at the position that a receipt names.
    ReorderedTransfer,
    /// The log has a transfer that its client never offered.
    InventedTransfer,
    /// One request has two entries.
    DoubleDebit,
    /// A receipt, the log and a serial replay do not agree on what came of a request.
    WrongOutcome,
    /// The balances read back after the run do not add up to what the replay leaves in those accounts.
    MoneyNotConserved,
    /// A validator or a checkpoint has another log.
    Fork,
    /// A position is skipped or repeated.
    BrokenLog,
    /// A committee is not the one that the log and the checkpoint before it call for.
    WrongCommittee,
    /// A read is older than a position that its client had seen.
    StaleRead,
    /// A read's balance or epoch is not that of its position.
    WrongRead,
    /// A quorum was up and transfers were waiting, yet nothing committed.
    Stall,
    /// A transfer got neither a receipt nor a request to retry.
    SilentDrop,
    /// A validator stopped although nobody stopped it.
    Crash,
}

impl Kind {
    /// The number of the promise that it breaks, from 1 to 5.
    pub fn promise(self) -> u8 {
        use Kind::*;
        match self {
            LostTransfer | ReorderedTransfer | InventedTransfer | DoubleDebit | WrongOutcome
            | MoneyNotConserved => 1,
            Fork | BrokenLog => 2,
            WrongCommittee => 3,
            StaleRead | WrongRead => 4,
            Stall | SilentDrop | Crash => 5,
        }
    }
}

/// All the cases of one kind in a run.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// What went wrong.
    pub kind: Kind,
    /// The number of the promise that it breaks.
    pub promise: u8,
    /// How many cases there were.
    pub count: u64,
    /// Descriptions of the first few.
    pub examples: Vec<String>,
}

#[derive(Default)]
pub(crate) struct Findings(BTreeMap<Kind, Violation>);

impl Findings {
    pub fn add(&mut self, kind: Kind, case: fmt::Arguments) {
        let violation = self.of(kind);
        violation.count += 1;
        if violation.examples.len() < EXAMPLES {
            violation.examples.push(case.to_string());
        }
    }

    pub fn merge(all: impl IntoIterator<Item = Self>) -> Vec<Violation> {
        let mut merged = Self::default();
        for found in all.into_iter().flat_map(|findings| findings.0.into_values()) {
            let violation = merged.of(found.kind);
            violation.count += found.count;
            violation.examples.extend(found.examples);
        }
        merged.0.into_values().collect()
    }

    fn of(&mut self, kind: Kind) -> &mut Violation {
        self.0.entry(kind).or_insert(Violation {
            kind,
            promise: kind.promise(),
            count: 0,
            examples: Vec::new(),
        })
    }
}

/// `found!(findings, Kind, "format", ..)` records one case.
macro_rules! found {
    ($findings:expr, $kind:ident, $($case:tt)*) => {
        $findings.add($crate::Kind::$kind, format_args!($($case)*))
    };
}
pub(crate) use found;
