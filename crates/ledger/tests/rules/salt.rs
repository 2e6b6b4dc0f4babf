//! No hash that a credential with the role `pay` is shown confirms a guess of another client's affairs.
//!
//! The guesser here is as good as any can be. It knows genesis and every request but for one signature, and runs a ledger of its own.

use std::collections::BTreeSet;

use epochal_ledger::*;
use epochal_protocol::*;

use crate::fixture::*;

/// The clients fill three segments of their table.
const CLIENTS: u32 = 56;

/// Every hash and record that some client's credential can be shown under the present head, in a fixed order.
fn shown(net: &mut Net) -> Vec<Hash> {
    let head = net.ledger.tip().ledger_head;
    let window = |id| net.ledger.address_of(Slot::Window(client(id))).unwrap();
    let mut addresses = Vec::from_iter((0..CLIENTS).map(window));
    addresses.extend([0, DIRECTORY_RECORD].into_iter().chain((128..384).step_by(16)));
    let mut hashes = vec![head.state_root, head.effects_hash, head.log_root, net.log.last().unwrap().hash()];
    for proof in net.ledger.state().prove(&addresses).unwrap() {
        hashes.extend(proof.records_from(0).iter().copied().map(Hash).chain(proof.path.iter().copied()));
    }
    hashes
}

/// What is shown after each block of a history. `secret` goes into every amount, and picks among a client's accounts.
/// `signature` is that of one earlier request, which does nothing.
fn history(mut net: Net, secret: u64, signature: u8) -> Vec<Hash> {
    let void = signed(&key(client(3)), client(3), 0, &Operation::Void);
    let body = Request::body_of(void.id(), &Operation::Void, None);
    net.submit(Request::assemble(void.key(), &body, Signature([signature; 64])).unwrap()).unwrap();

    // Holds and notes come to lie between segments of clients, at an odd multiple of eight records.
    let register = |net: &mut Net, ids: std::ops::Range<u32>| {
        ids.for_each(|id| {
            _ = net.send(operator(0), Operation::RegisterClient { key: key(client(id)).public() })
        })
    };
    net.send(client(2), Operation::Hold { transfer: transfer(2, 3, 1), counter: None, seconds: 9_000 });
    register(&mut net, 4..10);
    let is_version_1 = net.try_send(client(0), allow(0, 4, 900, 900)).is_err();
    register(&mut net, 10..CLIENTS);
    // The feed of a segment's first client comes just after the windows.
    for id in [8, 8, 24, 24] {
        net.send(client(id), Operation::OpenAccount { currency: currency("EUR") });
    }

    let payment = transfer(0, 1 + 4 * secret, secret);
    let counter = Some(CounterTransfer { from: AccountId(1), to: AccountId(4), amount: secret });
    let steps = [
        (0, Operation::Transfers { all_or_nothing: false, transfers: vec![payment] }),
        (4, Operation::Transfers { all_or_nothing: false, transfers: vec![payment] }),
        (0, pay(0, FULL + 1 + secret % 2, 1)),
        (0, pay(0, FULL + 3 + secret % 2, 1)),
        // The guesser pays its rival, so as to find the rival's new balance in the effects of a block that is all its own.
        (2, pay(2, 0, 1)),
        (0, allow(4, 5, secret, secret)),
        (0, Operation::Queue { transfer: payment, seconds: 60, others: Vec::new() }),
        (0, Operation::Hold { transfer: payment, counter: None, seconds: 1 }),
        (4, Operation::Hold { transfer: payment, counter, seconds: 2 }),
    ];
    let mut hashes = Vec::new();
    let mut block = |net: &mut Net, requests: &[Request]| {
        let execution = net.block(requests);
        let done = execution.entries.iter().filter_map(Entry::request).filter(|(_, it)| it.is_done());
        assert!(is_version_1 || done.count() == requests.len(), "{execution:?}");
        // The guesser has seen the running hash before this block, so the block's own effects must be beyond it.
        hashes.push(execution.effects.extend_hash(Position(0), &Hash::ZERO));
        hashes.extend(shown(net));
    };
    for (sequence, (id, operation)) in (10..).zip(steps) {
        block(&mut net, &[signed(&key(client(id)), client(id), sequence, &operation)]);
    }
    for _ in 0..2 {
        net.wait(1);
        block(&mut net, &[]);
    }
    assert!(net.log.last().unwrap().content.expired().is_some());
    // A request's entry has that request's own signature.
    let signed = BTreeSet::from_iter(net.log.iter().filter(|it| it.request().is_some()).map(Entry::hash));
    hashes.retain(|hash| !signed.contains(hash));
    hashes
}

/// How many of the hashes agree with a right guess, and not with a wrong one.
fn confirmations(net: impl Fn() -> Net) -> usize {
    let (truth, right, wrong) = (history(net(), 7, 1), history(net(), 7, 2), history(net(), 8, 2));
    (0..truth.len()).filter(|&nth| truth[nth] == right[nth] && truth[nth] != wrong[nth]).count()
}

fn upgraded(version: u32) -> Net {
    let mut net = Net::new(&[10; 4]);
    net.upgrade_to(version);
    net
}

#[test]
fn a_guesser_who_lacks_one_signature_can_confirm_nothing_from_protocol_version_2_on() {
    assert!(confirmations(|| Net::new(&[10; 4])) > 0, "the guesser must succeed where there is no salt");
    for version in 2..=VERSION {
        let founded = || Net::founded(&Genesis { version, ..genesis(&[10; 4]) });
        assert_eq!([confirmations(founded), confirmations(|| upgraded(version))], [0, 0]);
    }
}

#[test]
fn the_opening_balances_cannot_be_confirmed_without_the_genesis_file() {
    // With 86 more, the accounts fill their page, and the salt begins the next.
    for more in [0, 85, 86] {
        let hash_of_accounts = |founders: usize| {
            let mut genesis = Genesis { version: VERSION, ..genesis(&[10; 4]) };
            genesis.founders = crate::fixture::genesis(&vec![10; founders]).founders;
            genesis.accounts[0].count += more;
            let mut ledger = genesis.in_memory().unwrap().1;
            assert_eq!(ledger.accounts(), FULL + 1 + more);
            ledger.state().prove(&[0]).unwrap()[0].path[state_tree::DEPTH - 1]
        };
        assert_ne!(hash_of_accounts(4), hash_of_accounts(5));
    }
}

#[test]
fn the_salt_is_proved_to_be_no_account_and_makes_way_for_the_next() {
    let mut net = Net::newest();
    for id in (FULL + 1..FULL + 100).map(AccountId) {
        let (proof, root) =
            (net.ledger.prove(&[id]).unwrap().remove(0).unwrap(), net.ledger.tip().ledger_head.state_root);
        assert_ne!(proof.records_from(id.0)[0], [0; 32]);
        assert_eq!(proof.account(id, &root), Ok(None));
        assert_eq!(
            net.send(client(1), Operation::OpenAccount { currency: currency("EUR") }),
            Outcome::Created(id.0)
        );
        assert_eq!(net.account(id.0), Account::new(0, ClientId(1), currency("EUR")));
    }
}

#[test]
fn the_salts_are_the_same_wherever_a_replay_divides_a_block() {
    let operations = [
        Operation::OpenAccount { currency: currency("EUR") },
        pay(2, 3, 1),
        Operation::Hold { transfer: transfer(2, 3, 1), counter: None, seconds: 1 },
        Operation::Queue { transfer: transfer(2, 3, 1), seconds: 1, others: Vec::new() },
        Operation::OpenAccount { currency: currency("EUR") },
    ];
    let requests =
        Vec::from_iter((0..).zip(&operations).map(|(nth, it)| signed(&key(client(2)), client(2), nth, it)));
    let roots_with = |parts: &[&[Request]]| {
        // The block begins with the expiry of a hold from before the upgrade, whose feeds have no salt yet.
        let mut net = Net::new(&[10; 4]);
        net.send(client(0), Operation::Hold { transfer: transfer(0, 1, 1), counter: None, seconds: 110 });
        net.upgrade();
        net.wait(20);
        let executions =
            Vec::from_iter(parts.iter().map(|part| net.ledger.execute(net.epoch, net.now, part).unwrap()));
        assert!(executions[0].entries[0].content.expired().is_some());
        executions.last().map(|it| (it.ledger_head.state_root, it.ledger_head.log_root))
    };
    // A replay also lacks the requests that got no entry.
    let skipped = signed(&key("a stranger"), client(2), 0, &Operation::Void);
    let whole = roots_with(&[&[&[skipped], &requests[..]].concat()]);
    for cut in 0..requests.len() {
        assert_eq!(roots_with(&[&requests[..cut], &requests[cut..]]), whole, "cut at {cut}");
    }
}

/// Nothing but an entry that names a client's accounts changes its feed.
#[test]
fn a_service_cannot_tell_which_client_was_paid_from_which_hashes_change() {
    let changed_by_paying = |payee| {
        let mut net = Net::newest();
        let window = net.ledger.address_of(Slot::Window(client(1))).unwrap();
        let before = net.ledger.state().prove(&[window]).unwrap().remove(0).path;
        net.does(client(3), pay(3, payee, 1));
        let after = net.ledger.state().prove(&[window]).unwrap().remove(0).path;
        Vec::from_iter(before.iter().zip(after).map(|(before, after)| *before != after))
    };
    assert_eq!(changed_by_paying(0), changed_by_paying(2), "it can tell who was paid");
}

/// A service is shown the whole leaf of its window.
#[test]
fn a_service_cannot_read_another_clients_sequence() {
    let leaf_after = |requests| {
        let mut net = Net::newest();
        (0..requests).for_each(|_| net.does(client(2), Operation::Void));
        let window = net.ledger.address_of(Slot::Window(client(1))).unwrap();
        net.ledger.state().prove(&[window]).unwrap().remove(0).leaf
    };
    assert_eq!(leaf_after(1), leaf_after(2), "it sees its neighbour's sequence");
}

fn path_of(net: &mut Net, id: u32) -> Vec<Hash> {
    let window = net.ledger.address_of(Slot::Window(client(id))).unwrap();
    net.ledger.state().prove(&[window]).unwrap().remove(0).path
}

/// Clients 0 and 1 are founded, and 8 and 9 are registered. A guesser has every key, but not the genesis file.
#[test]
fn a_service_cannot_confirm_its_neighbours_sequence_from_the_hash_of_that_leaf() {
    let [truth, guess] = [4, 5].map(|founders| {
        let founders = genesis(&vec![10; founders]).founders;
        let mut net = Net::founded(&Genesis { version: VERSION, founders, ..genesis(&[10; 4]) });
        for id in 4..10 {
            net.send(operator(0), Operation::RegisterClient { key: key(client(id)).public() });
        }
        [1, 9].map(|id| path_of(&mut net, id)[0])
    });
    assert!(truth[0] != guess[0] && truth[1] != guess[1]);
}

#[test]
#[epochal_known_bug::known_bug("H142", fails_with = "it can tell who has sent")]
fn a_service_cannot_tell_which_client_has_sent_from_which_hashes_change() {
    let changed_by = |sender| {
        let mut net = Net::newest();
        let before = path_of(&mut net, 1);
        net.does(client(sender), Operation::Void);
        Vec::from_iter(before.iter().zip(path_of(&mut net, 1)).map(|(before, after)| *before != after))
    };
    assert_eq!(changed_by(0), changed_by(2), "it can tell who has sent");
}

/// A service is shown a currency's record, for its decimals.
#[test]
#[epochal_known_bug::known_bug("K224", fails_with = "it sees what another client has issued")]
fn a_service_cannot_read_a_supply() {
    let leaf_after = |amount| {
        let mut net = Net::newest();
        net.send(client(0), Operation::Issue { to: AccountId(DOLLARS), amount, reference: Reference::ZERO });
        net.ledger.state().prove(&[state_tree::FIRST_CURRENCY]).unwrap().remove(0).leaf
    };
    assert_eq!(leaf_after(1), leaf_after(2), "it sees what another client has issued");
}

#[test]
#[epochal_known_bug::known_bug("K224", fails_with = "whether another client's hold is open")]
fn a_service_cannot_tell_whether_a_hold_is_open() {
    let place = |from, to| Operation::Hold { transfer: transfer(from, to, 5), counter: None, seconds: 9 };
    let reject = Operation::Reject { hold: HoldId(0) };
    let [open, resolved] = [Operation::Void, reject.clone()].map(|secret| {
        let mut net = Net::newest();
        net.send(client(2), place(2, 3));
        net.does(client(3), secret);
        [reject.clone(), place(1, 5)].map(|probe| net.send(client(1), probe))
    });
    assert_eq!(open[0], resolved[0], "a refusal tells whether another client's hold is open");
    assert_eq!(open[1], resolved[1], "its own hold's number tells whether another client's hold is open");
}

/// The payer has queued 10 more than it opened with, and the payee pays it 10.
#[test]
#[epochal_known_bug::known_bug("K224", fails_with = "it can tell what its payer lacks")]
fn a_payee_cannot_tell_what_its_payer_lacks() {
    let [lacks_10, lacks_11] = [0, 1].map(|spent| {
        let (mut net, transfer) = (Net::newest(), transfer(2, 1, BALANCE + 10));
        net.does(client(2), pay(2, 3, spent));
        net.does(client(2), Operation::Queue { transfer, seconds: 9, others: Vec::new() });
        let payments = vec![QueuedPayment { position: net.position(), transfer }];
        net.does(client(1), pay(1, 2, 10));
        // Another client names the set, so the payee sees only whether it can spend the money.
        net.send(client(0), Operation::SettleNet { payments });
        net.send(client(1), pay(1, 5, 2 * BALANCE))
    });
    assert_eq!(lacks_10, lacks_11, "it can tell what its payer lacks");
}
