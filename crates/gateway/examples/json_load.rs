//! The load of `bench/gateway`: `json_load URL[,URL…] TOKEN RATE SECONDS BATCH`.
//!
//! It posts payments among a localnet's ten accounts on a fixed schedule, whether or not earlier ones are answered, and times each from
//! when it was due. It fails unless every answer says that just that payment was made. It prints the figures, and each account's change.
//! With a `BATCH` of 0, each payment has a call of its own.

mod shared;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_protocol::AccountId;
use reqwest::{RequestBuilder, Url};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const ACCOUNTS: usize = 10;
static CONNECTIONS: Semaphore = Semaphore::const_new(4000);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Payment {
    from: String,
    to: String,
    amount: String,
    currency: String,
}

#[derive(Serialize)]
struct Keyed {
    key: String,
    payment: Payment,
}

#[derive(Debug, Deserialize)]
struct Order {
    status: String,
    from: String,
    to: String,
    amount: String,
}

#[derive(Deserialize)]
struct Batch {
    answers: Vec<Answer>,
}

#[derive(Deserialize)]
struct Answer {
    order: Order,
}

fn draw(nth: u32, changes: &mut [i64; ACCOUNTS]) -> Result<Keyed> {
    let key = getrandom::u64()?;
    // Each payer is twice as busy as the next.
    let (from, to) = (key.trailing_zeros() as usize % ACCOUNTS, (key >> 32) as usize % ACCOUNTS);
    let cents = 1 + (key >> 63) as i64;
    changes[from] -= cents;
    changes[to] += cents;
    let [from, to] = [from, to].map(|account| AccountId(account as u64).printed());
    let payment = Payment { from, to, amount: format!("0.0{cents}"), currency: "EUR".into() };
    Ok(Keyed { key: format!("{key:016x}-{nth:019}"), payment })
}

async fn pay(request: RequestBuilder, payments: &[Keyed], is_batch: bool) -> Result<()> {
    let (request, body) = match payments {
        [one] if !is_batch => {
            (request.header("Idempotency-Key", &one.key), serde_json::to_string(&one.payment)?)
        }
        all => (request, format!(r#"{{"payments":{}}}"#, serde_json::to_string(all)?)),
    };
    let text = shared::call(request.body(body)).await?;
    let orders = match is_batch {
        true => serde_json::from_str(&text)
            .map(|Batch { answers }| answers.into_iter().map(|it| it.order).collect()),
        false => serde_json::from_str::<Order>(&text).map(|order| vec![order]),
    };
    let orders = orders.with_context(|| format!("the answer was {text:.500}"))?;
    ensure!(orders.len() == payments.len(), "some payments have no answer");
    for (Keyed { payment, .. }, order) in payments.iter().zip(orders) {
        let is_same =
            [&order.from, &order.to, &order.amount] == [&payment.from, &payment.to, &payment.amount];
        ensure!(order.status == "done" && is_same, "{payment:?} was answered with {order:?}");
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: [String; 6] =
        Vec::from_iter(std::env::args()).try_into().ok().context("give URLS TOKEN RATE SECONDS BATCH")?;
    let [_, urls, token, rate, seconds, batch] = arguments;
    let (rate, seconds, batch): (u32, u32, u32) = (rate.parse()?, seconds.parse()?, batch.parse()?);
    let path = if batch > 0 { "/v1/batches?wait=60" } else { "/v1/payments?wait=60" };
    let urls = urls.split(',').map(|url| Url::parse(url)?.join(path)).collect::<Result<Vec<_>, _>>()?;
    let (http, count, step) = (reqwest::Client::builder().no_proxy().build()?, rate * seconds, batch.max(1));
    let (start, mut calls, mut changes) = (Instant::now(), JoinSet::new(), [0_i64; ACCOUNTS]);
    for (first, url) in (0..count).step_by(step as usize).zip(urls.iter().cycle()) {
        let payments = (first..count.min(first + step)).map(|nth| draw(nth, &mut changes));
        let payments = payments.collect::<Result<Vec<_>>>()?;
        let (due, request) =
            (start + Duration::from_secs(1) * first / rate, http.post(url.clone()).bearer_auth(&token));
        if Instant::now() < due {
            sleep_until(due).await;
        }
        let place = CONNECTIONS.acquire().await?;
        calls.spawn(async move {
            pay(request, &payments, batch > 0).await?;
            drop(place);
            Ok(vec![(due - start, due.elapsed()); payments.len()])
        });
    }
    let payments = calls.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let mut figures = shared::figures(&payments, start.elapsed());
    figures["changes"] = json!(changes);
    println!("{figures}");
    Ok(())
}
