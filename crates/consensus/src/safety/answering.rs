//! The answer to a roll call: a new voting key, of which the cosigner makes half and which it endorses.

use epochal_protocol::{
    ENDORSED_FROM_VERSION, Endorsement, Entropy, Epoch, Introduction, KeyOffer, MemberId, Operation, Request,
    RequestId, SecretKey, SeededRng, Sender, Sequence, VotingSecret,
};

use super::{Answering, Safety, Step};
use crate::cosigning::{NewHalf, Session};
use crate::{Pledge, Signed};

impl Answering {
    /// A new session has opened, which will not answer what the last was asked.
    pub(super) fn ask_again(&mut self) {
        if matches!(self.step, Step::Splitting(_)) {
            self.step = Step::Called;
        }
    }
}

impl Safety {
    /// Sets out to answer this epoch's roll call. [`Self::poll_answer`] makes the answer. If it `introduces` the cosigner,
    /// the member's sitting key signs for that too.
    pub fn answer(&mut self, member: MemberId, introduces: bool) {
        self.answering.get_or_insert(Answering { member, introduces, step: Step::Called });
    }

    /// Whether this node has the member's sitting key, and its cosigner is not known to lack the other half.
    pub fn can_introduce(&self, member: MemberId) -> bool {
        self.key_of(member)
            .is_some_and(|key| self.clearance.is_none() || self.is_covered(key.public()).is_some())
    }

    /// Returns the answer to the roll call, once it can be made. The first has a new key for the next epoch, for whose other
    /// half it asks the cosigner. Later ones repeat that key, since only a member's first answer on the log counts. They
    /// are signed anew, since the node key may have been replaced.
    pub fn poll_answer(
        &mut self,
        node_key: &SecretKey,
        rng: &mut SeededRng,
        entropy: Entropy,
    ) -> Option<Pledge> {
        let is_open = self.session() == Session::Open;
        let Answering { member, introduces, step } =
            self.answering.take_if(|answering| is_open && !matches!(answering.step, Step::Splitting(_)))?;
        let (network, epoch) = (self.committee.network(), self.committee.epoch());
        let sign = |operation| {
            let id = RequestId { sender: Sender::Node(member), sequence: Sequence(0) };
            Request::sign(network, node_key, id, &operation).expect("a node may answer")
        };
        let answer = if let Step::Split(secret, possession, endorsement) = step {
            let (key, newest_version) = (secret.public(), epochal_protocol::VERSION);
            let is_endorsed = self.checkpoint().checkpoint.next_version >= ENDORSED_FROM_VERSION;
            let answer = Operation::Answer { epoch, key, possession, newest_version };
            let answer = sign(answer.endorsed(is_endorsed.then_some(*endorsement)));
            self.keyring.offer(secret, epoch.next(), answer.clone());
            self.keyring_changed = true;
            answer
        } else {
            let offered = self.keyring.answer_for(epoch.next());
            let Some((_, answer)) = offered.filter(|(key, _)| self.is_covered(*key).is_some()) else {
                let secret = VotingSecret::generate_with(rng, entropy);
                let introducer = self.key_of(member).filter(|_| introduces).map(VotingSecret::public);
                self.client.make_half(secret.own_half(), epoch.next(), self.offer(member), introducer);
                self.answering = Some(Answering { member, introduces, step: Step::Splitting(secret) });
                return None;
            };
            sign(answer.operation().endorsed(answer.endorsement()))
        };
        Some(Pledge { signed: Signed::Answer(answer), ..self.save() })
    }

    /// Takes the cosigner's half of the key that is being made, unless it is false.
    pub(super) fn on_half(&mut self, half: &NewHalf) {
        let Some(&Answering { member, introduces, step: Step::Splitting(ref secret) }) =
            self.answering.as_ref()
        else {
            return;
        };
        let offer = self.offer(member);
        let Some((secret, possession)) = half.add_to(secret, offer) else { return };
        if !half.endorsement.holds(secret.public(), offer) {
            return;
        }
        let introduction = self.key_of(member).filter(|_| introduces).and_then(|sitting| {
            let proof =
                sitting.prove(offer.introducing(half.endorsement.cosigner)?, half.introduction.as_ref())?;
            Some(Introduction { key: sitting.public(), proof })
        });
        let clearance = self.clearance.as_mut().expect("a half is asked for in an open session");
        clearance.signed_in.insert(secret.public(), Epoch(0));
        let step =
            Step::Split(secret, possession, Box::new(Endorsement { introduction, ..half.endorsement }));
        self.answering = Some(Answering { member, introduces, step });
    }

    fn offer(&self, member: MemberId) -> KeyOffer {
        KeyOffer::RollCall(self.committee.network(), member, self.committee.epoch())
    }
}
