//! Guesses what some records held from several copies of each, which may all be damaged.
//!
//! Rot is local, so where copies differ one of them is likely to be right. The first guess is a vote on each byte. Later ones take
//! each disputed stretch from one copy or another. The caller must be able to recognise the right guess.

use std::cmp::Reverse;
use std::ops::Range;

/// The most guesses. That settles six stretches between two copies.
const MAX_GUESSES: usize = 64;
/// Disputed bytes that are nearer than this belong to one stretch. So many zeros in a row are taken for a sector that was lost.
const RUN_BYTES: usize = 64;

/// Some bytes of a record on which its copies differ, and what they may have been, the vote's result first.
struct Dispute {
    record: usize,
    bytes: Range<usize>,
    readings: Vec<Vec<u8>>,
}

/// Guesses at all the records together, the likeliest first. Of each record's copies, the earlier wins a tie.
pub fn combinations(records: &[Vec<&[u8]>]) -> impl Iterator<Item = Vec<Vec<u8>>> + use<> {
    let voted = Vec::from_iter(records.iter().map(|copies| vote(copies)));
    let disputes =
        Vec::from_iter((0..records.len()).flat_map(|nth| disputes(nth, &records[nth], &voted[nth])));
    let count = disputes.iter().fold(1, |count, it| MAX_GUESSES.min(count * it.readings.len()));
    (0..count).map(move |mut choices| {
        let mut guess = voted.clone();
        for Dispute { record, bytes, readings } in &disputes {
            guess[*record][bytes.clone()].copy_from_slice(&readings[choices % readings.len()]);
            choices /= readings.len();
        }
        guess
    })
}

/// At each offset, the byte that most copies have. A copy has no say where it is blank.
fn vote(copies: &[&[u8]]) -> Vec<u8> {
    let says = Vec::from_iter(copies.iter().map(|copy| {
        let runs = copy.chunk_by(|one, next| (*one == 0) == (*next == 0));
        Vec::from_iter(
            runs.flat_map(|run| run.iter().map(|&byte| (byte != 0 || run.len() < RUN_BYTES).then_some(byte))),
        )
    }));
    let winner = |offset: usize| {
        let votes = says.iter().filter_map(|said| *said.get(offset)?);
        votes.clone().min_by_key(|&byte| Reverse(votes.clone().filter(|&other| other == byte).count()))
    };
    (0..says.iter().map(Vec::len).max().unwrap_or(0)).map(|offset| winner(offset).unwrap_or(0)).collect()
}

/// The first stretches in which any copy differs from the vote. No guess would reach the others.
fn disputes(record: usize, copies: &[&[u8]], voted: &[u8]) -> Vec<Dispute> {
    let is_disputed =
        |&offset: &usize| copies.iter().any(|copy| copy.get(offset).is_some_and(|&it| it != voted[offset]));
    let mut stretches = Vec::<Range<usize>>::new();
    for offset in (0..voted.len()).filter(is_disputed) {
        match stretches.last_mut().filter(|last| offset - last.end < RUN_BYTES) {
            Some(last) => last.end = offset + 1,
            None => stretches.push(offset..offset + 1),
        }
    }
    let dispute = |bytes: Range<usize>| {
        let mut readings = vec![voted[bytes.clone()].to_vec()];
        for reading in copies.iter().filter_map(|copy| copy.get(bytes.clone())) {
            if readings.iter().all(|known| known != reading) {
                readings.push(reading.to_vec());
            }
        }
        Dispute { record, bytes, readings }
    };
    stretches.into_iter().take(MAX_GUESSES.ilog2() as usize).map(dispute).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a record is found, if each of its copies has these stretches overwritten with this byte.
    fn is_found(damage: &[&[(Range<usize>, u8)]]) -> bool {
        let record = Vec::from_iter((0..8192).map(|offset| (offset % 199) as u8));
        let copies = Vec::from_iter(damage.iter().map(|stretches| {
            let mut copy = record.clone();
            stretches.iter().for_each(|(bytes, with)| copy[bytes.clone()].fill(*with));
            copy
        }));
        combinations(&[copies.iter().map(Vec::as_slice).collect()]).any(|guess| guess == [&record[..]])
    }

    #[test]
    fn two_copies_give_a_record_unless_they_have_lost_the_same_byte() {
        assert!(is_found(&[&[(10..11, 255), (4000..4512, 255)], &[(300..301, 255), (7000..8192, 254)]]));
        assert!(is_found(&[&[(0..4096, 0)], &[(4096..8192, 0)]]));
        assert!(!is_found(&[&[(0..4097, 0)], &[(4096..8192, 0)]]));
    }

    #[test]
    fn damage_that_overlaps_or_a_false_copy_is_outvoted() {
        assert!(is_found(&[&[(0..5000, 0)], &[(3000..8192, 0)], &[(0..3000, 0), (5000..8192, 0)]]));
        assert!(is_found(&[
            &[(0..8192, 255)],
            &[(0..2000, 0)],
            &[(2000..4000, 254)],
            &[(4000..6000, 253)],
            &[(6000..8192, 0)]
        ]));
    }
}
