//! Carries a survivor's ledger forward through what the reports prove. It writes nothing.

use epochal_ledger::{Execution, FreshKeys, Ledger};
use epochal_protocol::{
    BlockRef, Certifiable, CertifiedCheckpoint, Checkpoint, Commit, CommitProof, Committee, Content, Entry,
    Epoch, Hash, Invalid, LedgerHead, Position, PublicKey, Qc, QuorumSignature, Time,
};
use epochal_storage::{RecoveredState, Store};

use crate::proof::{self, HeldCommit, Runs};
use crate::report::read_checkpoint;
use crate::vouching::Endorsers;
use crate::{Error, Report, Tally, branch};

/// A survivor's ledger, as it is carried forward in memory.
pub struct Rebuilt {
    pub ledger: Ledger,
    /// The checkpoint that began the epoch at which the ledger was found.
    pub opening: CertifiedCheckpoint,
    /// The checkpoint that began the epoch that is being rebuilt.
    pub seating: Checkpoint,
    /// The last block of that epoch that is committed. A ledger that was found in the middle of a replay does not know it.
    committed: Option<BlockRef>,
    /// The head at which the ledger was found.
    found: LedgerHead,
    /// How far the ledger is known to be committed. What follows has only a QC.
    settled: Position,
    /// Whether a certificate has been seen for all of the ledger's head, at its finding or since. Until then its state is only
    /// the disk's word, and the disk may be a backup that somebody has edited.
    is_certified: bool,
    endorsers: Endorsers,
    pub executions: Vec<Execution>,
    pub checkpoints: Vec<CertifiedCheckpoint>,
}

/// What the reports show of a close that the ledger has reached.
enum Close {
    /// Its committee signed it, or it belongs to an earlier recovery that the survivor trusts.
    Proved,
    /// No report has its certificate.
    Unsigned,
}

impl Rebuilt {
    pub fn open(
        store: &Store,
        RecoveredState { ledger, commit_proof, .. }: RecoveredState,
        endorsers: Endorsers,
    ) -> Result<Self, Error> {
        let found = ledger.tip().ledger_head;
        let qc = match commit_proof {
            Some(CommitProof::Commit(qc)) => Some(qc),
            _ => None,
        };
        let block = qc.as_ref().and_then(|qc| qc.vote_data.commits).map(|commit| commit.block);
        let close = read_checkpoint(store, found.epoch)?;
        let (opening, committed) =
            match close.filter(|close| block.is_none() && close.checkpoint.ledger_head == found) {
                Some(close) => (close.clone(), Some(close.checkpoint.root())),
                None => {
                    let seated_by = Epoch(found.epoch.0.checked_sub(1).ok_or(Error::NoState)?);
                    (read_checkpoint(store, seated_by)?.ok_or(Error::NoState)?, block)
                }
            };
        let is_certified = match qc {
            Some(qc) => {
                let named = qc.vote_data.commits.map(|commit| roots(commit.ledger_head));
                let is_signed = Qc::clone(&qc).verify(&opening.checkpoint.next_committee()?).is_ok();
                (is_signed && named == Some(roots(found))).then_some(true).ok_or(Error::Uncertified)?
            }
            None => roots(opening.checkpoint.ledger_head) == roots(found),
        };
        Ok(Self {
            is_certified,
            ledger,
            seating: opening.checkpoint.clone(),
            opening,
            committed,
            found,
            settled: found.position,
            endorsers,
            executions: Vec::new(),
            checkpoints: Vec::new(),
        })
    }

    /// Executes all that may have been committed, epoch by epoch. Returns the committees that signed no checkpoint.
    pub fn extend(&mut self, reports: &[&Report], own: &Report) -> Result<Vec<Committee>, Error> {
        let mut unsigned = Vec::new();
        let (mut rival, mut unreached) = (None, None);
        loop {
            let committee = self.seating.next_committee()?;
            let close = self.reported_close(reports, own, &committee);
            // No honest witness has voted in an epoch that no report shows to have begun, so it has no QC.
            if close.is_none() && !unsigned.is_empty() {
                unsigned.push(committee);
                break;
            }
            let (contradicting, beyond) = self.catch_up_and_compare(reports, own, &committee)?;
            (rival, unreached) = (rival.or(contradicting), unreached.or(beyond));
            let is_closed = self.closing_checkpoint().is_some();
            let branch = if is_closed {
                Vec::new()
            } else {
                // A QC that is true in a rival history looks false in this one, and its reporter must not be blamed for that.
                branch::highest(reports, &committee, self.committed.ok_or(Error::InReplay)?)
                    .or_else(|error| self.check_no_rival(reports).and(Err(error)))?
            };
            for block in branch {
                let header = block.header();
                let execution = self.ledger.execute(header.epoch, header.time, block.payload.requests())?;
                // A closing block can be certified and then abandoned, and the signed close shows that it was.
                if is_close(&execution) && close.is_some_and(|(_, head)| head != execution.ledger_head) {
                    self.ledger.roll_back();
                    break;
                }
                self.keep(execution)?;
            }
            match self.enter_next_epoch(reports, own, &committee) {
                // It proves the checkpoints before it too.
                Some(Close::Proved) => unsigned.clear(),
                Some(Close::Unsigned) => unsigned.push(committee),
                None => {
                    unsigned.push(committee);
                    break;
                }
            }
        }

        self.check_no_rival(reports)?;
        if let Some(rival) = rival {
            return Err(rival.refusal());
        }
        // A branch that was abandoned or forged can be as long as a survivor's log, so its length proves nothing.
        let reached = self.ledger.tip().ledger_head.position;
        let is_further = |report: &&&Report| {
            report.position > if report.proves_position() { self.settled } else { reached }
        };
        if let Some(report) = reports.iter().find(is_further) {
            return Err(Error::Behind(report.node_key));
        }
        self.check_none_is_later(reports, own)?;
        match unreached {
            Some(held) => Err(Error::Behind(held.node)),
            None if !self.is_certified => Err(Error::InReplay),
            None => Ok(unsigned),
        }
    }

    /// Executes only what the reports prove to be committed, and fails unless the ledger then stands at a certified root.
    pub fn extend_to_last_certificate(&mut self, reports: &[&Report], own: &Report) -> Result<(), Error> {
        let (mut rival, mut certified) = (None, vec![self.seating.ledger_head]);
        loop {
            let committee = self.seating.next_committee()?;
            let commits = proof::commits(reports, &committee, self.settled);
            certified.extend(commits.iter().map(|held| held.commit.ledger_head));
            certified.extend(self.reported_close(reports, own, &committee).map(|(_, head)| head));
            rival = rival.or(self.catch_up_and_compare(reports, own, &committee)?.0);
            if self.closing_checkpoint().is_none() {
                certified.extend(self.reach_close_that_successors_prove(reports, &committee)?);
            }
            if self.enter_next_epoch(reports, own, &committee).is_none() {
                break;
            }
        }
        self.check_no_rival(reports)?;
        if let Some(rival) = rival {
            return Err(rival.refusal());
        }
        let tip = roots(self.ledger.tip().ledger_head);
        certified.into_iter().any(|head| roots(head) == tip).then_some(()).ok_or(Error::InReplay)
    }

    /// Executes the branch of the highest QC up to its close, if the committee that this seats has certified anything.
    /// That proves the close, although no report holds its own certificate. Otherwise the ledger stays as it was.
    fn reach_close_that_successors_prove(
        &mut self,
        reports: &[&Report],
        committee: &Committee,
    ) -> Result<Option<LedgerHead>, Error> {
        let branch = self.committed.and_then(|base| branch::highest(reports, committee, base).ok());
        let mut executions = Vec::new();
        for block in branch.unwrap_or_default() {
            if executions.last().is_some_and(is_close) {
                break;
            }
            executions.push(self.ledger.execute(
                committee.epoch(),
                block.header().time,
                block.payload.requests(),
            )?);
        }
        if executions.last().is_some_and(is_close)
            && let Some(close) = self.ledger.newest().checkpoint(self.seating.network, self.seating.digest())
            && let Ok(successors) = close.next_committee()
            && (signed_close(reports, &successors).is_some()
                || !proof::commits(reports, &successors, self.settled).is_empty())
        {
            executions.into_iter().try_for_each(|execution| self.keep(execution))?;
            self.settled = close.ledger_head.position;
            return Ok(Some(close.ledger_head));
        }
        executions.iter().for_each(|_| self.ledger.roll_back());
        Ok(None)
    }

    /// Counts the witnesses of a committee, by what this ledger knows of its members.
    pub fn tally(&self, committee: &Committee, reports: &[&Report]) -> Tally {
        let members = self.ledger.committed().members();
        let evicted = Vec::from_iter(members.iter().filter(|member| member.evicted).map(|member| member.id));
        let seats =
            Vec::from_iter(self.seating.next.iter().chain(committee.indices().map(|seat| &committee[seat])));
        let (vouched, unvouched) = self.endorsers.sort(&self.ledger, &seats, reports);
        Tally { unvouched, ..Tally::of(committee, &self.seating.next, &evicted, &vouched) }
    }

    /// Whether the reports show that no entry was ever committed after the ledger's last, or will be.
    pub fn is_whole_log(&mut self, reports: &[&Report], own: &Report) -> Result<bool, Error> {
        let committee = self.seating.next_committee()?;
        let is_witnessed = self.tally(&committee, reports).margin().is_some();
        let branch = self.committed.and_then(|base| branch::highest(reports, &committee, base).ok());
        let Some(branch) = branch.filter(|_| is_witnessed && self.check_none_is_later(reports, own).is_ok())
        else {
            return Ok(false);
        };
        for block in branch {
            let header = block.header();
            let execution = self.ledger.execute(header.epoch, header.time, block.payload.requests())?;
            // A block without entries changes nothing, so the next can be executed without it.
            self.ledger.roll_back();
            if !execution.entries.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Where the reports show this committee's epoch to end, and a node that shows it.
    fn reported_close(
        &self,
        reports: &[&Report],
        own: &Report,
        committee: &Committee,
    ) -> Option<(PublicKey, LedgerHead)> {
        let recovered = trusted_close(reports, own, &self.seating);
        recovered.map(|(node, held)| (node, held.ledger_head)).or_else(|| signed_close(reports, committee))
    }

    /// Catches up within this committee's epoch. Returns a reported commit that contradicts the ledger, and any that it lacks.
    fn catch_up_and_compare(
        &mut self,
        reports: &[&Report],
        own: &Report,
        committee: &Committee,
    ) -> Result<(Option<HeldCommit>, Option<HeldCommit>), Error> {
        let commits = proof::commits(reports, committee, self.settled);
        self.catch_up(reports, self.reported_close(reports, own, committee), &commits)?;
        let is_closed = self.closing_checkpoint().is_some();
        // A survivor that holds the close itself knows that whatever contradicts it is forged.
        if is_closed && signed_close(&[own], committee).is_some() {
            return Ok((None, None));
        }
        let mut left_out = commits.into_iter().filter(|held| !self.has_passed(held.commit.ledger_head));
        let is_rival = |held: &HeldCommit| is_closed || held.commit.ledger_head.position <= self.settled;
        Ok((left_out.clone().find(is_rival), left_out.next()))
    }

    /// Takes the checkpoint of this committee's close as the next seating, if the ledger has reached that close.
    fn enter_next_epoch(
        &mut self,
        reports: &[&Report],
        own: &Report,
        committee: &Committee,
    ) -> Option<Close> {
        let mut checkpoint = self.closing_checkpoint()?;
        let recovered = trusted_close(reports, own, &self.seating).map(|(_, held)| held);
        let recovered = recovered.filter(|held| held.ledger_head == checkpoint.ledger_head);
        checkpoint.previous = recovered.map_or(checkpoint.previous, |held| held.previous);
        let mut copies = held_checkpoints(reports).filter(|(_, copy)| copy.checkpoint == checkpoint);
        let signed = copies.find_map(|(_, copy)| Some(copy.clone().verify(committee).ok()?.into_inner()));
        let close = if signed.is_some() || recovered.is_some() { Close::Proved } else { Close::Unsigned };
        self.is_certified |= matches!(close, Close::Proved);
        self.checkpoints.push(signed.unwrap_or_else(|| checkpoint.certified_by(QuorumSignature::NONE)));
        (self.committed, self.seating) = (Some(checkpoint.root()), checkpoint);
        Some(close)
    }

    /// Fails if a report holds a checkpoint that the ledger has not reached. A node takes those up ahead of its log, whose end may
    /// have been lost with the committee that signed.
    fn check_none_is_later(&self, reports: &[&Report], own: &Report) -> Result<(), Error> {
        if let Some((node, held)) = unsigned_closes(reports, &self.seating).next()
            && trusted_close(reports, own, &self.seating).is_none()
        {
            return Err(Error::UnknownRecovery { node, digest: held.digest() });
        }
        let committee = self.seating.next_committee()?;
        if let Some((_, head)) = signed_close(reports, &committee) {
            return Err(match reports.iter().find(|report| report.position >= head.position) {
                Some(holder) => Error::Behind(holder.node_key),
                None => Error::UnreachableClose(head.epoch),
            });
        }
        match held_checkpoints(reports).find(|(_, held)| held.checkpoint.epoch() >= committee.epoch()) {
            Some((node, _)) => Err(Error::Behind(node)),
            None => Ok(()),
        }
    }

    /// Fails if a report holds another checkpoint from the one at which the rebuilding began, or two hold different ones for the next.
    /// The keys that signed for those epochs may have retired, so a signature does not tell which is true.
    fn check_no_rival(&self, reports: &[&Report]) -> Result<(), Error> {
        let committee = self.seating.next_committee()?;
        let held = || held_checkpoints(reports);
        let is_next = |held: &&CertifiedCheckpoint| {
            held.checkpoint.epoch() == committee.epoch() && (*held).clone().verify(&committee).is_ok()
        };
        let next = held().map(|(_, held)| held).find(is_next);
        for CertifiedCheckpoint { checkpoint: taken, .. } in
            [&self.opening].into_iter().chain(&self.checkpoints).chain(next)
        {
            let is_rival = |other: &Checkpoint| other.epoch() == taken.epoch() && other != taken;
            if let Some((node, _)) = held().find(|(_, held)| is_rival(&held.checkpoint)) {
                return Err(Error::Rival { node, epoch: taken.epoch(), taken: taken.digest() });
            }
        }
        Ok(())
    }

    /// Whether the log has had this head's root since the ledger was found.
    fn has_passed(&self, head: LedgerHead) -> bool {
        let nth = self.executions.partition_point(|it| it.ledger_head.position <= head.position);
        self.executions[..nth].last().map_or(self.found, |it| it.ledger_head).log_root == head.log_root
    }

    /// Brings the ledger to the signed close, or else through every commit that the reports lead to.
    ///
    /// Entries and blocks count only if they lead from this ledger to a certified head, so a false report adds nothing. One
    /// report's can begin where another's end, so each step is followed by another search.
    fn catch_up(
        &mut self,
        reports: &[&Report],
        close: Option<(PublicKey, LedgerHead)>,
        commits: &[HeldCommit],
    ) -> Result<(), Error> {
        while self.closing_checkpoint().is_none() {
            let is_ahead = |held: &&HeldCommit| {
                let Commit { block, ledger_head } = held.commit;
                ledger_head.position > self.settled
                    || self.committed.is_none_or(|it| block.height > it.height)
            };
            let ahead = Vec::from_iter(commits.iter().filter(is_ahead));
            let heads = Vec::from_iter(
                ahead.iter().map(|it| it.commit.ledger_head).chain(close.map(|(_, head)| head)),
            );
            let runs = Runs::find(&mut self.ledger, self.committed, reports, &heads)?;
            if let Some((node, head)) = close
                && let Some(entries) = runs.leading_to(head)
            {
                self.replay(node, entries, head)?;
                // To stop at any other head would drop the commits beyond it.
                let flaw = Invalid::Shape("its checkpoint is not at the close of an epoch");
                self.closing_checkpoint().ok_or(Error::FalseReport(node, flaw))?;
                break;
            }
            let Some((held, entries)) = runs.next_commit(&ahead)? else { break };
            self.replay(held.node, entries, held.commit.ledger_head)?;
            self.committed = Some(held.commit.block);
        }
        Ok(())
    }

    /// Executes the entries that lead to a head, for which this node has reported a certificate.
    fn replay(&mut self, node: PublicKey, entries: &[Entry], head: LedgerHead) -> Result<(), Error> {
        let false_report =
            Error::FalseReport(node, Invalid::Shape("its certified entries give other roots on this ledger"));
        if entries.iter().any(|entry| entry.epoch != self.seating.epoch().next()) {
            return Err(false_report);
        }
        // Block times strictly increase, so they show where each block ends.
        for block in entries.chunk_by(|one, next| one.time == next.time) {
            let requests = Vec::from_iter(block.iter().filter_map(|entry| Some(entry.request()?.0.clone())));
            let execution = self.ledger.replay(block, &requests)?;
            self.keep(execution)?;
        }
        self.settled = head.position;
        self.ledger.adopt(head).then_some(()).ok_or(false_report)?;
        self.is_certified = true;
        Ok(())
    }

    /// The ordinary checkpoint that ends the epoch, if the ledger has reached its close.
    fn closing_checkpoint(&self) -> Option<Checkpoint> {
        let checkpoint = self.ledger.committed().checkpoint(self.seating.network, self.seating.digest())?;
        (checkpoint.epoch() > self.seating.epoch()).then_some(checkpoint)
    }

    /// Closes the open epoch, and returns the recovery checkpoint.
    ///
    /// Anyone can replay the report of a member that has since been lost. So a report keeps a seat only if it erased that
    /// seat's key, or was made after the seat was given and offers another key than the seat has.
    pub fn close(&mut self, reports: &[&Report], time: Time) -> Result<Checkpoint, Error> {
        let members = self.ledger.committed().members();
        let seating = &self.seating;
        let (reports, _) = self.endorsers.sort(&self.ledger, &Vec::from_iter(&seating.next), reports);
        let offers = seating.next.iter().filter_map(|seat| {
            // The seat will have the node key that this ledger knows.
            members.iter().find(|member| (member.id, member.node_key) == (seat.member, seat.node_key))?;
            let report = reports.iter().find(|report| report.node_key == seat.node_key)?;
            let is_later = report.time > seating.ledger_head.time && report.offer != seat.voting_key;
            (is_later || report.erased.contains(&seat.voting_key)).then_some((seat.member, report.offer))
        });
        let keys: FreshKeys = offers.collect();
        let execution = self.ledger.recover(self.seating.epoch().next(), time, &keys)?;
        self.keep(execution)?;
        let link = Checkpoint::recovery_link(self.seating.digest());
        let checkpoint = self.ledger.committed().checkpoint(self.seating.network, link);
        checkpoint.filter(|checkpoint| !checkpoint.next.is_empty()).ok_or(Error::NoSeats)
    }

    fn keep(&mut self, execution: Execution) -> Result<(), Error> {
        self.ledger.commit()?;
        if !execution.entries.is_empty() {
            self.executions.push(execution);
        }
        Ok(())
    }
}

/// Every checkpoint in the reports, with the node that holds it.
fn held_checkpoints<'a>(
    reports: &[&'a Report],
) -> impl Iterator<Item = (PublicKey, &'a CertifiedCheckpoint)> {
    reports.iter().flat_map(|&report| report.checkpoints().map(|held| (report.node_key, held)))
}

/// A node whose report has the checkpoint that this committee signed, and where that stands.
fn signed_close(reports: &[&Report], committee: &Committee) -> Option<(PublicKey, LedgerHead)> {
    held_checkpoints(reports)
        .filter(|(_, held)| held.checkpoint.epoch() == committee.epoch())
        .find(|&(_, held)| held.clone().verify(committee).is_ok())
        .map(|(node, held)| (node, held.checkpoint.ledger_head))
}

/// The reported checkpoints just after `seating` that claim to be of an earlier recovery, or that one's unsigned parent.
fn unsigned_closes<'a>(
    reports: &[&'a Report],
    seating: &Checkpoint,
) -> impl Iterator<Item = (PublicKey, &'a Checkpoint)> {
    held_checkpoints(reports)
        .filter(|(_, held)| held.is_unsigned() && held.checkpoint.epoch() == seating.epoch().next())
        .map(|(node, held)| (node, &held.checkpoint))
        .filter(|(_, held)| held.descends_from(seating.digest()))
}

/// Anyone can make up an unsigned checkpoint. So one counts only if the survivor holds it, or one that links back to it.
fn trusted_close<'a>(
    reports: &[&'a Report],
    own: &'a Report,
    seating: &Checkpoint,
) -> Option<(PublicKey, &'a Checkpoint)> {
    let parent = |child: &&Checkpoint| {
        let mut held = held_checkpoints(reports).map(|(_, held)| &held.checkpoint);
        held.find(|held| held.epoch() < child.epoch() && child.descends_from(held.digest()))
    };
    let ancestors = std::iter::successors(Some(&own.checkpoint.checkpoint), parent);
    let trusted = Vec::from_iter(ancestors.chain(own.earlier.iter().map(|held| &held.checkpoint)));
    unsigned_closes(reports, seating).find(|(_, held)| trusted.contains(held))
}

/// What a certificate fixes of a ledger. An empty block changes none of it.
fn roots(head: LedgerHead) -> (Position, Hash, Hash) {
    (head.position, head.log_root, head.state_root)
}

fn is_close(execution: &Execution) -> bool {
    execution.entries.last().is_some_and(|entry| matches!(entry.content, Content::Close { .. }))
}
