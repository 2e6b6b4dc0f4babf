//! Many payments in one call, each under its own idempotency key and with its own answer.

use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::{IntoParams, ToSchema};

use crate::audit::Subject;
use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::http::Problem;
use crate::intake::mostly_ready;
use crate::json::input::{self, Options};
use crate::json::keys::IdempotencyKey;
use crate::json::orders::{Answer, DEFAULT_WAIT_SECONDS, NewPayment, Order};
use crate::order::Grouping;

const MAX_PAYMENTS: usize = 10_000;
const MAX_BODY_BYTES: usize = 8 << 20;
/// Most answers take less.
const ANSWER_BYTES: usize = 352;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewBatch {
    /// From 1 to 10,000, in at most 8 MiB. They run in any order, and each stands or falls by itself.
    payments: Vec<KeyedPayment>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeyedPayment {
    /// Its idempotency key. It is the same key in a batch, in a single call and in a look-up.
    key: String,
    payment: NewPayment,
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes the answer, which is written in parts")]
pub struct Batch {
    /// One for each payment, in the same order.
    answers: Vec<BatchAnswer>,
}

/// What a single call with that key and payment would have answered.
#[derive(Serialize, ToSchema)]
pub struct BatchAnswer {
    /// Its HTTP status. After 202 or 503, give the payment again, alone or in any batch.
    status: u16,
    /// It comes with 200, 202 and 402.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    order: Option<Order>,
    /// It comes with any other status.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    problem: Option<Problem>,
}

impl From<Result<Answer, Error>> for BatchAnswer {
    fn from(result: Result<Answer, Error>) -> Self {
        match result.map(Answer::into_parts).map_err(Problem::of) {
            Ok((status, order)) => Self { status: status.as_u16(), order: Some(order), problem: None },
            Err((status, problem)) => Self { status: status.as_u16(), order: None, problem: Some(problem) },
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BatchOptions {
    /// How many seconds to wait for the outcomes: 10 by default, and at most 60.
    wait: Option<u32>,
    /// Whether payments to different accounts may share an entry. That is faster, but each payee's receipt then shows the others.
    mixed: Option<bool>,
}

/// Each payment of a body, or why it cannot be read.
fn read_batch(body: &[u8]) -> Result<Vec<Result<KeyedPayment, Error>>, Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Parts<'a> {
        #[serde(borrow)]
        payments: Vec<&'a RawValue>,
    }
    let check = |count| match count {
        1..=MAX_PAYMENTS => Ok(()),
        _ => Err(Error::Invalid(format!("payments: a batch has 1 to {MAX_PAYMENTS}"))),
    };
    match input::object(body) {
        Ok(NewBatch { payments }) => check(payments.len()).map(|()| payments.into_iter().map(Ok).collect()),
        // Reading each by itself takes two passes, so only a batch with a flaw is read so.
        Err(flaw) => {
            let text = epochal_input::text(body).ok().filter(|text| text.trim_start().starts_with('{'));
            let Parts { payments } =
                text.as_deref().and_then(|text| serde_json::from_str(text).ok()).ok_or(flaw)?;
            check(payments.len())?;
            Ok(payments.iter().map(|part| input::object(part.get().as_bytes())).collect())
        }
    }
}

/// Make many payments
///
/// A 200 says only that the batch was read. Each payment has its own status.
#[utoipa::path(post, path = "/v1/batches", tag = "orders", params(BatchOptions), request_body = NewBatch,
    responses((status = 200, description = "Each payment's answer", body = Batch), (status = "default", description = "No outcome", body = Problem)))]
pub async fn pay_all(
    State(gateway): State<Gateway>,
    caller: Caller,
    Options(BatchOptions { wait, mixed }): Options<BatchOptions>,
    Extension(subject): Extension<Subject>,
    request: Request,
) -> Result<impl IntoResponse, Error> {
    let wait = input::wait(wait.unwrap_or(DEFAULT_WAIT_SECONDS))?;
    let payments = read_batch(&input::bytes(request, MAX_BODY_BYTES, BODY_TIMEOUT).await?)?;
    subject.set_batch(payments.iter().map(|it| it.as_ref().map_or("", |it| &*it.key)));
    let read = async |item: Result<KeyedPayment, Error>| {
        let KeyedPayment { key, payment } = item?;
        Ok::<_, Error>((IdempotencyKey::as_it_stands(key).sound()?, payment.into_order(&gateway).await?))
    };
    let (mut orders, mut flaws) = (Vec::with_capacity(payments.len()), Vec::with_capacity(payments.len()));
    for order in mostly_ready(payments.len(), payments.into_iter().map(read)).await {
        flaws.push(order.map(|order| orders.push(order)).err());
    }
    let grouping = if mixed == Some(true) { Grouping::Mixed } else { Grouping::ByPayee };
    let mut statuses = gateway.submit_all(&caller, orders, grouping, wait).await.into_iter();
    // Each answer is written as it is made, while its parts are still in the processor's cache.
    let mut body = Vec::with_capacity(ANSWER_BYTES * flaws.len());
    body.extend(br#"{"answers":["#);
    for flaw in flaws {
        let status = flaw.map_or_else(|| statuses.next().expect("each order has a status"), Err);
        let answer = BatchAnswer::from(async { Answer::new(&gateway, status?, false).await }.await);
        serde_json::to_writer(&mut body, &answer).expect("it has only strings for keys");
        body.push(b',');
    }
    body.pop();
    body.extend(b"]}");
    Ok(([(CONTENT_TYPE, "application/json")], body))
}

#[test]
fn a_payment_that_cannot_be_read_fails_alone_and_a_batch_that_cannot_fails_whole() {
    let item = |amount| {
        format!(r#"{{"key": "k", "payment": {{"from": "0", "to": "1", "currency": "EUR"{amount}}}}}"#)
    };
    let items =
        [r#", "amount": "5""#, r#", "amount": 5"#, "", r#", "amount": "5", "typo": 1"#].map(item).join(",");
    let read = read_batch(format!(r#"{{"payments": [{items}, null]}}"#).as_bytes()).unwrap();
    assert_eq!(Vec::from_iter(read.iter().map(Result::is_ok)), [true, false, false, false, false]);
    assert!(read[1].as_ref().is_err_and(|why| why.to_string().contains("payment.amount")));
    let too_many = format!(r#"{{"payments": [{}0]}}"#, "0,".repeat(MAX_PAYMENTS));
    for body in
        [r#"{"payments": []}"#, r#"{"payments": [0], "typo": 1}"#, r#"{"payments": [0"#, "[[0]]", &too_many]
    {
        assert!(read_batch(body.as_bytes()).is_err(), "{body:.40}");
    }
}
