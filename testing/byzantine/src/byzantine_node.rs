//! The wrapper round a replica, and the path that events and actions take through it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use epochal_consensus::cosigning::Halves;
use epochal_consensus::{Keyring, Signed};
use epochal_protocol::{
    Checkpoint, Committee, Epoch, Height, PublicKey, Qc, SecretKey, Time, View, VotingSecret,
};
use epochal_replica::{
    Action, Call, CallId, Event, Message, Milestone, Replica, SiteName, Task, TaskResult, Tuning,
};

use crate::long_chain::LongChain;
use crate::stuff::Stuffing;
use crate::whisper::Signers;
use crate::{Crowder, Lie, RetiredKeys};

/// A message, and whom it is for.
pub(crate) type Sending = (Vec<PublicKey>, Message);

/// A roll call's grace period that outlasts any run.
const NEVER_MS: u64 = 1 << 41;

/// Makes an honest [`Replica`] Byzantine. Drive it in place of the replica's `handle`, `advance` and `deadline`.
pub struct ByzantineNode {
    lies: BTreeSet<Lie>,
    pub(crate) node_key: SecretKey,
    pub(crate) cosigner_key: Option<SecretKey>,
    pub(crate) retired_keys: RetiredKeys,
    /// Whether the replica has made a voting key that has not been stolen yet.
    wants_keys: bool,
    pub(crate) checkpoints: BTreeMap<Epoch, Checkpoint>,
    pub(crate) committee: Committee,
    pub(crate) view: View,
    pub(crate) now: Time,
    /// How long honest validators wait for a leader.
    pub(crate) timeout: Duration,
    /// The number of misdeeds so far. It also serves to vary them.
    pub(crate) told: u64,
    pub(crate) hidden_qc: Option<Qc>,
    pub(crate) hides_commit: bool,
    pub(crate) long_chain: Option<LongChain>,
    /// The last view in which it amplified.
    pub(crate) amplified: Option<(Epoch, View)>,
    /// The view of its latest early block, and the height of that block's parent.
    pub(crate) early_block: Option<(Epoch, View, Height)>,
    pub(crate) signers: Signers,
    pub(crate) first_site: Option<SiteName>,
    pub(crate) sites: BTreeMap<PublicKey, SiteName>,
    /// The replica's configured grace period, which `whisper` overrides while it lasts.
    grace_ms: u64,
    pub(crate) staying: Staying,
    stuffing: Stuffing,
    crowder: Crowder,
    next_crowding: Time,
    has_answered: bool,
    next_outburst: Time,
    /// Clients' calls that are kept from the replica until the node is honest again.
    swallowed: Vec<Event>,
    /// The open calls that are to get a true answer.
    spared: BTreeSet<CallId>,
    /// Messages that it has made up or delayed, each with the time at which to send it.
    pub(crate) outbox: VecDeque<(Time, Sending)>,
}

/// What the [attacks on a leader that stays](crate::staying) remember.
#[derive(Default)]
pub(crate) struct Staying {
    /// The last view whose leader it has objected to.
    pub objected_in: Option<(Epoch, View)>,
    /// When it next says something false of its condition.
    pub next_complaint: Time,
    /// The peers whose clocks the replica has been made to ask for.
    pub asked: BTreeSet<PublicKey>,
    /// Votes and QCs that are kept from the replica, each until its time.
    pub held_back: VecDeque<(Time, Event)>,
    pub honest_tuning: Option<Tuning>,
}

impl ByzantineNode {
    /// A node that is honest until [`Self::tell`] is called. `latest` may be any genuine checkpoint.
    pub fn new(node_key: SecretKey, latest: &Checkpoint, tuning: &Tuning) -> Self {
        Self {
            lies: BTreeSet::new(),
            node_key,
            cosigner_key: None,
            retired_keys: RetiredKeys::default(),
            wants_keys: true,
            checkpoints: [(latest.epoch(), latest.clone())].into(),
            committee: latest.next_committee().expect("a true checkpoint seats a committee"),
            view: View(1),
            now: Time(0),
            timeout: Duration::from_millis(tuning.timeout_ms),
            told: 0,
            hidden_qc: None,
            hides_commit: false,
            long_chain: None,
            amplified: None,
            early_block: None,
            signers: Signers::default(),
            first_site: None,
            sites: BTreeMap::new(),
            grace_ms: tuning.grace_ms,
            staying: Staying::default(),
            stuffing: Stuffing::default(),
            crowder: Crowder::default(),
            next_crowding: Time(0),
            has_answered: false,
            next_outburst: Time(0),
            swallowed: Vec::new(),
            spared: BTreeSet::new(),
            outbox: VecDeque::new(),
        }
    }

    /// Replaces the set of behaviours. An empty set makes the node honest again.
    pub fn tell(&mut self, lies: BTreeSet<Lie>) {
        self.lies = lies;
    }

    /// The present behaviours.
    pub fn lies(&self) -> &BTreeSet<Lie> {
        &self.lies
    }

    /// How many messages, calls and replies it has made up, altered or dropped.
    pub fn told(&self) -> u64 {
        self.told
    }

    /// Returns true when the caller should read the replica's keyring and its cosigner's halves, and pass them to [`Self::steal`], before the
    /// next advance.
    pub fn wants_keys(&mut self) -> bool {
        std::mem::take(&mut self.wants_keys)
    }

    /// Keeps the cosigner's own key. Without it, the ledger may skip a false answer before anyone has looked at its proof.
    pub fn steal_cosigner_key(&mut self, key: SecretKey) {
        self.cosigner_key = Some(key);
    }

    /// Keeps a copy of both halves of the voting keys, which the replica will later erase.
    pub fn steal(&mut self, keyring: &Keyring, halves: &Halves) {
        self.retired_keys.steal(keyring, halves);
        self.note_checkpoint(&keyring.checkpoint().checkpoint);
    }

    /// Leaves the answer to this call as the replica gives it.
    pub fn spare(&mut self, call_id: CallId) {
        self.spared.insert(call_id);
    }

    /// Gives the replica an event, unless a behaviour drops or delays it.
    pub fn handle(&mut self, replica: &mut Replica, now: Time, mut event: Event) {
        if matches!(event, Event::Submissions(_)) {
            return event.one_by_one().into_iter().for_each(|call| self.handle(replica, now, call));
        }
        self.now = now;
        if let Event::Message { from, message } = &event {
            self.note_site(*from, message);
        }
        if self.tells(Lie::Crowd)
            && let Event::Message { from, message } = &event
            && let Some(request) = self.crowder.hear(message)
        {
            self.outbox.push_front((now, (vec![*from], request)));
        }
        match &mut event {
            Event::Call { call: Call::Submit(..), .. }
                if self.tells(Lie::DropRequests) || self.has_vanished() =>
            {
                self.told += 1;
                return self.swallowed.push(event);
            }
            Event::Message {
                message: Message::Forward { .. } | Message::Overdue(_) | Message::Answer(_),
                ..
            } if self.tells(Lie::Censor) => {
                self.told += 1;
                return;
            }
            Event::Message { from, message: Message::Vote(vote) } => {
                self.count_for_long_chain(from, vote);
            }
            Event::Message { message: Message::Block(block), .. } => self.see(block.header()),
            Event::Message { message: Message::Shard(shard), .. } => self.see(&shard.proposal.header),
            Event::TaskDone(TaskResult::Signed(all)) => {
                self.wants_keys |= all.iter().any(|signed| matches!(signed, Signed::Answer(_)));
                if self.tells(Lie::Whisper) {
                    all.iter_mut().for_each(|signed| self.whisper(signed));
                }
            }
            _ => {}
        }
        if let Some(event) = self.hold_on_to_term(replica, event) {
            replica.handle(now, event);
        }
    }

    /// Advances the replica, and returns its actions as the behaviours have rewritten them.
    pub fn advance(&mut self, replica: &mut Replica, now: Time) -> Vec<Action> {
        self.now = now;
        if self.lies.is_empty() {
            self.swallowed.drain(..).for_each(|call| replica.handle(now, call));
        }
        if self.tells(Lie::Whisper) != (replica.tuning_mut().grace_ms == NEVER_MS) {
            replica.tuning_mut().grace_ms = if self.tells(Lie::Whisper) { NEVER_MS } else { self.grace_ms };
        }
        self.attack_term(replica);
        let (truths, mut actions) = (replica.advance(now), Vec::new());
        for mut action in truths.into_iter().flat_map(Action::one_by_one) {
            match &mut action {
                Action::Store(Task::Keep(certified)) => self.note_checkpoint(&certified.checkpoint),
                Action::Reached(Milestone::EnteredView(view)) => self.enter(*view),
                Action::Reached(Milestone::Committed(_)) => self.end_long_chain(),
                Action::Reply { call_id, reply } if !self.spared.remove(call_id) => {
                    reply.answer.iter_mut().for_each(|answer| self.forge_answer(answer))
                }
                _ => {}
            }
            match action {
                Action::Send { to, message } => {
                    actions.extend(self.rewrite((to, message)).into_iter().map(send))
                }
                other => actions.push(other),
            }
        }
        self.object(replica);
        if let Some(period) = self.outburst_period().filter(|_| now >= self.next_outburst) {
            self.next_outburst = now + period;
            self.flood();
            self.stuff();
            self.spread_rival_history();
        }
        if self.tells(Lie::Crowd) && now >= self.next_crowding {
            self.next_crowding = now + self.timeout / 4;
            self.crowder.requests().into_iter().for_each(|request| self.announce(request));
        }
        while let Some((_, sending)) = self.outbox.pop_front_if(|(due, _)| *due <= now) {
            actions.push(send(sending));
        }
        actions
    }

    /// When to call [`Self::advance`] if nothing happens before.
    pub fn deadline(&self, replica: &Replica) -> Time {
        let own = [
            self.outbox.front().map(|(due, _)| *due),
            self.outburst_period().map(|_| self.next_outburst),
            self.staying.held_back.front().map(|(due, _)| *due),
            self.tells(Lie::Crowd).then_some(self.next_crowding),
        ];
        own.into_iter().flatten().fold(replica.deadline(), Time::min)
    }

    /// Passes an outgoing message through each behaviour in turn.
    fn rewrite(&mut self, truth: Sending) -> Vec<Sending> {
        let mut sendings = vec![truth];
        for lie in self.lies.clone() {
            let mut rewrite = |(to, message): Sending| {
                let rewritten = self.tell_one(lie, &to, &message);
                self.told += u64::from(rewritten.is_some());
                rewritten.unwrap_or_else(|| vec![(to, message)])
            };
            sendings = sendings.into_iter().flat_map(&mut rewrite).collect();
        }
        sendings
    }

    /// What one behaviour sends in place of a message, or `None` if it leaves that alone.
    fn tell_one(&mut self, lie: Lie, to: &[PublicKey], message: &Message) -> Option<Vec<Sending>> {
        match lie {
            Lie::AnswerAndVanish => self.vanish(message),
            Lie::HideCommits => self.hide_commit(to, message),
            Lie::LongChain => self.build_long_chain(message),
            Lie::PackSite | Lie::InventSite => self.lie_about_site(lie, to, message),
            Lie::EverySite => self.be_at_every_site(to, message),
            Lie::Amplify => self.amplify(message),
            _ => None
                .or_else(|| self.as_leader(lie, to, message))
                .or_else(|| self.as_voter(lie, to, message))
                .or_else(|| self.as_server(lie, to, message)),
        }
    }

    /// Stuffs the queues of the present leader and of the next.
    fn stuff(&mut self) {
        if self.tells(Lie::Stuff) {
            let views = [self.view, self.view.next()].into_iter().filter(|&view| !self.leads(view));
            let leaders = views.map(|view| self.committee[self.committee.leader(view)].node_key).collect();
            let message = self.stuffing.next_message(self.committee.network(), &self.node_key);
            self.outbox.push_front((self.now, (leaders, message)));
            self.told += 1;
        }
    }

    fn vanish(&mut self, message: &Message) -> Option<Vec<Sending>> {
        let silence = self.has_answered.then(Vec::new);
        self.has_answered |= matches!(message, Message::Answer(_));
        silence
    }

    fn has_vanished(&self) -> bool {
        self.tells(Lie::AnswerAndVanish) && self.has_answered
    }

    fn outburst_period(&self) -> Option<Duration> {
        let flood = self.tells(Lie::Flood).then(|| self.timeout / 75);
        let stuff = self.tells(Lie::Stuff).then(|| self.timeout / 6);
        flood.or(stuff).or(self.tells(Lie::StaleKeys).then(|| self.timeout / 3))
    }

    fn note_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.checkpoints.insert(checkpoint.epoch(), checkpoint.clone());
        if checkpoint.epoch() >= self.committee.epoch() {
            self.committee = checkpoint.next_committee().expect("a true checkpoint seats a committee");
            (self.view, self.hidden_qc, self.hides_commit) = (View(1), None, false);
            self.long_chain = None;
        }
    }

    pub(crate) fn tells(&self, lie: Lie) -> bool {
        self.lies.contains(&lie)
    }

    /// Sends a made-up message to every other seat.
    pub(crate) fn announce(&mut self, message: Message) {
        self.outbox.push_front((self.now, (self.other_seats(), message)));
        self.told += 1;
    }

    pub(crate) fn other_seats(&self) -> Vec<PublicKey> {
        let seats = self.committee.seats().iter().map(|seat| seat.node_key);
        seats.filter(|key| *key != self.node_key.public()).collect()
    }

    /// The key of its seat in the present epoch.
    pub(crate) fn key(&self) -> Option<&VotingSecret> {
        self.retired_keys.get(&self.committee[self.committee.seat_of(&self.node_key.public())?].voting_key)
    }

    pub(crate) fn leads(&self, view: View) -> bool {
        self.committee[self.committee.leader(view)].node_key == self.node_key.public()
    }
}

fn send((to, message): Sending) -> Action {
    Action::Send { to, message }
}
