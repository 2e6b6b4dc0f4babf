//! The runbooks of `docs/operate/second-site.md`, under load. Bank a moves to its second site, whose folder is `s`.

use std::time::Instant;

use epochal_client::{Options, Signer};
use epochal_protocol::{ClientId, Sender, Sequence};
use rustix::process::{Pid, Signal, kill_process};
use tokio::runtime::Runtime;

use super::*;
use crate::traffic::Traffic;

const PAGE: &str = "docs/operate/second-site.md";
const STANDBY: char = 's';
/// An early close is otherwise refused within an hour of genesis.
const UNRATIONED: &str = "--rekey-interval 1s";
const PROMOTED: &str = "Promoted. This node votes for";
const REPLACED: &str = "this node was REPLACED";
const READY: &str = "This standby is ready to be promoted.";
const CHECK: &str = "epochal standby check standby.papers";

struct Drill<'a> {
    banks: Banks<'a>,
    runtime: Runtime,
    /// What the operator was told on signing.
    signed: String,
    digest: String,
}

/// Whether the output has these words, which the page must tell its reader to expect.
fn has(said: &str, words: &str) -> bool {
    let page = fs::read_to_string(crate::manual::root().join(PAGE)).unwrap();
    assert!(page.contains(&format!("`{words}`")), "the page does not promise `{words}`");
    said.contains(words)
}

#[test]
fn a_standby_takes_the_seat_of_a_lost_site_which_is_then_restored_whole_from_a_snapshot() {
    let (manual, runbook) = (Manual::read(), Manual::of_section(PAGE, "The first site is lost"));
    let mut drill = Drill::prepare(&manual, UNRATIONED);
    let traffic = drill.load();
    drill.signal_first_site(Signal::STOP);
    drill.banks.run('a', "mkdir snapshot && cp -a home cosigner snapshot");
    drill.signal_first_site(Signal::CONT);
    traffic.flows();
    drill.signal_first_site(Signal::KILL);
    let status = runbook.take("status", &[]);
    drill.awaits(STANDBY, &status, "not connected");
    drill.awaits(STANDBY, &status, "observing, ready");
    let (promote, began) = (runbook.take("standby promote", &[HOME]), Instant::now());
    assert!(has(&drill.banks.run(STANDBY, &format!("timeout 90 {promote}")), PROMOTED));
    let took = began.elapsed();
    traffic.flows();
    println!(
        "promoted in {took:?}; the longest time without a receipt was {:?}",
        traffic.longest_gap_since(began)
    );
    assert!(has(&drill.banks.run(STANDBY, &promote), PROMOTED));

    drill.banks.run('a', "rm -r home cosigner && mv snapshot/* .");
    drill.banks.start('a', "cosigner --home", &[("/var/lib/epochal-cosigner", "cosigner")]);
    until("it has started", || drill.banks.run('a', "cat node.log").contains("halves="));
    drill.banks.run('a', "mv node.log cosigner.log");
    drill.banks.start('a', "node --home /var", &[HOME]);
    drill.awaits('a', &status, REPLACED);
    drill.awaits('a', "cat node.log", REPLACED);
    assert_eq!(runbook.untaken(), ["epochal governor close …"]);
    drill.finish(traffic);
}

#[test]
fn a_site_that_was_only_paused_wakes_after_the_promotion_and_finds_itself_replaced() {
    let manual = Manual::read();
    let drill = Drill::prepare(&manual, UNRATIONED);
    let traffic = drill.load();
    drill.signal_first_site(Signal::STOP);
    traffic.flows();
    drill.awaits(STANDBY, "timeout 90 epochal standby promote standby.papers", PROMOTED);
    drill.signal_first_site(Signal::CONT);
    drill.awaits('a', "epochal status", REPLACED);
    drill.finish(traffic);
}

#[test]
fn in_a_planned_move_the_first_site_votes_until_the_close_and_then_says_that_it_was_replaced() {
    let (manual, runbook) = (Manual::read(), Manual::of_section(PAGE, "A planned move"));
    let drill = Drill::prepare(&manual, "");
    let (traffic, status) = (drill.load(), runbook.take("status", &[]));
    let promote = format!("exec {} &> promote.log", runbook.take("standby promote", &[HOME]));
    let mut promoting = Child(drill.banks.shell(STANDBY, &promote).spawn().unwrap());
    drill.awaits(STANDBY, "cat promote.log", "Waiting for a close.");
    assert!(drill.banks.run('a', &status).contains("(member 0), voting"));
    assert!(drill.banks.run(STANDBY, &status).contains("an observer, observing"));

    let began = Instant::now();
    drill.banks.carry(&runbook.take("governor close", &[(" …", "")]));
    assert!(eventually("it is promoted", || promoting.0.try_wait().unwrap()).success());
    drill.awaits(STANDBY, "cat promote.log", PROMOTED);
    drill.awaits('a', &status, REPLACED);
    traffic.flows();
    println!("the longest time without a receipt was {:?}", traffic.longest_gap_since(began));
    let metrics = format!("curl -fsS http://{}:{}/metrics", drill.banks.host, 17500 + 'a' as u32);
    assert!(drill.banks.run('a', &metrics).contains("\nepochal_replaced 1"));
    assert_eq!(runbook.untaken(), [""; 0]);
    drill.finish(traffic);
}

#[test]
fn a_promotion_that_could_not_be_completed_is_refused_with_the_reason_and_sends_nothing() {
    let (manual, runbook) = (Manual::read(), Manual::of_section(PAGE, "Call a standby off"));
    let drill = Drill::prepare(&manual, UNRATIONED);
    let banks = &drill.banks;
    let refuses = |papers: &str, words: &str| {
        let run = |verb| banks.run(STANDBY, &format!("epochal standby {verb} {papers} 2>&1 || true"));
        until(words, || run("check").contains(words));
        let said = run("promote");
        assert!(said.contains(words) && said.contains("nothing was sent"), "{said}");
    };
    refuses("standby.papers --home ../a/home", "for another node");
    banks.run(STANDBY, "jq '.promotion[2] |= .[:100]' standby.papers > cut.papers");
    refuses("cut.papers", "damaged");
    let digest = &drill.digest;
    for swap in [".credential = .as_observer[:64]", ".endpoint.certificates = null"] {
        banks.run('a', &format!("jq '{swap}' standby.json > swapped.json"));
        let sign = format!(
            "epochal standby sign swapped.json --digest {digest} --key operator.key --network {}",
            drill.network()
        );
        let said = banks.run('a', &format!("! {sign} --out swapped.papers 2>&1 && test ! -e swapped.papers"));
        assert!(said.contains("has been altered"), "{said}");
    }
    for (key, network, words) in
        [("a", "ab".repeat(32), "another network"), ("b", drill.network(), "present operator key")]
    {
        banks.run(STANDBY, &format!("epochal standby sign standby.json --digest {digest} --key ../{key}/operator.key --network {network} --out {key}.papers"));
        refuses(&format!("{key}.papers"), words);
    }
    for (children, words) in
        [(&banks.cosigners[4..], "cosigner is not ready"), (&banks.nodes[..2], "the quorum is lost")]
    {
        children.iter().for_each(|child| signal(child, Signal::STOP));
        refuses("standby.papers", words);
        children.iter().for_each(|child| signal(child, Signal::CONT));
        drill.awaits(STANDBY, CHECK, READY);
    }

    let sequences = Vec::from_iter(drill.signed.rsplit(['[', ']']).nth(1).unwrap().split(", "));
    for nth in [1, 0, 2] {
        banks.run('a', &runbook.take("void", &[("NUMBER", "0"), ("SEQUENCE", sequences[nth])]));
    }
    refuses("standby.papers", "these papers are void");
    let [key, credential] = [".as_observer[:64]", ".credential"]
        .map(|field| banks.run('a', &format!("jq -r '{field}' standby.json")));
    banks.run('a', &runbook.take("validator remove-observer", &[("KEY", &key), ("NUMBER", "0")]));
    banks
        .run('a', &runbook.take("member revoke-credential", &[("CREDENTIAL", &credential), ("NUMBER", "0")]));
    assert_eq!(runbook.untaken(), [""; 0]);
}

#[test]
fn papers_are_refused_while_their_certificate_does_not_accept_the_standbys() {
    let manual = Manual::read();
    let drill = Drill::prepare(&manual, "");
    let issued = rcgen::generate_simple_self_signed([drill.banks.host.to_string()]).unwrap();
    let (pem, key, url) = (issued.cert.pem(), issued.signing_key.serialize_pem(), drill.banks.url(STANDBY));
    drill.banks.run(STANDBY, &format!("printf %s '{pem}' >> home/api.pem"));
    drill.awaits(STANDBY, CHECK, READY);

    drill.banks.run(STANDBY, &format!("printf %s 'endpoint: {url}\n{pem}' >> home/banks.pem"));
    drill.banks.run(STANDBY, &format!("printf %s '{pem}' > home/api.pem; printf %s '{key}' > home/api.key"));
    drill.awaits_refusal("would refuse the standby's certificate");
}

#[test]
fn a_waiting_promotion_needs_its_cosigner_and_its_papers_are_spent_once_it_is_taken_back() {
    let manual = Manual::read();
    let drill = Drill::prepare(&manual, "");
    let promote = "exec epochal standby promote standby.papers &> promote.log";
    let _promoting = Child(drill.banks.shell(STANDBY, promote).spawn().unwrap());
    drill.awaits(STANDBY, "cat promote.log", "Waiting for a close.");
    signal(&drill.banks.cosigners[4], Signal::STOP);
    drill.awaits_refusal("cosigner is not ready");
    signal(&drill.banks.cosigners[4], Signal::CONT);

    let present = "$(epochal keygen home/node.key --show --for node:0)";
    drill.banks.run('a', &format!("epochal validator rotate-node-key {present} --as 0 --key operator.key"));
    let observer = "$(jq -r .as_observer standby.json)";
    drill.banks.run('a', &format!("epochal validator add-observer {observer} --as 0 --key operator.key"));
    drill.awaits_refusal("these papers are spent");
}

fn signal(child: &Child, signal: Signal) {
    kill_process(Pid::from_child(&child.0), signal).unwrap();
}

impl<'a> Drill<'a> {
    fn prepare(manual: &'a Manual, rules: &str) -> Self {
        let mut this = Self {
            banks: Banks::new(manual),
            runtime: Runtime::new().unwrap(),
            signed: String::new(),
            digest: String::new(),
        };
        this.banks.found_with(rules);
        let (runbook, network, banks) =
            (Manual::of_section(PAGE, "Prepare a standby"), this.network(), &mut this.banks);
        fs::create_dir(banks.folder.path().join("s")).unwrap();
        banks.set_up_cosigner(STANDBY);
        let (address, listeners) = banks.place(STANDBY);
        let place =
            [HOME, ("NUMBER", "0"), ("a2.example:7100", &address), ("127.0.0.1:7300", &listeners), PAIRING];
        let said = banks.run(STANDBY, &runbook.take("standby init", &place));
        assert!(has(&said, "Its digest is"));
        this.digest = said.split_once("Its digest is ").unwrap().1[..64].into();
        banks.send(STANDBY, "standby.json", &['a']);
        this.signed =
            banks.run('a', &runbook.take("standby sign", &[("ID", &network), ("DIGEST", &this.digest)]));
        assert!(has(&this.signed, "Signed for the node key"));
        assert!(has(&banks.run('a', &runbook.take("standby admit", &[HOME])), "Admitted."));
        banks.run('a', "mv standby.papers invitation.json ../s");
        let join = format!("exec {} --stop-with-stdin &> node.log", runbook.take("join", &[HOME]));
        banks.nodes.push(Child(banks.shell(STANDBY, &join).stdin(Stdio::piped()).spawn().unwrap()));
        // The operator's everyday requests leave the papers valid.
        banks
            .run('a', "epochal member register-client $(epochal keygen later.key) --as 0 --key operator.key");
        this.awaits_refusal("name-cosigner");
        let [node_key, cosigner] = ["node_key", "unnamed_cosigner"]
            .map(|field| this.banks.run(STANDBY, &format!("epochal status --json | jq -r .{field}")));
        let keys = [("NODE_KEY", node_key.trim()), ("COSIGNER_KEY", cosigner.trim()), ("NUMBER", "0")];
        this.banks.run('a', &runbook.take("validator name-cosigner", &keys));
        this.awaits(STANDBY, &runbook.take("standby check", &[HOME]), READY);
        assert_eq!(runbook.untaken(), [""; 0]);
        this
    }

    fn network(&self) -> String {
        self.banks.run('a', "epochal status --json | jq -r .network")
    }

    fn awaits(&self, site: char, command: &str, words: &str) {
        until(words, || has(&self.banks.run(site, &format!("{command} 2>&1 | tee last.log || true")), words));
    }

    fn awaits_refusal(&self, words: &str) {
        until(words, || self.banks.run(STANDBY, &format!("{CHECK} 2>&1 || true")).contains(words));
    }

    fn signal_first_site(&self, sent: Signal) {
        [&self.banks.nodes[0], &self.banks.cosigners[0]].into_iter().for_each(|child| signal(child, sent));
    }

    /// Bank a's own payments, through the endpoints of its founding profile.
    fn load(&self) -> Traffic {
        let (folder, client) = (self.banks.folder.path().join("a"), self.banks.sdk('a'));
        let file = |name: &str| fs::read_to_string(folder.join("home").join(name)).unwrap();
        let options = Options { token: Some(file("own.token")), ca_pem: Some(file("banks.pem").into()) };
        let key = epochal_node::read_key(folder.join("payments.key")).unwrap();
        let signer = Signer::new(client.network().id(), key, Sender::Client(ClientId(0)), Sequence(0));
        let traffic = Traffic::signed_by(
            signer,
            &self.runtime,
            client,
            &FOUNDERS.map(|bank| self.banks.url(bank)),
            &options,
        );
        traffic.flows();
        traffic
    }

    /// With another bank down, no payment settles without the standby's vote.
    fn finish(self, traffic: Traffic) {
        signal(&self.banks.nodes[3], Signal::KILL);
        traffic.flows();
        traffic.finish_on(&self.runtime, 500_000);
        let run = |command| self.banks.run(STANDBY, command);
        assert_eq!(run("epochal status --json | jq -r '.committee[0].address'"), self.banks.place(STANDBY).0);
        assert_eq!(
            run("epochal status --json | jq -c '.members[0] | [.accused, .evicted]'"),
            "[false,false]"
        );
        assert_eq!(
            run("epochal directory --json | jq -r '.members[0].endpoints[].url'"),
            self.banks.url(STANDBY)
        );
        run("epochal audit ../a/genesis.json");
    }
}
