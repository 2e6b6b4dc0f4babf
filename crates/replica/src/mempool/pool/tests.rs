use epochal_protocol::{
    ClientId, Content, Epoch, NetworkId, Operation, Outcome, Position, SecretKey, SeededRng, Sequence,
};
use rand::SeedableRng;

use super::*;

const NOW: Time = Time(60_000_000);

#[derive(Default)]
struct Rig {
    pool: Pool,
    sequence: u64,
}

fn connection(credential: u32, number: u64) -> ConnectionId {
    ConnectionId { credential, number }
}

impl Rig {
    fn offer(&mut self, count: usize, client: u32, connection: ConnectionId) -> Vec<RequestId> {
        let mut offer = || {
            self.sequence += 1;
            let id =
                RequestId { sender: Sender::Client(ClientId(client)), sequence: Sequence(self.sequence) };
            let request =
                Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[1; 32]), id, &Operation::Void);
            let rng = &mut SeededRng::seed_from_u64(0);
            let verified = Request::verify_each(vec![request.unwrap()], NetworkId::ZERO, rng).remove(0);
            self.pool.insert(verified.unwrap(), CallId(self.sequence), connection);
            id
        };
        (0..count).map(|_| offer()).collect()
    }

    fn send(&mut self, window: usize) -> Vec<Entry> {
        let entry = |request| Entry {
            position: Position(1),
            epoch: Epoch(1),
            time: Time(0),
            content: Content::Request { request, outcome: Outcome::Done },
        };
        let next = || self.pool.send_light(NOW).or_else(|| self.pool.send_next(window, NOW));
        std::iter::from_fn(next).map(entry).collect()
    }

    /// How many of the next so many to be sent are this client's.
    fn part_of(&mut self, client: u32, window: usize) -> usize {
        let sent = ids(&self.send(window));
        sent.iter().filter(|id| id.sender == Sender::Client(ClientId(client))).count()
    }
}

fn ids(entries: &[Entry]) -> Vec<RequestId> {
    entries.iter().map(|entry| entry.request().unwrap().0.id()).collect()
}

#[test]
fn a_new_leader_gets_only_what_is_in_no_block() {
    let mut rig = Rig::default();
    rig.offer(3, 0, connection(0, 0));
    let sent = rig.send(10);
    rig.pool.on_executed(&sent[..2]);
    rig.pool.requeue(ids(&sent)[1]);
    rig.pool.requeue_sent();
    assert_eq!(rig.send(10), sent[1..]);
    for id in ids(&sent) {
        assert_eq!(rig.pool.remove(id).count(), 1);
    }
    assert!(rig.pool.unplaced() + rig.pool.uncommitted() == 0 && rig.pool.shares.is_empty());
}

#[test]
fn a_light_connection_passes_a_flood_that_has_filled_the_window() {
    let mut rig = Rig::default();
    rig.offer(200, 0, connection(0, 0));
    assert_eq!(rig.send(50).len(), 50);
    let light = rig.offer(10, 1, connection(0, 1));
    assert_eq!(ids(&rig.send(50)), light);
}

#[test]
fn a_flood_gains_nothing_by_more_keys_or_more_connections() {
    for flood in [|_| connection(0, 1), |nth: u64| connection(1, nth % 2 + 1)] {
        let mut rig = Rig::default();
        rig.offer(100, 0, connection(0, 0));
        for nth in 0..200 {
            rig.offer(1, 1 + nth as u32, flood(nth));
        }
        // The flood's first requests were light.
        rig.send(0);
        let sent = rig.pool.sent;
        assert_eq!(rig.part_of(0, sent + 96), 48);
    }
}

#[test]
fn senders_that_share_a_connection_take_turns() {
    let mut rig = Rig::default();
    rig.offer(200, 0, connection(0, 0));
    rig.offer(5, 1, connection(0, 0));
    assert_eq!(rig.part_of(1, 16), 5);
}

#[test]
fn a_request_that_a_flood_brought_first_does_not_wait_behind_it() {
    let mut rig = Rig::default();
    let last = *rig.offer(200, 0, connection(0, 0)).last().unwrap();
    rig.pool.join(last, CallId(1000), connection(0, 1));
    assert!(ids(&rig.send(16)).contains(&last));
    assert_eq!(rig.send(usize::MAX).len(), 200 - 16);
}

#[test]
fn a_request_is_overdue_however_often_the_leader_changes_but_is_not_sent_twice_to_a_new_one() {
    let mut rig = Rig::default();
    rig.offer(1, 0, connection(0, 0));
    rig.send(1);
    rig.pool.requeue_sent();
    rig.pool.send_next(1, NOW + OVERDUE).unwrap();
    assert_eq!((rig.pool.review(NOW + OVERDUE, false, None).len(), rig.pool.queued), (1, 0));
    assert_eq!((rig.pool.review(NOW + 2 * OVERDUE, false, Some(1)).len(), rig.pool.queued), (1, 0));
    assert_eq!((rig.pool.review(NOW + 2 * OVERDUE, false, None).len(), rig.pool.queued), (1, 1));
}

/// Its caller would otherwise be told that its key is wrong, when the older request was found to be skipped.
#[test]
fn a_request_that_is_signed_again_with_a_new_key_replaces_the_one_that_is_held() {
    let mut rig = Rig::default();
    let id = rig.offer(1, 0, connection(0, 0))[0];
    rig.send(1);
    let renewed =
        Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[2; 32]), id, &Operation::Void).unwrap();
    let verified =
        Request::verify_each(vec![renewed.clone()], NetworkId::ZERO, &mut SeededRng::seed_from_u64(0));
    rig.pool.insert(verified.into_iter().flatten().next().unwrap(), CallId(9), connection(0, 0));
    assert_eq!(rig.pool.send_next(1, NOW), Some(renewed));
    assert!(rig.pool.remove(id).eq([CallId(9), CallId(1)]));
    assert!(rig.pool.unplaced() == 0 && rig.pool.shares.is_empty());
}

#[test]
fn credentials_share_the_list_of_overdue_requests_and_one_stays_on_it_until_it_is_let_go() {
    let mut rig = Rig::default();
    let (flood, light) = (rig.offer(20, 0, connection(0, 0)), rig.offer(1, 1, connection(1, 0)));
    let sent = rig.send(usize::MAX);
    let listed = |pool: &mut Pool, after| {
        pool.fill_list(NOW + after);
        Vec::from_iter(pool.listed().iter().map(Request::id))
    };
    assert_eq!(listed(&mut rig.pool, OVERDUE), []);
    assert_eq!(listed(&mut rig.pool, LONG_OVERDUE), [&flood[..1], &light, &flood[1..7]].concat());
    rig.pool.on_executed(&sent);
    assert_eq!(rig.pool.remove(flood[0]).count(), 1);
    rig.pool.requeue(flood[9]);
    assert_eq!(listed(&mut rig.pool, LONG_OVERDUE), [&light, &flood[1..7], &flood[9..10]].concat());
}
