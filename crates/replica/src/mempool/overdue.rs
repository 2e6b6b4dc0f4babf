//! The path by which every honest node's requests are placed in the end, whatever the timing.
//!
//! Forwarding is quick, but a request must reach a leader, be checked and find room within one term, and distance or an
//! attacker can defeat that in every term. So each node also keeps a short list of its overdue requests at every
//! validator. A validator checks them whether or not it leads, and its blocks begin with those that it has kept longest.
//! A term's end changes nothing here.
//!
//! Lists are short, and nothing passes a request that is kept. So a bounded number stand ahead of it, and each honest
//! leader's block that commits takes at least one of them away.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use epochal_protocol::limits::MAX_REQUEST_BYTES;
use epochal_protocol::{Invalid, Payload, PublicKey, Request, Time, Verified};

use super::name::{Name, name};
use crate::context::Context;
use crate::job::{Checker, Work};
use crate::outbox::Outbox;
use crate::peers::FlowKey;
use crate::{Message, limits};

/// The least time between two lists from one node.
pub(crate) const SEND_PERIOD: Duration = Duration::from_secs(1);
/// The same in a vast committee. In an overload every node has a list, and those must not keep the overload going.
const VAST_SEND_PERIOD: Duration = Duration::from_secs(32);
/// Long lists are sent less often, so that they add little to an overload of links.
const SENT_BYTES_PER_MS: usize = 1 << 10;
/// The rest between two jobs of checks, and the time between two searches for requests that are no longer of use.
const REST: Duration = Duration::from_millis(100);
/// The most requests in one job.
const JOB: usize = 64;

/// A list has two parts: what the node says itself, and its clients' requests. This is the bound on each.
pub(crate) fn has_room(part: &[Request], next: &Request) -> bool {
    let bytes: usize = part.iter().chain([next]).map(|request| request.bytes().len()).sum();
    part.len() < limits::OVERDUE_REQUESTS && bytes <= MAX_REQUEST_BYTES
}

/// Decides when this node sends its list.
#[derive(Debug, Default)]
pub(crate) struct OverdueSender {
    next_send: Time,
    /// Whether the validators keep anything for us. If so, they are told when the list is empty.
    has_listed: bool,
    /// Whether anything was overdue at the last look.
    was_overdue: bool,
}

impl OverdueSender {
    /// The message for every validator, if one is due. It is repeated, since a validator may have restarted.
    pub fn poll(
        &mut self,
        cx: &Context,
        list: impl FnOnce() -> Vec<Request>,
        out: &mut Outbox,
    ) -> Option<Message> {
        if !out.poll(self.next_send) {
            return None;
        }
        let (list, period) =
            (list(), if cx.is_vast() { VAST_SEND_PERIOD } else { cx.repeat_period(SEND_PERIOD) });
        // One failed view makes requests overdue at every node. Lists from all of a vast committee would fail the next.
        if !std::mem::replace(&mut self.was_overdue, !list.is_empty()) && self.was_overdue && cx.is_vast() {
            self.next_send = cx.now + period / 8 + cx.own_turn_in(period);
            out.wake_at(self.next_send);
            return None;
        }
        if !std::mem::replace(&mut self.has_listed, !list.is_empty()) && list.is_empty() {
            return None;
        }
        let requests = Payload::new(&list);
        let bytes = requests.bytes().len();
        let sending = bytes * cx.seats() / SENT_BYTES_PER_MS;
        self.next_send = cx.now + period.max(Duration::from_millis(sending as u64));
        out.wake_at(self.next_send);
        Some(Message::Overdue(requests))
    }
}

/// The lists that a validator keeps for its peers, and for itself.
#[derive(Debug, Default)]
pub(crate) struct OverdueRequests {
    lists: BTreeMap<PublicKey, List>,
    /// Who has requests to be checked: members in turn, and the nodes of each in turn. It may name some that have none.
    unchecked: VecDeque<(FlowKey, VecDeque<PublicKey>)>,
    /// Whose requests are in the job that is running, if one is.
    checking: Option<Vec<PublicKey>>,
    next_job: Time,
    next_review: Time,
    /// The verified requests, numbered in the order in which they became so.
    verified: BTreeMap<u64, Request>,
    next_number: u64,
    /// In this term: the first number that has not been offered to a block, and the names of those that were taken.
    next_offer: u64,
    taken: BTreeSet<Name>,
}

#[derive(Debug, Default)]
struct List(Vec<Listed>);

#[derive(Debug)]
struct Listed {
    request: Request,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Unchecked,
    Checking,
    /// Under this number.
    Verified(u64),
}

impl OverdueRequests {
    /// Replaces a node's list. The requests that were on the last one keep their places.
    pub fn on_list(&mut self, member: FlowKey, from: PublicKey, requests: &[Request]) -> Result<(), Invalid> {
        let bytes: usize = requests.iter().map(|request| request.bytes().len()).sum();
        if requests.len() > 2 * limits::OVERDUE_REQUESTS || bytes > 2 * MAX_REQUEST_BYTES {
            return Err(Invalid::Shape("too many overdue requests"));
        }
        let List(list) = self.lists.entry(from).or_default();
        drop_where(list, &mut self.verified, |request| !requests.contains(request));
        for request in requests {
            if list.iter().all(|listed| listed.request != *request) {
                list.push(Listed { request: request.copy(), stage: Stage::Unchecked });
            }
        }
        self.await_check(member, from);
        Ok(())
    }

    fn await_check(&mut self, member: FlowKey, node: PublicKey) {
        match self.unchecked.iter_mut().find(|(waiting, _)| *waiting == member) {
            Some((_, nodes)) if nodes.contains(&node) => {}
            Some((_, nodes)) => nodes.push_back(node),
            None => self.unchecked.push_back((member, [node].into())),
        }
    }

    /// Forgets a node's list. Only connected peers have one, which bounds their number.
    pub fn on_disconnected(&mut self, node: &PublicKey) {
        if let Some(List(mut list)) = self.lists.remove(node) {
            drop_where(&mut list, &mut self.verified, |_| true);
        }
        self.unchecked.iter_mut().for_each(|(_, nodes)| nodes.retain(|waiting| waiting != node));
    }

    /// Drops the requests that the committed ledger has `skipped`, placed ones among them, and has others checked.
    pub fn poll(&mut self, mut skipped: impl FnMut(&Request) -> bool, out: &mut Outbox) {
        if !self.lists.is_empty() && out.poll_every(REST, &mut self.next_review) {
            self.lists.retain(|_, List(list)| {
                drop_where(list, &mut self.verified, &mut skipped);
                !list.is_empty()
            });
        }
        if self.unchecked.is_empty() || self.checking.is_some() || !out.poll(self.next_job) {
            return;
        }
        let (mut nodes, mut requests, mut bytes, mut costly) = (Vec::new(), Vec::new(), 0, 0);
        while requests.len() < JOB
            && bytes < MAX_REQUEST_BYTES
            && costly < limits::COSTLY_PER_BLOCK
            && let Some((node, request)) = self.next_unchecked()
        {
            bytes += request.bytes().len();
            costly += usize::from(request.is_costly());
            nodes.push(node);
            requests.push(request);
        }
        if !requests.is_empty() {
            self.checking = Some(nodes);
            out.work(Work::Requests(Checker::Overdue, requests));
        }
    }

    /// One request of the node whose turn it is. That node and its member then go to the back.
    fn next_unchecked(&mut self) -> Option<(PublicKey, Request)> {
        loop {
            let (member, mut nodes) = self.unchecked.pop_front()?;
            let Some(node) = nodes.pop_front() else { continue };
            let mut list = self.lists.get_mut(&node).into_iter().flat_map(|List(list)| list);
            let next = list.find(|listed| listed.stage == Stage::Unchecked);
            nodes.extend(next.is_some().then_some(node));
            self.unchecked.push_back((member, nodes));
            if let Some(listed) = next {
                listed.stage = Stage::Checking;
                return Some((node, listed.request.clone()));
            }
        }
    }

    /// Takes the result of the job.
    pub fn on_checked(&mut self, checked: Vec<Result<Verified<Request>, Request>>, now: Time) {
        self.next_job = now + REST;
        for (node, checked) in self.checking.take().expect("a job ends once").into_iter().zip(checked) {
            let Some(List(list)) = self.lists.get_mut(&node) else { continue };
            let request = checked.as_deref().unwrap_or_else(|forgery| forgery);
            let is_awaited = |listed: &Listed| listed.stage == Stage::Checking && listed.request == *request;
            let Some(place) = list.iter().position(is_awaited) else { continue };
            if let Ok(request) = checked {
                list[place].stage = Stage::Verified(self.next_number);
                self.verified.insert(self.next_number, request.into_inner());
                self.next_number += 1;
            } else {
                list.remove(place);
            }
        }
    }

    /// A block of an earlier term may have been abandoned, so all that is kept is offered again.
    pub fn begin_term(&mut self) {
        self.next_offer = 0;
        self.taken.clear();
    }

    /// Whether any request has yet to be offered in this term.
    pub fn has_ready(&self) -> bool {
        self.verified.last_key_value().is_some_and(|(&number, _)| number >= self.next_offer)
    }

    /// Whether there are requests, and no block of this term has been offered even the oldest.
    pub fn awaits_first_offer(&self) -> bool {
        self.next_offer == 0 && self.has_ready()
    }

    /// The oldest requests for the next block, until they weigh `room`, without those that would be `skipped` there.
    /// A term waits for its first, so that one needs no room.
    pub fn take(&mut self, room: usize, mut skipped: impl FnMut(&Request) -> bool) -> Vec<Request> {
        let (mut taken, mut bytes, mut costly) = (Vec::new(), 0, 0);
        for (&number, request) in self.verified.range(self.next_offer..) {
            if (bytes >= room && self.next_offer > 0) || costly == limits::COSTLY_PER_BLOCK {
                break;
            }
            self.next_offer = number + 1;
            if !skipped(request) && self.taken.insert(name(request)) {
                bytes += request.weight();
                costly += usize::from(request.is_costly());
                taken.push(request.clone());
            }
        }
        taken
    }

    /// Whether a block of this term has taken this request from here.
    pub fn has_taken(&self, request: &Request) -> bool {
        !self.taken.is_empty() && self.taken.contains(&name(request))
    }
}

fn drop_where(
    list: &mut Vec<Listed>,
    verified: &mut BTreeMap<u64, Request>,
    mut is_unwanted: impl FnMut(&Request) -> bool,
) {
    for listed in list.extract_if(.., |listed| is_unwanted(&listed.request)) {
        if let Stage::Verified(number) = listed.stage {
            verified.remove(&number);
        }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{NetworkId, Position, SeededRng};
    use rand::SeedableRng;

    use super::*;
    use crate::Action;
    use crate::job::Finding;
    use crate::mempool::proposal_queue::tests::transfers;
    use crate::peers::member;
    use crate::testing::{Fixture, node};

    struct Scene {
        overdue: OverdueRequests,
        out: Outbox,
        now: Time,
    }

    impl Scene {
        fn new() -> Self {
            let out = Outbox::new(NetworkId::ZERO, SeededRng::seed_from_u64(0), Position(0), Time(0));
            Self { overdue: OverdueRequests::default(), out, now: Time(0) }
        }

        fn list(&mut self, of: u8, from: u16, requests: &[Request]) {
            self.overdue.on_list(member(of).key, node(from), requests).unwrap();
        }

        /// Runs one job, if one is wanted, after these requests have been `committed`.
        fn check(&mut self, committed: &[Request]) {
            self.now = self.now + REST;
            self.out.begin_step(self.now);
            self.overdue.poll(|request| committed.contains(request), &mut self.out);
            if let Some(Action::Work(job)) = self.out.take_actions().pop() {
                let Finding::Requests(_, checked) = job.run().finding else { panic!("another job") };
                self.overdue.on_checked(checked, self.now);
            }
        }

        /// The first block of a new term.
        fn first_block(&mut self, room: usize) -> Vec<Request> {
            self.overdue.begin_term();
            self.overdue.take(room, |_| false)
        }
    }

    #[test]
    fn the_oldest_request_opens_every_term_until_it_is_committed_and_no_later_one_passes() {
        let (mut scene, ahead, honest) = (Scene::new(), transfers(0, 0..3, 1), transfers(1, 0..1, 1));
        scene.list(0, 0, &ahead[..1]);
        scene.check(&[]);
        scene.list(1, 1, &honest);
        scene.check(&[]);
        scene.list(0, 0, &ahead);
        scene.list(1, 1, &honest);
        scene.check(&[]);
        assert_eq!([(); 2].map(|()| scene.first_block(1)), [&ahead[..1]; 2]);
        scene.check(&ahead[..1]);
        assert_eq!(scene.first_block(1), honest);
    }

    #[test]
    fn a_member_with_many_nodes_and_fresh_lists_does_not_keep_another_from_being_checked() {
        let (mut scene, honest) = (Scene::new(), transfers(99, 0..1, 1));
        (0..9).for_each(|from| scene.list(0, from, &transfers(from as u8, 0..16, 1)));
        scene.list(1, 20, &honest);
        scene.check(&[]);
        let block = scene.first_block(usize::MAX);
        assert_eq!((block.len(), &block[1]), (JOB, &honest[0]));
    }

    #[test]
    fn forgeries_repeats_and_withdrawn_requests_get_into_no_block() {
        let (mut scene, requests) = (Scene::new(), transfers(0, 0..3, 1));
        let mut bytes = requests[2].bytes().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        scene.list(0, 0, &requests[..2]);
        scene.list(1, 1, &[requests[0].clone(), Request::parse(bytes.into()).unwrap()]);
        scene.check(&[]);
        scene.list(0, 0, &requests[..1]);
        assert_eq!(scene.first_block(usize::MAX), requests[..1]);
        [0, 1].iter().for_each(|&from| scene.overdue.on_disconnected(&node(from)));
        assert!(scene.overdue.verified.is_empty() && scene.overdue.lists.is_empty());
    }

    #[test]
    fn a_list_that_is_too_long_is_refused() {
        for requests in [transfers(0, 0..17, 1), transfers(0, 0..3, 1024)] {
            assert!(OverdueRequests::default().on_list(member(0).key, node(0), &requests).is_err());
        }
    }

    #[test]
    fn a_vast_committee_is_not_sent_what_was_overdue_only_for_a_moment() {
        let (mut fixture, mut sender) = (Fixture::with_stakes(&[1; 40]), OverdueSender::default());
        fixture.cx.tuning.vast_seats = 0;
        let sent = [1, 0, 0, 1, 1].map(|length| {
            fixture.advance(VAST_SEND_PERIOD);
            sender.poll(&fixture.cx, || transfers(0, 0..length, 1), &mut fixture.out).is_some()
        });
        assert_eq!(sent, [false, false, false, false, true]);
    }

    #[test]
    fn a_list_is_sent_once_in_a_period_and_its_end_is_announced_once() {
        let (mut fixture, mut sender) = (Fixture::new(), OverdueSender::default());
        let sent = [0, 1, 1, 1, 0, 0, 0, 0].map(|length| {
            fixture.advance(SEND_PERIOD / 2);
            sender.poll(&fixture.cx, || transfers(0, 0..length, 1), &mut fixture.out).is_some()
        });
        assert_eq!(sent, [false, true, false, true, false, true, false, false]);
    }
}
