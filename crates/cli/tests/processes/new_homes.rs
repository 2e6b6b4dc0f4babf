//! What a new home gets with no further step, and a signal that comes while its node starts.

use std::fs;

use epochal_node::Home;
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::command::until;

#[test]
fn a_bank_with_an_ipv6_address_listens_on_ipv6() {
    let cluster = Cluster::found(&[1000], "");
    let key = cluster.keygen("bank");
    for (home, address, any) in [("six", "[::1]:7100", "[::]"), ("four", "127.0.0.1:7100", "0.0.0.0")] {
        cluster.succeeds(&format!(
            "apply --home {home} --name Bank --address {address} --operator-key {key} --out {home}.json"
        ));
        let config = Home::at(cluster.path().join(home)).config().unwrap();
        assert_eq!(
            [config.peer_listen, config.api_listen].map(|it| it.to_string()),
            [7100, 7200].map(|port| format!("{any}:{port}"))
        );
    }
}

/// The config is a named pipe at first, which holds the node at the very beginning of its start.
#[test]
fn a_reload_while_the_node_starts_does_not_stop_it() {
    let mut cluster = Cluster::found(&[1000], "");
    let (config, aside) = (cluster.path().join("node-0/config.toml"), cluster.path().join("config.toml"));
    fs::rename(&config, &aside).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&config).status().unwrap().success());
    cluster.start(0);
    let mut pipe = fs::File::options().write(true).open(&config).unwrap();
    cluster.signal(0, Signal::HUP);
    fs::rename(&aside, &config).unwrap();
    std::io::Write::write_all(&mut pipe, &fs::read(&config).unwrap()).unwrap();
    drop(pipe);
    until("it has started", || {
        fs::read_to_string(cluster.path().join("node-0.log")).unwrap().contains("started")
    });
}

#[test]
fn a_founder_cannot_give_a_url_that_the_other_banks_profiles_would_refuse() {
    let mut cluster = Cluster::found(&[1000], "");
    let (key, cosigner) = (cluster.keygen("other"), cluster.founders_cosigner(0));
    let founder = format!(
        "genesis founder --home new --name new --address a:1 --operator-key {key} {cosigner} --stake 1 --out new.json \
         --api-url https://a:7200/ledger"
    );
    cluster.fails(&founder, 1, "cannot have a path");
}
