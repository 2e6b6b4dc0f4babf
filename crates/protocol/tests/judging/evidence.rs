use epochal_protocol::*;

use crate::office::{NETWORK, Office};

/// Whether the offence convicts seat 0. It must convict no other, and on no other network.
fn convicts(office: &Office, equivocation: Equivocation) -> bool {
    let against =
        |seat: usize| Evidence { key: office.keys[seat].public(), equivocation: equivocation.clone() };
    assert!(against(1).verify(NETWORK).is_err() && against(0).verify(NetworkId::ZERO).is_err());
    against(0).to_string().parse::<Evidence>().unwrap().verify(NETWORK).is_ok()
}

#[test]
fn two_votes_convict_only_if_they_differ_in_one_place() {
    let office = Office::founders(0);
    let (first, second) = (office.vote_data(0), office.vote_data(1));
    let with = |vote_data: VoteData, seat| {
        let votes = [
            Vote { vote_data: first, share: office.share(0, &first) },
            Vote { vote_data, share: office.share(seat, &vote_data) },
        ];
        convicts(&office, Equivocation::TwoVotes(Box::new(votes), office.committee.checkpoint()))
    };
    assert!(with(second, 0));
    assert!(!with(second, 2));
    assert!(!with(first, 0));
    assert!(!with(VoteData { view: View(2), ..second }, 0));
    assert!(!with(VoteData { epoch: Epoch(2), ..second }, 0));
    assert!(!with(VoteData { block: BlockRef { height: Height(3), ..second.block }, ..second }, 0));
}

#[test]
fn two_votes_convict_only_under_the_one_checkpoint_that_both_signed() {
    let office = Office::founders(0);
    let rival = Checkpoint { next_version: 2, ..office.checkpoint.checkpoint.clone() };
    let committees = [&office.checkpoint.checkpoint, &rival].map(|each| each.next_committee().unwrap());
    for [first, second, named] in (0..8).map(|bits| [0, 1, 2].map(|bit| bits >> bit & 1)) {
        let votes = [(0, first), (1, second)].map(|(branch, under): (u8, usize)| {
            let vote_data = office.vote_data(branch);
            Vote { vote_data, share: office.keys[0].share(&vote_data.message(&committees[under])) }
        });
        let equivocation = Equivocation::TwoVotes(Box::new(votes), committees[named].checkpoint());
        assert_eq!(convicts(&office, equivocation), first == named && second == named);
    }
}

#[test]
fn two_blocks_convict_only_if_they_differ_in_one_place() {
    let office = Office::founders(0);
    let with = |seat, change: fn(&mut Header)| {
        convicts(
            &office,
            Equivocation::TwoBlocks(Box::new([office.proposal(0, |_| ()), office.proposal(seat, change)])),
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
        convicts(&office, Equivocation::TwoCheckpoints(Epoch(1), Box::new([signed(&first), signed(&second)])))
    };
    assert!(with(office.successor(1)));
    assert!(!with(office.successor(0)));
    // A member that misses a roll call signs the next checkpoint with the same key.
    assert!(!with(first.successor(0)));
}
