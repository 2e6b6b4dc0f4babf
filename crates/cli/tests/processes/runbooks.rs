//! One network's life, by the documents: every command that they show is run, over TLS and with S3.
//!
//! Bank A founds it and is a quorum alone. Bank E joins with little stake, and suffers each mishap.

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Command, Stdio};

use epochal_node::Home;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::command::{Child, eventually, own_address, until};
use crate::manual::{Blanks, Manual, blocks, fill};
use crate::{auditing, onboarding, s3, shell};

const A: u16 = 0;
const E: u16 = 1;
const OBSERVER: u16 = 2;
const HOME: &str = "/var/lib/epochal";
const PAIRING: &str = "cosigner.pairing";
const ETC: (&str, &str) = ("/etc/epochal/", "");
const BUCKET: (&str, &str) = ("s3://bucket/", "s3://history/");
const AS_E: (&str, &str) = ("…", "--as 1 --key operator-e.key");

#[test]
fn every_command_that_the_documents_show_works() {
    let (folder, bucket) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let (_server, s3) = s3::serve(bucket.path());
    let (manual, host) = (Manual::read(), own_address());
    let mut banks = Banks { nodes: BTreeMap::new(), cosigners: BTreeMap::new(), manual, folder, host, s3 };
    banks.found();
    banks.join();
    banks.add_an_observer();
    banks.publish_endpoints_and_credentials();
    banks.replace_a_disk();
    banks.replace_the_cosigner();
    banks.replace_each_key();
    banks.recover_a_stolen_operator_key();
    banks.lose_the_quorum();
    banks.be_removed_and_return();
    banks.cancel_a_join_and_judge_nobody();
    banks.raise_a_quota_and_allow_a_version();
    banks.change_the_rules();
    banks.govern_the_history();
    banks.leave();
    banks.audit();
    onboarding::found_and_join(&banks.manual);
    assert_eq!(banks.manual.untaken(), [""; 0], "the documents show these, and nothing runs them");
}

/// The runbooks, in the order in which they are followed.
impl Banks {
    fn found(&mut self) {
        let ip = format!("IP:{}", self.host);
        self.step("openssl req", &[ETC, ETC, ("DNS:a.example", &ip)]);
        self.run("cp api.pem banks.pem");
        self.step("completions", &[("/etc/bash_completion.d/epochal", "completions")]);
        let complete = "COMP_WORDS=(epochal validator le) COMP_CWORD=2; _epochal epochal le validator";
        assert_eq!(self.run(&format!(". completions; {complete}; echo $COMPREPLY")), "leave");

        let keys = self.step("keygen operator.key payments", &[]);
        let (operator, client) = keys.split_once('\n').unwrap();
        self.step("keygen payments", &[("payments", "unused")]);
        let [g0, g1, g2] = ["g0", "g1", "g2"].map(|name| self.keygen(name));
        let (address, admin) =
            (self.address(A), self.listeners(A) + " --tls-certificate api.pem --tls-key api.key");
        let pairing = self.set_up_cosigner(A);
        let place =
            [(HOME, "node-0"), ("a.example:7100", &address), ("127.0.0.1:7300", &admin), (PAIRING, &pairing)];
        self.step(
            "genesis founder --home",
            &[&place[..], &[("PUBLIC_KEY", operator), ("PUBLIC_KEY", client)]].concat(),
        );
        let rules = ("--name", "--absences-to-remove 1 --recovery-delay 2s --name");
        self.step("genesis assemble bank", &[("KEY", &g0), ("KEY", &g1), ("KEY", &g2), rules]);
        let digest = self.field(&self.manual.take("genesis digest", &[]), "digest");
        self.step("genesis install genesis", &[(HOME, "node-0"), ("DIGEST", &digest), (" --start", "")]);

        self.run("epochal credential all --read-all --out api.token --home node-0");
        let history = fill(&blocks("docs/operate/storage.md", "toml"), &[BUCKET]) + "segment_kib = 32\n";
        self.write("settings", &(blocks("docs/operate/operating.md", "toml") + &history));
        self.run("cat settings >> node-0/config.toml && cp genesis.json node-0/");
        self.start(A, &self.manual.take("node --home /var", &[(HOME, "node-0")]));

        // Of two endpoints both must answer, and bank E's is often down.
        let a = self.api(A);
        let others = r#", "https://b.example:7200", "https://c.example:7200", "https://d.example:7200""#;
        let endpoints = [("a.example:7200", &*a), (others, "")];
        let profile = fill(&blocks("docs/pay/connecting.md", "toml"), &endpoints);
        let own = [("client = 7", "client = 0"), ("…64 hexadecimal digits…", &digest)];
        self.write("epochal.toml", &fill(&profile, &own));
        self.awaits(A, "voting, ready");
        let home = ("DIR", "node-0");
        self.step("credential payroll", &[home]);
        let listed = self.field("epochal credential other --out other.token", "digest");
        self.step(
            "credential NAME --digest",
            &[("NAME", "other"), ("DIGEST", &listed), ("NUMBER", "1"), home],
        );
        self.step("credential NAME --member", &[("NAME", "other"), ("NUMBER", "2"), home]);
        self.step("credential NAME --revoke", &[("NAME", "other"), home]);
        let door = [("node.bank.example:7200", &*a), ("bank-ca.pem", "api.pem")];
        self.step("status --endpoint https", &door);
        let token = self.step("token --endpoint https", &door[..1]);
        assert!(
            self.step("curl --cacert", &[door[0], door[1], ("TOKEN", &token)]).contains(r#""ready":true"#)
        );
    }

    fn join(&mut self) {
        let [operator, treasury] = ["operator-e", "treasury"].map(|name| self.keygen(name));
        let node = self.keygen_for("node-1", &format!("applicant:{operator}"));
        self.governors(
            "governor admit --name",
            &[("KEY", &operator), ("KEY", &node), ("e.example:7100", &self.address(E))],
        );
        let pairing = self.set_up_cosigner(E);
        self.start_empty(E, &format!("--cosigner {pairing}"));
        self.step("member register-client", &[("PUBLIC_KEY", &treasury), AS_E]);
        self.step("account open", &[("…", "--as 1 --key treasury.key")]);
        self.run("epochal transfer --from 0 --to 10 --amount 5000minor");
        self.awaits(E, "observing, ready");
        self.name_the_cosigner();
        self.take_a_seat();
    }

    fn name_the_cosigner(&self) {
        self.awaits(E, "name-cosigner");
        let status = self.run(&format!("epochal status --json --endpoint https://{}", self.api(E)));
        let status: Value = serde_json::from_str(&status).unwrap();
        let [node_key, cosigner] =
            ["node_key", "unnamed_cosigner"].map(|field| status[field].as_str().unwrap());
        self.step("validator name-cosigner", &[("NODE_KEY", node_key), ("COSIGNER_KEY", cosigner), AS_E]);
    }

    fn add_an_observer(&mut self) {
        self.step(
            "validator add-observer",
            &[("PUBLIC_KEY", &self.keygen_for("node-2", "observer:1")), AS_E],
        );
        self.start_empty(OBSERVER, "");
        self.awaits(OBSERVER, "observing, ready");
        self.stop(OBSERVER);
    }

    fn publish_endpoints_and_credentials(&self) {
        let as_a = ("…", "--as 0 --key operator.key");
        self.step("credential service", &[]);
        self.step("member add-credential service", &[as_a]);
        self.step("member revoke-credential service", &[as_a]);
        self.step("validator set-endpoints https", &[as_a]);
        self.step("validator set-endpoints --home", &[("DIR", "node-0"), as_a]);
    }

    fn replace_a_disk(&mut self) {
        let home = ("DIR", "node-1");
        self.step("backup --home", &[home, ("BACKUP", "backup")]);
        self.restart_after("voting", |this| {
            this.step("verify --home", &[home]);
            this.step("verify --backup", &[("BACKUP", "backup"), home]);
            this.run("rm -r node-1/data");
            this.step("restore --home", &[home, ("BACKUP", "backup")]);
        });
        let endpoint = format!("https://{}", self.api(E));
        self.step("status --wait-until whole --endpoint", &[("URL", &endpoint)]);
        // This network is too small to be sure of a margin, so the wait may have to be cut short.
        let spare = self.manual.take("status --wait-until spare --endpoint", &[("URL", &endpoint)]);
        self.run(&format!("timeout 2 {spare} || test $? = 124"));
        self.restart_after("voting", |this| {
            this.run("rm -r node-1/data");
            this.step("trust renew DIGEST --home", &[home, ("DIGEST", &this.trusted("digest"))]);
        });

        self.stop(E);
        self.run("cp -p node-1/cosigner.pairing saved.pairing && rm -r node-1");
        self.start_empty(E, "--cosigner saved.pairing --cosigner-shares-machine");
        self.votes_after_a_close();
    }

    fn replace_the_cosigner(&mut self) {
        self.cosigners.remove(&E);
        self.awaits(E, "cosigner    UNREACHABLE");
        self.run("rm -r cosigner-1 cosigner-1.pairing");
        let pairing = self.set_up_cosigner(E);
        self.restart_after("observing", |this| {
            this.step(
                "cosigner pair --home DIR --cosigner FILE --replace",
                &[("DIR", "node-1"), ("FILE", &pairing)],
            );
            // `upgrading` has homes that need it.
            assert!(
                this.step("migrate --home", &[(HOME, "node-1"), (PAIRING, &pairing)])
                    .contains("no migration")
            );
        });
        self.name_the_cosigner();
        self.votes_after_a_close();
    }

    fn replace_each_key(&mut self) {
        let pay = |key| format!("epochal transfer --from 10 --to 0 --amount 1minor --as 1 --key {key}.key");
        self.step("member revoke-client", &[("N", "1"), AS_E]);
        self.run(&format!("! {}", pay("treasury")));
        // A request that validators decline has no receipt, so the command keeps it.
        self.run("rm unsettled-client1-*.json");
        self.step("member rotate-client", &[("N", "1"), ("PUBLIC_KEY", &self.keygen("client")), AS_E]);
        self.run(&format!("{} --idempotency-key rotated", pay("client")));
        self.step("outbox rekey", &[("FILE", "treasury.key --key client.key")]);

        self.restart_after("observing", |this| _ = this.run("rm -r node-1/keys"));
        self.votes_after_a_close();

        self.step("validator rotate-node-key", &[("PUBLIC_KEY", &self.keygen_for("next", "node:1")), AS_E]);
        self.restart_after("voting", |this| _ = this.run("mv next.key node-1/node.key"));
        self.close();
        until("the seat has moved", || !self.run("epochal status").contains("has a new node key"));
        self.awaits(E, "voting, ready");

        self.step("member rotate-operator-key", &[("PUBLIC_KEY", &self.keygen("next")), AS_E]);
        self.run("mv next.key operator-e.key");
        assert!(self.step("log", &[]).contains("changes its operator key"));

        self.governors("governor replace", &[("GOVERNOR", "1"), ("PUBLIC_KEY", &self.keygen("next"))]);
        self.run("! epochal governor close 0 --as 1 --key g1.key && mv next.key g1.key");
        self.run("rm unsettled-governor1-*.json");
    }

    fn recover_a_stolen_operator_key(&self) {
        let [recovery, thiefs, next] = ["recovery", "thiefs", "next"].map(|name| self.keygen(name));
        self.step("member set-recovery-key", &[("PUBLIC_KEY", &recovery), AS_E]);
        let recover = self.manual.take(
            "member recover-operator-key",
            &[("PUBLIC_KEY", &next), ("…", "--as 1 --key recovery.key")],
        );
        assert!(self.run(&recover).contains("scheduled"));
        self.awaits(A, &format!("operator key may be REPLACED by {next:.64}"));

        let dispute = || self.step("member set-recovery-key", &[("PUBLIC_KEY", &thiefs), AS_E]);
        dispute();
        self.step("member cancel-key-change", &[AS_E]);
        dispute();
        self.awaits(A, "DISPUTED");
        until("the delay has passed", || self.run(&format!("! {recover}")).contains("have not upheld"));
        self.governors("governor uphold", &[("MEMBER", "1"), ("PUBLIC_KEY", &next)]);
        self.run(&recover);
        self.run("! epochal validator leave --as 1 --key operator-e.key && mv next.key operator-e.key");
        self.run("rm unsettled-operator1-*.json");
    }

    fn change_the_rules(&self) {
        self.governors("governor set-rules --epoch", &[]);
        self.awaits(A, "next rules  epoch 12h");
        self.close();
        self.awaits(A, "\nrules       epoch 12h, trusting 14days, unbonding 21days, minimum stake 500");
        self.run("! epochal governor set-rules --unbonding-period 20days --as 0 --key g0.key");
        self.run("! epochal governor approve 1 --as 0 --key g0.key");
    }

    fn lose_the_quorum(&mut self) {
        self.stop(A);
        let status =
            self.manual.take("status --endpoint URL", &[("URL", &format!("https://{}", self.api(E)))]);
        until("the quorum is missed", || {
            let said = self.run(&status);
            let names_a = said.lines().any(|line| line.contains("Bank A") && line.contains("not connected"));
            said.contains("NO QUORUM") && names_a
        });
        self.run("! epochal transfer --from 0 --to 1 --amount 1minor --sequence 1 --timeout 1s");
        self.start(A, "epochal node --home node-0");
        self.run("epochal submit unsettled-*.json");
    }

    fn be_removed_and_return(&mut self) {
        self.restart_after("observing", |this| {
            this.close();
            this.governors("governor remove", &[("MEMBER", "1")]);
            this.close();
            this.run("! epochal validator stake 1000 --from 10 --as 1 --key operator-e.key");
            this.governors("governor set-ceiling", &[("MEMBER", "1"), ("STAKE", "1000")]);
        });
        self.take_a_seat();
    }

    fn cancel_a_join_and_judge_nobody(&self) {
        let rise = "epochal validator stake 1001 --from 10 --as 1 --key operator-e.key";
        self.governors("governor set-ceiling", &[("MEMBER", "1"), ("STAKE", "2000")]);
        self.governors("governor cancel-join", &[("MEMBER", "1")]);
        assert!(self.run(&format!("! {rise}")).contains("ceiling"));
        // No command makes evidence; the ledger's tests and the simulator see these through.
        for decision in ["governor acquit", "governor evict"] {
            let motion = self.manual.take(decision, &[("MEMBER", "1"), ("…", "--as 0 --key g0.key")]);
            assert!(self.run(&format!("! {motion}")).contains("no evidence against the member"));
        }
    }

    fn raise_a_quota_and_allow_a_version(&self) {
        self.governors("governor set-quota", &[("MEMBER", "1")]);
        assert!(self.step("status --json", &[]).contains("200000"));
        self.governors("governor set-spare-stake", &[("STAKE", "77")]);
        let status: serde_json::Value = serde_json::from_str(&self.step("status --json", &[])).unwrap();
        assert_eq!(status["spare_stake"], 77);
        assert!(self.step("--version", &[]).ends_with("protocol 5)"));
        assert_eq!(status["version"], 5);
        self.governors("governor allow-version", &[("VERSION", "6")]);
        self.awaits(A, "the governors allow 6");
    }

    fn govern_the_history(&self) {
        self.governors("governor add-archive", &[]);
        self.governors("governor drop-archive", &[]);
        self.governors("governor waive-history", &[("FIRST", "1"), ("LAST", "1")]);
        self.governors("governor waive-checkpoints", &[("POSITION", "2")]);
    }

    fn leave(&mut self) {
        let signer = ("--as 2 --key operator.key", AS_E.1);
        self.step(
            "validator leave --as",
            &[signer, ("ID", &self.trusted("network")), ("sequence 4", "sequence 40")],
        );
        self.step("submit leave", &[]);
        self.close();
        self.awaits(E, "safe to switch off");
        self.stop(E);
        // Unbonding takes three weeks here; `membership` sees it through.
        let withdraw = self.manual.take("validator withdraw", &[("ACCOUNT", "10"), AS_E]);
        assert!(self.run(&format!("! {withdraw}")).contains("no stake has finished unbonding"));

        self.governors("governor set-bic MEMBER", &[("MEMBER", "1"), ("--none", "BANKESMM")]);
        self.governors("governor set-bic MEMBER", &[("MEMBER", "1")]);
        self.governors("governor remove", &[("MEMBER", "1")]);
        let directory = self.step("directory", &[]);
        assert!(
            directory.contains("Member 1 \"Bank E\": REMOVED") && !directory.contains("BANKESMM"),
            "{directory}"
        );
        assert!(self.run("! epochal transfer --from 0 --to 10 --amount 1minor").contains("has been removed"));
    }

    fn audit(&self) {
        let digest = self.trusted("digest");
        self.step("trust renew DIGEST", &[("DIGEST", &digest)]);
        self.write("filler.csv", &format!("from,to,amount_minor\n{}", "0,0,1\n".repeat(1000)));
        let audit = self.manual.take("audit genesis.json --archive", &[BUCKET]);
        until("the last close is in a sealed segment, in S3", || {
            self.run("epochal transfer --batch filler.csv");
            self.field(&audit, "digest") == digest
        });
        self.step("verify --archive", &[BUCKET, ("DIGEST", &digest)]);

        self.run("epochal receipt get client:0 0 --out receipt.json");
        self.step("receipt verify FILE", &[("FILE", "receipt.json")]);
        assert!(self.step("statement ACCOUNT", &[("ACCOUNT", "10")]).contains("50.00"));
        self.step("log --json", &[]);
        let genesis = Home::at(self.folder.path().join("node-0")).trusted().unwrap().checkpoint;
        auditing::write_evidence(self.folder.path(), &genesis, [1, 2]);
        self.step("evidence verify", &[("FILE", "conflict"), ("ID", &self.trusted("network"))]);
    }
}

struct Banks {
    nodes: BTreeMap<u16, Child>,
    cosigners: BTreeMap<u16, Child>,
    manual: Manual,
    folder: TempDir,
    host: Ipv4Addr,
    s3: SocketAddr,
}

/// What several runbooks do.
impl Banks {
    fn shell(&self, script: &str) -> Command {
        let mut shell = shell::shell(self.folder.path(), script);
        shell.envs(
            s3::settings(self.s3).iter().map(|(name, value)| (format!("AWS_{}", name.to_uppercase()), value)),
        );
        shell
    }

    fn run(&self, script: &str) -> String {
        shell::succeeds(self.shell(script)).trim().into()
    }

    fn step(&self, beginning: &str, blanks: &Blanks) -> String {
        self.run(&self.manual.take(beginning, blanks))
    }

    fn field(&self, command: &str, name: &str) -> String {
        let printed: Value = serde_json::from_str(&self.run(&format!("{command} --json"))).unwrap();
        printed[name].as_str().unwrap().into()
    }

    fn trusted(&self, name: &str) -> String {
        self.field(&self.manual.take("trust show", &[]), name)
    }

    fn write(&self, file: &str, text: &str) {
        fs::write(self.folder.path().join(file), text).unwrap();
    }

    fn keygen(&self, name: &str) -> String {
        self.run(&format!("epochal keygen {name}.key"))
    }

    fn keygen_for(&self, name: &str, key_use: &str) -> String {
        self.step("keygen node.key --for", &[("node", name), ("USE", key_use)])
    }

    /// One governor makes a motion, and another approves it by its number.
    fn governors(&self, beginning: &str, blanks: &Blanks) {
        self.step(beginning, &[blanks, &[("…", "--as 0 --key g0.key")]].concat());
        let listed: Value = serde_json::from_str(&self.run("epochal governor motions --json")).unwrap();
        self.step("governor motions", &[]);
        self.step(
            "governor approve NUMBER",
            &[("NUMBER", &listed["number"].to_string()), ("…", "--as 1 --key g1.key")],
        );
    }

    fn close(&self) {
        let before = self.trusted("digest");
        self.governors("governor close", &[]);
        until("the epoch closes", || self.trusted("digest") != before);
    }

    fn take_a_seat(&self) {
        self.step("validator stake", &[("1000000", "1000"), ("ACCOUNT", "10"), AS_E]);
        self.votes_after_a_close();
    }

    fn votes_after_a_close(&self) {
        self.awaits(E, "observing, ready");
        self.close();
        self.awaits(E, "voting, ready");
    }

    fn address(&self, node: u16) -> String {
        format!("{}:{}", self.host, 17100 + node)
    }

    fn api(&self, node: u16) -> String {
        format!("{}:{}", self.host, 17200 + node)
    }

    /// Takes the place of the admin port's address, since the nodes share a machine.
    fn listeners(&self, node: u16) -> String {
        format!(
            "{}:{} --peer-listen {} --api-listen {}",
            self.host,
            17300 + node,
            self.address(node),
            self.api(node)
        )
    }

    fn awaits(&self, node: u16, words: &str) {
        let status = format!("epochal status --endpoint https://{} || true", self.api(node));
        until(&format!("node {node} says `{words}`"), || self.run(&status).contains(words));
    }

    fn start(&mut self, node: u16, command: &str) {
        let script = format!("exec {command} --stop-with-stdin &>> node-{node}.log");
        self.nodes.insert(node, Child(self.shell(&script).stdin(Stdio::piped()).spawn().unwrap()));
    }

    /// Returns its pairing file, with the option that lets it share this machine.
    fn set_up_cosigner(&mut self, node: u16) -> String {
        let at = |base: u16| SocketAddr::from((self.host, base + node));
        let (home, file) = (format!("cosigner-{node}"), format!("cosigner-{node}.pairing"));
        let child =
            onboarding::set_up_cosigner(&self.manual, [&home, &file], [at(17400), at(17500)], |script| {
                self.shell(script)
            });
        self.cosigners.insert(node, child);
        file + " --cosigner-shares-machine"
    }

    fn stop(&mut self, node: u16) {
        let mut child = self.nodes.remove(&node).unwrap();
        kill_process(Pid::from_child(&child.0), Signal::TERM).unwrap();
        assert!(eventually("it stops", || child.0.try_wait().unwrap()).success());
    }

    /// Joins, and resumes with the same command. The profile that it leaves must work.
    fn start_empty(&mut self, node: u16, options: &str) {
        let (home, key) = (format!("node-{node}"), format!("node-{node}.key"));
        let (peer, admin, digest) = (self.api(A), self.listeners(node), self.trusted("digest"));
        let place = [(HOME, &*home), ("node.key", &key), ("127.0.0.1:7300", &admin), ETC, ETC];
        let own = self.api(node);
        let blanks =
            [&place[..], &[("a.example:7200", &peer), ("e.example:7200", &own), ("DIGEST", &digest)]]
                .concat();
        let join = format!("{} {options}", self.manual.take("join --home", &blanks));
        self.start(node, &join);
        until("it has a home", || self.folder.path().join(&home).join("trusted.checkpoint").exists());
        self.nodes.remove(&node);
        self.start(node, &join);
        self.run(&format!("epochal balance 0 --profile {home}/epochal.toml"));
    }

    fn restart_after(&mut self, role: &str, work: impl FnOnce(&Self)) {
        self.stop(E);
        work(self);
        self.start(E, &self.manual.take("node --home DIR", &[("DIR", "node-1")]));
        self.awaits(E, &format!("{role}, ready"));
    }
}

impl Drop for Banks {
    fn drop(&mut self) {
        if std::thread::panicking() {
            _ = self.shell("tail -n 15 node-*.log >&2").status();
        }
    }
}
