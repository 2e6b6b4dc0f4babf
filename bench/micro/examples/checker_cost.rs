//! Times the checker on an honest, synthetic history, and then on the same with one receipt altered.
//!
//! `cargo run --release -p epochal-bench --example checker_cost -- DIR [TRANSFERS [ACCOUNTS]]`
//!
//! The log takes about 190 bytes for each transfer, in DIR. It has no close, so its Merkle tree is not rebuilt.

use std::time::Instant;

use epochal_checker::*;
use epochal_protocol::*;
use rand::{RngExt, SeedableRng};

// It is the lab's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLIENTS: u32 = 50_000;
const BALANCE: u64 = 1 << 30;
const STRETCH: u64 = 4096;

fn main() {
    let folder = std::env::args().nth(1).expect("usage: checker_cost DIR [TRANSFERS [ACCOUNTS]]");
    let number = |nth, usual| std::env::args().nth(nth).map_or(usual, |word| word.parse().expect("a number"));
    let (transfers, accounts) = (number(2, 30_000_000), number(3, 1_000_000));
    let log = tempfile::tempfile_in(folder).and_then(Log::in_file).expect("DIR can be written");
    let mut history = empty_history(accounts, log);
    fill(&mut history, transfers, accounts);

    let began = Instant::now();
    let violations = check(&history);
    let (seconds, status) =
        (began.elapsed().as_secs_f64(), std::fs::read_to_string("/proc/self/status").unwrap());
    assert!(violations.is_empty(), "{violations:?}");
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    println!("{transfers} transfers and {} reads: {seconds:.1} s, and at most {peak}", history.reads.len());

    let Fate::Certified(receipt) = &mut history.transfers[transfers as usize / 2].fate else {
        unreachable!()
    };
    receipt.outcome = Outcome::Refused(Refusal::InsufficientFunds);
    let found: Vec<_> = check(&history).iter().map(|violation| (violation.kind, violation.count)).collect();
    assert_eq!(found, [(Kind::WrongOutcome, 1)]);
    println!("the one altered receipt was found");
}

/// Adds transfers between uniform accounts, a read for every ten, and one validator's digests.
fn fill(history: &mut History, transfers: u64, accounts: u64) {
    let (mut rng, mut balances) = (SeededRng::seed_from_u64(1), vec![BALANCE; accounts as usize]);
    let (mut next, mut stretch, epoch) = (vec![0; CLIENTS as usize], Log::default(), Epoch(1));
    history.transfers.reserve(transfers as usize);
    for position in (1..=transfers).map(Position) {
        let [from, to] = [(); 2].map(|()| AccountId(rng.random_range(0..accounts)));
        let (client, amount) = (ClientId((from.0 % u64::from(CLIENTS)) as u32), rng.random_range(1..1000));
        let sequence = Sequence(next[client.0 as usize]);
        next[client.0 as usize] += 1;
        balances[from.0 as usize] -= amount;
        balances[to.0 as usize] += amount;

        let transfer = Transfer { from, to, amount, reference: Reference::ZERO };
        let operation = Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] };
        let body = Request::body_of(RequestId { sender: Sender::Client(client), sequence }, &operation, None);
        let request = Request::assemble(PublicKey::ZERO, &body, Signature([0; 64])).unwrap();
        let entry = Entry {
            position,
            epoch,
            time: Time(0),
            content: Content::Request { request, outcome: Outcome::Done },
        };
        history.log.push(&entry);
        stretch.push(&entry);
        if stretch.len() == STRETCH {
            history.exports[0]
                .stretches
                .push(std::mem::take(&mut stretch).stretch(Position(position.0 + 1 - STRETCH)));
            history.log.flush().expect("DIR has room");
        }

        let due_us = 2 * position.0 as i64;
        let fate = Fate::Certified(epochal_checker::Certified {
            done_us: due_us + rng.random_range(0..100_000),
            epoch,
            position,
            outcome: Outcome::Done,
        });
        history.transfers.push(Offer {
            client,
            sequence,
            index: 0,
            from,
            to,
            amount,
            due_us,
            retries: 0,
            fate,
        });
        if position.0.is_multiple_of(10) {
            let reading =
                Reading { account: from, epoch, position, balance: Some(balances[from.0 as usize]) };
            history.reads.push(Read { client, sent_us: due_us, done_us: due_us, reading });
        }
    }
}

fn empty_history(accounts: u64, log: Log) -> History {
    let ledger_head = LedgerHead {
        epoch: Epoch(0),
        position: Position(0),
        time: Time(0),
        log_root: Hash::ZERO,
        state_root: Hash::ZERO,
        effects_hash: Hash::ZERO,
    };
    let rules =
        FirstRules { epoch: 200, trusting: 1000, unbonding: 2000, recovery: 10, rekey: 20, min_stake: 1 };
    let client_members = vec![MemberId(0); CLIENTS as usize];
    History {
        opening: vec![Accounts {
            count: accounts,
            balance: BALANCE,
            first_owner: ClientId(0),
            owners: CLIENTS,
        }],
        terms: Terms { currency: "EUR".parse().unwrap(), client_members, day_seconds: 100, rules },
        genesis: Checkpoint {
            network: NetworkId::ZERO,
            ledger_head,
            next: Vec::new(),
            next_version: 1,
            trusting_seconds: 1,
            previous: Hash::ZERO,
        },
        checkpoints: Vec::new(),
        log,
        exports: vec![Export { validator: 0, began: None, stretches: Vec::new() }],
        transfers: Vec::new(),
        resends: Vec::new(),
        reads: Vec::new(),
        audit: Vec::new(),
        faults: Vec::new(),
        unlisted_faults: false,
        zero: Time(0),
        end_us: 0,
    }
}
