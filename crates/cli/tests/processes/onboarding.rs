//! Founding and joining by the runbooks, with each bank in a folder of its own, counting every command that they take.
//!
//! The banks only copy public files to one another. Nothing is edited, and no node is restarted.

mod committee;
mod second_site;

use std::cell::Cell;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::process::{Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

use crate::command::{Child, eventually, own_address, until};
use crate::manual::{Blanks, Manual};
use crate::shell;

const FOUNDERS: [char; 4] = ['a', 'b', 'c', 'd'];
const NEWCOMER: char = 'e';
const HOME: (&str, &str) = ("/var/lib/epochal", "home");
const PAIRING: (&str, &str) = ("cosigner.pairing", "cosigner.pairing --cosigner-shares-machine");

struct Banks<'a> {
    nodes: Vec<Child>,
    cosigners: Vec<Child>,
    manual: &'a Manual,
    folder: TempDir,
    host: Ipv4Addr,
    commands: Cell<u32>,
}

pub fn found_and_join(manual: &Manual) {
    let mut banks = Banks::new(manual);
    banks.found();
    assert_eq!(banks.commands.take(), 24);
    banks.join();
    assert_eq!(banks.commands.take(), 11);

    banks.carry("epochal governor close");
    until("the newcomer votes", || {
        banks.run(NEWCOMER, "epochal status").contains("Bank e (member 4), voting")
    });
    banks.run(NEWCOMER, "epochal transfer --from 10 --to 0 --amount 1minor");

    for (bank, account) in [('a', "-0"), (NEWCOMER, "-10")] {
        let ask = |what: &str| banks.run(bank, &format!("epochal {what} --endpoint {}", banks.url(bank)));
        assert!(ask("account list").contains(account) && ask("feed").contains(account));
    }

    banks.list_only_the_invited_by_hand();
    banks.cannot_pass_for_one_another();

    // Each profile fails over to the other banks' nodes.
    banks.nodes.remove(0);
    banks.run('a', "epochal transfer --from 0 --to 1 --amount 1minor --key payments.key");
}

/// Follows the runbook, with each command in a `shell`. Returns once the cosigner listens.
pub fn set_up_cosigner(
    manual: &Manual,
    [home, file]: [&str; 2],
    [address, admin]: [SocketAddr; 2],
    shell: impl Fn(&str) -> Command,
) -> Child {
    let (home, place, admin) =
        (("/var/lib/epochal-cosigner", home), format!("{address} --listen {address}"), admin.to_string());
    let blanks = [home, ("cosigner.internal:7400", &place), ("127.0.0.1:7500", &admin), (PAIRING.0, file)];
    shell::succeeds(shell(&manual.take("cosigner init --home", &blanks)));
    let run = format!("exec {} --stop-with-stdin &> {}.log", manual.take("cosigner --home", &[home]), home.1);
    let child = Child(shell(&run).stdin(Stdio::piped()).spawn().unwrap());
    until("the cosigner listens", || TcpStream::connect(address).is_ok());
    child
}

impl<'a> Banks<'a> {
    fn new(manual: &'a Manual) -> Self {
        let (folder, host) = (TempDir::new().unwrap(), own_address());
        for bank in FOUNDERS.into_iter().chain([NEWCOMER]) {
            fs::create_dir(folder.path().join(bank.to_string())).unwrap();
        }
        Self { nodes: Vec::new(), cosigners: Vec::new(), manual, folder, host, commands: Cell::new(0) }
    }

    fn found(&mut self) {
        self.found_with("");
    }

    /// `rules` are more options for `genesis assemble`.
    fn found_with(&mut self, rules: &str) {
        for bank in FOUNDERS {
            self.set_up_cosigner(bank);
            let [operator, client] = self.make_keys(bank);
            let (name, file) = (format!("Bank {bank}"), format!("bank-{bank}.json"));
            let (address, listeners) = self.place(bank);
            let place =
                [HOME, ("Bank A", &name), ("a.example:7100", &address), ("127.0.0.1:7300", &listeners)];
            let own = [("PUBLIC_KEY", &*operator), ("PUBLIC_KEY", &client), ("bank-a.json", &file), PAIRING];
            self.step(bank, "genesis founder --home", &[&place[..], &own].concat());
            self.send(bank, &file, &FOUNDERS);
        }
        let [g0, g1, g2] = ['a', 'b', 'c'].map(|bank| self.step(bank, "keygen governor", &[]));
        let said = self.step(
            'a',
            "genesis assemble bank",
            &[("KEY", &g0), ("KEY", &g1), ("KEY", &g2), ("--name", &format!("{rules} --name"))],
        );
        assert!(said.contains("Bank d") && said.contains("3, of whom 2 decide"), "{said}");
        let digest = said.split_whitespace().last().unwrap();
        self.send('a', "genesis.json", &FOUNDERS);
        for bank in FOUNDERS {
            self.start(bank, "genesis install genesis.json bank", &[HOME, ("DIGEST", digest)]);
        }
        for bank in FOUNDERS {
            until("it votes", || self.run(bank, "epochal status || true").contains("voting, ready"));
        }
    }

    fn join(&mut self) {
        self.set_up_cosigner(NEWCOMER);
        let ([operator, _], (address, listeners)) = (self.make_keys(NEWCOMER), self.place(NEWCOMER));
        let place =
            [HOME, ("Bank E", "Bank e"), ("e.example:7100", &address), ("127.0.0.1:7300", &listeners)];
        self.step(NEWCOMER, "apply --home", &[&place[..], &[("PUBLIC_KEY", &*operator), PAIRING]].concat());
        self.send(NEWCOMER, "bank-e.json", &FOUNDERS);
        self.carry(&self.manual.take("governor admit bank-e", &[(" …", "")]));
        for bank in ['c', 'd'] {
            let file = format!("invitation-{bank}.json");
            self.step(bank, "invite bank-e", &[HOME, ("invitation-a.json", &file)]);
            self.send(bank, &file, &[NEWCOMER]);
        }
        let false_one = format!("jq '.digest = \"{}\"' invitation-d.json > false.json", "ab".repeat(32));
        let said =
            self.run(NEWCOMER, &format!("{false_one}; ! epochal join invitation-c.json false.json 2>&1"));
        assert!(said.contains("false.json names a checkpoint that is not in the history"), "{said}");
        self.start(NEWCOMER, "join invitation", &[HOME]);
        until("it has a profile", || self.folder.path().join("e/home/trusted.checkpoint").exists());
        let profile = fs::read_to_string(self.folder.path().join("e/home/epochal.toml")).unwrap();
        assert_eq!(
            profile.matches("https://").count(),
            4,
            "its own, its two sponsors' and one more: {profile}"
        );

        let enrol = self.count(self.manual.take("validator enrol 1", &[("NUMBER", "4")]));
        let mut enrolling =
            Child(self.shell(NEWCOMER, &format!("exec {enrol}")).stderr(Stdio::piped()).spawn().unwrap());
        let mut remarks = BufReader::new(enrolling.0.stderr.take().unwrap()).lines();
        let remark = remarks.next().unwrap().unwrap();
        let account = remark.split([' ', ',']).find(|word| word.starts_with("EP")).expect(&remark);
        assert!(enrolling.0.try_wait().unwrap().is_none(), "it waits for the money");
        let batch: String = (0..3).map(|from| format!("{from},{account},400000\n")).collect();
        fs::write(self.folder.path().join("a/stake.csv"), format!("from,to,amount_minor\n{batch}")).unwrap();
        self.run('a', &self.count("epochal transfer --batch stake.csv --key payments.key".into()));
        assert!(
            eventually("it has asked", || enrolling.0.try_wait().unwrap()).success(),
            "{:?}",
            remarks.next()
        );

        let again = self.run(NEWCOMER, &format!("{enrol} 2>&1"));
        assert!(again.contains(account), "a rerun opened another account: {again}");
    }

    fn list_only_the_invited_by_hand(&self) {
        let config = epochal_node::Home::at(self.folder.path().join("c/home")).config().unwrap();
        let members = config.credentials.values().map(|grant| grant.member.map(|member| member.0));
        assert_eq!(Vec::from_iter(members), [Some(4), None]);
    }

    /// Bank b is Byzantine. It leaves a's node with b's certificate, which names the same host.
    fn cannot_pass_for_one_another(&self) {
        let url = |bank| self.url(bank);
        let heard = self.run('a', &format!("epochal token --endpoint {}", url('b')));
        let replay = |bank| {
            let call = format!("-H 'Authorization: Bearer {heard}' {}/v1/get_status", url(bank));
            self.run('b', &format!("curl -sk -o /dev/null -w '%{{http_code}}' {call}"))
        };
        assert_eq!(FOUNDERS.map(replay), ["401", "200", "401", "401"]);

        self.run('b', "cp home/api.pem home/api.key ../a/home/");
        let ask = format!("epochal status --endpoint {} --json 2>&1 || true", url('a'));
        until("b's certificate is refused there", || self.run('c', &ask).contains("certificate_rejected"));
    }

    /// One governor makes a motion, and another approves it by the number in the first one's receipt.
    fn carry(&self, motion: &str) {
        let receipt = self.run('a', &self.count(format!("{motion} --key governor.key --json")));
        let number = serde_json::from_str::<Value>(&receipt).unwrap()["position"].to_string();
        until("the other has seen it", || self.run('b', "epochal governor motions").contains(&number));
        self.step('b', "governor approve NUMBER", &[("NUMBER", &number), ("…", "--key governor.key")]);
    }

    fn set_up_cosigner(&mut self, bank: char) {
        let addresses = [17700, 17900].map(|base| SocketAddr::from((self.host, base + bank as u16)));
        let child = set_up_cosigner(self.manual, ["cosigner", PAIRING.0], addresses, |script| {
            self.shell(bank, &self.count(script.into()))
        });
        self.cosigners.push(child);
    }

    fn make_keys(&self, bank: char) -> [String; 2] {
        let keys = self.step(bank, "keygen operator.key payments", &[]);
        Vec::from_iter(keys.lines().map(String::from)).try_into().unwrap()
    }

    /// The bank's address, and what takes the place of the admin port's, since the nodes share a machine.
    fn place(&self, bank: char) -> (String, String) {
        let at = |base: u32| format!("{}:{}", self.host, base + bank as u32);
        (at(17100), format!("{} --peer-listen {} --api-listen {}", at(17500), at(17100), at(17300)))
    }

    fn url(&self, bank: char) -> String {
        format!("https://{}:{}", self.host, 17300 + bank as u32)
    }

    fn send(&self, from: char, file: &str, to: &[char]) {
        let path = |bank: char| self.folder.path().join(bank.to_string()).join(file);
        for &bank in to.iter().filter(|&&bank| bank != from) {
            fs::copy(path(from), path(bank)).unwrap();
        }
    }

    fn shell(&self, bank: char, script: &str) -> Command {
        let mut shell = shell::shell(&self.folder.path().join(bank.to_string()), script);
        shell.env("EPOCHAL_HOME", HOME.1);
        shell
    }

    fn run(&self, bank: char, script: &str) -> String {
        shell::succeeds(self.shell(bank, script)).trim().into()
    }

    fn count(&self, command: String) -> String {
        self.commands.update(|commands| commands + 1);
        command
    }

    fn step(&self, bank: char, beginning: &str, blanks: &Blanks) -> String {
        self.run(bank, &self.count(self.manual.take(beginning, blanks)))
    }

    fn start(&mut self, bank: char, beginning: &str, blanks: &Blanks) {
        let script =
            format!("exec {} --stop-with-stdin &> node.log", self.count(self.manual.take(beginning, blanks)));
        self.nodes.push(Child(self.shell(bank, &script).stdin(Stdio::piped()).spawn().unwrap()));
    }
}

impl Drop for Banks<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            _ = shell::shell(self.folder.path(), "tail -n 8 */node.log */last.log >&2").status();
        }
    }
}
