//! The stream of events, and webhooks.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use serde_json::Value;

use super::harness::{Banks, Gateway, column, payment, text};
use super::postgres::Postgres;
use crate::command::{DEADLINE, eventually, own_address, succeeds};
use crate::shell;

/// The events that come on one connection, until it ends.
fn subscribe(gateway: &Gateway, last: &str) -> impl Iterator<Item = Value> + use<> {
    let (mut socket, token) = (TcpStream::connect((&*gateway.host, 17600)).unwrap(), gateway.api().token);
    socket.set_read_timeout(Some(DEADLINE)).unwrap();
    let request = format!(
        "GET /v1/events/stream HTTP/1.0\r\nAuthorization: Bearer {token}\r\nLast-Event-ID: {last}\r\n\r\n"
    );
    socket.write_all(request.as_bytes()).unwrap();
    let lines = BufReader::new(socket).lines().map(Result::unwrap);
    lines.filter_map(|line| line.strip_prefix("data: ").map(|data| serde_json::from_str(data).unwrap()))
}

#[test]
fn a_stream_resumes_from_its_cursor_with_what_came_while_the_gateway_was_down() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(1);
    let mut stream = subscribe(&gateway, "0");
    let first = stream.next().unwrap();
    gateway.stop();
    assert_eq!((text(&first["kind"]), stream.next()), ("issue", None));

    banks.write("batch.csv", "from,to,amount\n2,10,1.00\n2,3,9.00\n2,10,2.00\n");
    succeeds(banks.path(), "transfer --batch batch.csv");
    gateway.start();
    let stream = subscribe(&gateway, text(&first["cursor"]));
    succeeds(banks.path(), "hold --from 2 --to 10 --amount 3.00");
    let events = Vec::from_iter(stream.take(3));
    assert_eq!(column(&events, "amount"), ["1.00", "2.00", "3.00"]);
    assert_eq!(events, gateway.api().events()[1..]);
    let within_entry =
        gateway.api().get(200, &format!("/v1/events?after={}&limit=1", text(&events[0]["cursor"])));
    assert_eq!((&within_entry["events"][0], &within_entry["next"]), (&events[1], &events[1]["cursor"]));
}

const SECRET: &str = "twenty-four bytes of key";

/// Takes one delivery, and returns its id and its event's amount.
pub fn receive(banks: &Banks, listener: &TcpListener, status: u16) -> (String, String) {
    let (id, body) = take_post(banks, listener, status);
    (id, text(&body["data"]["amount"]).into())
}

/// Takes one post, checks its signature with OpenSSL, and returns its id and its body.
pub fn take_post(banks: &Banks, listener: &TcpListener, status: u16) -> (String, Value) {
    let (mut socket, _) = eventually("a delivery", || listener.accept().ok());
    let mut reader = BufReader::new(socket.try_clone().unwrap());
    let lines = reader.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty());
    let headers: BTreeMap<String, String> = lines
        .filter_map(|line| line.split_once(": ").map(|(name, value)| (name.into(), value.into())))
        .collect();
    let body = std::io::read_to_string(reader.take(headers["content-length"].parse().unwrap())).unwrap();
    socket
        .write_all(
            format!("HTTP/1.1 {status} X\r\ncontent-length: 0\r\nconnection: close\r\n\r\n").as_bytes(),
        )
        .unwrap();

    banks.write("signed", &format!("{}.{}.{body}", headers["webhook-id"], headers["webhook-timestamp"]));
    let sign = format!("openssl dgst -sha256 -hmac '{SECRET}' -binary signed | base64");
    assert_eq!(
        headers["webhook-signature"],
        format!("v1,{}", shell::succeeds(shell::shell(banks.path(), &sign)).trim())
    );
    (headers["webhook-id"].clone(), serde_json::from_str(&body).unwrap())
}

/// A receiver, and the setting of a webhook that posts to it and has these other fields.
pub fn webhook(banks: &Banks, fields: &str) -> (TcpListener, String) {
    let listener = TcpListener::bind((own_address(), 0)).unwrap();
    listener.set_nonblocking(true).unwrap();
    shell::succeeds(shell::shell(
        banks.path(),
        &format!("echo whsec_$(printf '{SECRET}' | base64) > secret"),
    ));
    let address = listener.local_addr().unwrap();
    (listener, format!("webhook = {{ url = 'http://{address}', secret_file = 'secret'{fields} }}"))
}

/// A receiver of account 5's events, and the settings of a gateway that posts to it.
pub fn receiver(banks: &Banks, postgres: &Postgres) -> (TcpListener, String) {
    let (listener, webhook) = webhook(banks, "");
    let settings =
        format!("{}\n{}", postgres.setting(), banks.caller("cards", &format!("accounts = [5]\n{webhook}")));
    (listener, settings)
}

#[test]
fn a_webhook_is_signed_repeated_until_it_is_taken_and_taken_over_by_the_other_gateway() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let (listener, settings) = receiver(&banks, &postgres);
    let mut first = banks.gateway_with(0, &settings);
    first.api().post(200, "/v1/payments", "another's", &payment("2", "3", "9.00"));
    for amount in ["1.00", "2.00"] {
        first.api().post(200, "/v1/payments", amount, &payment("2", "5", amount));
    }
    let failed = receive(&banks, &listener, 500);
    assert_eq!((&*failed.1, &failed), ("1.00", &receive(&banks, &listener, 200)));

    // The first gateway dies with a delivery unanswered. It may not have stored that the one before was taken.
    let _unanswered = eventually("a delivery", || listener.accept().ok());
    let _second = banks.gateway_with(0, &settings);
    first.kill();
    let mut later = std::iter::repeat_with(|| receive(&banks, &listener, 204)).take(2);
    assert_eq!(later.find(|delivery| *delivery != failed).unwrap().1, "2.00");
}

#[test]
fn a_site_that_cannot_reach_the_receiver_leaves_the_webhook_to_the_other() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [failing, sound] = [(); 2].map(|()| receiver(&banks, &postgres));
    let first = banks.gateway_with(0, &failing.1);
    first.api().post(200, "/v1/payments", "invoice", &payment("2", "5", "1.00"));
    let failed = receive(&banks, &failing.0, 502);
    drop(failing);
    let _second = banks.gateway_with(0, &sound.1);
    assert_eq!(receive(&banks, &sound.0, 200), failed);
}

#[test]
fn a_caller_that_is_renamed_gets_no_webhook_again() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let (listener, settings) = receiver(&banks, &postgres);
    let mut gateway = banks.gateway_with(0, &settings);
    for (amount, status) in [("1.00", 200), ("2.00", 500)] {
        gateway.api().post(200, "/v1/payments", amount, &payment("2", "5", amount));
        receive(&banks, &listener, status);
    }
    gateway.stop();
    let (listener, settings) = receiver(&banks, &postgres);
    let _renamed = banks.gateway_with(0, &settings.replace("name = 'cards'", "name = 'debit'\nid = 'cards'"));
    assert_eq!(receive(&banks, &listener, 200).1, "2.00");
}

#[test]
fn a_receiver_that_asks_for_batches_gets_the_same_events_with_the_same_ids() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    banks.write(
        "batch.csv",
        &format!("from,to,amount\n{}", String::from_iter((1..=5).map(|n| format!("2,5,{n}.50\n")))),
    );
    succeeds(banks.path(), "transfer --batch batch.csv");
    let (listener, settings) = receiver(&banks, &postgres);
    let mut gateway = banks.gateway_with(0, &settings);
    let (id, mut single) = take_post(&banks, &listener, 500);
    let events = gateway.as_caller("cards").events();
    gateway.stop();

    let (listener, settings) = receiver(&banks, &postgres);
    let _gateway = banks.gateway_with(0, &settings.replace("secret_file", "batch = 3, secret_file"));
    let [failed, first, second] = [500, 200, 200].map(|status| take_post(&banks, &listener, status));
    single["id"] = id.into();
    assert_eq!((&failed, text(&first.1["type"]), &first.1["data"][0]), (&first, "batch", &single));
    assert_ne!(first.0, second.0);
    let posted = [first, second].map(|(_, body)| body["data"].as_array().unwrap().clone());
    assert_eq!(Vec::from_iter(posted.concat().iter().map(|it| it["data"].clone())), events);
    assert_eq!(posted[0].len(), 3);
}
