//! How much one node may forward to another, so that the work of reading it is bounded by the work that it leads to.
//!
//! A leader must read and decode a batch before it can tell that it is useless. So each sender has a token bucket at each
//! recipient, in bytes. Time refills it slowly, and the recipient's own blocks refill it by several times their size. A
//! recipient drops what an overdrawn sender has forwarded, and reads no further.
//!
//! That would hold up the sender's votes too, so an honest one never does. It keeps a smaller bucket for each recipient,
//! refilled more slowly, and leaves in its pool what that has no room for. But a link that has stood still delivers at once
//! what was sent over a long time. So a link is held up only for what is too much however early it may have been sent.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::{PublicKey, Time};

use crate::peers::FlowKey;

/// Each byte that a leader proposes lets every sender forward so many more. A window is sent again to each new leader.
const PER_PROPOSED_BYTE: usize = 4;
/// A recipient halves what is left of that so often.
const HALF_LIFE: Duration = Duration::from_secs(2);
/// A longer pause, of this node or of a link, grants no more than this one, which is more than a link's queues and sockets hold.
const LONGEST_PAUSE: Duration = Duration::from_secs(64);
/// What comes too fast is dropped for at most this long after the last of it, unless it was also sent too fast.
const LONGEST_SURFEIT: Duration = Duration::from_secs(1);
/// What the overdue lists of all who share a bucket may take of it each second.
const LISTED_RATE: usize = 96 << 10;

/// The size of a bucket, and what time adds to it each second.
#[derive(Clone, Copy, Debug)]
struct Limit {
    burst: usize,
    rate: usize,
}

/// Two full blocks, with which to begin a term.
const SENT: Limit = Limit { burst: 1 << 20, rate: 64 << 10 };
/// This leaves room for a sender's overdue lists and own requests, for its restart, and for what a link held up.
const READ: Limit = Limit { burst: 2 << 20, rate: 256 << 10 };

impl Limit {
    fn time_for(self, bytes: usize) -> Duration {
        Duration::from_micros(1_000_000 * bytes as u64 / self.rate as u64)
    }

    /// When a bucket that will be `full` at that time holds so many bytes.
    fn holds_at(self, full: Time, bytes: usize) -> Time {
        Time((full + self.time_for(bytes)).0.saturating_sub(self.time_for(self.burst).as_micros() as u64))
    }

    fn take(self, full: &mut Time, now: Time, bytes: usize) {
        *full = now.max(*full) + self.time_for(bytes);
    }

    fn refill(self, full: &mut Time, bytes: usize) {
        full.0 = full.0.saturating_sub(self.time_for(bytes).as_micros() as u64);
    }

    /// How much a bucket lacks.
    fn missing(self, full: Time, now: Time) -> usize {
        ((full - now).as_micros() * self.rate as u128 / 1_000_000) as usize
    }
}

/// Whose bucket a peer draws on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Payer {
    /// A node that may come to vote. No other key can spend what it has.
    Node(PublicKey),
    /// All the observers of one member.
    Observers(FlowKey),
}

/// The recipient's side. A payer that has a full bucket, and has used none of the credit, need not be listed.
#[derive(Debug, Default)]
pub(crate) struct ReadAllowances {
    buckets: BTreeMap<Payer, Bucket>,
    /// What our recent blocks and pauses have granted to each payer. It does not overflow, since what a distant sender forwards on the
    /// strength of a block comes long after that block. It fades instead.
    credit: usize,
    next_halving: Time,
}

#[derive(Debug, Default)]
struct Bucket {
    /// When it will be full again, if each message was sent as early as it can have been.
    full: Time,
    /// The same, by when they were read.
    full_as_read: Time,
    used_credit: usize,
}

/// Nothing that is read now counts as sent before this.
fn earliest(now: Time) -> Time {
    Time(now.0.saturating_sub(LONGEST_PAUSE.as_micros() as u64))
}

impl ReadAllowances {
    /// So many bytes of requests have been read, which were sent at some time `since` then.
    pub fn charge(&mut self, now: Time, since: Time, payer: Payer, bytes: usize) {
        self.fade(now);
        let bucket = self.buckets.entry(payer).or_default();
        let covered = bytes.min(self.credit - bucket.used_credit);
        bucket.used_credit += covered;
        READ.take(&mut bucket.full, since.max(earliest(now)), bytes - covered);
        READ.take(&mut bucket.full_as_read, now, bytes - covered);
        bucket.full_as_read = bucket.full_as_read.min(now + READ.time_for(READ.burst) + LONGEST_SURFEIT);
    }

    /// We have proposed a payload of so many bytes.
    pub fn on_proposed(&mut self, now: Time, bytes: usize) {
        self.fade(now);
        self.credit += PER_PROPOSED_BYTE * bytes;
        for bucket in self.buckets.values_mut() {
            let refill =
                READ.missing(bucket.full.max(bucket.full_as_read), now).min(PER_PROPOSED_BYTE * bytes);
            bucket.used_credit += refill;
            READ.refill(&mut bucket.full, refill);
            READ.refill(&mut bucket.full_as_read, refill);
        }
    }

    /// We have read nothing for so long. What was sent meanwhile comes at once, so what time granted must not overflow.
    pub fn on_paused(&mut self, now: Time, lost: Duration) {
        self.fade(now);
        self.credit += READ.missing(now + lost.min(LONGEST_PAUSE), now);
    }

    /// Until then the payer is overdrawn, unless we propose first.
    pub fn overdrawn_until(&self, payer: Payer) -> Time {
        self.buckets.get(&payer).map_or(Time(0), |bucket| READ.holds_at(bucket.full, 0))
    }

    /// Whether the payer is overdrawn, or would be if nothing could have waited in its link.
    pub fn has_surfeit(&self, now: Time, payer: Payer) -> bool {
        self.buckets
            .get(&payer)
            .is_some_and(|bucket| READ.holds_at(bucket.full.max(bucket.full_as_read), 0) > now)
    }

    fn fade(&mut self, now: Time) {
        if now >= self.next_halving {
            self.next_halving = now + HALF_LIFE;
            self.credit /= 2;
            self.buckets.retain(|_, bucket| {
                bucket.used_credit /= 2;
                bucket.full > earliest(now) || bucket.full_as_read > now || bucket.used_credit > 0
            });
        }
    }
}

/// The sender's side, by recipient.
#[derive(Debug)]
pub(crate) struct SendAllowances {
    full: BTreeMap<PublicKey, Time>,
    limit: Limit,
    sharers: usize,
}

impl Default for SendAllowances {
    fn default() -> Self {
        Self { full: BTreeMap::new(), limit: SENT, sharers: 1 }
    }
}

impl SendAllowances {
    /// So many nodes draw on our bucket at each recipient, this one among them.
    pub fn share_among(&mut self, nodes: usize) {
        self.limit = Limit { burst: SENT.burst / nodes, rate: SENT.rate / nodes };
        self.sharers = nodes;
    }

    /// The bytes of overdue lists that each validator may be sent in a second.
    pub fn listed_rate(&self) -> usize {
        LISTED_RATE / self.sharers
    }

    /// So much time refills no bucket. If it was a leap of our clock, the recipients have not had it.
    pub fn postpone(&mut self, lost: Duration) {
        self.full.values_mut().for_each(|full| *full = *full + lost);
    }

    /// The bytes that may be forwarded to a leader now. The last request may go beyond them.
    pub fn room(&self, now: Time, leader: &PublicKey) -> usize {
        self.limit
            .burst
            .saturating_sub(self.full.get(leader).map_or(0, |&full| self.limit.missing(full, now)))
    }

    /// When there is room for a few requests, unless the leader proposes first.
    pub fn ready_at(&self, leader: &PublicKey) -> Time {
        self.full.get(leader).map_or(Time(0), |&full| self.limit.holds_at(full, 1 << 10))
    }

    /// So many bytes of requests have been forwarded.
    pub fn charge(&mut self, now: Time, leader: PublicKey, bytes: usize) {
        if !self.full.contains_key(&leader) {
            self.full.retain(|_, full| *full > now);
        }
        self.limit.take(self.full.entry(leader).or_insert(now), now, bytes);
    }

    /// A leader has proposed a payload of so many bytes.
    pub fn on_proposed(&mut self, leader: &PublicKey, bytes: usize) {
        if let Some(full) = self.full.get_mut(leader) {
            self.limit.refill(full, PER_PROPOSED_BYTE * bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::millis;

    const START: Time = Time(1_000_000_000);
    const LEADER: PublicKey = PublicKey([0; 32]);
    const SENDER: Payer = Payer::Node(PublicKey([1; 32]));
    const MESSAGE: usize = 64 << 10;

    /// What a sender that never stops has had read in a minute, from a leader that proposes so much every 10 ms.
    fn read_of_a_flood(proposed: usize) -> usize {
        let (mut allowances, mut read) = (ReadAllowances::default(), 0);
        for now in (0..6000).map(|step| START + millis(10 * step)) {
            allowances.on_proposed(now, proposed);
            while allowances.overdrawn_until(SENDER) <= now {
                allowances.charge(now, now, SENDER, MESSAGE);
                read += MESSAGE;
            }
            assert!(allowances.overdrawn_until(Payer::Node(LEADER)) <= now);
        }
        read
    }

    #[test]
    fn a_flood_is_read_in_proportion_to_time_and_to_what_is_proposed() {
        for proposed in [0, 1000, 500_000] {
            let bound = READ.burst + 60 * READ.rate + 6000 * PER_PROPOSED_BYTE * proposed;
            assert!((bound * 9 / 10..=bound + MESSAGE).contains(&read_of_a_flood(proposed)), "{proposed}");
        }
    }

    #[test]
    fn a_liar_that_answers_no_ping_is_read_no_faster_in_the_long_run_and_has_no_more_queued() {
        for rest in [0, 3, 20, 100] {
            let (mut allowances, mut read) = (ReadAllowances::default(), 0);
            for now in (0..600).step_by(1 + rest).map(|second| START + millis(1000 * second)) {
                let mut queued = 0;
                allowances.on_proposed(now, 0);
                while allowances.overdrawn_until(SENDER) <= now {
                    allowances.charge(now, Time(0), SENDER, MESSAGE);
                    read += MESSAGE;
                    queued += if allowances.has_surfeit(now, SENDER) { 0 } else { MESSAGE };
                }
                assert!(queued <= READ.burst, "{rest}");
            }
            assert!(read <= READ.burst + (600 + 64) * READ.rate + MESSAGE, "{rest}");
        }
    }

    #[test]
    fn what_a_distant_sender_forwards_on_the_strength_of_a_term_may_all_come_after_it() {
        let (mut sender, mut leader, mut sent) = (SendAllowances::default(), ReadAllowances::default(), 0);
        for now in (0..100).map(|step| START + millis(10 * step)) {
            leader.on_proposed(now, 512 << 10);
            sender.on_proposed(&LEADER, 512 << 10);
            let room = sender.room(now, &LEADER);
            sender.charge(now, LEADER, room);
            sent += room;
        }
        let arrival = START + millis(1900);
        leader.charge(arrival, arrival, SENDER, sent);
        assert!(sent >= 100 << 20 && leader.overdrawn_until(SENDER) <= arrival);
    }

    #[test]
    fn observers_together_never_overdraw_and_each_goes_on_sending_though_nothing_is_placed() {
        let mut senders: [SendAllowances; 8] = Default::default();
        let (mut leader, mut sent_late) = (ReadAllowances::default(), [0; 8]);
        for now in (0..6000).map(|step| START + millis(10 * step)) {
            for (sender, sent_late) in senders.iter_mut().zip(&mut sent_late) {
                sender.share_among(8);
                if sender.room(now, &LEADER) > 0 {
                    sender.charge(now, LEADER, MESSAGE);
                    leader.charge(now, now, SENDER, MESSAGE);
                    *sent_late += usize::from(now > START + millis(30_000));
                }
            }
            assert!(leader.overdrawn_until(SENDER) <= now);
        }
        assert!(sent_late.iter().all(|&messages| messages >= 3));
    }
}
