//! A QC that its leader kept to itself is shown after its voters' disks have been replaced, one at a time.

use std::cell::RefCell;
use std::rc::Rc;

use epochal_consensus::ViewCertificate;
use epochal_protocol::{Height, Qc};
use epochal_replica::{Message, Role};
use epochal_sim::{Crash, MachineId, Plan, Verdict, ms, seconds};

use crate::script::*;

fn hide_a_qc_and_replace(disks: &[MachineId]) -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    wait_for_a_fresh_term_of_m0(&mut world)?;

    // m0 shows one more block to m1 and m2, and then falls silent. The network loses the votes of all later views.
    let view = world.status(0).expect("running").view;
    let (shown, hidden) = (RefCell::new(None::<Height>), Rc::new(RefCell::new(None::<Qc>)));
    let kept = hidden.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        let mut shown = shown.borrow_mut();
        match message {
            Message::Vote(vote) => vote.vote_data.view > view,
            Message::Block(block)
                if from == 0 && *shown.get_or_insert(block.header().height) == block.header().height =>
            {
                to == 3
            }
            _ if from == 0 && shown.is_some() => {
                let is_hidden =
                    |qc: &&Qc| qc.vote_data.view == view && Some(qc.vote_data.block.height) == *shown;
                if let Some(qc) = qc_in(message).filter(is_hidden) {
                    kept.replace(Some(qc.clone()));
                }
                true
            }
            _ => false,
        }
    }));
    world.run_for(ms(500))?;
    let hidden = hidden.borrow().clone().expect("m0 has a QC that nobody else has");

    // The runbook has an operator wait until the last node is whole. The first is given a minute to say so too soon.
    for &id in disks {
        world.wipe(id);
        world.start(id)?;
        wait(&mut world, "it votes", |world| world.status(id).is_some_and(|status| status.role.votes()))?;
        world.run_for(seconds(if disks.len() > 1 { 60 } else { 0 }))?;
        if world.status(id).is_some_and(|status| status.role != Role::Voting) {
            break;
        }
    }

    (1..4).for_each(|id| world.slip(0, id, Message::Certificate(ViewCertificate::Qc(hidden.clone().into()))));
    world.crash(0, Crash::Kill);
    world.run_for(seconds(2))?;
    world.heal_network();
    let payment = world.pay(Some(3));
    world.run_until("a transfer is saved", seconds(300), |world| world.saved(payment).is_some())?;
    wait_for_role(&mut world, disks[0], Role::Voting)
}

#[test]
fn a_hidden_qc_does_not_stop_validators_whose_disks_were_replaced_in_turn() -> Verdict {
    hide_a_qc_and_replace(&[1, 2])
}

#[test]
fn a_hidden_qc_does_not_stop_the_log_while_one_of_its_voters_has_its_disk() -> Verdict {
    hide_a_qc_and_replace(&[1])
}
