//! Holds, feeds, proved statements and idempotency keys, through the Rust SDK and the command.

use std::fs;

use epochal_client::{Outbox, OutboxError, StatementError, reference_of};
use epochal_node::{Config, Home, Statements, read_key};
use epochal_protocol::*;
use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::DEADLINE;

/// Client 0 issues dollars, and node 3 keeps statements.
fn running() -> Cluster {
    let mut cluster = Cluster::found(&[1000; 4], "--currency USD:2:0 --currency JPY:0:1");
    let statements = Some(Statements { genesis: "../genesis.json".into(), accounts_csv: None });
    let home = Home::at(cluster.path().join("node-3"));
    home.set_config(&Config { statements, ..home.config().unwrap() }).unwrap();
    (0..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.await_role(node, Role::Voting));
    cluster
}

/// The exchange of docs/pay/recipes.md, with a shop that holds one cent in place of the agreed amount.
#[test]
fn a_dealer_does_not_pay_for_a_hold_of_less_than_it_agreed_to() {
    let cluster = Cluster::running(&[1000; 2], "");
    let (shop, terms) =
        ("--as 1 --key client-1.key", "--counter-from 1 --counter-to 4 --counter-amount 9400");
    let hold = |amount| {
        cluster.json(&format!("hold --from 4 --to 0 --amount {amount} {terms} {shop}"))["outcome"]["held"]["hold"].take()
    };
    let (short, whole) = (hold(1), hold(10_000));
    cluster.fails(&format!("accept {short} {terms}"), 1, "--to and --amount");
    cluster.fails(&format!("accept {short} --to 0 --amount 100.00 {terms}"), 3, "terms");
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_000);
    cluster.succeeds(&format!("accept {whole} --to 0 --amount 100.00 {terms}"));
}

#[test]
fn a_two_phase_payment_settles_once_through_a_handover_and_a_crash() {
    let mut cluster = running();
    let client = cluster.client(0..4);
    let outbox = |cluster: &Cluster, id: u32| {
        let key = read_key(cluster.path().join(format!("client-{id}.key"))).unwrap();
        Outbox::new(&cluster.path().join("outbox"), client.network().id(), key, Sender::Client(ClientId(id)))
    };
    let submit = |cluster: &Cluster, id, key: &str, operation: Operation| {
        cluster.runtime.block_on(outbox(cluster, id).submit(&client, key, &operation, None, DEADLINE))
    };
    let (payer, payee) = (AccountId(0), AccountId(4));
    let hold = |amount, seconds| {
        let transfer = Transfer { from: payer, to: payee, amount, reference: reference_of("order") };
        Operation::Hold { transfer, counter: None, seconds }
    };
    let placed = submit(&cluster, 0, "order", hold(250, 600)).unwrap().entry;
    let lapsing = submit(&cluster, 0, "other", hold(7, 1)).unwrap().entry.hold_placed().unwrap();
    assert!(matches!(submit(&cluster, 0, "order", hold(251, 600)), Err(OutboxError::KeyReused(_))));

    cluster.kill(0);
    cluster.close_epoch();
    assert_eq!(submit(&cluster, 0, "order", hold(250, 600)).unwrap().entry, placed);
    let (mut feed, mut items) = (client.feed(ClientId(1), Position(1)), Vec::new());
    while items.len() < 3 {
        items.extend(
            cluster
                .runtime
                .block_on(async { tokio::time::timeout(DEADLINE, feed.next()).await })
                .unwrap()
                .unwrap(),
        );
    }
    let offer = items[0].incoming_hold.unwrap();
    assert_eq!((Some(offer), items[2].movement.kind), (placed.hold_placed(), MovementKind::Expire));

    let accept = |hold| Operation::Accept { hold, exchange: None };
    let accepted = submit(&cluster, 1, "accept", accept(offer.id)).unwrap();
    assert_eq!(accepted.outcome(), &Outcome::Resolved(Box::new(offer)));
    assert!(accepted.entry.epoch > placed.epoch);
    for (key, hold, refusal) in
        [("again", offer.id, Refusal::HoldResolved), ("late", lapsing.id, Refusal::HoldExpired)]
    {
        assert_eq!(submit(&cluster, 1, key, accept(hold)).unwrap().outcome(), &Outcome::Refused(refusal));
    }
    let resumed = cluster.runtime.block_on(client.feed(ClientId(1), feed.position()).poll(DEADLINE)).unwrap();
    assert!(resumed.iter().map(|item| (item.account, item.change)).eq([(payee, 250)]));

    let prove = |mark| cluster.runtime.block_on(client.proved_statement(payer, mark, DEADLINE));
    let statement = prove(Mark::default()).unwrap();
    assert!(statement.lines.iter().map(|line| line.change).eq([-250, -7, 7, 0]));
    assert_eq!((statement.opening, statement.closing), (1_000_000, 999_750));
    // A mark that claims too few lines makes the node look as if it had left one out.
    assert!(matches!(prove(Mark { postings: 3, ..statement.mark }), Err(StatementError::Unproved(_))));
    assert!(cluster.succeeds("audit genesis.json").contains("add up to each supply: 10000.00 USD, 0 JPY"));
}

#[test]
fn the_command_pays_once_for_a_key_and_gives_each_signed_request_its_own_sequence() {
    let mut cluster = running();
    let pay = "transfer --from 0 --to 1 --amount 2.50 --idempotency-key invoice-7";
    (0..2).for_each(|node| cluster.kill(node));
    cluster.fails(
        "transfer --from 0 --to 1 --amount 250 --idempotency-key invoice-7 --timeout 1s",
        4,
        "may yet settle",
    );
    (0..2).for_each(|node| cluster.start(node));
    assert_eq!(cluster.json(pay)["position"], cluster.json(pay)["position"]);
    cluster.fails(&pay.replace("2.50", "2.51"), 1, "already used for another operation");

    for file in ["first.json", "second.json"] {
        cluster.succeeds(&format!("transfer --from 0 --to 1 --amount 10 --sign-to {file}"));
    }
    fs::write(cluster.path().join("batch.csv"), "from,to,amount\nEP98-0,EP95-1,0.01\n0,1,2minor\n").unwrap();
    (0..2).for_each(|_| drop(cluster.succeeds("transfer --batch batch.csv --idempotency-key payroll")));
    cluster.succeeds("transfer --from 0 --to 1 --amount 100");
    cluster.succeeds("submit second.json");
    cluster.succeeds("submit first.json");
    assert_eq!(cluster.json("balance EP95-1")["balance"], 1_000_000 + 250 + 20 + 3 + 100);

    cluster.fails("transfer --from 0 --to EP95-4 --amount 1", 2, "typing error");
    cluster.fails("transfer --from 0 --to 1 --amount 0.001", 1, "EUR has 2 decimals");
    cluster.fails("transfer --from 0 --to 1 --amount 1 --deadline 2020-01-01", 3, "deadline had passed");
    cluster.fails("account open CHF", 3, "not registered");
    cluster.fails("account close 1", 3, "still has a balance");
    cluster.fails("return 999999", 1, "the log has no position");
}
