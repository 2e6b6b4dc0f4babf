//! Plans from reports that are cut at random from one true history, and from histories that retired keys have forged.
//!
//! A plan or an export must be refused, or else keep all that the honest reports prove, and nothing that they show to be doubtful.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use epochal_disaster::{Error, Export, Recovery, Report, SignedReport, Survivor};
use epochal_protocol::{
    Block, BlockId, CertifiedCheckpoint, Checkpoint, Commit, Content, Entry, Epoch, LedgerHead, Position, Qc,
    QuorumSignature, Time,
};
use epochal_replica::{Message, Task};
use epochal_sim::{Crash, MachineId, Plan, Rng, Verdict, World, ms};

use crate::disaster::{carry_on, is_head_of, open, stand_down};
use crate::script::*;

/// It goes down early, and is the only one to draft plans.
const LAGGARD: MachineId = 6;

/// All that was committed or proposed in one run.
struct Chain {
    entries: Vec<Entry>,
    checkpoints: Vec<CertifiedCheckpoint>,
    /// In order of epoch and height.
    blocks: Vec<Block>,
}

/// Seven steps follow the laggard's crash. Runs have the same keys, and are the same until the step at which one `forks`.
fn run(forks: Option<usize>) -> Verdict<(World, Chain)> {
    run_in(running(Plan { load: None, ..Plan::calm(&[10; 7]) })?, forks, 0)
}

/// In so many views, a leader that has the QC of a block with requests is cut off until another leads, so that block is abandoned.
fn run_in(mut world: World, forks: Option<usize>, cuts: u32) -> Verdict<(World, Chain)> {
    let seen = Rc::new(RefCell::new(BTreeMap::new()));
    let blocks = Rc::clone(&seen);
    let state = RefCell::new((None, cuts));
    world.lose_messages(Box::new(move |from, _, message| {
        let (cut, cuts) = &mut *state.borrow_mut();
        if let Message::Block(block) = message {
            let (header, mut blocks) = (block.header(), blocks.borrow_mut());
            let is_new = blocks.insert(header.id(), Block::clone(block)).is_none();
            cut.take_if(|leader| is_new && *leader != from);
            let certified = blocks.get(&header.justify.vote_data.block.id).filter(|_| is_new && *cuts > 0);
            let has_requests = certified.is_some_and(|it: &Block| !it.payload.requests().is_empty());
            if has_requests && cut.is_none() && blocks.len().is_multiple_of(3) {
                (*cut, *cuts) = (Some(from), *cuts - 1);
            }
        }
        *cut == Some(from)
    }));
    settle(&mut world, Some(LAGGARD))?;
    world.run_for(ms(100))?;
    world.crash(LAGGARD, Crash::Kill);
    for step in 0..7 {
        if forks == Some(step) {
            world.run_for(ms(700))?;
            (0..7).try_for_each(|_| settle(&mut world, Some(1)).map(drop))?;
        }
        if step % 3 == 2 {
            let next = world.history.epoch().next();
            world.call_close();
            wait(&mut world, "the epoch closes", |world| world.status(0).is_some_and(|it| it.epoch == next))?;
        }
        (0..2).try_for_each(|_| settle(&mut world, Some(0)).map(drop))?;
    }
    world.run_for(ms(100))?;
    world.crash_everyone(Crash::Kill);
    let mut blocks = Vec::from_iter(seen.take().into_values());
    blocks.sort_by_key(|block| (block.header().epoch, block.header().height, block.header().view));
    let checkpoints = world.history.checkpoints().iter().map(|it| CertifiedCheckpoint::clone(it)).collect();
    let chain = Chain { entries: world.history.entries().to_vec(), checkpoints, blocks };
    Ok((world, chain))
}

fn below(rng: &mut Rng, bound: usize) -> usize {
    rng.within(0..=bound as u64 - 1) as usize
}

impl Chain {
    fn commits(&self) -> Vec<(&Qc, Commit)> {
        let qcs = self.blocks.iter().map(|block| &block.header().justify);
        qcs.filter_map(|qc| Some((qc, qc.vote_data.commits?))).collect()
    }

    /// What a node that followed this chain might report. One that has a state is not beyond `state_until`.
    fn cut(&self, template: &Report, state_until: Position, rng: &mut Rng) -> Report {
        let commits = self.commits();
        // Most blocks are empty, so a position is drawn first.
        let position = Position(1 + below(rng, self.entries.len()) as u64);
        let near =
            Vec::from_iter(commits.iter().filter(|(_, it)| it.ledger_head.position >= position).take(3));
        let &(qc, commit) = near.get(below(rng, 3)).copied().or(commits.last()).expect("something committed");
        let LedgerHead { epoch, position, .. } = commit.ledger_head;

        let above = self
            .blocks
            .iter()
            .filter(|it| (it.header().epoch, it.header().height) > (epoch, commit.block.height));
        let length = [0, 1, 3, 12, 60][below(rng, 5)];
        let mut blocks =
            Vec::from_iter(above.take_while(|it| it.header().epoch == epoch).take(length).cloned());
        let mut certificates = vec![blocks.last().map_or(qc, |it| &it.header().justify).clone(), qc.clone()];
        if below(rng, 4) == 0 && !blocks.is_empty() {
            blocks.remove(below(rng, blocks.len()));
        }
        let latest = (epoch.0 as usize - usize::from(below(rng, 3) > 0)).min(self.checkpoints.len() - 1);
        let (mut entries, mut earlier, mut has_state) = (Vec::new(), Vec::new(), false);
        match below(rng, 6) {
            0 => (blocks, _) = (Vec::new(), certificates.pop()),
            1 | 2 if position <= state_until => has_state = true,
            _ => {
                let first = below(rng, position.0 as usize).saturating_sub(below(rng, 12));
                entries = self.entries[first..position.0 as usize].to_vec();
                earlier =
                    self.checkpoints.get(entries[0].epoch.0 as usize..latest).unwrap_or_default().to_vec();
            }
        }
        let position = if has_state { position } else { Position(0) };
        let checkpoint = self.checkpoints[latest].clone();
        Report { checkpoint, position, certificates, blocks, entries, earlier, ..template.clone() }
    }

    /// A report of no more than the first certificate that commits a position, and the entries from after another up to there.
    fn piece(&self, template: &Report, after: u64, until: u64) -> Report {
        let (qc, commit) = *self
            .commits()
            .iter()
            .find(|(_, it)| it.ledger_head.position.0 == until)
            .expect("a block ends there");
        Report {
            checkpoint: self.checkpoints[commit.ledger_head.epoch.0 as usize - 1].clone(),
            position: Position(0),
            certificates: vec![qc.clone()],
            blocks: Vec::new(),
            entries: self.entries[after as usize..until as usize].to_vec(),
            earlier: Vec::new(),
            ..template.clone()
        }
    }

    /// Adds the blocks above a piece's commit, up to the one that its certificate certifies.
    fn with_certified_block(&self, mut piece: Report) -> Report {
        let vote = &piece.certificates[0].vote_data;
        let heights = vote.commits.expect("it commits").block.height.next()..=vote.block.height;
        let is_above = |it: &&Block| it.header().epoch == vote.epoch && heights.contains(&it.header().height);
        piece.blocks.extend(self.blocks.iter().filter(is_above).cloned());
        piece
    }

    /// The same report with every block. Most random reports lack some that a plan needs, and so test only its refusals.
    fn with_every_block(&self, report: &Report) -> Report {
        Report { blocks: self.blocks.clone(), ..report.clone() }
    }

    /// How many entries it has in common with another.
    fn shares_with(&self, other: &Self) -> u64 {
        self.entries.iter().zip(&other.entries).take_while(|(one, other)| one == other).count() as u64
    }

    fn position_at(&self, time: Time) -> Position {
        Position(self.entries.partition_point(|entry| entry.time <= time) as u64)
    }

    /// Whether these reports certify every close before a position. Otherwise an export needs a QC above that close, and all its blocks.
    fn certifies_closes(&self, reports: &[Report], before: Position) -> bool {
        let justifies = reports.iter().flat_map(|it| &it.blocks).map(|it| &it.header().justify);
        let qcs = reports.iter().flat_map(|it| &it.certificates).chain(justifies);
        let closes = reports.iter().flat_map(|it| it.earlier.iter().chain([&it.checkpoint]));
        let heads = qcs.filter_map(|qc| Some(qc.vote_data.commits?.ledger_head));
        let heads = heads.chain(closes.map(|it| it.checkpoint.ledger_head));
        let certified = BTreeSet::from_iter(heads.map(|head| head.position));
        let mut closes = self.checkpoints[1..].iter().map(|it| it.checkpoint.ledger_head.position);
        closes.all(|close| close >= before || certified.contains(&close))
    }

    /// How far these true reports prove the log to the first one's node, and how far they show it to be committed.
    fn proved_by(&self, reports: &[Report], is_in_replay: bool) -> (Position, Position) {
        let blocks = || reports.iter().flat_map(|it| &it.blocks).map(Block::header);
        let qcs = reports.iter().flat_map(|it| &it.certificates).chain(blocks().map(|it| &it.justify));
        let commits = qcs.filter_map(|qc| qc.vote_data.commits).map(|it| (it.ledger_head, it.block.id));
        let closes = reports.iter().flat_map(|it| it.earlier.iter().chain([&it.checkpoint]));
        let signed = BTreeSet::from_iter(closes.clone().map(|it| it.checkpoint.epoch()));
        let heads = Vec::from_iter(
            commits.chain(closes.map(|it| (it.checkpoint.ledger_head, it.checkpoint.root().id))),
        );
        // A committee is known once the checkpoint that seats it, or the one that it signed, is in a report.
        let is_known =
            |epoch: Epoch| epoch.0 <= 1 || signed.contains(&epoch) || signed.contains(&Epoch(epoch.0 - 1));
        let (start, mut linked) = (reports[0].position, BTreeSet::<BlockId>::new());
        let mut held = start;
        loop {
            let before = (held, linked.len());
            let is_passed =
                |head: &LedgerHead| head.position > start || (head.position == start && !is_in_replay);
            linked.extend(
                heads.iter().filter(|(it, _)| is_passed(it) && it.position <= held).map(|(_, id)| *id),
            );
            for header in blocks() {
                if linked.contains(&header.parent) {
                    linked.insert(header.id());
                    held = held.max(self.position_at(header.time));
                }
            }
            for (first, last) in reports.iter().filter_map(|it| it.entries.first().zip(it.entries.last())) {
                held = if first.position <= held.next() { held.max(last.position) } else { held };
            }
            if before == (held, linked.len()) {
                break;
            }
        }
        let positions = heads.iter().filter(|(head, _)| is_known(head.epoch)).map(|(head, _)| head.position);
        (positions.clone().filter(|&it| it <= held).max().unwrap_or(start), positions.max().unwrap_or(start))
    }
}

/// The entries that the laggard's plan adds to its log, before those of the recovery itself.
fn kept(
    world: &World,
    reports: &[SignedReport],
    own: &Report,
    is_in_replay: bool,
) -> Result<Vec<Entry>, Error> {
    let (store, mut recovered) = open(world, LAGGARD)?;
    recovered.state.as_mut().expect("it has one").commit_proof.take_if(|_| is_in_replay);
    let survivor = Survivor { store: &store, recovered, node_key: own.node_key };
    let recovery = Recovery::draft(survivor, reports.to_vec(), own.time)?;
    let approvals = world.approvals(recovery.plan(), world.machines());
    let tasks: Vec<Task> = recovery.approve(&approvals)?.into_tasks();
    let (mut entries, mut unsigned) = (Vec::new(), Vec::new());
    for task in tasks {
        match task {
            Task::Commit(committed) => {
                entries.extend(committed.executions.iter().flat_map(|(_, it)| it.entries.iter().cloned()))
            }
            Task::Keep(it) if it.is_unsigned() => unsigned.push(it.checkpoint.epoch().0),
            _ => {}
        }
    }
    assert!(unsigned.len() == 1 || unsigned[0] + 1 == unsigned[unsigned.len() - 1], "no chain: {unsigned:?}");
    entries.truncate(
        entries.iter().position(|it| it.content == Content::DisasterRecovery).expect("it recovers"),
    );
    Ok(entries)
}

/// The head at which the laggard's export stands.
fn exported(
    world: &World,
    reports: &[SignedReport],
    own: &Report,
    is_in_replay: bool,
) -> Result<LedgerHead, Error> {
    let (store, mut recovered) = open(world, LAGGARD)?;
    recovered.state.as_mut().expect("it has one").commit_proof.take_if(|_| is_in_replay);
    let survivor = Survivor { store: &store, recovered, node_key: own.node_key };
    Ok(Export::work_out(survivor, reports)?.ledger.tip().ledger_head)
}

/// Each machine's report, in which it claims to be a witness of everything, so that the tallies hide nothing.
fn templates(world: &mut World, truth: &Chain) -> Vec<Report> {
    let complete = |SignedReport { report, .. }| {
        let seats = truth.checkpoints.iter().flat_map(|it| &it.checkpoint.next);
        let erased = seats.filter(|it| it.node_key == report.node_key).map(|it| it.voting_key).collect();
        Report { erased, ..report }
    };
    stand_down(world, &[0, 1, 2, 3, 4, 5, LAGGARD]).into_iter().map(complete).collect()
}

/// Adds a report that holds nothing from each machine that has made none, so that there are witnesses enough.
fn with_every_witness(world: &World, templates: &[Report], reports: &[SignedReport]) -> Vec<SignedReport> {
    let genesis = CertifiedCheckpoint::clone(&world.history.checkpoints()[0]);
    let is_silent = |template: &Report| reports.iter().all(|it| it.report.node_key != template.node_key);
    let silent = templates.iter().enumerate().filter(|(_, template)| is_silent(template));
    let blanks = silent.map(|(id, template)| {
        let (position, certificates, blocks) = Default::default();
        let checkpoint = genesis.clone();
        world.sign_report(id, Report { checkpoint, position, certificates, blocks, ..template.clone() })
    });
    reports.iter().cloned().chain(blanks).collect()
}

fn attack(seeds: Range<u64>) -> Verdict {
    let (mut world, truth) = run(None)?;
    let forgeries = [0, 1, 3, 4].map(|step| run(Some(step)).map(|(_, chain)| chain));
    let forgeries: Vec<_> = forgeries.into_iter().collect::<Verdict<_>>()?;
    let templates = templates(&mut world, &truth);
    let start = templates[LAGGARD].position;
    let (mut plans, mut wrong) = (0, Vec::new());
    for seed in seeds.clone() {
        let rng = &mut Rng::new(seed, "reports");
        let (honest, liars, is_in_replay) = (1 + below(rng, 4), below(rng, 3), below(rng, 8) == 0);
        let state_until = Position(if below(rng, 4) == 0 { u64::MAX } else { start.0 });
        let mut reports = vec![templates[LAGGARD].clone()];
        reports[0].checkpoint = truth.checkpoints[usize::from(below(rng, 4) == 0)].clone();
        if is_in_replay {
            (reports[0].certificates, reports[0].blocks) = Default::default();
        }
        reports.extend((0..honest).map(|id| truth.cut(&templates[id], state_until, rng)));
        let known = reports.iter().map(|it| it.checkpoint.checkpoint.epoch()).max().expect("there are some");
        let (proved, committed) = truth.proved_by(&reports, is_in_replay);
        let with_state = reports.iter().map(|it| it.position).max().expect("there are some");
        let mut signed = Vec::from_iter(
            [LAGGARD].into_iter().chain(0..).zip(&reports).map(|(id, it)| world.sign_report(id, it.clone())),
        );
        let mut has_forged = BTreeSet::new();
        for (id, template) in templates.iter().enumerate().skip(4).take(liars) {
            let chain = forgeries.get(below(rng, 5)).unwrap_or(&truth);
            let fork = chain.entries.iter().zip(&truth.entries).find(|(one, other)| one != other);
            has_forged.extend(fork.map(|(entry, _)| entry.epoch));
            let mut lie = chain.cut(template, Position(0), rng);
            match below(rng, 6) {
                0 => (lie.checkpoint, lie.earlier) = (truth.checkpoints[0].clone(), Vec::new()),
                1 => lie.entries = truth.cut(&lie, Position(0), rng).entries,
                2 => lie.certificates = truth.cut(&lie, Position(0), rng).certificates,
                3 => {
                    (lie.entries, lie.blocks) =
                        (Vec::new(), chain.blocks[..below(rng, chain.blocks.len())].to_vec())
                }
                _ => {}
            }
            signed.push(world.sign_report(id, lie));
        }
        let mut filled = signed.clone();
        filled[1] = world.sign_report(0, truth.with_every_block(&reports[1]));
        let signed = rng.shuffled(signed);

        // Nothing shows a forgery by keys that no honest survivor knows to have retired.
        let is_hidden = has_forged.last().is_some_and(|&epoch| epoch > known);

        let honest_ones = &self::signed(&world, &reports[0], &reports[1..]);
        match exported(&world, honest_ones, &reports[0], is_in_replay) {
            Ok(head) if is_head_of(&truth.entries, head) && head.position >= proved => {}
            Err(Error::InReplay) if is_in_replay && proved <= start => {}
            verdict => wrong.push(format!("seed {seed}: {proved} is proved, and the export is {verdict:?}")),
        }
        // An export takes a liar's word, but only for what follows all that the honest reports prove.
        if let Ok(head) = exported(&world, &signed, &reports[0], is_in_replay) {
            let chain = [&truth].into_iter().chain(&forgeries).find(|it| is_head_of(&it.entries, head));
            let end = chain.map_or(0, |chain| head.position.0.min(truth.shares_with(chain)));
            let flaw =
                format!("seed {seed}, {liars} liars: the export is true up to {end}, and not {proved}");
            wrong.extend((end < proved.0).then_some(flaw));
        }
        let witnessed = [&signed, &filled].map(|signed| with_every_witness(&world, &templates, signed));
        for signed in witnessed.into_iter().chain([signed]) {
            let flaw = match kept(&world, &signed, &reports[0], is_in_replay) {
                Ok(entries) => {
                    plans += 1;
                    let true_ones = entries
                        .iter()
                        .zip(&truth.entries[start.0 as usize..])
                        .take_while(|(a, b)| a == b)
                        .count();
                    let due = committed.max(with_state);
                    if true_ones < entries.len() && !is_hidden {
                        Some("keeps a forged entry".to_owned())
                    } else {
                        let end = Position(start.0 + true_ones as u64);
                        (end < due).then(|| format!("is true up to {end}, and not {due}"))
                    }
                }
                Err(
                    Error::Behind(_)
                    | Error::MissingBlock(..)
                    | Error::UnreachableClose(_)
                    | Error::InReplay
                    | Error::TooFewWitnesses { .. },
                ) => None,
                Err(error) => (liars == 0).then(|| format!("is refused although all are honest: {error}")),
            };
            wrong.extend(flaw.map(|flaw| format!("seed {seed}, {liars} liars: the plan {flaw}")));
        }
    }
    println!("{plans} plans");
    assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong[..wrong.len().min(40)].join("\n"));
    assert!(plans > seeds.count() / 3, "only {plans} plans were made");
    Ok(())
}

#[test]
fn a_plan_from_any_reports_keeps_what_honest_ones_prove_and_nothing_forged() -> Verdict {
    attack(0..100)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_plan_from_any_reports_keeps_what_honest_ones_prove_and_nothing_forged_over_many_seeds() -> Verdict {
    attack(100..3000)
}

/// The laggard's own report, and these of the first machines.
fn signed(world: &World, own: &Report, others: &[Report]) -> Vec<SignedReport> {
    let reports = [(LAGGARD, own)].into_iter().chain(others.iter().enumerate());
    reports.map(|(id, report)| world.sign_report(id, report.clone())).collect()
}

/// What the laggard keeps, given these reports of the first machines, if all the others are witnesses too.
fn kept_from(world: &World, templates: &[Report], others: &[Report]) -> Result<Vec<Entry>, Error> {
    let own = &templates[LAGGARD];
    kept(world, &with_every_witness(world, templates, &signed(world, own, others)), own, false)
}

/// The rival block has a QC and no commit certificate, just as one that was abandoned.
#[test]
fn a_certified_block_does_not_take_the_place_of_a_commit_that_only_another_survivor_can_rebuild() -> Verdict {
    let ((mut world, truth), (_, rival)) = (run(None)?, run(Some(0))?);
    let (templates, fork) = (templates(&mut world, &truth), truth.shares_with(&rival));
    let top =
        rival.blocks.iter().position(|it| it.header().time == rival.entries[fork as usize].time).unwrap();
    let liar = Report {
        certificates: vec![rival.blocks[top + 1].header().justify.clone()],
        blocks: rival.blocks[..=top].to_vec(),
        ..rival.piece(&templates[1], fork + 1, fork + 1)
    };
    for position in [fork + 1, 0] {
        let honest =
            Report { position: Position(position), ..truth.piece(&templates[0], fork + 1, fork + 1) };
        let refusal = kept_from(&world, &templates, &[honest, liar.clone()]).unwrap_err();
        assert!(matches!(refusal, Error::Behind(node) if node == templates[0].node_key), "{refusal}");
    }
    Ok(())
}

#[test]
fn a_close_that_a_survivor_has_committed_is_not_given_up_for_a_longer_log() -> Verdict {
    let ((mut world, truth), (_, rival)) = (run(None)?, run(Some(0))?);
    let (templates, checkpoint) = (templates(&mut world, &truth), truth.checkpoints[1].clone());
    let close = checkpoint.checkpoint.ledger_head.position;
    let honest = Report {
        checkpoint,
        position: close,
        certificates: Vec::new(),
        ..truth.piece(&templates[0], close.0, close.0)
    };
    let ends = rival.commits().into_iter().map(|(_, commit)| commit.ledger_head.position);
    let end = ends.filter(|&end| end < rival.checkpoints[1].checkpoint.ledger_head.position).max().unwrap();
    let liar = rival.piece(&templates[1], 0, end.0);
    assert!(end >= close, "it is no longer: {end} and {close}");
    let liar = rival.with_certified_block(liar);
    let refusal = kept_from(&world, &templates, &[honest, liar]).unwrap_err();
    assert!(matches!(refusal, Error::Behind(node) if node == templates[0].node_key), "{refusal}");
    Ok(())
}

/// The forgery agrees with the first report, and ends before the second does.
#[test]
fn a_forgery_is_compared_with_entries_that_follow_another_reports() -> Verdict {
    let ((mut world, truth), (_, rival)) = (run(None)?, run(Some(2))?);
    let (templates, fork) = (templates(&mut world, &truth), truth.shares_with(&rival));
    let reports = [
        truth.piece(&templates[0], 0, fork - 1),
        truth.piece(&templates[1], fork - 1, fork + 2),
        rival.piece(&templates[2], 0, fork + 1),
    ];
    let refusal = kept_from(&world, &templates, &reports).unwrap_err();
    assert!(matches!(refusal, Error::RivalCommit { .. }), "{refusal}");
    Ok(())
}

/// The second report's blocks begin at the first one's commit, so they link only if the ledger stops there.
#[test]
fn a_forgery_is_compared_with_blocks_that_follow_a_commit_which_it_passes() -> Verdict {
    let ((mut world, truth), (_, rival)) = (run(None)?, run(Some(2))?);
    let (templates, fork) = (templates(&mut world, &truth), truth.shares_with(&rival));
    let first = truth.piece(&templates[0], 0, fork - 1);
    let base = first.certificates[0].vote_data.commits.unwrap().block.height;
    let is_between = |block: &&Block| {
        block.header().height > base && block.header().time <= truth.entries[fork as usize].time
    };
    let blocks = truth.blocks.iter().filter(is_between).cloned().collect();
    let second = Report { blocks, ..truth.piece(&templates[1], fork + 1, fork + 2) };
    let reports = [first, second, rival.piece(&templates[2], 0, fork + 1)];
    let verdict = kept_from(&world, &templates, &reports).map(|it| it.len());
    assert!(matches!(verdict, Err(Error::RivalCommit { .. })), "{verdict:?}");
    Ok(())
}

/// One survivor stopped before the first checkpoint was signed, and the other's entries begin just after that close.
#[test]
fn the_epochs_after_a_close_whose_checkpoint_no_report_holds_are_kept() -> Verdict {
    let (mut world, truth) = run(None)?;
    let templates = templates(&mut world, &truth);
    let start = templates[LAGGARD].position.0;
    let (close, end) = (truth.checkpoints[1].checkpoint.ledger_head.position.0, truth.entries.len() as u64);
    let mut reports = [truth.piece(&templates[0], start, start), truth.piece(&templates[1], close, end)];
    reports[0].blocks.extend(truth.blocks.iter().filter(|it| it.header().epoch == Epoch(1)).cloned());
    let certified = reports[1].certificates[0].vote_data.block;
    reports[1].blocks.extend(truth.blocks.iter().find(|it| it.header().reference() == certified).cloned());
    assert_eq!(kept_from(&world, &templates, &reports).unwrap().last(), truth.entries.last());

    // The laggard has no copy of that checkpoint, and fetches one.
    let reports = [&reports[0], &reports[1], &templates[LAGGARD]].into_iter().zip([0, 1, LAGGARD]);
    let signed = Vec::from_iter(reports.map(|(report, id)| world.sign_report(id, report.clone())));
    let plan = world.draft_plan(LAGGARD, &signed).unwrap();
    world.adopt_plan(LAGGARD, &plan, &world.approvals(&plan, world.machines()))?.unwrap();
    let earliest = |world: &World| open(world, LAGGARD).unwrap().1.checkpoints.unwrap().1.checkpoint.epoch();
    assert_eq!(earliest(&world), Epoch(2));
    (0..2).for_each(|id| world.give_digest(id, &plan));
    world.renew_clients_trust(&plan.checkpoint);
    carry_on(&mut world, &[0, 1, LAGGARD], &plan)?;
    world.run_for(ms(3000))?;
    world.crash(LAGGARD, Crash::Kill);
    assert_eq!(earliest(&world), Epoch(0));
    Ok(())
}

/// The one survivor has blocks without a QC, and the other's entries begin after the first of them.
#[test]
fn blocks_and_entries_are_joined_and_a_certificate_proves_them_from_any_report() -> Verdict {
    let (mut world, truth) = run(None)?;
    let templates = templates(&mut world, &truth);
    let next = templates[LAGGARD].position.0 + 1;
    let top =
        truth.blocks.iter().position(|it| it.header().time == truth.entries[next as usize - 1].time).unwrap();
    let empty =
        |id: MachineId| Report { certificates: Vec::new(), ..truth.piece(&templates[id], next, next) };
    let blocks = Report { blocks: truth.blocks[..=top].to_vec(), ..empty(0) };
    for end in [next, next + 2] {
        let reports = [blocks.clone(), truth.with_certified_block(truth.piece(&templates[1], next, end))];
        let entries = kept_from(&world, &templates, &reports).unwrap();
        assert_eq!(entries.last(), truth.entries.get(end as usize - 1));
    }
    Ok(())
}

/// Reports of a forged history that end within its first epoch, at its first close, and within its second epoch.
fn lies(rival: &Chain, template: &Report, fork: u64) -> [Report; 3] {
    let checkpoint = rival.checkpoints[1].clone();
    let close = checkpoint.checkpoint.ledger_head.position.0;
    let at_close = Report { checkpoint, certificates: Vec::new(), ..rival.piece(template, 0, close) };
    [rival.piece(template, 0, fork + 1), at_close, rival.piece(template, 0, close + 1)]
}

/// The drafter is the forger, and leaves out the report that has the close.
#[test]
fn with_too_few_witnesses_a_survivor_takes_no_certificate_on_trust() -> Verdict {
    let ((mut world, truth), (_, rival)) = (run(None)?, run(Some(0))?);
    let (templates, fork) = (templates(&mut world, &truth), truth.shares_with(&rival));
    for lie in lies(&rival, &templates[0], fork) {
        let own = &templates[LAGGARD];
        // With the block, only the count of witnesses stands in its way.
        let lie = if lie.certificates.is_empty() { lie } else { rival.with_certified_block(lie) };
        let verdict = kept(&world, &signed(&world, own, &[lie]), own, false).map(|it| it.len());
        assert!(matches!(verdict, Err(Error::TooFewWitnesses { .. })), "{verdict:?}");
    }
    Ok(())
}

/// Nobody has the entries in between, and that checkpoint's committee may be going on with the log. Without that report, the
/// liars would be witnesses enough.
#[test]
fn a_report_that_is_two_closes_ahead_stops_every_plan() -> Verdict {
    let ((mut world, truth), (_, rival)) = (run(None)?, run(Some(0))?);
    let (mut templates, fork) = (templates(&mut world, &truth), truth.shares_with(&rival));
    let end = truth.entries.len() as u64;
    let ahead = truth.piece(&templates[0], end, end);
    assert_eq!(ahead.checkpoint.checkpoint.epoch(), Epoch(2));
    let refusal = kept_from(&world, &templates, std::slice::from_ref(&ahead)).unwrap_err();
    assert!(refusal.to_string().contains("disaster export"), "{refusal}");

    for lie in lies(&rival, &templates[1], fork) {
        let lie = if lie.certificates.is_empty() { lie } else { rival.with_certified_block(lie) };
        let verdict = kept_from(&world, &templates, &[ahead.clone(), lie]).map(|it| it.len());
        assert!(matches!(verdict, Err(Error::Behind(_))), "{verdict:?}");
    }

    // A survivor that was catching up has such a checkpoint itself, and cannot leave its own report out.
    templates[LAGGARD].checkpoint = ahead.checkpoint;
    let verdict = kept_from(&world, &templates, &[]).map(|it| it.len());
    assert!(matches!(verdict, Err(Error::Behind(_))), "{verdict:?}");
    Ok(())
}

/// Leaders are cut off, so views fail and blocks are abandoned, with or without a QC. All reports are honest.
fn abandon_branches(histories: Range<u64>, draws: u64) -> Verdict {
    let (mut plans, mut abandoned, mut certified, mut wrong) = (0, 0, 0, Vec::new());
    for seed in histories.clone() {
        let world = running(Plan { seed, load: Some(ms(40)), ..Plan::calm(&[10; 7]) })?;
        let (mut world, all) = run_in(world, None, 8)?;
        let templates = templates(&mut world, &all);
        let mut committed = BTreeSet::from_iter(all.commits().iter().map(|(_, it)| it.block.id));
        for header in all.blocks.iter().rev().map(Block::header) {
            committed.extend(committed.contains(&header.id()).then_some(header.parent));
        }
        let is_committed = |block: &Block| committed.contains(&block.header().id());
        let justified =
            BTreeSet::from_iter(all.blocks.iter().map(|it| it.header().justify.vote_data.block.id));
        let place = |block: &Block| (block.header().epoch, block.header().height);
        let taken = BTreeSet::from_iter(all.blocks.iter().filter(|it| is_committed(it)).map(place));
        let rivals = all.blocks.iter().filter(|it| !is_committed(it) && taken.contains(&place(it)));
        let rivals = Vec::from_iter(rivals);
        abandoned += rivals.len();
        certified += rivals.iter().filter(|it| justified.contains(&it.header().id())).count();
        let start = templates[LAGGARD].position;
        for draw in 0..draws {
            let rng = &mut Rng::new(draw, "reports");
            let others = Vec::from_iter((0..=below(rng, 4)).map(|id| all.cut(&templates[id], start, rng)));
            let mut useful = [&templates[LAGGARD..], &others].concat();
            let (_, known) = all.proved_by(&useful, false);
            useful.iter_mut().for_each(|report| report.blocks.retain(is_committed));
            let (proved, _) = all.proved_by(&useful, false);
            let own = &templates[LAGGARD];
            match exported(&world, &signed(&world, own, &others), own, false) {
                Ok(head) if is_head_of(&all.entries, head) && head.position >= proved => {}
                verdict => {
                    wrong.push(format!("history {seed}, draw {draw}: {proved} is proved: {verdict:?}"))
                }
            }
            let flaw = match kept_from(&world, &templates, &others) {
                Ok(entries) => {
                    plans += 1;
                    let true_ones = entries.iter().zip(&all.entries[start.0 as usize..]);
                    let end = start.0 + true_ones.take_while(|(a, b)| a == b).count() as u64;
                    (end < known.0).then(|| format!("is true up to {end}, and not {known}"))
                }
                Err(Error::Behind(_) | Error::MissingBlock(..) | Error::UnreachableClose(_)) => None,
                Err(error) => Some(format!("is refused: {error}")),
            };
            wrong.extend(flaw.map(|flaw| format!("history {seed}, draw {draw}: the plan {flaw}")));
        }
    }
    println!("{plans} plans, {abandoned} blocks abandoned, {certified} of them with a QC");
    assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong[..wrong.len().min(40)].join("\n"));
    // About one block in each history is abandoned with its QC.
    assert!(abandoned > 0 && (certified > 0 || histories.count() == 1));
    Ok(())
}

#[test]
fn honest_reports_with_abandoned_branches_lose_nothing_that_they_prove() -> Verdict {
    abandon_branches(0..1, 40)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn honest_reports_with_abandoned_branches_lose_nothing_that_they_prove_over_many_seeds() -> Verdict {
    abandon_branches(1..13, 150)
}

/// The honest report has the entries beyond that checkpoint, and their certificate.
#[test]
fn a_checkpoint_that_is_not_at_a_close_does_not_cut_the_log_short() -> Verdict {
    let (mut world, truth) = run(None)?;
    let templates = templates(&mut world, &truth);
    let (own, commits) = (&templates[LAGGARD], truth.commits());
    let mut heads = commits.iter().map(|(_, it)| it.ledger_head).filter(|it| it.position > own.position);
    let early = heads.next().expect("the log went on");
    let late = heads.find(|it| it.position > early.position).expect("the log went on");
    let checkpoint = Checkpoint { ledger_head: early, ..truth.checkpoints[1].checkpoint.clone() };
    let checkpoint = CertifiedCheckpoint { checkpoint, quorum: QuorumSignature::NONE };
    let lie = Report { checkpoint, ..truth.piece(&templates[1], 0, early.position.0) };
    let reports = [truth.piece(&templates[0], 0, late.position.0), lie];
    let reports = reports.map(|report| truth.with_certified_block(report));
    // The laggard takes no unsigned checkpoint from another, and so does not stop at this one.
    let verdict = kept_from(&world, &templates, &reports).map(|it| it.len());
    let is_blamed =
        matches!(verdict, Err(Error::UnknownRecovery { node, .. }) if node == reports[1].node_key);
    assert!(is_blamed, "{verdict:?}");
    let head = exported(&world, &signed(&world, own, &reports), own, false).unwrap();
    assert_eq!(head.position, late.position);
    Ok(())
}

/// The liar has no retired keys. Its checkpoint is a true one, changed so as to pass for a later close or an earlier recovery.
/// If it `spoils` the checkpoint, that has a head which was never certified too, or is reported beside the true ones.
fn invent_checkpoints(draws: u64, spoils: bool, plans_due: u64) -> Verdict {
    let (mut world, truth) = run(None)?;
    let templates = templates(&mut world, &truth);
    let (own, start, commits) = (&templates[LAGGARD], templates[LAGGARD].position, truth.commits());
    let (mut plans, mut exports) = (0, 0);
    for draw in 0..draws {
        let rng = &mut Rng::new(draw, "reports");
        let mut others = Vec::from_iter((0..=below(rng, 4)).map(|id| truth.cut(&templates[id], start, rng)));
        let honest = others.len();
        let (proved, _) = truth.proved_by(&[std::slice::from_ref(own), &others].concat(), false);
        let mut lie = truth.cut(&templates[honest], Position(0), rng);
        let nth = 1 + below(rng, truth.checkpoints.len() - 1);
        let CertifiedCheckpoint { mut checkpoint, quorum } = truth.checkpoints[nth].clone();
        match below(rng, 4) {
            0 => checkpoint.ledger_head.epoch.0 += 1 + below(rng, 3) as u64,
            1 => checkpoint.ledger_head = commits[below(rng, commits.len())].1.ledger_head,
            2 => checkpoint.previous = Checkpoint::recovery_link(checkpoint.previous),
            _ => {}
        }
        let quorum = if below(rng, 3) == 0 { quorum } else { QuorumSignature::NONE };
        let head = &mut checkpoint.ledger_head;
        match spoils.then(|| below(rng, 6)) {
            Some(0) => head.log_root = head.state_root,
            Some(1) => head.state_root = head.log_root,
            Some(2) => head.position = Position(below(rng, truth.entries.len()) as u64),
            Some(3) => head.time = [Time(0), Time(head.time.0 + 1), Time(u64::MAX)][below(rng, 3)],
            Some(4) => head.epoch = Epoch(1 + below(rng, truth.checkpoints.len()) as u64),
            _ => {}
        }
        if spoils && below(rng, 2) == 0 {
            lie.earlier.insert(0, CertifiedCheckpoint { checkpoint, quorum });
        } else {
            lie.checkpoint = CertifiedCheckpoint { checkpoint, quorum };
        }
        others.push(lie);
        if let Ok(head) = exported(&world, &signed(&world, own, &others), own, false) {
            exports += 1;
            let is_far_enough = head.position >= proved || !truth.certifies_closes(&others[..honest], proved);
            assert!(is_head_of(&truth.entries, head) && is_far_enough, "draw {draw}: {head:?}, not {proved}");
        }
        let filled = [&[truth.with_every_block(&others[0])], &others[1..]].concat();
        for others in [others, filled] {
            let Ok(entries) = kept_from(&world, &templates, &others) else { continue };
            plans += 1;
            let true_ones = entries.iter().zip(&truth.entries[start.0 as usize..]);
            let end = start.0 + true_ones.take_while(|(a, b)| a == b).count() as u64;
            assert!(end >= proved.0, "draw {draw}: true up to {end}, and not {proved}");
        }
    }
    println!("{plans} plans, {exports} exports");
    assert!(plans > plans_due && exports > draws / 4, "only {plans} plans and {exports} exports were made");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn an_invented_checkpoint_makes_no_plan_drop_what_honest_reports_prove() -> Verdict {
    invent_checkpoints(1500, false, 375)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn an_invented_head_or_earlier_checkpoint_makes_no_plan_drop_what_honest_reports_prove() -> Verdict {
    invent_checkpoints(9000, true, 750)
}

#[test]
fn an_export_passes_a_close_that_has_only_a_qc_if_its_successors_prove_it() -> Verdict {
    let (mut world, truth) = run(None)?;
    let templates = templates(&mut world, &truth);
    let (own, [first, second]) =
        (&templates[LAGGARD], [1, 2].map(|it| truth.checkpoints[it].checkpoint.ledger_head));
    let blocks = Vec::from_iter(truth.blocks.iter().filter(|it| it.header().time <= first.time).cloned());
    let closing = blocks.last().expect("there are some").header().reference();
    let qc = truth.blocks.iter().map(|it| &it.header().justify).find(|qc| qc.vote_data.block == closing);
    let blank = |id: usize| Report {
        position: Position(0),
        certificates: Vec::new(),
        blocks: Vec::new(),
        ..templates[id].clone()
    };
    let certificates = vec![qc.expect("a block follows the close").clone()];
    let before = Report { checkpoint: truth.checkpoints[0].clone(), certificates, blocks, ..blank(0) };
    let entries = truth.entries[first.position.0 as usize..second.position.0 as usize].to_vec();
    let others = [before, Report { checkpoint: truth.checkpoints[2].clone(), entries, ..blank(1) }];
    let end = |count| {
        exported(&world, &signed(&world, own, &others[..count]), own, false).expect("they are true").position
    };
    assert!(end(1) < first.position);
    assert_eq!(end(2), second.position);
    Ok(())
}
