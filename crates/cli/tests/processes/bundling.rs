//! A service that bundles its transfers pays each once, wherever it is killed.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use epochal_client::{Bundle, Bundler, Client, Network, Options, Signer, trust_file};
use epochal_protocol::{AccountId, ClientId, Reference, Refusal, Request, Sender, Sequence, Transfer, codec};
use rustix::process::{Signal, getpid, kill_process};

use crate::cluster::Cluster;

const ROWS: u64 = 3000;
const DEADLINE: Duration = Duration::from_secs(120);
/// Makes the test's own binary the service. It holds the moment at which to die, a sequence and the endpoints.
const SERVICE: &str = "EPOCHAL_TEST_BUNDLING_SERVICE";

/// Every seventh row asks for more than the payer has.
fn refusal_of(row: u64) -> Option<Refusal> {
    row.is_multiple_of(7).then_some(Refusal::InsufficientFunds)
}

fn transfer_of(row: u64) -> Transfer {
    let amount = if refusal_of(row).is_some() { 1 << 40 } else { 1 };
    Transfer { from: AccountId(4), to: AccountId(1), amount, reference: Reference::ZERO }
}

/// Pays the rows as the guide says. Its store has a file for each bundle, with the request and its rows.
async fn serve(orders: &str) {
    let mut words = orders.split(' ').map(str::to_owned);
    let (moment, last) = (words.next().unwrap(), words.next().unwrap().parse::<u64>().unwrap());
    let network = Network::new(trust_file::load(Path::new("service.trust")).unwrap());
    let client = Client::new(network.clone(), words.collect(), Options::default());

    let read = |file: fs::DirEntry| codec::decode(&fs::read(file.path()).unwrap()).unwrap();
    let stored: Vec<(Request, Vec<u64>)> = fs::read_dir("bundles").unwrap().flatten().map(read).collect();
    let mut unmarked: BTreeSet<_> = (0..ROWS).collect();
    for (request, rows) in &stored {
        let saved = client.submit(request, DEADLINE).await.unwrap();
        for (row, index) in rows.iter().zip(0..) {
            assert!(unmarked.remove(row), "row {row} is in two bundles");
            assert_eq!(saved.refusal_of(index), refusal_of(*row));
        }
    }

    let key = epochal_node::read_key("client-1.key").unwrap();
    let signer = Signer::new(network.id(), key, Sender::Client(ClientId(1)), Sequence(stored.len() as u64));
    let store = move |Bundle { request, names }: Bundle<u64>| {
        let moment = if request.id().sequence.0 == last { moment.clone() } else { String::new() };
        async move {
            let die_if = |now| {
                if moment == now {
                    kill_process(getpid(), Signal::KILL).unwrap();
                }
            };
            // Meanwhile the bundles before this one get anywhere between the socket and a receipt.
            tokio::time::sleep(Duration::from_millis(if moment == "settled" { 1000 } else { 5 })).await;
            die_if("settled");
            die_if("signed");
            fs::write("draft", codec::encode(&(&request, names)))?;
            fs::rename("draft", format!("bundles/{}", request.id().sequence))?;
            die_if("stored");
            Ok(())
        }
    };
    let (bundler, mut added) = (Bundler::new(client, signer, Duration::from_millis(20), store), Vec::new());
    for row in unmarked {
        added.push((row, bundler.add(row, transfer_of(row), None).await));
    }
    for (row, bundled) in added {
        assert_eq!(bundled.outcome(DEADLINE).await.unwrap().refusal, refusal_of(row));
    }
}

#[test]
fn a_bundling_service_that_is_killed_again_and_again_pays_each_transfer_once() {
    if let Ok(orders) = std::env::var(SERVICE) {
        return tokio::runtime::Runtime::new().unwrap().block_on(serve(&orders));
    }
    let cluster = Cluster::running(&[1000; 4], "");
    let trust = cluster.client(0..4).network().light_client();
    trust_file::merge(&trust, &cluster.path().join("service.trust")).unwrap();
    fs::create_dir(cluster.path().join("bundles")).unwrap();
    let endpoints = [0, 1, 2, 3].map(|node| cluster.endpoint(node)).join(" ");
    let run = |death: &str| {
        let mut service = Command::new(std::env::current_exe().unwrap());
        service.args(["--exact", std::thread::current().name().unwrap(), "--nocapture"]);
        service.env(SERVICE, format!("{death} {endpoints}")).current_dir(cluster.path()).status().unwrap()
    };
    for death in ["signed 0", "stored 0", "signed 8", "stored 16", "settled 24", "stored 32", "signed 40"] {
        assert_eq!(run(death).signal(), Some(Signal::KILL.as_raw()), "{death}");
    }
    assert!(run("never 0").success());

    let paid = (0..ROWS).filter(|&row| refusal_of(row).is_none()).count() as u64;
    let last = fs::read_dir(cluster.path().join("bundles")).unwrap().count();
    // A balance is never older than the receipts that its profile has seen.
    (0..last).for_each(|sequence| drop(cluster.json(&format!("receipt get client:1 {sequence}"))));
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_000 + paid);
}
