//! `epochal join`, while its inviter is away and when it is run again.

use std::fs;
use std::net::TcpListener;

use epochal_node::Statements;
use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::until;

const JOIN: &str = "join invitation.json";

/// One validator, which has invited the bank whose home is `node-1`. The network has one account from `balances.csv`.
fn invited() -> Cluster {
    let balances = tempfile::NamedTempFile::new().unwrap();
    fs::write(&balances, "owner,currency,balance_minor\n0,EUR,5\n").unwrap();
    let mut cluster = Cluster::found_with_balances(&[1000], balances.path());
    fs::copy(&balances, cluster.path().join("balances.csv")).unwrap();
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    let (key, address, listen) = (cluster.keygen("operator-1"), cluster.address(1), cluster.listen(1));
    let cosigner = cluster.new_cosigner(1);
    cluster.succeeds(&format!(
        "apply --home node-1 --name new --address {address} --operator-key {key} --out new.json {listen} {cosigner}"
    ));
    cluster.resolve("admit new.json");
    cluster.succeeds("invite new.json --home node-0 --out invitation.json --profile epochal.toml");
    cluster
}

/// M1101.
#[test]
fn join_waits_for_its_inviter_for_as_long_as_its_timeout() {
    let mut cluster = invited();
    cluster.kill(0);
    cluster.fails(&format!("{JOIN} --home node-1 --timeout 1s"), 1, "no verified answer in time");

    let hanging_up = TcpListener::bind(cluster.api_address(0)).unwrap();
    hanging_up.set_nonblocking(true).unwrap();
    cluster.spawn(1, &format!("{JOIN} --timeout 90s"));
    (0..3).for_each(|_| until("it asks again", || hanging_up.accept().is_ok()));
    drop(hanging_up);
    cluster.start(0);
    cluster.await_role(1, Role::Observing);
}

/// M1102.
#[test]
fn a_home_that_has_joined_takes_the_opening_balances_later() {
    let mut cluster = invited();
    let kept = |cluster: &Cluster| Statements::of(&cluster.home(1), &cluster.home(1).config().unwrap());
    cluster.spawn(1, JOIN);
    cluster.status(1);
    cluster.kill(1);
    assert!(kept(&cluster).is_none());

    fs::write(cluster.path().join("other.csv"), "owner,currency,balance_minor\n0,EUR,6\n").unwrap();
    cluster.fails(&format!("{JOIN} --home node-1 --accounts-csv other.csv"), 1, "goes with --accounts-csv");
    // The second time, the home's own copy is enough.
    for _ in 0..2 {
        cluster.spawn(1, &format!("{JOIN} --accounts-csv balances.csv"));
        cluster.status(1);
        cluster.kill(1);
        assert!(kept(&cluster).is_some_and(|kept| kept.accounts_csv.is_some()));
        _ = fs::remove_file(cluster.path().join("balances.csv"));
    }
}
