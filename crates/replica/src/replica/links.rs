//! Links to peers: whom the node wants, by which name each goes, and the pings by which they learn where the others stand.

use epochal_protocol::{PublicKey, Rank, StandIn};
use rand::RngExt;

use super::Replica;
use crate::execution::ExecutorHandle;
use crate::peers::{LinkChange, MAX_ROUND_TRIP, StandIns};
use crate::{Message, PeerStatus};

const PEERS_PER_HINT: u32 = 16;

impl Replica {
    pub(super) fn change_links(&mut self, change: impl FnOnce(&mut StandIns) -> Vec<LinkChange>) {
        for change in change(&mut self.stand_ins) {
            match change {
                LinkChange::Up(name) => self.on_connected(name),
                LinkChange::Down(name) => self.on_disconnected(name),
            }
        }
    }

    fn on_connected(&mut self, peer: PublicKey) {
        self.claim_seat(vec![peer]);
        if !self.peers.is_measured(&peer) {
            self.prober.on_new_peer(&self.cx, peer);
        }
        self.peers.on_connected(peer);
        self.pacemaker.on_connected(&self.cx, &peer);
        self.participation.set_whole(peer, false);
        self.reach.on_link_change(peer);
        let reached = Rank { view: self.safety.view(), height: self.ordering.highest_height() };
        self.participation.on_connected(&self.cx, &peer, reached);
        self.ping(vec![peer]);
        self.startup.challenge(&self.cx, vec![peer], &mut self.out);
        self.catch_up.on_connected(peer);
    }

    fn on_disconnected(&mut self, peer: PublicKey) {
        self.peers.on_disconnected(&peer);
        self.requests.on_disconnected(&peer);
        self.trust.on_disconnected(&peer);
        self.participation.set_whole(peer, false);
        self.reach.on_link_change(peer);
        self.catch_up.on_disconnected(self.cx.now, peer);
    }

    pub(super) fn choose_peers(&mut self) {
        let members = self.catch_up.executor().map(|executor| executor.committed().members());
        let observers = members.into_iter().flatten().flat_map(|member| member.observers);
        self.budgets.set_members(self.cx.seats(), observers);
        let contacts = self.catch_up.executor().map(|executor| executor.committed().contacts());
        let mut contacts = contacts.unwrap_or_else(|| self.trust.leavers(&self.cx));
        contacts.extend(self.catch_up.executor().into_iter().flat_map(|it| it.proposed_contacts(&self.cx)));
        // Nobody dials a waiting key, so two stand-ins would never meet.
        for contact in contacts.iter_mut().filter(|_| self.cx.stands_in()) {
            let seat_key = self.stand_ins.seat_key_for(&contact.node_key);
            if let Some(seat) = seat_key.and_then(|key| self.cx.committee.seat_of(&key)) {
                contact.address = Some(self.cx.committee[seat].address.clone());
            }
        }
        contacts.extend(self.trust.stand_ins(&self.cx));
        self.peers.choose(&self.cx, contacts, &mut self.out);
    }

    /// Finds out which node keys may stand in for a seat, and stands in if ours is one and we have the voting key. That lasts
    /// for the rest of the epoch, so that no signature on its way to the disk finds the seat gone.
    pub(super) fn find_stand_ins(&mut self) {
        let ledger = self.catch_up.executor().map(ExecutorHandle::committed);
        let named = ledger.map(|ledger| ledger.waiting_node_keys(&self.cx.committee)).unwrap_or_default();
        let proposed = self.catch_up.executor().map(|it| it.proposed_node_keys(&self.cx)).unwrap_or_default();
        self.change_links(|stand_ins| stand_ins.allow(named));
        self.change_links(|stand_ins| stand_ins.propose(proposed));
        if let Some(seat_key) = self.stand_ins.seat_key_for(&self.cx.me)
            && let Some(seat) = self.cx.committee.seat_of(&seat_key)
            && self.safety.holds_key_of(self.cx.committee[seat].member)
        {
            self.go_by(seat_key);
            self.claim_seat(self.peers.connected());
        }
    }

    pub(super) fn on_stand_in(&mut self, peer: PublicKey, proof: &StandIn) {
        self.change_links(|stand_ins| stand_ins.on_claim(peer));
        let committee = self.cx.committee.clone();
        self.change_links(|stand_ins| stand_ins.on_proof(&committee, peer, proof));
    }

    pub(super) fn go_by(&mut self, name: PublicKey) {
        self.cx.me = name;
        self.safety.set_node_key(name);
    }

    pub(super) fn claim_seat(&mut self, peers: Vec<PublicKey>) {
        if self.cx.stands_in()
            && let Some(proof) = self.safety.prove_stand_in(self.cx.node_key.public())
        {
            self.out.send_all(peers, Message::StandIn(proof));
        }
    }

    pub(super) fn probe_peers(&mut self) {
        let can_lead_again = self.prober.note_can_lead(&self.cx, self.can_lead());
        if self.participation.note_whole(self.is_whole()) {
            self.out.send_all(self.peers.connected(), Message::Pong(None, self.peer_status()));
        } else if can_lead_again {
            self.out.send_all(self.peers.connected_seats(&self.cx), Message::Pong(None, self.peer_status()));
        }
        // A large committee's rush lasts until its first commit.
        if !self.cx.is_large() || self.safety.commit_qc().is_some() {
            let new_peers = self.prober.poll_new_peers(&mut self.out);
            self.ping(new_peers);
        }
        let is_wanted = self.trust.wants_to_hear() || self.inquiry.is_open();
        let swept = self.sweep.poll(&self.cx, is_wanted, &mut self.out);
        self.ping(swept);
        let view = (!self.ordering.is_resting()).then(|| self.safety.view());
        let Some(watched) = self.prober.poll_round(&self.cx, view, &self.peers, &mut self.out) else {
            return;
        };
        if self.peers.expire_retired(self.cx.now) {
            self.choose_peers();
        }
        if self.cx.stands_in() {
            self.claim_seat(self.peers.connected());
        }
        let is_for_all = self.trust.wants_to_hear() && self.prober.take_round_for_all(&self.cx);
        if is_for_all {
            self.ping_many(self.peers.connected());
        } else {
            self.ping(watched);
        }
        // A large committee's links come up one by one until its first commit.
        if !self.cx.is_large() || self.safety.commit_qc().is_some() {
            self.reach.tell(&self.cx, &self.peers, &mut self.out);
        }
        if self.prober.take_measurement(&self.cx) {
            self.pacemaker.measure(&self.cx, &self.peers);
            self.serving.count_servers(&self.cx, &self.peers);
            let shortest = self.peers.quorum_round_trip(&self.cx);
            self.cx.distance = self.peers.slowed_round_trip(&self.cx).max(shortest);
            self.cx.round_trip = shortest.min(MAX_ROUND_TRIP);
        }
        if self.epoch.open_roll_call().is_none() {
            self.cx.usual_pace = self.pacemaker.timing().pace(&self.cx);
        }
        self.hear_strangers();
        self.trust.let_wariness_lapse(&self.cx, &self.peers, &mut self.out);
    }

    pub(super) fn ping_every_seat(&mut self) {
        if self.cx.is_large() {
            self.prober.take_round_for_all(&self.cx);
        }
        self.ping_many(self.peers.connected_seats(&self.cx));
    }

    /// Pings these for a hearing or for the read gate.
    pub(super) fn ping_many(&mut self, to: Vec<PublicKey>) {
        let at_once = self.sweep.add(&self.cx, to, &self.peers, &mut self.out);
        self.ping(at_once);
    }

    pub(super) fn ping(&mut self, to: Vec<PublicKey>) {
        if !to.is_empty() {
            let status = self.peer_status();
            self.peers.ping(to, status, self.cx.now, &mut self.out);
        }
    }

    pub(super) fn on_pong(&mut self, from: PublicKey, number: Option<u64>, status: PeerStatus) {
        if let Some(nonce) = number
            && let Some(queueing) = self.peers.on_pong(&from, nonce, status, self.cx.now)
        {
            self.catch_up.on_queueing(queueing);
            self.pacemaker.on_pong(queueing, self.cx.now);
        }
        self.on_peer_status(from, status);
    }

    /// A node that is behind pings hundreds of a vast committee, and a TC from each would keep it behind. So only a few answer,
    /// and none while the view is so young that its certificate is still going round.
    fn is_to_hint(&mut self, peer: &PublicKey) -> bool {
        let leader = self.cx.leader(self.safety.view());
        if !self.cx.is_vast() || *peer == leader {
            return true;
        }
        self.cx.now - self.pacemaker.entered() >= self.pacemaker.stall_timeout(&self.cx) / 3
            && (self.cx.me == leader || self.out.rng.random_ratio(1, PEERS_PER_HINT))
    }

    /// A peer that is ahead is asked for its checkpoints, and one in an earlier view is sent the way into ours.
    /// In a stall the other validators are sent our last commit, since no later block will tell them of it. Where leaders stay, so is
    /// everyone: the way into the view may be a minute old, and a peer may learn only from the later blocks that it has a seat.
    pub(super) fn on_peer_status(&mut self, peer: PublicKey, status: PeerStatus) {
        self.peers.on_status(&peer, status, self.cx.now);
        self.trust.on_peer_status(&self.cx, peer, status, &mut self.peers, &mut self.out);
        self.participation.set_whole(peer, status.is_whole && self.peers.is_connected(&peer));
        if status.checkpoint == self.cx.committee.checkpoint() && self.is_to_hint(&peer) {
            if status.view < self.safety.view() && self.peers.take_hint(&peer, self.cx.now) {
                self.out.send(peer, Message::Certificate(self.safety.view_certificate().clone()));
            } else if let Some(qc) = self.safety.commit_qc()
                && (self.cx.committee.seat_of(&peer).is_some() || !self.cx.full_term.is_zero())
                && self.is_stalled()
                && self.peers.take_hint(&peer, self.cx.now)
            {
                self.out.send(peer, Message::certificate(qc));
            }
        }
    }
}
