//! Holds each example in `docs/reference/json-output.md` against what the command really prints.

use std::collections::BTreeMap;
use std::fs;

use epochal_node::Home;
use serde_json::Value;
use tempfile::TempDir;

use crate::auditing::write_evidence;
use crate::command::{self, own_address};
use crate::localnet;
use crate::manual::root;

/// The page's examples by their headings. Each is removed when it has been checked.
struct Examples(BTreeMap<String, Value>);

impl Examples {
    fn read() -> Self {
        let page = fs::read_to_string(root().join("docs/reference/json-output.md")).unwrap();
        let examples = page.split("\n### ").skip(1).map(|section| {
            let (heading, text) = section.split_once('\n').unwrap();
            let (example, _) = text.split_once("```json").unwrap().1.split_once("```").unwrap();
            (heading.replace('`', ""), serde_json::from_str(example).expect(heading))
        });
        let mut examples: BTreeMap<String, Value> = examples.collect();
        // The page shows one example for both commands.
        examples.insert("account list".into(), examples["balance"].clone());
        Self(examples)
    }

    /// Demands that the first line printed has the example's shape.
    fn check(&mut self, heading: &str, printed: &str) {
        let example = self.0.remove(heading).expect(heading);
        let mut printed: Value = serde_json::from_str(printed.lines().next().expect(heading)).unwrap();
        if heading == "status" {
            printed.as_object_mut().unwrap().retain(|field, _| example.get(field).is_some());
        }
        assert_eq!(shape(&printed), shape(&example), "{heading}: {printed}");
    }
}

/// The value with each scalar replaced by its type's name, and each list cut down to its first item.
fn shape(value: &Value) -> Value {
    match value {
        Value::Null => Value::Null,
        Value::Bool(_) => "bool".into(),
        Value::Number(_) => "number".into(),
        Value::String(_) => "string".into(),
        Value::Array(items) => items.iter().take(1).map(shape).collect(),
        Value::Object(fields) => fields.iter().map(|(name, field)| (name.clone(), shape(field))).collect(),
    }
}

#[test]
fn every_documented_shape_is_what_the_command_prints() {
    let (mut examples, folder) = (Examples::read(), TempDir::new().unwrap());
    let (_localnet, ..) = localnet::start(folder.path());
    let stdout = |line: &str| command::succeeds(folder.path(), &format!("{line} --json"));
    let stderr = |line: &str| command::run(folder.path(), &format!("{line} --json")).2;
    std::fs::write(folder.path().join("payroll.csv"), "from,to,amount\n0,1,2.50\n").unwrap();
    let home = "localnet/validator-0";
    let mut genesis = Home::at(folder.path().join(home)).trusted().unwrap().checkpoint;
    // The evidence is of a committee of one.
    genesis.next.truncate(1);
    write_evidence(folder.path(), &genesis, [1, 2]);

    for (heading, line) in [
        ("A receipt", "transfer --from 0 --to 1 --amount 250minor"),
        ("A payroll", "transfer --batch payroll.csv --results results.csv"),
        ("A signed request", "account open EUR --sign-to payment.json"),
        ("outbox import", "outbox import"),
        ("outbox rekey", "outbox rekey --old-key localnet/governor.key"),
        ("balance", "balance 1"),
        ("statement", "statement 1"),
        ("The end of a statement", "statement 3"),
        ("feed", "feed"),
        ("account list", "account list"),
        ("currency list", "currency list"),
        ("log", "log"),
        ("log --export", "log --export log.bin"),
        ("trust show and trust renew", "trust show"),
        ("audit", "audit localnet/genesis.json"),
        ("evidence verify", &format!("evidence verify offence --network {}", genesis.network)),
        ("evidence verify of a conflict", &format!("evidence verify conflict --network {}", genesis.network)),
        ("keygen", "keygen new.key"),
        ("credential", "credential payroll --out payroll.token"),
        ("token", "token --token-file payroll.token"),
        ("genesis digest and genesis install", "genesis digest localnet/genesis.json"),
        ("status", "status"),
        (
            "localnet",
            &format!("localnet --once --validators 1 --dir stopped --listen {}:17200", own_address()),
        ),
        ("cosigner init and cosigner pair", "cosigner init --home new --address a:1 --out new.pairing"),
        ("migrate", "migrate --home stopped/validator-0"),
        ("verify", "verify --home stopped/validator-0"),
        ("backup and restore", "backup --home stopped/validator-0 --to backup"),
    ] {
        examples.check(heading, &stdout(line));
    }
    let _cosigner = command::start_cosigner(folder.path(), "stopped/cosigner-0");
    for (heading, line) in [
        ("disaster report", "disaster report --home stopped/validator-0 --erase-voting-keys --out report"),
        ("disaster plan and disaster check", "disaster plan report --home stopped/validator-0 --out plan"),
        ("disaster vouch", "disaster vouch report --key new.key --out vouched"),
        ("disaster export", "disaster export report --home stopped/validator-0 --founders 0 --out export"),
    ] {
        examples.check(heading, &stdout(line));
    }
    let digest =
        command::json(folder.path(), "disaster check plan --home stopped/validator-0")["digest"].take();
    let sign =
        format!("disaster sign plan --digest {} --key new.key --out approval", digest.as_str().unwrap());
    examples.check("disaster sign and disaster adopt", &stdout(&sign));
    examples.check("A remark", &stderr("statement 1"));
    examples.check("An error", &stderr("balance 99"));
    assert!(examples.0.is_empty(), "never checked: {:?}", examples.0.keys());
}
