//! Times a light client that follows a year of daily checkpoints, on one core: `cargo run --release --example checkpoint_cost`.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_protocol::*;
use rand::SeedableRng;
use rustix::time::{ClockId, clock_gettime};

const DAYS: u64 = 365;

fn main() {
    let rng = &mut SeededRng::seed_from_u64(1);
    let spent = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
    for seats in [50, 150, 300, 1000] {
        // A client keeps nothing of one committee for the next, so the keys need not change.
        let secrets = Vec::from_iter((0..seats).map(|_| VotingSecret::generate(rng)));
        let seat = |(member, secret): (u32, &VotingSecret)| Seat {
            member: MemberId(member),
            stake: Stake(1),
            voting_key: secret.public(),
            node_key: SecretKey::generate(rng).public(),
            address: format!("validator.bank-{member}.example:7100"),
        };
        let mut checkpoint = Checkpoint {
            network: NetworkId::ZERO,
            ledger_head: LedgerHead {
                epoch: Epoch(0),
                position: Position(0),
                time: Time(0),
                log_root: Hash::ZERO,
                state_root: Hash::ZERO,
                effects_hash: Hash::ZERO,
            },
            next: (0..).zip(&secrets).map(seat).collect(),
            next_version: VERSION,
            trusting_seconds: 1,
            previous: Hash::ZERO,
        };
        let mut client = LightClient::new(checkpoint.clone()).expect("the committee is sound");
        let (mut time, mut bytes) = (Duration::ZERO, 0);
        for day in 1..=DAYS {
            (checkpoint.previous, checkpoint.ledger_head.epoch) = (checkpoint.digest(), Epoch(day));
            let encoded = codec::encode(&certify(&checkpoint, client.committee(), &secrets));
            let began = spent();
            let certified = codec::decode(&encoded).expect("it was just encoded");
            assert_eq!(client.update(certified, Time(0)), Ok(true));
            (time, bytes) = (time + (spent() - began), bytes + encoded.len());
        }
        println!("{seats:5} seats: {time:.1?}, for {} MB", bytes / 1_000_000);
    }
}

fn certify(checkpoint: &Checkpoint, committee: &Committee, secrets: &[VotingSecret]) -> CertifiedCheckpoint {
    let (message, mut shares) = (checkpoint.message(committee), SignatureAggregator::new(checkpoint.clone()));
    let sign = |(seat, secret): (SeatIndex, &VotingSecret)| {
        shares.add(committee, seat, &secret.share(&message), &mut BTreeSet::new())
    };
    committee.indices().zip(secrets).find_map(sign).expect("all sign").into_inner()
}
