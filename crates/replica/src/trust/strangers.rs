//! Hearing of later checkpoints from nodes that we do not know.
//!
//! A node that was down while its peers were replaced knows nobody in the present committee, and would refuse them all. So
//! one that cannot reach a quorum lets a few strangers connect. It takes nothing from them but checkpoints, which prove
//! themselves. Retired keys could sign those too, so it hears every stranger out before it follows any.
//!
//! Its peers may also have replaced their node keys within the epoch, where no checkpoint shows it. So a stranger that proves
//! that it holds a seat's voting key is let in as an observer would be. The node catches up from it, and its ledger then says
//! whether that key [stands in](crate::peers::StandIns) for the seat. That voting key may have been retired, and a peer is believed
//! before a stranger. So a claim too waits for a hearing, and gives way to any later checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochal_ledger::Contact;
use epochal_protocol::{
    CertifiedCheckpoint, Conflict, Hash, PublicKey, SeatIndex, StandIn, Time, TrustError,
};

use super::hearing::HEARING;
use crate::context::Context;
use crate::limits::fraction;
use crate::outbox::Outbox;
use crate::{Action, Message, Trust, limits};

/// How long a node goes without a quorum before it turns to strangers.
const PATIENCE: Duration = Duration::from_secs(2);
/// The same, while its peers have failed to end a hearing. The strangers must have most of that time.
const PATIENCE_IN_A_HEARING: Duration = fraction(HEARING, 1, 10);
/// A stranger is asked once in this period, and at most [`MAX_ASKED`] are. That bounds the signatures to be verified.
const ASK_PERIOD: Duration = Duration::from_secs(1);
const MAX_ASKED: usize = 64;
/// The latest keys that are let in for one seat. With only one, the thief of an earlier key could displace the true one.
const STAND_INS_PER_SEAT: usize = 4;

/// Whether strangers are heard, and what they have shown.
#[derive(Debug, Default)]
pub(crate) struct Strangers {
    alone_since: Option<Time>,
    is_listening: bool,
    asked: BTreeMap<PublicKey, Asked>,
    hearing: Option<Hearing>,
    /// The keys for which each seat has signed in this epoch.
    stand_ins: BTreeMap<SeatIndex, VecDeque<Claim>>,
}

#[derive(Debug)]
struct Claim {
    node_key: PublicKey,
    /// Until it is let in.
    waits_until: Option<Time>,
}

#[derive(Debug)]
struct Asked {
    at: Time,
    /// Whether its page has yet to come.
    is_awaited: bool,
    /// Whether a claim to stand in would be verified.
    may_claim: bool,
}

#[derive(Debug)]
struct Hearing {
    /// The node's trust as it would be after `chain`.
    trust: Trust,
    chain: Vec<Arc<CertifiedCheckpoint>>,
    until: Time,
}

impl Claim {
    fn is_let_in(&self) -> bool {
        self.waits_until.is_none()
    }
}

impl Strangers {
    /// Begins or ends listening.
    pub fn listen(&mut self, now: Time, is_alone: bool, is_in_a_hearing: bool, out: &mut Outbox) {
        self.alone_since = (is_alone || is_in_a_hearing).then(|| self.alone_since.unwrap_or(now));
        let patience = if is_in_a_hearing { PATIENCE_IN_A_HEARING } else { PATIENCE };
        let is_listening = self.alone_since.is_some_and(|since| now - since >= patience);
        if is_listening != self.is_listening {
            (self.is_listening, self.asked, self.hearing) = (is_listening, BTreeMap::new(), None);
            self.stand_ins.values_mut().for_each(|claims| claims.retain(Claim::is_let_in));
            out.push(Action::HearStrangers(is_listening));
        }
    }

    /// The checkpoint with which a stranger has shown this epoch to be over, while it waits.
    pub fn shown(&self, cx: &Context) -> Option<&Arc<CertifiedCheckpoint>> {
        let mut chain = self.hearing.iter().flat_map(|hearing| &hearing.chain);
        chain.find(|certified| certified.checkpoint.previous == cx.committee.checkpoint())
    }

    /// The checkpoints to follow, once nobody has contradicted them in time.
    pub fn poll(&mut self, now: Time) -> Vec<Arc<CertifiedCheckpoint>> {
        self.hearing.take_if(|hearing| hearing.until <= now).map_or_else(Vec::new, |hearing| hearing.chain)
    }

    /// The node has not listened for this long.
    pub fn postpone(&mut self, lost: Duration) {
        let claims = self.stand_ins.values_mut().flatten().filter_map(|claim| claim.waits_until.as_mut());
        let times = claims.chain(self.hearing.as_mut().map(|hearing| &mut hearing.until));
        times.for_each(|time| *time = *time + lost);
    }

    /// An epoch may have closed meanwhile, so a checkpoint that is added to the hearing could be forged.
    pub fn begin_anew(&mut self, now: Time) {
        self.hearing.iter_mut().for_each(|hearing| hearing.until = now + HEARING);
    }

    /// Any message prompts a request for checkpoints. Fails if two strangers' checkpoints conflict.
    ///
    /// `own` is the digest of the checkpoint with which the node itself has ended its epoch. No rival to that is heard.
    pub fn on_message(
        &mut self,
        cx: &Context,
        (trust, own): (&Trust, Option<Hash>),
        (from, message): (PublicKey, Message),
        out: &mut Outbox,
    ) -> Result<(), Arc<Conflict>> {
        if !self.is_listening {
            return Ok(());
        }
        if let Message::Checkpoints(page) = message
            && self.asked.get_mut(&from).is_some_and(|asked| std::mem::take(&mut asked.is_awaited))
        {
            return self.on_page(cx, (trust, own), page);
        }
        let is_due = |asked: &Asked| cx.now - asked.at >= ASK_PERIOD;
        if self.asked.len() == MAX_ASKED {
            self.asked.retain(|_, asked| !is_due(asked));
        }
        if self.asked.get(&from).map_or(self.asked.len() < MAX_ASKED, is_due) {
            self.asked.insert(from, Asked { at: cx.now, is_awaited: true, may_claim: true });
            out.send(from, Message::FetchCheckpoints { from: cx.epoch(), limit: u8::MAX });
        }
        Ok(())
    }

    /// Notes a stranger that shows that it holds a seat's voting key. It has one try each time that it is asked.
    pub fn on_stand_in(&mut self, cx: &Context, from: PublicKey, proof: &StandIn) {
        let is_known = self.stand_ins.values().flatten().any(|claim| claim.node_key == from);
        if self.asked.get_mut(&from).is_some_and(|asked| std::mem::take(&mut asked.may_claim))
            && !is_known
            && proof.holds(&cx.committee, from)
        {
            let claims = self.stand_ins.entry(proof.seat).or_default();
            claims.truncate(STAND_INS_PER_SEAT - 1);
            claims.push_front(Claim { node_key: from, waits_until: Some(cx.now + HEARING) });
        }
    }

    /// Lets in those that have waited, unless a stranger has shown that the epoch is over. Returns whether there were any.
    pub fn let_in(&mut self, now: Time) -> bool {
        let claims = self.stand_ins.values_mut().flatten().filter(|_| self.hearing.is_none());
        claims.filter_map(|claim| claim.waits_until.take_if(|until| *until <= now)).count() > 0
    }

    /// Those that have been let in during this epoch.
    pub fn stand_ins(&self, cx: &Context) -> impl Iterator<Item = Contact> {
        self.stand_ins.iter().flat_map(|(&seat, claims)| {
            let (member, stake) = (cx.committee[seat].member, cx.committee[seat].stake);
            claims.iter().filter(|claim| claim.is_let_in()).map(move |&Claim { node_key, .. }| Contact {
                node_key,
                member,
                address: None,
                observer: true,
                stake,
            })
        })
    }

    /// The epoch has ended.
    pub fn forget_stand_ins(&mut self) {
        self.stand_ins.clear();
    }

    fn on_page(
        &mut self,
        cx: &Context,
        (trust, own): (&Trust, Option<Hash>),
        page: Vec<Arc<CertifiedCheckpoint>>,
    ) -> Result<(), Arc<Conflict>> {
        let fresh = || Hearing { trust: trust.clone(), chain: Vec::new(), until: cx.now + HEARING };
        let is_rival = |certified: &CertifiedCheckpoint| {
            certified.checkpoint.epoch() == cx.epoch()
                && own.is_some_and(|own| own != certified.checkpoint.digest())
        };
        // The node may have moved on since the hearing began, and a forger could then contradict itself on its own branch.
        let is_current = self.shown(cx).is_some_and(|shown| !is_rival(shown));
        let mut hearing = self.hearing.take().filter(|_| is_current).unwrap_or_else(fresh);
        // Strangers may add to what we know. They may not contradict it.
        let ahead =
            page.into_iter().take(limits::CHECKPOINT_PAGE).filter(|it| it.checkpoint.epoch() >= cx.epoch());
        for certified in ahead.take_while(|it| !is_rival(it)) {
            let heard = match own == Some(certified.checkpoint.digest()) {
                true => hearing.trust.recall(&certified, cx.now),
                false => hearing.trust.hear(&certified, cx.now),
            };
            match heard {
                Ok(true) => hearing.chain.push(certified),
                Ok(false) => {}
                Err(TrustError::Conflict(conflict)) => return Err(conflict),
                Err(_) => break,
            }
        }
        self.hearing = (!hearing.chain.is_empty()).then_some(hearing);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, next_checkpoint, node, voting_key};

    struct Scene {
        fixture: Fixture,
        strangers: Strangers,
    }

    impl Scene {
        fn alone_for(time: Duration) -> Self {
            let mut scene = Self { fixture: Fixture::new(), strangers: Strangers::default() };
            scene.followed_after(Duration::ZERO);
            scene.followed_after(time);
            scene
        }

        fn followed_after(&mut self, time: Duration) -> usize {
            self.fixture.advance(time);
            self.strangers.listen(self.fixture.cx.now, true, false, &mut self.fixture.out);
            self.strangers.poll(self.fixture.cx.now).len()
        }

        /// The stranger sends the next checkpoint of a branch twice: unasked, and then in answer.
        fn show(&mut self, stranger: u16, branch: u8) -> Result<(), Arc<Conflict>> {
            let Fixture { cx, out, .. } = &mut self.fixture;
            let trust = Trust::new(CertifiedCheckpoint::clone(&cx.checkpoint)).unwrap();
            let page =
                Message::Checkpoints(vec![Arc::new(next_checkpoint(&cx.checkpoint.checkpoint, branch))]);
            (0..2).try_for_each(|_| {
                self.strangers.on_message(cx, (&trust, None), (node(stranger), page.clone()), out)
            })
        }
    }

    #[test]
    fn strangers_are_heard_only_by_a_node_that_has_long_been_alone() {
        for (alone, followed) in [(PATIENCE / 2, 0), (PATIENCE, 1)] {
            let mut scene = Scene::alone_for(alone);
            scene.show(8, 0).unwrap();
            assert_eq!(scene.followed_after(HEARING), followed);
        }
    }

    #[test]
    fn time_in_which_nobody_could_be_heard_is_no_part_of_the_hearing() {
        let mut scene = Scene::alone_for(PATIENCE);
        scene.show(8, 0).unwrap();
        scene.strangers.postpone(HEARING);
        assert_eq!([HEARING; 2].map(|time| scene.followed_after(time)), [0, 1]);
    }

    #[test]
    fn a_stranger_is_let_in_only_with_a_seats_signature_on_its_own_key() {
        let Scene { fixture: Fixture { cx, out, .. }, strangers } = &mut Scene::alone_for(PATIENCE);
        let trust = Trust::new(CertifiedCheckpoint::clone(&cx.checkpoint)).unwrap();
        let mut claim = |stranger, seat, signer, named| {
            let proof = StandIn::sign(&cx.committee, SeatIndex(seat), &voting_key(signer), node(named));
            strangers.on_message(cx, (&trust, None), (node(stranger), Message::StandIn(proof)), out).unwrap();
            strangers.on_stand_in(cx, node(stranger), &proof);
            assert!(!strangers.let_in(cx.now + HEARING / 2));
            strangers.let_in(cx.now + HEARING)
        };
        assert!(!claim(7, 1, 2, 7) && !claim(8, 1, 1, 7) && !claim(9, 99, 1, 9));
        assert!(!claim(7, 1, 1, 7), "it has had its try");
        assert!((10..20).all(|stranger| claim(stranger, 1, 1, stranger)));
        let keys = Vec::from_iter(strangers.stand_ins(cx).map(|contact| contact.node_key));
        assert_eq!(keys, [19, 18, 17, 16].map(node));
    }

    #[test]
    fn the_first_stranger_to_speak_is_not_followed_if_another_contradicts_it() {
        let mut scene = Scene::alone_for(PATIENCE);
        scene.show(8, 1).unwrap();
        assert_eq!(scene.followed_after(HEARING / 2), 0);
        assert!(scene.show(9, 0).is_err());
        assert_eq!(scene.followed_after(HEARING), 0);
    }
}
