//! A quorum is lost for good, and the survivors carry the log on.
//!
//! The history holds all that any machine ever committed, the lost ones included. So a plan that loses or moves a single
//! entry is a violation as soon as it is adopted.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochal_disaster::{Error, Opening, Plan as RecoveryPlan, Recovery, Report, SignedReport, Survivor};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{Block, Content, Entry, Epoch, Height, LedgerHead, Motion, Payload, Position, Time};
use epochal_replica::{Message, Role};
use epochal_sim::{Crash, FaultPhase, MachineId, PROGRESS_LIMIT, Plan, Verdict, World, ms, seconds};
use epochal_storage::{Recovered, Store};

use crate::handover::{Step, reach};
use crate::script::*;

/// A quorum is five of these, and a blocking set three.
pub fn seven(seed: u64) -> Verdict<World> {
    running(Plan { seed, load: Some(ms(5)), ..Plan::calm(&[10; 7]) })
}

fn destroy(world: &mut World, ids: &[MachineId]) {
    for &id in ids {
        world.wipe(id);
        world.lose_keys(id);
    }
}

pub fn stand_down(world: &mut World, ids: &[MachineId]) -> Vec<SignedReport> {
    ids.iter().map(|&id| world.stand_down(id).expect("its disks work")).collect()
}

/// The rest of the runbook. The first survivor that can drafts the plan, each that can adopts it, and those that lag are
/// given its digest. It starts nobody.
pub fn agree(world: &mut World, survivors: &[MachineId], reports: &[SignedReport]) -> Verdict<RecoveryPlan> {
    let drafts: Vec<_> = survivors.iter().map(|&id| world.draft_plan(id, reports)).collect();
    let plan =
        drafts.iter().flatten().next().unwrap_or_else(|| panic!("nobody can draft a plan: {drafts:?}"));
    let approvals = world.approvals(plan, world.machines());
    for &id in survivors {
        match world.adopt_plan(id, plan, &approvals)? {
            Ok(()) => {}
            Err(Error::Behind(_) | Error::MissingBlock(..) | Error::NoState | Error::InReplay) => {
                world.coverage.note("survivor lagged");
                world.give_digest(id, plan);
            }
            Err(error) => panic!("m{id} refuses the plan: {error}"),
        }
    }
    world.renew_clients_trust(&plan.checkpoint);
    Ok(plan.clone())
}

/// Starts the survivors, and demands that every request in doubt settles and that each serves every receipt.
pub fn carry_on(world: &mut World, survivors: &[MachineId], plan: &RecoveryPlan) -> Verdict {
    let in_doubt = world.requests_so_far();
    survivors.iter().try_for_each(|&id| world.start(id))?;
    assert!(settle(world, None)?.epoch > plan.checkpoint.epoch());
    wait(world, "every request in doubt is saved", in_doubt)?;
    let load = world.plan.load.take();
    survivors.iter().try_for_each(|&id| serves_every_receipt(world, id))?;
    world.plan.load = load;
    Ok(())
}

fn recover(world: &mut World, survivors: &[MachineId]) -> Verdict<RecoveryPlan> {
    let reports = stand_down(world, survivors);
    let plan = agree(world, survivors, &reports)?;
    carry_on(world, survivors, &plan)?;
    Ok(plan)
}

/// Cuts all power at the instant when a first machine commits an entry. Returns the others, and that entry's position.
fn strike_at_a_commit(world: &mut World) -> Verdict<(Vec<MachineId>, Position)> {
    let before = world.history.position();
    wait(world, "someone commits", |world| world.history.position() > before)?;
    let position = world.history.position();
    let is_behind = |id: &MachineId| world.status(*id).expect("running").position < position;
    let behind = world.machines().filter(is_behind).collect();
    world.crash_everyone(Crash::PowerLoss);
    Ok((behind, position))
}

#[test]
fn a_commit_that_only_a_lost_validator_knew_of_is_kept() -> Verdict {
    for seed in 0..12 {
        let mut world = seven(seed)?;
        world.run_for(ms(97 * seed))?;
        let (behind, committed) = strike_at_a_commit(&mut world)?;
        let survivors = &behind[seed as usize % 4..][..3];
        let reports = stand_down(&mut world, survivors);
        assert!(reports.iter().all(|signed| signed.report.position < committed));
        let plan = agree(&mut world, survivors, &reports)?;
        carry_on(&mut world, survivors, &plan)?;
    }
    Ok(())
}

/// Views fail all the time, so high QCs differ, branches are abandoned and some survivors lack certified blocks.
#[test]
fn a_disaster_amid_timeouts_loses_nothing() -> Verdict {
    let mut timeouts = 0;
    for seed in 0..12 {
        let mut world = seven(seed)?;
        world.link_faults.loss = 20;
        world.run_for(ms(1500 + 211 * seed))?;
        timeouts += world.coverage.count("TimedOut");
        world.crash_everyone(Crash::PowerLoss);
        world.clear_faults();
        recover(&mut world, &[1, 3, 5])?;
    }
    assert!(timeouts > 12);
    Ok(())
}

/// The first to stand down leave a quorum, which goes on committing until the last one does.
#[test]
fn survivors_may_stand_down_one_by_one_while_the_rest_still_commit() -> Verdict {
    let mut world = seven(0)?;
    let mut reports = Vec::new();
    for id in 0..3 {
        settle(&mut world, None)?;
        reports.extend(stand_down(&mut world, &[id]));
        // A restart brings no key back.
        world.start(id)?;
        world.run_for(ms(300))?;
        assert_ne!(world.status(id).expect("running").role, Role::Voting);
    }
    world.run_for(seconds(3))?;
    world.crash_everyone(Crash::Kill);
    let plan = agree(&mut world, &[0, 1, 2], &reports)?;
    carry_on(&mut world, &[0, 1, 2], &plan)
}

#[test]
fn a_disaster_at_any_step_of_a_handover_loses_nothing() -> Verdict {
    use Step::*;
    let mut unsigned = 0;
    for step in [Copying, RollCall, CloseProposed, CloseCommitted, CheckpointHalfSigned, FirstBlock]
        .into_iter()
        .chain([CheckpointKnownOnlyTo(1), CheckpointKnownOnlyTo(2)])
    {
        let mut world = reach(step)?;
        world.crash_everyone(Crash::PowerLoss);
        // They hold a third of the old committee, and half of the new.
        let survivors = [2, 4, 5, 6];
        let plan = recover(&mut world, &survivors)?;
        let before = &world.history.checkpoints()[plan.checkpoint.epoch().0 as usize - 1];
        unsigned += usize::from(before.is_unsigned() && before.checkpoint.epoch() > Epoch(0));

        // A lost member comes back with nothing, fetches all the history, and is seated by an ordinary roll call.
        destroy(&mut world, &[3]);
        world.give_digest(3, &plan);
        let complete = world.coverage.count("HistoryComplete");
        world.start(3)?;
        wait(&mut world, "m3 has all the history", |world| {
            world.coverage.count("HistoryComplete") > complete
        })?;
        wait_for_role(&mut world, 3, Role::Observing)?;
        // It would wait for the others that are lost.
        for lost in [0, 1, 7] {
            let member = world.member(lost).expect("it was admitted");
            carry(&mut world, Motion::CancelJoin { member })?;
        }
        let call = world.call_close();
        wait(&mut world, "the call is saved", |world| world.saved(call).is_some())?;
        wait_for_role(&mut world, 3, Role::Voting)?;
    }
    assert!(unsigned > 0, "no disaster came between a close and its checkpoint");
    Ok(())
}

/// The old committee's survivors know of the close, and cannot tell whether the new committee has saved anything.
#[test]
fn a_branch_that_closes_its_epoch_needs_witnesses_from_the_next_committee_too() -> Verdict {
    let mut world = reach(Step::CheckpointHalfSigned)?;
    world.crash_everyone(Crash::PowerLoss);
    let survivors = [0, 1, 2, 3];
    let reports = stand_down(&mut world, &survivors);
    let drafts = survivors.map(|id| world.draft_plan(id, &reports));
    assert!(drafts.iter().all(Result::is_err), "{drafts:?}");
    let is_short = |draft: &_| {
        matches!(draft, Err(Error::TooFewWitnesses { epoch: Epoch(2), witnessed: 33, needed: 34 }))
    };
    assert!(drafts.iter().any(is_short), "{drafts:?}");
    Ok(())
}

#[test]
fn a_branch_that_closes_its_epoch_still_needs_witnesses_from_the_old_committee() -> Verdict {
    let mut world = reach(Step::CheckpointHalfSigned)?;
    world.crash_everyone(Crash::Kill);
    let survivors = [5, 6, 7];
    let reports = stand_down(&mut world, &survivors);
    let drafts = survivors.map(|id| world.draft_plan(id, &reports));
    let is_short = |draft: &_| matches!(draft, Err(Error::TooFewWitnesses { epoch: Epoch(1), .. }));
    assert!(drafts.iter().all(Result::is_err) && drafts.iter().any(is_short), "{drafts:?}");
    Ok(())
}

/// They stood down after answering the roll call, and the next committee, which names those answers, still forms.
#[test]
fn a_survivor_cannot_vote_with_the_key_that_it_offered_for_the_next_epoch() -> Verdict {
    let mut world = reach(Step::CloseCommitted)?;
    stand_down(&mut world, &[3]);
    wait_for_epoch(&mut world, Epoch(2))?;
    world.start(3)?;
    wait_for_role(&mut world, 3, Role::Observing)?;
    assert!(world.stake(3) > 0);
    Ok(())
}

#[test]
fn a_member_that_lost_its_keys_keeps_its_seat_by_reporting_but_is_no_witness() -> Verdict {
    let mut world = seven(0)?;
    world.crash_everyone(Crash::Kill);
    destroy(&mut world, &[3, 4, 5, 6]);
    let mut reports = stand_down(&mut world, &[0, 1, 3, 4]);
    let refused = world.draft_plan(0, &reports);
    assert!(matches!(refused, Err(Error::TooFewWitnesses { witnessed: 20, needed: 24, .. })), "{refused:?}");

    reports.extend(stand_down(&mut world, &[2]));
    let plan = agree(&mut world, &[0, 1, 2, 3, 4], &reports)?;
    assert_eq!(stakes(&world), [10, 10, 10, 10, 10, 0, 0]);
    // The three with data are no quorum, so the other two must sync the state before anything commits.
    carry_on(&mut world, &[0, 1, 2, 3, 4], &plan)
}

/// It stood down, the network went on after all, and a roll call gave it another key.
#[test]
fn a_report_from_before_a_member_was_seated_again_makes_it_no_witness() -> Verdict {
    let mut world = seven(0)?;
    let mut reports = stand_down(&mut world, &[0]);
    world.start(0)?;
    wait_for_role(&mut world, 0, Role::Observing)?;
    hand_over(&mut world)?;
    wait_for_role(&mut world, 0, Role::Voting)?;
    world.run_for(ms(100))?;
    world.crash_everyone(Crash::Kill);
    reports.extend(stand_down(&mut world, &[1, 2]));
    let refused = world.draft_plan(1, &reports);
    assert!(matches!(refused, Err(Error::TooFewWitnesses { witnessed: 20, .. })), "{refused:?}");
    assert!(matches!(world.draft_plan(0, &reports), Err(Error::OwnReportMissing)));
    Ok(())
}

#[test]
fn a_survivor_that_is_epochs_behind_replays_across_the_recovery() -> Verdict {
    let mut world = seven(0)?;
    world.crash(3, Crash::Kill);
    (0..2).try_for_each(|_| hand_over(&mut world))?;
    world.crash_everyone(Crash::Kill);
    let plan = recover(&mut world, &[3, 0, 1, 2])?;
    assert!(world.coverage.count("survivor lagged") > 0 && world.coverage.count("ReplayEnded") > 0);
    assert_eq!(plan.checkpoint.next.len(), 4);
    wait_for_role(&mut world, 3, Role::Voting)
}

#[test]
fn false_reports_are_refused_or_harmless() -> Verdict {
    let mut world = seven(0)?;
    let (behind, _) = strike_at_a_commit(&mut world)?;
    let (liar, honest) = (behind[0], &behind[1..4]);
    let (own, reports) = (stand_down(&mut world, &[liar]).remove(0).report, stand_down(&mut world, honest));
    let with = |world: &World, lie: &dyn Fn(&mut Report)| {
        let mut report = own.clone();
        lie(&mut report);
        [&reports[..], &[world.sign_report(liar, report)]].concat()
    };
    let refusal = |lie: &dyn Fn(&mut Report)| {
        let drafts = honest.iter().map(|&id| world.draft_plan(id, &with(&world, lie)));
        let errors: Vec<_> = drafts.map(|draft| draft.expect_err("a false report was taken")).collect();
        format!("{errors:?}")
    };
    assert!(refusal(&|it| it.certificates[0].vote_data.block.height = Height(999)).contains("FalseReport"));
    let emptied = |it: &mut Report| it.blocks.iter_mut().for_each(|block| block.payload = Payload::default());
    assert!(refusal(&emptied).contains("payload"));
    assert!(refusal(&|it| it.offer = reports[0].report.offer).contains("does not hold"));
    let copied =
        |it: &mut Report| (it.offer, it.possession) = (reports[0].report.offer, reports[0].report.possession);
    assert!(refusal(&copied).contains("does not hold"));
    let twice = world.draft_plan(honest[0], &[&reports[..], &reports[..1]].concat());
    assert!(matches!(twice, Err(Error::SharedKey(..))), "{twice:?}");
    assert!(refusal(&|it| it.position = Position(u64::MAX)).contains("Behind"));
    let stranger = (0..7).find(|id| !behind[..4].contains(id)).expect("there are seven");
    let impersonated = world.history.seats(Epoch(1))[stranger].node_key;
    assert!(refusal(&|it| it.node_key = impersonated).contains("Signature"));

    // The one lie that cannot be detected is to have seen nothing.
    let blank = with(&world, &|it| (it.certificates, it.blocks, it.position) = Default::default());
    let plan = agree(&mut world, honest, &blank)?;
    world.give_digest(liar, &plan);
    carry_on(&mut world, &behind[..4], &plan)
}

#[test]
fn a_plan_is_adopted_only_if_it_follows_from_its_reports_and_a_quorum_has_approved() -> Verdict {
    let mut world = seven(0)?;
    destroy(&mut world, &[3, 4, 5, 6]);
    world.run_for(seconds(1))?;
    let reports = stand_down(&mut world, &[0, 1, 2]);
    let plan = world.draft_plan(0, &reports).expect("a blocking set has reported");
    let mut adopt = |plan: &RecoveryPlan, approved: &RecoveryPlan, signers: &[MachineId]| {
        let approvals = world.approvals(approved, signers.iter().copied());
        world.adopt_plan(1, plan, &approvals)
    };
    let [mut richer, mut later] = [plan.clone(), plan.clone()];
    richer.checkpoint.next[0].stake.0 += 1;
    later.checkpoint.ledger_head.time = Time(u64::MAX / 2);
    let quorum = [0, 1, 2, 3, 4];
    assert!(matches!(adopt(&richer, &richer, &quorum)?, Err(Error::Mismatch(_))));
    assert!(matches!(adopt(&later, &later, &quorum)?, Err(Error::WrongTime)));
    assert!(matches!(adopt(&plan, &richer, &quorum)?, Err(Error::TooFewApprovals { approved: 0, .. })));
    assert!(matches!(
        adopt(&plan, &plan, &[0, 1, 2, 3, 3])?,
        Err(Error::TooFewApprovals { approved: 40, .. })
    ));
    assert!(adopt(&plan, &plan, &quorum)?.is_ok());
    Ok(())
}

/// Every survivor has the high QC on record, and those that held its block have lost their data.
fn lose_certified_blocks(load: Option<Duration>) -> Verdict<(World, Vec<SignedReport>)> {
    let mut world = running(Plan { load, ..Plan::calm(&[10; 7]) })?;
    world.run_for(ms(500))?;
    world.lose_messages(Box::new(|_, to, message| to == 6 && matches!(message, Message::Block(_))));
    world.run_for(ms(300))?;
    world.crash_everyone(Crash::Kill);
    world.heal_network();
    [4, 5].into_iter().for_each(|id| world.wipe(id));
    let reports = stand_down(&mut world, &[4, 5, 6]);
    Ok((world, reports))
}

/// The position of a survivor's export, which must be of the true log, and must not pass for the whole of it.
fn true_export(world: &World, id: MachineId, reports: &[SignedReport]) -> Position {
    let export = world.export(id, reports).expect("it has a certified state");
    let head = export.ledger.tip().ledger_head;
    assert!(is_head_of(world.history.entries(), head) && !export.is_whole_log);
    head.position
}

/// Whether some of the first of these entries give that log root.
pub fn is_head_of(entries: &[Entry], head: LedgerHead) -> bool {
    let mut tree = Frontier::default();
    entries.iter().take(head.position.0 as usize).for_each(|entry| tree.push(entry.hash(), |_, _| ()));
    tree.root() == head.log_root
}

#[test]
fn an_export_is_the_whole_log_only_with_a_blocking_set_of_witnesses_and_no_request_in_flight() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[10; 7]) })?;
    let saved = settle(&mut world, None)?.position;
    world.run_for(ms(300))?;
    let reports = stand_down(&mut world, &[0, 1, 2]);
    assert!(true_export(&world, 0, &reports[..2]) >= saved);
    assert!(world.export(0, &reports).expect("it has a certified state").is_whole_log);

    let mut world = seven(0)?;
    let (behind, committed) = strike_at_a_commit(&mut world)?;
    let reports = stand_down(&mut world, &behind[..3]);
    assert!(true_export(&world, behind[0], &reports) < committed);
    Ok(())
}

/// The opening of a network that one seated member founds alone, which must have each old supply to the unit.
fn opening_with_all_the_money(world: &mut World, id: MachineId) -> Opening {
    let reports = stand_down(world, &[id]);
    let mut export = world.export(id, &reports).expect("it has a certified state");
    let members = export.ledger.committed().members();
    let founder =
        members.iter().find(|it| it.stake.is_some() && !it.accused && !it.evicted).expect("one sits").id;
    let opening = export.opening(&[founder], Some(founder)).expect("it has a bond");
    let mut sums = BTreeMap::from([(opening.rules.stake_currency, u128::from(opening.founders[0].stake.0))]);
    for opened in export.accounts(&opening) {
        let account = opened.expect("its pages are whole").account;
        assert!(account.held == 0 && (account.owner.0 as usize) < opening.clients.len());
        *sums.entry(account.currency).or_default() += u128::from(account.balance);
    }
    for known in export.ledger.currencies() {
        assert_eq!(sums.get(&known.currency).copied().unwrap_or(0), known.supply, "{}", known.currency);
    }
    opening
}

#[test]
fn an_export_amid_holds_and_churn_has_all_the_money() -> Verdict {
    let mut holds = 0;
    for seed in 0..8 {
        let mut world = World::new(Plan::draw(seed))?;
        world.open_market()?;
        let mut phase = FaultPhase::new(&world);
        (0..=seed % 4).try_for_each(|_| phase.inject_round(&mut world))?;
        world.crash_everyone(Crash::Kill);
        world.clear_faults();
        for &id in phase.sound() {
            let reports = stand_down(&mut world, &[id]);
            match world.export(id, &reports) {
                Ok(mut export) => holds += export.ledger.holds().expect("its pages are whole").len(),
                Err(Error::NoState | Error::InReplay) => continue,
                Err(error) => panic!("seed {seed}: m{id} cannot export: {error}"),
            }
            opening_with_all_the_money(&mut world, id);
        }
    }
    assert!(holds > 0, "no export had an open hold");
    Ok(())
}

#[test]
fn stake_that_was_forfeited_is_exported_to_an_account_that_nobody_can_spend() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[40, 30, 30]) })?;
    hand_over(&mut world)?;
    assert!(world.accuse_with_retired_key(0, 2));
    wait(&mut world, "the evidence is on the log", |world| world.history.was_accused(world.member(2)))?;
    let member = world.member(2).expect("it is a founder");
    carry(&mut world, Motion::Evict { member })?;
    settle(&mut world, Some(0))?;
    let opening = opening_with_all_the_money(&mut world, 0);
    let released = Vec::from_iter(opening.released.iter().map(|it| (it.member, it.amount, it.is_frozen)));
    assert_eq!(released, [(world.member(1), 30, false), (None, 30, true)]);
    Ok(())
}

#[test]
fn a_log_cannot_go_on_without_certified_blocks_that_nobody_holds() -> Verdict {
    for load in [None, Some(ms(20))] {
        let (world, reports) = lose_certified_blocks(load)?;
        let refused = world.draft_plan(6, &reports);
        assert!(matches!(refused, Err(Error::MissingBlock(..))), "{refused:?}");
        assert!(true_export(&world, 6, &reports) >= reports[2].report.position);
    }
    Ok(())
}

/// The witnesses hide their certificates. It shows that the other scripts could fail.
#[test]
fn witnesses_that_lie_beyond_the_bound_can_lose_committed_entries() -> Verdict {
    let (mut world, mut reports) = lose_certified_blocks(Some(ms(20)))?;
    for (id, signed) in (4..).zip(&mut reports) {
        let (certificates, blocks) = Default::default();
        *signed = world.sign_report(id, Report { certificates, blocks, ..signed.report.clone() });
    }
    let plan = world.draft_plan(6, &reports).expect("nothing shows the lie");
    let approvals = world.approvals(&plan, 0..5);
    let violation = world.adopt_plan(6, &plan, &approvals).expect_err("nothing was lost");
    assert!(violation.to_string().contains("two entries at"), "{violation}");
    Ok(())
}

/// Runs a step once for each write that it makes to either disk, from the same start, and cuts the power at that write.
/// `resume` is then given the step's result, if it got as far as that. The last run is of the whole step.
fn cut_power_at_every_write<T>(
    world: &mut World,
    (id, disks): (MachineId, usize),
    step: impl Fn(&mut World) -> Verdict<Result<T, Error>>,
    mut resume: impl FnMut(&mut World, Option<T>) -> Verdict,
) -> Verdict {
    world.back_up(id);
    world.back_up_cosigner(id);
    for disk in 0..disks {
        for writes in 0.. {
            world.restore(id, true);
            world.restore_cosigner(id);
            world.back_up(id);
            world.back_up_cosigner(id);
            let [data, keys] = world.disks(id);
            [data, keys, world.cosigner_disk(id)][disk].fail_after(writes);
            let result = step(world)?;
            world.crash(id, Crash::PowerLoss);
            world.crash_cosigner(id, Crash::PowerLoss);
            let is_whole = result.is_ok();
            assert!(if is_whole {
                writes > 0
            } else {
                matches!(result, Err(Error::Store(_) | Error::Cosigner(_)))
            });
            resume(world, result.ok())?;
            if is_whole {
                break;
            }
        }
    }
    Ok(())
}

#[test]
fn every_step_survives_a_power_loss_at_every_write() -> Verdict {
    let mut world = seven(0)?;
    let (behind, _) = strike_at_a_commit(&mut world)?;
    let (survivors, mut reports) = (&behind[..3], Vec::new());
    for &id in survivors {
        let seated = world.history.seats(Epoch(1))[id].voting_key;
        let report_again = |world: &mut World, released: Option<SignedReport>| {
            let again = world.stand_down(id).expect("its disks work");
            assert_eq!(again.report.erased, [seated]);
            assert!(released.is_none_or(|released| released == again));
            Ok(())
        };
        cut_power_at_every_write(&mut world, (id, 3), |world| Ok(world.stand_down(id)), report_again)?;
        reports.extend(stand_down(&mut world, &[id]));
    }

    let plan = world.draft_plan(survivors[0], &reports).expect("a blocking set has reported");
    let approvals = world.approvals(&plan, world.machines());
    for &id in survivors {
        let adopt = |world: &mut World| world.adopt_plan(id, &plan, &approvals);
        cut_power_at_every_write(&mut world, (id, 2), adopt, |world, adopted| {
            if adopted.is_none() {
                adopt(world)?.expect("it adopts at the second try");
                world.crash(id, Crash::PowerLoss);
            }
            // With no approvals, this passes only if the log is at the checkpoint already.
            world.adopt_plan(id, &plan, &[])?.expect("it has adopted");
            Ok(())
        })?;
    }
    world.renew_clients_trust(&plan.checkpoint);
    carry_on(&mut world, survivors, &plan)
}

#[test]
fn a_second_disaster_is_recovered_from_even_before_the_first_has_committed_anything() -> Verdict {
    for has_run in [false, true] {
        let mut world = seven(0)?;
        world.crash_everyone(Crash::PowerLoss);
        let reports = stand_down(&mut world, &[0, 1, 2, 3]);
        let first = agree(&mut world, &[0, 1, 2, 3], &reports)?;
        if has_run {
            carry_on(&mut world, &[0, 1, 2, 3], &first)?;
        }
        world.crash_everyone(Crash::PowerLoss);
        let second = recover(&mut world, &[0, 1])?;
        assert!(second.checkpoint.recovers_from(first.checkpoint.digest()));

        // One that has seen neither replays both.
        world.give_digest(6, &second);
        world.start(6)?;
        wait_for_role(&mut world, 6, Role::Observing)?;
        serves_every_receipt(&mut world, 6)?;
        let recoveries =
            world.history.entries().iter().filter(|entry| entry.content == Content::DisasterRecovery);
        assert_eq!(recoveries.count(), 2);
    }
    Ok(())
}

#[test]
fn lost_validators_that_return_with_their_keys_commit_nothing_until_they_are_given_the_digest() -> Verdict {
    let mut world = seven(0)?;
    let lost = [3, 4, 5, 6];
    world.partition(&lost, false);
    world.run_for(seconds(1))?;
    let plan = recover(&mut world, &[0, 1, 2])?;
    world.heal_network();
    lost.into_iter().for_each(|id| _ = world.pay(Some(id)));
    world.run_for(seconds(3))?;
    for id in lost {
        let status = world.status(id).expect("running");
        assert!(status.epoch == Epoch(1) && status.position < plan.checkpoint.ledger_head.position);
    }
    assert!(world.status(0).expect("running").rivals.is_empty(), "a node that lags is no rival");

    for id in lost {
        world.crash(id, Crash::Kill);
        world.give_digest(id, &plan);
        world.start(id)?;
        wait_for_role(&mut world, id, Role::Observing)?;
    }
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [10; 7]);
    Ok(())
}

/// Random faults, attacks and churn come first. Correct machines then report one by one, and the rest are lost as soon
/// as any plan can be made, so that there is never a witness to spare.
fn disaster_after_random_faults(seed: u64) -> Verdict {
    let mut world = World::new(Plan::draw(seed))?;
    let mut phase = FaultPhase::new(&world);
    (0..=seed % 8).try_for_each(|_| phase.inject_round(&mut world))?;
    world.crash_everyone(if seed.is_multiple_of(2) { Crash::PowerLoss } else { Crash::Kill });
    world.clear_faults();
    world.machines().for_each(|id| world.skew_clock(id, 0));

    let mut sound = Vec::from_iter(phase.sound().iter().copied());
    let first = seed as usize % sound.len();
    sound.rotate_left(first);
    let (mut survivors, mut reports) = (Vec::new(), Vec::new());
    for id in sound {
        survivors.push(id);
        reports.extend(stand_down(&mut world, &[id]));
        if survivors.iter().any(|&id| world.draft_plan(id, &reports).is_ok()) {
            break;
        }
    }
    let plan = agree(&mut world, &survivors, &reports)?;
    survivors.iter().try_for_each(|&id| world.start(id))?;
    let payment = world.pay(None);
    world.run_until("a transfer is saved", PROGRESS_LIMIT, |world| world.saved(payment).is_some())?;
    assert!(world.saved(payment).expect("just seen").epoch > plan.checkpoint.epoch());
    Ok(())
}

fn disasters_after_random_faults(mut seeds: Range<u64>) -> Verdict {
    seeds.try_for_each(|seed| disaster_after_random_faults(seed).inspect_err(|_| eprintln!("seed {seed}")))
}

#[test]
fn a_disaster_after_random_faults_loses_nothing() -> Verdict {
    disasters_after_random_faults(0..16)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_disaster_after_random_faults_loses_nothing_over_many_seeds() -> Verdict {
    disasters_after_random_faults(16..1000)
}

/// The whole committee is replaced. The newcomers answer the roll call, miss the last blocks, and get the signed checkpoint.
/// Then the old machines burn. Every seat of the new committee is an honest witness, with its keys and its data.
fn lose_the_leavers_at_once() -> Verdict<(World, Vec<SignedReport>, Position)> {
    lose_the_leavers_after(1, Rc::default())
}

/// The same, with so many payments in the last blocks. `missed` collects the blocks that the newcomers do not get.
fn lose_the_leavers_after(
    payments: usize,
    missed: Rc<RefCell<BTreeMap<Height, Block>>>,
) -> Verdict<(World, Vec<SignedReport>, Position)> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let new = newcomers(&mut world, &[25; 4])?;
    (0..4).for_each(|id| world.leave(id));
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    // One leaver is down, so the roll call waits out its grace period.
    world.crash(3, Crash::Kill);
    world.call_close();
    wait(&mut world, "the roll call opens", |world| world.coverage.count("RollCallOpened") > 0)?;
    world.run_for(ms(200))?;
    world.lose_messages(Box::new(move |_, to, message| {
        if let Message::Block(block) = message {
            missed.borrow_mut().insert(block.header().height, Block::clone(block));
        }
        to >= 4
            && matches!(
                message,
                Message::Block(_) | Message::Shard(_) | Message::Entries { .. } | Message::StateSync(_)
            )
    }));
    (1..payments).try_for_each(|_| settle(&mut world, Some(0)).map(drop))?;
    let saved = settle(&mut world, Some(0))?;
    assert_eq!(saved.epoch, Epoch(1));
    wait(&mut world, "the newcomers have the checkpoint", |world| {
        new.iter().all(|&id| world.status(id).is_some_and(|status| status.epoch == Epoch(2)))
    })?;
    world.run_for(ms(100))?;
    assert_eq!(stakes(&world), [0, 0, 0, 0, 25, 25, 25, 25]);
    destroy(&mut world, &[0, 1, 2, 3]);
    new.iter().for_each(|&id| world.crash(id, Crash::Kill));
    let reports = stand_down(&mut world, &new);
    assert!(reports.iter().all(|signed| signed.report.checkpoint.checkpoint.epoch() == Epoch(1)));
    Ok((world, reports, saved.position))
}

#[test]
fn survivors_that_have_a_checkpoint_but_not_its_last_blocks_cannot_carry_the_log_on() -> Verdict {
    let (world, reports, saved) = lose_the_leavers_at_once()?;
    for id in 4..8 {
        assert!(true_export(&world, id, &reports) < saved);
        assert!(world.export(id, &reports).expect("just made").claimed_position > saved);
        let refused = world.draft_plan(id, &reports);
        assert!(matches!(refused, Err(Error::UnreachableClose(Epoch(1)))), "{refused:?}");
    }
    Ok(())
}

/// The last report, as it would be if its node had logged these blocks too.
fn with_blocks(world: &World, reports: &[SignedReport], blocks: &[Block]) -> Vec<SignedReport> {
    let mut report = reports[3].report.clone();
    report.blocks.extend_from_slice(blocks);
    [&reports[..3], &[world.sign_report(7, report)]].concat()
}

/// The blocks up to the one that closes the epoch, and the one after, which certifies it.
fn up_to_the_close(missed: &RefCell<BTreeMap<Height, Block>>, reports: &[SignedReport]) -> Vec<Block> {
    let head = reports[0].report.checkpoint.checkpoint.ledger_head;
    let mut blocks = Vec::from_iter(missed.take().into_values().filter(|it| it.header().epoch == head.epoch));
    blocks.truncate(blocks.iter().position(|it| it.header().time == head.time).expect("it closed") + 2);
    blocks
}

/// A survivor has the closing block, but was cut off before its QC. The checkpoint proves that block as well as a QC would.
#[test]
fn a_close_whose_blocks_a_survivor_holds_without_their_qc_is_kept() -> Verdict {
    let missed = Rc::default();
    let (mut world, reports, saved) = lose_the_leavers_after(1, Rc::clone(&missed))?;
    let blocks = up_to_the_close(&missed, &reports);
    let reports = with_blocks(&world, &reports, &blocks[..blocks.len() - 1]);
    let plan = agree(&mut world, &[4, 5, 6, 7], &reports)?;
    assert!(plan.checkpoint.epoch() == Epoch(2) && plan.checkpoint.ledger_head.position > saved);
    world.clear_faults();
    carry_on(&mut world, &[4, 5, 6, 7], &plan)
}

/// A Byzantine survivor has the leavers' retired keys, and reports the entries and commit certificates of a twin run.
#[test]
fn forged_commits_do_not_keep_a_plan_from_a_close_that_the_survivors_missed() -> Verdict {
    let missed = Rc::default();
    let (mut twin, twins, _) = lose_the_leavers_after(2, Rc::clone(&missed))?;
    let forged = up_to_the_close(&missed, &twins);
    let twins = with_blocks(&twin, &twins, &forged);
    agree(&mut twin, &[4, 5, 6, 7], &twins)?;
    twin.corrupt_at(6, "ledger.pages", 100);
    let entries = stand_down(&mut twin, &[6]).remove(0).report.entries;
    let certificates = Vec::from_iter(forged.iter().map(|block| block.header().justify.clone()));

    let (world, reports, _) = lose_the_leavers_after(1, Rc::clone(&missed))?;
    let blocks = up_to_the_close(&missed, &reports);
    let mut reports = with_blocks(&world, &reports, &blocks[..blocks.len() - 1]);
    let honest = world.draft_plan(4, &reports).expect("the blocks reach the close").checkpoint;
    reports[2] = world.sign_report(6, Report { entries, certificates, ..reports[2].report.clone() });
    assert_eq!(world.draft_plan(4, &reports).unwrap().checkpoint.ledger_head, honest.ledger_head);
    Ok(())
}

/// The same, but no report leads to the close.
#[test]
fn forged_commits_do_not_stand_in_for_a_close_that_no_report_reaches() -> Verdict {
    let missed = Rc::default();
    let (mut twin, twins, _) = lose_the_leavers_after(2, Rc::clone(&missed))?;
    let forged = up_to_the_close(&missed, &twins);
    let twins = with_blocks(&twin, &twins, &forged);
    agree(&mut twin, &[4, 5, 6, 7], &twins)?;
    twin.corrupt_at(6, "ledger.pages", 100);
    let entries = stand_down(&mut twin, &[6]).remove(0).report.entries;
    let certificates = Vec::from_iter(forged.iter().map(|block| block.header().justify.clone()));

    let (world, mut reports, _) = lose_the_leavers_after(1, missed)?;
    reports[2] = world.sign_report(6, Report { entries, certificates, ..reports[2].report.clone() });
    let refused = world.draft_plan(4, &reports);
    assert!(
        matches!(refused, Err(Error::UnreachableClose(Epoch(1)) | Error::MissingBlock(..))),
        "{refused:?}"
    );

    // An export takes them only from a report that its operator gives it, and tells how far its own ledger went.
    let honest = true_export(&world, 4, &[&reports[..2], &reports[3..]].concat());
    let misled = world.export(4, &reports).expect("they might as well be true");
    assert!(misled.own_position <= honest && honest < misled.ledger.tip().ledger_head.position);
    Ok(())
}

/// An operator that knows of a close must not sign away its committee unawares, whatever the plan's reports hold.
#[test]
fn a_plan_overlooks_a_rival_of_the_close_that_it_keeps() -> Verdict {
    let missed = Rc::default();
    let (world, reports, _) = lose_the_leavers_after(1, Rc::clone(&missed))?;
    let (_, twins, _) = lose_the_leavers_after(2, Rc::default())?;
    let closes = [&reports, &twins].map(|reports| &reports[0].report.checkpoint.checkpoint);
    let whole = with_blocks(&world, &reports, &up_to_the_close(&missed, &reports));
    let plan = world.draft_plan(4, &whole).expect("the blocks reach the close");
    assert_eq!(closes.map(|close| plan.overlooks(close)), [false, true]);
    assert!(!plan.overlooks(&plan.checkpoint));
    Ok(())
}

/// A closing block can be certified and then abandoned. One from a twin run, which has the same keys, stands for that.
#[test]
fn a_certified_rival_of_a_signed_close_is_not_taken_for_it() -> Verdict {
    let missed = Rc::default();
    let (_, twins, _) = lose_the_leavers_after(2, Rc::clone(&missed))?;
    let (world, reports, _) = lose_the_leavers_at_once()?;
    assert_ne!(twins[0].report.checkpoint, reports[0].report.checkpoint);
    let reports = with_blocks(&world, &reports, &up_to_the_close(&missed, &twins));
    let refused = world.draft_plan(5, &reports);
    assert!(matches!(refused, Err(Error::UnreachableClose(Epoch(1)))), "{refused:?}");
    Ok(())
}

pub fn open(world: &World, id: MachineId) -> Result<(Store, Recovered), Error> {
    let [data, keys] = world.disks(id);
    Ok(Store::open(Arc::new(data), Arc::new(keys), world.plan.store.clone())?)
}

/// No signature covers a block that has no QC, so a false one may be anything.
#[test]
fn false_blocks_do_not_reach_a_signed_close() -> Verdict {
    let missed = Rc::default();
    let (world, reports, _) = lose_the_leavers_after(1, Rc::clone(&missed))?;
    let mut blocks = up_to_the_close(&missed, &reports);
    blocks.pop();
    let mut forged = blocks.last().expect("it closed").clone();
    forged.payload = Payload::default();
    forged.proposal.header.payload_hash = forged.payload.hash();
    let (mut with_both, last) = (blocks.clone(), blocks.len() - 1);
    with_both.push(forged.clone());
    blocks[last] = forged;
    let refused = world.draft_plan(4, &with_blocks(&world, &reports, &blocks));
    assert!(matches!(refused, Err(Error::UnreachableClose(Epoch(1)))), "{refused:?}");
    assert!(world.draft_plan(4, &with_blocks(&world, &reports, &with_both)).is_ok());
    Ok(())
}

/// One member goes down, and the whole committee is then replaced. The other leavers burn, and so do two newcomers. Each
/// side drafts a plan from its own reports, and its own operators sign it. Gives the two verdicts, the leavers' first.
fn each_committee_recovers_alone(sees_the_requests: bool) -> Verdict<[Result<(), Error>; 2]> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    if !sees_the_requests {
        world.crash(3, Crash::Kill);
    }
    newcomers(&mut world, &[25; 4])?;
    (0..4).for_each(|id| world.leave(id));
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    if sees_the_requests {
        settle(&mut world, Some(3))?;
        world.crash(3, Crash::Kill);
    }
    hand_over(&mut world)?;
    assert_eq!(settle(&mut world, Some(4))?.epoch, Epoch(2));
    assert_eq!(stakes(&world), [0, 0, 0, 0, 25, 25, 25, 25]);
    destroy(&mut world, &[0, 1, 2, 6, 7]);
    [4, 5].into_iter().for_each(|id| world.crash(id, Crash::Kill));
    Ok([recover_alone(&mut world, &[3], 0..4), recover_alone(&mut world, &[4, 5], 4..8)])
}

/// Whether a plan passes, with the reports of these survivors and the approvals of these operators.
fn recover_alone(
    world: &mut World,
    survivors: &[MachineId],
    operators: impl IntoIterator<Item = MachineId>,
) -> Result<(), Error> {
    let reports = stand_down(world, survivors);
    let plan = world.draft_plan(survivors[0], &reports)?;
    let (approvals, time) = (world.approvals(&plan, operators), plan.checkpoint.ledger_head.time);
    let (store, recovered) = open(world, survivors[0])?;
    let survivor = Survivor { store: &store, recovered, node_key: reports[0].report.node_key };
    Recovery::check(survivor, plan, time)?.approve(&approvals).map(drop)
}

/// The survivor has seen every request. The first newcomer alone is seated, and goes on with the log.
#[test]
fn a_join_that_missed_the_roll_call_does_not_outweigh_the_committee_that_it_seats() -> Verdict {
    let mut plan = Plan { load: None, ..Plan::calm(&[25; 4]) };
    plan.tuning.grace_ms = 60_000;
    let mut world = running(plan)?;
    let first = world.join(40);
    (0..4).for_each(|id| world.leave(id));
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.call_close();
    wait(&mut world, "the roll call opens", |world| world.coverage.count("RollCallOpened") >= 4)?;
    let late = world.join(100);
    wait(&mut world, "its wish is on the log too", World::changes_are_logged)?;
    settle(&mut world, Some(3))?;
    world.run_for(ms(200))?;
    world.crash(3, Crash::Kill);
    world.start(first)?;
    wait_for_epoch(&mut world, Epoch(2))?;
    assert_eq!(stakes(&world), [0, 0, 0, 0, 40, 0]);
    destroy(&mut world, &[0, 1, 2]);
    let verdict = recover_alone(&mut world, &[3], (0..4).chain([late]));
    assert!(matches!(verdict, Err(Error::TooFewWitnesses { epoch: Epoch(1), .. })), "{verdict:?}");
    let verdict = recover_alone(&mut world, &[3], 0..6);
    assert!(
        matches!(verdict, Err(Error::TooFewWitnesses { .. })),
        "approvals made up for witnesses: {verdict:?}"
    );
    Ok(())
}

/// The survivor has seen every request and motion. Only m2 means to stay, and it has been evicted.
#[test]
fn an_evicted_member_does_not_outweigh_the_committee_without_it() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[40, 30, 30]) })?;
    hand_over(&mut world)?;
    assert!(world.accuse_with_retired_key(0, 2));
    wait(&mut world, "the evidence is on the log", |world| world.history.was_accused(world.member(2)))?;
    let member = world.member(2).expect("it is a founder");
    carry(&mut world, Motion::Evict { member })?;
    newcomers(&mut world, &[14])?;
    (0..2).for_each(|id| world.leave(id));
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    let position = world.history.position();
    wait(&mut world, "m1 has seen it all", |world| {
        world.status(1).is_some_and(|it| it.position >= position)
    })?;
    world.run_for(ms(200))?;
    world.crash(1, Crash::Kill);
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [0, 0, 0, 14]);
    destroy(&mut world, &[0, 2]);
    let verdict = recover_alone(&mut world, &[1], 0..3);
    assert!(matches!(verdict, Err(Error::TooFewWitnesses { epoch: Epoch(2), .. })), "{verdict:?}");
    Ok(())
}

#[test]
fn leavers_that_missed_the_close_cannot_recover_alone() -> Verdict {
    let verdicts = each_committee_recovers_alone(true)?;
    assert!(
        matches!(verdicts, [Err(Error::TooFewWitnesses { epoch: Epoch(1), .. }), Ok(())]),
        "{verdicts:?}"
    );
    Ok(())
}

#[test]
fn leavers_that_missed_the_requests_too_cannot_recover_alone() -> Verdict {
    let verdicts = each_committee_recovers_alone(false)?;
    assert!(matches!(verdicts, [Err(_), Ok(())]), "{verdicts:?}");
    Ok(())
}
