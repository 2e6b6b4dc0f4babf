//! Just under a third of the stake times out as each view begins, so the quorum needs every honest validator. A leader that
//! counts who is left must not take a slow one for lost.

use epochal_protocol::{Qc, SeatIndex, Timeout};
use epochal_replica::{Message, Tuning};
use epochal_sim::{MachineId, Plan, Verdict, ms, seconds};

use crate::script::*;

const SLOW: MachineId = 0;
/// How many of the seven validators are honest. The attackers come last.
const HONEST: usize = 5;

#[test]
fn hasty_timeouts_do_not_hide_a_distant_validator_whose_executor_is_slow() -> Verdict {
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 7]) })?;
    world.judge_outcomes_only();
    world.run_for(seconds(2))?;
    let committee = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    let (keys, high_qc) = (world.founders_keys(), Qc::root(&committee).into_inner());
    world.lose_messages(Box::new(|from, to, message| match message {
        Message::Vote(_) => from >= HONEST || to >= HONEST,
        Message::Block(_) | Message::Header(_) | Message::Shard(_) => from >= HONEST,
        _ => false,
    }));
    world.delay_link(SLOW, ms(200));
    world.delay_execution(SLOW, seconds(10));
    world.run_for(seconds(1))?;

    let (payment, mut last_view) = (world.pay(Some(1)), None);
    while world.saved(payment).is_none() {
        assert!(world.elapsed() < seconds(3600), "no receipt");
        let view = world.status(1).expect("running").view;
        if last_view.replace(view) != Some(view) {
            for (from, (_, key)) in keys.iter().enumerate().skip(HONEST) {
                let timeout = Timeout::sign(&committee, SeatIndex(from as u16), key, view, high_qc.rank());
                let message = Message::Timeout { timeout, high_qc: high_qc.clone() };
                (0..HONEST).for_each(|to| world.slip(from, to, message.clone()));
            }
        }
        world.run_for(ms(100))?;
    }
    Ok(())
}
