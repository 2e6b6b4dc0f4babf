//! Validators that cannot check signatures as fast as requests come: one alone, or all of them.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use epochal_protocol::{
    ClientId, NetworkId, Operation, Payload, Request, RequestId, SecretKey, Sender, Sequence,
};
use epochal_replica::{Confirm, Message, Tuning};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const SLOW: MachineId = 0;

/// Makes a transfer every 10 ms for five seconds, which the slow validator would need half a minute to check. Its blocks
/// come up to 20 ms late, so that commit certificates overtake them, as they do shards. Returns its greatest lag in blocks.
fn outrun_the_slow_validator(world: &mut World) -> Verdict<u64> {
    world.delay_checking(SLOW, Duration::from_micros(400));
    let held = Rc::new(RefCell::new(Vec::new()));
    let tap = held.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        let is_held = to == SLOW && matches!(message, Message::Block(_));
        if is_held {
            tap.borrow_mut().push((from, message.clone()));
        }
        is_held
    }));
    let mut greatest_lag = 0;
    for turn in 1..=500 {
        world.pay(Some(1));
        world.run_for(ms(10))?;
        if turn % 2 == 0 {
            held.take().into_iter().for_each(|(from, block)| world.slip(from, SLOW, block));
        }
        let height = |id| world.status(id).expect("running").height.0;
        greatest_lag = greatest_lag.max(height(1).saturating_sub(height(SLOW)));
    }
    world.heal_network();
    Ok(greatest_lag)
}

/// It catches up at any point of a leader's turn, by the seed. It must not time that leader out for its own slow checks.
#[test]
fn a_validator_that_is_slow_at_signatures_never_replays_and_votes_soon_once_it_is_needed() -> Verdict {
    (0..4).try_for_each(need_the_slow_validator)
}

fn need_the_slow_validator(seed: u64) -> Verdict {
    // It lags by one check at most, and must not replay even if that is more than it would fetch.
    let tuning = Tuning { confirm: Confirm::Always, far_blocks: 6, ..Tuning::default() };
    let mut world = running(Plan { seed, tuning, load: None, ..Plan::calm(&[4, 32, 32, 32]) })?;
    let replays = world.coverage.count("ReplayBegan");
    let lag = outrun_the_slow_validator(&mut world)?;
    assert!(lag > world.plan.tuning.far_blocks && lag < 32, "it lagged by {lag} blocks");

    world.crash(3, Crash::Kill);
    let payment = world.pay(Some(1));
    world.run_until("the transfer is saved", seconds(3), |world| world.saved(payment).is_some())?;
    assert_eq!(world.coverage.count("ReplayBegan"), replays);
    Ok(())
}

/// A full batch takes longer than a term to check, so a leader that stepped down on time would have placed none of it. The
/// backlog is held by a node that seldom leads, and the network is disturbed every 20 ms.
fn clear_a_backlog(disturb: impl Fn(&mut World)) -> Verdict {
    with_and_without_lists(|loses_lists| {
        const HOLDER: MachineId = 0;
        const BACKLOG: u64 = 2000;
        let stakes = [vec![1], vec![100; 12]].concat();
        let mut world = running(Plan { tuning: Tuning::default(), load: None, ..Plan::calm(&stakes) })?;
        world.lose_overdue_lists(loses_lists);

        // The backlog reaches no leader until the machines have turned slow.
        let all = world.history.position().0 + BACKLOG;
        (0..BACKLOG).for_each(|_| _ = world.pay(Some(HOLDER)));
        world.stop_retrying();
        world.lose_messages(Box::new(|_, _, message| message.forwarded().is_some()));
        world.run_for(ms(50))?;
        world.heal_network();
        world.machines().for_each(|id| world.delay_checking(id, Duration::from_micros(4)));

        let (mut position, mut moved) = (world.history.position(), world.elapsed());
        while position.0 < all {
            disturb(&mut world);
            world.run_for(ms(20))?;
            if world.history.position() > position {
                (position, moved) = (world.history.position(), world.elapsed());
            }
            assert!(world.elapsed() - moved < seconds(5), "nothing commits after {position:?}");
        }
        Ok(())
    })
}

/// A Byzantine peer makes sure that each leader's first batch is one worthless request, which is checked at once.
#[test]
fn a_worthless_first_batch_does_not_make_each_leader_abandon_a_backlog() -> Verdict {
    const BYZANTINE: MachineId = 12;
    clear_a_backlog(|world| {
        let network = world.status(BYZANTINE).expect("running").network;
        let id = RequestId { sender: Sender::Client(ClientId(9999)), sequence: Sequence(0) };
        let worthless = Request::sign(network, &SecretKey::from_seed(&[9; 32]), id, &Operation::Void);
        let requests = Payload::new([&worthless.expect("a client may void a sequence")]);
        for to in world.machines() {
            world.slip(BYZANTINE, to, Message::Forward { requests: requests.clone(), light: 0 });
        }
    })
}

/// Terms then stay short, and only the wait for a term's first check lets anything be placed.
#[test]
fn a_backlog_is_cleared_though_no_report_of_it_arrives() -> Verdict {
    clear_a_backlog(lose_backlog_reports)
}

/// Before each term a Byzantine peer sends its leader enough forgeries to fill every job. The first of those jobs takes most
/// of the term, and the last ends before anyone would time out, so no honest request has its turn until the term is over.
fn pay_behind_forgeries(terms_attacked_before: usize) -> Verdict {
    with_and_without_lists(|loses_lists| {
        const HOLDER: MachineId = 0;
        const BYZANTINE: MachineId = 12;
        const JOB: usize = 1024;
        let stakes = [vec![1], vec![100; 12]].concat();
        let mut world = running(Plan { tuning: Tuning::default(), load: None, ..Plan::calm(&stakes) })?;
        world.lose_overdue_lists(loses_lists);
        let id = RequestId { sender: Sender::Client(ClientId(9999)), sequence: Sequence(0) };
        let forgery = Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[9; 32]), id, &Operation::Void);
        let forgery = forgery.expect("a client may void a sequence");
        let requests = Payload::new(std::iter::repeat_n(&forgery, 2 * JOB + JOB / 4));
        let delay = ms(245) / (JOB * forgery.bytes().len()) as u32;
        world.machines().for_each(|id| world.delay_checking(id, delay));
        world.lose_messages(Box::new(|_, to, message| to == BYZANTINE && message.forwarded().is_some()));

        let attack = |world: &mut World| {
            let (present, next) =
                (leader(world, HOLDER), world.next_leaders(HOLDER).next().expect("endless"));
            world.run_for(ms(200))?;
            world.slip(BYZANTINE, next, Message::Forward { requests: requests.clone(), light: 0 });
            wait(world, "the view ends", |world| leader(world, HOLDER) != present)
        };
        (0..=terms_attacked_before).try_for_each(|_| attack(&mut world))?;
        world.run_for(ms(5))?;
        let (began, payment) = (world.elapsed(), world.pay(Some(HOLDER)));
        while world.saved(payment).is_none() {
            assert!(world.elapsed() - began < seconds(5), "the transfer is passed over");
            attack(&mut world)?;
        }
        Ok(())
    })
}

#[test]
fn forgeries_that_fill_every_job_for_a_term_do_not_make_each_leader_pass_over_an_honest_request() -> Verdict {
    pay_behind_forgeries(0)
}

/// Each leader has by then outstayed its term, and has left the next with none.
#[test]
fn forgeries_that_have_used_up_the_terms_do_not_make_each_leader_pass_over_an_honest_request() -> Verdict {
    pay_behind_forgeries(2)
}

/// Forgeries fill every job before the honest request comes. Terms grow long, but that is enough only on the quickest of
/// these machines. On the others views must fail, so that the timeouts back off.
#[test]
fn forgeries_do_not_keep_an_honest_request_out_where_even_a_long_term_is_too_short_to_check_them() -> Verdict
{
    const HOLDER: MachineId = 0;
    const BYZANTINE: MachineId = 12;
    const JOB: usize = 1024;
    for job_time in [ms(250), ms(400), ms(900), ms(2500)] {
        let stakes = [vec![1], vec![100; 12]].concat();
        let mut world = running(Plan { tuning: Tuning::default(), load: None, ..Plan::calm(&stakes) })?;
        let id = RequestId { sender: Sender::Client(ClientId(9999)), sequence: Sequence(0) };
        let forgery = Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[9; 32]), id, &Operation::Void);
        let forgery = forgery.expect("a client may void a sequence");
        let requests = Payload::new(std::iter::repeat_n(&forgery, 6 * JOB));
        let delay = job_time / (JOB * forgery.bytes().len()) as u32;
        world.machines().for_each(|id| world.delay_checking(id, delay));
        world.lose_messages(Box::new(|_, to, message| to == BYZANTINE && message.forwarded().is_some()));

        let view = |world: &World| world.status(HOLDER).expect("running").view;
        let attack = |world: &mut World| {
            let (present, next) = (view(world), world.next_leaders(HOLDER).next().expect("endless"));
            let term = Duration::from_micros(world.status(HOLDER).expect("running").term_us);
            world.run_for(term.saturating_sub(ms(50)))?;
            world.slip(BYZANTINE, next, Message::Forward { requests: requests.clone(), light: 0 });
            wait(world, "the view ends", |world| view(world) != present)
        };
        (0..8).try_for_each(|_| attack(&mut world))?;
        let (began, payment) = (world.elapsed(), world.pay(Some(HOLDER)));
        while world.saved(payment).is_none() {
            assert!(
                world.elapsed() - began < seconds(15),
                "the transfer is passed over at {job_time:?} a job"
            );
            attack(&mut world)?;
        }
    }
    Ok(())
}
