//! Blocks that are too large to record, and large enough to be shared among threads. The recorder shares this file.

use std::sync::Arc;

use epochal_ledger::*;
use epochal_protocol::*;

use crate::recording::Roots;

const CLIENTS: u64 = 700;
const ACCOUNTS: u64 = 300_000;

/// Runs the blocks on a ledger with the founders of `base`, and returns the roots after each.
pub fn run(base: &Genesis, cache_bytes: usize) -> Vec<Roots> {
    let client = base.clients[0];
    let accounts = AccountRun { count: ACCOUNTS, balance: 900, owners: CLIENTS as u32, ..base.accounts[0] };
    let genesis =
        Genesis { clients: vec![client; CLIENTS as usize], accounts: vec![accounts], ..base.clone() };
    let pages = Arc::new(MemoryPages::new());
    let founded = genesis.build::<BadGenesis>(std::iter::empty(), |index, page, _| {
        pages.insert(index, page);
        Ok(())
    });
    let tip = Tip { ledger_head: founded.unwrap().ledger_head, frontier: Default::default() };
    let mut ledger = Ledger::open(pages.clone(), pages.hashes(), tip, cache_bytes).unwrap();

    let mut traffic = Traffic { draws: 0, key: client.key, sequences: vec![0; CLIENTS as usize] };
    let mut roots = Vec::new();
    let shapes = [(9_000, 1), (5_000, 1), (600, 1), (2_000, 8), (40, 1_000), (1, 1), (1_500, 2), (30, 1_000)];
    for (nth, (requests, most_transfers)) in (1..).zip(shapes) {
        let sequences = traffic.sequences.clone();
        let block = Vec::from_iter((0..requests).map(|_| traffic.request(most_transfers)));
        roots.push(Roots::of(ledger.execute(Epoch(1), Time(base.time.0 + nth), &block).unwrap().ledger_head));
        if nth % 3 == 2 {
            ledger.roll_back();
            traffic.sequences = sequences;
        } else {
            ledger.commit().unwrap();
        }
        if nth % 4 == 0 {
            ledger.state().flush_all(|flush| pages.write(flush));
        }
    }
    roots
}

struct Traffic {
    draws: u64,
    key: PublicKey,
    /// The next of each client.
    sequences: Vec<u64>,
}

impl Traffic {
    /// It draws by hashing, so that no new version of a library changes the traffic.
    fn below(&mut self, end: u64) -> u64 {
        self.draws += 1;
        u64::from_le_bytes(Domain::NETWORK.digest(&self.draws).0.as_chunks().0[0]) % end
    }

    /// Low numbers are far more likely.
    fn skewed(&mut self, end: u64) -> u64 {
        let halvings = self.below(2) * self.below(u64::from(end.ilog2()));
        self.below(end >> halvings)
    }

    fn request(&mut self, most_transfers: u64) -> Request {
        let client = self.skewed(CLIENTS);
        let transfers = Vec::from_iter((0..=self.below(most_transfers)).map(|_| Transfer {
            from: AccountId(client + CLIENTS * self.skewed(ACCOUNTS / CLIENTS)),
            to: AccountId(self.skewed(ACCOUNTS + 100)),
            amount: self.skewed(1_000),
            reference: Reference::ZERO,
        }));
        let operation = Operation::Transfers { all_or_nothing: self.below(3) == 0, transfers };
        let sequence = Sequence(self.sequences[client as usize]);
        self.sequences[client as usize] += 1;
        let id = RequestId { sender: Sender::Client(ClientId(client as u32)), sequence };
        let deadline = [Some(Time(0)), Some(Time(u64::MAX))].get(self.below(20) as usize).copied().flatten();
        Request::assemble(self.key, &Request::body_of(id, &operation, deadline), Signature::ZERO).unwrap()
    }
}
