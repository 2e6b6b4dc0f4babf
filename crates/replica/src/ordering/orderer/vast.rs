//! The orderer's steps that only a vast committee takes: [sums](crate::ordering::sums), and [the way round them](crate::ordering::solicitation).

use epochal_protocol::{Header, PublicKey, QuorumSignature, View, VoteData};

use super::{Env, Orderer, Outcome};
use crate::Message;
use crate::blocks::Parcel;
use crate::ordering::routes;

impl Orderer {
    /// Sends the sums that are due, and solicits votes if our own blocks have waited too long for the sums of others.
    pub fn exchange_sums(&mut self, env: &mut Env) {
        let cx = env.cx;
        // One pairing in a step, so that each sum leaves as soon as it is made.
        if let Some((voted, signature)) =
            self.epoch.collector.poll_sum(cx, env.peers, &mut self.epoch.forgers, env.out)
        {
            let mut to = routes::for_sum(cx, env.peers, &voted);
            to.retain(|peer| *peer != cx.me);
            env.out.send_all(to, Message::Sum(voted, signature.clone()));
            self.on_sum(env, cx.me, (voted, signature));
            env.out.wake();
        }
        // Every seat's votes would swamp a leader whose round is only slow. Voters wait from the last QC, so across sites it has time.
        let patience = || {
            env.pacemaker.stall_timeout(cx) / 2 + (3 * cx.round_trip).min(env.pacemaker.stall_timeout(cx) / 3)
        };
        if self.epoch.solicitation.is_due(env.safety, patience, env.out) {
            let view = env.safety.view();
            // Those who have not heard of the last commit may take no payload.
            if let Some(qc) = env.safety.commit_qc()
                && env.safety.high_qc().vote_data.view < view
            {
                env.out.send_all(env.peers.connected_seats(cx), Message::certificate(qc));
            }
            let tree = &self.epoch.tree;
            for node in tree.path_to(tree.head()).into_iter().filter_map(|at| tree.get(at)) {
                if node.header().view == view && routes::is_passed_on(cx, env.peers, node.header()) {
                    env.out.send_all(env.peers.connected(), Message::Block(node.block.clone()));
                }
            }
            env.out.send_all(env.peers.connected_seats(cx), Message::Solicit(cx.epoch(), view));
            self.on_solicited(env, cx.me, view);
        }
    }

    /// Sends out a block of our own.
    pub(super) fn send_block(&mut self, env: &mut Env, parcel: Parcel) {
        let header = parcel.block.header();
        if routes::is_passed_on(env.cx, env.peers, header) && !self.epoch.solicitation.is_for(header.view) {
            let mut to = routes::for_every_seat(env.cx, env.peers, header.rank());
            let sites = env.peers.sites();
            to.extend(
                env.peers.connected().into_iter().filter(|peer| sites.seats_in(sites.of(peer)).is_empty()),
            );
            env.out.send_all(to, Message::Block(parcel.block));
        } else {
            self.deal(env, parcel);
        }
    }

    /// As a collector, sends our site a small block that has come from its leader. That is the copy which we have verified.
    pub(super) fn pass_on(&mut self, env: &mut Env, from: PublicKey, header: &Header) {
        if routes::is_passed_on(env.cx, env.peers, header)
            && from == env.cx.leader(header.view)
            && header.view <= env.safety.view()
            && header.rank() > self.epoch.passed_on
            && let Some((block, _)) = self.epoch.pending.whole_block(header.reference(), &self.epoch.tree)
        {
            self.epoch.passed_on = header.rank();
            env.out.send_all(routes::onward(env.cx, env.peers, header.rank()), Message::Block(block));
        }
    }

    pub fn on_sum(&mut self, env: &mut Env, from: PublicKey, sum: (VoteData, QuorumSignature)) {
        let forgers = &mut self.epoch.forgers;
        if let Some(qc) = self.epoch.collector.count_sum(env.cx, env.safety, env.peers, from, sum, forgers) {
            self.on_certified(env, qc);
        }
    }

    /// A TC for every seat would block the leader's link for the rest of its view. So only those who lack it ask, with a ping.
    pub fn on_solicited(&mut self, env: &mut Env, from: PublicKey, view: View) {
        if view > env.safety.view() && from == env.cx.leader(view) {
            env.outcomes.push(Outcome::MayLackView(from));
        }
        let last_vote = self.epoch.last_vote.clone().map(|(vote, _)| vote);
        for message in self.epoch.solicitation.on_solicited(env.cx, env.safety, from, view, last_vote) {
            if from != env.cx.me {
                env.out.send(from, message);
            } else if let Message::Vote(vote) = message {
                self.defer_vote(env.cx, env.peers, from, vote);
            }
        }
    }
}
