//! Times each verifier of requests, on one core: `cargo run --release --example verify_cost`.
//!
//! The requests come from 2,000 clients whose rates follow Zipf's law. Times are in µs for each, in the median batch.

use std::time::Duration;

use epochal_protocol::*;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

const CLIENTS: u64 = 2_000;
const REQUESTS: u64 = 1 << 16;

fn main() {
    let rng = &mut SeededRng::seed_from_u64(1);
    let keys = Vec::from_iter((0..CLIENTS).map(|_| SecretKey::generate(rng)));
    let requests = Vec::from_iter((0..REQUESTS).map(|nth| {
        let client = (CLIENTS as f64).powf(rng.random()) as u32 - 1;
        let id = RequestId { sender: Sender::Client(ClientId(client)), sequence: Sequence(nth) };
        let transfer =
            Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: Reference::ZERO };
        let operation = Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] };
        Request::sign(NetworkId::ZERO, &keys[client as usize], id, &operation).expect("a valid transfer")
    }));
    let verifiers =
        [BatchVerifier::Portable, BatchVerifier::fastest_without_ifma(), BatchVerifier::fastest()];
    let spent = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
    println!("batch {verifiers:?}");
    for size in [2, 16, 64, 256, 1024, 4096] {
        let mut times = verifiers.map(|_| Vec::new());
        for batch in requests.chunks(size).take(1000) {
            for (verifier, times) in verifiers.into_iter().zip(&mut times) {
                let before = spent();
                assert!(Request::all_signed(batch, NetworkId::ZERO, verifier, rng));
                times.push(spent() - before);
            }
        }
        let medians = times.map(|mut times| {
            times.sort();
            1e6 * times[times.len() / 2].as_secs_f64() / size as f64
        });
        println!("{size:>5} {medians:>6.1?}");
    }
}
