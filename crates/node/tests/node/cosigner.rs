//! The link between a node and its cosigner, and what each tells its operator of it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use epochal_consensus::cosigning::{Reply, Request, SealedRecord};
use epochal_node::{CosignerConfig, Error, PairingFile};

use crate::solo::{Solo, http, key};

fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting for: {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn cosigners_page(solo: &Solo, path: &str) -> (u16, String) {
    http(solo.cosigner.config().unwrap().admin_listen.unwrap(), &format!("GET {path}"), "")
        .unwrap_or_default()
}

fn await_advice(solo: &Solo, advice: &str) {
    let page = |path| http(solo.config.admin_listen.unwrap(), path, "").unwrap_or_default().1;
    until(advice, || page("GET /ready").contains(advice) && page("GET /status").contains(advice));
    assert!(solo.admin("/metrics").1.contains("epochal_cosigner_ready 0"));
}

#[test]
fn each_end_says_whether_the_other_is_there() {
    let mut solo = Solo::ready();
    assert!(solo.admin("/metrics").1.contains("epochal_cosigner_ready 1"));
    assert_eq!(cosigners_page(&solo, "/ready").0, 200);
    let metrics = cosigners_page(&solo, "/metrics").1;
    assert!(
        metrics.contains("epochal_cosigner_nodes 1") && !metrics.contains("sync_seconds_count 0"),
        "{metrics}"
    );

    solo.stop_cosigner();
    await_advice(&solo, "start `epochal cosigner` there");
    solo.start_cosigner();
    until("it pays again", || solo.submit(solo.transfer(0, 1).bytes()).0 == 200);

    solo.halt();
    until("the cosigner misses its node", || cosigners_page(&solo, "/ready").0 == 503);
    assert_eq!(cosigners_page(&solo, "/live").0, 200);
}

#[test]
#[cfg(target_os = "linux")]
fn a_cosigner_on_the_nodes_own_machine_is_refused_by_default() {
    let mut solo = Solo::founded(|config| config.cosigner_shares_machine = false);
    solo.launch();
    await_advice(&solo, "cosigner_shares_machine");
}

#[test]
fn a_node_refuses_a_cosigner_with_another_key() {
    let mut solo = Solo::founded(|_| {});
    solo.start_cosigner();
    let mut other = solo.home.pairing().unwrap().unwrap();
    other.cosigner_key = key(9).public();
    solo.home.pair(&other).unwrap();
    solo.launch();
    await_advice(&solo, "not the one that this home is paired with");
}

#[test]
fn a_cosigner_refuses_a_node_with_another_key() {
    let mut solo = Solo::founded(|_| {});
    let config = CosignerConfig { node_link_key: key(9).public(), ..solo.cosigner.config().unwrap() };
    solo.cosigner.set_config(&config).unwrap();
    solo.launch();
    await_advice(&solo, "it hung up");
    let metrics = cosigners_page(&solo, "/metrics").1;
    assert!(metrics.contains("requests_total 0") && !metrics.contains("strangers_total 0"), "{metrics}");
}

#[test]
fn neither_idle_strangers_nor_an_outsize_request_keep_a_node_from_its_cosigner() {
    let mut solo = Solo::founded(|_| {});
    solo.start_cosigner();
    until("it listens", || cosigners_page(&solo, "/live").0 == 200);
    let dial = || TcpStream::connect(solo.cosigner.config().unwrap().listen).unwrap();
    let _idle = Vec::from_iter((0..300).map(|_| dial()));
    let mut rude = dial();
    rude.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
    _ = rude.read_to_end(&mut Vec::new());

    let mut exchange = solo.home.reach_cosigner().unwrap();
    let record: SealedRecord =
        borsh::from_slice(&borsh::to_vec(&(vec![0u8; 2 << 20], [0u8; 32])).unwrap()).unwrap();
    assert!(matches!(exchange.ask(&Request::Enrol { keys: Vec::new(), record }), Err(Error::Cosigner(_))));
    assert_eq!(solo.home.reach_cosigner().unwrap().ask(&Request::Ping).unwrap().reply, Reply::Done);
    solo.start();
}

#[test]
fn a_pairing_file_is_read_as_an_editor_saves_it_and_no_error_shows_its_secret() {
    let solo = Solo::new(|_| {});
    let path = solo.home.pairing_file();
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    PairingFile::read(&path).unwrap();

    let secret = text.split("link_secret = \"").nth(1).unwrap().split('"').next().unwrap();
    for (from, to, why) in
        [(secret, &secret[1..], "64 hexadecimal digits"), ("format = 1", "format = 2", "another version")]
    {
        std::fs::write(&path, text.replace(from, to)).unwrap();
        let said = PairingFile::read(&path).err().unwrap().to_string();
        assert!(said.contains(why) && !said.contains(&secret[8..24]), "{said}");
    }
}
