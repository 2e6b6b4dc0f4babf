//! The TCs of protocol version 3, which are made of BLS shares.

use std::collections::BTreeSet;

use epochal_protocol::meter::{self, Usage};
use epochal_protocol::*;

use crate::office::Office;

const VIEW: View = View(2);

/// The founders under version 3, with whatever else `change` does to their checkpoint.
fn office_with(change: impl FnOnce(&mut Checkpoint)) -> Office {
    let Office { mut checkpoint, keys, .. } = Office::founders(0);
    checkpoint.checkpoint.next_version = 3;
    change(&mut checkpoint.checkpoint);
    Office { committee: checkpoint.checkpoint.next_committee().unwrap(), checkpoint, keys }
}

fn rank(height: u64) -> Rank {
    Rank { view: View(1), height: Height(height) }
}

fn timeout(office: &Office, seat: u16, height: u64) -> Timeout {
    Timeout::sign(&office.committee, SeatIndex(seat), &office.keys[usize::from(seat)], VIEW, rank(height))
}

fn tc(office: &Office, timeouts: &[Timeout]) -> Tc {
    Tc::new(VIEW, timeouts.iter().copied(), office.certify(office.vote_data(0)))
}

/// Adds timeouts until there is a TC, which must verify. Returns its signers, and the forgers.
fn collect(office: &Office, timeouts: &[Timeout]) -> [Vec<u16>; 2] {
    let (committee, mut forgers) = (&office.committee, BTreeSet::new());
    let qc = office.certify(office.vote_data(0)).verify(committee).unwrap();
    let mut aggregator = TimeoutAggregator::new(VIEW);
    let tc = timeouts.iter().find_map(|timeout| {
        aggregator.add(timeout.verify(committee).unwrap());
        aggregator.certificate(committee, &qc, &mut forgers)
    });
    let tc = codec::decode::<Tc>(&codec::encode(&*tc.unwrap())).unwrap().verify(committee).unwrap();
    [tc.signers().collect(), forgers].map(|seats| seats.iter().map(|seat| seat.0).collect())
}

#[test]
fn an_epoch_takes_only_the_timeouts_of_its_own_protocol_version() {
    let [old, new] = [2, 3].map(|version| office_with(|checkpoint| checkpoint.next_version = version));
    for (office, other) in [(&old, &new), (&new, &old)] {
        let [own, others] = [office, other].map(|office| [0, 1].map(|seat| timeout(office, seat, 1)));
        assert!(tc(office, &own).verify(&office.committee).is_ok());
        assert!(matches!(tc(office, &others).verify(&office.committee), Err(Invalid::Shape(_))));
        assert!(matches!(others[0].verify(&office.committee), Err(Invalid::Shape(_))));
    }
}

#[test]
fn the_sums_cover_the_view_and_what_each_seat_reported() {
    let office = office_with(|_| ());
    let whole = tc(&office, &[timeout(&office, 0, 1), timeout(&office, 1, 2)]);
    let TcTimeouts::Summed(sums) = &whole.timeouts else { panic!("{whole:?}") };
    let [low, high] = [sums[0].2, sums[1].2];
    let verdict = |sums: &[(u64, &[u16], BlsSignature)]| {
        let seats = |seats: &[u16]| seats.iter().copied().map(SeatIndex).collect();
        let sums = sums.iter().map(|&(height, signers, sum)| (rank(height), seats(signers), sum));
        Tc { timeouts: TcTimeouts::Summed(sums.collect()), ..whole.clone() }.verify(&office.committee).err()
    };
    assert_eq!(verdict(&[(1, &[0], low), (2, &[1], high)]), None);
    assert_eq!(verdict(&[(0, &[1], high), (1, &[0], low)]), Some(Invalid::Signature));
    assert_eq!(verdict(&[(1, &[0, 1], low)]), Some(Invalid::Signature));
    assert_eq!(verdict(&[(1, &[0], high), (2, &[1], low)]), Some(Invalid::Signature));
    assert_eq!(verdict(&[(0, &[], low), (1, &[0], low), (2, &[1], high)]), Some(Invalid::Signature));
    assert_eq!(verdict(&[(1, &[0], low), (2, &[0], high)]), Some(Invalid::Signers));
    assert_eq!(verdict(&[(1, &[0], low), (1, &[1], high)]), Some(Invalid::Signers));
    assert_eq!(verdict(&[(1, &[0, 5], low), (2, &[1], high)]), Some(Invalid::Signers));
    assert_eq!(verdict(&[(1, &[0], low)]), Some(Invalid::NoQuorum));
    assert_eq!(verdict(&[]), Some(Invalid::NoQuorum));

    assert_eq!(Tc { view: VIEW.next(), ..whole.clone() }.verify(&office.committee), Err(Invalid::Signature));
}

/// Looking at the signers one by one would give [`Invalid::Signers`].
#[test]
fn a_tc_with_more_signers_than_seats_is_refused_before_any_is_looked_at() {
    let office = office_with(|_| ());
    let everyone = Vec::from_iter(office.committee.indices().map(|seat| timeout(&office, seat.0, 1)));
    let whole = tc(&office, &everyone);
    assert!(whole.clone().verify(&office.committee).is_ok());
    for count in [everyone.len() + 1, 1 << 16] {
        let signers = (0..=u16::MAX).take(count).map(SeatIndex).collect();
        let timeouts = TcTimeouts::Summed(vec![(rank(1), signers, BlsSignature::ZERO)]);
        let verdict = Tc { timeouts, ..whole.clone() }.verify(&office.committee).err();
        assert_eq!(verdict, Some(Invalid::Shape("a TC with more signers than seats")));
    }
}

#[test]
fn a_seat_that_has_timed_out_under_a_rival_checkpoint_is_not_taken_for_a_forger() {
    let (office, rival) = (office_with(|_| ()), office_with(|checkpoint| checkpoint.trusting_seconds += 1));
    assert_eq!(collect(&office, &[timeout(&rival, 0, 0), timeout(&office, 1, 1)]), [vec![0, 1], vec![]]);
}

#[test]
fn a_false_share_spoils_no_tc() {
    let office = office_with(|_| ());
    let forged =
        |seat, height| Timeout { share: timeout(&office, seat, 0).share, ..timeout(&office, seat, height) };
    let timeouts =
        [timeout(&office, 0, 1), forged(2, 1), forged(3, 2), timeout(&office, 4, 1), timeout(&office, 1, 1)];
    assert_eq!(collect(&office, &timeouts), [vec![0, 1, 4], vec![2, 3]]);
}

#[test]
fn true_shares_of_keys_that_cancel_spoil_no_tc() {
    const SIGN_OF_Y: u8 = 0x20;
    let office = office_with(|checkpoint| {
        checkpoint.next[3].voting_key.bls = checkpoint.next[2].voting_key.bls;
        checkpoint.next[3].voting_key.bls.0[0] ^= SIGN_OF_Y;
    });
    let mut timeouts =
        [(0, 1), (2, 2), (3, 2), (4, 1), (1, 1)].map(|(seat, height)| timeout(&office, seat, height));
    let mut negated =
        blst::min_sig::Signature::deserialize(&timeouts[1].share.unwrap().0).unwrap().compress();
    negated[0] ^= SIGN_OF_Y;
    timeouts[2].share =
        Some(SignatureShare(blst::min_sig::Signature::uncompress(&negated).unwrap().serialize()));
    assert_eq!(collect(&office, &timeouts), [vec![0, 1, 4], vec![2, 3]]);
}

#[test]
fn making_a_tc_takes_one_pairing_check_for_each_rank() {
    let office = office_with(|_| ());
    let qc = office.certify(office.vote_data(0)).verify(&office.committee).unwrap();
    let mut aggregator = TimeoutAggregator::new(VIEW);
    let (tc, usage) = meter::measure(|| {
        [(0, 1), (2, 1), (3, 1), (4, 2)].into_iter().find_map(|(seat, height)| {
            aggregator.add(timeout(&office, seat, height).verify(&office.committee).unwrap());
            aggregator.certificate(&office.committee, &qc, &mut BTreeSet::new())
        })
    });
    assert!(tc.is_some());
    assert_eq!(usage.iter().filter(|&&usage| usage == Usage::BlsVerify).count(), 2);
}
