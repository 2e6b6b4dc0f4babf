//! A key for the book runs only if it was not used, or probed, after the position through which its signer has checked it.

use epochal_ledger::limits::MAX_KEY_BOOKS;
use epochal_ledger::{BadGenesis, Damage, Genesis, Imported, Skip};
use epochal_protocol::Outcome::{Done, PartlyRefused, Refused, Repeated};
use epochal_protocol::Refusal::{Behind, InsufficientFunds, KeyInUse, KeysMoved, Late, TooManyKeyBooks};
use epochal_protocol::*;

use crate::fixture::*;

const NEVER: Time = Time(u64::MAX);
const LONG_AGO: Time = Time(0);

fn tag(key: u64) -> KeyTag {
    KeyTag(*Domain::TAG.digest(&key).0.first_chunk().unwrap())
}

/// Keys that differ, and that have the same bucket. Those for one `nth` also have the same fingerprint.
fn crowding(nth: u64, twin: u64) -> KeyTag {
    // This is the inverse of the multiplier by which the ledger mixes a tag.
    let unmixed = (nth << 36).wrapping_mul(0xf1de_83e1_9937_733d);
    KeyTag([unmixed ^ twin, twin].map(u64::to_le_bytes).as_flattened().try_into().unwrap())
}

fn assemble(sender: Sender, body: &[u8]) -> Result<Request, codec::Malformed> {
    let key = key(sender);
    Request::assemble(key.public(), body, key.sign(NetworkId::ZERO, SigningDomain::Request, body))
}

fn batch(amounts: &[u64]) -> Operation {
    let transfers = amounts.iter().map(|&amount| transfer(0, 1, amount)).collect();
    Operation::Transfers { all_or_nothing: false, transfers }
}

/// Client 0 of a network, and the records that its entries state.
struct Bank {
    net: Net,
    next: u64,
    records: Vec<KeyRecord>,
}

impl Bank {
    fn new() -> Self {
        Self { net: Net::newest(), next: 0, records: Vec::new() }
    }

    fn id(&mut self) -> RequestId {
        self.next += 1;
        RequestId { sender: client(0), sequence: Sequence(self.next - 1) }
    }

    fn sign(&mut self, operation: &Operation, deadline: Time, checked: Position, tags: &[KeyTag]) -> Request {
        assemble(client(0), &Request::body_for_book(self.id(), operation, deadline, checked, tags)).unwrap()
    }

    fn run(&mut self, requests: &[Request]) -> Vec<Outcome> {
        let entries = self.net.block(requests).entries;
        self.records.extend(entries.iter().flat_map(Entry::key_records));
        entries.iter().filter_map(|entry| Some(entry.request()?.1.clone())).collect()
    }

    fn send(&mut self, operation: &Operation, deadline: Time, checked: Position, tags: &[KeyTag]) -> Outcome {
        let request = self.sign(operation, deadline, checked, tags);
        self.run(&[request]).remove(0)
    }

    fn pay(&mut self, checked: Position, tags: &[KeyTag]) -> Outcome {
        self.send(&batch(&vec![1; tags.len()]), NEVER, checked, tags)
    }

    fn pay_with_a_permanent_tag(&mut self, tag: KeyTag) -> Outcome {
        let request =
            assemble(client(0), &Request::body_with_tag(self.id(), &batch(&[1]), NEVER, tag)).unwrap();
        self.run(&[request]).remove(0)
    }

    fn now(&self) -> Position {
        self.net.position()
    }

    /// Demands that the book has just the records that the entries state.
    fn check_book(&mut self) {
        let (head, ring) = self.net.ledger.key_book(ClientId(0)).unwrap().unwrap();
        let (mut chain, stated) =
            (KeyChain::EMPTY, Vec::from_iter(self.records.iter().map(|it| it.to_record())));
        stated.iter().for_each(|record| chain.push(record));
        assert!(head.chain == chain && ring == stated[head.oldest_kept() as usize..]);
    }
}

#[test]
fn a_key_runs_once_within_a_request_within_a_block_and_after_it() {
    let mut bank = Bank::new();
    let (before, start) = (bank.net.balance(1), bank.now());
    let requests = [&[tag(1), tag(2), tag(1)][..], &[tag(2)]]
        .map(|tags| bank.sign(&batch(&vec![1; tags.len()]), NEVER, start, tags));
    assert_eq!(bank.run(&requests), [PartlyRefused(vec![(2, Behind)]), Refused(Behind)]);
    assert_eq!(bank.pay(start, &[tag(3), tag(1)]), PartlyRefused(vec![(1, Behind)]));
    assert_eq!((bank.net.balance(1) - before, bank.records.len()), (3, 3));
    bank.check_book();
}

#[test]
fn whatever_has_run_has_a_record_though_it_moved_no_money() {
    let mut bank = Bank::new();
    let start = bank.now();
    let outcomes = [
        bank.send(&batch(&[u64::MAX]), NEVER, start, &[tag(0)]),
        bank.send(&batch(&[1]), LONG_AGO, start, &[tag(1)]),
        bank.send(&Operation::Void, NEVER, start, &[tag(2)]),
        bank.send(&batch(&[u64::MAX, 1]), NEVER, start, &[tag(3), tag(4)]),
        bank.send(&batch(&[1, 1]), LONG_AGO, start, &[tag(5), tag(0)]),
    ];
    let [short, late] = [vec![(0, InsufficientFunds)], vec![(0, Late), (1, Behind)]].map(PartlyRefused);
    assert_eq!(outcomes, [Refused(InsufficientFunds), Refused(Late), Done, short, late]);
    assert_eq!(Vec::from_iter(bank.records.iter().map(|it| it.tag)), [0, 1, 2, 3, 4, 5].map(tag));
    (0..6).for_each(|key| assert_eq!(bank.pay(start, &[tag(key)]), Refused(Behind)));
    bank.check_book();
}

#[test]
fn a_key_whose_stamp_was_pushed_out_stays_stopped_even_by_its_own_request() {
    let crowd = [2, 3, 4, 5].map(|nth| crowding(nth, 0));
    let mut bank = Bank::new();
    let start = bank.now();
    assert_eq!(bank.pay(start, &[crowding(1, 0)]), Done);
    // The fourth stamp pushes the first out, in the middle of this request.
    let outcome = bank.pay(start, &[crowd[0], crowd[1], crowd[2], crowding(1, 0), crowd[3]]);
    assert_eq!(outcome, PartlyRefused(vec![(3, Behind), (4, Behind)]));

    // One entry's stamps are pushed out one by one, and the first of them counts as that entry's.
    let before = bank.now();
    assert_eq!(bank.pay(before, &[6, 7, 8, 9].map(|nth| crowding(nth, 0))), Done);
    assert_eq!(bank.pay(before, &[crowding(6, 0)]), Refused(Behind));
    bank.check_book();
}

#[test]
fn a_key_that_is_fully_checked_runs_whatever_its_bucket_holds() {
    let mut bank = Bank::new();
    for twin in 0..3 {
        for nth in 0..6 {
            assert_eq!(bank.pay(bank.now(), &[crowding(nth, twin)]), Done);
        }
    }
    assert_eq!(bank.pay(bank.now().next(), &[tag(1)]), Refused(Behind), "nobody has checked its own entry");
    assert_eq!(bank.pay(Position(u64::MAX), &[tag(1)]), Refused(Behind));
}

#[test]
fn a_probe_stops_what_was_signed_before_it_and_leaves_the_key_free() {
    let mut bank = Bank::new();
    let signed_before = bank.sign(&batch(&[1]), NEVER, bank.now(), &[tag(1)]);
    assert_eq!(bank.send(&Operation::Void, LONG_AGO, Position(0), &[tag(1)]), Refused(Late));
    assert_eq!((bank.run(&[signed_before]), bank.records.len()), (vec![Refused(Behind)], 0));
    assert_eq!(bank.pay(bank.now(), &[tag(1)]), Done);
    bank.check_book();
}

#[test]
fn no_key_runs_both_with_a_permanent_tag_and_for_the_book() {
    let mut bank = Bank::new();
    assert_eq!(bank.pay_with_a_permanent_tag(tag(1)), Done);
    let repeated = Repeated { first: Sequence(0) };
    assert_eq!(bank.pay(bank.now(), &[tag(1)]), repeated);
    assert_eq!(bank.send(&Operation::Void, LONG_AGO, Position(0), &[tag(1)]), repeated);
    assert_eq!(bank.pay(bank.now(), &[tag(2), tag(1)]), PartlyRefused(vec![(1, KeyInUse)]));
    let outcomes = [1, 2, 3].map(|key| bank.pay_with_a_permanent_tag(tag(key)));
    assert_eq!(outcomes, [repeated, Refused(KeysMoved), Refused(KeysMoved)]);
    assert_eq!(bank.pay(bank.now(), &[tag(3)]), Done);
    bank.check_book();
}

#[test]
fn the_state_stops_growing_and_the_ring_keeps_the_latest_records() {
    let mut bank = Bank::new();
    let mut keys = (0..).map(tag);
    while bank.records.len() as u64 <= KeyBook::RING + 1000 {
        let (now, nothing) = (bank.now(), batch(&[0; limits::MAX_BOOKED_KEYS]));
        let mut sign =
            || bank.sign(&nothing, NEVER, now, &Vec::from_iter(keys.by_ref().take(limits::MAX_BOOKED_KEYS)));
        let requests = [(); 32].map(|()| sign());
        bank.run(&requests);
    }
    bank.check_book();
    let mut slots = 0;
    bank.net
        .ledger
        .tags(|_| {
            slots += 1;
            Ok::<_, Damage>(())
        })
        .unwrap();
    assert_eq!(slots, 1, "the tree of permanent tags has only the count of books");
    assert_eq!(bank.pay(Position(0), &[tag(0)]), Refused(Behind), "its record has left the ring");
}

#[test]
fn a_member_has_only_so_many_books_and_each_is_its_clients_alone() {
    let mut net = Net::newest();
    let start = net.position();
    let outcomes = Vec::from_iter((0..=MAX_KEY_BOOKS).map(|_| {
        let id = (0..).find(|&id| net.ledger.client(ClientId(id)).unwrap().is_none()).unwrap();
        net.send(operator(0), Operation::RegisterClient { key: key(client(id)).public() });
        let id = RequestId { sender: client(id), sequence: Sequence(0) };
        let body = Request::body_for_book(id, &Operation::Void, NEVER, start, &[tag(1)]);
        net.submit(assemble(id.sender, &body).unwrap()).unwrap()
    }));
    assert_eq!(outcomes, [vec![Done; MAX_KEY_BOOKS as usize], vec![Refused(TooManyKeyBooks)]].concat());
}

#[test]
fn an_export_carries_the_count_and_the_digest_and_the_book_stays_open() {
    let mut old = Bank::new();
    assert_eq!(old.pay(old.now(), &[tag(1), tag(2)]), Done);
    let mut slots = Vec::new();
    let tags = old
        .net
        .ledger
        .tags(|slot| {
            slots.push(*slot);
            Ok::<_, Damage>(())
        })
        .unwrap()
        .unwrap();
    let genesis = Genesis {
        version: VERSION,
        tags: Some(tags.with_slots(slots.iter().copied().map(Hash).collect())),
        ..genesis(&[10; 4])
    };
    let mut new = Bank { net: Net::founded(&genesis), next: 0, records: old.records };
    assert_eq!(new.pay_with_a_permanent_tag(tag(1)), Refused(KeysMoved));
    assert_eq!(new.pay(new.now(), &[tag(3)]), Done);
    new.check_book();
    assert_eq!(new.net.ledger.key_book(ClientId(0)).unwrap().unwrap().0.inherited, 2);

    let early = Genesis { version: 3, ..genesis };
    assert!(early.build(std::iter::empty::<Result<Imported, BadGenesis>>(), |_, _, _| Ok(())).is_err());
}

#[test]
fn only_a_client_under_version_4_has_such_keys_and_only_one_for_each_transfer() {
    let id = |sender| RequestId { sender, sequence: Sequence(0) };
    let parse = |sender, operation: &Operation, keys: usize| {
        assemble(
            sender,
            &Request::body_for_book(id(sender), operation, NEVER, Position(0), &vec![tag(1); keys]),
        )
    };
    let (most, atomic) = (
        limits::MAX_BOOKED_KEYS,
        Operation::Transfers { all_or_nothing: true, transfers: vec![transfer(0, 1, 1); 2] },
    );
    assert!(parse(client(0), &batch(&vec![1; most]), most).is_ok());
    for (sender, operation, keys) in [
        (client(0), batch(&vec![1; most + 1]), most + 1),
        (client(0), batch(&[1, 1]), 1),
        (client(0), batch(&[1]), 2),
        (client(0), atomic, 2),
        (client(0), Operation::Void, 2),
        (client(0), Operation::Fence, 1),
        (operator(0), Operation::Void, 1),
    ] {
        assert!(parse(sender, &operation, keys).is_err(), "{operation:?}");
    }
    let mut net = Net::founded(&Genesis { version: 3, ..genesis(&[10; 4]) });
    assert_eq!(net.submit(parse(client(0), &batch(&[1]), 1).unwrap()), Err(Skip::LaterVersion));
}
