//! A gateway whose profile has one endpoint.

use std::fs;

use super::harness::{Gateway, payment, token_of};
use crate::cluster::Cluster;
use crate::cut_off::behind_relays;

/// A gateway of client 0 that asks only this node.
pub fn gateway_at(cluster: &Cluster, node: usize) -> Gateway {
    gateway_with(cluster, node, "")
}

/// The same with more settings.
pub fn gateway_with(cluster: &Cluster, node: usize, more: &str) -> Gateway {
    cluster.use_nodes([node]);
    fs::copy(cluster.path().join("epochal.toml"), cluster.path().join("site.toml")).unwrap();
    fs::write(cluster.path().join("bank.token"), token_of("bank")).unwrap();
    let settings = "store = 'store'\ncallers = [{ name = 'bank', token_file = 'bank.token', clients = [0] }]";
    Gateway::new(cluster.path(), "site.toml --trust-file site.trust", &format!("{more}\n{settings}"))
}

/// A gateway of any client, which has its key in `client-N.key`. The settings name its store.
pub fn gateway_of(cluster: &Cluster, client: usize, settings: &str) -> Gateway {
    let profile = fs::read_to_string(cluster.path().join("epochal.toml")).unwrap();
    let own = profile.replace("client = 0", &format!("client = {client}"));
    fs::write(cluster.path().join("site.toml"), own.replace("client-0", &format!("client-{client}")))
        .unwrap();
    fs::write(cluster.path().join("bank.token"), token_of("bank")).unwrap();
    let callers = format!("callers = [{{ name = 'bank', token_file = 'bank.token', clients = [{client}] }}]");
    Gateway::new(cluster.path(), "site.toml --trust-file site.trust", &format!("{settings}\n{callers}"))
}

#[test]
fn a_site_whose_only_node_is_cut_off_does_not_say_that_a_payment_does_not_exist() {
    let (cluster, relays) = behind_relays();
    let (gateway, reference) = (gateway_at(&cluster, 3), "3".repeat(32));
    let search = format!("/v1/search?reference={reference}");
    gateway.api().get(200, &search);

    relays.iter().for_each(|relay| relay.abort());
    cluster.use_nodes(0..3);
    cluster.succeeds(&format!("transfer --from 0 --to 1 --amount 70 --reference {reference}"));
    gateway.api().get(503, &search);
}

#[test]
fn a_site_whose_only_node_is_cut_off_denies_no_encryption_key() {
    let (cluster, relays) = behind_relays();
    let (gateway, mut order) = (gateway_at(&cluster, 3), payment("0", "1", "1.00"));
    order["details"] = "June".into();
    let problem = gateway.api().post(400, "/v1/payments", "sealed", &order);
    assert!(problem.to_string().contains("no encryption key"), "{problem}");
    relays.iter().for_each(|relay| relay.abort());
    gateway.api().post(503, "/v1/payments", "sealed", &order);
}

#[test]
fn a_site_whose_only_node_is_cut_off_denies_no_account_and_no_bic() {
    let (cluster, relays) = behind_relays();
    let gateway = gateway_at(&cluster, 3);
    let pay = |to| gateway.api().try_post("/v1/payments", to, &payment("0", to, "1.00")).unwrap().0;
    let statuses = || {
        std::thread::scope(|scope| {
            let account = scope.spawn(|| gateway.api().send("/v1/accounts/99", &[], None).unwrap().0);
            [pay("BANKDEFF"), account.join().unwrap()]
        })
    };
    assert_eq!(statuses(), [400, 403]);
    relays.iter().for_each(|relay| relay.abort());
    assert_eq!(statuses(), [503, 503]);
}

#[test]
fn a_site_whose_only_node_is_cut_off_denies_no_currency() {
    let (cluster, relays) = behind_relays();
    let (gateway, mut order) = (gateway_at(&cluster, 3), payment("0", "1", "1.00"));
    order["currency"] = "CHF".into();
    let status = || gateway.api().try_post("/v1/payments", "francs", &order).unwrap().0;
    assert_eq!(status(), 400);
    relays.iter().for_each(|relay| relay.abort());
    assert_eq!(status(), 503);
}
