//! Random histories of every operation, held against what must be true of any history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_ledger::*;
use epochal_protocol::Operation::*;
use epochal_protocol::*;
use proptest::prelude::*;
use rand::{RngExt, SeedableRng};

use crate::currencies::{issue, redeem, set_currency};
use crate::fixture::*;

const STAKES: [u64; 5] = [10, 20, 30, 10, 15];
const MEMBERS: u32 = 8;

/// A request that is often valid, and often just not.
fn random_request(net: &mut Net, rng: &mut SeededRng) -> Request {
    let (id, epoch) = (rng.random_range(0..MEMBERS), net.epoch);
    let mut below = |end: u64| rng.random_range(0..end);
    // Newcomers tend to open the accounts after the last of genesis.
    let own = if id < 5 { u64::from(id) } else { FULL + 1 + below(4) };
    let (holds, freeze) =
        (net.ledger.holds().unwrap(), Freeze { debits: below(4) == 0, credits: below(4) == 0 });
    let (sender, operation) = match below(150) {
        0..20 => {
            let transfers = (0..=below(3))
                .map(|_| transfer(own, FULL + 4 - below(FULL + 5).min(below(FULL)), below(BALANCE / 8)))
                .collect();
            (client(id), Transfers { all_or_nothing: below(2) == 0, transfers })
        }
        20..24 => (client(id.max(5)), OpenAccount { currency: currency("EUR") }),
        24..27 => (operator(id.max(5)), RegisterClient { key: key(client(id.max(5))).public() }),
        27 => (operator(id), RevokeClient { client: ClientId(id) }),
        28..30 => (operator(id), RotateClient { client: ClientId(id), key: key(client(id)).public() }),
        30..40 => (operator(id), set_stake(below(60), own)),
        40..43 => (operator(id), Leave),
        43..46 => (operator(id), Withdraw { account: AccountId(own) }),
        46 => (operator(id), SetAddress { address: format!("host:{}", below(60_000)) }),
        47 => (operator(id), Operation::add_observer(MemberId(id), &key(below(4)))),
        48 => (operator(id), RemoveObserver { key: key(below(4)).public() }),
        49..54 => {
            (governor(id % 3), Approve(admission(net.ledger.committed().members().len().min(7) as u32)))
        }
        54..57 => (governor(id % 3), Approve(Motion::EarlyClose { call: epoch.0 })),
        57..60 => (governor(id % 3), Approve(Motion::Remove { member: MemberId(4) })),
        60..62 => {
            let motion = Motion::SetCeiling { member: MemberId(3 + below(2) as u32), ceiling: Stake(30) };
            (governor(id % 3), Approve(motion))
        }
        62..80 if id != 4 => {
            (node(id), offer(epoch, voting_secret(id, epoch.0).public(), 1 + below(2) as u32))
        }
        86 => {
            (node(id), VouchArchives { epoch, revision: net.ledger.committed().history_policy().revision() })
        }
        80..85 => {
            let revision = net.ledger.committed().history_claim(MemberId(id)).map_or(0, |claim| claim.2);
            (node(id), HoldHistory { epoch, through: net.ledger.tip().ledger_head.position, revision })
        }
        85 if below(8) == 0 => (node(0), accusation(voting_secret(id, epoch.0 - 1).public(), epoch.0)),
        87 => (node(id), RequestRekey { epoch }),
        144 => (operator(id), Operation::set_recovery_key(&key(recovery(id)))),
        145 => (recovery(id), Operation::recover_operator_key(&key(operator(id)))),
        146 => {
            let change = RuleChange { epoch_seconds: Some(100 + 100 * below(2)), ..RuleChange::default() };
            (governor(id % 3), Approve(Motion::SetRules(change)))
        }
        100..118 => {
            let (to, seconds) = (below(10), [1, 15, 300, 3_000][below(4) as usize]);
            let leg =
                CounterTransfer { from: AccountId(to), to: AccountId(below(10)), amount: below(2 * BALANCE) };
            let transfer = transfer(own, to, 1 + below(BALANCE / 20));
            (client(id), Operation::Hold { transfer, counter: (below(3) == 0).then_some(leg), seconds })
        }
        118..132 if !holds.is_empty() => {
            let hold = holds[below(holds.len() as u64) as usize];
            let payee = if below(8) == 0 { id } else { hold.transfer.to.0 as u32 % 5 };
            let accept =
                crate::holds::accept_for(hold.id, hold.transfer.to.0, hold.transfer.amount, hold.counter);
            (client(payee), if below(3) == 0 { Reject { hold: hold.id } } else { accept })
        }
        132..135 => (client(id % 2), issue(DOLLARS, below(BALANCE))),
        135..138 => (client(0), redeem(DOLLARS, below(BALANCE))),
        138 => (governor(id % 3), Approve(set_currency("USD", 2, Some(below(2) as u32)))),
        139..141 => (operator(id), FreezeAccount { account: AccountId(own), freeze }),
        141 => (governor(id % 3), Approve(Motion::FreezeMember { member: MemberId(2), freeze })),
        142 => (client(id), CloseAccount { account: AccountId(own) }),
        143 => {
            let original = PaymentId { position: Position(below(500)), index: 0 };
            (client(id), Return { transfer: transfer(own, below(10), below(100)), original })
        }
        _ => (node(id), Close { epoch }),
    };
    let floor = net.ledger.sequences(sender).unwrap().map(|sequences| sequences.floor.0);
    let sequence =
        floor.map_or(0, |floor| (floor + [1, 1, 1, 1, 1, 2, 3, 0, 100][below(9) as usize]).saturating_sub(1));
    signed(&key(sender), sender, sequence, &operation)
}

/// The same for what protocol version 2 adds.
fn random_later_request(net: &mut Net, rng: &mut SeededRng) -> Option<Request> {
    let mut below = |end: u64| rng.random_range(0..end);
    let (id, other, amount) = (below(5) as u32, below(5), [5, 900, 3 * BALANCE][below(3) as usize]);
    let (own, recent) = (u64::from(id), || net.log.iter().rev().take(40));
    let operations = || recent().filter_map(|entry| Some((entry.position, entry.request()?.0.operation())));
    let (sender, operation) = match below(16) {
        0 => (
            operator(id),
            SetEndpoints { endpoints: vec![endpoint("https://a.example", below(3_000) as usize)] },
        ),
        1 => (operator(id), SetCredential { credential: credential(other, AccessRole::Member) }),
        2 => (governor(id % 3), Approve(Motion::SetOverseer { overseer: (other > 1).then(overseer) })),
        3 => (client(id), message(own, other)),
        4 => (operator(id), require_approval(own + 5, id, 100)),
        5 => (
            client(id),
            ApprovePayment { spender: ClientId(9), transfer: transfer(own + 5, other, amount), seconds: 20 },
        ),
        6..9 => {
            (client(id), Queue { transfer: transfer(own, other, amount), seconds: 300, others: Vec::new() })
        }
        9..11 => {
            let queued = operations().filter_map(|(position, operation)| match operation {
                Queue { transfer, .. } => Some(QueuedPayment { position, transfer }),
                _ => None,
            });
            let payments = Vec::from_iter(queued.take(1 + below(2) as usize));
            (client(id), (!payments.is_empty()).then_some(SettleNet { payments })?)
        }
        11..14 => {
            let (position, paid) = recent().find_map(|entry| Some((entry.position, entry.payment(0)?)))?;
            (client(paid.to.0 as u32 % 5), net.proof_of(PaymentId { position, index: 0 }))
        }
        _ => {
            let shown: Entry = operations().find_map(|(_, operation)| match operation {
                ProvePayment { entry, .. } => codec::decode(&entry).ok(),
                _ => None,
            })?;
            let (paid, original) = (shown.payment(0)?, PaymentId { position: shown.position, index: 0 });
            (
                client(paid.to.0 as u32 % 5),
                Return { transfer: transfer(paid.to.0, paid.from.0, paid.amount / 2), original },
            )
        }
    };
    let floor = net.ledger.sequences(sender).unwrap()?.floor;
    Some(match (operation, below(3)) {
        (Message { .. }, 0) => signed(&key(sender), sender, Fenced::highest_over(floor).0, &Fence),
        (operation, above) => signed(&key(sender), sender, floor.0 + above, &operation),
    })
}

/// The same for the scheme.
fn random_scheme_request(net: &mut Net, rng: &mut SeededRng) -> Option<Request> {
    let mut below = |end: u64| rng.random_range(0..end);
    let (by, bic, is_on) =
        (governor(below(3) as u32), ["SMALDEFFXXX", "OTHRDEFFXXX"][below(2) as usize], below(2) == 0);
    let (sender, operation) = match below(16) {
        0..2 => (
            by,
            Approve(set_cutoff("1970-01-01", 0, TimeZone { offset: 50_000 + below(2) as i32, ..berlin() })),
        ),
        2..4 => (by, Approve(Motion::SetTimeLimit { seconds: is_on.then_some(100) })),
        4..6 => (
            by,
            Approve(Motion::SetLargestAmount {
                currency: currency("EUR"),
                amount: Some(400),
                holds_only: is_on,
            }),
        ),
        6..10 => (by, Approve(add_participant(1, bic))),
        10 => (by, Approve(Motion::DropParticipant { bic: bic.into() })),
        11..13 => (operator(1), list_for(bic, &[1 + 5 * below(3)])),
        13 => (client(1), sign_off(Some(bic), is_on)),
        14 => (operator(4), sign_off(None, is_on)),
        _ => (operator(2), allow(2, 2, 500, 2_000)),
    };
    let floor = net.ledger.sequences(sender).unwrap()?.floor;
    Some(signed(&key(sender), sender, floor.0, &operation))
}

/// Every other seed has the newest protocol version, and the rest have the first.
pub fn genesis_of(seed: u64) -> Genesis {
    Genesis { version: if seed.is_multiple_of(2) { VERSION } else { 1 }, ..genesis(&STAKES) }
}

pub fn random_block(net: &mut Net, rng: &mut SeededRng) -> Vec<Request> {
    net.wait([0, 0, 0, 10, 200][rng.random_range(0..5)]);
    let mut block = Vec::from_iter((0..rng.random_range(0..12)).map(|_| random_request(net, rng)));
    if net.ledger.committed().allowed_version() > 1 {
        block.extend((0..2).filter_map(|_| random_later_request(net, rng)));
        block.extend(random_scheme_request(net, rng));
    }
    block
}

/// All the money there is in each currency.
fn money(ledger: &mut Ledger) -> BTreeMap<Currency, u128> {
    let deposit = |member: &MemberStatus| {
        member.bond + member.unbonding.iter().map(|parcel| parcel.amount).sum::<u64>()
    };
    let staked: u128 = ledger.committed().members().iter().map(|member| u128::from(deposit(member))).sum();
    let mut money = BTreeMap::from([(currency("EUR"), staked + ledger.forfeited())]);
    for id in 0..ledger.accounts() {
        let account = ledger.account(AccountId(id)).unwrap().unwrap();
        *money.entry(account.currency).or_default() += u128::from(account.balance + account.held);
    }
    money
}

/// What the entries alone say of each account's balance and postings, and of which holds are open.
#[derive(Default)]
struct Statements {
    accounts: BTreeMap<AccountId, (i128, u64)>,
    open: BTreeMap<HoldId, Movement>,
    ever_held: BTreeSet<HoldId>,
    feeds: BTreeMap<ClientId, List>,
}

impl Statements {
    fn open(net: &mut Net) -> Self {
        let accounts = (0..net.ledger.accounts()).map(|id| (AccountId(id), (net.balance(id).into(), 0)));
        Self { accounts: accounts.collect(), ..Self::default() }
    }

    fn post(&mut self, movement: Movement) {
        for account in movement.accounts() {
            let (balance, postings) = self.accounts.entry(account).or_default();
            (*balance, *postings) = (*balance + movement.change(account), *postings + 1);
        }
        match (movement.kind, movement.hold) {
            (MovementKind::Hold, Some(id)) => {
                assert!(self.ever_held.insert(id), "hold {id} is named twice");
                self.open.insert(id, movement);
            }
            (MovementKind::Accept | MovementKind::Reject | MovementKind::Expire, Some(id)) => {
                assert_eq!(self.open.remove(&id), Some(Movement { kind: MovementKind::Hold, ..movement }));
            }
            _ => {}
        }
    }

    fn notify(&mut self, entry: &Entry, net: &mut Net) {
        let mut named = BTreeMap::<_, BTreeSet<_>>::new();
        for id in entry.movements().iter().flat_map(Movement::accounts) {
            named.entry(net.account(id.0).owner).or_default().insert(id);
        }
        for (owner, accounts) in named {
            let item = Item { key: entry.position.0, accounts: Vec::from_iter(accounts) };
            self.feeds.entry(owner).or_default().push(&item, |_, _, _| ());
        }
    }

    fn assert_match(&self, net: &mut Net) {
        let mut owned = BTreeMap::<_, List>::new();
        for id in (0..net.ledger.accounts()).map(AccountId) {
            owned.entry(net.account(id.0).owner).or_default().push(&Item::account(id), |_, _, _| ());
        }
        for (owner, accounts) in owned {
            let feed = self.feeds.get(&owner).copied().unwrap_or_default();
            let kept = [ListId::Accounts(owner), ListId::Feed(owner)].map(|id| net.ledger.list(id).unwrap());
            assert_eq!(kept, [accounts, feed], "the lists of client {owner}");
        }
        for id in (0..net.ledger.accounts()).map(AccountId) {
            let account = net.account(id.0);
            assert_eq!(
                (account.balance.into(), account.postings),
                self.accounts.get(&id).copied().unwrap_or_default()
            );
            let own = self.open.values().filter(|hold| hold.from == Some(id));
            assert_eq!(account.held, own.map(|hold| hold.amount).sum::<u64>());
        }
        let holds = net.ledger.holds().unwrap();
        assert!(holds.iter().map(|hold| &hold.id).collect::<BTreeSet<_>>().into_iter().eq(self.open.keys()));
        assert_eq!(
            net.ledger.committed().members().iter().map(|member| member.usage.holds).sum::<u64>(),
            holds.len() as u64
        );
        assert!(holds.iter().all(|hold| hold.expires > net.now), "a hold is overdue");
    }
}

/// A ledger that has only the pages and the tip, as a newcomer would.
pub fn copy_of(pages: &BTreeMap<PageIndex, Page>, tip: Tip) -> Ledger {
    let copy = MemoryPages::new();
    pages.iter().for_each(|(index, page)| copy.insert(*index, page));
    let hashes = copy.hashes();
    Ledger::open(Arc::new(copy), hashes, tip, 1 << 20).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn money_is_conserved_seats_are_bonded_and_no_sequence_has_two_entries(seed: u64) {
        let (mut net, rng) = (Net::founded(&genesis_of(seed)), &mut SeededRng::seed_from_u64(seed));
        let (mut supplies, mut ids) = (money(&mut net.ledger), BTreeSet::new());
        let mut statements = Statements::open(&mut net);
        for _ in 0..200 {
            let requests = random_block(&mut net, rng);
            let execution = net.block(&requests);
            for (request, _) in execution.entries.iter().filter_map(Entry::request) {
                prop_assert!(matches!(request.id().sender, Sender::Node(_)) || ids.insert(request.id()));
            }
            execution.entries.iter().for_each(|entry| statements.notify(entry, &mut net));
            for movement in execution.entries.iter().flat_map(Entry::movements) {
                let dollars = supplies.get_mut(&currency("USD")).unwrap();
                match movement.kind {
                    MovementKind::Issue => *dollars += u128::from(movement.amount),
                    MovementKind::Redeem => *dollars -= u128::from(movement.amount),
                    _ => {}
                }
                statements.post(movement);
            }
            statements.assert_match(&mut net);
            prop_assert_eq!(net.ledger.check_supply().unwrap(), Ok(()));
            prop_assert_eq!(&money(&mut net.ledger), &supplies);
            prop_assert!(net.ledger.currencies().iter().all(|known| known.supply == supplies[&known.currency]));
            prop_assert!(net.ledger.committed().members().iter().all(|m| m.evicted || m.bond >= m.stake.unwrap_or_default().0));
            for member in net.ledger.committed().members() {
                prop_assert!(member.bond.max(member.stake.unwrap_or_default().0) <= member.ceiling.0);
            }
            prop_assert!(!closes(&execution) || net.checkpoint().unwrap().next_committee().is_ok());
        }
        prop_assert!(net.epoch > Epoch(1) && statements.ever_held.len() > 5);
    }

    #[test]
    fn the_entries_alone_replay_to_the_same_ledger_head(seed: u64) {
        let (mut net, rng) = (Net::founded(&genesis_of(seed)), &mut SeededRng::seed_from_u64(seed));
        let mut log = Vec::new();
        for _ in 0..200 {
            let requests = random_block(&mut net, rng);
            log.extend(net.block(&requests).entries);
        }
        let mut replay = Net::founded(&genesis_of(seed)).ledger;
        for block in log.chunk_by(|a, b| a.time == b.time) {
            let requests: Vec<_> = block.iter().filter_map(|entry| Some(entry.request()?.0.clone())).collect();
            prop_assert_eq!(replay.execute(block[0].epoch, block[0].time, &requests).unwrap().entries, block);
            replay.commit().unwrap();
        }
        let ledger_head = net.ledger.tip().ledger_head;
        let other = LedgerHead { effects_hash: Hash::ZERO, ..ledger_head };
        prop_assert!(!replay.adopt(other) && replay.adopt(ledger_head));
        prop_assert_eq!(replay.tip(), net.ledger.tip());
    }

    /// Execution works in batches, whose bounds depend on skipped requests, which a replay does not have.
    #[test]
    fn a_block_gives_the_same_roots_as_its_requests_one_at_a_time(seed: u64) {
        let (mut net, rng) = (Net::founded(&genesis_of(seed)), &mut SeededRng::seed_from_u64(seed));
        let mut singly = Net::founded(&genesis_of(seed)).ledger;
        for _ in 0..30 {
            let requests: Vec<_> = (0..8).flat_map(|_| random_block(&mut net, rng)).collect();
            let epoch = net.epoch;
            let whole = net.block(&requests).ledger_head;
            for piece in std::iter::once(&[][..]).chain(requests.chunks(1)) {
                singly.execute(epoch, net.now, piece).unwrap();
                singly.commit().unwrap();
            }
            let pieced = singly.tip().ledger_head;
            prop_assert_eq!((pieced.log_root, pieced.state_root), (whole.log_root, whole.state_root));
        }
    }

    #[test]
    fn speculative_blocks_are_unseen_and_leave_no_trace_when_rolled_back(seed: u64) {
        let (mut net, rng) = (Net::founded(&genesis_of(seed)), &mut SeededRng::seed_from_u64(seed));
        let mut wavering = Net::founded(&genesis_of(seed)).ledger;
        for _ in 0..100 {
            let detours = rng.random_range(0..4);
            for _ in 0..detours {
                let requests = random_block(&mut net, rng);
                wavering.execute(net.epoch, net.now, &requests).unwrap();
            }
            let (epoch, requests) = (net.epoch, random_block(&mut net, rng));
            for request in &requests {
                prop_assert_eq!(wavering.eligibility(request), net.ledger.eligibility(request));
            }
            prop_assert_eq!((wavering.committed().members(), wavering.committed().roll_call()), (net.ledger.committed().members(), net.ledger.committed().roll_call()));
            (0..detours).for_each(|_| wavering.roll_back());

            let ledger_head = net.block(&requests).ledger_head;
            prop_assert_eq!(wavering.execute(epoch, net.now, &requests).unwrap().ledger_head, ledger_head);
            wavering.commit().unwrap();
        }
    }

    #[test]
    fn a_directory_that_follows_the_ledger_judges_as_it_does(seed: u64) {
        let (mut net, rng) = (Net::founded(&genesis_of(seed)), &mut SeededRng::seed_from_u64(seed));
        let mut followed = Net::founded(&genesis_of(seed)).ledger;
        let mut directory = followed.directory().unwrap();
        for _ in 0..100 {
            let (epoch, requests) = (net.epoch, random_block(&mut net, rng));
            net.block(&requests);
            followed.begin(epoch, net.now, &requests, rng.random_range(0..20)).unwrap();
            directory.push(followed.finish().1);
            for request in &random_block(&mut net, rng) {
                loop {
                    let verdicts = (directory.why_skipped(request), directory.why_skipped_speculatively(request));
                    let misses = directory.take_misses();
                    if misses.is_empty() {
                        let expected = (followed.eligibility(request), net.ledger.eligibility(request));
                        prop_assert_eq!((Ok(verdicts.0), Ok(verdicts.1)), expected);
                        break;
                    }
                    for page in misses {
                        directory.supply(page, followed.state().committed_copy(page).unwrap());
                    }
                }
            }
            followed.commit().unwrap();
            directory.commit();
        }
    }

    #[test]
    fn a_copy_of_the_pages_is_enough_to_go_on(seed: u64) {
        let (mut net, rng) = (Net::founded(&genesis_of(seed)), &mut SeededRng::seed_from_u64(seed));
        let mut pages = BTreeMap::new();
        genesis_of(seed).build::<BadGenesis>(std::iter::empty(), |index, page, _| {
            pages.insert(index, *page);
            Ok(())
        }).unwrap();
        for _ in 0..100 {
            let mut copy = copy_of(&pages, net.ledger.tip().clone());
            prop_assert_eq!((copy.committed().members(), copy.accounts()), (net.ledger.committed().members(), net.ledger.accounts()));
            let (epoch, requests) = (net.epoch, random_block(&mut net, rng));
            let execution = net.block(&requests);
            prop_assert_eq!(copy.execute(epoch, net.now, &requests).unwrap().ledger_head, execution.ledger_head);
            for (index, offset, word) in execution.effects.words() {
                pages.entry(index).or_insert([0; PAGE_BYTES])[offset..][..8].copy_from_slice(&word);
            }
        }
    }
}
