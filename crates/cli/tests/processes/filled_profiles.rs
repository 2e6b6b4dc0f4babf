//! Which endpoints founding and joining add to a profile, so that any two banks can vouch for an answer.

use std::fs;

use crate::cluster::Cluster;
use crate::command::until;

/// The endpoints in the profile of this node's home.
fn endpoints_of(cluster: &Cluster, node: usize) -> Vec<String> {
    let text = fs::read_to_string(cluster.home(node).path().join("epochal.toml")).unwrap();
    text.parse::<toml::Table>().unwrap()["endpoints"].clone().try_into().unwrap()
}

#[test]
fn a_founder_with_no_other_banks_file_is_served_by_the_heaviest_over_tls() {
    let mut cluster = Cluster::empty();
    let mut assemble = format!(
        "genesis assemble --name test --governor {} --client 0:{} --accounts 0:EUR:5.00:1",
        cluster.keygen("governor"),
        cluster.keygen("client")
    );
    for (n, stake) in [100, 200, 4000, 300, 5000].into_iter().enumerate() {
        let (key, address) = (cluster.keygen(&format!("operator-{n}")), cluster.address(n));
        let listen = cluster.listen(n).replace("--localnet", "--cosigner-shares-machine");
        let cosigner = cluster.new_cosigner(n);
        cluster.succeeds(&format!(
            "genesis founder --home node-{n} --name bank-{n} --address {address} --stake {stake} \
             --operator-key {key} --out bank-{n}.json {listen} {cosigner}"
        ));
        assemble += &format!(" bank-{n}.json");
    }
    let digest = cluster.json(&assemble)["digest"].take();
    for n in [0, 2, 4] {
        cluster.succeeds(&format!(
            "genesis install genesis.json --no-statements --home node-{n} --digest {}",
            digest.as_str().unwrap()
        ));
    }
    let with_tls = |node| format!("https://{}", cluster.api_address(node));
    assert_eq!(endpoints_of(&cluster, 0), [0, 4, 2, 3].map(with_tls));
    assert_eq!(endpoints_of(&cluster, 4), [4, 2, 3, 1].map(with_tls));

    // Its own node never starts, so the added banks must take its credential, and it their certificates.
    [2, 4].into_iter().for_each(|node| cluster.start(node));
    assert_eq!(cluster.json("balance 0 --profile node-0/epochal.toml")["balance"], 500);
}

/// V721.
#[test]
fn a_sponsor_that_lists_another_of_its_addresses_is_not_in_the_profile_twice() {
    let mut cluster = Cluster::running(&[1300, 1200, 1100], "");
    cluster.as_operator(0, &format!("validator set-endpoints {}", cluster.endpoint(9)));
    let (sponsor, own) = (cluster.endpoint(0), cluster.endpoint(3));
    let join = format!("join --peer {sponsor} --digest {} --api-url {own}", cluster.genesis);
    cluster.spawn(3, &format!("{join} {}", cluster.listen(3)));
    until("it has a profile", || cluster.home(3).trusted().is_ok());
    assert_eq!(endpoints_of(&cluster, 3), [3, 0, 1, 2].map(|node| cluster.endpoint(node)));
}
