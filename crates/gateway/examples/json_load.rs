//! The load of `bench/gateway`: `json_load URL TOKEN RATE SECONDS`.
//!
//! It posts payments among a localnet's ten accounts on a fixed schedule, whether or not earlier ones are answered, and times each from
//! when it was due. It fails unless every answer says that just that payment was made. It prints the figures, and each account's change.

mod shared;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_protocol::AccountId;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const ACCOUNTS: usize = 10;
static CONNECTIONS: Semaphore = Semaphore::const_new(4000);

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: [String; 5] =
        Vec::from_iter(std::env::args()).try_into().ok().context("give URL TOKEN RATE SECONDS")?;
    let [_, url, token, rate, seconds] = arguments;
    let (rate, seconds): (u32, u32) = (rate.parse()?, seconds.parse()?);
    let (http, url) = (
        reqwest::Client::builder().no_proxy().build()?,
        reqwest::Url::parse(&url)?.join("/v1/payments?wait=60")?,
    );
    let (start, mut calls, mut changes) = (Instant::now(), JoinSet::new(), [0_i64; ACCOUNTS]);
    for nth in 0..rate * seconds {
        let (due, key) = (start + Duration::from_secs(1) * nth / rate, getrandom::u64()?);
        // Each payer is twice as busy as the next.
        let (from, to) = (key.trailing_zeros() as usize % ACCOUNTS, (key >> 32) as usize % ACCOUNTS);
        let cents = 1 + (key >> 63) as i64;
        changes[from] -= cents;
        changes[to] += cents;
        let [from, to] = [from, to].map(|account| AccountId(account as u64).printed());
        let body = json!({ "from": from, "to": to, "amount": format!("0.0{cents}"), "currency": "EUR" });
        let request = http
            .post(url.clone())
            .bearer_auth(&token)
            .header("Idempotency-Key", format!("{key:016x}-{nth:019}"));
        if Instant::now() < due {
            sleep_until(due).await;
        }
        let place = CONNECTIONS.acquire().await?;
        calls.spawn(async move {
            let answer: Value = serde_json::from_str(&shared::call(request.body(body.to_string())).await?)?;
            let is_same = ["from", "to", "amount"].iter().all(|field| answer[field] == body[field]);
            ensure!(answer["status"] == "done" && is_same, "{body} was answered with {answer}");
            drop(place);
            Ok((due - start, due.elapsed()))
        });
    }
    let payments = calls.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    let mut figures = shared::figures(&payments, start.elapsed());
    figures["changes"] = json!(changes);
    println!("{figures}");
    Ok(())
}
