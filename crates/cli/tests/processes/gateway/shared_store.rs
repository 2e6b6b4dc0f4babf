//! A store in PostgreSQL, with the logins, poolers and failovers that banks have.

use std::net::TcpListener;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::harness::{Api, Banks, Gateway, payment};
use super::postgres::Postgres;
use crate::command::{Child, fails, own_address, until};

const WAITING: &str = "objid = 3 AND NOT granted";

fn pay(api: &Api, key: &str) -> u16 {
    api.try_post("/v1/payments", key, &payment("2", "3", "1.00")).map_or(0, |answer| answer.0)
}

#[test]
fn a_login_with_a_schema_of_its_own_makes_no_second_store_for_a_client() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let as_login = |name: &str| {
        postgres.sql(&format!("CREATE ROLE {name} LOGIN; CREATE SCHEMA AUTHORIZATION {name}"));
        postgres.setting().replace("bank@", &format!("{name}@"))
    };
    let (paris, lyon) = (banks.gateway_with(0, &as_login("paris")), as_login("lyon"));
    assert_eq!(pay(&paris.api(), "invoice"), 200);
    let config = std::fs::read_to_string(banks.path().join(format!("{}.toml", paris.host))).unwrap();
    banks.write("gateway.toml", &config.replace("paris@", "lyon@").replace(":1760", ":1761"));
    fails(banks.path(), "gateway --profile bank-0.toml", 1, "the schema paris has the store of client 0");
    banks.gateway_with(1, &as_login("bonn")).api().get(200, "/v1/accounts/10");

    // This is what the refusal advises.
    postgres.sql(
        "GRANT USAGE ON SCHEMA paris TO lyon; GRANT SELECT, INSERT, UPDATE, DELETE ON paris.epochal_gateway TO lyon; \
         ALTER ROLE lyon SET search_path = paris",
    );
    assert_eq!(pay(&banks.gateway_with(0, &lyon).api(), "invoice"), 200);
    assert_eq!(banks.balance(2), 999_900);
}

#[test]
fn a_host_that_hangs_is_passed_over() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let hung = TcpListener::bind((own_address(), 0)).unwrap();
    let hosts = postgres.setting().replace('@', &format!("@{},", hung.local_addr().unwrap()));
    assert_eq!(pay(&banks.gateway_with(0, &hosts).api(), "invoice"), 200);
}

#[test]
fn a_gateway_waits_for_its_database_and_not_for_one_that_lacks_tls() {
    let (banks, mut postgres) = (Banks::start(), Postgres::new());
    let mut gateway = banks.gateway_with(0, &postgres.setting());
    let [log, config] = ["log", "toml"].map(|end| banks.path().join(format!("{}.{end}", gateway.host)));
    gateway.stop();
    postgres.crash();
    thread::scope(|scope| {
        scope.spawn(|| gateway.start());
        until("the gateway has tried", || std::fs::read_to_string(&log).unwrap().contains("refused"));
        postgres.start();
    });
    assert_eq!(pay(&gateway.api(), "invoice"), 200);

    gateway.stop();
    let strict =
        std::fs::read_to_string(&config).unwrap().replace("/postgres'", "/postgres?sslmode=verify-full'");
    std::fs::write(config, strict).unwrap();
    fails(banks.path(), &gateway.line, 1, "does not support TLS");
}

#[test]
fn a_server_that_was_demoted_is_not_believed_and_fails_the_health_check() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let gateway = banks.gateway_with(0, &postgres.setting());
    let (api, status) = (gateway.api(), |api: &Api, path| api.send(path, &[], None).unwrap().0);
    until("the gateway is healthy", || status(&api, "/health") == 200);
    api.get(404, "/v1/orders/invoice");

    postgres.sql("ALTER SYSTEM SET default_transaction_read_only = on");
    postgres.sql("SELECT pg_reload_conf()");
    until("it takes no writes", || postgres.sql("SHOW transaction_read_only") == "on");
    api.get(503, "/v1/orders/invoice");
    until("the gateway is unhealthy", || status(&api, "/health") == 503);
}

/// The lock under which a gateway writes its own records, as its health check does.
fn lock_records(postgres: &Postgres, gateway: &Gateway) -> Child {
    let lock = postgres.lock(&format!("{}, 3", i32::from_be_bytes(*b"Epoc")));
    until("it waits for the lock", || !gateway.is_healthy() && postgres.has_lock(WAITING));
    lock
}

#[test]
fn behind_a_pooler_a_frozen_site_holds_up_no_order_and_its_lock_is_soon_free() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let (_pooler, setting) = postgres.pooler();
    let [frozen, other] = [(); 2].map(|()| banks.gateway_with(0, &setting));
    assert_eq!([pay(&other.api(), "a"), pay(&frozen.api(), "b")], [200; 2]);

    let lock = lock_records(&postgres, &frozen);
    frozen.signal(Signal::STOP);
    assert_eq!(pay(&other.api(), "c"), 200);
    drop(lock);
    until("the other site has the lock", || other.is_healthy());
}

#[test]
fn a_gateway_that_gives_up_waiting_for_a_lock_leaves_no_session_behind() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let mut gateway = banks.gateway_with(0, &postgres.setting());
    let _lock = lock_records(&postgres, &gateway);
    gateway.kill();
    until("its session has ended", || !postgres.has_lock(WAITING));
}

#[test]
fn many_webhooks_leave_connections_for_orders() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    banks.write("secret", &"A".repeat(32));
    let webhook =
        format!("accounts = [5]\nwebhook = {{ url = 'http://{}:1', secret_file = 'secret' }}", own_address());
    let callers = String::from_iter((0..256).map(|nth| banks.caller(&format!("hook-{nth}"), &webhook)));
    let gateway = banks.gateway_with(0, &format!("{}\n{callers}", postgres.setting()));
    let (api, began) = (gateway.api(), Instant::now());
    let keys = || (0_u32..).take_while(|_| began.elapsed() < Duration::from_secs(10));
    thread::scope(|scope| {
        for payer in 0..4 {
            let (api, keys) = (&api, keys());
            scope.spawn(move || keys.for_each(|key| assert_eq!(pay(api, &format!("{payer}-{key}")), 200)));
        }
        // Each hiccup outlasts a heartbeat, which so finds the webhooks in the middle of their reads.
        keys().for_each(|_| {
            _ = postgres.sql("SELECT pg_sleep(0.2); LOCK epochal_gateway; SELECT pg_sleep(0.6)")
        });
    });
}

#[test]
fn an_idle_site_notices_that_single_rows_were_put_back() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [busy, idle] = [(); 2].map(|()| banks.gateway_with(0, &postgres.setting()));
    assert_eq!([pay(&busy.api(), "a"), pay(&idle.api(), "b")], [200; 2]);
    postgres.sql("CREATE TABLE backup AS TABLE epochal_gateway");
    assert_eq!(pay(&busy.api(), "invoice"), 200);
    drop(busy);
    postgres.sql(
        "LOCK epochal_gateway; DELETE FROM epochal_gateway WHERE (key, value) NOT IN (TABLE backup); \
         INSERT INTO epochal_gateway TABLE backup ON CONFLICT DO NOTHING",
    );
    // As under load, the second is signed before the ledger has answered the first.
    let hasty = Api { timeout: Duration::from_secs(1), ..idle.api() };
    let banks = banks.while_down(|| _ = ["another", "invoice"].map(|key| pay(&hasty, key)));
    for key in ["another", "invoice"] {
        until("it has its outcome", || pay(&idle.api(), key) == 200);
    }
    assert_eq!(banks.balance(2), 999_600);
}
