//! Attacks on a leader that stays: unseating honest ones, and holding on to a term while serving badly.

use epochal_consensus::ViewCertificate;
use epochal_protocol::Time;
use epochal_protocol::limits::WINDOW;
use epochal_replica::{Condition, Confirm, Event, Grievance, Message, Replica};

use crate::{ByzantineNode, Lie};

impl ByzantineNode {
    /// What the replica is to be given of an event now.
    pub(crate) fn hold_on_to_term(&mut self, replica: &mut Replica, mut event: Event) -> Option<Event> {
        let Event::Message { from, message } = &mut event else { return Some(event) };
        // A leader dates its blocks by the clocks of a quorum, so it is told that they all stand at zero.
        if self.tells(Lie::Backdate) {
            if let Message::Pong(_, status) = message {
                status.clock = Time(0);
                self.told += 1;
            } else if self.staying.asked.insert(*from) {
                replica.handle(self.now, Event::Connected(*from));
            }
        }
        let is_deaf = [Lie::Object, Lie::HideObjection, Lie::Backdate, Lie::SlowCommit, Lie::Slow]
            .into_iter()
            .any(|lie| self.tells(lie));
        let voted_in = match message {
            Message::Objection { view, .. } if is_deaf && self.leads(*view) => {
                self.told += 1;
                return None;
            }
            Message::Vote(vote) => vote.vote_data.view,
            Message::Sum(voted, _) => voted.view,
            Message::Certificate(ViewCertificate::Qc(qc)) => qc.vote_data.view,
            _ => return Some(event),
        };
        if !(self.tells(Lie::SlowCommit) && self.leads(voted_in)) {
            return Some(event);
        }
        self.told += 1;
        self.staying.held_back.push_back((self.now + self.timeout * 3 / 4, event));
        None
    }

    /// Gives the replica what has been kept from it for long enough.
    pub(crate) fn attack_term(&mut self, replica: &mut Replica) {
        let (now, tuning) = (self.now, replica.tuning_mut());
        if self.tells(Lie::SlowCommit) {
            self.staying.honest_tuning.get_or_insert_with(|| tuning.clone());
            (tuning.confirm, tuning.window) = (Confirm::Never, Some(WINDOW));
        } else if let Some(honest) = self.staying.honest_tuning.take() {
            (tuning.confirm, tuning.window) = (honest.confirm, honest.window);
        }
        while let Some((_, event)) = self.staying.held_back.pop_front_if(|(due, _)| *due <= now) {
            replica.handle(now, event);
        }
    }

    /// Objects once to each other leader. It also seconds every complaint, excuses every wait, and claims to be the quickest.
    pub(crate) fn object(&mut self, replica: &Replica) {
        let hides = self.tells(Lie::HideObjection);
        if !(hides || self.tells(Lie::Object)) {
            return;
        }
        // It may have turned Byzantine in the middle of a view.
        if self.staying.objected_in.is_none() {
            self.view = replica.status().view;
        }
        let (epoch, view) = (self.committee.epoch(), self.view);
        if self.now >= self.staying.next_complaint {
            self.staying.next_complaint = self.now + self.timeout;
            let condition = Condition { complains: true, is_saturated: true, step_us: 1 };
            self.outbox
                .push_front((self.now, (self.other_seats(), Message::Condition { epoch, view, condition })));
        }
        if self.staying.objected_in.replace((epoch, view)) == Some((epoch, view)) || self.leads(view) {
            return;
        }
        let (leader, mut to) = (self.committee[self.committee.leader(view)].node_key, self.other_seats());
        to.retain(|seat| !hides || *seat != leader);
        // This is the reason that the status shows for a validator that attackers keep behind.
        let objection = Message::Objection { epoch, view, grievance: Grievance::WithheldBlocks };
        self.outbox.push_front((self.now, (to, objection)));
        self.told += 1;
    }
}
