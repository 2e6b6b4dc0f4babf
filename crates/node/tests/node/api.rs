use std::collections::BTreeMap;
use std::time::Duration;

use epochal_api::ledger_client::LedgerClient;
use epochal_api::problem::Code;
use epochal_api::{GetBalanceRequest, GetLogRequest, SubmitRequest};
use epochal_node::Statements;
use epochal_protocol::{ClientId, LogPage, Operation, Receipt, Request, RequestId, Sender, Sequence, codec};
use futures_util::StreamExt;
use serde_json::{Value, json};
use tokio::time::timeout;
use tonic::transport::Channel;

use crate::solo::{BALANCE, Solo, key, voting_key};

async fn grpc(solo: &Solo) -> LedgerClient<Channel> {
    LedgerClient::connect(format!("http://{}", solo.config.api_listen)).await.unwrap()
}

#[test]
fn json_settles_a_transfer_and_reads_it_back() {
    let solo = Solo::ready();
    let (status, receipt) = solo.submit(solo.transfer(0, 5).bytes());
    assert_eq!(
        (status, json!([receipt["outcome"], receipt["epoch"], receipt["tag"]])),
        (200, json!(["done", "1", "7"]))
    );
    assert_eq!(solo.submit(solo.transfer(1, BALANCE).bytes()).1["outcome"], "insufficient_funds");

    let (_, read) =
        solo.post("get_balance", &json!({"account": 1, "min_position": receipt["position"]}).to_string());
    assert_eq!(json!([read["balance"], read["currency"]]), json!([(BALANCE + 5).to_string(), "EUR"]));
    assert_eq!(solo.post("get_balance", r#"{"account": 2}"#).1["exists"], false);
    assert_eq!(solo.post("get_sequence", r#"{"sender": "client:0", "min_position": 2}"#).1["floor"], "2");
    assert_eq!(solo.post("get_receipt", r#"{"sender": "client:0", "min_position": 99}"#).1["position"], "1");
    assert_eq!(solo.post("get_log", r#"{"from": 1, "limit": 1}"#).1["next"], "2");
    assert_eq!(solo.post("get_checkpoints", "").1["checkpoints"].as_array().unwrap().len(), 1);
    let detail: Value =
        serde_json::from_str(solo.post("get_status", "").1["detail"].as_str().unwrap()).unwrap();
    assert_eq!(json!([detail["position"], detail["traffic"]["bulk"]["sent"]["bytes"]]), json!([2, 0]));
    let (_, brief) = solo.post("get_status", r#"{"brief": true}"#);
    assert_eq!(json!([brief["position"], brief["serving"], brief["detail"]]), json!(["2", true, ""]));
}

#[test]
fn bad_input_gets_a_problem_that_says_what_is_wrong() {
    let solo = Solo::ready();
    let mut forged = solo.transfer(0, 5).bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    for ((status, answer), expected_status, code, message) in [
        (solo.submit(&forged), 400, "BAD_SIGNATURE", "does not verify"),
        (solo.submit(b"pay"), 400, "MALFORMED", "not 3"),
        (solo.submit(&[0; 73 << 10]), 400, "MALFORMED", "longer than"),
        (solo.post("submit", "{"), 400, "MALFORMED", "line 1"),
        (solo.post("get_balance", r#"{"acount": 1}"#), 400, "MALFORMED", "unknown field `acount`"),
        (solo.post("get_balance", r#"{"account": 2000000000000}"#), 400, "MALFORMED", "account numbers"),
        (solo.post("get_balance", r#"{"min_position": 99}"#), 503, "NOT_YET", "ask again"),
        (solo.post("get_log", "{}"), 400, "MALFORMED", "first position is 1"),
        (solo.post("get_receipt", r#"{"sender": "bob"}"#), 400, "MALFORMED", "write client:7"),
        (solo.post("get_receipt", r#"{"sender": "client:0"}"#), 404, "NOT_FOUND", "no entry"),
        (
            solo.post("get_receipt", r#"{"sender": "client:0", "min_position": 99}"#),
            503,
            "NOT_YET",
            "ask again",
        ),
        (
            solo.post("get_sequence", r#"{"sender": "client:0", "min_position": 99}"#),
            503,
            "NOT_YET",
            "ask again",
        ),
    ] {
        assert_eq!((status, answer["problem"]["code"].as_str()), (expected_status, Some(code)), "{answer}");
        assert!(answer["problem"]["message"].as_str().unwrap().contains(message), "{answer}");
    }
    assert_eq!(solo.submit(solo.transfer(0, 5).bytes()).1["position"], "1");
}

/// A node holds one request for each id, and later calls wait on that one. If it held a request whose key it could not
/// look up, a stranger could take the place of a client's next request, and the client would get the stranger's refusal.
#[test]
fn a_stranger_cannot_take_the_place_of_a_client_whose_key_is_not_cached() {
    const CLIENTS: u32 = 100_000;
    let mut solo = Solo::new(|config| config.cache_mib = 16);
    solo.genesis.clients = vec![solo.genesis.clients[0]; CLIENTS as usize];
    solo.home.found(&solo.genesis, None, voting_key()).unwrap();
    solo.start();
    let network = solo.home.trusted().unwrap().checkpoint.network;
    let id = RequestId { sender: Sender::Client(ClientId(CLIENTS - 1)), sequence: Sequence(0) };
    let [forged, genuine] =
        [key(9), key(4)].map(|key| Request::sign(network, &key, id, &Operation::Void).unwrap());

    std::thread::scope(|scope| {
        let stranger = scope.spawn(|| solo.submit(forged.bytes()).1);
        std::thread::sleep(Duration::from_millis(300));
        let answer = solo.submit(genuine.bytes()).1;
        assert_eq!(answer["outcome"], "done", "{answer}");
        stranger.join().unwrap();
    });
}

#[tokio::test]
async fn a_stream_answers_every_tag_once_and_outlives_a_malformed_request() {
    let solo = Solo::ready();
    let call = |tag| {
        let request = if tag == 100 { "junk".into() } else { solo.transfer(tag, 1).bytes().clone() };
        SubmitRequest { request, tag, waited_ms: 0 }
    };
    let calls = futures_util::stream::iter((0..500).map(call).collect::<Vec<_>>());
    let mut stream = grpc(&solo).await.submit_stream(calls).await.unwrap().into_inner();
    let mut answers = BTreeMap::new();
    while let Some(answer) = stream.message().await.unwrap() {
        assert!(answers.insert(answer.tag, answer).is_none());
    }
    assert_eq!(answers.remove(&100).unwrap().problem.unwrap().code(), Code::Malformed);
    assert_eq!(answers.len(), 499);
    for (tag, answer) in answers {
        let receipt: Receipt = codec::decode(&answer.receipt).unwrap();
        assert_eq!(receipt.entry.request().unwrap().0, &solo.transfer(tag, 1));
    }
}

#[tokio::test]
async fn a_stream_of_balances_answers_as_single_calls_do_and_a_call_that_waits_holds_up_no_other() {
    let solo = Solo::ready();
    let mut api = grpc(&solo).await;
    api.submit(SubmitRequest { request: solo.transfer(0, 7).bytes().clone(), tag: 0, waited_ms: 0 })
        .await
        .unwrap();
    let call =
        |tag, account, min_position| GetBalanceRequest { account, min_position, tag, linearizable: false };
    let calls = [call(0, 0, 99), call(1, 0, 1), call(2, 1, 1), call(3, u64::MAX, 1)];
    let mut stream = api.balance_stream(futures_util::stream::iter(calls)).await.unwrap().into_inner();
    let mut answers = Vec::new();
    while let Some(answer) = stream.message().await.unwrap() {
        answers.push(answer);
    }
    assert_eq!(answers.pop().unwrap().problem.unwrap().code(), Code::NotYet);
    assert_eq!(answers.len(), 3);
    for streamed in answers {
        let single = api.get_balance(calls[streamed.tag as usize]).await.unwrap().into_inner();
        let [streamed, single] =
            [streamed, single].map(|answer| (answer.tag, answer.problem, answer.exists, answer.balance));
        assert_eq!(streamed, single);
    }
}

#[tokio::test]
async fn following_the_log_waits_at_its_head_and_leaves_no_gaps() {
    let solo = Solo::ready();
    let mut api = grpc(&solo).await;
    let mut pages = api.follow_log(GetLogRequest { from: 1, limit: 0 }).await.unwrap().into_inner();
    for tag in 0..3 {
        api.submit(SubmitRequest { request: solo.transfer(tag, 1).bytes().clone(), tag, waited_ms: 0 })
            .await
            .unwrap();
        let page: LogPage = codec::decode(&pages.message().await.unwrap().unwrap().page).unwrap();
        assert_eq!(page.proved.entries.iter().map(|entry| entry.position.0).collect::<Vec<_>>(), [tag + 1]);
    }
}

#[tokio::test]
async fn callers_are_told_to_retry_while_the_replica_is_stuck() {
    let solo = Solo::ready();
    let (mut api, mut reader) = (grpc(&solo).await, grpc(&solo).await);
    let call = SubmitRequest { request: solo.transfer(0, 1).bytes().clone(), tag: 7, waited_ms: 0 };
    let frozen = solo.freeze();
    let mut stream =
        api.submit_stream(futures_util::stream::iter([call.clone()])).await.unwrap().into_inner();
    let answers = async { tokio::join!(stream.message(), reader.get_balance(GetBalanceRequest::default())) };
    let (receipt, balance) =
        timeout(Duration::from_secs(15), answers).await.expect("no call goes unanswered");
    for problem in [receipt.unwrap().unwrap().problem, balance.unwrap().into_inner().problem] {
        assert_eq!(problem.unwrap().code(), Code::Busy);
    }
    drop(frozen);
    assert_eq!(api.submit(call).await.unwrap().into_inner().position, 1);
    assert!(stream.message().await.unwrap().is_none(), "a call is answered once");
}

/// Each reading is proved on the replica's thread, which votes only between its turns.
#[tokio::test]
async fn streams_put_no_more_readings_before_the_replica_than_single_calls_could() {
    const AT_ONCE: u64 = 256;
    let solo = Solo::ready();
    let mut api = grpc(&solo).await;
    let mut open = async |tags: std::ops::Range<u64>| {
        let calls = tags.map(|tag| GetBalanceRequest { tag, ..GetBalanceRequest::default() });
        api.balance_stream(futures_util::stream::iter(calls)).await.unwrap().into_inner()
    };
    let frozen = solo.freeze();
    let mut streams = [open(0..AT_ONCE + 1).await, open(1000..1001).await];
    // Only calls that were put before the replica time out. The two beyond the credit are left unread.
    let mut answers = futures_util::stream::select_all(&mut streams);
    for _ in 0..AT_ONCE {
        let answer = timeout(Duration::from_secs(15), answers.next()).await.unwrap().unwrap().unwrap();
        assert_eq!(answer.problem.unwrap().code(), Code::Busy);
    }
    assert!(timeout(Duration::from_secs(1), answers.next()).await.is_err());
    drop(frozen);
    let rest: Vec<_> = answers.map(|answer| answer.unwrap().exists).collect().await;
    assert_eq!(rest, [true, true]);
}

#[test]
fn answers_that_the_replica_has_no_part_in_report_its_epoch() {
    let solo = Solo::ready();
    assert_eq!(solo.post("get_statement", "{}").1["epoch"], "1");
    assert_eq!(solo.post("submit", "{").1["epoch"], "1");

    let statements = Statements { genesis: "genesis.json".into(), accounts_csv: None };
    let mut keeper = Solo::founded(|config| config.statements = Some(statements));
    let genesis = serde_json::to_vec(&keeper.genesis).unwrap();
    std::fs::write(keeper.home.path().join("genesis.json"), genesis).unwrap();
    keeper.start();
    assert_eq!(keeper.post("get_statement", "{}").1["epoch"], "1");
}
