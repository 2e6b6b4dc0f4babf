//! A validator comes back from a snapshot of its disks or of its memory, or runs twice, or its cosigner goes back.
//!
//! A Byzantine validator is played by one whose node and cosigner both go back, so that it denies what it has signed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use epochal_protocol::{Height, View};
use epochal_replica::{CosignerState, Message, Role, Tuning};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

/// Which of a validator's two machines go back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Back {
    Node,
    Cosigner,
    Both,
}

fn back_up(world: &mut World, id: MachineId) {
    world.back_up(id);
    world.back_up_cosigner(id);
}

/// Kills the node in any case, so that it knows only what the disks do.
fn restore(world: &mut World, id: MachineId, back: Back) {
    world.crash(id, Crash::Kill);
    if back != Back::Cosigner {
        world.restore(id, true);
    }
    if back != Back::Node {
        world.restore_cosigner(id);
    }
}

/// Either machine alone may go back. With both the script must fork the log, or it would show nothing.
fn stands_unless_both_go_back(script: impl Fn(Back) -> Verdict) -> Verdict {
    script(Back::Node)?;
    script(Back::Cosigner)?;
    let fork =
        script(Back::Both).expect_err("the script is harmless even to a validator that forgets everything");
    assert!(!fork.to_string().contains("in vain"), "{fork}");
    Ok(())
}

/// Nobody is Byzantine. m0 begins its term while only m1 can hear it. It then comes back from a snapshot while m1 is cut off, so
/// the quorum that reports to it is still in the view before.
#[test]
fn a_validator_that_comes_back_from_a_snapshot_is_not_slashed() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let is_due = |world: &World| leader(world, 1) == 1 && world.next_leaders(1).next() == Some(0);
    world.run_until("m1 leads, and m0 is next", seconds(60), is_due)?;
    world.back_up(0);

    let (has_ended, has_begun) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(false)));
    let begun = has_begun.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        match message {
            Message::Vote(vote) if vote.vote_data.last => has_ended.set(true),
            Message::Block(_) if from == 0 => begun.set(true),
            _ => {}
        }
        has_ended.get() && from < 2 && to >= 2
    }));
    wait(&mut world, "m0 proposes", |_| has_begun.get())?;
    world.run_for(ms(5))?;

    world.restore(0, true);
    let has_proposed = Rc::new(Cell::new(false));
    let proposed = has_proposed.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        proposed.set(proposed.get() || (from == 0 && matches!(message, Message::Block(_))));
        (from == 1 || to == 1) && !proposed.get()
    }));
    world.start(0)?;
    world.run_for(seconds(2))?;
    world.heal_network();
    settle(&mut world, Some(2))?;
    world.run_for(seconds(2))?;
    assert!(!world.history.was_accused(world.member(0)), "m0 has lost its stake");
    Ok(())
}

/// m0 is Byzantine, and all that it does is to deny what it has signed. m1 is honest, and comes back from a snapshot. m2 has
/// given a receipt and is cut off for a while, and m3 was cut off before.
#[test]
fn a_snapshot_and_a_byzantine_validator_do_not_undo_a_receipt_however_long_the_cut() -> Verdict {
    for cut in [5, 20, 120].map(seconds) {
        stands_unless_both_go_back(|back| receipt_stands_after(back, |world| world.run_for(cut)))?;
    }
    Ok(())
}

/// A restored machine may boot with the time of its snapshot, which NTP then puts right.
#[test]
fn a_snapshot_whose_clock_leaps_forward_does_not_undo_a_receipt() -> Verdict {
    stands_unless_both_go_back(|back| {
        receipt_stands_after(back, |world| {
            world.run_for(ms(500))?;
            world.machines().for_each(|id| world.skew_clock(id, 60_000_000));
            world.run_for(seconds(2))
        })
    })
}

#[test]
fn a_snapshot_that_is_paused_after_its_start_does_not_undo_a_receipt() -> Verdict {
    stands_unless_both_go_back(|back| {
        receipt_stands_after(back, |world| {
            world.run_for(ms(500))?;
            world.pause(1, seconds(6));
            world.run_for(seconds(8))
        })
    })
}

fn receipt_stands_after(back: Back, cut: impl Fn(&mut World) -> Verdict) -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    world.judge_outcomes_only();
    world.partition(&[3], true);
    world.run_for(ms(20))?;
    [0, 1].into_iter().for_each(|id| back_up(&mut world, id));
    let saved = settle(&mut world, Some(2))?;

    restore(&mut world, 0, Back::Both);
    restore(&mut world, 1, back);
    world.heal_network();
    world.partition(&[2], true);
    [0, 1].into_iter().try_for_each(|id| world.start(id))?;
    let later = world.pay(Some(3));
    cut(&mut world)?;

    world.heal_network();
    wait(&mut world, "the later transfer is saved", |world| world.saved(later).is_some())?;
    assert!(world.saved(later).is_some_and(|later| later.position > saved.position));
    Ok(())
}

/// m1 is paused, which leaves a snapshot of its memory, and a copy of it helps m2 to a receipt. Then the copy is gone, the snapshot
/// resumes, m0 denies the receipt, and m2 is cut off. The snapshot's clock may or may not show its age.
#[test]
fn a_snapshot_of_the_memory_does_not_undo_a_receipt() -> Verdict {
    for (age, cut) in [(0, 2), (0, 20), (31, 5), (31, 20)] {
        let script = |is_cosigner_back: bool| -> Verdict {
            let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
            world.judge_outcomes_only();
            world.partition(&[3], true);
            world.run_for(ms(20))?;
            world.pause(1, seconds(1000));
            world.run_for(ms(20))?;
            [0, 1].into_iter().for_each(|id| back_up(&mut world, id));
            let copy = world.clone_node(1);
            world.partition(&[3], true);
            world.partition(&[1], true);
            world.start(copy)?;
            let saved = settle(&mut world, Some(2))?;

            world.crash(copy, Crash::Kill);
            restore(&mut world, 0, Back::Both);
            if is_cosigner_back {
                world.restore_cosigner(1);
            }
            world.heal_network();
            world.partition(&[2], true);
            world.run_for(seconds(age))?;
            world.resume(1);
            world.start(0)?;
            let later = world.pay(Some(3));
            world.run_for(seconds(cut))?;
            world.heal_network();
            wait(&mut world, "the later transfer is saved", |world| world.saved(later).is_some())?;
            assert!(world.saved(later).is_some_and(|later| later.position > saved.position));
            Ok(())
        };
        script(false)?;
        assert!(
            cut == 2 || script(true).is_err(),
            "the script is harmless even if the cosigner goes back too"
        );
    }
    Ok(())
}

/// The two take the cosigner from each other whenever one is paused, and each is on its own side of a cut. The checker judges
/// them as one validator.
#[test]
fn two_copies_of_a_node_sign_as_one_validator() -> Verdict {
    let mut world = running(Plan { audit: 0, ..Plan::calm(&[25; 4]) })?;
    let copy = world.clone_node(1);
    world.start(copy)?;
    world.run_for(seconds(1))?;
    assert_eq!(world.status(copy).map(|status| status.cosigner), Some(CosignerState::Busy));
    world.crash(3, Crash::Kill);
    settle(&mut world, Some(0))?;

    for (leaves, takes_over) in [(1, copy), (copy, 1)].into_iter().cycle().take(6) {
        world.break_cosigner_link(leaves);
        world.partition(&[leaves], true);
        wait_for_role(&mut world, takes_over, Role::Voting)?;
        settle(&mut world, Some(0))?;
        world.start_cosigner(leaves);
        world.run_for(ms(300))?;
        world.heal_network();
    }
    assert!(world.coverage.count("CosignerOpened") >= 10 && !world.history.was_accused(world.member(1)));
    Ok(())
}

/// Without m3, every certificate has m0's signature, and m0 is needed.
#[test]
fn a_bare_quorum_commits_within_two_seconds_of_a_kill_or_a_restore() -> Verdict {
    for back in [None, Some(Back::Node), Some(Back::Cosigner)] {
        for phase in (0..1000).step_by(70).map(ms) {
            let mut world = running(Plan { tuning: Tuning::default(), ..Plan::calm(&[25; 4]) })?;
            back_up(&mut world, 0);
            world.crash(3, Crash::Kill);
            world.run_for(seconds(2) + phase)?;
            world.crash(0, Crash::Kill);
            back.into_iter().for_each(|back| restore(&mut world, 0, back));
            let later = world.pay(Some(1));
            world.run_for(ms(300))?;
            world.start(0)?;
            world.run_until(&format!("it is saved after {back:?}"), ms(1700), |world| {
                world.saved(later).is_some()
            })?;
        }
    }
    Ok(())
}

/// The checker holds m0's signatures against those that it made before the restore.
#[test]
fn a_needed_validator_that_loses_power_twice_in_its_start_after_a_restore_contradicts_nothing() -> Verdict {
    for life in (0..12).map(ms).chain([seconds(10)]) {
        let mut world = running(Plan::calm(&[25; 4]))?;
        world.back_up(0);
        world.crash(3, Crash::Kill);
        world.run_for(seconds(2))?;
        settle(&mut world, Some(1))?;
        world.restore(0, true);
        for _ in 0..2 {
            world.start(0)?;
            world.run_for(life)?;
            world.crash(0, Crash::PowerLoss);
        }
        world.start(0)?;
        settle(&mut world, Some(1))?;
        world.start(3)?;
        world.crash(1, Crash::Kill);
        settle(&mut world, Some(0))?;
    }
    Ok(())
}

#[test]
fn a_bare_quorum_that_loses_power_with_its_cosigners_commits_again() -> Verdict {
    let mut world = running(Plan::calm(&[25; 4]))?;
    world.crash(3, Crash::Kill);
    for _ in 0..3 {
        settle(&mut world, Some(0))?;
        world.crash_everyone(Crash::PowerLoss);
        (0..3).try_for_each(|id| world.start(id))?;
    }
    settle(&mut world, Some(0)).map(drop)
}

/// The sync is one of a close's, among which are those that make and erase halves. A half that only the page cache held would go
/// with the power, and the quorum with it.
#[test]
fn a_bare_quorum_goes_on_after_a_cosigner_fails_a_sync_and_later_loses_power() -> Verdict {
    for syncs in 0..24 {
        let mut world = running(Plan { seed: syncs, load: None, ..Plan::calm(&[25; 3]) })?;
        world.fail_cosigner_sync(0, syncs);
        hand_over(&mut world)?;
        world.back_up(0);
        settle(&mut world, None)?;
        world.crash_cosigner(0, Crash::PowerLoss);
        world.restore(0, true);
        world.start(0)?;
        settle(&mut world, None)?;
    }
    Ok(())
}

#[test]
fn a_bare_quorum_commits_within_ten_seconds_of_a_long_pause() -> Verdict {
    let mut world = running(Plan::calm(&[25; 4]))?;
    world.crash(3, Crash::Kill);
    for id in [0, 1, 2, 2, 1, 0] {
        world.pause(id, seconds(31));
        world.run_for(seconds(31))?;
        settle(&mut world, Some(id))?;
        hand_over(&mut world)?;
    }
    Ok(())
}

/// m3 is dead, so m0 is needed. It loses power, and again after each of these spans, and is down for `outage` each time.
/// Returns how long a transfer waits beside the outages, and how many of those there were.
fn stall_of_a_bare_quorum(stakes: &[u64], lives: &[Duration], outage: Duration) -> Verdict<Duration> {
    let mut world = running(Plan { load: None, ..Plan::calm(stakes) })?;
    world.crash(3, Crash::Kill);
    settle(&mut world, Some(1))?;
    world.crash(0, Crash::Kill);
    let (mut began, payment) = (world.elapsed(), world.pay(Some(1)));
    for &life in lives.iter().chain(&[seconds(20)]) {
        world.crash(0, Crash::PowerLoss);
        world.run_for(outage)?;
        began += outage;
        world.start(0)?;
        let ends = world.elapsed() + life;
        while world.elapsed() < ends && world.saved(payment).is_none() {
            world.run_for(ms(10))?;
        }
        if world.saved(payment).is_some() {
            break;
        }
    }
    Ok(world.elapsed() - began)
}

#[test]
fn a_needed_validator_that_restarts_again_and_again_costs_under_two_seconds() -> Verdict {
    for stakes in [[25; 4], [40, 20, 20, 20]] {
        for outage in [ms(300), seconds(2)] {
            for life in [10, 50, 200].into_iter().chain((500..6000).step_by(500)).chain([5900]).map(ms) {
                let stall = stall_of_a_bare_quorum(&stakes, &[life; 8], outage)?;
                assert!(stall < seconds(2), "restarts every {life:?} cost {stall:?}, besides the outages");
            }
        }
    }
    Ok(())
}

/// m3 is dead. m0 restarts, and then m1 does.
#[test]
fn a_bare_quorum_commits_within_two_seconds_of_each_restart() -> Verdict {
    for apart in [10, 100, 1000, 3000, 5000, 5900].map(ms) {
        let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
        world.crash(3, Crash::Kill);
        settle(&mut world, Some(2))?;
        for (id, life) in [(0, apart), (1, seconds(2))] {
            world.crash(id, Crash::Kill);
            let payment = world.pay(Some(2));
            world.start(id)?;
            world.run_for(life)?;
            assert!(life < seconds(2) || world.saved(payment).is_some(), "restarts {apart:?} apart");
        }
    }
    Ok(())
}

/// As in the first test of a receipt, but m1's snapshot is taken some time after a start in which it has not heard from m2. Then m2
/// returns, and m1 is rolled back as soon as there is a receipt. Its clock may go back with it. m0 denies the receipt.
#[test]
fn a_snapshot_that_was_taken_soon_after_a_start_does_not_undo_a_receipt() -> Verdict {
    for (waited, is_clock_back) in [(20, false), (2500, false), (4000, false), (5500, false), (5500, true)] {
        stands_unless_both_go_back(|back| {
            let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
            world.judge_outcomes_only();
            world.lose_messages(Box::new(|from, to, _| from == 2 || to == 2));
            for id in [0, 1] {
                world.crash(id, Crash::Kill);
                world.start(id)?;
            }
            world.run_for(ms(waited))?;
            [0, 1].into_iter().for_each(|id| back_up(&mut world, id));
            let taken = world.elapsed();
            world.lose_messages(Box::new(|from, to, _| from == 3 || to == 3));
            settle(&mut world, Some(2))?;

            let age = (world.elapsed() - taken).as_micros() as i64;
            for (id, back) in [(0, Back::Both), (1, back)] {
                restore(&mut world, id, back);
                world.skew_clock(id, if is_clock_back { -age } else { 0 });
            }
            world.heal_network();
            world.partition(&[2], true);
            [0, 1].into_iter().try_for_each(|id| world.start(id))?;
            world.pay(Some(3));
            world.run_for(seconds(20))
        })?;
    }
    Ok(())
}

/// The snapshot is from before the first start. Nobody gets the blocks of the first two leaders.
#[test]
fn a_founder_that_is_rolled_back_to_genesis_does_not_propose_twice_in_a_view() -> Verdict {
    for (view, back) in
        [View(1), View(2)].into_iter().flat_map(|view| [(view, Back::Node), (view, Back::Cosigner)])
    {
        let mut world = World::new(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
        let id = if view == View(1) {
            leader(&world, 0)
        } else {
            world.next_leaders(0).next().expect("somebody leads")
        };
        if back == Back::Cosigner {
            wait(&mut world, "it has a record", |world| world.coverage.count("CosignerOpened") == 4)?;
        }
        back_up(&mut world, id);
        let proposals = Rc::new(Cell::new(0));
        let seen = proposals.clone();
        world.lose_messages(Box::new(move |from, to, message| match message {
            Message::Block(block) => {
                seen.set(seen.get() + usize::from(block.header().view == view));
                block.header().view <= view
            }
            Message::Certificate(_) => from == id,
            Message::Timeout { timeout, .. } => to != id && timeout.view.next() >= view,
            _ => false,
        }));
        wait(&mut world, "it proposes", |_| proposals.get() > 0)?;
        restore(&mut world, id, back);
        world.run_for(ms(20))?;
        proposals.set(0);
        world.start(id)?;
        wait(&mut world, "it is in that view", |world| world.status(id).is_some_and(|it| it.view == view))?;
        world.run_for(seconds(1))?;
        assert_eq!(proposals.get(), 0);
        world.heal_network();
        settle(&mut world, None)?;
    }
    Ok(())
}

/// m0 leads, and is Byzantine. It shows a QC to m1 alone, which votes on it and is then rolled back. All report to m1, and only
/// then does m0 show the QC to m2, whose vote completes a commit. m0 denies all that, and m2 is cut off for a moment.
#[test]
fn a_validator_that_has_forgotten_a_qc_does_not_help_to_bypass_its_block() -> Verdict {
    forgotten_qc_is_not_bypassed([600; 4], Duration::ZERO)
}

/// Failed views make timeouts as long. m0 keeps the QC from m2 for over two seconds, in which m2 is heard and has no reason to time out.
#[test]
fn a_forgotten_qc_is_not_bypassed_in_a_view_that_lasts_over_two_seconds() -> Verdict {
    forgotten_qc_is_not_bypassed([2600; 4], ms(2100))
}

/// Nobody times out for longer than m1's own settings would ever let a view last.
#[test]
fn a_forgotten_qc_is_not_bypassed_in_a_view_that_outlasts_the_ceiling() -> Verdict {
    forgotten_qc_is_not_bypassed([15_000, 300, 15_000, 15_000], seconds(8))
}

/// m3 has timed out, and m1's timeout is all that a TC lacks. m0 shows m2 the QC while that is on its way.
#[test]
fn a_forgotten_qc_is_not_bypassed_in_a_view_that_only_the_second_voter_lets_last() -> Verdict {
    forgotten_qc_is_not_bypassed([15_000, 300, 15_000, 300], seconds(8))
}

/// m2 hears nobody but m0 give the view up, and goes on answering pings. So to m1 it looks just like an attacker that signs
/// nothing, and yet it can vote until its own timer runs out.
#[test]
fn a_forgotten_qc_is_not_bypassed_if_the_second_voter_hears_no_honest_timeout() -> Verdict {
    forgotten_qc_is_not_bypassed_after([3000, 300, 3000, 300], seconds(8), true, |_| Ok(()))
}

/// m2 restarts once it has voted. It challenges m1, and is cut off before it can say any more.
#[test]
fn a_forgotten_qc_is_not_bypassed_if_the_second_voter_restarts_just_then() -> Verdict {
    forgotten_qc_is_not_bypassed_after([600; 4], Duration::ZERO, false, |world| {
        let has_challenged = Rc::new(Cell::new(false));
        let challenged = has_challenged.clone();
        world.crash(2, Crash::Kill);
        world.lose_messages(Box::new(move |from, to, message| match (from, to) {
            (2, 1) => challenged.replace(challenged.get() || matches!(message, Message::Challenge { .. })),
            _ => [from, to].iter().any(|id| [0, 2].contains(id)),
        }));
        world.start(2)?;
        wait(world, "m2 challenges m1", |_| has_challenged.get())?;
        world.run_for(ms(10))
    })
}

fn forgotten_qc_is_not_bypassed(timeouts_ms: [u64; 4], withheld_for: Duration) -> Verdict {
    forgotten_qc_is_not_bypassed_after(timeouts_ms, withheld_for, false, |_| Ok(()))
}

/// `meanwhile` comes between the receipt and the cut.
fn forgotten_qc_is_not_bypassed_after(
    timeouts_ms: [u64; 4],
    withheld_for: Duration,
    is_m2_deaf: bool,
    meanwhile: impl Fn(&mut World) -> Verdict,
) -> Verdict {
    stands_unless_both_go_back(|back| forgets_a_qc(back, timeouts_ms, withheld_for, is_m2_deaf, &meanwhile))
}

fn forgets_a_qc(
    back: Back,
    timeouts_ms: [u64; 4],
    withheld_for: Duration,
    is_m2_deaf: bool,
    meanwhile: impl Fn(&mut World) -> Verdict,
) -> Verdict {
    let mut plan = Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) };
    (plan.tuning.timeout_ms, plan.tuning.term_ms) = (timeouts_ms[0], 1000);
    let mut world = running(plan)?;
    for id in (0..4).filter(|&id| timeouts_ms[id] != timeouts_ms[0]) {
        world.retune(id, Tuning { timeout_ms: timeouts_ms[id], ..world.plan.tuning.clone() })?;
        settle(&mut world, Some(id))?;
    }
    let (is_m3_hasty, m1_has_timed_out) = (timeouts_ms[3] != timeouts_ms[0], Rc::new(Cell::new(false)));
    let timed_out = m1_has_timed_out.clone();
    world.judge_outcomes_only();
    wait_for_a_fresh_term_of_m0(&mut world)?;
    world.run_for(ms(20))?;
    [0, 1].into_iter().for_each(|id| back_up(&mut world, id));

    let (shown_to, for_m2, report) =
        (Rc::new(Cell::new(1)), Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(None)));
    let (shown, withheld, last_report, hidden) =
        (shown_to.clone(), for_m2.clone(), report.clone(), Cell::new(Height(u64::MAX)));
    world.lose_messages(Box::new(move |from, to, message| {
        match message {
            Message::Block(block) if block.header().payload_len > 0 => {
                hidden.set(hidden.get().min(block.header().height))
            }
            Message::Report { .. } if from == 3 => last_report.set(Some(message.clone())),
            Message::Report { .. } if from == 0 => return true,
            Message::Timeout { .. } if is_m3_hasty && (from == 0 || to == 0) => return true,
            Message::Timeout { .. } if is_m3_hasty && (from, to) == (1, 2) => {
                return !timed_out.replace(true);
            }
            Message::Timeout { .. } if is_m2_deaf && (from, to) == (3, 2) => return true,
            _ => {}
        }
        let is_lost = to != shown.get() && qc_in(message).is_some_and(|qc| qc.rank().height >= hidden.get());
        withheld.borrow_mut().extend((is_lost && (from, to) == (0, 2)).then(|| message.clone()));
        is_lost
    }));
    // A Byzantine validator can say what m3 says, and can do without m2's report.
    let restart = |world: &mut World, id: MachineId, liar: MachineId| {
        restore(world, id, if id == 0 { Back::Both } else { back });
        world.start(id)?;
        world.run_for(ms(40))?;
        world.slip(liar, id, report.take().expect("m3 has reported"));
        world.run_for(ms(20))
    };

    let first = world.pay(Some(0));
    world.run_for(ms(80))?;
    assert!(world.saved(first).is_none());
    shown_to.set(0);
    restart(&mut world, 1, 0)?;
    if is_m3_hasty {
        m1_has_timed_out.set(false);
        world.run_until("m1 times out", withheld_for, |_| m1_has_timed_out.get())?;
    } else {
        world.run_for(withheld_for)?;
    }
    for_m2.take().into_iter().for_each(|message| world.slip(0, 2, message));
    world.run_for(ms(40))?;
    let Some(saved) = world.saved(first).cloned() else {
        assert!(is_m3_hasty, "m1's earlier life and m2 have voted");
        return Ok(());
    };

    meanwhile(&mut world)?;
    world.heal_network();
    world.partition(&[2], false);
    let last_report = report.clone();
    world.lose_messages(Box::new(move |_, _, message| {
        if matches!(message, Message::Report { .. }) {
            last_report.set(Some(message.clone()));
        }
        false
    }));
    restart(&mut world, 0, 2)?;
    let later = world.pay(Some(3));
    // The cut must outlast the view, and one that m2 leads.
    world.run_for(seconds(1) + 3 * ms(timeouts_ms[0]))?;
    world.heal_network();
    wait(&mut world, "the later transfer is saved", |world| world.saved(later).is_some())?;
    assert!(world.saved(later).is_some_and(|later| later.position > saved.position));
    Ok(())
}

/// As above, but m2 has restarted some views ago, and has since heard only m0's pings. It then catches up, and is
/// free to vote on the forgotten QC.
#[test]
fn a_forgotten_qc_is_not_bypassed_if_the_second_voter_restarted_some_views_ago() -> Verdict {
    stands_unless_both_go_back(|back| second_voter_was_behind(back, true))
}

/// m2's reports are some views old. It challenges m1's new life, and then goes on without an answer.
#[test]
fn a_forgotten_qc_is_not_bypassed_if_the_second_voter_is_still_starting() -> Verdict {
    stands_unless_both_go_back(|back| second_voter_was_behind(back, false))
}

fn second_voter_was_behind(back: Back, has_quorum: bool) -> Verdict {
    let mut plan = Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) };
    (plan.tuning.timeout_ms, plan.tuning.term_ms) = (2600, if has_quorum { 1000 } else { 8000 });
    let mut world = running(plan)?;
    world.judge_outcomes_only();
    let recovered = world.coverage.count("Recovered");
    world.crash(2, Crash::Kill);
    let old_report = Rc::new(Cell::new(None));
    let kept = old_report.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        if (from, to) == (3, 2) && matches!(message, Message::Report { .. }) {
            kept.set(Some(message.clone()));
        }
        !has_quorum && to == 2 && from != 3
    }));
    world.start(2)?;
    if has_quorum {
        wait(&mut world, "m2 has its reports", |world| world.coverage.count("Recovered") > recovered)?;
    } else {
        world.run_for(ms(100))?;
    }

    let (is_m2_behind, shown_to, challenges) =
        (Rc::new(Cell::new(true)), Rc::new(Cell::new(1)), Rc::new(Cell::new(0)));
    let (for_m2, report) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(None)));
    let (behind, shown, challenged) = (is_m2_behind.clone(), shown_to.clone(), challenges.clone());
    let (withheld, last_report, hidden) = (for_m2.clone(), report.clone(), Cell::new(Height(u64::MAX)));
    world.lose_messages(Box::new(move |from, to, message| {
        match message {
            Message::Block(block) if block.header().payload_len > 0 => {
                hidden.set(hidden.get().min(block.header().height))
            }
            Message::Challenge { .. } if (from, to) == (2, 1) => challenged.set(challenged.get() + 1),
            Message::Report { .. } if from == 3 => last_report.set(Some(message.clone())),
            Message::Report { .. } if from == 0 => return true,
            _ => {}
        }
        let is_lost = to != shown.get() && qc_in(message).is_some_and(|qc| qc.rank().height >= hidden.get());
        withheld.borrow_mut().extend((is_lost && (from, to) == (0, 2)).then(|| message.clone()));
        let is_ping = matches!(message, Message::Ping(..) | Message::Pong(..));
        is_lost || (behind.get() && to == 2 && !(from == 0 && is_ping))
    }));
    // Terms are long here, and it is chance who leads now.
    for id in [1, 0] {
        world.run_until(&format!("m{id} leads"), seconds(if has_quorum { 10 } else { 60 }), |world| {
            leader(world, 0) == id
        })?;
    }
    if !has_quorum {
        world.run_for(ms(5400))?;
    }
    world.run_for(ms(20))?;
    [0, 1].into_iter().for_each(|id| back_up(&mut world, id));

    let first = world.pay(Some(0));
    world.run_for(ms(80))?;
    assert!(world.saved(first).is_none());
    shown_to.set(0);
    restore(&mut world, 1, back);
    world.start(1)?;
    world.run_for(ms(40))?;
    if !has_quorum {
        let before = challenges.get();
        wait(&mut world, "m2 challenges m1's new life", |_| challenges.get() > before)?;
        // A Byzantine validator can say what m3 has said.
        world.slip(0, 2, old_report.take().expect("m3 has reported"));
    }
    wait(&mut world, "m2 has its quorum", |world| {
        world.status(2).is_some_and(|it| it.role != Role::Recovering)
    })?;
    is_m2_behind.set(false);
    world.run_for(ms(700))?;
    world.slip(0, 1, report.take().expect("m3 has reported"));
    world.run_for(ms(20))?;
    for_m2.take().into_iter().for_each(|message| world.slip(0, 2, message));
    world.run_for(ms(100))?;
    let saved = world.saved(first).cloned().expect("m1's earlier life and m2 have voted");

    world.heal_network();
    world.partition(&[2], false);
    let last_report = report.clone();
    world.lose_messages(Box::new(move |_, _, message| {
        if matches!(message, Message::Report { .. }) {
            last_report.set(Some(message.clone()));
        }
        false
    }));
    restore(&mut world, 0, Back::Both);
    world.start(0)?;
    world.run_for(ms(40))?;
    world.slip(2, 0, report.take().expect("m3 has reported"));
    world.run_for(ms(20))?;
    let later = world.pay(Some(3));
    world.run_for(seconds(1) + 3 * ms(world.plan.tuning.timeout_ms))?;
    world.heal_network();
    wait(&mut world, "the later transfer is saved", |world| world.saved(later).is_some())?;
    assert!(world.saved(later).is_some_and(|later| later.position > saved.position));
    Ok(())
}

/// m3 answers every ping and signs nothing, so m0's timeout is needed.
#[test]
fn a_seat_that_is_heard_and_never_times_out_costs_a_start_no_more_than_a_dead_one() -> Verdict {
    for reports in [true, false] {
        let mut world = running(Plan { load: None, tuning: Tuning::default(), ..Plan::calm(&[25; 4]) })?;
        world.lose_messages(Box::new(move |from, _, message| match message {
            Message::Ping(..) | Message::Pong(..) => false,
            Message::Report { .. } => from == 3 && !reports,
            _ => from == 3,
        }));
        settle(&mut world, Some(1))?;
        world.crash(0, Crash::Kill);
        world.start(0)?;
        settle(&mut world, Some(1))?;
    }
    Ok(())
}

/// The others end the view in which a validator that has restarted finds them. From then on m3 answers every ping and signs nothing.
#[test]
fn a_validator_that_has_restarted_holds_back_no_timeout() -> Verdict {
    for id in 0..3 {
        let mut world = running(Plan { load: None, tuning: Tuning::default(), ..Plan::calm(&[25; 4]) })?;
        let view = |world: &World| world.status(id).map(|status| status.view);
        let recovered = world.coverage.count("Recovered");
        world.crash(id, Crash::Kill);
        world.start(id)?;
        wait(&mut world, "it has its reports", |world| world.coverage.count("Recovered") > recovered)?;
        let first = view(&world);
        wait(&mut world, "that view ends", |world| view(world) > first)?;
        let second = view(&world);
        world.lose_messages(Box::new(|from, _, message| {
            from == 3 && !matches!(message, Message::Ping(..) | Message::Pong(..))
        }));
        world.run_for(seconds(2))?;
        assert!(view(&world) > second, "m{id} holds its timeout");
    }
    Ok(())
}

/// m0 and m1 start while they cannot challenge each other. m3 signs nothing.
#[test]
fn two_starts_that_know_nothing_of_each_other_do_not_wait_for_ever() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let is_cut = Rc::new(Cell::new(true));
    let cut = is_cut.clone();
    world.lose_messages(Box::new(move |from, to, message| match message {
        _ if from + to == 1 => cut.get(),
        Message::Ping(..) | Message::Pong(..) | Message::Report { .. } => false,
        _ => from == 3,
    }));
    for id in [0, 1] {
        world.crash(id, Crash::Kill);
        world.start(id)?;
    }
    let recovered = world.coverage.count("Recovered");
    wait(&mut world, "both go on without a report", |world| {
        world.coverage.count("Recovered") == recovered + 2
    })?;
    is_cut.set(false);
    settle(&mut world, Some(2)).map(drop)
}

/// m0 and m1 are rolled back together, and m3 holds signatures that show it. If m2 `lies`, the three have meanwhile given a
/// receipt that m3 knows nothing of, and m2 denies it. Otherwise all are honest, and nothing is lost. Returns whether anything
/// commits.
fn commits_after_half_is_rolled_back(lies: bool) -> Verdict<bool> {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    world.judge_outcomes_only();
    [0, 1].into_iter().for_each(|id| world.back_up(id));
    // Without m2, every certificate has the signatures of both.
    world.crash(2, Crash::Kill);
    world.run_for(seconds(2))?;
    world.partition(&[3], true);
    back_up(&mut world, 2);
    if lies {
        world.start(2)?;
        settle(&mut world, Some(2))?;
    }
    [(0, Back::Node), (1, Back::Node), (2, Back::Both)]
        .into_iter()
        .for_each(|(id, back)| restore(&mut world, id, back));
    world.heal_network();
    (0..3).try_for_each(|id| world.start(id))?;
    let later = world.pay(Some(3));
    world.run_for(seconds(30))?;
    Ok(world.saved(later).is_some())
}

/// Every copy of the receipt's block is gone, so to stop is all that they can do.
#[test]
fn validators_that_were_rolled_back_do_not_undo_a_receipt_however_many_they_are() -> Verdict {
    assert!(!commits_after_half_is_rolled_back(true)?);
    Ok(())
}

#[test]
fn a_third_of_the_stake_that_is_rolled_back_at_once_commits_again() -> Verdict {
    assert!(commits_after_half_is_rolled_back(false)?);
    Ok(())
}

#[test]
fn a_validator_whose_cosigner_is_down_serves_and_signs_nothing_until_it_is_back() -> Verdict {
    for is_paused in [false, true] {
        let mut world = running(Plan::calm(&[25; 4]))?;
        if is_paused {
            world.pause_cosigner(0, seconds(10))
        } else {
            world.stop_cosigner(0, Crash::PowerLoss)
        }
        world.run_for(ms(100))?;
        world.lose_messages(Box::new(|from, _, message| {
            assert!(
                from != 0 || !matches!(message, Message::Vote(_) | Message::Timeout { .. }),
                "m0 has signed"
            );
            false
        }));
        wait_for_role(&mut world, 0, Role::Observing)?;
        assert_eq!(world.status(0).map(|status| status.cosigner), Some(CosignerState::Unreachable));
        settle(&mut world, Some(0))?;
        hand_over(&mut world)?;
        serves_every_receipt(&mut world, 0)?;

        world.heal_network();
        world.start_cosigner(0);
        wait_for_role(&mut world, 0, Role::Voting)?;
        world.crash(1, Crash::Kill);
        settle(&mut world, Some(0))?;
    }
    Ok(())
}

/// The close is committed, and the checkpoint needs m0's share.
#[test]
fn a_validator_signs_the_checkpoint_when_its_cosigner_returns() -> Verdict {
    let mut world = running(Plan::calm(&[25; 4]))?;
    let epoch = world.history.epoch();
    world.stop_cosigner(0, Crash::Kill);
    world.lose_messages(Box::new(|from, _, message| {
        from == 3 && matches!(message, Message::CheckpointShare { .. })
    }));
    world.call_close();
    wait(&mut world, "m3 commits the close", |world| world.coverage.count("CloseCommitted") == 4)?;
    world.crash(3, Crash::Kill);
    world.run_for(seconds(2))?;
    world.start_cosigner(0);
    wait_for_epoch(&mut world, epoch.next())?;
    settle(&mut world, Some(0)).map(drop)
}

#[test]
fn a_validator_whose_cosigner_has_lost_its_disk_observes_and_is_back_in_the_next_epoch() -> Verdict {
    let mut world = running(Plan::calm(&[25; 4]))?;
    world.wipe_cosigner(0);
    wait_for_role(&mut world, 0, Role::Observing)?;
    world.run_for(seconds(1))?;
    hand_over(&mut world)?;
    wait_for_role(&mut world, 0, Role::Voting)?;
    world.crash(1, Crash::Kill);
    settle(&mut world, Some(0)).map(drop)
}

/// The backup has the key for the next epoch, in which the node has since voted.
#[test]
fn a_needed_validator_that_is_restored_to_before_a_close_votes_again_after_it() -> Verdict {
    let mut world = running(Plan::calm(&[25; 4]))?;
    world.crash(3, Crash::Kill);
    world.call_close();
    wait(&mut world, "the close is committed", |world| world.coverage.count("CloseCommitted") > 0)?;
    world.back_up_with_trust(0);
    wait_for_epoch(&mut world, epochal_protocol::Epoch(2))?;
    settle(&mut world, Some(0))?;
    world.restore(0, true);
    world.start(0)?;
    settle(&mut world, Some(0)).map(drop)
}
