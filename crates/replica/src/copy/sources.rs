//! The peers that a copier asks, in rotation, and the questions that are out.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use epochal_ledger::ChunkIndex;
use epochal_protocol::{PublicKey, Time};

use super::limits::{ASKS_PER_PEER, PATIENCE, REST_SILENT};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Chunk(ChunkIndex),
    Effects,
}

pub struct Sources {
    /// A peer that is resting stays here when it disconnects, so that reconnecting does not clear it.
    peers: BTreeMap<PublicKey, Source>,
    /// The last peer asked. It starts at our own key, so that newcomers do not all start at one server.
    cursor: PublicKey,
    /// The last peer whose answer was good. It is asked out of turn after a silence, and only then, so that
    /// neither a run of silent peers nor one slow liar can hold the copy up.
    helpful: Option<PublicKey>,
    after_silence: bool,
    questions: BTreeMap<u64, Question>,
    next_id: u64,
    patience: Duration,
}

#[derive(Default)]
struct Source {
    connected: bool,
    rests_until: Time,
    has_helped: bool,
    was_late: bool,
}

struct Question {
    peer: PublicKey,
    subject: Subject,
    asked: Time,
    /// Nothing once the answer has come and is being checked.
    expires: Option<Time>,
}

impl Sources {
    pub fn new(own: PublicKey, now: Time) -> Self {
        // Numbering from the clock keeps an answer to an earlier run from passing as one to this.
        Self {
            peers: BTreeMap::new(),
            cursor: own,
            helpful: None,
            after_silence: false,
            questions: BTreeMap::new(),
            next_id: now.0,
            patience: PATIENCE.0,
        }
    }

    pub fn connected(&mut self, peer: PublicKey) {
        self.peers.entry(peer).or_default().connected = true;
    }

    pub fn disconnected(&mut self, now: Time, peer: PublicKey) {
        self.peers.entry(peer).or_default().connected = false;
        self.peers.retain(|_, source| source.connected || source.rests_until > now);
        for question in self.questions.values_mut().filter(|question| question.peer == peer) {
            question.expires = question.expires.and(Some(now));
        }
    }

    /// Chooses whom to ask, and numbers the question.
    pub fn ask(&mut self, now: Time, subject: Subject) -> Option<(PublicKey, u64)> {
        let helpful = self.helpful.filter(|_| self.after_silence);
        let out_of_turn = helpful.and_then(|peer| self.peers.get_key_value(&peer));
        let later = self.peers.range((Bound::Excluded(self.cursor), Bound::Unbounded));
        let mut rotation = out_of_turn.into_iter().chain(later).chain(self.peers.range(..=self.cursor));
        let (&peer, _) = rotation.find(|(peer, source)| {
            source.connected
                && source.rests_until <= now
                && (subject == Subject::Effects || self.has_room(peer))
        })?;
        if helpful != Some(peer) {
            self.cursor = peer;
        }
        self.after_silence = false;
        self.next_id += 1;
        let question = Question { peer, subject, asked: now, expires: Some(now + self.patience) };
        self.questions.insert(self.next_id, question);
        Some((peer, self.next_id))
    }

    /// What an answer is about, if it is the first to a question that this peer was asked.
    pub fn answered(&mut self, now: Time, peer: PublicKey, id: u64, with_chunk: bool) -> Option<Subject> {
        let question = self.questions.get_mut(&id).filter(|question| question.peer == peer)?;
        question.expires.take()?;
        if with_chunk {
            self.patience =
                ((self.patience * 7 + (now - question.asked) * 4) / 8).clamp(PATIENCE.0, PATIENCE.1);
        }
        Some(question.subject)
    }

    pub fn subject(&self, id: u64) -> Option<Subject> {
        self.questions.get(&id).map(|question| question.subject)
    }

    /// Ends a question, and leaves its peer alone for a while.
    pub fn close(&mut self, now: Time, id: u64, rest: Duration) -> Option<Subject> {
        let Question { peer, subject, .. } = self.questions.remove(&id)?;
        let source = self.peers.entry(peer).or_default();
        if rest.is_zero() {
            (source.has_helped, self.helpful) = (true, Some(peer));
        } else {
            source.rests_until = source.rests_until.max(now + rest);
        }
        Some(subject)
    }

    /// Ends the questions that have gone unanswered.
    pub fn expire(&mut self, now: Time) -> Vec<Subject> {
        let late = self.questions.iter().filter(|(_, question)| question.expires.is_some_and(|at| at <= now));
        let (late, peers): (Vec<u64>, Vec<_>) = late.map(|(&id, question)| (id, question.peer)).unzip();
        self.after_silence |= !late.is_empty();
        // The link may be slower than any answer so far has shown. A peer that has never helped is more likely
        // gone, unless nobody has helped and we have come round to it again.
        let mut may_be_slow = false;
        for peer in peers {
            let source = self.peers.entry(peer).or_default();
            may_be_slow |= source.has_helped || (source.was_late && self.helpful.is_none());
            source.was_late = true;
        }
        if may_be_slow {
            self.patience = (self.patience * 5 / 4).min(PATIENCE.1);
        }
        late.into_iter().filter_map(|id| self.close(now, id, REST_SILENT)).collect()
    }

    pub fn forget_questions(&mut self) {
        self.questions.clear();
    }

    /// When a question next expires, or a peer that is resting at `now` wakes.
    pub fn deadline(&self, now: Time) -> Time {
        let wakes = self.peers.values().map(|source| source.rests_until).filter(|&until| until > now);
        self.questions
            .values()
            .filter_map(|question| question.expires)
            .chain(wakes)
            .min()
            .unwrap_or(Time::NEVER)
    }

    fn has_room(&self, peer: &PublicKey) -> bool {
        let out = |q: &&Question| q.peer == *peer && q.expires.is_some() && q.subject != Subject::Effects;
        self.questions.values().filter(out).count() < ASKS_PER_PEER
    }
}
