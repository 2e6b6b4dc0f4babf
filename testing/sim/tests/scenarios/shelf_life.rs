//! A peer with next to no stake chooses when each coming leader throws away the requests that came early.
//!
//! The victim's round trip is 360 ms, so only the copy that it sends ahead reaches a leader in time. A leader clears its whole
//! queue two seconds after the first request came. One small message, just over two seconds before each term, takes that copy too.

use std::ops::Range;
use std::time::Duration;

use epochal_protocol::{
    ClientId, NetworkId, Operation, Payload, Request, RequestId, SecretKey, Sender, Sequence,
};
use epochal_replica::{Message, Role, Tuning};
use epochal_sim::{Attack, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const VICTIM: MachineId = 0;
const ATTACKER: MachineId = 1;
const WITNESS: MachineId = 2;
const LIMIT: Duration = seconds(60);

struct Scene {
    world: World,
    junk: Message,
    nine_terms: Duration,
}

impl Scene {
    /// Thirty equal validators at one site, with the victim and the attacker, who have too little stake to lead.
    fn under_attack(prepare: impl FnOnce(&mut World)) -> Verdict<Self> {
        let stakes = [vec![5, 1], vec![10_000; 30]].concat();
        let plan = Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&stakes) };
        let mut world = World::new(plan)?;
        world.delay_link(VICTIM, ms(180));
        prepare(&mut world);
        wait_for_role(&mut world, VICTIM, Role::Voting)?;
        world.run_for(seconds(4))?;

        let id = RequestId { sender: Sender::Client(ClientId(9999)), sequence: Sequence(0) };
        let junk = Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[9; 32]), id, &Operation::Void);
        let requests = Payload::new([&junk.expect("a client may void a sequence")]);
        let mut scene =
            Self { world, junk: Message::Forward { requests, light: 0 }, nine_terms: Duration::ZERO };
        scene.await_next_view()?;
        let began = scene.world.elapsed();
        (0..9).try_for_each(|_| scene.await_next_view())?;
        scene.nine_terms = scene.world.elapsed() - began;
        (0..12).try_for_each(|_| scene.attack_for_a_term())?;
        Ok(scene)
    }

    fn await_next_view(&mut self) -> Verdict {
        let view = |world: &World| world.status(WITNESS).expect("running").view;
        let present = view(&self.world);
        while view(&self.world) == present {
            self.world.run_for(ms(1))?;
        }
        Ok(())
    }

    fn attack_for_a_term(&mut self) -> Verdict {
        let ninth = self.world.next_leaders(WITNESS).nth(8).expect("endless");
        self.world.run_for(self.nine_terms.saturating_sub(ms(2025)))?;
        self.world.slip(ATTACKER, ninth, self.junk.clone());
        self.await_next_view()
    }

    fn attack_until(&mut self, what: &str, goal: impl Fn(&World) -> bool) -> Verdict {
        let began = self.world.elapsed();
        while !goal(&self.world) {
            assert!(self.world.elapsed() - began < LIMIT, "waited {LIMIT:?} in vain until {what}");
            self.attack_for_a_term()?;
        }
        Ok(())
    }
}

#[test]
fn one_early_request_does_not_make_each_leader_discard_a_distant_members_transfer() -> Verdict {
    let mut scene = Scene::under_attack(|_| {})?;
    let payment = scene.world.pay(Some(VICTIM));
    scene.attack_until("the transfer is saved", |world| world.saved(payment).is_some())
}

/// Each of a third of the seats keeps a full list of the largest forgeries at every validator, so that each of its turns takes a
/// whole job. The victim has only its own list.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn lists_full_of_forgeries_do_not_keep_an_honest_one_from_being_checked() -> Verdict {
    const ATTACKERS: Range<MachineId> = 21..31;
    let stakes = [vec![1], vec![1000; 30]].concat();
    let mut world = running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&stakes) })?;
    world.lose_messages(Box::new(|_, to, message| {
        matches!(message, Message::Forward { .. })
            || (ATTACKERS.contains(&to) && message.forwarded().is_some())
    }));
    let forgeries = [(); 2].map(|()| {
        let mut bytes = world.sign_ballast().bytes().to_vec();
        *bytes.last_mut().expect("it is signed") ^= 1;
        Request::parse(bytes.into()).expect("it is well formed")
    });
    let list = Message::Overdue(Payload::new(&forgeries));
    let (began, payment) = (world.elapsed(), world.pay(Some(VICTIM)));
    while world.saved(payment).is_none() {
        assert!(world.elapsed() - began < seconds(10), "the transfer is passed over");
        for (from, to) in ATTACKERS.flat_map(|from| (0..ATTACKERS.start).map(move |to| (from, to))) {
            world.slip(from, to, list.clone());
        }
        world.run_for(ms(100))?;
    }
    Ok(())
}

/// The attacker does not answer the roll call, and its accomplices do not say `close`. A quorum therefore needs the victim's.
#[test]
fn a_distant_members_close_reaches_the_log_although_attackers_send_each_leader_an_early_request() -> Verdict {
    const ACCOMPLICES: Range<MachineId> = 22..32;
    let mut scene = Scene::under_attack(|world| {
        ACCOMPLICES.for_each(|id| world.attack(id, &[Attack::Whisper, Attack::Censor]));
        world.lose_messages(Box::new(|from, to, message| {
            (from == ATTACKER || ACCOMPLICES.contains(&to))
                && matches!(message, Message::Answer(_) | Message::Forward { .. } | Message::Overdue(_))
        }));
    })?;
    let epoch = scene.world.history.epoch();
    scene.world.call_close();
    scene.attack_until("every honest validator says `close`", |world| {
        world.coverage.count("SaidClose") >= 21
    })?;
    scene.attack_until("the epoch closes", |world| world.history.epoch() > epoch)
}
