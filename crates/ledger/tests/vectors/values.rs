//! One of each operation, outcome and refusal, and requests that are just not well formed.

use epochal_protocol::Operation::*;
use epochal_protocol::{Exchange, Hold, *};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::hex_of;

const NETWORK: NetworkId = NetworkId([7; 32]);
const SEQUENCE: u64 = 0x0102_0304_0506_0708;

const DEADLINE: Time = Time(1_800_000_010_000_000);
const HOLD: HoldId = HoldId(3 << 24 | 5);
const COUNTER: CounterTransfer = CounterTransfer { from: AccountId(7), to: AccountId(8), amount: 9 };
const EXCHANGE: Exchange = Exchange { to: AccountId(2), amount: 3, counter: COUNTER };

fn sign(sender: Sender, operation: &Operation) -> Request {
    sign_until(sender, operation, None)
}

fn sign_until(sender: Sender, operation: &Operation, deadline: Option<Time>) -> Request {
    let sequence = Sequence(if sender == node(4) { 0 } else { SEQUENCE });
    Request::sign_until(NETWORK, &key(sender), RequestId { sender, sequence }, operation, deadline).unwrap()
}

pub fn requests() -> Vec<Value> {
    let (public, account, epoch) = (key("other").public(), AccountId(5), Epoch(6));
    let transfers =
        vec![Transfer { reference: Reference([9; 16]), ..transfer(1, 2, u64::MAX) }, transfer(3, 4, 0)];
    let (voting, possession) =
        (voting_secret(4, 6).public(), voting_secret(4, 6).prove_possession(NETWORK, MemberId(4), epoch));
    let admit = Motion::admit("Bänk".into(), &key("other"), &key(4), "[::1]:7000".into(), None);
    let (reference, freeze) = (Reference([9; 16]), Freeze { debits: true, credits: false });
    let every_rule = RuleChange {
        epoch_seconds: Some(1),
        trusting_seconds: Some(2),
        unbonding_seconds: Some(3),
        min_stake: Some(Stake(4)),
        quota: Some(Quota::default()),
    };
    let endorsement =
        Endorsement::sign(&key("cosigner"), voting, KeyOffer::RollCall(NETWORK, MemberId(4), epoch));
    let sitting = VotingSecret::from_seed(&[4; 64]);
    let introduced = KeyOffer::Introduction(NETWORK, MemberId(4), epoch, endorsement.cosigner);
    let introduction =
        sitting.prove(introduced, None).map(|proof| Introduction { key: sitting.public(), proof });
    let operations = [
        (client(1), Void),
        (client(1), Transfers { all_or_nothing: true, transfers }),
        (client(1), OpenAccount { currency: currency("EUR") }),
        (client(1), OpenAccount { currency: currency("XAU1") }),
        (operator(2), RegisterClient { key: public }),
        (operator(2), RotateClient { client: ClientId(8), key: public }),
        (operator(2), RevokeClient { client: ClientId(8) }),
        (operator(2), SetStake { stake: Stake(1_000), account }),
        (operator(2), Leave),
        (operator(2), Withdraw { account }),
        (operator(2), SetAddress { address: "bank.example:7000".into() }),
        (operator(2), Operation::rotate_operator_key(&key("other"))),
        (operator(2), Operation::rotate_node_key(MemberId(2), &key("other"))),
        (operator(2), Operation::add_observer(MemberId(2), &key("other"))),
        (operator(2), RemoveObserver { key: public }),
        (governor(3), Approve(admit)),
        (governor(3), Approve(Motion::Remove { member: MemberId(2) })),
        (governor(3), Approve(Motion::EarlyClose { call: 11 })),
        (governor(3), Approve(Motion::replace_governor(GovernorId(1), &key("other")))),
        (governor(3), Approve(admission(5))),
        (governor(3), Approve(Motion::SetCeiling { member: MemberId(2), ceiling: Stake(2_000) })),
        (governor(3), Approve(Motion::SetQuota { member: MemberId(2), quota: Quota::default() })),
        (governor(3), Approve(Motion::AllowVersion { version: 2 })),
        (node(4), Answer { epoch, key: voting, possession, newest_version: 1 }),
        (node(4), Answer { epoch, key: voting, possession, newest_version: 4 }.endorsed(Some(endorsement))),
        (
            node(4),
            Answer { epoch, key: voting, possession, newest_version: 4 }
                .endorsed(Some(Endorsement { introduction, ..endorsement })),
        ),
        (operator(2), NameCosigner { node_key: public, cosigner: endorsement.cosigner }),
        (governor(3), Approve(Motion::SetTerm { seconds: 30 })),
        (governor(3), Approve(set_cutoff("2027-03-01", 18, berlin()))),
        (governor(3), Approve(set_cutoff("2027-03-01", 0, TimeZone { offset: -18_000, ..TimeZone::utc() }))),
        (governor(3), Approve(Motion::SetTimeLimit { seconds: Some(20) })),
        (
            governor(3),
            Approve(Motion::SetLargestAmount {
                currency: currency("EUR"),
                amount: Some(9),
                holds_only: true,
            }),
        ),
        (governor(3), Approve(add_participant(2, "SMALDEFFXXX"))),
        (governor(3), Approve(Motion::DropParticipant { bic: "SMALDEFFXXX".into() })),
        (governor(3), Approve(admission_without_node(5))),
        (operator(2), list_for("SMALDEFFXXX", &[5, 6])),
        (operator(2), sign_off(None, true)),
        (client(1), sign_off(Some("SMALDEFFXXX"), false)),
        (node(4), Close { epoch }),
        (node(4), VouchArchives { epoch, revision: 3 }),
        (node(4), HoldHistory { epoch, through: Position(12), revision: 2 }),
        (governor(3), Approve(Motion::AddArchive { location: "s3://first/log".into() })),
        (governor(3), Approve(Motion::DropArchive { location: "s3://first/log".into() })),
        (governor(3), Approve(Motion::WaiveHistory { first: Position(5), last: Position(9) })),
        (node(4), accusation(voting, 6)),
        (client(1), Issue { to: account, amount: 250, reference }),
        (client(1), Redeem { from: account, amount: 250, reference }),
        (client(1), hold(3, None, 20)),
        (client(1), hold(3, Some(COUNTER), limits::MAX_HOLD_SECONDS)),
        (client(1), Accept { hold: HOLD, exchange: None }),
        (client(1), Accept { hold: HOLD, exchange: Some(EXCHANGE) }),
        (client(1), Reject { hold: HOLD }),
        (client(1), pay_back()),
        (client(1), CloseAccount { account }),
        (operator(2), FreezeAccount { account, freeze }),
        (governor(3), Approve(set_currency(0, Some(ClientId(8))))),
        (governor(3), Approve(set_currency(18, None))),
        (governor(3), Approve(Motion::FreezeMember { member: MemberId(2), freeze })),
        (operator(2), Operation::set_recovery_key(&key("other"))),
        (operator(2), CancelKeyChange),
        (recovery(2), Operation::recover_operator_key(&key("other"))),
        (recovery(2), CancelKeyChange),
        (recovery(2), Void),
        (node(4), RequestRekey { epoch }),
        (
            governor(3),
            Approve(Motion::SetRules(RuleChange { min_stake: Some(Stake(5)), ..RuleChange::default() })),
        ),
        (governor(3), Approve(Motion::SetRules(every_rule))),
        (
            governor(3),
            Approve(Motion::UpholdKeyChange {
                member: MemberId(2),
                replaces: KeyRole::Recovery,
                key: public,
            }),
        ),
        (governor(3), Approve(Motion::CancelJoin { member: MemberId(2) })),
        (governor(3), Approve(Motion::Evict { member: MemberId(2) })),
        (governor(3), Approve(Motion::Acquit { member: MemberId(2) })),
        (governor(3), Approve(Motion::WaiveCheckpoints { before: Position(9) })),
    ];
    let with_deadlines =
        [(client(1), pay(1, 2, 3)), (operator(2), Void), (client(1), hold(3, None, UNTIL_DEADLINE))]
            .map(|(sender, operation)| sign_until(sender, &operation, Some(DEADLINE)));
    let vector = |request: Request| {
        let sender = request.id().sender;
        json!({ "network": NETWORK, "seed": hex::encode(key(sender).seed()), "bytes": hex::encode(request.bytes()), "reads": request })
    };
    let plain =
        operations.into_iter().chain(of_version_2()).map(|(sender, operation)| sign(sender, &operation));
    plain.chain([fence()]).chain(with_deadlines).map(vector).collect()
}

fn of_version_2() -> Vec<(Sender, Operation)> {
    let listed = |role| SetCredential { credential: credential("other", role) };
    let expiring = ListedCredential { expires: Some(DEADLINE), ..credential("other", AccessRole::Member) };
    vec![
        (operator(2), SetEndpoints { endpoints: vec![endpoint("https://bank.example:7200", 5)] }),
        (operator(2), SetSettlementAccounts { accounts: vec![AccountId(5), AccountId(6)] }),
        (operator(2), SetEncryptionKey { key: EncryptionKey([4; 32]) }),
        (operator(2), listed(AccessRole::Pay { client: ClientId(8) })),
        (operator(2), listed(AccessRole::Overseer)),
        (operator(2), SetCredential { credential: expiring }),
        (operator(2), RevokeCredential { key: expiring.key }),
        (governor(3), Approve(Motion::SetBic { member: MemberId(2), bic: Some("BANKDEFFXXX".into()) })),
        (governor(3), Approve(Motion::SetOverseer { overseer: Some(overseer()) })),
        (governor(3), Approve(Motion::SetOverseer { overseer: None })),
        (governor(3), Approve(Motion::SetSpareStake { stake: Stake(7) })),
        (client(1), pay(1, 2, 3).with(sealed_to(&[1, 2, 3], 4))),
        (client(1), Reject { hold: HOLD }.with(reason("AC04"))),
        (client(1), message(1, 2)),
        (client(1), payment_proof()),
        (client(1), Queue { transfer: transfer(1, 2, 3), seconds: 60, others: Vec::new() }.with(reason("A"))),
        (client(1), Queue { transfer: transfer(2, 1, 4), seconds: 60, others: vec![transfer(1, 2, 3)] }),
        (client(1), Unqueue { position: Position(2) }),
        (client(1), settle_net(1)),
        (client(1), allow(5, 8, 100, 900)),
        (operator(2), SetAllowance { account: AccountId(5), client: ClientId(8), caps: None }),
        (operator(2), SetTreasury { client: Some(ClientId(8)) }),
        (operator(2), require_approval(5, 8, 100)),
        (client(1), ApprovePayment { spender: ClientId(8), transfer: transfer(1, 2, 3), seconds: 60 }),
    ]
}

fn hold(amount: u64, counter: Option<CounterTransfer>, seconds: u32) -> Operation {
    Operation::Hold { transfer: transfer(1, 2, amount), counter, seconds }
}

fn reason(code: &str) -> Details {
    Details { reason: Some(code.into()), sealed: None }
}

fn payment_proof() -> Operation {
    let proof = log_tree::RangeProof { before: vec![Hash([1; 32])], after: vec![Hash([2; 32])] };
    ProvePayment { index: 4, entry: vec![1, 2, 3], proof }
}

fn settle_net(count: u64) -> Operation {
    SettleNet {
        payments: (1..=count)
            .map(|nth| QueuedPayment { position: Position(nth), transfer: transfer(nth, 3 - nth, 2 + nth) })
            .collect(),
    }
}

fn pay_back() -> Operation {
    Return { transfer: transfer(2, 1, 3), original: PaymentId { position: Position(2), index: 4 } }
}

fn set_currency(decimals: u8, issuer: Option<ClientId>) -> Motion {
    Motion::SetCurrency { currency: currency("JPY"), decimals, issuer }
}

pub fn malformed_requests() -> Value {
    let raw = |sender: Sender, sequence: u64, operation: &[u8]| {
        hex::encode([&[0; 32][..], &codec::encode(&(sender, sequence)), operation, &[0; 64]].concat())
    };
    let of = |sender, operation: Operation| raw(sender, 0, &codec::encode(&operation));
    let address = |address: &str| of(operator(0), SetAddress { address: address.into() });
    let name = |name: &str| {
        of(governor(0), Approve(Motion::admit(name.into(), &key(0), &key(1), "a:1".into(), None)))
    };
    json!({
        "too short": hex::encode([0; 95]),
        "a byte left over": raw(client(0), 0, &[0, 0]),
        "no such operation": raw(client(0), 0, &[200]),
        "a byte after the deadline": raw(client(0), 0, &[0; 10]),
        "a nonce cut short": raw(client(0), 0, &[0; 16]),
        "a byte after the nonce": raw(client(0), 0, &[0; 18]),
        "a node with a deadline": raw(node(0), 0, &codec::encode(&(Close { epoch: Epoch(1) }, DEADLINE))),
        "a hold of nothing": of(client(0), hold(0, None, 1)),
        "a hold for no time": of(client(0), hold(1, None, 0)),
        "a hold for over seven days": of(client(0), hold(1, None, limits::MAX_HOLD_SECONDS + 1)),
        "a freeze by a client": of(client(0), FreezeAccount { account: AccountId(0), freeze: Freeze::default() }),
        "an acceptance by an operator": of(operator(0), Accept { hold: HOLD, exchange: None }),
        "a currency of 19 decimals": of(governor(0), Approve(set_currency(19, None))),
        "a bool of 2": raw(client(0), 0, &codec::encode(&(1u8, 2u8, vec![transfer(0, 1, 1)]))),
        "more transfers claimed than given": raw(client(0), 0, &[1, 0, 255, 255, 255, 255]),
        "no transfers": of(client(0), Transfers { all_or_nothing: false, transfers: vec![] }),
        "a currency in lower case": raw(client(0), 0, b"\x02eur\0"),
        "a currency of two letters": raw(client(0), 0, b"\x02EU\0\0"),
        "a transfer by an operator": of(operator(0), pay(0, 1, 1)),
        "a recovery key that leaves": of(recovery(0), Leave),
        "a recovery by the operator key": of(operator(0), Operation::recover_operator_key(&key("other"))),
        "a client that leaves": of(client(0), Leave),
        "a void by a node": of(node(0), Void),
        "a node with a sequence": raw(node(0), 1, &codec::encode(&Close { epoch: Epoch(1) })),
        "an address with no port": address("bank"),
        "an address with no host": address(":7000"),
        "an address with a space": address("a bank:7000"),
        "a port with a sign": address("bank:+80"),
        "a port of 65536": address("bank:65536"),
        "a string that is not UTF-8": raw(operator(0), 0, b"\x09\x03\0\0\0\xff:1"),
        "details on a void": of(client(0), Void.with(reason("AC04"))),
        "details on a batch": of(client(0), Transfers { all_or_nothing: true, transfers: vec![transfer(1, 2, 3); 2] }.with(reason("A"))),
        "details on a hold of nothing": of(client(0), hold(0, None, 1).with(reason("AC04"))),
        "details from an operator": of(operator(0), pay(1, 2, 3).with(reason("AC04"))),
        "details within details, 5,000 deep": raw(client(0), 0, &[[37, 0, 0].repeat(5_000), codec::encode(&message(1, 2))].concat()),
        "details for no one": of(client(0), message(1, 2).with(sealed_to(&[], 1))),
        "details for four": of(client(0), message(1, 2).with(sealed_to(&[1, 2, 3, 4], 1))),
        "details of 4,097 bytes": of(client(0), message(1, 2).with(sealed_to(&[1], 4_097))),
        "a reason in lower case": of(client(0), pay_back().with(reason("ac04"))),
        "a reason of five letters": of(client(0), pay_back().with(reason("FRAUD"))),
        "a fence out of step": raw(client(0), limits::FENCE_STEP + 1, &codec::encode(&Fence)),
        "a fence at 2^52": raw(client(0), limits::FENCES_END, &codec::encode(&Fence)),
        "a fence by an operator": raw(operator(0), 0, &codec::encode(&Fence)),
        "a set of no payments": of(client(0), settle_net(0)),
        "a payment queued for no time": of(client(0), Queue { transfer: transfer(1, 2, 3), seconds: 0, others: Vec::new() }),
        "an empty name": name(""),
        "a name with a control character": name("a\u{85}"),
        "a name of 66 bytes": name(&"ä".repeat(33)),
    })
}

pub fn entries() -> Vec<Value> {
    let refusals = (0..).map_while(|code| Some((u32::from(code), codec::decode(&[code]).ok()?))).collect();
    let outcomes = [
        Outcome::Done,
        Outcome::Created(1 << 33),
        Outcome::Approvals(2),
        Outcome::Refused(Refusal::InsufficientFunds),
        Outcome::BatchRefused(3, Refusal::NotOwner),
        Outcome::PartlyRefused(refusals),
    ];
    let requests =
        outcomes.map(|outcome| Content::Request { request: sign(client(1), &pay(1, 2, 3)), outcome });
    let (account, reference) = (AccountId(5), Reference([9; 16]));
    let held = || {
        Box::new(Hold { id: HOLD, transfer: transfer(1, 2, 3), counter: Some(COUNTER), expires: DEADLINE })
    };
    let others = [
        (operator(2), SetStake { stake: Stake(1_000), account }, Outcome::Moved(400)),
        (operator(2), Withdraw { account }, Outcome::Moved(400)),
        (client(1), Issue { to: account, amount: 250, reference }, Outcome::Done),
        (client(1), Redeem { from: account, amount: 250, reference }, Outcome::Done),
        (client(1), pay_back(), Outcome::Done),
        (client(1), settle_net(2), Outcome::Done),
        (client(1), settle_net(2), Outcome::BatchRefused(1, Refusal::NotQueued)),
        (client(1), payment_proof(), Outcome::Pinned),
        (client(1), pay(1, 2, 3), Outcome::Refused(Refusal::PayeeRemoved)),
        (client(1), hold(3, None, 1), Outcome::Refused(Refusal::PayeeBacklog)),
        (client(1), hold(3, None, 1), Outcome::Refused(Refusal::HoldTooLong)),
        (client(1), pay(1, 2, 3), Outcome::Refused(Refusal::AboveLargestAmount)),
        (operator(2), SetStake { stake: Stake(1_000), account }, Outcome::Refused(Refusal::NoNode)),
        (client(1), pay(1, 2, 3).with(sealed_to(&[1, 2], 4)), Outcome::Done),
        (client(1), message(1, 2).with(reason("FRAD")), Outcome::Done),
        (client(1), hold(3, Some(COUNTER), 10), Outcome::Held { hold: HOLD, expires: DEADLINE }),
        (client(2), Accept { hold: HOLD, exchange: Some(EXCHANGE) }, Outcome::Resolved(held())),
        (client(2), Reject { hold: HOLD }, Outcome::Resolved(held())),
        (recovery(2), Operation::recover_operator_key(&key("other")), Outcome::Scheduled { due: DEADLINE }),
    ]
    .map(|(sender, operation, outcome)| Content::Request { request: sign(sender, &operation), outcome });
    let own = [
        Content::Expired(held()),
        Content::SaltedExpired(held(), [9; 16]),
        Content::DayEnd { cutoff: Time(1_799_971_200_000_000) },
        Content::DisasterRecovery,
    ];
    let close = Content::Close { next: genesis(&[10, 20]).in_memory().unwrap().0.next, next_version: 1 };
    let vector = |content| {
        let entry =
            Entry { position: Position(3), epoch: Epoch(2), time: Time(1_800_000_000_000_000), content };
        json!({ "bytes": hex_of(&entry), "hash": entry.hash(), "reads": entry, "movements": entry.movements() })
    };
    let contents = requests.into_iter().chain([Content::RollCall, close]).chain(others).chain(own);
    let found = Fenced { floor: Sequence(7), used: vec![(0, 6), (3, 1 << 40)] };
    let last = [
        (with_nonce(), Outcome::Done),
        (fence(), Outcome::Fenced(found.into())),
        (with_tag(), Outcome::Repeated { first: Sequence(3) }),
        (for_the_book(1), Outcome::Refused(Refusal::TooManyKeyBooks)),
        (for_the_book(2), Outcome::PartlyRefused(vec![(1, Refusal::Behind)])),
        (with_tag(), Outcome::Refused(Refusal::KeysMoved)),
    ];
    contents.chain(last.map(|(request, outcome)| Content::Request { request, outcome })).map(vector).collect()
}

fn fence() -> Request {
    let id = RequestId { sender: client(1), sequence: Sequence(2 * limits::FENCE_STEP) };
    Request::sign(NETWORK, &key(client(1)), id, &Fence).unwrap()
}

/// Only a key in a hardware module signs one, but every reader of the log meets it.
fn with_nonce() -> Request {
    let (id, key) = (RequestId { sender: client(1), sequence: Sequence(SEQUENCE) }, key(client(1)));
    let body = Request::body_with_nonce(id, &pay(1, 2, 3), DEADLINE, [0xa5; 8]);
    Request::assemble(key.public(), &body, key.sign(NETWORK, SigningDomain::Request, &body)).unwrap()
}

fn with_tag() -> Request {
    let (id, key) = (RequestId { sender: client(1), sequence: Sequence(SEQUENCE) }, key(client(1)));
    let body = Request::body_with_tag(id, &pay(1, 2, 3), DEADLINE, KeyTag(*b"sixteen byte tag"));
    Request::assemble(key.public(), &body, key.sign(NETWORK, SigningDomain::Request, &body)).unwrap()
}

fn for_the_book(keys: u8) -> Request {
    let (id, key) = (RequestId { sender: client(1), sequence: Sequence(SEQUENCE) }, key(client(1)));
    let transfers = vec![transfer(1, 2, 3); keys.into()];
    let (operation, tags) = (
        Transfers { all_or_nothing: false, transfers },
        Vec::from_iter((1..=keys).map(|it| KeyTag([it; _]))),
    );
    let body = Request::body_for_book(id, &operation, DEADLINE, Position(2), &tags);
    Request::assemble(key.public(), &body, key.sign(NETWORK, SigningDomain::Request, &body)).unwrap()
}

/// A genesis with enough founders that its tables take a second segment, and the root of its state.
pub fn first_state() -> Value {
    let mut file = genesis(&[30, 20, 10, 40, 50, 60, 70, 80, 90]);
    file.founders[1].ceiling = None;
    file.rules.cutoff_seconds = 17 * 3_600;
    let state_root = file.in_memory().unwrap().0.ledger_head.state_root;
    let newer =
        epochal_ledger::Genesis { version: 2, ..file.clone() }.in_memory().unwrap().0.ledger_head.state_root;
    json!({ "file": file, "state_root": state_root, "state_root_at_version_2": newer })
}

/// Records of accounts and of currencies, and the printed forms of account numbers.
pub fn records() -> Value {
    let plain = Account::new(u64::MAX - 9, ClientId(7), currency("EUR"));
    let accounts = [
        Account {
            held: 9,
            postings: (1 << 56) - 2,
            frozen: Freeze { debits: true, credits: false },
            ..plain
        },
        Account { frozen: Freeze { debits: false, credits: true }, ..plain },
        Account { balance: 0, postings: 2, closed: true, ..plain },
    ];
    let fixed =
        CurrencyStatus { currency: currency("JPY"), decimals: 0, issuer: None, supply: 5, revision: 0 };
    let currencies =
        [fixed, CurrencyStatus { decimals: 18, issuer: Some(ClientId(0)), revision: 3, ..fixed }];
    let mut net = Net::newest();
    net.does(client(0), pay(0, 1, 1));
    let salt = net.ledger.state().committed(state_tree::FIRST_ACCOUNT + FULL + 1).unwrap();
    let accounts = accounts.into_iter().map(|it| (it.to_record(), Some(it))).chain([(salt, None)]);
    json!({
        "accounts": Vec::from_iter(accounts.map(|(bytes, reads)| json!({ "bytes": hex::encode(bytes), "reads": reads }))),
        "currencies": currencies.map(|reads| json!({ "bytes": hex::encode(reads.to_record()), "reads": reads })),
        "printed": ([0, 42, 96, 1_234_567].map(AccountId).map(|id| json!({ "number": id, "text": id.printed() }))),
    })
}
