//! Attempts to block a disaster recovery, or to bias its seats, with copied reports and false dates, and to commit
//! behind its back.

use std::ops::Range;
use std::time::Duration;

use epochal_disaster::{Error, Plan, Report, SignedReport};
use epochal_protocol::{CommitProof, MemberId, Qc};
use epochal_sim::{Crash, FaultPhase, PROGRESS_LIMIT, Verdict, World, ms, seconds};
use epochal_storage::{Committed, Lane, Task};

use crate::disaster::{agree, carry_on, open, seven, stand_down};

/// The honest witnesses are barely a blocking set, so the recovery is blocked if the others cannot tell whom to leave out.
#[test]
fn a_liar_that_copies_an_honest_offer_is_the_only_one_blamed() -> Verdict {
    let mut world = seven(0)?;
    world.crash_everyone(Crash::Kill);
    let (own, mut reports) =
        (stand_down(&mut world, &[3]).remove(0).report, stand_down(&mut world, &[0, 1, 2]));
    let (liar, Report { offer, possession, .. }) = (own.node_key, &reports[0].report);
    reports.insert(0, world.sign_report(3, Report { offer: *offer, possession: *possession, ..own }));
    let refused = world.draft_plan(1, &reports);
    assert!(matches!(refused, Err(Error::FalseReport(blamed, _)) if blamed == liar), "{refused:?}");
    Ok(())
}

/// Reports are public, so anyone has those of the first disaster. Seats for their lost authors would leave no quorum.
#[test]
fn reports_from_an_earlier_disaster_seat_nobody() -> Verdict {
    let mut world = seven(0)?;
    world.crash_everyone(Crash::Kill);
    let earlier = stand_down(&mut world, &[0, 1, 2, 3, 4]);
    let first = agree(&mut world, &[0, 1, 2, 3, 4], &earlier)?;
    carry_on(&mut world, &[0, 1, 2, 3, 4], &first)?;

    world.crash_everyone(Crash::Kill);
    let reports = [&stand_down(&mut world, &[0, 1])[..], &earlier[2..]].concat();
    let second = world.draft_plan(0, &reports).expect("a blocking set has reported");
    let seated: Vec<_> = second.checkpoint.next.iter().map(|seat| seat.member).collect();
    assert_eq!(seated, [MemberId(0), MemberId(1)]);
    let second = agree(&mut world, &[0, 1], &reports)?;
    carry_on(&mut world, &[0, 1], &second)
}

/// Five report, long after the last block. The plan is from m0, whose clock is that far behind.
fn backdated(by: Duration) -> Verdict<(World, Vec<SignedReport>, Plan)> {
    let mut world = seven(0)?;
    world.plan.load = None;
    world.crash_everyone(Crash::Kill);
    world.run_for(by)?;
    world.skew_clock(0, -(by.as_micros() as i64));
    let reports = stand_down(&mut world, &[0, 1, 2, 3, 4]);
    let plan = world.draft_plan(0, &reports).expect("a blocking set has reported");
    world.skew_clock(0, 0);
    Ok((world, reports, plan))
}

/// The trusting period runs from the plan's date, so an early enough one would leave no client able to start.
#[test]
fn a_plan_that_is_dated_before_the_reports_is_refused() -> Verdict {
    let (mut world, _, plan) = backdated(seconds(120))?;
    let approvals = world.approvals(&plan, world.machines());
    let refused = world.adopt_plan(1, &plan, &approvals)?;
    assert!(matches!(refused, Err(Error::WrongTime)), "{refused:?}");
    Ok(())
}

/// It is dated within the skew that is allowed, so its own reports seem to come after it.
#[test]
fn a_plan_that_is_dated_a_little_early_makes_no_report_good_for_the_next_disaster() -> Verdict {
    let (mut world, earlier, first) = backdated(seconds(30))?;
    let approvals = world.approvals(&first, world.machines());
    for id in 0..2 {
        world.adopt_plan(id, &first, &approvals)?.expect("clocks may differ by that much");
    }
    let reports = [&stand_down(&mut world, &[0, 1])[..], &earlier[2..]].concat();
    let second = world.draft_plan(0, &reports).expect("a blocking set has reported");
    assert_eq!(second.checkpoint.next.len(), 2);
    Ok(())
}

/// Nobody is really lost. Correct machines stand down one by one amid random faults, attacks and churn, until some plan
/// can be made. All the others then run on for a while, and whatever they commit must be in that plan.
fn rest_runs_on(seed: u64) -> Verdict {
    let mut world = World::new(epochal_sim::Plan::draw(seed))?;
    let mut phase = FaultPhase::new(&world);
    (0..=seed % 8).try_for_each(|_| phase.inject_round(&mut world))?;
    world.machines().for_each(|id| world.skew_clock(id, 0));

    let mut sound = Vec::from_iter(phase.sound().iter().copied());
    let first = seed as usize % sound.len();
    sound.rotate_left(first);
    let (mut survivors, mut reports, mut plan) = (Vec::new(), Vec::new(), None);
    for id in sound {
        world.run_for(ms(seed * 7 % 90))?;
        world.crash(id, Crash::PowerLoss);
        world.disks(id).iter().for_each(|disk| disk.mend());
        world.cosigner_disk(id).mend();
        survivors.push(id);
        reports.extend(stand_down(&mut world, &[id]));
        plan = survivors.iter().find_map(|&id| Some((id, world.draft_plan(id, &reports).ok()?)));
        if plan.is_some() {
            break;
        }
    }
    let (drafter, plan) = plan.expect("a quorum of correct machines has reported");

    world.clear_faults();
    let others: Vec<_> = world.machines().filter(|id| !survivors.contains(id)).collect();
    others.iter().try_for_each(|&id| world.start(id))?;
    world.run_for(seconds(3))?;
    let approvals = world.approvals(&plan, world.machines());
    world.adopt_plan(drafter, &plan, &approvals)?.expect("it drafted the plan");
    survivors.iter().for_each(|&id| world.give_digest(id, &plan));
    world.renew_clients_trust(&plan.checkpoint);
    survivors.iter().try_for_each(|&id| world.start(id))?;
    let payment = world.pay(Some(drafter));
    world.run_until("a transfer is saved", PROGRESS_LIMIT, |world| world.saved(payment).is_some())
}

fn rest_runs_on_for(mut seeds: Range<u64>) -> Verdict {
    seeds.try_for_each(|seed| rest_runs_on(seed).inspect_err(|_| eprintln!("seed {seed}")))
}

#[test]
fn validators_that_run_on_through_a_recovery_commit_nothing_that_it_lacks() -> Verdict {
    rest_runs_on_for(0..16)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn validators_that_run_on_through_a_recovery_commit_nothing_that_it_lacks_over_many_seeds() -> Verdict {
    rest_runs_on_for(16..500)
}

/// Whoever keeps the backups can write any head into one, and any certificate beside it. It cannot sign that.
#[test]
fn a_state_whose_certificate_the_committee_did_not_sign_gives_no_plan() -> Verdict {
    let mut world = seven(0)?;
    world.run_for(ms(500))?;
    world.crash_everyone(Crash::Kill);
    let reports = stand_down(&mut world, &[0, 1, 2]);
    let (store, recovered) = open(&world, 0).expect("its disks work");
    let Some(CommitProof::Commit(qc)) = recovered.last_commit else { panic!("it has committed a block") };
    let mut forged = Qc::clone(&qc);
    forged.vote_data.view = forged.vote_data.view.next();
    let commit = Committed { executions: Vec::new(), commit_proof: Some(CommitProof::Commit(forged.into())) };
    store.run::<u64>(Lane::Log, vec![Task::Commit(commit), Task::Sync], drop).expect("its disks work");
    drop(store);
    let refused = world.draft_plan(0, &reports);
    assert!(matches!(refused, Err(Error::Uncertified)), "{refused:?}");
    Ok(())
}
