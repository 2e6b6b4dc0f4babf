//! The profiles and the credentials that founding wrote, while the committee changes and nobody edits them.

use std::time::Duration;

use epochal_client::{Client, Network, Options};
use epochal_node::{Config, Home};
use epochal_protocol::{AccountId, LightClient};

use super::*;

const PAY: &str = "epochal transfer --from 3 --to 4 --amount 1minor --key payments.key --timeout 2min";

#[test]
fn a_founding_profile_pays_after_every_founder_has_left_or_moved() {
    let manual = Manual::read();
    let mut banks = Banks::new(&manual);
    banks.found();
    // Nothing uses this copy until three of its four endpoints are gone.
    banks.run('a', "mkdir unused && cp home/{epochal.toml,own.token,banks.pem} unused");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let running = banks.sdk('c');
    let read = || runtime.block_on(running.balance(AccountId(0), Duration::from_secs(120))).unwrap();
    let refresh = || {
        until("enough vouch", || {
            runtime.block_on(running.refresh(Duration::from_secs(120))).is_ok_and(|enough| enough)
        })
    };
    read();

    banks.join();
    banks.run('d', "epochal validator leave --as 3 --key operator.key");
    banks.carry("epochal governor close");
    until("the newcomer votes", || banks.run(NEWCOMER, "epochal status").contains("(member 4), voting"));
    banks.nodes[3].0.kill().unwrap();
    for bank in ['b', 'c'] {
        banks.relocate(bank);
        refresh();
    }
    let said = banks.run('a', "! epochal balance 0 --timeout 5s --profile unused/epochal.toml 2>&1");
    assert!(said.contains("put their present endpoints in the profile"), "{said}");

    banks.relocate('a');
    banks.run('a', PAY);
    refresh();
    read();

    // This profile has missed every move, its own bank's too, so it needs the edit that the guide describes.
    banks.run('b', "! epochal balance 0 --timeout 3s");
    for bank in ['a', 'b'] {
        let (old, new) = (banks.url(bank), banks.home(bank).config().unwrap().api_url.unwrap());
        banks.run('b', &format!("cd home; sed -i 's,{old},{new},' epochal.toml; (echo 'endpoint: {new}'; cat ../../{bank}/home/api.pem) >> banks.pem"));
    }
    banks.run('b', "epochal balance 0");

    let as_d = format!(
        "epochal status --endpoint {} --token-file ../d/home/own.token --json 2>&1 || true",
        banks.url(NEWCOMER)
    );
    assert!(banks.run(NEWCOMER, &as_d).contains("voting"));
    banks.carry("epochal governor remove 3");
    until("the removed bank is shut out", || banks.run(NEWCOMER, &as_d).contains("token_rejected"));
}

#[test]
fn a_founder_refuses_a_genesis_that_lists_another_endpoint_for_it() {
    let cluster = crate::cluster::Cluster::found(&[1000], "");
    let path = cluster.path().join("genesis.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&cluster.endpoint(0), &cluster.endpoint(1)))
        .unwrap();
    let digest = cluster.json("genesis digest genesis.json")["digest"].take();
    let install = format!("genesis install genesis.json --home node-0 --digest {}", digest.as_str().unwrap());
    cluster.fails(&install, 1, "lists other endpoints or credentials");
}

#[test]
fn a_credential_on_the_ledger_works_at_every_bank_until_its_own_revokes_it() {
    let manual = Manual::read();
    let mut banks = Banks::new(&manual);
    banks.found();
    let is_let_in = |bank| {
        let ask = format!(
            "epochal status --endpoint {} --token-file payroll.token --json 2>&1 || true",
            banks.url(bank)
        );
        let said = banks.run('a', &ask);
        assert!(said.contains("token_rejected") || said.contains("voting"), "{said}");
        said.contains("voting")
    };
    let sign = |line: &str| banks.run('a', &format!("epochal member {line} --as 0 --key operator.key"));
    banks.run('a', "env -u EPOCHAL_HOME epochal credential payroll --out payroll.token");
    assert_eq!(FOUNDERS.map(is_let_in), [false; 4]);
    for (line, is_valid) in [
        ("add-credential payroll.token --read-all", true),
        ("add-credential payroll.token --read-all --expires 1s", false),
        ("add-credential payroll.token --read-all --expires 1day", true),
        ("revoke-credential payroll.token", false),
    ] {
        sign(line);
        until(line, || FOUNDERS.map(is_let_in) == [is_valid; 4]);
    }
}

impl Banks<'_> {
    fn home(&self, bank: char) -> Home {
        Home::at(self.folder.path().join(format!("{bank}/home")))
    }

    /// A client with that bank's profile, and no trust file.
    pub(super) fn sdk(&self, bank: char) -> Client {
        let home = self.home(bank);
        let file = |name: &str| fs::read_to_string(home.path().join(name)).unwrap();
        let options = Options { token: Some(file("own.token")), ca_pem: Some(file("banks.pem").into()) };
        let network = Network::new(LightClient::new(home.trusted().unwrap().checkpoint).unwrap());
        Client::new(network, [bank].into_iter().chain(FOUNDERS).map(|bank| self.url(bank)).collect(), options)
    }

    /// Restarts a founder's node with its API at a new address, behind a new certificate, and only then tells the ledger.
    fn relocate(&mut self, bank: char) {
        let (member, home) = (bank as usize - 'a' as usize, self.home(bank));
        self.nodes[member].0.kill().unwrap();
        self.nodes[member].0.wait().unwrap();
        let api_listen = SocketAddr::from((self.host, 18100 + bank as u16));
        let url = format!("https://{api_listen}");
        home.set_config(&Config { api_listen, api_url: Some(url.clone()), ..home.config().unwrap() })
            .unwrap();
        let issued = rcgen::generate_simple_self_signed([self.host.to_string()]).unwrap();
        fs::write(home.path().join("api.pem"), issued.cert.pem()).unwrap();
        fs::write(home.path().join("api.key"), issued.signing_key.serialize_pem()).unwrap();
        self.start(bank, "node --home /var", &[HOME]);
        until("it says what to do", || self.run(bank, "cat node.log").contains("clients cannot find it"));
        let signing = format!(
            "--as {member} --key operator.key --endpoint {url} --ca-file home/api.pem --timeout 2min"
        );
        self.step(bank, "validator set-endpoints --home", &[("DIR", "home"), ("…", &signing)]);
        self.run('a', "epochal balance 0 --timeout 2min");
    }
}
