use std::collections::BTreeSet;

use blst::min_sig::{AggregatePublicKey, AggregateSignature, PublicKey as Point, Signature as Sum};
use epochal_protocol::*;
use rand::SeedableRng;

use crate::office::{NETWORK, Office};

/// A true sum of these seats' shares, whatever they weigh.
fn summed(office: &Office, vote_data: VoteData, seats: &[usize]) -> Qc {
    let shares: Vec<_> =
        seats.iter().map(|&seat| Sum::deserialize(&office.share(seat, &vote_data).0).unwrap()).collect();
    let sum = AggregateSignature::aggregate(&shares.iter().collect::<Vec<_>>(), false).unwrap();
    let signers = vec![seats.iter().fold(0, |bits, seat| bits | 1 << seat)];
    vote_data
        .certified_by(QuorumSignature { signers, signature: BlsSignature(sum.to_signature().compress()) })
}

#[test]
fn a_quorum_is_of_stake_and_not_of_heads() {
    let office = Office::founders(0);
    let verdict = |seats| summed(&office, office.vote_data(0), seats).verify(&office.committee).err();
    assert_eq!((office.committee.quorum(), office.committee.blocking()), (7, 4));
    assert_eq!(verdict(&[0, 1]), None);
    assert_eq!(verdict(&[1, 2, 3, 4]), Some(Invalid::NoQuorum));
    assert_eq!(verdict(&[0, 2, 3]), Some(Invalid::NoQuorum));
}

#[test]
fn a_certificate_cannot_claim_a_signer_that_did_not_sign_or_has_no_seat() {
    let office = Office::founders(0);
    let claiming = |signers: &[u8]| {
        let mut qc = summed(&office, office.vote_data(0), &[0, 1]);
        qc.quorum.signers = signers.to_vec();
        qc.verify(&office.committee).err()
    };
    assert_eq!(claiming(&[0b111]), Some(Invalid::Signature));
    assert_eq!(claiming(&[0b10_0011]), Some(Invalid::Signers));
    assert_eq!(claiming(&[0b11, 0]), Some(Invalid::Signers));
}

#[test]
fn a_certificate_of_another_epoch_or_another_set_is_refused() {
    let (office, strangers) = (Office::founders(0), Office::founders(1));
    let next = office.successor(0);
    assert_eq!(office.certify(office.vote_data(0)).verify(&next.committee), Err(Invalid::Epoch));
    assert_eq!(office.certify(next.vote_data(0)).verify(&next.committee), Err(Invalid::Signature));
    assert_eq!(strangers.certify(office.vote_data(0)).verify(&office.committee), Err(Invalid::Signature));
    let usurped = strangers.certify(next.checkpoint.checkpoint);
    assert_eq!(usurped.verify(&office.committee), Err(Invalid::Signature));
}

#[test]
fn the_signature_covers_what_a_vote_commits() {
    let office = Office::founders(0);
    let changes: [fn(&mut Commit); 3] = [
        |commit| commit.block.height = Height(0),
        |commit| commit.block.id = BlockId([9; 32]),
        |commit| commit.ledger_head.state_root = Hash([9; 32]),
    ];
    for change in changes {
        let mut qc = office.certify(office.vote_data(0));
        change(qc.vote_data.commits.as_mut().unwrap());
        assert_eq!(qc.verify(&office.committee), Err(Invalid::Signature));
    }
}

#[test]
fn nothing_but_the_checkpoint_stands_unsigned_in_view_zero() {
    let office = Office::founders(0);
    let mut qc = Qc::root(&office.committee).into_inner();
    qc.vote_data.commits = office.vote_data(0).commits;
    assert!(matches!(qc.verify(&office.committee), Err(Invalid::Shape(_))));
}

#[test]
fn false_shares_are_hunted_out_and_the_rest_still_certify() {
    let office = Office::founders(0);
    let (mut aggregator, mut forgers) = (SignatureAggregator::new(office.vote_data(0)), BTreeSet::new());
    let mut add = |seat: u16, branch| {
        aggregator.add(
            &office.committee,
            SeatIndex(seat),
            &office.share(seat.into(), &office.vote_data(branch)),
            &mut forgers,
        )
    };
    for (seat, branch) in [(2, 1), (3, 0), (4, 1), (0, 0), (0, 0), (2, 0), (4, 0)] {
        assert_eq!(add(seat, branch), None);
    }
    let qc = add(1, 0).unwrap().into_inner();
    assert_eq!(qc.quorum.signers, [0b1011]);
    assert!(qc.verify(&office.committee).is_ok());
    assert_eq!(forgers, [SeatIndex(2), SeatIndex(4)].into());
}

#[test]
fn possession_is_proved_for_one_member_and_one_epoch() {
    let secret = &Office::founders(0).keys[0];
    let proof = secret.prove_possession(NETWORK, MemberId(1), Epoch(1));
    let holds = |member, epoch| secret.public().is_possessed(&proof, NETWORK, MemberId(member), Epoch(epoch));
    assert_eq!([holds(1, 1), holds(2, 1), holds(1, 2)], [true, false, false]);
}

#[test]
fn proofs_of_possession_pass_together_only_if_each_would_alone() {
    let offer = KeyOffer::RollCall(NETWORK, MemberId(1), Epoch(1));
    let offers = Vec::from_iter((1..=8).map(|seed| {
        let secret = VotingSecret::from_seed(&[seed; 64]);
        (secret.public(), secret.prove_possession(NETWORK, MemberId(1), Epoch(1)), offer)
    }));
    let rng = &mut SeededRng::seed_from_u64(1);
    assert!((0..=8).all(|count| VotingKey::are_possessed(&offers[..count], rng)));

    // Two proofs that have changed places still have the right sum.
    let mut swapped = offers.clone();
    (swapped[2].1, swapped[5].1) = (offers[5].1, offers[2].1);
    let mut with_identity = offers.clone();
    (with_identity[7].0.bls, with_identity[7].1) = (BlsKey::ZERO, BlsSignature::ZERO);
    (with_identity[7].0.bls.0[0], with_identity[7].1.0[0]) = (0xc0, 0xc0);
    assert!(!VotingKey::are_possessed(&swapped, rng) && !VotingKey::are_possessed(&with_identity, rng));
}

#[test]
fn a_rogue_key_and_the_identity_are_not_possessed() {
    let office = Office::founders(0);
    let (own, victim) = (&office.keys[0], office.keys[1].public());
    let possessed =
        |bls, proof| VotingKey { bls, ..own.public() }.is_possessed(&proof, NETWORK, MemberId(0), Epoch(1));

    // Added to the victim's key, this gives one whose secret the rogue holds.
    let mut negated = victim.bls.0;
    negated[0] ^= 0x20;
    let parts = [own.public().bls.0, negated].map(|key| Point::uncompress(&key).unwrap());
    let rogue = AggregatePublicKey::aggregate(&[&parts[0], &parts[1]], true).unwrap().to_public_key();
    assert!(!possessed(BlsKey(rogue.compress()), own.prove_possession(NETWORK, MemberId(0), Epoch(1))));

    let (mut identity, mut its_signature) = (BlsKey::ZERO, BlsSignature::ZERO);
    (identity.0[0], its_signature.0[0]) = (0xc0, 0xc0);
    assert!(!possessed(identity, its_signature));
}

#[test]
fn a_generator_cannot_be_wound_back_to_a_voting_key_that_it_made() {
    let mut rng = SeededRng::seed_from_u64(1);
    let key = VotingSecret::generate(&mut rng).public();
    rng.set_word_pos(0);
    assert_ne!(VotingSecret::generate(&mut rng).public(), key);
}

#[test]
fn a_tc_needs_a_quorum_of_distinct_seats_and_the_highest_qc_that_they_report() {
    let office = Office::founders(0);
    let (qc, root) = (office.certify(office.vote_data(0)), Qc::root(&office.committee).into_inner());
    let verdict = |seats: &[u16], signed_view, high_qc: &Qc| {
        let timeout = |&seat: &u16| {
            let key = &office.keys[usize::from(seat)];
            Timeout::sign(&office.committee, SeatIndex(seat), key, View(signed_view), qc.rank())
        };
        let tc = Tc::new(View(2), seats.iter().map(timeout), high_qc.clone());
        tc.verify(&office.committee).err()
    };
    assert_eq!(verdict(&[0, 1], 2, &qc), None);
    assert_eq!(verdict(&[1, 2, 3, 4], 2, &qc), Some(Invalid::NoQuorum));
    assert_eq!(verdict(&[0, 0], 2, &qc), Some(Invalid::Signers));
    assert_eq!(verdict(&[0, 1], 1, &qc), Some(Invalid::Signature));
    assert!(matches!(verdict(&[0, 1], 2, &root), Some(Invalid::Shape(_))));
    assert_eq!(verdict(&[0, 1], 2, &summed(&office, qc.vote_data, &[0])), Some(Invalid::NoQuorum));
}

#[test]
fn only_the_leader_proposes_and_only_headers_of_a_sound_shape() {
    let office = Office::founders(0);
    let leader = usize::from(office.committee.leader(View(1)).0);
    let verdict =
        |seat, change: fn(&mut Header)| office.proposal(seat, change).verify(&office.committee).err();
    assert_eq!(verdict(leader, |_| ()), None);
    assert_eq!(verdict((leader + 1) % 5, |_| ()), Some(Invalid::Signature));
    let flaws: [fn(&mut Header); 5] = [
        |header| header.height = Height(0),
        |header| header.last = true,
        |header| header.payload_len = u32::MAX,
        |header| header.coding = Some(ErasureCoding { needed: 0, total: 0, root: Hash::ZERO }),
        |header| header.coding = Some(ErasureCoding { needed: 1, total: 256, root: Hash::ZERO }),
    ];
    for flaw in flaws {
        assert!(matches!(verdict(leader, flaw), Some(Invalid::Shape(_))));
    }
}

#[test]
fn a_justify_opens_a_window_only_if_it_commits_or_is_of_the_same_view() {
    let office = Office::founders(0);
    let leader = usize::from(office.committee.leader(View(3)).0);
    let is_valid = |justify_view, commits: bool, above: u64, payload_len| {
        let proposal = office.proposal(leader, |header| {
            let vote_data = &mut header.justify.vote_data;
            let commit =
                Commit { block: vote_data.block, ledger_head: crate::office::ledger_head(Epoch(1), 0) };
            (vote_data.view, vote_data.last, vote_data.commits) =
                (View(justify_view), false, commits.then_some(commit));
            (header.view, header.height, header.payload_len) = (View(3), Height(above), payload_len);
        });
        proposal.verify(&office.committee).is_ok()
    };
    for (justify_view, commits) in [(3, false), (2, true), (0, false)] {
        assert!(is_valid(justify_view, commits, limits::WINDOW, 1000));
        assert!(!is_valid(justify_view, commits, limits::WINDOW + 1, 0));
    }
    assert_eq!(
        [is_valid(2, false, 1, 0), is_valid(2, false, 2, 0), is_valid(2, false, 1, 1)],
        [true, false, false]
    );
}
