//! `sdk/banking.json`, which holds what every SDK must open, refuse to open, and find in a queue.

use epochal_client::DecryptionKey;
use epochal_client::resolver::{Resolver, Waiting};
use epochal_protocol::{
    AccountId, Hash, NetworkId, Position, QueuedPayment, Reference, Request, SecretKey, Time, Transfer,
};
use serde_json::Value;

fn cases(kind: &str) -> Vec<Value> {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/banking.json");
    let all: Value = serde_json::from_str(&std::fs::read_to_string(path).unwrap()).unwrap();
    all[kind].as_array().unwrap().clone()
}

fn bytes<T: TryFrom<Vec<u8>>>(digits: &Value) -> Option<T> {
    hex::decode(digits.as_str()?).unwrap().try_into().ok()
}

#[test]
fn details_that_other_sdks_sealed_open_and_forged_ones_do_not() {
    for case in cases("sealed") {
        let key = DecryptionKey::new(&SecretKey::from_seed(&bytes(&case["seed"]).unwrap()));
        let request = Request::parse(bytes(&case["request"]).unwrap()).unwrap();
        let opened = key.open(NetworkId(bytes(&case["network"]).unwrap()), &request);
        assert_eq!(opened.ok(), bytes(&case["text"]), "{}", case["name"]);
    }
}

#[test]
fn the_resolver_finds_the_same_sets_as_the_other_sdks() {
    for case in cases("queues") {
        let (mut resolver, number) = (Resolver::default(), |value: &Value| value.as_u64().unwrap());
        for (position, row) in (0..).map(Position).zip(case["payments"].as_array().unwrap()) {
            let [from, to] = [0, 1].map(|at| AccountId(number(&row[at])));
            let transfer =
                Transfer { from, to, amount: number(&row[2]), reference: Reference(bytes(&row[3]).unwrap()) };
            let (payment, set) = (QueuedPayment { position, transfer }, bytes(&row[4]).map(Hash));
            resolver.add(Waiting {
                payment,
                expires: Time(1),
                set,
                copies: row[5].as_u64().unwrap_or(1) as usize,
            });
        }
        let numbers = |name: &str| Vec::from_iter(case[name].as_array().unwrap().iter().map(number));
        let found = resolver.find(&(0..).map(AccountId).zip(numbers("balances")).collect());
        assert_eq!(
            Vec::from_iter(found.iter().map(|it| it.position.0)),
            numbers("found"),
            "{}",
            case["name"]
        );
    }
}
