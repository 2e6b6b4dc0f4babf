//! A Byzantine validator gives honest leaders no votes, so they need every honest one. It then tries to cost them one, by
//! showing a certificate or a block to some validators and not to others.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use epochal_consensus::{Counted, ViewCertificate, Votes};
use epochal_protocol::{Committee, SeatIndex, View};
use epochal_replica::{Message, Tuning};
use epochal_sim::{LinkFaults, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const ATTACKER: MachineId = 3;

/// Four equal validators with no load, and who sits where.
#[derive(Clone)]
struct Seating {
    committee: Rc<Committee>,
    seats: BTreeMap<MachineId, SeatIndex>,
}

impl Seating {
    fn of(world: &World) -> Self {
        let committee = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
        let keys = world.founders_keys();
        let seat = |id: MachineId| (id, committee.seat_of(&keys[id].0.public()).expect("it sits"));
        Self { seats: world.machines().map(seat).collect(), committee: Rc::new(committee) }
    }

    fn leader(&self, view: View) -> MachineId {
        let seat = self.committee.leader(view);
        *self.seats.iter().find(|(_, its_seat)| **its_seat == seat).expect("someone sits there").0
    }
}

/// The attacker is a site's collector. It takes everyone's votes, adds its own, and gives each QC to a slow voter that has yet to see the block.
#[test]
fn a_qc_that_only_a_slow_voter_is_given_still_reaches_the_leader() -> Verdict {
    const SLOW: MachineId = 0;
    let link_faults = LinkFaults::delay_only(ms(10));
    let mut world =
        running(Plan { tuning: Tuning::default(), link_faults, sites: 4, ..Plan::calm(&[25; 4]) })?;
    world.delay_link(SLOW, ms(40));
    world.run_for(seconds(2))?;

    let seating = Seating::of(&world);
    let (seen, failed) = (Rc::new(RefCell::new(Vec::new())), Rc::new(RefCell::new(BTreeSet::new())));
    world.lose_messages({
        let (seen, failed, seating) = (seen.clone(), failed.clone(), seating.clone());
        Box::new(move |from, to, message| {
            match message {
                Message::Vote(vote) if to == ATTACKER || from == ATTACKER => {
                    seen.borrow_mut().push((from, vote.clone()));
                }
                Message::Timeout { timeout, .. } if from != ATTACKER => {
                    failed.borrow_mut().insert(seating.leader(timeout.view));
                }
                _ => {}
            }
            from == ATTACKER && !matches!(message, Message::Ping(..) | Message::Pong(..))
        })
    });

    let (mut votes, mut given) = (Votes::default(), 0);
    for _second in 0..8 {
        for _millisecond in 0..1000 {
            world.run_for(ms(1))?;
            for (from, vote) in seen.take() {
                let counted =
                    votes.count(&seating.committee, seating.seats[&from], vote, &mut BTreeSet::new());
                if let Counted::Certified(qc) = counted {
                    given += 1;
                    world.slip(
                        ATTACKER,
                        SLOW,
                        Message::Certificate(ViewCertificate::Qc(qc.into_inner().into())),
                    );
                }
            }
        }
    }
    assert!(given >= 20, "the attacker made only {given} QCs");
    // The slow validator may sit out its own turns.
    let failed = failed.take();
    assert!(failed.is_subset(&[SLOW, ATTACKER].into()), "the views of these leaders failed: {failed:?}");
    Ok(())
}

/// The attacker ends each of its terms with a QC that it gives to one validator, who is not the next leader. Alone in the
/// next view, that validator would time out in it before it had begun for the others.
#[test]
fn a_validator_that_alone_is_shown_into_a_view_brings_its_leader_along() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.run_for(seconds(1))?;

    let seating = Seating::of(&world);
    let (whispered, failed) = (Rc::new(RefCell::new(BTreeSet::new())), Rc::new(Cell::new(None)));
    world.lose_messages({
        let (whispered, failed) = (whispered.clone(), failed.clone());
        Box::new(move |from, to, message| {
            let victim = |view: View| (seating.leader(view.next()) + 1) % ATTACKER;
            match message {
                Message::Timeout { timeout, .. } if from != ATTACKER => {
                    failed.set(
                        failed.get().or((seating.leader(timeout.view) != ATTACKER).then_some(timeout.view)),
                    );
                    false
                }
                _ if from != ATTACKER => false,
                Message::Block(block) => block.header().last && to == victim(block.header().view),
                Message::Certificate(ViewCertificate::Qc(qc)) if qc.vote_data.last => {
                    let view = qc.vote_data.view;
                    whispered.borrow_mut().extend((seating.leader(view) == ATTACKER).then_some(view));
                    to != victim(view)
                }
                Message::Vote(_) | Message::Timeout { .. } => true,
                _ => false,
            }
        })
    });
    world.run_until("the attacker has ended ten terms", seconds(60), |_| whispered.borrow().len() > 10)?;
    assert_eq!(failed.get(), None, "a validator timed out on an honest leader");
    Ok(())
}

/// The attacker sends nothing at all to a distant validator. Catching up takes that validator longer than the view timeout,
/// so honest leaders fail until the timeout has backed off, while the attacker commits in every term.
#[test]
fn the_commits_of_a_byzantine_leader_do_not_undo_the_back_off_that_honest_ones_need() -> Verdict {
    const LEFT_OUT: MachineId = 0;
    let tuning = Tuning { timeout_ms: 60, term_ms: 200, heartbeat_ms: 20, ..Tuning::default() };
    let mut world = running(Plan { tuning, audit: 0, ..Plan::calm(&[25; 4]) })?;
    world.delay_link(LEFT_OUT, ms(150));
    world.lose_messages(Box::new(|from, to, message| {
        from == ATTACKER && (to == LEFT_OUT || matches!(message, Message::Vote(_)))
    }));
    while world.elapsed() < seconds(20) {
        let payment = world.pay(Some(LEFT_OUT));
        world.run_until("its transfer is saved", seconds(60), |world| world.saved(payment).is_some())?;
    }
    Ok(())
}
