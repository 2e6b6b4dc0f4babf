//! Chooses the blocks of one epoch that a recovery keeps.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{Block, BlockId, BlockRef, Committee, Height, LedgerHead, Time};

use crate::{Error, Report};

/// The blocks from above `committed` up to the highest QC of this committee's in the reports, oldest first.
pub fn highest<'a>(
    reports: &[&'a Report],
    committee: &Committee,
    committed: BlockRef,
) -> Result<Vec<&'a Block>, Error> {
    let blocks = reports.iter().flat_map(|report| &report.blocks);
    let blocks: BTreeMap<_, _> = blocks.map(|block| (block.header().id(), block)).collect();
    let mut qcs = Vec::new();
    for report in reports {
        let justifies = report.blocks.iter().map(|block| &block.header().justify);
        // A node does not check the signatures on a justify if it knows the same QC, so it answers for none of those.
        qcs.extend(report.certificates.iter().map(|qc| (Some(report.node_key), qc)));
        qcs.extend(justifies.map(|qc| (None, qc)));
    }
    qcs.retain(|(_, qc)| qc.vote_data.epoch == committee.epoch());
    qcs.sort_by_key(|(_, qc)| Reverse(qc.rank()));

    for (reporter, qc) in qcs {
        let qc = match (qc.clone().verify(committee), reporter) {
            (Ok(qc), _) => qc,
            (Err(flaw), Some(reporter)) => return Err(Error::FalseReport(reporter, flaw)),
            (Err(_), None) => continue,
        };
        let missing = |height| Error::MissingBlock(committee.epoch(), height);
        return path(&blocks, committed, qc.vote_data.block).map_err(missing)?.ok_or(Error::Ahead);
    }
    Ok(Vec::new())
}

/// Every longest branch of reported blocks from above `committed` whose times rise from `after` to at most that of `until`.
pub fn all<'a>(
    reports: &[&'a Report],
    committed: BlockRef,
    after: Time,
    until: LedgerHead,
) -> Vec<Vec<&'a Block>> {
    let mut reported = Vec::from_iter(reports.iter().flat_map(|report| &report.blocks));
    reported.retain(|block| block.header().epoch == until.epoch && block.header().time <= until.time);
    reported.sort_by_key(|block| block.header().height);
    let mut linked = BTreeMap::from([(committed.id, (committed.height, after))]);
    let mut blocks = BTreeMap::new();
    for block in reported {
        let header = block.header();
        let follows = |&(height, time): &(Height, Time)| {
            header.height.0.checked_sub(1) == Some(height.0) && header.time > time
        };
        if linked.get(&header.parent).is_some_and(follows) {
            linked.insert(header.id(), (header.height, header.time));
            blocks.insert(header.id(), block);
        }
    }
    let parents = BTreeSet::from_iter(blocks.values().map(|block| block.header().parent));
    let tops = blocks.iter().filter(|(id, _)| !parents.contains(id));
    tops.filter_map(|(_, top)| path(&blocks, committed, top.header().reference()).ok()?).collect()
}

/// The blocks from above `base` up to `top`, or `None` if `top` does not extend `base`. Fails with the height of a block
/// that is missing. Each block is found by the hash that its child names, so none needs its signature checked.
fn path<'a>(
    blocks: &BTreeMap<BlockId, &'a Block>,
    base: BlockRef,
    top: BlockRef,
) -> Result<Option<Vec<&'a Block>>, Height> {
    let (mut path, mut at) = (Vec::new(), top);
    while at.height > base.height {
        let block = *blocks.get(&at.id).ok_or(at.height)?;
        path.push(block);
        at = BlockRef { height: Height(at.height.0 - 1), id: block.header().parent };
    }
    path.reverse();
    Ok((at == base).then_some(path))
}

#[cfg(test)]
pub(crate) mod tests {
    use epochal_protocol::{
        BlsSignature, Certifiable, Checkpoint, Epoch, Hash, Header, LedgerHead, MemberId, NetworkId, Payload,
        Position, Proposal, PublicKey, Qc, QuorumSignature, Seat, SeatIndex, SignatureAggregator, Stake,
        Time, View, VoteData, VotingSecret,
    };

    use super::*;

    fn secret() -> VotingSecret {
        VotingSecret::from_seed(&[1; 64])
    }

    /// It seats a committee of one.
    pub fn genesis() -> Checkpoint {
        let (voting_key, node_key) = (secret().public(), PublicKey::ZERO);
        let seat =
            Seat { member: MemberId(0), stake: Stake(1), voting_key, node_key, address: String::new() };
        let [log_root, state_root, effects_hash, previous] = [Hash::ZERO; 4];
        let (epoch, position, time) = (Epoch(0), Position(0), Time(0));
        let ledger_head = LedgerHead { epoch, position, time, log_root, state_root, effects_hash };
        let network = NetworkId::ZERO;
        Checkpoint { network, ledger_head, next: vec![seat], next_version: 1, trusting_seconds: 1, previous }
    }

    /// The report of a node that holds a branch of so many certified blocks, all of one view.
    pub fn report_of_branch(view: u64, length: u64) -> Report {
        let committee = genesis().next_committee().unwrap();
        let (epoch, view) = (committee.epoch(), View(view));
        let (mut justify, mut blocks) = (Qc::root(&committee).into_inner(), Vec::new());
        for height in 1..=length {
            let payload = Payload::default();
            let header = Header {
                epoch,
                view,
                height: Height(height),
                parent: justify.vote_data.block.id,
                time: Time(height),
                last: false,
                confirm: false,
                justify,
                payload_hash: payload.hash(),
                payload_len: 0,
                coding: None,
            };
            let vote_data = VoteData { epoch, view, block: header.reference(), last: false, commits: None };
            let share = secret().share(&vote_data.message(&committee));
            let qc = SignatureAggregator::new(vote_data).add(
                &committee,
                SeatIndex(0),
                &share,
                &mut BTreeSet::new(),
            );
            justify = qc.unwrap().into_inner();
            blocks.push(Block { proposal: Proposal::sign(NetworkId::ZERO, header, &secret()), payload });
        }
        Report {
            node_key: PublicKey::ZERO,
            time: Time(0),
            checkpoint: genesis().certified_by(QuorumSignature::NONE),
            position: Position(0),
            certificates: vec![justify],
            blocks,
            entries: Vec::new(),
            earlier: Vec::new(),
            erased: Vec::new(),
            offer: secret().public(),
            possession: BlsSignature::ZERO,
        }
    }

    fn kept(reports: &[&Report], committed: BlockRef) -> Result<Vec<Block>, Error> {
        let branch = highest(reports, &genesis().next_committee().unwrap(), committed)?;
        Ok(branch.into_iter().cloned().collect())
    }

    #[test]
    fn a_later_view_wins_over_a_longer_branch_that_it_abandoned() {
        let (abandoned, later) = (report_of_branch(1, 3), report_of_branch(2, 1));
        for reports in [[&abandoned, &later], [&later, &abandoned]] {
            assert_eq!(kept(&reports, genesis().root()).unwrap(), later.blocks);
        }
    }

    #[test]
    fn the_blocks_may_come_from_another_report_than_the_qc() {
        let whole = report_of_branch(1, 3);
        let qc_alone = Report { blocks: Vec::new(), ..whole.clone() };
        let blocks_alone = Report { certificates: Vec::new(), ..whole.clone() };
        assert_eq!(kept(&[&qc_alone, &blocks_alone], genesis().root()).unwrap(), whole.blocks);
    }

    #[test]
    fn a_justify_whose_signatures_a_leader_spoiled_is_not_held_against_the_reporter() {
        let (mut holder, certifier) = (report_of_branch(1, 2), report_of_branch(1, 1));
        let mut header = holder.blocks[1].header().clone();
        header.justify.quorum = QuorumSignature::NONE;
        holder.blocks[1].proposal = Proposal::sign(NetworkId::ZERO, header, &secret());
        holder.certificates.clear();
        assert_eq!(kept(&[&holder, &certifier], genesis().root()).unwrap(), certifier.blocks);
    }

    #[test]
    fn a_certified_block_that_no_report_holds_stops_the_plan() {
        let mut report = report_of_branch(1, 4);
        report.blocks.truncate(3);
        report.certificates.extend(report_of_branch(1, 3).certificates);
        let refused = kept(&[&report], genesis().root());
        assert!(matches!(refused, Err(Error::MissingBlock(_, Height(4)))));
    }

    #[test]
    fn a_branch_that_leaves_out_our_own_commit_is_refused() {
        let (ours, theirs) = (report_of_branch(1, 1), report_of_branch(2, 2));
        let committed = ours.blocks[0].header().reference();
        assert!(matches!(kept(&[&theirs], committed), Err(Error::Ahead)));
    }
}
