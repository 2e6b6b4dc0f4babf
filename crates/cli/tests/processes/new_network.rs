//! Founding a new network from a survivor's balances, by the commands of `docs/operate/disaster.md`.

use std::fs;
use std::process::Command;
use std::time::Duration;

use epochal_protocol::Outcome;
use epochal_replica::Role;
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::command::{DEADLINE, run, until};
use crate::manual::{Blanks, Manual};
use crate::shell;
use crate::traffic::transfer;

/// How long to wait for what must not happen.
const PATIENCE: Duration = Duration::from_secs(3);

/// The old network, and the folder in which its members found the new one.
struct Drill {
    old: Cluster,
    new: Cluster,
    manual: Manual,
}

/// Bank 3 is the only survivor that the founders know of. The other three are in fact still running, so that both
/// networks can be asked about each other's requests and receipts.
#[test]
fn one_survivor_founds_a_network_with_all_the_money_and_nothing_else_of_the_old_one() {
    let mut drill = Drill::of(Cluster::running(&[1000; 4], "--currency JPY:0:0 --currency KWD:3:0"));
    let old = &mut drill.old;
    use_every_kind_of_money(old);
    let before = accounts(old, 10);
    let (supplies, position) = (supplies(old), old.status(0).position);
    until("bank 3 has it all", || old.status(3).position >= position);
    assert_eq!(old.terminate(3), Some(0));
    old.use_nodes(0..3);
    let lost = old.json("transfer --from 0 --to 1 --amount 5.00")["position"].take();

    old.succeeds("disaster report --home node-3 --erase-voting-keys --out report-3");
    old.fails("disaster plan report-3 --home node-3 --out plan", 1, "this log cannot go on");
    refuses_bad_exports(old);
    let export = drill.export(3, "3,1", "1");
    assert!(export["position"].as_u64() < lost.as_u64() && export["whole_log"] == false, "{export}");
    assert_eq!((&export["holds"], &export["freezes"]), (&json!(2), &json!(5)));
    lists_what_clients_must_settle(&drill.old);

    let digest = drill.assemble(&export);
    drill.refuses_any_other_money(&digest);
    drill.install(2, &digest);
    drill.run(&drill.new, "outbox import", &[], "--no-old-keys");
    assert_eq!(drill.manual.untaken(), [""; 0], "the runbook shows these, and the drill does not run them");

    let new = &drill.new;
    assert_eq!(self::supplies(new), supplies);
    for (was, is) in before.iter().zip(accounts(new, 10)) {
        let [balance, held] = ["balance", "held"].map(|field| was[field].as_u64().unwrap());
        assert_eq!((&is["balance"], &is["held"]), (&json!(balance + held), &json!(0)), "{was}");
        ["currency", "owner", "closed"].iter().for_each(|field| assert_eq!(is[field], was[field], "{was}"));
    }
    keeps_who_may_pay(new);
    new.succeeds("statement 0");
    drill.neither_network_takes_the_others_requests_or_receipts();
    drill.new.succeeds("audit genesis.json --accounts-csv export/accounts.csv");
}

/// A recovery unseats banks 1 and 2. Bank 2 has no key left and nor have the governors, so bank 1 would wait for it for ever.
#[test]
fn members_that_wait_for_a_lost_one_without_governors_found_a_new_network_and_lose_nothing() {
    let mut drill = Drill::of(Cluster::running(&[1000, 500, 500], ""));
    let old = &mut drill.old;
    (0..3).for_each(|node| old.kill(node));
    let report = "disaster report --home node-0 --erase-voting-keys --out report-0";
    old.succeeds(report);
    let digest = old.json("disaster plan report-0 --home node-0 --out plan")["digest"].take();
    let digest = digest.as_str().unwrap();
    for bank in 0..2 {
        old.succeeds(&format!(
            "disaster sign plan --digest {digest} --key operator-{bank}.key --out ok-{bank}"
        ));
    }
    old.succeeds(&format!("disaster adopt plan ok-0 ok-1 --digest {digest} --home node-0"));
    old.genesis = digest.parse().unwrap();
    old.use_nodes([0]);
    old.start(0);
    old.await_role(0, Role::Voting);
    old.succeeds(&format!("trust renew {digest}"));
    old.succeeds("transfer --from 0 --to 1 --amount 0.07");
    let before = supplies(old);
    assert_eq!(old.terminate(0), Some(0));

    old.succeeds(report);
    let export = drill.export(0, "0,1", "0");
    assert_eq!(export["whole_log"], true);
    let digest = drill.assemble(&export);
    drill.install(2, &digest);
    let new = &mut drill.new;
    assert_eq!((new.committee(), supplies(new)), (vec![(0, 1000), (1, 500)], before));
    assert_eq!(new.json("balance 1")["balance"], 1_000_007);
    // The new governor can call a close, and a member can leave.
    assert_eq!(new.as_operator(1, "validator leave"), "done");
    new.succeeds("governor close 1 --as 0 --key governor.key");
    until("bank 1 has left", || new.committee() == [(0, 1000)]);
}

/// Banks 0 and 1 found a new network, after `prepare` has used the old one.
pub fn refounded(prepare: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut old = Cluster::running(&[1000, 200, 200], "");
    prepare(&mut old);
    old.close_epoch();
    old.kill(2);
    refounded_from(old, 2)
}

/// All the nodes of a network, which are so many, stop and found a new one.
pub fn refounded_from(old: Cluster, nodes: usize) -> Cluster {
    refounded_by(old, &Vec::from_iter(0..nodes))
}

/// The same, where the new members 0 and up are these old ones.
pub fn refounded_by(old: Cluster, founders: &[usize]) -> Cluster {
    let (mut drill, nodes) = (Drill::of(old), founders.len());
    (0..nodes).for_each(|node| drill.old.kill(node));
    drill.old.succeeds("disaster report --home node-0 --erase-voting-keys --out report-0");
    let founders = Vec::from_iter(founders.iter().map(usize::to_string)).join(",");
    let digest = drill.assemble(&drill.export(0, &founders, "0"));
    drill.install(nodes, &digest);
    drill.new
}

fn first_row(new: &Cluster, table: &str) -> String {
    fs::read_to_string(new.path().join("export").join(table)).unwrap().lines().nth(1).unwrap().into()
}

#[test]
fn founders_whose_stake_is_below_a_raised_minimum_found_a_new_network() {
    let new = refounded(|old| _ = old.resolve("set-rules --min-stake 2000"));
    assert_eq!(new.committee(), [(0, 1000), (1, 200)]);
}

#[test]
fn a_frozen_members_client_can_do_nothing_in_the_new_network() {
    let new = refounded(|old| {
        old.as_operator(2, &format!("member register-client {}", old.keygen("frozen")));
        for n in 0..2 {
            old.succeeds(&format!("freeze --member 2 --as {n} --key governor-{n}.key"));
        }
    });
    assert_ne!(run(new.path(), "account open EUR --as 2 --key frozen.key --timeout 3s").0, 0);
    assert!(first_row(&new, "frozen-clients.csv").starts_with("2,2,"));
}

#[test]
fn a_removed_member_cannot_be_paid_in_the_new_network() {
    let new = refounded(|old| {
        let key = old.keygen("operator-3");
        let node_key = old.keygen_for("gone", &format!("applicant:{key}"));
        old.resolve(&format!(
            "admit --name gone --address 127.0.0.1:1 --operator-key {key} --node-key {node_key}"
        ));
        old.as_operator(3, &format!("member register-client {}", old.keygen("removed")));
        assert_eq!(old.json("account open EUR --as 2 --key removed.key")["outcome"]["created"], 6);
        old.resolve("remove 3");
    });
    let (status, _, said) = run(new.path(), "transfer --from 0 --to 6 --amount 1.00");
    assert!(status != 0 && new.json("balance 6")["balance"] == 0, "{said}");
    assert_eq!(first_row(&new, "freezes.csv"), "6,no,credits");
    let directory = fs::read(new.path().join("export/old-directory.json")).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&directory).unwrap()["members"][3]["removed"], true);
}

#[test]
fn an_account_that_needed_approval_pays_nothing_alone_in_the_new_network() {
    let rule = "limit require-approval 0 --approver 1 --above 10.00 --as 0 --key operator-0.key";
    let new = refounded(|old| _ = old.succeeds(rule));
    new.fails("transfer --from 0 --to 1 --amount 50.00", 3, "frozen");
    assert_eq!(first_row(&new, "approval-rules.csv"), "0,1,10.00");
    new.succeeds(rule);
    new.succeeds("unfreeze 0 --as 0 --key operator-0.key");
    new.succeeds("transfer --from 0 --to 1 --amount 5.00");
}

#[test]
fn the_schemes_limits_and_cut_off_hold_in_the_new_network_and_a_capped_account_pays_nothing() {
    let mut before = Value::Null;
    let new = refounded(|old| {
        old.resolve("set-time-limit 20s");
        old.resolve("set-largest-amount EUR 50.00");
        old.resolve("set-cutoff 18:00 --time-zone=-03:00");
        old.succeeds("limit cap 1 --per-payment 1.00 --per-day 1.00 --as 0 --key operator-0.key");
        before = old.json("scheme");
    });
    let after = new.json("scheme");
    for rule in ["time_limit", "largest_amounts"] {
        assert_eq!(after[rule], before[rule]);
    }
    assert_eq!(after["cutoff"], before["cutoffs_to_come"][0]["cutoff"]);
    new.fails("transfer --from 1 --to 0 --amount 5.00", 3, "frozen");

    let path = new.path().join("genesis.json");
    let mut genesis: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    genesis["directory"]["members"][0]["bic"] = "BANKDEFFXXX".into();
    fs::write(&path, genesis.to_string()).unwrap();
    let shown = new.succeeds("genesis digest genesis.json --export export");
    assert!(shown.contains("BANKDEFFXXX") && shown.contains("at most 50.00 EUR"), "{shown}");
    genesis["directory"]["largest_amounts"] = json!([]);
    fs::write(&path, genesis.to_string()).unwrap();
    new.fails("genesis digest genesis.json --export export", 1, "other limits");
}

#[test]
fn an_export_lists_each_payment_that_was_still_queued() {
    let mut position = Value::Null;
    let new =
        refounded(|old| position = old.json("queue add --from 0 --to 4 --amount 7.00")["position"].take());
    assert!(first_row(&new, "queued.csv").starts_with(&format!("{position},0,0,")));
}

#[test]
fn a_key_of_the_old_network_does_not_pay_again_from_a_new_outbox() {
    let rent = "transfer --from 0 --to 1 --amount 5.00 --idempotency-key rent";
    let new = refounded(|old| _ = old.succeeds(rent));
    let before = new.json("balance 1")["balance"].take();
    new.succeeds("outbox import --no-old-keys");
    new.fails(rent, 4, "of an earlier network used the idempotency key");
    assert_eq!(new.json("balance 1")["balance"], before, "the key paid again");
    new.succeeds(&format!("{rent}-2"));
}

/// S450. `sdk/faults` has the import's half, with outboxes that earlier releases wrote.
#[test]
fn a_key_that_has_no_tag_does_not_pay_again_after_an_export() {
    let rent = "transfer --from 0 --to 1 --amount 5.00";
    // This is what 02233261 sends under the key.
    let untagged = format!("{rent} --reference {}", epochal_client::reference_of("rent"));
    let new = refounded(|old| _ = old.succeeds(&untagged));
    new.fails(&format!("{rent} --idempotency-key rent"), 4, "epochal outbox import");
    assert_eq!(new.json("balance 1")["balance"], 1_000_500, "the key paid again");
}

#[test]
fn a_payroll_of_the_old_network_does_not_pay_again_from_a_new_outbox() {
    let payrolls = ["transfer --batch march.csv", "transfer --batch march.csv --idempotency-key bonus"];
    let rows = format!("from,to,amount\n{}", "0,1,0.01\n".repeat(1025));
    let new = refounded(|old| {
        fs::write(old.path().join("march.csv"), &rows).unwrap();
        payrolls.iter().for_each(|payroll| _ = old.succeeds(payroll));
    });
    fs::write(new.path().join("march.csv"), rows).unwrap();
    new.succeeds("outbox import --no-old-keys");
    payrolls.iter().for_each(|payroll| new.fails(payroll, 4, "of an earlier network"));
    assert_eq!(new.json("balance 1")["balance"], 1_002_050);
}

/// Opens accounts 6 to 11. Account 8 is a revoked client's, those after it are a frozen member's, and 10 is closed.
fn use_every_kind_of_money(old: &mut Cluster) {
    let other = "--as 1 --key client-1.key";
    for line in [
        "account open JPY",
        "account open KWD",
        "issue --to 6 --amount 1234",
        "issue --to 7 --amount 1.500",
        "hold --from 7 --to 7 --amount 0.250 --expires-in 1h",
        "hold --from 0 --to 4 --amount 19.99 --counter-from 5 --counter-to 1 --counter-amount 0.01 --expires-in 1h",
        "freeze 2 --credits --as 0 --key operator-0.key",
        &format!("transfer --from 5 --to 4 --amount 0.03 {other}"),
    ] {
        old.succeeds(line);
    }
    for (member, name) in [(1, "revoked"), (2, "frozen")] {
        let key = old.keygen(name);
        let client = old.as_operator(member, &format!("member register-client {key}"))["created"].take();
        let account = old.json(&format!("account open EUR --as {client} --key {name}.key"))["outcome"].take();
        old.succeeds(&format!("transfer --from 0 --to {} --amount 1.00", account["created"]));
    }
    old.as_operator(1, "member revoke-client 2");
    for line in ["account open EUR", "account close 10", "account open EUR"] {
        old.succeeds(&format!("{line} --as 3 --key frozen.key"));
    }
    (0..2).for_each(|n| {
        _ = old.succeeds(&format!("freeze --member 2 --debits --as {n} --key governor-{n}.key"))
    });
    // Sequence 1 of client 1 stays unused.
    old.succeeds(&format!("transfer --from 5 --to 4 --amount 0.01 --sequence 2 {other}"));
    // Some of bank 1's stake is then unbonding.
    old.as_operator(1, "validator stake 900 --from 0");
    old.close_epoch();
}

fn refuses_bad_exports(old: &Cluster) {
    for (options, refusal) in [
        ("--founders 3,9", "the members with a bond are 0 (bank-0), 1"),
        ("--founders 3,3", "named twice"),
        ("--founders 3,1", "--custodian"),
        ("--founders 3,1 --custodian 0", "must be among the founders"),
    ] {
        old.fails(&format!("disaster export report-3 --home node-3 {options} --out export"), 1, refusal);
    }
    assert!(!old.path().join("export").exists());
}

fn lists_what_clients_must_settle(old: &Cluster) {
    let read = |name: &str| fs::read_to_string(old.path().join("export").join(name)).unwrap();
    let holds = read("holds.csv");
    assert!(
        holds.contains(",7,7,0.250,KWD,,,,\n") && holds.contains(",0,4,19.99,EUR,5,1,0.01,EUR\n"),
        "{holds}"
    );
    let freezes = read("freezes.csv");
    assert!(freezes.contains("\n2,credits,no\n") && freezes.contains("\n9,no,debits\n"), "{freezes}");
    assert!(read("sequences.csv").contains("\n1,1,2\n"), "{}", read("sequences.csv"));
    assert!(read("accounts.csv").contains("\n10,3,EUR,0.00,debits,yes\n"));
    let again = "disaster export report-3 --home node-3 --founders 3,1 --custodian 1";
    old.fails(&format!("{again} --out export"), 1, "already holds an export");
    let printed = old.succeeds(&format!("{again} --out second"));
    assert!(printed.contains("ANY RECEIPT ABOVE POSITION") && printed.contains("1.500 KWD"), "{printed}");
    let diff = Command::new("diff").args(["-r", "export", "second"]).current_dir(old.path()).status();
    assert!(diff.unwrap().success());
}

fn keeps_who_may_pay(new: &Cluster) {
    assert_eq!(new.committee(), [(0, 1000), (1, 900)]);
    new.succeeds("transfer --from 0 --to 1 --amount 5.00");
    new.succeeds("issue --to 6 --amount 1");
    let outcome = |line: &str| run(new.path(), &format!("transfer --amount 0.01 {line} --timeout 3s"));
    new.as_operator(1, &format!("member rotate-client 3 {}", new.keygen("thawed")));
    let (status, printed, _) = outcome("--from 9 --to 0 --as 3 --key thawed.key");
    assert!(status != 0 && printed.contains("frozen"), "{printed}");
    assert_ne!(outcome("--from 8 --to 0 --as 2 --key revoked.key").0, 0);
    assert_eq!(new.json("balance 8")["balance"], 100);
    assert_eq!(new.json("balance 2")["frozen"], json!({ "debits": false, "credits": true }));
    assert_eq!(new.json("balance 10")["closed"], true);

    // Bank 0 founds nothing, and takes its bond out with its old operator key. Bank 1 has what was unbonding.
    assert_eq!(
        [12, 13, 14].map(|id| new.json(&format!("balance {id}"))["balance"].take()),
        [1000, 100, 1000]
    );
    new.succeeds("transfer --from 12 --to 0 --amount 10.00 --as 4 --key old-operator-0.key");
    // Bank 1 is now member 1 too, and can restore its client.
    new.as_operator(1, &format!("member rotate-client 2 {}", new.keygen("restored")));
    new.succeeds("transfer --from 8 --to 0 --amount 1.00 --as 2 --key restored.key");
}

/// The first so many accounts.
fn accounts(cluster: &Cluster, count: u64) -> Vec<Value> {
    (0..count).map(|id| cluster.json(&format!("balance {id}"))).collect()
}

/// Each currency with its decimals, issuer and supply. It is text, since a supply can pass 64 bits.
fn supplies(cluster: &Cluster) -> Vec<String> {
    let listed = cluster.succeeds("currency list --json");
    listed.lines().map(|line| line.split_once(r#""revision""#).unwrap().0.into()).collect()
}

/// The steps, in order.
impl Drill {
    fn of(old: Cluster) -> Self {
        Self {
            old,
            new: Cluster::empty(),
            manual: Manual::of_section("docs/operate/disaster.md", "Found a new network"),
        }
    }

    /// Exports, and hands the founders a copy with the keys that the old clients keep.
    fn export(&self, node: usize, founders: &str, custodian: &str) -> Value {
        let home = format!("node-{node}");
        let blanks = [("REPORTS", "report-*"), ("DIR", &home), ("MEMBERS", founders), ("MEMBER", custodian)];
        let export = self.run(&self.old, "disaster export", &blanks, "");
        let new = self.new.path().display();
        let copy = format!(
            "cp -r export *.key {new}; mv {new}/operator-0.key {new}/old-operator-0.key; rm -f {new}/operator-*"
        );
        shell::succeeds(shell::shell(self.old.path(), &copy));
        export
    }

    /// Returns the digest.
    fn assemble(&mut self, export: &Value) -> String {
        let cosigners = Vec::from_iter(
            (0..export["founders"].as_array().unwrap().len()).map(|n| self.new.new_cosigner(n)),
        );
        let new = &self.new;
        for (n, founder) in export["founders"].as_array().unwrap().iter().enumerate() {
            let blanks = [
                ("NEW_DIR", &*format!("node-{n}")),
                ("NAME", founder["name"].as_str().unwrap()),
                ("STAKE", &founder["stake"].to_string()),
                ("HOST:PORT", &new.address(n)),
                ("PUBLIC_KEY", &new.keygen(&format!("operator-{n}"))),
                ("--cosigner PAIRING_FILE", &cosigners[n]),
                ("FOUNDER_FILE", &format!("founder-{n}.json")),
            ];
            self.run(new, "genesis founder", &blanks, &new.listen(n));
        }
        let governor = new.keygen("governor");
        if cosigners.len() > 1 {
            let swapped = format!(
                "genesis assemble founder-1.json founder-0.json --export export --name test --governor {governor}"
            );
            new.fails(&swapped, 1, "its founders must be, in this order");
            new.fails(&format!("{swapped} --accounts 0:EUR:1.00:1"), 2, "cannot be used with");
        }
        // Even the name is the old one's.
        let blanks = [("FOUNDER_FILES", "founder-*.json"), ("NAME", "test"), ("KEY", &governor)];
        self.run(new, "genesis assemble", &blanks, "")["digest"].as_str().unwrap().into()
    }

    /// The assembler changes a client's key, or a copy of the export loses or moves a cent.
    fn refuses_any_other_money(&self, digest: &str) {
        let new = &self.new;
        let genesis: Value =
            serde_json::from_slice(&fs::read(new.path().join("genesis.json")).unwrap()).unwrap();
        let [client, other] = [0, 1].map(|id| genesis["clients"][id]["key"].as_str().unwrap());
        for (file, from, to, refusal) in [
            ("genesis.json", client, other, "other keys"),
            ("export/opening.json", r#""format": 2"#, r#""format": 3"#, "an export of format 3"),
            ("export/accounts.csv", "\n8,2,EUR,1.00", "\n8,2,EUR,0.99", "the old network had"),
            ("export/accounts.csv", "\n8,2,EUR,1.00", "\n8,0,EUR,1.00", "not the agreed one"),
        ] {
            let path = new.path().join(file);
            let text = fs::read_to_string(&path).unwrap();
            fs::write(&path, text.replacen(from, to, 1)).unwrap();
            new.fails(
                &format!("genesis install genesis.json --export export --home node-0 --digest {digest}"),
                1,
                refusal,
            );
            fs::write(&path, text).unwrap();
        }
    }

    fn install(&mut self, founders: usize, digest: &str) {
        for n in 0..founders {
            let blanks =
                [("FOUNDER_FILES", "founder-*.json"), ("NEW_DIR", &format!("node-{n}")), ("DIGEST", digest)];
            self.run(&self.new, "genesis install", &blanks, "");
            self.new.start(n);
        }
        self.new.genesis = digest.parse().unwrap();
        self.new.use_nodes(0..founders);
        (0..founders).for_each(|n| self.new.await_role(n, Role::Voting));
    }

    /// Client 1 has the same number, key and accounts in both.
    fn neither_network_takes_the_others_requests_or_receipts(&self) {
        let clients = [self.old.client(0..3), self.new.client(0..2)];
        assert_ne!(clients[0].network().id(), clients[1].network().id());
        let clusters = [&self.old, &self.new];
        for (own, other) in [(0, 1), (1, 0)] {
            let (home, abroad) = (clusters[own], clusters[other]);
            // This sequence is unused in both.
            let signer = home.signer(&clients[own]);
            let request = (0..=10 + own).map(|_| transfer(&signer)).last().unwrap();
            let balance = abroad.json("balance 5")["balance"].take();
            let refused = abroad.runtime.block_on(clients[other].submit(&request, PATIENCE)).unwrap_err();
            assert!(refused.to_string().contains("signature"), "{refused}");
            assert_eq!(abroad.json("balance 5")["balance"], balance);
            let saved = home.runtime.block_on(clients[own].submit(&request, DEADLINE)).unwrap();
            assert_eq!(*saved.entry.request().unwrap().1, Outcome::Done);

            home.succeeds(&format!("receipt get client:1 {} --out receipt.json", 10 + own));
            let verify = format!("receipt verify {}", home.path().join("receipt.json").display());
            home.succeeds(&verify);
            for options in ["", "--offline"] {
                abroad.fails(&format!("{verify} {options}"), 1, "NOT verified");
            }
        }
    }

    /// Runs the runbook's command that begins so, with some more options.
    fn run(&self, cluster: &Cluster, beginning: &str, blanks: &Blanks, more: &str) -> Value {
        let command = format!("{} {more} --json", self.manual.take(beginning, blanks));
        serde_json::from_str(&shell::succeeds(shell::shell(cluster.path(), &command))).unwrap()
    }
}
