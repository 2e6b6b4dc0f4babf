//! The last certified state of a log that cannot go on, from which its members found a new network.

use epochal_ledger::Ledger;
use epochal_protocol::{NetworkId, Position};

use crate::{Error, Report, SignedReport, Survivor};

/// A survivor's ledger, at the last root that the reports certify and lead to.
///
/// With too few witnesses, nothing shows that the keys behind a certificate had not retired. So whoever gives another
/// node's report takes that node's word for the entries after `own_position`.
pub struct Export {
    /// The network whose log this is.
    pub network: NetworkId,
    /// The ledger. Each page that it reads is checked against the certified state root.
    pub ledger: Ledger,
    /// How far the survivor's own ledger went.
    pub own_position: Position,
    /// The furthest position that any report claims to be committed. Nothing has checked that claim.
    pub claimed_position: Position,
    /// Whether a blocking set of witnesses shows that the log ends with this ledger.
    pub is_whole_log: bool,
    /// How many closes the survivor knows of beyond this ledger. With any, the keys that certified it have retired. With two or
    /// more, nothing shows even that those were a committee's keys.
    pub closes_behind: u64,
}

impl Export {
    /// Follows these reports, of which the survivor's own must be one, so that it has stopped voting. It writes nothing.
    pub fn work_out(survivor: Survivor, reports: &[SignedReport]) -> Result<Self, Error> {
        let (mut log, reports, own) = survivor.open(reports)?;
        let own_position = log.ledger.tip().ledger_head.position;
        log.extend_to_last_certificate(&reports, own)?;
        let claimed_position = reports.iter().copied().map(furthest_claim).max().unwrap_or(own_position);
        let is_whole_log =
            claimed_position <= log.ledger.tip().ledger_head.position && log.is_whole_log(&reports, own)?;
        let network = log.seating.network;
        let closes_behind = own.checkpoint.checkpoint.epoch().0.saturating_sub(log.seating.epoch().0);
        Ok(Self { network, ledger: log.ledger, own_position, claimed_position, is_whole_log, closes_behind })
    }
}

fn furthest_claim(report: &Report) -> Position {
    let qcs = report.certificates.iter().chain(report.blocks.iter().map(|block| &block.header().justify));
    let commits = qcs.filter_map(|qc| Some(qc.vote_data.commits?.ledger_head));
    let heads = commits.chain([report.checkpoint.checkpoint.ledger_head]);
    heads.map(|head| head.position).fold(report.position, Position::max)
}
