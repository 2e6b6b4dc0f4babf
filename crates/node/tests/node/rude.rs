//! Callers that write HTTP/2 by hand, to hold what they are not charged for.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use epochal_node::{ApiTls, Config, Credential};
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use socket2::{Domain, Socket, Type};

use crate::solo::{Solo, http_with};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

struct Rude(TcpStream);

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

impl Rude {
    /// The node may send `window` bytes on each stream.
    fn connect(address: SocketAddr, window: u32) -> Self {
        let mut rude = Self(TcpStream::connect(address).unwrap());
        rude.0.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        rude.send(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
        rude.send(&frame(SETTINGS, 0, 0, &[&[0, 4], &window.to_be_bytes()[..]].concat()));
        rude.awaits(SETTINGS, 0);
        rude.send(&frame(SETTINGS, 1, 0, &[]));
        rude
    }

    fn send(&mut self, bytes: &[u8]) {
        _ = self.0.write_all(bytes);
    }

    /// The next frame's kind and stream, or `None` if the node has hung up.
    fn next(&mut self) -> Option<(u8, u32)> {
        let mut head = [0; 9];
        if let Err(error) = self.0.read_exact(&mut head) {
            assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock, "the node neither sends nor hangs up");
            return None;
        }
        self.0.read_exact(&mut vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize]).ok()?;
        Some((head[3], u32::from_be_bytes(head[5..].try_into().unwrap())))
    }

    fn awaits(&mut self, kind: u8, stream: u32) {
        while self.next().expect("the node hung up") != (kind, stream) {}
    }

    /// Opens a gRPC call, and waits for the headers of its response.
    fn call(&mut self, stream: u32, method: &str, token: &str, message: Option<&[u8]>) {
        let (path, bearer) = (format!("/epochal.v1.Ledger/{method}"), format!("Bearer {token}"));
        let mut block = b"\x83\x86".to_vec();
        for (name, value) in
            [(":path", &*path), ("content-type", "application/grpc"), ("authorization", &bearer)]
        {
            block.extend(
                [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat(),
            );
        }
        self.send(&frame(HEADERS, END_HEADERS, stream, &block));
        if let Some(message) = message {
            self.send(&frame(
                DATA,
                END_STREAM,
                stream,
                &[&[0, 0, 0, 0, message.len() as u8], message].concat(),
            ));
        }
        self.awaits(HEADERS, stream);
    }

    /// Returns once the node has read all that was sent.
    fn sync(&mut self) {
        self.send(&frame(PING, 0, 0, &[0; 8]));
        self.awaits(PING, 0);
    }
}

fn with_tokens(adjust: impl FnOnce(&mut Config)) -> Solo {
    let mut solo = Solo::founded(|config| {
        for token in ["payroll", "contractor"] {
            config.credentials.insert(token.into(), Credential::digest(token).into());
        }
        adjust(config);
    });
    let (issued, home) = (rcgen::generate_simple_self_signed(["node".into()]).unwrap(), solo.home.path());
    std::fs::write(home.join("api.pem"), issued.cert.pem() + &issued.signing_key.serialize_pem()).unwrap();
    std::fs::set_permissions(home.join("api.pem"), PermissionsExt::from_mode(0o600)).unwrap();
    solo.start();
    solo
}

#[test]
fn a_stranger_gets_one_refusal_and_a_few_kilobytes() {
    let tls = ApiTls { certificate: "api.pem".into(), key: "api.pem".into() };
    for api_tls in [Some(tls), None] {
        let solo = with_tokens(|config| config.api_tls = api_tls);
        // POST, http, /, and 450 empty headers at one byte each.
        let block = [&b"\x83\x86\x84"[..], &[0x95; 450]].concat();
        let calls = (0..256).flat_map(|nth| frame(HEADERS, END_HEADERS | END_STREAM, 2 * nth + 1, &block));
        let mut stranger = Rude::connect(solo.config.api_listen, 1 << 16);
        stranger.send(&Vec::from_iter(calls));
        assert_eq!(std::iter::from_fn(|| stranger.next()).filter(|(kind, _)| *kind == HEADERS).count(), 1);

        let mut stranger = Rude::connect(solo.config.api_listen, 1 << 16);
        stranger.send(&frame(PING, 0, 0, &[0; 8]).repeat(5000));
        assert!(std::iter::from_fn(|| stranger.next()).count() < 1000);
    }
}

/// Dials from an address of the loopback network, and sends `first`.
fn dial(from: [u8; 4], to: SocketAddr, first: &[u8]) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((from, 0)).into()).unwrap();
    socket.connect(&to.into()).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    _ = socket.send(first);
    socket.into()
}

/// Whether the node has neither written to it nor hung up.
fn is_silent(socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.peek(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
}

/// A node that served in the order of arrival would have answered the whole flood before the caller, in every round. The
/// spare rounds cover those in which this thread was kept waiting for longer than the node.
#[test]
fn a_new_caller_is_signed_for_ahead_of_a_flood_of_handshakes_from_another_address() {
    let tls = ApiTls { certificate: "api.pem".into(), key: "api.pem".into() };
    let (solo, mut hello) = (with_tokens(|config| config.api_tls = Some(tls)), Vec::new());
    let config = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = Arc::new(config.with_root_certificates(RootCertStore::empty()).with_no_client_auth());
    ClientConnection::new(config, "node".try_into().unwrap()).unwrap().write_tls(&mut hello).unwrap();
    let overtaken = || {
        let flood = Vec::from_iter((0..900).map(|_| dial([127, 0, 0, 2], solo.config.api_listen, &hello)));
        dial([127, 0, 0, 1], solo.config.api_listen, &hello).read_exact(&mut [0]).unwrap();
        let overtaken = flood.iter().rev().filter(|socket| is_silent(socket)).count();
        while flood.iter().any(is_silent) {
            std::thread::sleep(Duration::from_millis(10));
        }
        overtaken
    };
    assert!((0..20).any(|_| overtaken() > 100), "the caller waited for the whole flood");
}

/// Whether a call on this connection is answered. It reads the whole answer, and leaves the connection open.
fn is_served(mut socket: &TcpStream) -> bool {
    _ = socket.write_all(b"GET /nothing HTTP/1.1\r\nhost: node\r\n\r\n");
    let mut answer = [0; 4096];
    socket.read(&mut answer).is_ok() && answer.starts_with(b"HTTP/1.1 404")
}

fn open_to_eight() -> Solo {
    let mut solo = Solo::founded(|config| config.max_clients = 8);
    solo.start();
    solo
}

#[test]
fn idle_connections_neither_shut_out_a_new_caller_nor_end_a_stream_where_no_credential_is_needed() {
    let solo = open_to_eight();
    let (mut stream, dial) =
        (stalled_stream(&solo), |first| dial([127, 0, 0, 1], solo.config.api_listen, first));
    let _silent = [b"", &b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..]].map(|first| [first; 20].map(dial));
    let (regular, mut idle) = (dial(b""), Vec::new());
    for _ in 0..20 {
        idle.push(dial(b""));
        assert!(is_served(&regular) && idle.last().is_some_and(is_served));
    }
    stream.sync();
    assert_eq!(idle.iter().filter(|socket| is_served(socket)).count(), 6);
    assert!(solo.admin("/metrics").1.contains("\nepochal_clients 8\n"));
}

#[test]
fn a_connection_with_an_open_call_yields_to_another_address_and_not_to_its_own() {
    let solo = open_to_eight();
    let _streams = [(); 8].map(|()| stalled_stream(&solo));
    let served = [1, 2].map(|host| is_served(&dial([127, 0, 0, host], solo.config.api_listen, b"")));
    assert_eq!(served, [false, true]);
}

#[test]
fn a_stream_ends_with_its_own_token_on_a_connection_that_showed_another_first() {
    let solo = with_tokens(|_| {});
    let mut gateway = Rude::connect(solo.config.api_listen, 1 << 20);
    gateway.call(1, "GetStatus", "payroll", Some(&[]));
    gateway.call(3, "FollowLog", "contractor", Some(&[8, 1]));
    solo.home.set_credential("contractor", None).unwrap();
    while gateway.next().is_some() {}
    let headers = "authorization: Bearer payroll\r\n";
    assert_eq!(http_with(solo.config.api_listen, "GET /v1/get_status", headers, "").unwrap().0, 200);
}

#[test]
fn idle_connections_do_not_shut_the_admin_port() {
    let solo = Solo::ready();
    let _idle = Vec::from_iter((0..300).map(|_| Rude::connect(solo.config.admin_listen.unwrap(), 0)));
    assert_eq!(solo.admin("/live").0, 200);
}

/// A stream whose response cannot be sent, so that the node reads no more of it.
fn stalled_stream(solo: &Solo) -> Rude {
    let mut greedy = Rude::connect(solo.config.api_listen, 0);
    greedy.call(1, "SubmitBatches", "contractor", None);
    greedy
}

/// The node is in this process, so this needs a runner that gives each test a process of its own.
#[test]
fn padding_between_short_frames_is_not_held() {
    let resident_mib = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap().parse::<u64>().unwrap()
            >> 10
    };
    let (solo, mut stalled) = (with_tokens(|_| {}), Vec::new());
    let (before, padded) =
        (resident_mib(), [frame(DATA, 0, 1, &[0; 256]), frame(0xee, 0, 0, &[0; 16384])].concat());
    for _ in 0..8 {
        let mut greedy = stalled_stream(&solo);
        (0..3000).for_each(|_| greedy.send(&padded));
        greedy.sync();
        stalled.push(greedy);
    }
    let grown = resident_mib().saturating_sub(before);
    assert!(grown < 100, "streams with 6 MiB unread hold {grown} MiB");
}

#[test]
fn what_a_stream_leaves_unread_is_charged_to_its_credential() {
    let solo = with_tokens(|config| config.call_memory_mib = 4);
    let status = |token| {
        let (headers, body) = (format!("authorization: Bearer {token}\r\n"), " ".repeat(90_000) + "{}");
        http_with(solo.config.api_listen, "POST /v1/get_balance", &headers, &body).map(|(status, _)| status)
    };
    // With their calls, these fill all but 80 KiB of the credential's 2 MiB.
    let _stalled = [(); 3].map(|()| {
        let mut greedy = stalled_stream(&solo);
        greedy.send(&frame(DATA, 0, 1, &[0; 16384]).repeat(40));
        greedy.sync();
        greedy
    });
    assert!((0..1000).any(|_| status("contractor") == Some(429)));
    assert_eq!(status("payroll"), Some(200));
}
