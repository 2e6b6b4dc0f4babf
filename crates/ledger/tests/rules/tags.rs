//! The ledger executes only a sender's first request with each tag.

use epochal_ledger::{BadGenesis, Damage, Genesis, Imported, InheritedTags, Skip};
use epochal_protocol::Outcome::{Done, Refused, Repeated};
use epochal_protocol::*;

use crate::fixture::*;

const NEVER: Time = Time(u64::MAX);
const LONG_AGO: Time = Time(0);

fn tagged(sender: Sender, sequence: u64, operation: &Operation, deadline: Time, tag: u8) -> Request {
    let (id, key) = (RequestId { sender, sequence: Sequence(sequence) }, key(sender));
    let body = Request::body_with_tag(id, operation, deadline, KeyTag([tag; 16]));
    Request::assemble(key.public(), &body, key.sign(NetworkId::ZERO, SigningDomain::Request, &body)).unwrap()
}

#[test]
fn a_tag_pays_once_within_a_block_and_after_it_whatever_the_order_of_sequences() {
    let mut net = Net::newest();
    let (before, rent) = (net.balance(1), |sequence| tagged(client(0), sequence, &pay(0, 1, 7), NEVER, 1));
    let entries = net.block(&[rent(500), rent(1)]).entries;
    let repeated = Repeated { first: Sequence(500) };
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.request().unwrap().1)), [&Done, &repeated]);
    assert_eq!(net.submit(tagged(client(0), 0, &pay(0, 1, 9), LONG_AGO, 1)), Ok(repeated));
    assert_eq!((net.submit(rent(1)), net.balance(1) - before), (Err(Skip::Used), 7));
}

#[test]
fn a_refusal_and_a_void_use_a_tag_up_and_a_late_void_does_not() {
    let repeated = || Repeated { first: Sequence(0) };
    for (first, deadline, outcomes) in [
        (pay(0, 1, u64::MAX), NEVER, [Refused(Refusal::InsufficientFunds), repeated()]),
        (pay(0, 1, 7), LONG_AGO, [Refused(Refusal::Late), repeated()]),
        (Operation::Void, NEVER, [Done, repeated()]),
        (Operation::Void, LONG_AGO, [Refused(Refusal::Late), Done]),
    ] {
        let mut net = Net::newest();
        let requests =
            [tagged(client(0), 0, &first, deadline, 1), tagged(client(0), 1, &pay(0, 1, 7), NEVER, 1)];
        assert_eq!(requests.map(|request| net.submit(request).unwrap()), outcomes);
    }
}

#[test]
fn no_sender_uses_up_the_tag_of_another() {
    let mut net = Net::newest();
    for sender in [client(0), client(1), operator(0), governor(0)] {
        let outcomes =
            [7, 8].map(|sequence| net.submit(tagged(sender, sequence, &Operation::Void, NEVER, 1)));
        assert_eq!(outcomes, [Ok(Done), Ok(Repeated { first: Sequence(7) })]);
    }
}

#[test]
fn a_tag_gets_no_entry_until_the_network_has_moved_to_version_3() {
    let mut net = Net::founded(&Genesis { version: 2, ..genesis(&[10; 4]) });
    let rent = tagged(client(0), 0, &pay(0, 1, 7), NEVER, 1);
    assert_eq!(net.submit(rent.clone()), Err(Skip::LaterVersion));
    net.upgrade();
    assert_eq!(net.submit(rent), Ok(Done));
}

/// Tags, holds and rings all take from the heap, so their order decides their addresses.
#[test]
fn a_replay_reaches_the_same_state_however_it_divides_a_block() {
    let requests = Vec::from_iter((0..600).map(|nth: u64| {
        let transfer = transfer(nth % 4, 1, 1);
        let operation = match nth % 3 {
            0 => Operation::Hold { transfer, counter: None, seconds: 9 },
            _ => Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] },
        };
        tagged(client(nth as u32 % 4), nth, &operation, NEVER, nth as u8)
    }));
    let roots = [1, 7, 600].map(|part| {
        let mut net = Net::newest();
        let time = Time(net.now.0 + 1);
        let heads =
            requests.chunks(part).map(|part| net.ledger.execute(net.epoch, time, part).unwrap().ledger_head);
        Vec::from_iter(heads).last().map(|head| (head.position, head.state_root)).unwrap()
    });
    assert_eq!(roots, [(Position(600), roots[0].1); 3]);
}

/// Voids by three clients, of which every seventh repeats an earlier tag.
fn many_tagged(count: u64) -> Vec<Request> {
    let void = |nth: u64| {
        let (sender, used) = (client(nth as u32 % 3), if nth % 7 == 6 { nth - 3 } else { nth });
        let (id, key) = (RequestId { sender, sequence: Sequence(nth / 3) }, key(sender));
        let body =
            Request::body_with_tag(id, &Operation::Void, NEVER, KeyTag(u128::from(used).to_le_bytes()));
        Request::assemble(key.public(), &body, key.sign(NetworkId::ZERO, SigningDomain::Request, &body))
            .unwrap()
    };
    (0..count).map(void).collect()
}

#[test]
fn tags_that_are_sought_together_give_the_state_that_they_give_one_at_a_time() {
    let requests = many_tagged(1500);
    let heads = [1, 7, requests.len()].map(|size| {
        let mut ledger = Net::newest().ledger;
        let time = ledger.tip().ledger_head.time.next();
        for part in requests.chunks(size) {
            assert_eq!(ledger.execute(Epoch(1), time, part).unwrap().skipped, []);
            ledger.commit().unwrap();
        }
        let head = ledger.tip().ledger_head;
        (head.log_root, head.state_root)
    });
    assert_eq!(heads, [heads[0]; 3]);
}

#[test]
fn a_genesis_takes_the_same_tags_from_their_file_as_from_a_list_and_refuses_any_other_file() {
    let (mut net, mut slots) = (Net::newest(), Vec::new());
    net.block(&many_tagged(1500));
    let each = |slot: &[u8; 32]| {
        slots.push(*slot);
        Ok::<_, Damage>(())
    };
    let in_file = net.ledger.tags(each).unwrap();
    let listed =
        InheritedTags::listed(in_file.as_ref().unwrap().salt(), slots.iter().copied().map(Hash).collect());
    let build = |tags, slots: &[[u8; 32]]| {
        let genesis = Genesis { version: VERSION, tags, ..genesis(&[10; 4]) };
        genesis.build::<BadGenesis>(slots.iter().map(|slot| Ok(Imported::Tag(*slot))), |_, _, _| Ok(()))
    };
    let founded = build(in_file.clone(), &slots).unwrap();
    assert_eq!(founded, build(Some(listed), &[]).unwrap());

    let (mut changed, mut swapped) = (slots.clone(), slots.clone());
    changed[700][31] ^= 1;
    swapped.swap(700, 701);
    for wrong in [&[][..], &slots[1..], &changed, &swapped] {
        assert!(build(in_file.clone(), wrong).unwrap_err().0.contains("tags.bin beside it"));
    }
}
