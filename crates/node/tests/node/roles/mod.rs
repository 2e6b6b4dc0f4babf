//! A credential that may only pay fetches all that it can, and none of it has another client's balance or payment.
//!
//! The methods come from the schema, and the routes from the routers' source. One that has no probe here fails the test.

mod raw;
mod sets;

use base64::Engine;
use epochal_api::*;
use epochal_ledger::{AccountRun, GenesisClient};
use epochal_node::{Credential, Grant, Statements};
use epochal_protocol::{
    AccessKey, AccessRole, Account, AccountId, Audience, Caps, ClientId, DirectoryPage, Domain, HoldId,
    ListedCredential, MemberId, Operation, Position, Reference, Request, RequestId, Sender, Sequence, Time,
    Transfer, codec, state_tree,
};

use crate::solo::{BALANCE, Solo, http_with, key, voting_key};

/// The rival is client 0, with accounts 0 and 1. The service is client 1, and its account 2 is in the same leaf.
const RIVAL: (Sender, u8) = (Sender::Client(ClientId(0)), 4);
const SERVICE: (Sender, u8) = (Sender::Client(ClientId(1)), 5);
const OPERATOR: (Sender, u8) = (Sender::Operator(MemberId(0)), 2);
const OPENING: u64 = 0x0123_4567_89ab;
const PAID: u64 = 0x0011_2233_4455;
const HELD: u64 = 0x0006_7788_99aa;
const CAP: u64 = 0x000b_ccdd_eeff;
const REFERENCE: Reference = Reference(*b"the rival's own!");

fn sign(solo: &Solo, (sender, seed): (Sender, u8), sequence: u64, operation: &Operation) -> SubmitRequest {
    let (network, id) =
        (solo.home.trusted().unwrap().checkpoint.network, RequestId { sender, sequence: Sequence(sequence) });
    SubmitRequest {
        request: Request::sign(network, &key(seed), id, operation).unwrap().bytes().to_vec().into(),
        ..Default::default()
    }
}

fn post(solo: &Solo, token: &str, path: &str, body: &str) -> (u16, String) {
    http_with(
        solo.config.api_listen,
        &format!("POST {path}"),
        &format!("authorization: Bearer {token}\r\n"),
        body,
    )
    .unwrap()
}

fn settle(solo: &Solo, token: &str, request: SubmitRequest) {
    let (_, said) = post(solo, token, "/v1/submit", &serde_json::to_string(&request).unwrap());
    assert!(said.contains(r#""outcome":"done""#) || said.contains(r#""outcome":"held""#), "{said}");
}

fn await_status(solo: &Solo, token: &str, path: &str, body: &str, status: u16) {
    let has_it = |_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        post(solo, token, path, body).0 == status
    };
    assert!((0..6000).any(has_it), "{path} never gave {status}");
}

fn pay(transfer: Transfer) -> Operation {
    Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] }
}

/// The config lists the tokens `reader` and `service`. The rival has paid, held, queued and granted.
fn network() -> Solo {
    let mut solo = Solo::new(|config| {
        config.statements = Some(Statements { genesis: "genesis.json".into(), accounts_csv: None });
        for (name, client) in [("reader", None), ("service", Some(ClientId(1)))] {
            config.credentials.insert(name.into(), Grant { client, ..Credential::digest(name).into() });
        }
    });
    solo.genesis.clients.push(GenesisClient { member: MemberId(0), key: key(SERVICE.1).public() });
    solo.genesis.accounts.push(AccountRun { count: 1, first_owner: ClientId(1), ..solo.genesis.accounts[0] });
    solo.genesis.accounts[0].balance = OPENING;
    solo.home.found(&solo.genesis, None, voting_key()).unwrap();
    std::fs::write(solo.home.path().join("genesis.json"), serde_json::to_vec(&solo.genesis).unwrap())
        .unwrap();
    solo.start();
    let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: PAID, reference: REFERENCE };
    let caps = Some(Caps { per_payment: CAP, per_day: CAP });
    // One batch pays the service too, so that the service's own feed and statement have the rival's payment.
    let transfers =
        vec![transfer, Transfer { to: AccountId(2), amount: 1, reference: Reference::ZERO, ..transfer }];
    let operations = [
        Operation::Transfers { all_or_nothing: true, transfers },
        Operation::Hold { transfer: Transfer { amount: HELD, ..transfer }, counter: None, seconds: 3600 },
        Operation::Queue { transfer, seconds: 3600, others: Vec::new() },
        Operation::SetAllowance { account: AccountId(1), client: ClientId(1), caps },
    ];
    (0..)
        .zip(operations)
        .for_each(|(nth, operation)| settle(&solo, "reader", sign(&solo, RIVAL, nth, &operation)));
    await_status(&solo, "reader", "/v1/get_feed", r#"{"min_position": 4}"#, 200);
    solo
}

/// Whether the bytes have a balance, an amount or a reference of the rival's, in any encoding that the node uses.
fn has_secret(bytes: &[u8]) -> bool {
    let encodings = |number: u64| {
        let mut varint = Vec::new();
        prost::encoding::encode_varint(number, &mut varint);
        [number.to_le_bytes()[..6].into(), varint, (number / 100).to_string().into()]
    };
    let numbers = [OPENING, OPENING + PAID, OPENING - PAID - 1, OPENING - PAID - 1 - HELD, PAID, HELD, CAP];
    let mut secrets =
        numbers.into_iter().flat_map(encodings).chain([REFERENCE.0.into(), REFERENCE.to_string().into()]);
    let strings = bytes
        .split(|&byte| byte == b'"')
        .filter_map(|text| base64::prelude::BASE64_STANDARD.decode(text).ok());
    let all = Vec::from_iter(strings.flatten().chain(bytes.iter().copied()));
    secrets.any(|secret: Vec<u8>| all.windows(secret.len()).any(|window| window == secret))
}

/// A method's calls, each in protobuf and in JSON, and whether they show secrets to a credential that reads all.
fn probes(solo: &Solo, method: &str) -> (Vec<(Vec<u8>, String)>, bool) {
    fn both(
        calls: impl IntoIterator<Item = impl prost::Message + serde::Serialize>,
    ) -> Vec<(Vec<u8>, String)> {
        calls.into_iter().map(|call| (call.encode_to_vec(), serde_json::to_string(&call).unwrap())).collect()
    }
    let accounts = [
        0,
        1,
        2,
        3,
        state_tree::FIRST_ACCOUNT,
        state_tree::supply_account(0).0,
        state_tree::supply_account(255).0,
        u64::MAX,
    ];
    let senders = ["client:0", "client:1", "client:2", "operator:0"].map(String::from);
    let own = Transfer { from: AccountId(2), to: AccountId(2), amount: 1, reference: Reference::ZERO };
    let prying = [
        pay(own),
        pay(Transfer { from: AccountId(0), amount: u64::MAX, ..own }),
        Operation::Accept { hold: HoldId(0), exchange: None },
        Operation::Reject { hold: HoldId(0) },
        Operation::Unqueue { position: Position(3) },
        Operation::CloseAccount { account: AccountId(0) },
    ];
    let forged = (0..4).map(|used| sign(solo, (RIVAL.0, SERVICE.1), used, &Operation::Void));
    let submissions =
        Vec::from_iter((0..).zip(&prying).map(|(nth, it)| sign(solo, SERVICE, nth, it)).chain(forged));
    let balances = accounts.map(|account| GetBalanceRequest { account, ..Default::default() });
    match method {
        "Submit" | "SubmitStream" => (both(submissions), true),
        "SubmitBatches" => (both([SubmitBatch { calls: submissions }]), true),
        "GetReceipt" => {
            (both(senders.map(|sender| GetReceiptRequest { sender, ..Default::default() })), true)
        }
        "GetBalance" | "BalanceStream" => (both(balances), true),
        "BalanceBatches" => (both([GetBalanceBatch { calls: balances.into() }]), true),
        "GetLog" | "FollowLog" => (both([GetLogRequest { from: 1, limit: 0 }]), true),
        "GetStatement" => {
            (both([0, 1, 2].map(|account| GetStatementRequest { account, ..Default::default() })), true)
        }
        "GetFeed" => (both([0, 1].map(|client| GetFeedRequest { client, ..Default::default() })), true),
        "GetRecords" => {
            (both((0..16).map(|nth| GetRecordsRequest { from: 1024 * nth, ..Default::default() })), true)
        }
        "GetAccounts" => {
            (both([0, 1].map(|client| GetAccountsRequest { client, ..Default::default() })), false)
        }
        "GetCurrency" => {
            (both(accounts.map(|account| GetCurrencyRequest { account, min_position: 0 })), false)
        }
        "GetSequence" => (both(senders.map(|sender| GetSequenceRequest { sender, min_position: 0 })), false),
        "GetCheckpoints" => (both([GetCheckpointsRequest::default()]), false),
        "GetDirectory" => (both([GetDirectoryRequest::default()]), false),
        "GetStatus" => {
            (both([false, true].map(|brief| GetStatusRequest { brief, ..Default::default() })), false)
        }
        _ => panic!("decide what a credential that may only pay gets from {method}, and add its probes"),
    }
}

fn admin_probes(route: &str) -> (Vec<&str>, bool) {
    match route {
        "/accounts/{number}" => (vec!["/accounts/0", "/accounts/1", "/accounts/2"], true),
        "/entries/{position}" => (vec!["/entries/1", "/entries/2"], true),
        "/receipts/{sender}/{sequence}" => (vec!["/receipts/client:0/0", "/receipts/client:1/0"], true),
        "/checkpoints/{from}" => (vec!["/checkpoints/0"], false),
        _ if route.contains('{') => panic!("add probes for {route}"),
        _ => (vec![route], false),
    }
}

fn routes_in(source: &str) -> impl Iterator<Item = &str> {
    source.split(".route(").skip(1).map(|rest| rest.split('"').nth(1).unwrap())
}

/// Searches every answer to this token. One that `reads_all` must find a secret wherever the probes say that there is one.
async fn search(solo: &Solo, token: &str, reads_all: bool) {
    let schema = include_str!("../../../../../proto/epochal/v1/epochal.proto");
    for method in schema.lines().filter_map(|line| line.trim().strip_prefix("rpc ")?.split('(').next()) {
        let ((calls, shows), mut fetched) = (probes(solo, method), Vec::new());
        for (message, _) in calls {
            fetched.extend(raw::call(solo.config.api_listen, token, method, message).await);
        }
        assert_eq!(has_secret(&fetched), shows && reads_all, "{method}");
    }
    for path in routes_in(include_str!("../../../src/api/json.rs")) {
        let method = String::from_iter(
            path["/v1/".len()..].split('_').map(|word| word[..1].to_uppercase() + &word[1..]),
        );
        let (calls, shows) = probes(solo, &method);
        let fetched = String::from_iter(calls.iter().map(|(_, body)| post(solo, token, path, body).1));
        assert_eq!(has_secret(fetched.as_bytes()), shows && reads_all, "{path}");
    }
    let routers = [
        include_str!("../../../src/telemetry/admin/mod.rs"),
        include_str!("../../../src/telemetry/admin/lookup.rs"),
    ];
    for route in routers.into_iter().flat_map(routes_in) {
        let ((paths, shows), header) = (admin_probes(route), format!("authorization: Bearer {token}\r\n"));
        let get = |path| {
            http_with(solo.config.admin_listen.unwrap(), &format!("GET {path}"), &header, "").unwrap().1
        };
        assert_eq!(
            has_secret(String::from_iter(paths.into_iter().map(get)).as_bytes()),
            shows && reads_all,
            "{route}"
        );
    }
}

#[tokio::test]
async fn no_call_shows_a_rivals_affairs_to_a_credential_that_the_config_confines() {
    let solo = network();
    search(&solo, "service", false).await;
    assert_eq!(post(&solo, "service", "/v1/get_receipt", r#"{"sender": "client:1", "sequence": 5}"#).0, 200);
    search(&solo, "reader", true).await;
}

#[tokio::test]
async fn no_call_shows_a_rivals_affairs_once_the_ledger_has_confined_a_credential() {
    let (solo, secret) = (network(), AccessKey(key(9)));
    let token =
        secret.token_for(&Audience::of(&format!("http://{}", solo.config.api_listen)).unwrap()).to_string();
    for (sequence, role, status) in
        [(0, AccessRole::Member, 200), (1, AccessRole::Pay { client: ClientId(1) }, 403)]
    {
        let credential = ListedCredential { key: secret.0.public(), role, expires: Some(Time(1 << 56)) };
        settle(&solo, "reader", sign(&solo, OPERATOR, sequence, &Operation::SetCredential { credential }));
        await_status(&solo, &token, "/v1/get_balance", "", status);
        search(&solo, &token, role == AccessRole::Member).await;
    }
}

#[test]
fn a_token_that_is_listed_twice_keeps_no_role_that_has_expired() {
    let mut solo = Solo::founded(|config| {
        let grant = Grant::from(Credential::digest("both"));
        config.credentials.insert("old".into(), Grant { expires: Some(std::time::UNIX_EPOCH), ..grant });
        config.credentials.insert("new".into(), Grant { client: Some(ClientId(0)), ..grant });
    });
    solo.start();
    assert_eq!(post(&solo, "both", "/v1/get_balance", "").0, 403);
    assert_eq!(post(&solo, "both", "/v1/get_sequence", r#"{"sender": "client:0"}"#).0, 200);
}

/// It knows the opening balances, and tries each amount against the last sibling of the directory's proof.
#[test]
fn a_service_cannot_find_a_rivals_payment_by_testing_guesses_against_a_hash() {
    let mut solo = Solo::founded(|config| {
        config.credentials.insert("reader".into(), Credential::digest("reader").into());
        config.credentials.insert(
            "service".into(),
            Grant { client: Some(ClientId(1)), ..Credential::digest("service").into() },
        );
    });
    solo.start();
    settle(
        &solo,
        "reader",
        SubmitRequest { request: solo.transfer(0, 777).bytes().to_vec().into(), ..Default::default() },
    );
    let answer: DirectoryResponse =
        serde_json::from_str(&post(&solo, "service", "/v1/get_directory", r#"{"min_position": 1}"#).1)
            .unwrap();
    let path = codec::decode::<DirectoryPage>(&answer.page).unwrap().leaf.path;
    let accounts_after = |amount: u64| {
        let record = |balance| {
            Account { postings: 1, ..Account::new(balance, ClientId(0), "EUR".parse().unwrap()) }.to_record()
        };
        let mut leaf = [[0; 32]; 16];
        leaf[..2].copy_from_slice(&[BALANCE - amount, BALANCE + amount].map(record));
        let hashes = [leaf, [[0; 32]; 16]].map(|leaf| Domain::STATE_LEAF.hash(leaf.as_flattened()));
        (1..state_tree::DEPTH)
            .fold(hashes, |[node, empty], _| [node, empty].map(|left| Domain::STATE_NODE.join(&left, &empty)))
            [0]
    };
    let found = (0..1000).find(|&amount| path.contains(&accounts_after(amount)));
    assert_eq!(found, None, "the service has worked out the amount");
}

#[test]
fn a_feed_that_is_waiting_shows_nothing_once_its_credential_has_been_confined() {
    let (solo, secret) = (network(), AccessKey(key(9)));
    let token =
        secret.token_for(&Audience::of(&format!("http://{}", solo.config.api_listen)).unwrap()).to_string();
    let list = |sequence, role, status| {
        let credential = ListedCredential { key: secret.0.public(), role, expires: None };
        settle(&solo, "reader", sign(&solo, OPERATOR, sequence, &Operation::SetCredential { credential }));
        await_status(&solo, &token, "/v1/get_balance", "", status);
    };
    list(0, AccessRole::Member, 200);
    let (address, bearer) = (solo.config.api_listen, format!("authorization: Bearer {token}\r\n"));
    let waiting = std::thread::spawn(move || {
        http_with(address, "POST /v1/get_feed", &bearer, r#"{"from": 5, "wait_ms": 4000}"#).unwrap().1
    });
    list(1, AccessRole::Pay { client: ClientId(1) }, 403);
    let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: REFERENCE };
    settle(&solo, "reader", sign(&solo, RIVAL, 4, &pay(transfer)));
    assert!(!has_secret(waiting.join().unwrap().as_bytes()));
}
