//! `epochal bank`: the guide as a newcomer follows it, a network that is founded and joined from files, and runs that are killed.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::command::{self, Child, eventually, fails, own_address, succeeds, until};
use crate::manual::{Blanks, Manual, blocks, fill};
use crate::{localnet, shell};

const GUIDE: &str = "docs/operate/deploying.md";
const TRIAL: &str = "docs/operate/trial.md";
const SIGN: &str = "bank sign papers/to-sign.json --key operator.key";

/// One of a bank's machines.
struct Machine {
    folder: PathBuf,
    host: Ipv4Addr,
}

impl Machine {
    fn new(parent: &Path, name: &str, host: Ipv4Addr) -> Self {
        let folder = parent.join(name);
        fs::create_dir_all(folder.join("papers")).unwrap();
        Self { folder, host }
    }

    /// Writes the guide's file, for a loopback address.
    fn describe(&self, operator_key: &str, more: &str) {
        let at = |port| format!("{}:{port}\"", self.host);
        let (cosigner, node) = (at(17400) + "\nshares_machine = true", at(17100));
        let blanks = [
            ("THE LINE FROM KEYGEN", operator_key.trim()),
            ("cosigner.internal:7400\"", &cosigner),
            ("e.example:7100\"", &node),
            ("0.0.0.0:7200\"", &at(17200)),
            ("127.0.0.1:7600\"", &at(17600)),
        ];
        fs::write(self.path("bank.toml"), fill(&blocks(GUIDE, "toml"), &blanks) + more).unwrap();
    }

    /// A bank with all its parts, and its operator key, in one folder.
    fn whole_bank(parent: &Path, name: &str, more: &str) -> Self {
        let machine = Self::new(parent, name, own_address());
        machine.describe(&machine.epochal("keygen operator.key"), more);
        machine.edit("Bank E", name);
        machine
    }

    fn path(&self, file: &str) -> PathBuf {
        self.folder.join(file)
    }

    fn edit(&self, old: &str, new: &str) {
        let text = fs::read_to_string(self.path("bank.toml")).unwrap();
        fs::write(self.path("bank.toml"), fill(&text, &[(old, new)])).unwrap();
    }

    fn epochal(&self, line: &str) -> String {
        succeeds(&self.folder, line)
    }

    fn shell(&self, script: &str) -> String {
        shell::succeeds(shell::shell(&self.folder, script))
    }

    fn start(&self, command: &str) -> Child {
        let script = format!("exec {command} --stop-with-stdin &>> run.log");
        Child(shell::shell(&self.folder, &script).stdin(Stdio::piped()).spawn().unwrap())
    }

    /// Waits for a file, and copies it with its mode.
    fn carry(&self, file: &str, to: &Self, name: &str) {
        until(file, || self.path(file).exists());
        fs::copy(self.path(file), to.path("carried")).unwrap();
        fs::rename(to.path("carried"), to.path(name)).unwrap();
    }

    /// Waits until `run` has printed these words, and returns the next one.
    fn says(&self, words: &str) -> String {
        eventually(words, || {
            let log = fs::read_to_string(self.path("run.log")).ok()?;
            Some(log.split_once(words)?.1.split_whitespace().next()?.into())
        })
    }

    fn apply(&self, options: &str) -> Value {
        command::json(&self.folder, &format!("bank apply {options}"))
    }

    fn settle(&self, options: &str) {
        until("nothing is missing", || self.apply(options) == json!({ "changed": [], "waiting": [] }));
    }

    /// The status with which its gateway answers.
    fn call(&self, token: &str, path: &str) -> String {
        let url = format!("http://{}:17600{path}", self.host);
        self.shell(&format!(
            "curl -so answer -w '%{{http_code}}' -H 'Authorization: Bearer {token}' {url} || true"
        ))
    }

    fn token(&self, caller: &str) -> String {
        eventually("it has a token", || fs::read_to_string(self.path(&format!("keys/{caller}.token"))).ok())
            .trim()
            .into()
    }

    /// Runs `apply`, and kills it at its `nth` call of this kind. Says whether it ended before that.
    fn apply_killed_at(&self, calls: &str, nth: u32, options: &str) -> bool {
        let trace =
            format!("strace -f -o /dev/null -e trace={calls} -e inject={calls}:signal=KILL:when={nth}");
        let output = shell::shell(&self.folder, &format!("exec {trace} epochal bank apply {options}"))
            .output()
            .unwrap();
        assert!(
            output.status.code().is_none_or(|code| [0, 137].contains(&code)),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        output.status.success()
    }

    /// The secrets that must never change. A node's may, until its home is finished.
    fn secrets(&self) -> BTreeMap<&'static str, Vec<u8>> {
        let shared = ["keys/client.key", "keys/encryption.key", "keys/gateway.credential", "keys/core.token"];
        let nodes = ["node/node.key", "node/api.key", "node/own.token", "node/cosigner.pairing"];
        let nodes = nodes.into_iter().filter(|_| !self.path("node/home.unfinished").exists());
        let all =
            shared.into_iter().chain(["cosigner/cosigner.key", "cosigner/cosigner.pairing"]).chain(nodes);
        all.filter_map(|name| Some((name, fs::read(self.path(name)).ok()?))).collect()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if std::thread::panicking() {
            _ = shell::shell(&self.folder, "pwd >&2; tail -n 30 run.log >&2").status();
        }
    }
}

#[test]
fn a_newcomer_goes_from_nothing_to_a_settled_payment_with_six_commands() {
    let (folder, host) = (TempDir::new().unwrap(), own_address());
    let [offline, first, second, third] =
        ["offline", "first", "second", "third"].map(|it| Machine::new(folder.path(), it, host));
    let [steps, automating, more] =
        ["Six commands", "Automating it", "More gateways"].map(|heading| Manual::of_section(GUIDE, heading));
    let [trial, funding] = ["3. Admit", "5. Fund"].map(|heading| Manual::of_section(TRIAL, heading));
    let _localnet = localnet::start_with(&second.folder, "--banks 3");
    let commands = Cell::new(0);
    let own = |beginning: &str, blanks: &Blanks| {
        commands.update(|count| count + 1);
        steps.take(beginning, blanks)
    };

    let operator_key = offline.shell(&own("keygen", &[]));
    [&first, &second].into_iter().for_each(|machine| machine.describe(&operator_key, ""));
    let _running = [first.start(&own("bank run cosigner", &[])), second.start(&own("bank run node", &[]))];
    first.carry("cosigner/cosigner.pairing", &second, "papers/cosigner.pairing");
    until("it has applied", || second.path("papers/application.json").exists());
    fs::remove_file(second.path("papers/cosigner.pairing")).unwrap();
    let invite = |home| format!("invite papers/application.json --home localnet/validator-{home}");
    for others in ["governor admit", "governor set-bic", &invite(0), &invite(1)] {
        second.shell(&trial.take(others, &[]));
    }
    let sign = || {
        second.carry("papers/to-sign.json", &offline, "to-sign.json");
        let said = offline.shell(&own("bank sign", &[]));
        let file = said.split_whitespace().find(|word| word.starts_with("signed-")).unwrap();
        offline.carry(file, &second, &format!("papers/{file}"));
        said
    };
    assert!(sign().contains("registers a client"));
    let account = second.says("Opened the account ");
    second.says("more minor units");
    assert!(sign().contains("asks for a seat"));
    second.says("lists the settlement accounts");
    second.shell(&funding.take("transfer", &[("$account", &account)]));
    fs::write(second.path("payment.xml"), blocks(GUIDE, "xml")).unwrap();
    until("the gateway listens", || TcpStream::connect((host, 17600)).is_ok());
    let pay = own("curl", &[("127.0.0.1:7600", &format!("{host}:17600"))]);
    until("it has settled", || second.shell(&pay).contains("<TxSts>ACSC</TxSts>"));
    assert_eq!(commands.get(), 6);

    second.settle("node gateway");
    assert_eq!(
        command::json(&second.folder, &format!("balance {account}"))["balance"],
        50_000 - 1_000 - 1_999
    );
    second.epochal("governor close --as 0 --key localnet/governor.key");
    until("it votes", || second.epochal("status --profile node/epochal.toml").contains("(member 4), voting"));
    assert!(second.shell(&automating.take("bank apply", &[])).contains(r#""waiting":[]"#));
    assert!(second.shell(&automating.take("bank show", &[])).contains("Bank E"));

    let core = second.token("core");
    second.edit(r#"name = "core""#, r#"name = "cards""#);
    let cards = second.token("cards");
    until("the callers have changed", || {
        [&core, &cards].map(|it| second.call(it, "/v1/accounts")) == ["401", "200"]
    });

    // Another machine makes neither a second node nor other keys. With the keys, its gateway finds the same client.
    for file in ["bank.toml", "papers/node.json", "papers/gateway.json"] {
        second.carry(file, &third, file);
    }
    for (part, complaint) in [
        ("node", "has a node already"),
        ("cosigner", "has a cosigner already"),
        ("gateway", "copy that folder"),
    ] {
        fails(&third.folder, &format!("bank apply {part}"), 1, complaint);
    }
    assert_eq!(third.secrets(), BTreeMap::new());
    third.shell("cp -r ../second/keys .");
    third.edit(":17600", ":17601");
    let _sibling = third.start(&more.take("bank run gateway", &[]));
    assert_eq!(third.says("signs as client "), second.says("signs as client "));
    until("it listens", || TcpStream::connect((host, 17601)).is_ok());
    assert!(!third.path("papers/to-sign.json").exists());
    assert_eq!([&steps, &trial, &automating, &more].map(|it| it.untaken().len()), [0; 4]);
    for heading in ["The file", "Founding a network"] {
        assert_eq!(Manual::of_section(GUIDE, heading).untaken(), [""; 0], "no test runs these");
    }
}

#[test]
fn the_trial_on_one_machine_works_as_it_stands() {
    let folder = TempDir::new().unwrap();
    let _localnet = localnet::start_with(folder.path(), "--banks 3");
    let steps = blocks(TRIAL, "sh").replace("127.0.0.1:8", &format!("{}:18", own_address()));
    let script = "trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n".to_owned() + &steps;
    let printed = shell::succeeds(shell::shell(folder.path(), &script));
    assert!(printed.contains(r#""key":"first","kind":"pay","status":"done""#), "{printed}");
}

/// A bank that a localnet has admitted, and that its first bank has invited.
fn invited_once(folder: &Path) -> (Machine, impl Sized + use<>) {
    let bank = Machine::whole_bank(folder, "e", "");
    let localnet = localnet::start_with(&bank.folder, "--no-gateway");
    bank.edit("stake = 1000", "");
    bank.edit("bic = ", "# ");
    bank.apply("");
    bank.epochal("governor admit papers/application.json --as 0 --key localnet/governor.key");
    bank.epochal("invite papers/application.json --home localnet/validator-0 --out papers/invitation-a.json");
    (bank, localnet)
}

#[test]
fn two_copies_of_one_invitation_are_one_banks_word() {
    let folder = TempDir::new().unwrap();
    let (bank, _localnet) = invited_once(folder.path());
    bank.carry("papers/invitation-a.json", &bank, "papers/invitation-a (1).json");
    let report = bank.apply("node").to_string();
    assert!(report.contains("1 of 2 invitations"), "{report}");
}

/// A bank whose gateway runs, with an admin port.
fn running(folder: &Path) -> (Machine, impl Sized + use<>) {
    let (bank, localnet) = invited_once(folder);
    bank.edit("[cosigner]", "invitations = 1\n[cosigner]");
    bank.edit("callers", &format!("admin_listen = '{}:17601'\ncallers", bank.host));
    let running = bank.start("epochal bank run");
    bank.settle("--operator-key operator.key");
    until("it is healthy", || bank.call("", "/health") == "200");
    (bank, (running, localnet))
}

#[test]
fn keys_can_be_replaced_and_no_step_brings_back_one_that_was_revoked() {
    let folder = TempDir::new().unwrap();
    let ((bank, _running), guide) = (running(folder.path()), Manual::of_section(GUIDE, "Replacing a key"));
    let refuses = |options: &str, what: &str| {
        let words = format!("in place of the {what}");
        until(&words, || bank.apply(options)["waiting"].to_string().contains(&words));
    };
    bank.epochal("credential gateway --revoke --home node");
    refuses("node", "gateways' credential");
    assert!(!bank.shell("cat node/config.toml").contains("gateway ="));

    bank.shell("cp keys/encryption.key keys/old.key");
    bank.edit("callers", "decryption_keys = ['keys/old.key']\ncallers");
    let [_, new] =
        [("credential", "gateway.credential"), ("keygen", "encryption.key")].map(|(command, file)| {
            bank.shell(&format!("{} && mv new keys/{file}", guide.take(command, &[("FILE", "new")])))
        });
    bank.settle("--operator-key operator.key");
    assert_eq!(guide.untaken(), [""; 0]);

    // The ledger drops the old key once the new one is listed again. Then a gateway gets its keys from an old backup.
    bank.epochal(&format!("member set-encryption-key {} --as 4 --key operator.key", new.trim()));
    bank.shell("cp keys/old.key new && mv new keys/encryption.key");
    refuses("--operator-key operator.key", "encryption key");
}

/// M1103 and M1104.
#[test]
fn a_new_gateway_brings_back_nothing_that_was_revoked_and_none_follows_another_node() {
    let folder = TempDir::new().unwrap();
    let (bank, _running) = running(folder.path());
    let mut paper: Value = serde_json::from_str(&bank.shell("cat papers/node.json")).unwrap();
    let (credential, key) =
        (paper["credential"].as_str().unwrap(), bank.epochal("keygen --encryption new.key"));
    let replace = format!("set-encryption-key {}", key.trim());
    for change in [&format!("revoke-credential {credential}"), &replace, &replace] {
        bank.epochal(&format!("member {change} --as 4 --key operator.key"));
    }

    let second = Machine::new(folder.path(), "second", bank.host);
    second.shell("cp -r ../e/{keys,bank.toml} . && cp ../e/papers/{node,gateway}.json papers");
    let report = second.apply("gateway --operator-key ../e/operator.key");
    let [changed, waiting] = ["changed", "waiting"].map(|list| report[list].to_string());
    assert!(changed.contains("signs as client") && !changed.contains("Sent"), "{report}");
    assert!(waiting.contains("which was revoked") && waiting.contains("has never had"), "{report}");

    let profile = second.shell("cat gateway/epochal.toml");
    paper["endpoint"]["url"] = format!("https://{}:17299", bank.host).into();
    fs::write(second.path("papers/node.json"), paper.to_string()).unwrap();
    assert!(second.apply("gateway")["waiting"].to_string().contains("it is of a node at"));
    assert_eq!(second.shell("cat gateway/epochal.toml"), profile);
}

/// To the ledger, a key that was rotated away long ago is just one that no client has.
#[test]
fn a_gateway_with_another_client_key_gets_the_settlement_account_only_on_the_operators_word() {
    let folder = TempDir::new().unwrap();
    let (bank, _running) = running(folder.path());
    let listed = || command::json(&bank.folder, "directory");
    let before = listed()["members"].take();
    assert!(before.to_string().contains("EUR"), "{before}");

    let second = Machine::new(folder.path(), "second", bank.host);
    second.shell("cp -r ../e/{keys,bank.toml} . && cp ../e/papers/node.json papers && rm keys/client.key");
    let (key, options) =
        (second.epochal("keygen keys/client.key"), "gateway --operator-key ../e/operator.key");
    fails(&second.folder, &format!("bank apply {options}"), 1, "has another key than the gateway's");
    assert_eq!(listed()["members"], before);

    bank.epochal(&format!("member register-client {} --as 4 --key operator.key", key.trim()));
    until("the new client has the account", || {
        // It fails until the bank's own node has the registration.
        _ = command::run(&second.folder, &format!("bank apply {options}"));
        listed()["members"] != before
    });
}

#[test]
fn a_mistake_in_the_file_raises_the_alert_of_a_gateway_that_runs() {
    let folder = TempDir::new().unwrap();
    let (bank, _running) = running(folder.path());
    let metrics = format!("curl -fsS http://{}:17601/metrics", bank.host);
    for (old, new, loaded) in [("callers", "calers", 0), ("calers", "callers", 1)] {
        bank.edit(old, new);
        until("the metric has changed", || {
            bank.shell(&metrics).contains(&format!("settings_loaded {loaded}\n"))
        });
        assert_eq!(bank.call(&bank.token("core"), "/v1/accounts"), "200");
    }
}

#[test]
fn two_banks_found_a_network_over_tls_and_a_third_joins_it_through_kills() {
    let folder = TempDir::new().unwrap();
    let [a, b] = ["a", "b"].map(|name| Machine::whole_bank(folder.path(), name, "[founding]\n"));
    let _running = [&a, &b].map(|bank| bank.start("epochal bank run"));
    a.carry("papers/founder.json", &b, "papers/founder-a.json");
    b.carry("papers/founder.json", &a, "papers/founder-b.json");
    let governor = a.epochal("keygen governor.key");
    let files = "papers/founder.json papers/founder-b.json --out papers/genesis.json";
    a.epochal(&format!("genesis assemble {files} --name Two --governor {governor} --currency EUR:2 --accounts 0:EUR:5000.00:1"));
    let digest = command::json(&a.folder, "genesis digest papers/genesis.json")["digest"].take();
    a.carry("papers/genesis.json", &b, "papers/genesis.json");
    let govern = |motion: &str| {
        a.epochal(&format!("governor {motion} --key governor.key --profile node/epochal.toml"))
    };
    for (bank, bic) in [(&a, "BANKITMM"), (&b, "BANKDEFF")] {
        bank.edit("BANKLULL", bic);
        bank.edit("[founding]", &format!("[founding]\ndigest = {digest}"));
    }
    for (member, bank, bic) in [(0, &a, "BANKITMM"), (1, &b, "BANKDEFF")] {
        bank.says("`epochal bank sign`");
        assert!(!bank.epochal(SIGN).contains("registers a client"));
        govern(&format!("set-bic {member} {bic}"));
        bank.settle("");
    }

    // N1101. A founder's backup has no checkpoint.
    let restored = Machine::new(folder.path(), "restored", a.host);
    restored.shell("mkdir node && cp ../a/bank.toml . && cp ../a/papers/{gateway,node}.json papers");
    restored.shell(
        "cp -p ../a/node/{config.toml,node.key,cosigner.pairing,api.pem,api.key,epochal.toml,own.token,banks.pem,made-by-bank} node",
    );
    let report = restored.apply("node").to_string();
    let advice = report.split('`').find(|it| it.starts_with("epochal trust renew")).expect(&report);
    restored.shell(&fill(advice, &[("DIGEST", digest.as_str().unwrap())]));
    assert_eq!(restored.apply("node")["waiting"], json!([]));

    let e = Machine::whole_bank(folder.path(), "e", "");
    e.apply("");
    govern("admit ../e/papers/application.json");
    govern("set-bic 2 BANKLULL");
    for (name, bank) in [("a", &a), ("b", &b)] {
        bank.epochal(&format!(
            "invite ../e/papers/application.json --home node --out ../e/papers/invitation-{name}.json"
        ));
        // The invitation outlasts a change of the file.
        bank.edit("[node]", "[node]\ncache_mib = 64");
    }
    let secrets = e.secrets();
    (1..).find(|&nth| e.apply_killed_at("fsync", nth, "node"));
    let _servers = ["cosigner", "node"].map(|part| e.start(&format!("epochal {part} --home {part}")));
    until("it asks for a signature", || e.apply("").to_string().contains("epochal bank sign"));
    (1..).step_by(3).find(|&nth| e.apply_killed_at("writev", nth, "gateway --operator-key operator.key"));
    let owned = "account list --profile gateway/epochal.toml";
    let accounts = eventually("it has enrolled", || {
        e.apply("--operator-key operator.key");
        e.path("gateway/enrolment.json").exists().then(|| e.epochal(owned))
    });
    let account = Vec::from_iter(accounts.split_whitespace().filter(|word| word.starts_with("EP")));
    assert_eq!(account.len(), 1, "{accounts}");
    a.epochal(&format!(
        "transfer --from 0 --to {} --amount 100.00 --profile gateway/epochal.toml",
        account[0]
    ));
    e.settle("--operator-key operator.key");
    let members = command::json(&e.folder, "status --profile gateway/epochal.toml")["members"].take();
    assert_eq!(
        (&members[2]["usage"]["clients"], &members[2]["bond"], e.secrets()),
        (&json!(1), &json!(1000), secrets)
    );

    let _gateway = e.start("epochal bank run gateway");
    until("it is healthy", || e.call("", "/health") == "200");
    fs::write(e.path("payment.xml"), blocks(GUIDE, "xml")).unwrap();
    let pay =
        Manual::of_section(GUIDE, "Six").take("curl", &[("127.0.0.1:7600", &format!("{}:17600", e.host))]);
    assert!(e.shell(&pay).contains("ACSP"));
    assert_eq!(a.call(&a.token("core"), "/v1/iso20022/messages?wait=30"), "200");
    assert!(fs::read_to_string(a.path("answer")).unwrap().contains("E. Payer"));
}

#[test]
fn a_first_run_that_is_killed_at_any_write_is_finished_by_the_next() {
    let folder = TempDir::new().unwrap();
    let model = Machine::whole_bank(folder.path(), "model", "");
    for calls in ["write", "fsync"] {
        for nth in 1.. {
            let machine = Machine::new(folder.path(), &format!("{calls}-{nth}"), model.host);
            model.carry("bank.toml", &machine, "bank.toml");
            if machine.apply_killed_at(calls, nth, "") {
                assert!(nth > 15, "it made only {nth} calls");
                break;
            }
            let before = machine.secrets();
            machine.apply("");
            let after = machine.secrets();
            assert!(
                after.len() == 10 && before.iter().all(|(name, secret)| after[name] == *secret),
                "{calls} {nth}"
            );
            assert_eq!(machine.apply("")["changed"], json!([]), "{calls} {nth}");
            let paired = epochal_node::Home::at(machine.path("node")).pairing().unwrap().unwrap();
            let cosigner = epochal_node::read_key(machine.path("cosigner/cosigner.key")).unwrap();
            assert_eq!(paired.cosigner_key, cosigner.public(), "{calls} {nth}");
        }
    }
}

#[test]
fn a_mistake_in_the_file_is_named_before_anything_is_made() {
    let folder = TempDir::new().unwrap();
    let machine = Machine::whole_bank(folder.path(), "e", "");
    let sound = fs::read_to_string(machine.path("bank.toml")).unwrap();
    for (right, wrong, complaint) in [
        ("shares_machine = true", "", "a machine of its own"),
        ("stake", "steak", "unknown field `steak`"),
        ("api_listen", "api_listne", "in [node]"),
        ("callers", "stoer = 'x'\ncallers", "unknown field `stoer`"),
        ("\"core\"", "\"../core\"", "only letters"),
        ("operator_key = \"", "operator_key = \"0", "the whole line"),
        (":17100", "", "host:port"),
        ("[node]", "[node]\nhome = 'cosigner'", "a folder of its own"),
        ("BANKLULL", "BANK", "a BIC has"),
    ] {
        fs::write(machine.path("bank.toml"), fill(&sound, &[(right, wrong)])).unwrap();
        fails(&machine.folder, "bank apply", 1, complaint);
    }
    assert_eq!(machine.shell("ls"), "bank.toml\noperator.key\npapers\n");
}

#[test]
fn the_operator_key_signs_nothing_that_the_bank_would_not_ask_for() {
    let folder = TempDir::new().unwrap();
    let machine = Machine::new(folder.path(), "offline", own_address());
    let [key, other] = ["operator", "other"]
        .map(|name| command::json(&machine.folder, &format!("keygen {name}.key"))["public_key"].take());
    for (operator_key, complaint) in [(key, "never asks for"), (other, "not the operator key")] {
        let asked = json!({ "network": "ab".repeat(32), "member": 4, "operator_key": operator_key, "first": 0, "operations": ["leave"] });
        fs::write(machine.path("papers/to-sign.json"), asked.to_string()).unwrap();
        fails(&machine.folder, SIGN, 1, complaint);
    }
    assert_eq!(machine.shell("ls papers"), "to-sign.json\n");
}
