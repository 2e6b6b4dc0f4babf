//! Just under a third of the stake censors in its own terms, and tries to have every honest leader spend its term on
//! forgeries. The victim has too little stake to lead. Each machine has one worker.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use epochal_protocol::{Payload, Request};
use epochal_replica::{Message, Tuning};
use epochal_sim::{Hardware, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const VICTIM: MachineId = 0;
const WITNESS: MachineId = 1;
/// The requests in a full job of checks.
const JOB: usize = 1024;
/// More requests than a member's turn in a leader's queue has room for.
const TURN: usize = 256;
/// The limit on a transfer whose node can list it as overdue: the wait to be listed, and two turns at the ceiling.
const WITH_LISTS: Duration = seconds(10);

struct Siege {
    has_lists: bool,
    world: World,
    byzantine: Range<MachineId>,
    forgery: Request,
    /// What is sent to an honest leader once its term has begun.
    opening: Rc<Opening>,
}

type Opening = dyn Fn(&mut Siege, MachineId) -> Verdict;

impl Siege {
    /// The Byzantine validators run with this `tuning`, and checking any request takes as long as `signature`.
    fn new(honest: usize, byzantine: usize, tuning: Tuning, signature: Duration) -> Verdict<Self> {
        Self::on(None, honest, byzantine, tuning, signature)
    }

    /// On `hardware`, its own costs apply instead of `signature`, and urgent jobs pass the others as they do in a node.
    fn on(
        hardware: Option<Hardware>,
        honest: usize,
        byzantine: usize,
        tuning: Tuning,
        signature: Duration,
    ) -> Verdict<Self> {
        Self::seeded(0, hardware, honest, byzantine, tuning, signature)
    }

    fn seeded(
        seed: u64,
        hardware: Option<Hardware>,
        honest: usize,
        byzantine: usize,
        tuning: Tuning,
        signature: Duration,
    ) -> Verdict<Self> {
        let each = (500 * honest as u64 - 1) / byzantine as u64;
        let stakes = [vec![1], vec![1000; honest], vec![each; byzantine]].concat();
        let plan =
            Plan { seed, hardware, tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&stakes) };
        let (mut world, byzantine) = (running(plan)?, 1 + honest..stakes.len());
        for id in byzantine.clone() {
            world.retune(id, tuning.clone())?;
        }
        world.run_for(seconds(2))?;

        let forgery = forgery();
        world.machines().for_each(|id| world.delay_checking(id, signature / forgery.bytes().len() as u32));
        world.delay_link(VICTIM, ms(2));
        let censors = byzantine.clone();
        world.lose_messages(Box::new(move |_, to, message| {
            censors.contains(&to) && message.forwarded().is_some()
        }));
        Ok(Self { has_lists: true, world, byzantine, forgery, opening: Rc::new(Self::crowd_the_queue) })
    }

    /// An attack that forwarding alone withstands is also run without the overdue lists.
    fn losing_lists(mut self, loses: bool) -> Self {
        self.world.lose_overdue_lists(loses);
        self.has_lists = !loses;
        self
    }

    fn forge(&mut self, from: MachineId, to: MachineId, count: usize) {
        let requests = Payload::new(std::iter::repeat_n(&self.forgery, count));
        self.world.slip(from, to, Message::Forward { requests, light: 0 });
    }

    /// The Byzantine member whose turn in this leader's queue would follow the victim's, if the order followed from the
    /// leader's public key, as it does in the other fair queues.
    fn after_the_victim(&self, leader: MachineId) -> MachineId {
        let key = self.world.status(leader).expect("running").node_key;
        let shuffle = u64::from_le_bytes(*key.0.first_chunk().expect("a key")) | 1;
        let place = |id| (u64::from(self.world.member(id).expect("seated").0) + 1).wrapping_mul(shuffle);
        self.byzantine.clone().min_by_key(|&id| place(id).wrapping_sub(place(VICTIM))).expect("there is one")
    }

    /// One member fills three jobs, and all the other Byzantine members try to have their turns before the victim.
    fn crowd_the_queue(&mut self, leader: MachineId) -> Verdict {
        self.world.run_for(ms(1))?;
        self.forge(self.after_the_victim(leader), leader, 8 * JOB);
        self.world.run_for(ms(1))?;
        self.byzantine.clone().for_each(|id| self.forge(id, leader, TURN));
        Ok(())
    }

    /// One member forwards so many valid transfers of its own, followed by so many forgeries.
    fn mix(&mut self, to: MachineId, valid: usize, forged: usize) {
        let mut requests = Vec::from_iter((0..valid).map(|_| self.world.sign_payment()));
        requests.extend(std::iter::repeat_n(self.forgery.clone(), forged));
        let requests = Payload::new(&requests);
        self.world.slip(self.byzantine.start, to, Message::Forward { requests, light: 0 });
    }

    /// Has each term open with these batches of valid transfers and forgeries, each after a pause in microseconds.
    fn opening_with(self, batches: &'static [(u64, usize, usize)]) -> Self {
        let opening = move |siege: &mut Self, leader| {
            for &(pause, valid, forged) in batches {
                siege.world.run_for(Duration::from_micros(pause))?;
                siege.mix(leader, valid, forged);
            }
            Ok(())
        };
        Self { opening: Rc::new(opening), ..self }
    }

    /// Runs until the next term has begun. If its leader is honest, its first job is one forgery, and the opening follows.
    fn attack_the_next_term(&mut self) -> Verdict {
        let view = |world: &World, id| world.status(id).expect("running").view;
        let (present, next) = (view(&self.world, WITNESS), self.world.next_leaders(WITNESS).next());
        let leader = next.filter(|id| !self.byzantine.contains(id));
        let watched = leader.unwrap_or(WITNESS);
        while view(&self.world, watched) <= present {
            leader.into_iter().for_each(|leader| self.forge(self.byzantine.start, leader, 1));
            let again = self.world.elapsed() + ms(100);
            wait(&mut self.world, "time passes", |world| {
                view(world, watched) > present || world.elapsed() > again
            })?;
        }
        if let Some(leader) = leader {
            self.opening.clone()(self, leader)?;
        }
        wait(&mut self.world, "the view begins", |world| view(world, WITNESS) > present)
    }

    /// How long a transfer takes once the attack is under way, unless that is longer than `limit`, or than the lists allow.
    fn pay(&mut self, limit: Duration) -> Verdict<Option<Duration>> {
        let limit = if self.has_lists { limit.min(WITH_LISTS) } else { limit };
        (0..12).try_for_each(|_| self.attack_the_next_term())?;
        let (began, payment) = (self.world.elapsed(), self.world.pay(Some(VICTIM)));
        while self.world.saved(payment).is_none() && self.world.elapsed() - began < limit {
            self.attack_the_next_term()?;
        }
        Ok(self.world.saved(payment).map(|_| self.world.elapsed() - began))
    }
}

/// A leader that never steps down leaves the next one no time. If neither reported a backlog, only a third of the terms would,
/// and terms would stay too short for the victim's request to be checked.
#[test]
fn leaders_that_overstay_do_not_keep_terms_short_under_a_flood() -> Verdict {
    with_and_without_lists(|loses_lists| {
        for micros in [80, 200] {
            let tuning = Tuning { term_ms: 60_000, heartbeat_ms: 100, ..Tuning::default() };
            let took = Siege::new(3, 1, tuning, Duration::from_micros(micros))?
                .losing_lists(loses_lists)
                .pay(seconds(15))?;
            assert!(took.is_some(), "the transfer is passed over at {micros} µs a signature");
        }
        Ok(())
    })
}

/// If their turns filled a job, the victim's request would be in the next.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn nineteen_members_that_are_ahead_in_every_queue_do_not_keep_a_transfer_out() -> Verdict {
    with_and_without_lists(|loses_lists| {
        let took = Siege::new(40, 19, Tuning::default(), Duration::from_micros(200))?
            .losing_lists(loses_lists)
            .pay(seconds(5))?;
        assert!(took.is_some(), "the transfer is passed over");
        Ok(())
    })
}

/// Here a long term ends before a fifth job. So their turns must not fill the fourth, or must sometimes follow the victim's.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn nineteen_members_do_not_keep_a_transfer_out_where_no_leader_gets_through_its_queue() -> Verdict {
    with_and_without_lists(|loses_lists| {
        let took = Siege::new(40, 19, Tuning::default(), Duration::from_micros(300))?
            .losing_lists(loses_lists)
            .pay(seconds(30))?;
        assert!(took.is_some(), "the transfer is passed over");
        Ok(())
    })
}

/// Four jobs outlast a turn, so the timeouts must back off. One valid transfer in each job makes every failing view commit.
#[test]
fn a_trickle_of_commits_does_not_keep_turns_too_short_for_an_honest_request() -> Verdict {
    with_and_without_lists(|loses_lists| {
        let siege =
            Siege::new(3, 1, Tuning::default(), Duration::from_micros(500))?.losing_lists(loses_lists);
        let took =
            siege.opening_with(&[(500, 1, JOB - 1), (0, 1, JOB - 1), (0, 1, 6000)]).pay(seconds(60))?;
        assert!(took.is_some(), "the transfer is passed over");
        Ok(())
    })
}

/// A term that ended on time would end before the fourth job, and only luck would then place the transfer.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_trickle_of_commits_does_not_keep_turns_too_short_in_other_orders_of_leaders() -> Verdict {
    for seed in 1..=6 {
        let siege = Siege::seeded(seed, None, 3, 1, Tuning::default(), Duration::from_micros(500))?;
        let opening = &[(500, 1, JOB - 1), (0, 1, JOB - 1), (0, 1, 6000)];
        let took = siege.losing_lists(true).opening_with(opening).pay(seconds(30))?;
        assert!(took.is_some(), "the transfer is passed over in seed {seed}");
    }
    Ok(())
}

/// Three jobs end just within a short term, and the victim's ends just after it. That one holds under a fifth as many
/// requests as the term has placed, so by their number there is no backlog.
#[test]
fn a_small_last_job_does_not_keep_terms_short() -> Verdict {
    with_and_without_lists(|loses_lists| {
        let siege =
            Siege::new(9, 4, Tuning::default(), Duration::from_micros(200))?.losing_lists(loses_lists);
        let mut siege = siege.opening_with(&[(500, 80, 176), (100, 0, 512), (100, 0, 437), (5000, 0, 14)]);
        assert!(siege.pay(seconds(30))?.is_some(), "the transfer is passed over");
        Ok(())
    })
}

/// The first job has enough valid transfers for their block to be built by the worker, which has by then begun the next.
/// A forgery takes 400 µs, since it fails its batch and is then checked alone.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_block_that_waits_for_the_worker_does_not_fail_every_view() -> Verdict {
    with_and_without_lists(|loses_lists| {
        let mut hardware = Hardware { threads: Some(1), ..Hardware::default() };
        hardware.costs.ed25519_verify.iter_mut().for_each(|(_, cost)| *cost = Duration::from_micros(200));
        let siege =
            Siege::on(Some(hardware), 9, 4, Tuning::default(), Duration::ZERO)?.losing_lists(loses_lists);
        let took = siege.opening_with(&[(500, 600, 424), (0, 600, 424), (0, 600, 6000)]).pay(seconds(40))?;
        assert!(took.is_some(), "the transfer is passed over");
        Ok(())
    })
}

/// One member with a third of the stake in 88 seats had a turn of nearly half of three jobs. It began its third turn at the
/// end of the third job, and so filled the fourth as well, whatever the order.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn one_large_members_turn_does_not_fill_the_job_that_a_term_waits_for() -> Verdict {
    with_and_without_lists(|loses_lists| {
        let siege =
            Siege::new(86, 1, Tuning::default(), Duration::from_micros(300))?.losing_lists(loses_lists);
        let took = siege.opening_with(&[(500, 0, 8 * JOB)]).pay(seconds(30))?;
        assert!(took.is_some(), "the transfer is passed over");
        Ok(())
    })
}

/// Three jobs just outlast a long term. The third yields a block for the worker to build, and the victim's job ends meanwhile.
/// That block must not be the `last`, or the victim's request is checked in every term and placed in none.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_request_that_a_term_has_waited_for_is_not_left_behind_its_last_block() -> Verdict {
    let mut hardware = Hardware { threads: Some(1), ..Hardware::default() };
    hardware.costs.ed25519_verify.iter_mut().for_each(|(_, cost)| *cost = Duration::from_micros(235));
    let mut siege = Siege::on(Some(hardware), 9, 4, Tuning::default(), Duration::ZERO)?;
    siege.world.delay_link(VICTIM, ms(10));
    siege.opening = Rc::new(|siege, leader| {
        siege.world.run_for(Duration::from_micros(500))?;
        (0..2).for_each(|_| siege.mix(leader, 0, JOB));
        let mut requests = vec![siege.forgery.clone(); JOB - 10];
        requests.extend([(); 10].map(|()| siege.world.sign_ballast()));
        let requests = Payload::new(&requests);
        siege.world.slip(siege.byzantine.start, leader, Message::Forward { requests, light: 0 });
        Ok(())
    });
    assert!(siege.pay(seconds(60))?.is_some(), "the transfer is passed over");
    Ok(())
}

/// An idle term reduces the back-off only once the next view has begun. If that view's failure took the reduction back,
/// leaders that overstay would raise the back-off to its limit, and each would then have a turn of four seconds.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn leaders_that_overstay_on_an_idle_network_do_not_lengthen_their_own_turns() -> Verdict {
    let tuning = Tuning { term_ms: 60_000, heartbeat_ms: 100, ..Tuning::default() };
    let Siege { mut world, .. } = Siege::new(9, 4, tuning, Duration::from_micros(40))?;
    let view = |world: &World| world.status(WITNESS).expect("running").view;
    for _ in 0..200 {
        let (began, present) = (world.elapsed(), view(&world));
        wait(&mut world, "the view ends", |world| view(world) > present)?;
        let lasted = world.elapsed() - began;
        assert!(lasted < seconds(1), "{present:?} lasted {lasted:?}");
    }
    Ok(())
}

/// A distant victim's request comes in the second half of each short term, just behind 60 large ones. It is checked at once, but
/// a small cache leaves the blocks too little room to reach it. By their number, the requests that are left are no backlog.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_few_large_requests_do_not_keep_terms_too_short_for_a_distant_member() -> Verdict {
    with_and_without_lists(|loses_lists| {
        let mut siege = Siege::on(Some(Hardware::default()), 3, 1, Tuning::default(), Duration::ZERO)?
            .losing_lists(loses_lists);
        siege.world.delay_link(VICTIM, ms(80));
        siege.opening = Rc::new(|siege, leader| {
            siege.world.run_for(Duration::from_micros(500))?;
            siege.mix(leader, 900, 0);
            siege.world.run_for(ms(150))?;
            for _ in 0..60 {
                let requests = Payload::new([&siege.world.sign_ballast()]);
                siege.world.slip(siege.byzantine.start, leader, Message::Forward { requests, light: 0 });
            }
            Ok(())
        });
        assert!(siege.pay(seconds(20))?.is_some(), "the transfer is passed over");
        Ok(())
    })
}

/// The victim's request comes a round trip of 300 ms into each long term, just behind three jobs that last for the rest of it.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_long_term_waits_for_the_request_of_a_distant_member() -> Verdict {
    let mut hardware = Hardware { threads: Some(1), ..Hardware::default() };
    hardware.costs.ed25519_verify.iter_mut().for_each(|(_, cost)| *cost = Duration::from_micros(200));
    let mut siege = Siege::on(Some(hardware), 3, 1, Tuning::default(), Duration::ZERO)?;
    siege.world.delay_link(VICTIM, ms(150));
    let took = siege.opening_with(&[(294_500, 0, JOB), (0, 0, JOB), (0, 0, JOB)]).pay(seconds(30))?;
    assert!(took.is_some(), "the transfer is passed over");
    Ok(())
}

/// One large member's turn again. The flood and the victim's request come so late that a fifth job is not due within the opening.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn one_large_members_turn_does_not_fill_the_job_of_a_distant_member() -> Verdict {
    with_and_without_lists(|loses_lists| {
        let mut siege =
            Siege::new(86, 1, Tuning::default(), Duration::from_micros(300))?.losing_lists(loses_lists);
        siege.world.delay_link(VICTIM, ms(100));
        let took = siege.opening_with(&[(180_000, 0, 8 * JOB)]).pay(seconds(30))?;
        assert!(took.is_some(), "the transfer is passed over");
        Ok(())
    })
}

/// Three jobs outlast the ceiling on a turn, at 1.4 ms a forgery. One valid transfer makes each view commit early, so the
/// ceiling never rises.
#[test]
fn a_trickle_of_commits_does_not_keep_the_ceiling_too_low_for_an_honest_request() -> Verdict {
    let mut hardware = Hardware { threads: Some(1), ..Hardware::default() };
    hardware.costs.ed25519_verify.iter_mut().for_each(|(_, cost)| *cost = Duration::from_micros(700));
    let mut siege = Siege::on(Some(hardware), 3, 1, Tuning::default(), Duration::ZERO)?;
    siege.world.delay_link(VICTIM, ms(40));
    let mut siege = siege.opening_with(&[(500, 1, 0), (74_000, 1, JOB - 1), (0, 1, JOB - 1), (0, 0, JOB)]);
    assert!(siege.pay(WITH_LISTS)?.is_some(), "the transfer is passed over");
    Ok(())
}

/// The victim's round trip is 600 ms, and is known to it from the start. Its request comes after the opening of each long term,
/// just behind three jobs that last for the rest of it. A forgery takes 300 µs.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_member_whose_request_misses_the_opening_is_not_passed_over_for_good() -> Verdict {
    let mut hardware = Hardware { threads: Some(1), ..Hardware::default() };
    hardware.costs.ed25519_verify.iter_mut().for_each(|(_, cost)| *cost = Duration::from_micros(150));
    let mut siege = Siege::on(Some(hardware), 3, 1, Tuning::default(), Duration::ZERO)?;
    siege.world.delay_link(VICTIM, ms(300));
    siege.world.retune(VICTIM, Tuning::default())?;
    siege.world.run_for(seconds(8))?;
    siege.opening = Rc::new(|siege, leader| {
        // A short term is flooded at once, so that it reports a backlog.
        let is_long = siege.world.status(leader).expect("running").term_us > 1_000_000;
        siege.world.run_for(Duration::from_micros(if is_long { 594_500 } else { 500 }))?;
        (0..3).for_each(|_| siege.mix(leader, 0, JOB));
        Ok(())
    });
    assert!(siege.pay(WITH_LISTS)?.is_some(), "the transfer is passed over");
    Ok(())
}

/// Forgeries of 0.8 to 2 ms once held a transfer for between eight seconds and for ever.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_is_placed_promptly_however_long_a_forgery_takes() -> Verdict {
    for micros in [800, 1200, 2000, 4000] {
        let siege = Siege::new(3, 1, Tuning::default(), Duration::from_micros(micros))?;
        let took = siege.opening_with(&[(500, 1, JOB - 1), (0, 1, JOB - 1), (0, 1, 6000)]).pay(WITH_LISTS)?;
        assert!(took.is_some(), "the transfer is passed over at {micros} µs a forgery");
    }
    Ok(())
}
