//! A leader divides its blocks by stake. It cannot check how long a peer's clients have waited, so a claim gains nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_protocol::Entry;
use epochal_replica::Tuning;
use epochal_sim::{Attack, Plan, Verdict, ms};

use crate::script::*;

/// Just under a third of the stake.
const FLOODERS: usize = 4;
const FLOOD: usize = 1000;
const PATIENT: usize = 256;
/// So many peers' requests come first and take all the leader's workers, so that the rest must queue.
const EARLY: usize = 3;

/// One validator's clients have truly waited longest, and its requests reach the leader together with four floods.
/// Gives the part that they have of the queue, up to the middle one of them and up to the last.
fn shares_of_the_truly_eldest(attacks: &[Attack]) -> Verdict<[f64; 2]> {
    // The requests are gathered within one term, and ordered within the next.
    let (tuning, checking) = (Tuning { term_ms: 1000, ..Tuning::default() }, Duration::from_nanos(200));
    let mut world = running(Plan { tuning, checking, load: None, ..Plan::calm(&[10; 13]) })?;
    wait_for_a_fresh_term_of_m0(&mut world)?;
    let next = world.next_leaders(0).next().expect("views go on");
    let mut others = world.machines().filter(|&id| id != 0 && id != next);
    let honest = others.next().expect("there are enough");

    // So all of it sets out for the next leader at once.
    world.lose_messages(Box::new(|_, to, message| to == 0 && message.forwarded().is_some()));
    world.delay_link(honest, ms(EARLY as u64));
    let patient: BTreeSet<_> = (0..PATIENT).map(|_| world.pay(Some(honest))).collect();
    world.run_for(ms(300))?;
    for (nth, early) in (0..).zip(others.by_ref().take(EARLY)) {
        world.delay_link(early, ms(nth));
        (0..PATIENT).for_each(|_| _ = world.pay(Some(early)));
    }
    for flooder in others.take(FLOODERS) {
        world.delay_link(flooder, ms(EARLY as u64));
        world.attack(flooder, attacks);
        (0..FLOOD).for_each(|_| _ = world.pay(Some(flooder)));
    }
    world.stop_retrying();
    let before = world.history.entries().len() + EARLY * PATIENT;
    let all = before + PATIENT + FLOODERS * FLOOD;
    wait(&mut world, "all is on the log", |world| world.history.entries().len() >= all)?;

    let is_patient = |entry: &Entry| entry.request().is_some_and(|(sent, _)| patient.contains(&sent.id()));
    let entries = world.history.entries().iter().enumerate();
    let places: Vec<_> = entries.filter(|(_, entry)| is_patient(entry)).map(|(place, _)| place).collect();
    Ok([PATIENT / 2, PATIENT].map(|count| count as f64 / (places[count - 1] + 1 - before) as f64))
}

#[test]
fn four_floods_leave_an_honest_peer_a_fifth_of_the_blocks_whatever_age_they_claim() -> Verdict {
    let by_stake = 1.0 / (FLOODERS + 1) as f64;
    for attacks in [&[][..], &[Attack::FalseAge]] {
        let [halfway, share] = shares_of_the_truly_eldest(attacks)?;
        // Its last turn may come after all the others' in that round.
        assert!((0.9 * by_stake..1.125 * by_stake).contains(&share), "{share} with {attacks:?}");
        // A leader that served whole batches in order would give the same share in the end, if two floods came first.
        assert!((0.8 * by_stake..1.25 * by_stake).contains(&halfway), "{halfway} halfway with {attacks:?}");
    }
    Ok(())
}
