//! The requests that wait for a leader's next block. Peers take turns at half of it, so none can
//! starve the rest. The other half goes to those whose clients have waited longest, so that waits even out.
//!
//! Nothing here is precious: whoever forwarded a request holds it until it has an entry.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use epochal_ledger::Damage;
use epochal_protocol::{BlockRef, Payload, PublicKey, Request, Time, Verified};

use crate::job::{Checker, Work};
use crate::replica::Fatal;
use crate::runs::Runs;
use crate::{Replica, limits};

/// Requests that came for a term which is still not the next by now were misdirected.
const SHELF_LIFE: Duration = Duration::from_secs(2);
/// A batch this large is about as cheap per signature as any, so it is not worth waiting for more.
const FULL_BATCH: usize = 256;
/// In a block this large, what the block costs in itself no longer matters. We make none larger: a backlog
/// clears sooner in several blocks whose stages overlap, and the window then bounds what queues on the links.
const PLENTY: usize = 512 << 10;
const MAX_JOBS: usize = 3;
/// What is checked further ahead than this is wasted if the view fails.
const BLOCKS_AHEAD: usize = 4;
/// Requests that are taken from one peer at a time.
const HELPING: usize = 32;
/// So many peers share the half that goes by age. Ages cannot be checked, and this bounds what a false one gains.
const ELDEST: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Backlog {
    origins: BTreeMap<PublicKey, Origin>,
    /// Who was served last.
    turn: Option<PublicKey>,
    costly_turn: Option<PublicKey>,
    /// One from each peer at most. No `close` is said until they are on the log, so none is ever dropped.
    answers: VecDeque<Request>,
    unchecked: usize,
    unchecked_bytes: usize,
    /// When the oldest unchecked request came.
    since: Option<Time>,
    jobs: usize,
    costly_job: bool,
    next_check: Time,
    /// Every valid request that has been made ready. A client may have sent one through several peers, and each
    /// copy in a block would cost every validator a signature check.
    readied: BTreeSet<([u8; 8], [u8; 8])>,
    ready: VecDeque<Verified<Request>>,
    ready_bytes: usize,
    ready_costly: VecDeque<Verified<Request>>,
}

#[derive(Debug, Default)]
struct Origin {
    queue: Runs,
    /// Apart, so that no transfer waits for a pairing.
    costly: VecDeque<Request>,
    bytes: usize,
    /// When its clients began to wait, on its own word.
    since: Time,
    /// The ends of the signatures that it has sent. A peer can shadow only its own requests this way.
    seen: BTreeSet<[u8; 8]>,
}

/// A request shares the memory of the message that brought it. Were the rest of that dropped uncounted, a
/// hundred bytes could hold on to megabytes.
fn detached(request: &Request) -> Request {
    Request::parse(request.bytes().to_vec().into()).expect("it was parsed before")
}

fn fingerprint(request: &Request) -> [u8; 8] {
    *request.bytes()[..request.bytes().len() - 8].last_chunk().expect("signed")
}

impl Backlog {
    pub fn push(&mut self, from: PublicKey, requests: &[Request], waited_ms: u32, now: Time) {
        let share = limits::BACKLOG_BYTES / 2 / (self.origins.len() + 1);
        let origin = self.origins.entry(from).or_default();
        self.since = self.since.or(Some(now));
        origin.since = Time(now.0.saturating_sub(1000 * u64::from(waited_ms)));
        let mut kept = Vec::new();
        for request in requests {
            let crowded = self.unchecked_bytes >= limits::BACKLOG_BYTES / 2 && origin.bytes >= share;
            let full = self.unchecked_bytes >= limits::BACKLOG_BYTES;
            if crowded || full || !origin.seen.insert(fingerprint(request)) {
                continue;
            }
            if !request.is_costly() {
                origin.bytes += request.bytes().len();
                self.unchecked_bytes += request.bytes().len();
                self.unchecked += 1;
                kept.push(request);
            } else if origin.costly.len() < limits::COSTLY_PER_BLOCK {
                origin.costly.push_back(detached(request));
            }
        }
        let keep = if kept.len() < requests.len() { detached } else { Request::clone };
        kept.into_iter().for_each(|request| origin.queue.push(keep(request)));
    }

    pub fn push_answer(&mut self, answer: Request, now: Time) {
        self.since = self.since.or(Some(now));
        self.answers.push_back(answer);
    }

    pub fn clear(&mut self) {
        let Self { jobs, costly_job, costly_turn, .. } = *self;
        *self = Self { jobs, costly_job, costly_turn, ..Self::default() };
    }

    pub fn is_checking(&self) -> bool {
        self.unchecked > 0 || self.jobs > 0
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty() || !self.ready_costly.is_empty()
    }

    /// Whether a block made now would be large enough that waiting for more saves nothing.
    pub fn has_plenty(&self) -> bool {
        self.ready_bytes >= PLENTY
    }

    /// Leaves out those that are `spent`.
    fn take_payload(
        &mut self,
        room: usize,
        mut spent: impl FnMut(&Request) -> Result<bool, Damage>,
    ) -> Result<Payload, Damage> {
        let costly = self.ready_costly.len().min(limits::COSTLY_PER_BLOCK);
        let mut taken: Vec<_> = self.ready_costly.drain(..costly).collect();
        let size = |request: &Request| 4 + request.bytes().len();
        let mut bytes: usize = taken.iter().map(|request| size(request)).sum();
        while let Some(request) =
            self.ready.pop_front_if(|request| bytes < room && bytes + size(request) <= PLENTY)
        {
            self.ready_bytes -= request.bytes().len();
            if !spent(&request)? {
                bytes += size(&request);
                taken.push(request);
            }
        }
        Ok(Payload::new(taken.iter().map(|request| &**request)))
    }

    pub fn checked(&mut self, costly: bool, checked: Vec<Result<Verified<Request>, Request>>) {
        let valid = checked.into_iter().flatten();
        if costly {
            self.costly_job = false;
            self.ready_costly.extend(valid);
        } else {
            self.jobs -= 1;
            // With the key beside it, only a request's own signer could shadow it.
            let name =
                |request: &Request| (*request.key().0.first_chunk().expect("a key"), fingerprint(request));
            let fresh = valid.filter(|request| self.readied.insert(name(request)));
            self.ready.extend(fresh.inspect(|request| self.ready_bytes += request.bytes().len()));
        }
    }

    /// The answers first, and then one accusation from each peer in turn.
    fn take_costly(&mut self) -> Option<Request> {
        self.answers.pop_front().or_else(|| {
            let waiting = self.origins.iter_mut().filter(|(_, origin)| !origin.costly.is_empty());
            let (key, origin) = waiting.min_by_key(|(key, _)| Some(**key) <= self.costly_turn)?;
            self.costly_turn = Some(*key);
            origin.costly.pop_front()
        })
    }

    fn next_in_turn(&mut self) -> Option<PublicKey> {
        let after = (self.turn.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let mut round = self.origins.range(after).chain(&self.origins);
        self.turn = round.find(|(_, origin)| !origin.queue.is_empty()).map(|(key, _)| *key);
        self.turn
    }

    /// Those with a full helping to take. One with less is served soon enough in its turn.
    fn eldest(&self) -> Vec<PublicKey> {
        let waiting = self.origins.iter().filter(|(_, origin)| origin.queue.len() >= HELPING);
        let mut waiting: Vec<_> = waiting.map(|(key, origin)| (origin.since, *key)).collect();
        waiting.sort_unstable();
        waiting.into_iter().take(ELDEST).map(|(_, key)| key).collect()
    }

    /// A helping from the next peer in turn and one from the next of the eldest, and so on.
    fn take_batch(&mut self, room: usize) -> Vec<Request> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let mut eldest = self.eldest().into_iter().cycle();
        while batch.len() < limits::CHECK_BATCH
            && bytes < room
            && let Some(next) = self.next_in_turn()
        {
            for key in std::iter::once(next).chain(eldest.next()) {
                let origin = self.origins.get_mut(&key).expect("just seen");
                for request in std::iter::from_fn(|| origin.queue.pop()).take(HELPING) {
                    origin.bytes -= request.bytes().len();
                    bytes += request.bytes().len();
                    batch.push(request);
                }
            }
        }
        self.unchecked -= batch.len();
        self.unchecked_bytes -= bytes;
        batch
    }
}

impl Replica {
    /// The requests for a block that follows `parent`. A node that lags forwards again what the last leader has
    /// placed already, and each such copy would cost every validator a signature check.
    pub(crate) fn fill_block(&mut self, parent: BlockRef, room: usize) -> Result<Payload, Damage> {
        let on_branch = self.is_executed_towards(parent);
        let mut books = self.books.as_mut().filter(|_| on_branch);
        self.backlog.take_payload(room, |request| {
            books.as_mut().map_or(Ok(false), |books| books.ledger.is_used_tentatively(request.id()))
        })
    }

    /// Checks signatures a little ahead of the blocks that will carry them, if we lead or are about to.
    pub(crate) fn check_backlog(&mut self) -> Result<(), Fatal> {
        let Some(since) = self.backlog.since else { return Ok(()) };
        if !self.is_leading() && self.next_leader().1 != self.me() {
            if self.out.due(since + SHELF_LIFE) {
                self.backlog.clear();
            }
            return Ok(());
        }
        let (period, portion) = (self.pace() / 8, self.ordering.portion.bytes());
        while self.backlog.unchecked > 0
            && self.backlog.jobs < MAX_JOBS
            && self.backlog.ready_bytes < BLOCKS_AHEAD * portion
            && (self.backlog.unchecked >= FULL_BATCH || self.out.due(self.backlog.next_check))
        {
            self.backlog.next_check = self.out.now + period;
            self.backlog.jobs += 1;
            let batch = self.backlog.take_batch(portion);
            self.work(Work::Requests(Checker::Backlog { costly: false }, batch));
        }
        self.check_costly()
    }

    fn check_costly(&mut self) -> Result<(), Fatal> {
        let Self { backlog, books: Some(books), .. } = self else { return Ok(()) };
        if backlog.costly_job || backlog.ready_costly.len() >= limits::COSTLY_PER_BLOCK {
            return Ok(());
        }
        let mut batch = Vec::new();
        while batch.len() < limits::COSTLY_PER_BLOCK
            && let Some(request) = backlog.take_costly()
        {
            if books.ledger.standing(&request)?.is_none() {
                batch.push(request);
            }
        }
        if !batch.is_empty() {
            backlog.costly_job = true;
            self.work(Work::Requests(Checker::Backlog { costly: true }, batch));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, Entropy, NetworkId, Operation, RequestId, SecretKey, Sender, Sequence};
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_request_that_came_through_two_peers_goes_in_once_and_no_lookalike_keeps_it_out() {
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(0) };
        let sign =
            |key| Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[key; 32]), id, &Operation::Void);
        let (request, by_another) = (sign(1).unwrap(), sign(2).unwrap());
        let mut forged = request.bytes().to_vec();
        *forged.last_mut().unwrap() ^= 1;
        let forged = Request::parse(forged.into()).unwrap();

        let mut backlog = Backlog { jobs: 1, ..Backlog::default() };
        for (peer, sent) in (0..).zip([&forged, &by_another, &request, &request]) {
            backlog.push(PublicKey([peer; 32]), std::slice::from_ref(sent), 0, Time(0));
        }
        let batch = backlog.take_batch(usize::MAX);
        backlog.checked(false, Request::verify_each(batch, NetworkId::ZERO, &mut Entropy::seed_from_u64(0)));
        assert_eq!(
            backlog.take_payload(usize::MAX, |_| Ok(false)).unwrap().requests(),
            [by_another, request]
        );
    }

    #[test]
    fn the_eldest_peers_get_more_than_their_turns_but_no_one_of_them_over_an_eighth_more() {
        const PEERS: u8 = 16;
        let (key, mut backlog) = (SecretKey::from_seed(&[1; 32]), Backlog::default());
        for peer in 0..PEERS {
            let id =
                |nth| RequestId { sender: Sender::Client(ClientId(peer.into())), sequence: Sequence(nth) };
            let sign = |nth| Request::sign(NetworkId::ZERO, &key, id(nth), &Operation::Void).unwrap();
            let requests: Vec<_> = (0..300).map(sign).collect();
            backlog.push(PublicKey([peer; 32]), &requests, peer.into(), Time(1_000_000));
        }
        let batch = backlog.take_batch(usize::MAX);
        let taken = |peer: u8| {
            batch
                .iter()
                .filter(|request| request.id().sender == Sender::Client(ClientId(peer.into())))
                .count()
        };
        assert_eq!([taken(0), taken(PEERS - 1)], [HELPING, HELPING + batch.len() / 8]);
    }
}
