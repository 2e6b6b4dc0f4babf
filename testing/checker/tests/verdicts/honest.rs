//! A small history in which every promise is kept: four validators, two epochs and five transfers.

use std::collections::BTreeSet;

use epochal_checker::*;
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::*;

const NETWORK: NetworkId = NetworkId([1; 32]);
pub const SECOND: i64 = 1_000_000;

fn voting_secret(member: u8) -> VotingSecret {
    VotingSecret::from_seed(&[member; 64])
}

pub fn seat(member: u8) -> Seat {
    let (voting_key, node_key) = (voting_secret(member).public(), PublicKey([member; 32]));
    Seat { member: MemberId(member.into()), stake: Stake(10), voting_key, node_key, address: "bank:1".into() }
}

fn checkpoint(epoch: u64, entries: &[Entry], next: Vec<Seat>, previous: Hash) -> Checkpoint {
    let mut tree = Frontier::default();
    entries.iter().for_each(|entry| tree.push(entry.hash(), |_, _| ()));
    let ledger_head = LedgerHead {
        epoch: Epoch(epoch),
        position: Position(tree.leaves()),
        time: Time(0),
        log_root: tree.root(),
        state_root: Hash::ZERO,
        effects_hash: Hash::ZERO,
    };
    Checkpoint { network: NETWORK, ledger_head, next, next_version: 1, trusting_seconds: 1, previous }
}

/// Has a checkpoint signed by the committee that `before` seats.
pub fn certify(checkpoint: Checkpoint, before: &Checkpoint) -> CertifiedCheckpoint {
    let committee = before.next_committee().unwrap();
    let (message, mut aggregator) = (checkpoint.message(&committee), SignatureAggregator::new(checkpoint));
    let certified = committee.indices().find_map(|seat| {
        let share = voting_secret(committee[seat].member.0 as u8).share(&message);
        aggregator.add(&committee, seat, &share, &mut BTreeSet::new())
    });
    certified.unwrap().into_inner()
}

/// Client `c` owns account `c`, and both open with 100.
fn transfer(client: u32, sequence: u64, amount: u64, outcome: Outcome) -> Content {
    bundle(client, sequence, &[amount], outcome)
}

pub fn bundle(client: u32, sequence: u64, amounts: &[u64], outcome: Outcome) -> Content {
    let (from, to) = (AccountId(client.into()), AccountId((1 - client).into()));
    let transfers =
        amounts.iter().map(|&amount| Transfer { from, to, amount, reference: Reference::ZERO }).collect();
    let id = RequestId { sender: Sender::Client(ClientId(client)), sequence: Sequence(sequence) };
    let operation = Operation::Transfers { all_or_nothing: false, transfers };
    let request = Request::sign(NETWORK, &SecretKey::from_seed(&[0; 32]), id, &operation).unwrap();
    Content::Request { request, outcome }
}

pub fn contents() -> Vec<Content> {
    vec![
        transfer(0, 0, 60, Outcome::Done),
        transfer(0, 1, 60, Outcome::Refused(Refusal::InsufficientFunds)),
        Content::RollCall,
        Content::Close { next: (0..4).map(seat).collect(), next_version: 1 },
        transfer(1, 0, 5, Outcome::Done),
        transfer(1, 1, 5, Outcome::Done),
        transfer(0, 2, 0, Outcome::Done),
    ]
}

/// The history of validators and clients that all agree on a log with these contents. The entry at
/// position `p` is due, and saved, `p` seconds in.
pub fn history(contents: Vec<Content>) -> History {
    let genesis = checkpoint(0, &[], (0..4).map(seat).collect(), Hash::ZERO);
    let (mut entries, mut checkpoints, mut log) = (Vec::new(), Vec::new(), Log::default());
    for (content, position) in contents.into_iter().zip((1..).map(Position)) {
        let entry = Entry { position, epoch: Epoch(1 + checkpoints.len() as u64), time: Time(0), content };
        log.push(&entry);
        entries.push(entry.clone());
        if let Content::Close { next, .. } = entry.content {
            checkpoints.push(certify(checkpoint(1, &entries, next, genesis.digest()), &genesis));
        }
    }
    let export = |validator| Export { validator, began: None, stretches: vec![log.stretch(Position(1))] };
    let reading = |account, epoch, position, balance| Reading {
        account: AccountId(account),
        epoch: Epoch(epoch),
        position: Position(position),
        balance: Some(balance),
    };
    let read =
        Read { client: ClientId(0), sent_us: 3 * SECOND, done_us: 3 * SECOND, reading: reading(0, 1, 2, 40) };
    History {
        opening: vec![Accounts { count: 2, balance: 100, first_owner: ClientId(0), owners: 2 }],
        terms: terms(),
        exports: (0..4).map(export).collect(),
        transfers: entries.iter().flat_map(offers).collect(),
        resends: Vec::new(),
        reads: vec![read],
        audit: vec![reading(0, 2, 6, 50), reading(1, 2, 6, 150)],
        faults: Vec::new(),
        unlisted_faults: false,
        zero: Time(0),
        end_us: 60 * SECOND,
        genesis,
        checkpoints,
        log,
    }
}

/// Client `c` belongs to member `c`.
pub fn terms() -> Terms {
    Terms {
        currency: "EUR".parse().unwrap(),
        client_members: vec![MemberId(0), MemberId(1)],
        day_seconds: 100,
        rules: FirstRules {
            epoch: 200,
            trusting: 1_000,
            unbonding: 2_000,
            recovery: 10,
            rekey: 20,
            min_stake: 1,
        },
    }
}

fn offers(entry: &Entry) -> Vec<Offer> {
    let Some((request, outcome)) = entry.request() else { return Vec::new() };
    let (Sender::Client(client), Operation::Transfers { transfers, .. }) =
        (request.id().sender, request.operation())
    else {
        return Vec::new();
    };
    let mut outcomes = vec![outcome.clone(); transfers.len()];
    if let Outcome::PartlyRefused(refused) = outcome {
        outcomes.fill(Outcome::Done);
        refused.iter().for_each(|&(index, why)| outcomes[index as usize] = Outcome::Refused(why));
    }
    let (sequence, due_us) = (request.id().sequence, entry.position.0 as i64 * SECOND);
    let offer = |((Transfer { from, to, amount, .. }, outcome), index)| {
        let receipt = Certified { done_us: due_us, epoch: entry.epoch, position: entry.position, outcome };
        Offer {
            client,
            sequence,
            index,
            from,
            to,
            amount,
            due_us,
            retries: 0,
            fate: Fate::Certified(receipt),
        }
    };
    transfers.into_iter().zip(outcomes).zip(0..).map(offer).collect()
}
