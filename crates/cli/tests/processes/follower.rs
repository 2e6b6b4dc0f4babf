//! `epochal follower`, with a real PostgreSQL.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::cluster::Cluster;
use crate::command::{self, Child, epochal, fails, own_address, succeeds, until};
use crate::gateway::harness::Banks;
use crate::gateway::postgres::Postgres;
use crate::manual::blocks;
use crate::waived_statements::after_losing_work;
use crate::{localnet, shell};

/// Every table that does not depend on when it was written.
const TABLES: [&str; 8] = [
    "(SELECT to_jsonb(it) - 'slice' FROM finished AS it)",
    "waiting",
    "details",
    "totals",
    "answer_times",
    "balances",
    "directory",
    "gaps",
];

/// A server of its own, and the settings of its followers.
struct Tables<'a> {
    folder: &'a Path,
    postgres: Postgres,
    config: String,
}

impl<'a> Tables<'a> {
    fn new(folder: &'a Path, settings: &str) -> Self {
        let tables = Self { folder, postgres: Postgres::new(), config: format!("{}.toml", own_address()) };
        tables.set(settings);
        tables
    }

    fn set(&self, settings: &str) {
        let database = self.postgres.setting().replace("store", "database");
        fs::write(self.folder.join(&self.config), format!("{database}\n{settings}")).unwrap();
    }

    /// It returns once the schema is there.
    fn follow(&self) -> Child {
        let started = tempfile::NamedTempFile::new().unwrap();
        let mut command =
            epochal(self.folder, &format!("follower --config {} --stop-with-stdin", self.config));
        let mut child =
            Child(command.stdin(Stdio::piped()).stdout(started.reopen().unwrap()).spawn().unwrap());
        until("the follower starts", || {
            assert!(child.0.try_wait().unwrap().is_none());
            fs::metadata(&started).unwrap().len() > 0
        });
        child
    }

    fn sql(&self, query: &str) -> String {
        self.postgres
            .sql(&format!("SET search_path = epochal; {query}"))
            .trim_start_matches("SET")
            .trim()
            .into()
    }

    fn position(&self) -> u64 {
        self.sql("SELECT position FROM progress").parse().unwrap()
    }

    /// Nobody can write to the table until the result is dropped.
    fn lock(&self, table: &str) -> Child {
        let mut psql = self.postgres.psql(&format!("BEGIN; LOCK epochal.{table} IN SHARE MODE"));
        let psql = Child(psql.args(["-f", "-"]).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap());
        until("the table is locked", || self.locks(table, "mode = 'ShareLock' AND granted") == 1);
        psql
    }

    fn waiters(&self, table: &str) -> u64 {
        self.locks(table, "NOT granted")
    }

    fn locks(&self, table: &str, which: &str) -> u64 {
        self.sql(&format!("SELECT count(*) FROM pg_locks WHERE relation = '{table}'::regclass AND {which}"))
            .parse()
            .unwrap()
    }

    fn catch_up(&self) {
        let head = command::json(self.folder, "balance 0")["position"].as_u64().unwrap();
        until("the tables catch up", || self.position() >= head);
    }

    /// Demands that a follower which reads the whole log afterwards, and is never disturbed, writes the same.
    fn assert_same_as_a_new_one(&self, settings: &str) {
        let new = Tables::new(self.folder, settings);
        let _follower = new.follow();
        [self, &new].iter().for_each(|tables| tables.catch_up());
        for table in TABLES {
            let rows = format!("SELECT it::text FROM {table} AS it ORDER BY 1");
            let digest = format!("SELECT count(*), md5(string_agg(it, '')) FROM ({rows}) AS rows");
            assert!(
                self.sql(&digest) == new.sql(&digest),
                "{table}:\n{:.3000}\n{:.3000}",
                self.sql(&rows),
                new.sql(&rows)
            );
        }
    }
}

/// In cents, with its open holds.
fn booked(folder: &Path, account: u64) -> u64 {
    let read = command::json(folder, &format!("balance {account}"));
    ["balance", "held"].iter().map(|part| read[part].as_u64().unwrap()).sum()
}

#[test]
fn every_kind_of_payment_has_one_row_and_the_days_add_up_to_the_proved_balances() {
    let cutoff = UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(25);
    let banks = Banks::start_with(&format!("--no-gateway --cutoff {}s", cutoff.as_secs() % 86_400));
    let (folder, theirs) = (banks.path(), "--as 1 --key client-1.key");
    let key = succeeds(folder, "keygen --encryption overseer.key");
    succeeds(
        folder,
        &format!(
            "governor set-overseer --overseer O --overseer-key {key} --as 0 --key localnet/governor.key"
        ),
    );
    let settings = "decryption_keys = ['overseer.key']";
    let tables = Tables::new(folder, settings);
    let _follower = tables.follow();
    // Each step is written before the next is made, so that every end has to find its beginning in the tables.
    let run = |line: &str| {
        let (_, out, err) = command::run(folder, &format!("{line} --json"));
        tables.catch_up();
        serde_json::from_str::<serde_json::Value>(out.lines().next().expect(&err)).unwrap()
    };
    let hold = |amount: &str| {
        run(&format!("hold --from 0 --to 10 --amount {amount}"))["outcome"]["held"]["hold"].take()
    };
    let queue =
        |amount: &str| run(&format!("queue add --from 0 --to 10 --amount {amount}"))["position"].take();
    fs::write(folder.join("odd.bin"), b"'); DROP TABLE finished; --\0\xff\\.\n").unwrap();

    hold("4.00 --expires-in 1s");
    queue("7.00 --expires-in 1s");
    let (accepted, rejected) = (hold("2.00 --details odd.bin"), hold("3.00"));
    let (netted, cancelled) = (queue("5.00"), queue("6.00"));
    until("the day ends", || tables.sql("SELECT count(ended_at) FROM days") == "1");
    let paid = run(&format!("accept {accepted} {theirs}"))["position"].take();
    run(&format!("reject {rejected} --reason AC04 {theirs}"));
    run(&format!("queue settle {netted}"));
    run(&format!("queue cancel {cancelled}"));
    run(&format!("return P{paid}-0 --amount 0.50 {theirs}"));
    run("redeem --from 0 --amount 8.00");
    run("transfer --from 0 --to 10 --amount 184467440737095516.15");
    run(&format!("transfer --from 0 --to 10 --amount 9.00 {theirs}"));
    run("transfer --from 0 --to 18446744073709551615 --amount 10minor");
    run("message --from 0 --to 10 --reason DUPL");
    hold("11.00");
    queue("12.00");
    run("governor set-bic 1 NEWBDEFF --as 0 --key localnet/governor.key");
    assert_eq!(
        tables.sql("SELECT bic FROM balances WHERE account = 10 ORDER BY business_date"),
        "BANKDEFFXXX\nNEWBDEFFXXX"
    );

    let rows = tables.sql(
        "SELECT concat_ws(' ', kind, status, reason, amount, currency, left(payer_bic, 6), '>', left(payee_bic, 6),
                          CASE WHEN began_position < position THEN 'later' END)
         FROM payments_and_messages ORDER BY amount, kind",
    );
    let expected = "transfer refused unknown_account 0.10 EUR BANKFR >
        return settled 0.50 EUR BANKDE > BANKFR
        transfer settled 1.00 EUR >
        hold settled 2.00 EUR BANKFR > BANKDE later
        hold rejected AC04 3.00 EUR BANKFR > BANKDE later
        hold expired 4.00 EUR BANKFR > BANKDE later
        queued settled 5.00 EUR BANKFR > BANKDE later
        queued cancelled 6.00 EUR BANKFR > BANKDE later
        queued expired 7.00 EUR BANKFR > BANKDE
        redeem settled 8.00 EUR BANKFR >
        transfer refused not_owner 9.00 EUR BANKDE > BANKDE
        hold held 11.00 EUR BANKFR > BANKDE
        queued queued 12.00 EUR BANKFR > BANKDE
        issue settled 10000.00 EUR >
        transfer refused insufficient_funds 184467440737095516.15 EUR BANKFR > BANKDE
        message delivered DUPL BANKFR > BANKDE";
    assert_eq!(Vec::from_iter(rows.lines()), Vec::from_iter(expected.lines().map(str::trim)));
    assert_eq!(tables.sql("SELECT document FROM details"), "'); DROP TABLE finished; --\u{fffd}\u{fffd}\\.");
    assert_eq!(
        tables.sql("SELECT opening, credits, debits, closing FROM balances ORDER BY account, business_date"),
        "10000.00|0.00|1.00|9999.00\n9999.00|0.50|15.00|9984.50\n0.00|10000.00|0.00|10000.00\n10000.00|7.00|0.50|10006.50"
    );
    assert_eq!([0, 10].map(|account| booked(folder, account)), [998_450, 1_000_650]);
    let today = "business_date = (SELECT business_date FROM progress)";
    assert_eq!(
        tables.sql(&format!(
            "SELECT sent, received, redeemed, net FROM positions WHERE {today} ORDER BY member"
        )),
        "7.00|0.50|8.00|-14.50\n0.50|7.00|0.00|6.50"
    );
    assert_eq!(tables.sql("SELECT sum(accepted), sum(rejected), sum(expired) FROM service_levels"), "1|1|1");
    tables.assert_same_as_a_new_one(settings);

    tables.set("");
    fails(folder, &format!("follower --config {}", tables.config), 1, "the same `decryption_keys`");
}

#[test]
fn no_row_is_lost_or_doubled_through_kills_freezes_crashes_closes_and_a_second_follower() {
    const ROUNDS: u64 = 8;
    const ROWS: u64 = 10_000;
    let banks = Banks::start_with("--no-gateway --epoch-length 3s");
    let (folder, mut tables) = (banks.path(), Tables::new(banks.path(), "partition_rows = 15000"));
    banks.write("rows.csv", &format!("from,to,amount\n{}", "0,10,0.01\n".repeat(ROWS as usize)));
    let mut followers = [tables.follow(), tables.follow()];
    tables.catch_up();
    for round in 0..ROUNDS {
        // A write that has begun cannot end while this is held, so the fault meets one half done.
        let blocker = tables.lock("finished");
        succeeds(folder, &format!("transfer --batch rows.csv --idempotency-key {round}"));
        until("a write is under way", || tables.waiters("finished") > 0);
        let signal = |nth: usize, signal| kill_process(Pid::from_child(&followers[nth].0), signal).unwrap();
        match round {
            // One of the two holds the lock, and the third has to take it away.
            2 => {
                (0..2).for_each(|nth| signal(nth, Signal::STOP));
                drop(blocker);
                let _third = tables.follow();
                tables.catch_up();
                (0..2).for_each(|nth| signal(nth, Signal::CONT));
            }
            // It also loses its last commits.
            5 => tables.postgres.restart_after("true"),
            _ => {
                (0..2).for_each(|nth| signal(nth, Signal::KILL));
                drop(blocker);
                followers = [tables.follow(), tables.follow()];
            }
        }
    }
    tables.catch_up();
    let sums = format!("{}|{}.00", ROUNDS * ROWS, ROUNDS * ROWS / 100);
    assert_eq!(
        tables
            .sql("SELECT count(*), sum(amount) FROM payments WHERE payer_account = 0 AND payee_account = 10"),
        sums
    );
    assert_eq!(tables.sql("SELECT sum(count), sum(amount) FROM flows WHERE payee_bic = 'BANKDEFFXXX'"), sums);
    let closing =
        "SELECT round(100 * closing) FROM balances WHERE account = 10 ORDER BY business_date DESC LIMIT 1";
    assert_eq!(tables.sql(closing), booked(folder, 10).to_string());
    assert_eq!(tables.sql("SELECT count(DISTINCT tableoid) > 1 FROM finished"), "t");
    assert!(command::json(folder, "balance 0")["epoch"].as_u64() > Some(2));
    tables.assert_same_as_a_new_one("");
}

#[test]
fn what_the_lanes_of_a_failed_write_have_copied_is_never_seen_nor_doubled() {
    let banks = Banks::start_with("--no-gateway");
    let (folder, tables) = (banks.path(), Tables::new(banks.path(), ""));
    banks.write("rows.csv", &format!("from,to,amount\n{}", "0,10,0.01\n".repeat(10_000)));
    let count = |table: &str| {
        tables.sql(&format!("SELECT count(*) FROM {table} WHERE amount = 0.01")).parse::<u64>().unwrap()
    };
    let signal = |follower: &Child, signal| kill_process(Pid::from_child(&follower.0), signal).unwrap();
    // Its next write has all the rows, and waits for this table.
    let stall = |follower: &Child, table: &str| {
        tables.catch_up();
        signal(follower, Signal::STOP);
        succeeds(folder, &format!("transfer --batch rows.csv --idempotency-key {table}"));
        let blocker = tables.lock(table);
        signal(follower, Signal::CONT);
        blocker
    };

    let killed = tables.follow();
    let blocker = stall(&killed, "totals");
    until("the lanes have committed", || count("finished") > 5000);
    assert_eq!(count("payments"), 0);
    signal(&killed, Signal::KILL);
    drop(blocker);

    let frozen = tables.follow();
    let blocker = stall(&frozen, "finished");
    until("the writer and its lanes are copying", || tables.waiters("finished") == 4);
    signal(&frozen, Signal::STOP);
    drop(blocker);
    let _last = tables.follow();
    tables.catch_up();
    signal(&frozen, Signal::CONT);
    assert_eq!([count("payments"), count("finished")], [20_000; 2]);
    tables.assert_same_as_a_new_one("");
}

#[test]
fn waived_entries_are_passed_and_named_and_another_history_is_refused() {
    let work = |cluster: &Cluster, nth: usize| {
        cluster.succeeds(&format!(
            "{} --from 0 --to 1 --amount {}",
            ["hold", "transfer", "transfer"][nth],
            nth + 1
        ));
    };
    let cluster = after_losing_work(work, 1..2, Some("index-2"));
    let tables = Tables::new(cluster.path(), "");
    let follower = tables.follow();
    tables.catch_up();
    assert_eq!(tables.sql("SELECT cause FROM gaps"), "waived");
    assert_eq!(
        tables.sql("SELECT kind, status FROM payments ORDER BY position"),
        "hold|unknown\ntransfer|settled"
    );
    drop(follower);

    let late = Tables::new(
        cluster.path(),
        &format!("start_at = {}", tables.sql("SELECT max(position) FROM payments")),
    );
    let follower = late.follow();
    late.catch_up();
    assert_eq!(
        late.sql("SELECT cause, first_position, (SELECT count(*) FROM payments) FROM gaps"),
        "start_at|1|1"
    );
    drop(follower);

    let (listen, written) = (format!("{}:17700", own_address()), tables.position());
    fs::write(cluster.path().join("viewer.token"), "the-token-of-the-viewer").unwrap();
    tables.set(&format!("listen = '{listen}'\nviewers = [{{ name = 'v', token_file = 'viewer.token' }}]"));
    tables.sql("UPDATE progress SET entry_hash = sha256('another')");
    cluster.succeeds("transfer --from 0 --to 1 --amount 4");
    let _follower = tables.follow();
    let status = format!("curl -s http://{listen}/status -H 'Authorization: Bearer the-token-of-the-viewer'");
    until("it says why it waits", || {
        shell::succeeds(shell::shell(cluster.path(), &status)).contains("has gone back")
    });
    assert_eq!(tables.position(), written);
    tables.sql("UPDATE progress SET network = 'another'");
    tables.set("");
    cluster.fails(&format!("follower --config {}", tables.config), 1, "those of the network another");
}

#[test]
fn the_guide_works_on_a_localnet_of_three_banks_which_leaves_no_server_behind() {
    let folder = TempDir::new().unwrap();
    let (localnet, _, suggestions) = localnet::start_with(folder.path(), "--banks 3");
    let script = "trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n".to_owned()
        + &blocks("docs/operate/follower.md", "sh");
    let printed = shell::succeeds(shell::shell(folder.path(), &script));
    let rows = Vec::from_iter(printed.lines().map(|line| line.replace(' ', "")));
    for expected in [
        "|hold|settled|",
        "|hold|rejected|AC04|",
        "BANKDEFFXXX|1|1|",
        "BANKITMMXXX|2|0|",
        "\"is_current\":true",
    ] {
        assert!(rows.iter().any(|row| row.contains(expected)), "no `{expected}` in:\n{printed}");
    }
    assert!(printed.contains("BANKFRPPXXX,hold,3,1,0,0"), "{printed}");
    let ambiguous = r#"curl -s -H "Authorization: Bearer $(cat localnet/follower.token)" \
        "$(cat localnet/follower.url)/reports/billing.csv?from=01/02/2027""#;
    let printed = shell::succeeds(shell::shell(folder.path(), ambiguous));
    assert!(printed.contains("from: `01/02/2027` is not a date"), "{printed}");
    for command in
        suggestions.lines().map(str::trim).filter(|line| line.starts_with("curl") || line.starts_with("psql"))
    {
        let printed = shell::succeeds(shell::shell(folder.path(), command));
        assert!(printed.contains(r#""status":"done""#) || printed.contains("BANKITMMXXX"), "{printed}");
    }
    let url = fs::read_to_string(folder.path().join("localnet/database.url")).unwrap();
    let server = url.split(['@', '/']).nth(3).unwrap().replace("%2F", "/");
    assert!(Path::new(&server).exists());
    drop(localnet);
    until("the server is gone", || !Path::new(&server).exists());
}

#[test]
fn a_localnet_that_cannot_start_postgres_runs_its_banks_and_says_what_to_do() {
    let folder = TempDir::new().unwrap();
    let initdb = folder.path().join("initdb");
    fs::write(&initdb, "#!/bin/sh\nexit 1\n").unwrap();
    fs::set_permissions(&initdb, PermissionsExt::from_mode(0o755)).unwrap();
    let (line, said) =
        (format!("localnet --banks 2 --listen {}:17200", own_address()), folder.path().join("said"));
    let mut command = epochal(folder.path(), &line);
    command.env("PATH", folder.path()).stdout(Stdio::null()).stderr(fs::File::create(&said).unwrap());
    let _localnet = Child(command.spawn().unwrap());
    until("it says what to do", || fs::read_to_string(&said).unwrap().contains("apt install postgresql"));
    succeeds(folder.path(), "hold --from 10 --to 11 --amount 1.00");
    until("the second bank answers", || booked(folder.path(), 11) == 100_000_100);
    fails(folder.path(), "localnet --banks 3", 1, "so many --banks");
}
