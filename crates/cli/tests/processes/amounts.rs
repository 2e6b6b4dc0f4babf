//! An amount pays the one sum that it can mean, or is refused before anything is signed.

use std::fs;

use epochal_replica::Role;
use tempfile::TempDir;

use crate::cluster::Cluster;
use crate::{command, localnet};

#[test]
fn no_command_takes_a_whole_number_whose_unit_is_ambiguous() {
    let folder = TempDir::new().unwrap();
    let ((_localnet, ..), here) = (localnet::start(folder.path()), folder.path());
    let paid = command::json(here, "transfer --from 0 --to 1 --amount 100EUR")["position"].take();
    let counter = "--counter-from 1 --counter-to 0 --counter-amount";
    for line in [
        "transfer --from 0 --to 1 --amount 100".into(),
        "transfer --from 0 --to 1 --amount 100 --sign-to payment.json".into(),
        "hold --from 0 --to 1 --amount 100".into(),
        format!("hold --from 0 --to 1 --amount 1.00 {counter} 100"),
        format!("accept 0 --to 1 --amount 100 {counter} 1.00"),
        format!("accept 0 --to 1 --amount 1.00 {counter} 100"),
        "issue --to 0 --amount 100".into(),
        "redeem --from 0 --amount 100".into(),
        format!("return {paid} --amount 100"),
    ] {
        command::fails(here, &line, 1, "write 100.00 or 100EUR for major units, or 100minor");
    }
    // A localnet begins with a payment of 1.00.
    let balance = command::json(here, "balance 1");
    assert_eq!((&balance["balance"], &balance["position"]), (&1_010_100.into(), &paid));

    command::succeeds(here, "currency set JPY --decimals 0 --issuer 0 --key localnet/governor.key");
    let yen = command::json(here, "account open JPY")["outcome"]["created"].take();
    command::succeeds(here, &format!("issue --to {yen} --amount 100"));
    assert_eq!(command::json(here, &format!("balance {yen}"))["balance"], 100);
}

#[test]
fn a_batch_pays_what_its_rows_say_or_nothing() {
    let cluster = Cluster::running(&[1000], "");
    let save = |text: &str| fs::write(cluster.path().join("batch.csv"), text).unwrap();
    for (text, cause) in [
        ("from,to,amount\r\n0,1,12.5\r\n0,1,100\r\n", "line 3: `100` could be in major or in minor units"),
        ("from,to,amount\n0,1,100\n", "head the column `amount_major`"),
        ("from,to,amount,currency\n0,1,100,EUR\n", "head the column `amount_major`"),
        ("from,to,amount\n0,1,2.500\n", "EUR has 2 decimals"),
        (
            "from,to,amount,currency\n0,1,1.00,EUR\n0,1,5.00,USD\n",
            "line 3: the row says USD, but account 0 is in EUR",
        ),
        ("from,to,amount_minor,currency\n0,1,5,USD\n", "the row says USD"),
        ("from,to,amount,fee\n0,1,5.00,1.00\n", "the column `fee` is not understood"),
        ("from,to,amount\n0,1,5.00\n77,1,5.00\n", "line 3: there is no account 77"),
        ("from,to,amount\n", "no rows"),
    ] {
        save(text);
        cluster.fails("transfer --batch batch.csv", 1, cause);
    }
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_000);

    let reference = "ab".repeat(16);
    save(&format!(
        "\u{feff}March;;\r\n\r\nFrom;To;Amount_Major;Currency;Reference\r\n0;1;12,5;eur;{reference}\r\n0;1;100;;\r\n;;;;\r\n"
    ));
    let paid = cluster.json("transfer --batch batch.csv");
    assert_eq!(paid["request"]["operation"]["transfers"]["transfers"][0]["reference"], reference);
    assert_eq!(cluster.json("balance 1")["balance"], 1_011_250);
}

#[test]
fn a_founders_profile_takes_no_whole_number_though_genesis_lists_no_currency() {
    let cluster = Cluster::running(&[1000], "");
    let pay = "transfer --from 0 --to 1 --profile node-0/epochal.toml --as 0 --key client-0.key --amount";
    cluster.fails(&format!("{pay} 100"), 1, "100minor");
    cluster.succeeds(&format!("{pay} 100EUR"));
    assert_eq!(cluster.json("balance 1")["balance"], 1_010_000);
}

#[test]
fn opening_balances_state_their_unit_whether_or_not_their_currency_is_listed() {
    ["--currency EUR:2", ""].into_iter().for_each(check_opening_balances);
}

fn check_opening_balances(currencies: &str) {
    let cluster = Cluster::found(&[1000], "");
    let (governor, client) = (cluster.keygen("governor"), cluster.keygen("client"));
    let assemble = format!(
        "genesis assemble bank-0.json --name n --governor {governor} --client 0:{client} {currencies}"
    );
    cluster.fails(&format!("{assemble} --accounts 0:EUR:100:1"), 1, "100minor");
    let save = |text: &str| fs::write(cluster.path().join("accounts.csv"), text).unwrap();
    save("owner,currency,balance\n0,EUR,100\n");
    cluster.fails(&format!("{assemble} --accounts-csv accounts.csv"), 1, "`balance_major`");
    save("Owner\tCurrency\tBalance_major\n0\tEUR\t100\n");
    let summary =
        cluster.succeeds(&format!("{assemble} --accounts 0:EUR:2.50:1 --accounts-csv accounts.csv"));
    assert!(summary.contains("owns 10250 minor units of EUR"), "{summary}");
}

#[test]
fn files_that_windows_has_saved_mean_the_same() {
    let mut cluster = Cluster::found(&[1000], "");
    let resave = |cluster: &Cluster, name: &str| {
        let path = cluster.path().join(name);
        let text = format!("\u{feff}{}", fs::read_to_string(&path).unwrap().replace('\n', "\r\n"));
        fs::write(path, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    };
    ["genesis.json", "epochal.toml", "node-0/config.toml"]
        .into_iter()
        .for_each(|name| resave(&cluster, name));
    assert_eq!(cluster.json("genesis digest genesis.json")["digest"], cluster.genesis.to_string());
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    cluster.succeeds("transfer --from 0 --to 1 --amount 2.50 --sign-to payment.json");
    resave(&cluster, "payment.json");
    cluster.succeeds("submit payment.json");
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_250);
}

#[test]
fn a_sentence_names_the_currency_of_each_amount_or_says_that_it_is_in_minor_units() {
    let folder = tempfile::TempDir::new().unwrap();
    let _localnet = crate::localnet::start_with(folder.path(), "--no-gateway");
    let run = |line: &str| crate::command::succeeds(folder.path(), line);
    run("account open USD");
    for (line, words) in [
        ("transfer --from 0 --to 1 --amount 2.50", "pays 2.50 EUR from account 0"),
        ("transfer --from 0 --to 1 --amount 251minor", "pays 2.51 EUR from account 0"),
        ("issue --to 10 --amount 110000.00", "issues 110000.00 USD to account 10"),
        ("receipt get client:0 2 --out receipt.json", "pays 2.50 EUR"),
        ("receipt verify receipt.json", "pays 2.50 EUR"),
        ("receipt verify receipt.json --offline", "pays 250 minor units"),
        ("log", "issues 110000.00 USD"),
        ("hold --from 0 --to 1 --amount 7.00 --sign-to hold.json", "holds 7.00 EUR"),
        ("submit hold.json", "holds 7.00 EUR"),
    ] {
        let printed = run(line);
        assert!(printed.contains(words), "`{line}` printed {printed}");
    }
}
