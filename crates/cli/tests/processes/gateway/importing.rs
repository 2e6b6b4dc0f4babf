//! Stores that the binaries of two earlier releases wrote are imported through kills, and then pay each key once.
//!
//! `fixtures/old_gateways.py` made them. Client 0 has a folder, and client 1 a database.

use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use epochal_protocol::codec;
use epochal_replica::Role;
use serde::Deserialize;
use serde_json::Value;

use super::harness::{Gateway, payment};
use super::lone_endpoint::gateway_of;
use super::postgres::Postgres;
use crate::cluster::Cluster;
use crate::command::{DEADLINE, eventually, until};
use crate::new_network::refounded_from;
use crate::shell;

const PAY: &str = "/v1/payments?wait=60";
const EXPORT: &str = "former_exports = ['export']";

/// A call to the old gateway, and its answer.
#[derive(Deserialize)]
pub struct Call {
    key: String,
    body: Value,
    status: u16,
    position: Option<u64>,
}

/// The network under this release's node, the database, and each client's calls.
fn unpack(release: &str) -> (Cluster, Postgres, [Vec<Call>; 2]) {
    let (cluster, postgres) = start_from(&format!("gateways-{release}"));
    let calls = serde_json::from_slice(&fs::read(cluster.path().join("orders.json")).unwrap()).unwrap();
    (cluster, postgres, calls)
}

/// Starts the network and the database of a fixture.
pub fn start_from(name: &str) -> (Cluster, Postgres) {
    let (mut cluster, postgres) = (Cluster::empty(), Postgres::new());
    let fixture = format!("{}/tests/fixtures/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xJf", &fixture, "-C"]).arg(cluster.path());
    shell::succeeds(tar);
    cluster.genesis =
        serde_json::from_value(cluster.json("genesis digest genesis.json")["digest"].take()).unwrap();
    cluster.readdress(&["127.0.0.1:31000".into()]);
    cluster.start(0);
    cluster.await_role(0, Role::Voting);

    let mut load = postgres.psql(r"\set ON_ERROR_STOP on");
    load.args(["-f", "-"]).stdin(fs::File::open(cluster.path().join("store.sql")).unwrap());
    assert!(load.output().unwrap().status.success());
    (cluster, postgres)
}

/// Kills it ever later after its start, until it has imported all that it can. Release 02233261 left two orders with no key.
fn import_through_kills(gateway: &mut Gateway, release: &str) {
    // Each life is longer than the last, until one has been as long as any other wait may be.
    let next = |life: &Duration| Some(*life + *life / 4 + Duration::from_millis(3));
    let mut lives = std::iter::successors(Some(Duration::ZERO), next).take_while(|life| *life <= DEADLINE);
    let has_ended = lives.any(|life| {
        thread::sleep(life);
        let has_ended = ["keeps all", "give_up_keys"].iter().any(|words| gateway.log().contains(words));
        gateway.kill();
        gateway.start();
        has_ended
    });
    assert!(has_ended, "no life of the gateway has ended the import");
    if release == "02233261" {
        assert_eq!(gateway.give_up_keys().matches("no store has the key").count(), 2);
    }
}

fn repeat(gateway: &Gateway, call: &Call) -> (u16, Value) {
    let answer = || gateway.api().try_post(PAY, &call.key, &call.body).unwrap();
    eventually("an outcome", || Some(answer()).filter(|it| ![202, 503].contains(&it.0)))
}

/// The cents that the client has paid, of which each order pays one.
fn paid(cluster: &Cluster, client: usize) -> usize {
    cluster.json(&format!("balance {}", 2 * client + 1))["balance"].as_u64().unwrap() as usize - 1_000_000
}

/// Repeats the calls, and demands that each has its old outcome and pays nothing again.
pub fn assert_paid_once(cluster: &Cluster, gateway: &Gateway, client: usize, calls: &[Call]) {
    for call in calls {
        let (status, answer) = repeat(gateway, call);
        assert_eq!(status, if call.status == 202 { 200 } else { call.status }, "{answer}");
        assert!(call.position.is_none_or(|position| answer["position"] == position), "{answer}");
    }
    assert_eq!(paid(cluster, client), calls.len() - 1, "one was refused");
}

/// Demands that no old key pays in a network that was founded from an export, and that a new one does.
fn assert_only_new_keys_pay(new: &Cluster, gateway: &Gateway, client: usize, calls: &[Call]) {
    let before = paid(new, client);
    for call in calls {
        let (status, answer) = repeat(gateway, call);
        assert_eq!(status, 409, "{}", call.key);
        assert!(answer.to_string().contains("is an import"), "a refused import reads as unpaid: {answer}");
    }
    let [from, to] = [0, 1].map(|nth| (2 * client + nth).to_string());
    gateway.api().post(200, PAY, "new", &payment(&from, &to, "0.01"));
    assert_eq!(paid(new, client), before + 1);
}

fn import_and_then_export(release: &str) {
    let (mut cluster, postgres, calls) = unpack(release);
    if release == "02233261" {
        cluster.resolve("allow-version 3");
        cluster.close_epoch();
    }
    for (client, store) in ["store = 'store'", &postgres.setting()].into_iter().enumerate() {
        let assert_each_is_paid_once = |it: Gateway| assert_paid_once(&cluster, &it, client, &calls[client]);
        let mut upgraded = gateway_of(&cluster, client, store);
        import_through_kills(&mut upgraded, release);
        assert_each_is_paid_once(upgraded);
        assert_each_is_paid_once(gateway_of(&cluster, client, &format!("store = 'empty-{client}'")));
    }
    let new = refounded_from(cluster, 1);
    for (client, calls) in calls.iter().enumerate() {
        assert_only_new_keys_pay(
            &new,
            &gateway_of(&new, client, &format!("store = 'new-{client}'")),
            client,
            calls,
        );
    }
}

fn export_and_then_import(release: &str) {
    let (cluster, postgres, calls) = unpack(release);
    let kept = tempfile::TempDir::new().unwrap();
    fs::rename(cluster.path().join("store"), kept.path().join("store")).unwrap();
    shell::succeeds(postgres.psql("CREATE USER reader; GRANT SELECT ON epochal_gateway TO reader"));
    let database = postgres.setting().replace("store = ", "").replace("bank@", "reader@");
    let new = refounded_from(cluster, 1);

    let mut gateways = Vec::new();
    for (client, former) in [format!("{:?}", kept.path().join("store")), database].iter().enumerate() {
        let mut importing = gateway_of(
            &new,
            client,
            &format!("store = 'store-{client}'\nformer_stores = [{former}]\n{EXPORT}"),
        );
        import_through_kills(&mut importing, release);
        assert_only_new_keys_pay(&new, &importing, client, &calls[client]);
        gateways.push(importing);
    }
    // The former stores have done their work.
    drop((postgres, kept));
    gateways[1].kill();
    gateways[1].start();
    until("it is healthy", || gateways[1].is_healthy());
    drop(gateways);
    let empty = gateway_of(&new, 0, "store = 'empty'");
    calls[0].iter().take(4).for_each(|call| assert_eq!(repeat(&empty, call).0, 409));
}

#[test]
fn the_stores_of_486dc0ef_are_imported_and_their_keys_outlast_them_and_an_export() {
    import_and_then_export("486dc0ef");
}

#[test]
fn the_stores_of_02233261_are_imported_and_their_keys_outlast_them_and_an_export() {
    import_and_then_export("02233261");
}

#[test]
fn the_stores_of_486dc0ef_are_imported_as_former_stores_after_an_export() {
    export_and_then_import("486dc0ef");
}

#[test]
fn the_stores_of_02233261_are_imported_as_former_stores_after_an_export() {
    export_and_then_import("02233261");
}

#[test]
fn a_former_store_that_had_not_read_its_log_stops_the_import() {
    let (cluster, postgres, _) = unpack("486dc0ef");
    let former = postgres.setting().replace("store = ", "");
    let new = refounded_from(cluster, 1);
    // The first is the counter of a store that was killed as it read the log, and the second that of one which never began.
    for (next, unread_from, words) in [(9_u64, Some(5_u64), "requests 5 to 8"), (0, None, "never read")] {
        let counter = hex::encode(codec::encode(&(next, next, unread_from, false, false, 0_u64)));
        postgres.sql(&format!(r"UPDATE epochal_gateway SET value = '\x{counter}' WHERE key = 's'"));
        let gateway = gateway_of(&new, 1, &format!("store = 'store'\nformer_stores = [{former}]"));
        until("it says what the store lacks", || {
            gateway.api().get(503, "/v1/orders/unread").to_string().contains(words)
        });
    }
}

#[test]
fn the_imported_key_of_a_renamed_caller_is_in_doubt_once_the_store_is_lost() {
    let (mut cluster, _postgres, [calls, _]) = unpack("02233261");
    cluster.resolve("allow-version 3");
    cluster.close_epoch();
    let mut upgraded = gateway_of(&cluster, 0, "store = 'store'");
    upgraded.give_up_keys();
    calls.iter().for_each(|call| _ = repeat(&upgraded, call));
    drop(upgraded);

    let callers = "callers = [{ name = 'renamed', token_file = 'bank.token', clients = [0] }]";
    let renamed = Gateway::new(
        cluster.path(),
        "site.toml --trust-file site.trust",
        &format!("store = 'empty'\n{callers}"),
    );
    let before = paid(&cluster, 0);
    let own = calls.iter().find(|call| call.key == "own").unwrap();
    let as_new = |status| renamed.api().post(status, &format!("{PAY}&new=true"), &own.key, &own.body);
    // The caller's word counts only once it has been told.
    (0..2).for_each(|_| _ = as_new(409));
    let (status, answer) = repeat(&renamed, own);
    assert_eq!((status, paid(&cluster, 0)), (409, before), "{answer}");
    assert!(answer.to_string().contains(&format!("P{}-0", own.position.unwrap())), "{answer}");
    as_new(200);
}

#[test]
fn an_import_begins_again_if_its_store_goes_back_under_it() {
    let (cluster, postgres, [_, calls]) = unpack("486dc0ef");
    // Once the first keys are imported, the store forgets what it has read from the log, as a standby that lags would.
    let counter = hex::encode(codec::encode(&(3_u64, [0_u8; 21], true, 0_u64)));
    postgres.sql(&format!(
        r"CREATE SEQUENCE imported;
          CREATE FUNCTION go_back() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              IF nextval('imported') = 1 THEN
                  DELETE FROM epochal_gateway WHERE key LIKE 'b%';
                  UPDATE epochal_gateway SET value = '\x{counter}' WHERE key = 's';
              END IF;
              RETURN NULL;
          END $$;
          CREATE TRIGGER go_back AFTER INSERT ON epochal_gateway
              FOR EACH ROW WHEN (NEW.key LIKE 'm%') EXECUTE FUNCTION go_back()"
    ));
    let gateway = gateway_of(&cluster, 1, &postgres.setting());
    until("the import has ended", || gateway.log().contains("keeps all"));
    drop(gateway);
    let new = refounded_from(cluster, 1);
    assert_only_new_keys_pay(&new, &gateway_of(&new, 1, "store = 'new'"), 1, &calls);
}

#[test]
fn an_old_key_does_not_pay_again_after_an_export_though_its_former_store_is_behind() {
    let (cluster, postgres, [_, calls]) = unpack("486dc0ef");
    let own = calls.iter().find(|call| call.key == "own").unwrap();
    // A copy from just before that order lacks its row, and has its sequence as the next. That is at byte 121 of the row.
    postgres.sql(
        "WITH lost AS (DELETE FROM epochal_gateway WHERE key LIKE 'kbank%own' RETURNING substring(value, 121, 8) AS next) \
         UPDATE epochal_gateway SET value = overlay(value PLACING next FROM 1) FROM lost WHERE key = 's'",
    );
    let (new, former) = (refounded_from(cluster, 1), postgres.setting().replace("store = ", ""));
    let before = paid(&new, 1);
    for (export, words) in [("", "may be an old copy"), (EXPORT, "is behind its export")] {
        let gateway = gateway_of(&new, 1, &format!("store = 'store'\nformer_stores = [{former}]\n{export}"));
        until("it says what the store lacks", || {
            let (_, answer) = gateway.api().try_post(PAY, &own.key, &own.body).unwrap();
            assert_eq!(paid(&new, 1), before, "the key paid again");
            answer.to_string().contains(words)
        });
    }
}

#[test]
fn an_old_key_and_a_new_one_each_pay_once_through_the_move_to_a_key_book() {
    let (mut cluster, _postgres, [calls, _]) = unpack("486dc0ef");
    let mut gateway = gateway_of(&cluster, 0, "store = 'store'\nkey_file = 'keys'");
    import_through_kills(&mut gateway, "486dc0ef");
    let pay = |gateway: &Gateway, key: &str| {
        gateway.api().post(200, PAY, key, &payment("0", "1", "0.01"))["position"].take()
    };
    let permanent = pay(&gateway, "permanent");
    assert_eq!(gateway.metric("keys"), 0);
    cluster.resolve("allow-version 4");
    cluster.close_epoch();
    let mut more = 0..;
    until("it uses its book", || {
        pay(&gateway, &format!("new-{:?}", more.next())) != 0 && gateway.metric("keys") > 0
    });
    let booked = pay(&gateway, "booked");
    drop(gateway);

    let empty = gateway_of(&cluster, 0, "store = 'empty'\nkey_file = 'no-keys'");
    assert_eq!([pay(&empty, "permanent"), pay(&empty, "booked")], [permanent, booked]);
    for call in calls.iter().filter(|call| call.position.is_some()) {
        assert_eq!(repeat(&empty, call).1["position"], call.position.unwrap());
    }
}
