//! The two banks of `bench/iso20022`: `iso_load PAYER_URL PAYEE_URL TOKEN RATE SECONDS PER_MESSAGE`.
//!
//! The payer posts pacs.008 on a fixed schedule. The payee reads them, and accepts all but one in sixteen. Each payment is timed from
//! when it was due until the payer has read its outcome. It fails unless each comes once, with the right amount and outcome.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_iso20022::samples::{pacs002, pacs008, transfer, uetr};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const WARM_UP: Duration = Duration::from_secs(2);
const CONNECTIONS: usize = 2000;

/// By UETR: when it is due, and its cents.
type Plan = HashMap<String, (Duration, u64)>;

#[derive(Deserialize)]
struct Inbox {
    messages: Vec<Message>,
    next: String,
}

#[derive(Deserialize)]
struct Message {
    r#type: String,
    uetr: String,
    document: String,
}

struct Bank {
    http: reqwest::Client,
    url: String,
    token: String,
    connections: Arc<Semaphore>,
    calls: JoinSet<Result<()>>,
    cursor: String,
}

fn is_rejected(uetr: &str) -> bool {
    uetr.starts_with('0')
}

fn euros(cents: u64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

impl Bank {
    fn new(url: &str, token: &str) -> Result<Self> {
        Ok(Self {
            http: reqwest::Client::builder().no_proxy().build()?,
            url: format!("{url}/v1/iso20022/messages?wait=60"),
            token: token.into(),
            connections: Semaphore::new(CONNECTIONS).into(),
            calls: JoinSet::new(),
            cursor: "0".into(),
        })
    }

    /// Begins a call whose answer must have this status so many times.
    async fn post(&mut self, message: String, status: &'static str, count: usize) -> Result<()> {
        let place = self.connections.clone().acquire_owned().await?;
        let request = self.http.post(&self.url).bearer_auth(&self.token).body(message);
        self.calls.spawn(async move {
            let answer = request.send().await?.text().await?;
            drop(place);
            ensure!(answer.matches(status).count() == count, "not {status}: {answer}");
            Ok(())
        });
        self.calls.try_join_next().unwrap_or(Ok(Ok(())))?
    }

    async fn read(&mut self) -> Result<Vec<Message>> {
        let request = self.http.get(format!("{}&limit=1000&after={}", self.url, self.cursor));
        let text = request.bearer_auth(&self.token).send().await?.text().await?;
        let inbox: Inbox =
            serde_json::from_str(&text).with_context(|| format!("not a page of messages: {text:.500}"))?;
        ensure!(!inbox.messages.is_empty(), "nothing has come for a minute");
        self.cursor = inbox.next;
        Ok(inbox.messages)
    }

    async fn pay(mut self, plan: Arc<Plan>, start: Instant, per_message: usize) -> Result<()> {
        let mut schedule = Vec::from_iter(plan.iter().map(|(uetr, (due, cents))| (*due, uetr, *cents)));
        schedule.sort();
        for (nth, payments) in schedule.chunks(per_message).enumerate() {
            sleep_until(start + payments[payments.len() - 1].0).await;
            let transfers = payments
                .iter()
                .map(|(_, uetr, cents)| transfer(uetr, &euros(*cents), "BANKFRPP", "BANKDEFF"));
            let message = pacs008(&format!("M-{nth}"), &Vec::from_iter(transfers));
            self.post(message, "ACSP", payments.len()).await?;
        }
        self.calls.join_all().await.into_iter().collect()
    }

    async fn answer(mut self, plan: Arc<Plan>, per_message: usize) -> Result<()> {
        let (mut offered, mut ended) = (HashSet::new(), 0);
        while ended < plan.len() {
            let (offers, endings): (Vec<_>, _) =
                self.read().await?.into_iter().partition(|it| it.r#type == "pacs.008");
            ended += endings.len();
            for Message { uetr, document, .. } in &offers {
                let is_right = document.contains(&format!(">{}<", euros(plan[uetr].1)));
                ensure!(is_right && offered.insert(uetr.clone()), "wrong or repeated: {document}");
            }
            let (rejected, accepted): (Vec<_>, _) =
                offers.into_iter().map(|it| it.uetr).partition(|uetr| is_rejected(uetr));
            for (uetrs, reason, status) in [(accepted, None, "ACSC"), (rejected, Some("AC04"), "RJCT")] {
                for part in uetrs.chunks(per_message) {
                    self.post(pacs002(part, reason), status, part.len()).await?;
                }
            }
        }
        self.calls.join_all().await.into_iter().collect()
    }

    async fn await_outcomes(mut self, plan: Arc<Plan>, start: Instant) -> Result<Vec<Duration>> {
        let (mut ended, mut latencies) = (HashSet::new(), Vec::new());
        while ended.len() < plan.len() {
            for Message { uetr, document, .. } in self.read().await? {
                let (due, status) = (plan[&uetr].0, if is_rejected(&uetr) { "RJCT" } else { "ACSC" });
                ensure!(document.contains(status) && ended.insert(uetr), "wrong or repeated: {document}");
                latencies.extend((due >= WARM_UP).then(|| (start + due).elapsed()));
            }
        }
        Ok(latencies)
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let usage = "give PAYER_URL PAYEE_URL TOKEN RATE SECONDS PER_MESSAGE";
    let arguments: [String; 7] = Vec::from_iter(std::env::args()).try_into().ok().context(usage)?;
    let [_, payer, payee, token, rate, seconds, per_message] = arguments;
    let (rate, seconds, per_message): (u32, u32, _) = (rate.parse()?, seconds.parse()?, per_message.parse()?);
    let planned = |nth| {
        // Most amounts are small, and a few are large.
        getrandom::u64().map(|random| {
            (uetr(random), (Duration::from_secs(1) * nth / rate, 1 + (random >> 48 >> (random % 16))))
        })
    };
    let plan = Arc::new((0..rate * seconds).map(planned).collect::<Result<Plan, _>>()?);
    let [paying, reading, answering] = [&payer, &payer, &payee].map(|url| Bank::new(url, &token));
    let start = Instant::now();
    let ((), (), mut latencies) = tokio::try_join!(
        async { tokio::spawn(paying?.pay(plan.clone(), start, per_message)).await? },
        async { tokio::spawn(answering?.answer(plan.clone(), per_message)).await? },
        reading?.await_outcomes(plan.clone(), start),
    )?;
    let per_s = plan.len() as f64 / start.elapsed().as_secs_f64();
    latencies.sort();
    let [p50_ms, p99_ms] = [50, 99]
        .map(|percent| latencies.get(latencies.len() * percent / 100).map(|it| it.as_secs_f64() * 1e3));
    let accepted =
        Vec::from_iter(plan.iter().filter(|(uetr, _)| !is_rejected(uetr)).map(|(_, (_, cents))| *cents));
    let (entries, cents) = (accepted.len(), accepted.iter().sum::<u64>());
    println!(
        "{}",
        json!({ "per_s": per_s, "p50_ms": p50_ms, "p99_ms": p99_ms, "entries": entries, "cents": cents })
    );
    Ok(())
}
