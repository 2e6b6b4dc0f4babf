//! Ordinary events that must not stop a gateway, and the trail that its calls leave.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use super::harness::{Api, Banks, Gateway, payment, token_of, with};
use super::postgres::Postgres;
use crate::command::{Child, DEADLINE, eventually, own_address, until};
use crate::shell;

/// Makes a call on a connection of its own, and leaves that open.
fn call_and_stay(gateway: &Gateway, path: &str, token: Option<&str>) -> TcpStream {
    let mut socket = TcpStream::connect((&*gateway.host, 17600)).unwrap();
    socket.set_read_timeout(Some(DEADLINE)).unwrap();
    let header = token.map_or(String::new(), |token| format!("Authorization: Bearer {token}\r\n"));
    socket.write_all(format!("GET {path} HTTP/1.1\r\nHost: gateway\r\n{header}\r\n").as_bytes()).unwrap();
    let mut start = [0; 12];
    socket.read_exact(&mut start).unwrap();
    assert_eq!(&start, b"HTTP/1.1 200");
    socket
}

#[test]
fn connections_that_are_left_open_cost_neither_new_callers_nor_a_stream() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    gateway.kill();
    let mut limited = shell::shell(banks.path(), &format!("ulimit -n 256; exec epochal {}", gateway.line));
    let log = File::create(banks.path().join("limited.log")).unwrap();
    let _limited = Child(limited.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn().unwrap());
    until("it listens", || TcpStream::connect((&*gateway.host, 17600)).is_ok());
    let token = token_of("bank");
    let stream = call_and_stay(&gateway, "/v1/events/stream", Some(&token));
    let shown = [None, Some(&*token)].into_iter().cycle().take(600);
    let _left = Vec::from_iter(shown.map(|token| call_and_stay(&gateway, "/live", token)));

    gateway.api().post(200, "/v1/payments", "fresh", &payment("2", "3", "12.34"));
    assert!(BufReader::new(stream).lines().any(|line| line.unwrap().contains("12.34")));
    assert!(gateway.metric("connections") <= gateway.metric("connections_limit"));
    assert!(!fs::read_to_string(banks.path().join("limited.log")).unwrap().contains("open files"));
}

#[test]
fn a_stranger_gets_few_calls_of_http2_on_a_connection_and_no_probe_or_caller_suffers_for_that() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    let mut socket = TcpStream::connect((&*gateway.host, 17600)).unwrap();
    socket.set_read_timeout(Some(DEADLINE)).unwrap();
    // Empty settings, and then `GET /` on each stream.
    let mut flood = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    for stream in (1..8000_u32).step_by(2) {
        flood.extend([&[0, 0, 3, 1, 5][..], &stream.to_be_bytes(), &[0x82, 0x86, 0x84]].concat());
    }
    _ = socket.write_all(&flood);
    let (mut answers, mut head) = (0, [0; 9]);
    let end = loop {
        if let Err(error) = socket.read_exact(&mut head) {
            break error.kind();
        }
        _ = socket.read_exact(&mut vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize]);
        answers += usize::from(head[3] == 1);
        assert!(answers <= (8 << 10) / 12, "it has answered {answers} calls");
    };
    assert_ne!(end, std::io::ErrorKind::WouldBlock);

    let (url, token) = (&gateway.api().url, token_of("bank"));
    banks.write("order", &(payment("2", "3", "1.00").to_string() + &" ".repeat(30_000)));
    let pay =
        format!("-H 'Authorization: Bearer {token}' -H 'Idempotency-Key: key' -d @order {url}/v1/payments");
    for options in
        [format!("--http2-prior-knowledge {pay}"), format!("-H 'Cookie: {}' {pay}", "x".repeat(20_000))]
    {
        shell::succeeds(shell::shell(banks.path(), &format!("curl -fsS {options}")));
    }
    let probe = Api {
        http: reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap(),
        token: String::new(),
        ..gateway.api()
    };
    (0..1000).for_each(|_| assert_eq!(probe.send("/live", &[], None).unwrap().0, 200));
}

#[test]
fn the_trail_names_every_order_of_a_call_even_if_its_caller_hangs_up() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    gateway.api().post(200, "/v1/payments", "first", &payment("2", "3", "1.00"));
    let keys = Vec::from_iter((0..1001).map(|nth| format!("Jane {nth}")));
    let payments =
        Vec::from_iter(keys.iter().map(|key| json!({ "key": key, "payment": payment("2", "3", "0.01") })));
    let path = banks.path().join(format!("{}.audit.log", gateway.host));
    let impatient = Api { timeout: Duration::from_secs(2), ..gateway.api() };
    let _banks = banks.while_down(|| {
        impatient.send("/v1/batches", &[], Some(&json!({ "payments": payments }).to_string())).unwrap_err();
        impatient.send("/v1/iso20022/messages?account=2", &[], Some(&pacs_008())).unwrap_err();
    });
    let trail = eventually("both have their lines", || {
        fs::read_to_string(&path).ok().filter(|it| it.matches("/messages").count() == 1 && it.ends_with('\n'))
    });
    let lines =
        Vec::from_iter(trail.lines().skip(1).map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let told = lines.iter().map(|it| json!([it["caller"], it["status"], it["count"], it["continued"]]));
    assert_eq!(
        Value::from_iter(told),
        json!([["bank", null, 1001, null], ["bank", null, 1001, 1000], ["bank", null, 1, null]])
    );
    let named = lines[..2].iter().flat_map(|line| line["keys"].as_array().unwrap().clone());
    assert_eq!(
        Value::from_iter(named),
        Value::from_iter(keys.iter().map(|key| hex::encode(&Sha256::digest(key)[..16])))
    );
    assert_eq!(lines[2]["transactions"], json!([["3f2b8c1e-9a47-4d05-b6e3-71c0d2a94f58", null]]));
}

fn pacs_008() -> String {
    let guide = crate::manual::blocks("docs/pay/iso20022.md", "sh");
    guide.split_once("payment.xml <<END\n").unwrap().1.split_once("\nEND").unwrap().0.into()
}

#[test]
fn working_sessions_outlast_a_change_of_password_and_the_pool_follows_its_settings() {
    let (banks, mut postgres) = (Banks::start(), Postgres::new());
    postgres.sql("CREATE ROLE gateway LOGIN SUPERUSER PASSWORD 'first'");
    postgres.sql("CHECKPOINT");
    postgres.restart_after("sed -i '1i host all gateway all scram-sha-256' data/pg_hba.conf");
    banks.write("password", "first\n");
    let store = postgres.setting().replace("bank@", "gateway@");
    let gateway = banks
        .gateway_with(0, &format!("{store}\ndatabase = {{ password_file = 'password', connections = 30 }}"));
    let sessions = || {
        postgres
            .sql("SELECT count(*) FROM pg_stat_activity WHERE usename = 'gateway'")
            .parse::<u32>()
            .unwrap()
    };
    gateway.api().post(200, "/v1/payments", "before", &payment("2", "3", "1.00"));
    // Each read takes a connection, and keeps it while the table is locked.
    let burst = || {
        let hold = "BEGIN; LOCK TABLE epochal_gateway; SELECT pg_sleep(1); COMMIT";
        let _holder = Child(postgres.psql(hold).stdout(Stdio::null()).spawn().unwrap());
        let read = || (0..5).for_each(|_| _ = gateway.api().get(200, "/v1/holds"));
        std::thread::scope(|scope| (0..24).for_each(|_| _ = scope.spawn(read)));
    };

    postgres.sql("ALTER ROLE gateway PASSWORD 'second'");
    let before = sessions();
    until("it has wanted more sessions", || {
        burst();
        gateway.metric("logins_refused") == 1
    });
    gateway.api().post(200, "/v1/payments", "meanwhile", &payment("2", "3", "1.00"));
    assert!(sessions() >= before && gateway.is_healthy());

    banks.write("password", "second\r\n");
    until("it has more sessions than it has by default", || {
        burst();
        sessions() > 12
    });
    gateway.edit("connections = 30", "connections = 6");
    until("it has closed the others", || sessions() <= 6);
    assert_eq!(gateway.metric("logins_refused"), 0);
}

#[test]
fn a_gateway_that_waits_for_its_database_is_live_and_not_healthy() {
    let (banks, mut postgres) = (Banks::start(), Postgres::new());
    let mut gateway = banks.gateway_with(0, &postgres.setting());
    gateway.stop();
    postgres.crash();
    let mut waiting = crate::command::epochal(banks.path(), &gateway.line);
    let _waiting =
        Child(waiting.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let admin = Api { url: format!("http://{}:17601", gateway.host), ..gateway.api() };
    until("it is live", || admin.send("/live", &[], None).is_ok_and(|(status, _)| status == 200));
    assert_eq!(admin.get(503, "/health")["store"], false);
    postgres.start();
    until("it is healthy", || admin.send("/health", &[], None).unwrap().0 == 200);
}

/// Answers one post, and gives its time and how many signatures it had.
fn answer(listener: &TcpListener, head: &str) -> (Instant, usize) {
    let (mut socket, _) = eventually("a delivery", || listener.accept().ok());
    let mut reader = BufReader::new(socket.try_clone().unwrap());
    let lines =
        Vec::from_iter(reader.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
    let header = |name: &str| lines.iter().find_map(|line| line.strip_prefix(name)).unwrap();
    std::io::read_to_string(reader.take(header("content-length: ").parse().unwrap())).unwrap();
    let now = Instant::now();
    socket
        .write_all(format!("HTTP/1.1 {head}\r\ncontent-length: 0\r\nconnection: close\r\n\r\n").as_bytes())
        .unwrap();
    (now, header("webhook-signature: ").split(' ').count())
}

#[test]
fn a_webhook_waits_as_it_is_told_at_every_gateway_and_its_secret_is_replaced_with_an_overlap() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let (listener, settings) = super::events::receiver(&banks, &postgres);
    let first = banks.gateway_with(0, &settings);
    first.api().post(200, "/v1/payments", "key", &payment("2", "5", "1.00"));
    let (refused, signatures) = answer(&listener, "429 X\r\nretry-after: 5");
    let second = banks.gateway_with(0, &settings);
    shell::succeeds(shell::shell(banks.path(), "openssl rand -base64 32 >> secret"));
    first.signal(Signal::HUP);
    let (gone, later_signatures) = answer(&listener, "410 X");
    assert!(gone - refused >= Duration::from_secs(5), "{:?}", gone - refused);
    assert_eq!([signatures, later_signatures], [1, 2]);

    std::thread::sleep(Duration::from_secs(2));
    assert!(listener.accept().is_err(), "a receiver that is gone was called again");
    let moved = TcpListener::bind((own_address(), 0)).unwrap();
    moved.set_nonblocking(true).unwrap();
    for gateway in [&first, &second] {
        gateway.edit(&listener.local_addr().unwrap().to_string(), &moved.local_addr().unwrap().to_string());
    }
    answer(&moved, "200 X");
}

#[test]
fn each_call_leaves_one_line_with_its_caller_and_nothing_confidential() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let (api, secret) = (gateway.api(), "Jane-Doe");
    api.post(200, "/v1/payments", secret, &with(payment("2", "10", "1.00"), json!({ "details": secret })));
    api.get(200, &format!("/v1/orders/{}", secret.replace('-', "%2D")));
    api.get(200, &format!("/treasury/search?text={secret}"));
    api.get(400, &format!("/v1/accounts/{secret}"));
    gateway.as_caller(secret).get(401, "/v1/accounts/2");
    api.send("/v1/iso20022/messages?account=2", &[], Some(&pacs_008().replace("A. Payer", secret))).unwrap();
    let impatient = Api { timeout: Duration::from_secs(2), ..gateway.api() };
    impatient.send("/v1/iso20022/messages?wait=60", &[], None).unwrap_err();
    drop(impatient);
    let path = banks.path().join(format!("{}.audit.log", gateway.host));
    until("the call that was given up has its line", || {
        fs::read_to_string(&path).is_ok_and(|it| it.lines().count() == 7)
    });
    api.get(200, "/v1/accounts/2");
    gateway.stop();

    let trail = fs::read_to_string(path).unwrap();
    assert!(!trail.contains("Jane") && !trail.contains("secret"), "{trail}");
    let lines = Vec::from_iter(trail.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let told = lines.iter().map(|it| json!([it["caller"], it["method"], it["path"], it["status"]]));
    let expected = json!([
        ["bank", "POST", "/v1/payments", 200],
        ["bank", "GET", "/v1/orders/*", 200],
        ["bank", "GET", "/treasury/search", 200],
        ["bank", "GET", "/v1/accounts/*", 400],
        [null, "GET", "/v1/accounts/2", 401],
        ["bank", "POST", "/v1/iso20022/messages", 200],
        ["bank", "GET", "/v1/iso20022/messages", null],
        ["bank", "GET", "/v1/accounts/2", 200],
    ]);
    assert_eq!(Value::from_iter(told), expected);
    let key = hex::encode(&Sha256::digest(secret)[..16]);
    assert_eq!([&lines[0]["key"], &lines[1]["key"]], [&key; 2]);
    assert_eq!(lines[5]["transactions"], json!([["3f2b8c1e-9a47-4d05-b6e3-71c0d2a94f58", "ACSP"]]));
}

/// A gateway begins itself again, for its allocator's settings.
#[test]
fn a_gateway_starts_through_the_loader_and_from_a_deleted_file_and_survives_a_broken_pipe() {
    let (banks, program) = (Banks::start_with("--no-gateway"), env!("CARGO_BIN_EXE_epochal"));
    let mut gateway = banks.gateway(0);
    gateway.kill();
    let folder = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let link = folder.path().join("epochal");
    for start in [
        format!("ln {program} {link:?}; exec 3< {link:?}; rm {link:?}; exec /proc/self/fd/3"),
        format!("exec $(ldd {program} | grep -o '/[^ ]*/ld-[^ ]*' | tail -1) {program}"),
    ] {
        let mut command = shell::shell(banks.path(), &format!("{start} {}", gateway.line));
        let mut child = Child(command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap());
        until("it listens", || {
            assert_eq!(child.0.try_wait().unwrap(), None, "{start}");
            TcpStream::connect((&*gateway.host, 17600)).is_ok()
        });
        rustix::process::kill_process(rustix::process::Pid::from_child(&child.0), Signal::PIPE).unwrap();
        gateway.api().post(200, "/v1/payments?wait=60", "key", &payment("2", "3", "1.00"));
    }
}
