use epochal_protocol::*;

use crate::office::{NETWORK, Office};

/// Whether the offence convicts seat 0. It must convict no other, and on no other network.
fn convicts(office: &Office, offence: Offence) -> bool {
    let against = |seat: usize| Evidence { key: office.keys[seat].public(), offence: offence.clone() };
    assert!(against(1).verify(NETWORK).is_err() && against(0).verify(NetworkId::ZERO).is_err());
    against(0).to_string().parse::<Evidence>().unwrap().verify(NETWORK).is_ok()
}

#[test]
fn two_votes_convict_only_if_they_differ_in_one_place() {
    let office = Office::founders(0);
    let (first, second) = (office.ballot(0), office.ballot(1));
    let with = |ballot: Ballot, seat| {
        let votes = [
            Vote { ballot: first, share: office.share(0, &first) },
            Vote { ballot, share: office.share(seat, &ballot) },
        ];
        convicts(&office, Offence::TwoVotes(Box::new(votes)))
    };
    assert!(with(second, 0));
    assert!(!with(second, 2));
    assert!(!with(first, 0));
    assert!(!with(Ballot { view: View(2), ..second }, 0));
    assert!(!with(Ballot { epoch: Epoch(2), ..second }, 0));
    assert!(!with(Ballot { block: BlockRef { height: Height(3), ..second.block }, ..second }, 0));
}

#[test]
fn two_blocks_convict_only_if_they_differ_in_one_place() {
    let office = Office::founders(0);
    let with = |seat, change: fn(&mut Header)| {
        convicts(
            &office,
            Offence::TwoBlocks(Box::new([office.proposal(0, |_| ()), office.proposal(seat, change)])),
        )
    };
    assert!(with(0, |header| header.time = Time(2)));
    assert!(!with(2, |header| header.time = Time(2)));
    assert!(!with(0, |_| ()));
    assert!(!with(0, |header| header.view = View(2)));
    assert!(!with(0, |header| header.height = Height(2)));
    assert!(!with(0, |header| header.epoch = Epoch(2)));
}

#[test]
fn two_checkpoints_convict_only_if_they_close_one_epoch() {
    let office = Office::founders(0);
    let signed = |next: &Office| (next.committee.checkpoint(), office.share(0, &next.checkpoint.checkpoint));
    let first = office.successor(0);
    let with = |second: Office| {
        convicts(&office, Offence::TwoCheckpoints(Epoch(1), Box::new([signed(&first), signed(&second)])))
    };
    assert!(with(office.successor(1)));
    assert!(!with(office.successor(0)));
    // A member that misses a roll call signs the next checkpoint with the same key.
    assert!(!with(first.successor(0)));
}
