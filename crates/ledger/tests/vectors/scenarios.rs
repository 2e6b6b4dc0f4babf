//! Three epochs of a real ledger, answers true and forged, and what Trust must say to each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::log_tree::{Frontier, NewNodes, RangeProof};
use epochal_protocol::*;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::hex_of;

/// Together they pass 64 bits. The last four seats are exactly two thirds, and any other makes a quorum.
const STAKES: [u64; 9] = [2, 2, 2, 2, (2 << 62) - 8, 1 << 62, 1 << 62, 1 << 62, 1 << 62];
/// Long enough for an SDK's tests to use the vectors with a real clock.
const TRUSTING_SECONDS: u64 = 200 * 365 * 86_400;

struct History {
    net: Net,
    log: Vec<Entry>,
    tree: NewNodes,
    blobs: BTreeMap<String, String>,
}

impl History {
    fn run(&mut self, requests: &[Request]) {
        let entries = self.net.block(requests).entries;
        self.append(entries);
    }

    fn append(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            self.tree.push(entry.hash());
            self.log.push(entry);
        }
    }

    fn pay(&mut self, sequences: Range<u64>) {
        let requests: Vec<_> =
            sequences.map(|n| signed(&key(client(0)), client(0), n, &pay(0, 1, 100))).collect();
        self.run(&requests);
    }

    fn close(&mut self, before: &Checkpoint) -> Checkpoint {
        self.net.wait(RULES_SECONDS[0]);
        let epoch = self.net.epoch;
        let answer =
            |id| signed(&key(node(id)), node(id), 0, &offer(epoch, voting_secret(id, epoch.0).public(), 1));
        self.run(&(0..STAKES.len() as u32).map(answer).collect::<Vec<_>>());
        let checkpoint = self.net.ledger.committed().checkpoint(before.network, before.digest()).unwrap();
        Checkpoint { trusting_seconds: TRUSTING_SECONDS, ..checkpoint }
    }

    /// Every seat gets the key that it would have offered in a roll call.
    fn recover(&mut self, before: &Checkpoint) -> Checkpoint {
        let epoch = self.net.epoch;
        let keys = (0..STAKES.len() as u32).map(|id| (MemberId(id), voting_secret(id, epoch.0).public()));
        self.net.wait(1);
        let execution = self.net.ledger.recover(epoch, self.net.now, &keys.collect()).unwrap();
        self.net.ledger.commit().unwrap();
        self.net.epoch = epoch.next();
        self.append(execution.entries);
        let link = Checkpoint::recovery_link(before.digest());
        let checkpoint = self.net.ledger.committed().checkpoint(before.network, link).unwrap();
        Checkpoint { trusting_seconds: TRUSTING_SECONDS, ..checkpoint }
    }

    fn vote_data(&self) -> VoteData {
        let block = |height| BlockRef { height: Height(height), id: BlockId([height as u8; 32]) };
        let commits = Some(Commit { block: block(4), ledger_head: self.net.ledger.tip().ledger_head });
        VoteData { epoch: self.net.epoch, view: View(3), block: block(5), last: false, commits }
    }

    /// Commits the same block and statement as [`Self::vote_data`], by naming that block itself.
    fn confirmation(&self) -> VoteData {
        let vote_data = self.vote_data();
        VoteData { block: vote_data.commits.unwrap().block, ..vote_data }
    }

    fn proved_entries(&self, leaves: Range<u64>) -> ProvedEntries {
        let entries = self.log[leaves.start as usize..leaves.end as usize].to_vec();
        let proof =
            RangeProof::build(leaves, self.log.len() as u64, |subtree| self.tree.get(subtree).ok_or(()));
        ProvedEntries { entries, proof: proof.unwrap() }
    }

    /// For the third transfer.
    fn receipt(&self, commit_proof: CommitProof) -> Receipt {
        let ProvedEntries { mut entries, proof } = self.proved_entries(2..3);
        Receipt { entry: entries.remove(0), proof, commit_proof }
    }

    fn balance(&mut self, account: u64, commit_proof: CommitProof) -> Balance {
        Balance {
            proof: self.net.ledger.prove(&[AccountId(account)]).unwrap().remove(0).unwrap(),
            commit_proof,
        }
    }

    fn keep(&mut self, name: &str, value: &impl borsh::BorshSerialize) {
        assert!(self.blobs.insert(name.into(), hex_of(value)).is_none());
    }

    /// Keeps a balance of account 1, and the leaves that a node would send with it.
    fn keep_balance(&mut self, name: &str, balance: &Balance) {
        self.keep(name, balance);
        let owner = balance.proof.owner_of(AccountId(1)).unwrap();
        for (nth, leaf) in self.net.ledger.prove_freezes(&[owner]).unwrap()[0].0.iter().enumerate() {
            self.keep(&format!("leaf {nth} with {name}"), leaf);
        }
    }

    /// Keeps a forgery, and returns the step that expects its rejection.
    fn forge<T: borsh::BorshSerialize + Clone>(
        &mut self,
        name: &str,
        honest: &T,
        spoil: impl FnOnce(&mut T),
    ) -> Value {
        let mut forgery = honest.clone();
        spoil(&mut forgery);
        self.keep(name, &forgery);
        step(name, "invalid")
    }
}

/// Signed by the first seats of the committee that `seating` seats, until they are a quorum.
fn certify<T: Certifiable>(subject: T, seating: &Checkpoint) -> T::Certificate {
    certify_by(subject, seating, 0..STAKES.len() as u16)
}

fn certify_by<T: Certifiable>(
    subject: T,
    seating: &Checkpoint,
    seats: impl IntoIterator<Item = u16>,
) -> T::Certificate {
    let committee = seating.next_committee().unwrap();
    let (message, mut aggregator) = (subject.message(&committee), SignatureAggregator::new(subject));
    let certificate = seats.into_iter().find_map(|seat| {
        let share = voting_secret(seat.into(), seating.epoch().0).share(&message);
        aggregator.add(&committee, SeatIndex(seat), &share, &mut BTreeSet::new())
    });
    certificate.unwrap().into_inner()
}

/// A vote that is signed under this checkpoint, whatever committee tallies it.
struct Under<'a>(VoteData, &'a Checkpoint);

impl Certifiable for Under<'_> {
    type Certificate = Qc;

    fn message(&self, _: &epochal_protocol::Committee) -> epochal_protocol::BlsMessage {
        self.0.message(&self.1.next_committee().unwrap())
    }

    fn certified_by(&self, quorum: QuorumSignature) -> Qc {
        self.0.certified_by(quorum)
    }
}

fn commit(qc: Qc) -> CommitProof {
    CommitProof::Commit(Arc::new(qc))
}

fn step(blob: &str, expect: impl Into<Value>) -> Value {
    json!({ "blob": blob, "expect": expect.into() })
}

fn with(mut step: Value, field: &str, value: impl Into<Value>) -> Value {
    step[field] = value.into();
    step
}

fn settled(blob: &str) -> Value {
    step(blob, json!({ "position": 3 }))
}

fn forged_commit_proofs(history: &mut History, genesis: &Checkpoint) -> Vec<Value> {
    let (vote_data, qc) = (history.vote_data(), certify(history.vote_data(), genesis));
    let signed = |vote_data, seating| certify(vote_data, seating);
    let with_quorum = |signers: &[u8], signature| Qc {
        vote_data,
        quorum: QuorumSignature { signers: signers.into(), signature },
    };
    let (signers, signature) = (&qc.quorum.signers, qc.quorum.signature);
    let other_network = Checkpoint { network: NetworkId::ZERO, ..genesis.clone() };
    // A tally stops at a quorum, so it is shown stakes by which that takes just the last four seats.
    let mut reweighed = genesis.clone();
    reweighed.next[4].stake.0 -= 8;
    let mut identity = BlsSignature::ZERO;
    identity.0[0] = 0xc0;
    let confirmation = history.confirmation();
    let first_votes = signed(VoteData { commits: None, ..confirmation }, genesis);
    let forgeries = [
        ("that passes votes off as confirmations", Qc { vote_data: confirmation, ..first_votes }),
        ("confirmed by just two thirds", certify_by(Under(confirmation, genesis), &reweighed, 5..9)),
        ("signed by just two thirds", certify_by(Under(vote_data, genesis), &reweighed, 5..9)),
        ("signed by the same keys under another checkpoint", signed(vote_data, &reweighed)),
        ("signed for another network", signed(vote_data, &other_network)),
        ("signed in view 0", signed(VoteData { view: View(0), ..vote_data }, genesis)),
        ("whose ballot has another epoch", signed(VoteData { epoch: Epoch(2), ..vote_data }, genesis)),
        ("that commits nothing", signed(VoteData { commits: None, ..vote_data }, genesis)),
        ("whose ballot was changed", Qc { vote_data: VoteData { last: true, ..vote_data }, ..qc.clone() }),
        ("that names one who did not sign", with_quorum(&[0xff, 0x01], signature)),
        ("that names a signer with no seat", with_quorum(&[signers[0], signers[1] | 0x02], signature)),
        ("with a byte too many of signers", with_quorum(&[signers[0], signers[1], 0], signature)),
        ("signed with the identity", with_quorum(signers, identity)),
        ("signed with no point at all", with_quorum(signers, BlsSignature::ZERO)),
    ];
    let receipt = history.receipt(commit(qc.clone()));
    let forge = |(how, qc)| {
        history.forge(&format!("receipt {how}"), &receipt, |receipt| receipt.commit_proof = commit(qc))
    };
    forgeries.map(forge).into()
}

fn forged_proofs(history: &mut History, commit_proof: &CommitProof) -> Vec<Value> {
    let (receipt, balance) =
        (history.receipt(commit_proof.clone()), history.balance(1, commit_proof.clone()));
    let page = LogPage { proved: history.proved_entries(1..6), commit_proof: commit_proof.clone() };
    let refused = |receipt: &mut Receipt| {
        let request = receipt.entry.request().unwrap().0.clone();
        receipt.entry.content =
            Content::Request { request, outcome: Outcome::Refused(Refusal::InsufficientFunds) };
    };
    history.keep("receipt with a byte left over", &(&receipt, 0u8));
    history.keep("receipt cut short", &(&receipt.entry, &receipt.proof));
    vec![
        step("receipt with a byte left over", "malformed"),
        step("receipt cut short", "malformed"),
        history.forge("receipt with another outcome", &receipt, refused),
        history.forge("receipt at another position", &receipt, |r| r.entry.position = Position(2)),
        history.forge("receipt at position 0", &receipt, |r| r.entry.position = Position(0)),
        history.forge("receipt beyond the log", &receipt, |r| r.entry.position = Position(u64::MAX)),
        history.forge("receipt with a hash too many", &receipt, |r| r.proof.after.push(Hash::ZERO)),
        history.forge("receipt with a hash too few", &receipt, |r| r.proof.before.clear()),
        history.forge("page with a gap", &page, |p| drop(p.proved.entries.remove(2))),
        history.forge("page out of order", &page, |p| p.proved.entries.swap(1, 2)),
        history.forge("page that is empty", &page, |p| p.proved.entries.clear()),
        with(history.forge("balance that was raised", &balance, |b| b.proof.leaf[33] += 1), "account", 1),
        with(
            history.forge("balance with a short path", &balance, |b| b.proof.path.truncate(36)),
            "account",
            1,
        ),
        with(step("balance in epoch 1", "invalid"), "account", 17),
        with(step("balance in epoch 1", "invalid"), "account", (1u64 << 41) + 1),
    ]
}

fn forged_checkpoints(history: &mut History, genesis: &Checkpoint, first: &Checkpoint) -> Vec<Value> {
    let honest = certify(first.clone(), genesis);
    type Spoil = fn(&mut Checkpoint);
    let signed_all_the_same: [(&str, Spoil); 6] = [
        ("of another network", |c| c.network = NetworkId::ZERO),
        ("with no seats", |c| c.next.clear()),
        ("with seats out of order", |c| c.next.swap(0, 1)),
        ("with a seat of no stake", |c| c.next[0].stake = Stake(0)),
        ("with one node key twice", |c| c.next[0].node_key = c.next[1].node_key),
        ("with a key that is no point", |c| c.next[0].voting_key.bls = BlsKey::ZERO),
    ];
    let mut steps = Vec::from(signed_all_the_same.map(|(how, spoil)| {
        history.forge(&format!("checkpoint {how}"), &honest, |certified| {
            certified.checkpoint.next.truncate(2);
            spoil(&mut certified.checkpoint);
            *certified = certify(certified.checkpoint.clone(), genesis);
        })
    }));
    steps.push(
        history.forge("checkpoint with a stake changed", &honest, |c| c.checkpoint.next[0].stake = Stake(3)),
    );
    steps.push(
        history.forge("checkpoint signed by those it seats", &honest, |c| *c = certify(first.clone(), first)),
    );
    steps
}

/// The blobs by name, and the scenarios that refer to them.
pub fn all() -> (BTreeMap<String, String>, Value) {
    let (log, tree, blobs) = (Vec::new(), NewNodes::new(Frontier::default()), BTreeMap::new());
    let h = &mut History { net: Net::new(&STAKES), log, tree, blobs };
    let genesis =
        Checkpoint { trusting_seconds: TRUSTING_SECONDS, ..genesis(&STAKES).in_memory().unwrap().0 };
    h.keep(
        "checkpoint 0",
        &CertifiedCheckpoint { checkpoint: genesis.clone(), quorum: QuorumSignature::NONE },
    );

    let answer = |h: &mut History, when: &str, commit_proof: CommitProof| {
        let (receipt, balance) = (h.receipt(commit_proof.clone()), h.balance(1, commit_proof.clone()));
        h.keep(&format!("receipt {when}"), &receipt);
        h.keep_balance(&format!("balance {when}"), &balance);
        h.keep(&format!("page {when}"), &LogPage { proved: h.proved_entries(1..6), commit_proof });
    };
    h.pay(0..11);
    let commit_proof = commit(certify(h.vote_data(), &genesis));
    answer(h, "in epoch 1", commit_proof.clone());
    h.keep(
        "receipt signed by the least quorum",
        &h.receipt(commit(certify_by(h.vote_data(), &genesis, [0, 5, 6, 7, 8]))),
    );
    answer(h, "under a confirmation", commit(certify(h.confirmation(), &genesis)));
    let mut beyond = h.vote_data();
    beyond.commits.as_mut().unwrap().ledger_head.position = Position(1_000);
    let beyond = h.balance(1, commit(certify(beyond, &genesis)));
    h.keep_balance("balance from beyond the end of epoch 1", &beyond);
    let supply = h.balance(state_tree::supply_account(0).0, commit_proof.clone());
    h.keep("currency 0", &supply);
    let dollars = json!({ "currency": h.net.ledger.currencies()[0] });
    let nobodys = h.balance(1 << 30, commit_proof.clone());
    h.keep("balance of no account", &nobodys);
    let (commit_proofs, proofs) = (forged_commit_proofs(h, &genesis), forged_proofs(h, &commit_proof));

    let first = h.close(&genesis);
    h.keep("checkpoint 1", &certify(first.clone(), &genesis));
    h.keep("receipt under checkpoint 1", &h.receipt(CommitProof::Checkpoint(Arc::new(first.ledger_head))));
    h.keep(
        "receipt that commits the close",
        &h.receipt(commit(certify(VoteData { epoch: Epoch(1), ..h.vote_data() }, &genesis))),
    );
    let restated = LedgerHead { time: Time(0), ..first.ledger_head };
    h.keep("receipt under a false checkpoint 1", &h.receipt(CommitProof::Checkpoint(Arc::new(restated))));
    let checkpoints = forged_checkpoints(h, &genesis, &first);

    h.pay(11..14);
    answer(h, "in epoch 2", commit(certify(h.vote_data(), &first)));
    h.keep("receipt in epoch 2 by the keys of epoch 1", &h.receipt(commit(certify(h.vote_data(), &genesis))));
    let second = h.close(&first);
    h.keep("checkpoint 2", &certify(second.clone(), &first));

    let rival = Checkpoint { next_version: 2, ..first.clone() };
    let rivals_heir = Checkpoint { previous: rival.digest(), ..second.clone() };
    h.keep("checkpoint 1 of a rival", &certify(rival.clone(), &genesis));
    h.keep("checkpoint 2 of a rival", &certify(rivals_heir, &rival));

    let recovery = h.recover(&second);
    h.keep("checkpoint 2 with no signatures", &second.certified_by(QuorumSignature::NONE));
    h.keep("checkpoint 3", &recovery.certified_by(QuorumSignature::NONE));
    h.keep("checkpoint 3 signed by the lost committee", &certify(recovery.clone(), &second));
    h.pay(14..15);
    h.keep("receipt after the recovery", &h.receipt(commit(certify(h.vote_data(), &recovery))));

    h.pay(15..140);
    let far = signed(&key(client(1)), client(1), 100, &Operation::Void);
    let near = signed(&key(client(0)), client(0), 143, &Operation::Void);
    h.run(&[far, near]);
    let commit_proof = commit(certify(h.vote_data(), &recovery));
    let (windows, lists) = (windows(h, &commit_proof), lists(h, &commit_proof));

    let balance = |blob, balance: u64| {
        with(
            step(
                blob,
                json!({ "account": Account { postings: (balance - BALANCE) / 100, ..Account::new(balance, ClientId(1), currency("EUR")) } }),
            ),
            "account",
            1,
        )
    };
    let page = |blob| step(blob, json!({ "positions": [2, 3, 4, 5, 6] }));
    let expiry = genesis.ledger_head.time.0 + TRUSTING_SECONDS * SECOND;
    let from = |pinned: &Checkpoint, steps: &[Value]| json!({ "pinned": format!("checkpoint {}", pinned.epoch()), "digest": pinned.digest(), "steps": steps });
    let scenarios = json!({
        "true answers": from(&genesis, &[
            settled("receipt in epoch 1"),
            settled("receipt signed by the least quorum"),
            page("page in epoch 1"),
            balance("balance in epoch 1", BALANCE + 1_100),
            settled("receipt under a confirmation"),
            page("page under a confirmation"),
            balance("balance under a confirmation", BALANCE + 1_100),
            with(step("balance of no account", json!({ "account": null })), "account", 1u64 << 30),
            with(step("currency 0", dollars), "account", state_tree::supply_account(0).0),
            with(step("currency 0", json!({ "currency": null })), "account", state_tree::supply_account(2).0),
        ]),
        "windows": from(&recovery, &windows),
        "lists": from(&recovery, &lists),
        "forged seals": from(&genesis, &commit_proofs),
        "forged proofs": from(&genesis, &proofs),
        "forged checkpoints": from(&genesis, &[checkpoints, vec![step("checkpoint 1", "moved")]].concat()),
        "trust only moves forward": from(&genesis, &[
            step("checkpoint 0", "known"),
            step("receipt in epoch 2", "behind"),
            step("receipt under checkpoint 1", "behind"),
            step("checkpoint 2", "behind"),
            step("checkpoint 1", "moved"),
            step("checkpoint 1", "known"),
            step("receipt in epoch 1", "retired"),
            step("receipt under a confirmation", "retired"),
            settled("receipt under checkpoint 1"),
            settled("receipt that commits the close"),
            step("receipt under a false checkpoint 1", "invalid"),
            step("receipt in epoch 2 by the keys of epoch 1", "invalid"),
            settled("receipt in epoch 2"),
            page("page in epoch 2"),
            balance("balance in epoch 2", BALANCE + 1_400),
            step("checkpoint 2", "moved"),
            step("receipt under checkpoint 1", "retired"),
            step("receipt in epoch 2", "retired"),
        ]),
        "a fork stops trust": from(&genesis, &[
            step("checkpoint 1", "moved"),
            step("checkpoint 2 of a rival", "diverges"),
            settled("receipt in epoch 2"),
            step("checkpoint 1 of a rival", "conflict"),
            step("receipt in epoch 2", "conflict"),
            step("checkpoint 2", "conflict"),
        ]),
        "a pinned checkpoint overrules a fork": from(&first, &[
            step("checkpoint 0", "known"),
            step("checkpoint 1 of a rival", "overruled"),
            step("checkpoint 2 of a rival", "overruled"),
            step("checkpoint 2", "moved"),
        ]),
        "no signatures lead across a recovery": from(&first, &[
            step("checkpoint 2 with no signatures", "invalid"),
            step("checkpoint 2", "moved"),
            step("checkpoint 3", "invalid"),
            step("checkpoint 3 signed by the lost committee", "invalid"),
            step("receipt after the recovery", "behind"),
        ]),
        "a recovery checkpoint is trusted by its digest": from(&recovery, &[
            settled("receipt after the recovery"),
            step("receipt in epoch 2", "retired"),
        ]),
        "a checkpoint that has been held for a trusting period overrules a fork": from(&genesis, &[
            step("checkpoint 1", "moved"),
            with(step("checkpoint 2", "moved"), "now", expiry),
            with(step("checkpoint 1 of a rival", "overruled"), "now", expiry + 1),
            with(step("checkpoint 2 of a rival", "overruled"), "now", expiry + 1),
            with(step("checkpoint 2", "known"), "now", expiry + 1),
        ]),
        "a checkpoint is no older than when it was heard": from(&genesis, &[
            with(step("checkpoint 1", "moved"), "now", expiry),
            with(step("checkpoint 2", "moved"), "now", expiry),
            with(step("checkpoint 1 of a rival", "conflict"), "now", expiry + 1),
        ]),
        "a checkpoint that is dated ahead expires a period after it was heard": from(&genesis, &[
            step("checkpoint 1", "moved"),
            with(step("checkpoint 2", "expired"), "now", expiry + 1),
        ]),
        "trust expires": from(&genesis, &[
            with(settled("receipt in epoch 1"), "now", expiry),
            with(step("receipt in epoch 1", "expired"), "now", expiry + 1),
            with(step("checkpoint 1", "expired"), "now", expiry + 1),
        ]),
    });
    (std::mem::take(&mut h.blobs), scenarios)
}

fn windows(h: &mut History, commit_proof: &CommitProof) -> Vec<Value> {
    let mut steps = Vec::new();
    let others =
        ["client:9999", "operator:8", "recovery:8", "governor:1"].map(|sender| sender.parse().unwrap());
    for sender in [client(0), client(1)].into_iter().chain(others) {
        let name = format!("window of {sender}");
        let proof = h.net.ledger.prove_slot(Slot::Window(sender), commit_proof.clone()).unwrap();
        h.keep(&name, &proof);
        let used = json!({ "sequences": h.net.ledger.sequences(sender).unwrap() });
        steps.push(with(step(&name, used), "sender", sender.to_string()));
    }
    let honest = h.net.ledger.prove_slot(Slot::Window(client(0)), commit_proof.clone()).unwrap();
    let forgeries = [
        h.forge("window with false floors", &honest, |proof| {
            proof.leaf.as_mut().unwrap().leaf.chunks_mut(32).for_each(|record| record[2] ^= 1);
        }),
        h.forge("window that is withheld", &honest, |proof| proof.leaf = None),
        h.forge("window under a header with no clients", &honest, |proof| {
            (proof.header.leaf[0], proof.leaf) = (0, None);
        }),
        step("window of operator:8", "invalid"),
    ];
    steps.extend(forgeries.map(|step| with(step, "sender", "client:0")));
    steps
}

/// Every transfer is from account 0 to account 1, which is client 1's.
fn lists(h: &mut History, commit_proof: &CommitProof) -> Vec<Value> {
    let paid = h.log.iter().filter(|entry| !entry.movements().is_empty());
    let feed = Vec::from_iter(paid.map(|entry| Item { key: entry.position.0, accounts: vec![AccountId(1)] }));
    let ledger = &mut h.net.ledger;
    let owned = (0..ledger.accounts()).map(AccountId);
    let owned = owned.filter(|id| ledger.account(*id).unwrap().unwrap().owner == ClientId(1));
    let owned = Vec::from_iter(owned.map(Item::account));
    let mut page = |id, items: &[Item], range: Range<usize>| {
        let (mut list, mut links) = (List::default(), BTreeMap::new());
        items
            .iter()
            .for_each(|item| list.push(item, |level, nth, link| _ = links.insert((level, nth), link)));
        let previous = range.start.checked_sub(1);
        let proof = ListProof {
            slot: ledger.prove_slot(Slot::List(id), commit_proof.clone()).unwrap(),
            previous: previous
                .map(|nth| Previous { before: links[&(0, nth as u64)].before, item: items[nth].clone() }),
            path: list
                .path(range.end as u64, |level, nth| links.get(&(level, nth)).copied().ok_or(()))
                .unwrap(),
        };
        (items[range].to_vec(), proof)
    };
    let (id, len, last) = (ListId::Feed(ClientId(1)), feed.len(), feed[feed.len() - 1].key);
    let middle = page(id, &feed, 2..5);
    let pages = [
        ("feed from its start", 1, 0, page(id, &feed, 0..2)),
        ("feed in its middle", 1, 3, middle.clone()),
        ("feed to its end", 1, last, page(id, &feed, len - 1..len)),
        ("feed with nothing new", 1, last + 1, page(id, &feed, len..len)),
        ("feed of no client", 9999, 1, page(ListId::Feed(ClientId(9999)), &[], 0..0)),
        ("accounts of a client", 1, 0, page(ListId::Accounts(ClientId(1)), &owned, 0..owned.len())),
    ];
    let asked = |step, client: u32, from: u64| with(with(step, "client", client), "from", from);
    let mut steps = Vec::new();
    for (name, client, from, page) in &pages {
        h.keep(name, page);
        let keys = Vec::from_iter(page.0.iter().map(|item| item.key));
        steps.push(asked(step(name, json!({ "keys": keys })), *client, *from));
    }
    let forgeries = [
        h.forge("feed without its first item", &middle, |(items, _)| _ = items.remove(0)),
        h.forge("feed without a later item", &middle, |(items, _)| _ = items.remove(1)),
        h.forge("feed without an account", &middle, |(items, _)| items[0].accounts.clear()),
        h.forge("feed that claims to begin the list", &middle, |(_, proof)| proof.previous = None),
        h.forge("feed that is empty though there is more", &middle, |(items, proof)| {
            proof.path.splice(..0, items.drain(..).map(|item| Sibling::Right(item.digest())));
        }),
        h.forge("feed whose path is cut", &middle, |(_, proof)| _ = proof.path.pop()),
    ];
    steps.extend(forgeries.map(|step| asked(step, 1, 3)));
    // True pages that answer another question.
    steps.extend(
        [(1, 2), (1, 4), (0, 3)]
            .map(|(client, from)| asked(step("feed in its middle", "invalid"), client, from)),
    );
    let hidden = h.forge("accounts without the first", &pages[5].3, |(items, _)| _ = items.remove(0));
    steps.push(asked(hidden, 1, 0));
    steps
}
