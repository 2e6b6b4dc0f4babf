//! The two banks of `bench/iso20022`: `iso_load PAYER_URL PAYEE_URL TOKEN RATE SECONDS PER_MESSAGE PARTS`.
//!
//! The payer posts pacs.008 on a fixed schedule. The payee reads them, and accepts all but one in sixteen. Each payment is timed from
//! when it was due until the payer has read its outcome. It fails unless each comes once, with the right amount and outcome.
//! Each inbox is read in so many parts at once.

mod shared;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_iso20022::samples::{pacs002, pacs008, transfer, uetr};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const CONNECTIONS: usize = 2000;

/// By UETR: when it is due, and its cents.
type Plan = HashMap<String, (Duration, u64)>;

/// What the readers of one bank's inbox have had between them.
#[derive(Default)]
struct Tally {
    offered: Mutex<HashSet<String>>,
    ended: watch::Sender<HashSet<String>>,
}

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
    /// The option that names its part of the inbox.
    part: String,
    cursor: String,
}

fn is_rejected(uetr: &str) -> bool {
    uetr.starts_with('0')
}

fn euros(cents: u64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

impl Bank {
    fn new(url: &str, token: &str, (part, parts): (usize, usize)) -> Result<Self> {
        Ok(Self {
            http: reqwest::Client::builder().no_proxy().build()?,
            url: format!("{url}/v1/iso20022/messages?wait=60"),
            token: token.into(),
            connections: Semaphore::new(CONNECTIONS).into(),
            calls: JoinSet::new(),
            part: if parts == 1 { String::new() } else { format!("&part={part}/{parts}") },
            cursor: "0".into(),
        })
    }

    /// Begins a call whose answer must have this status so many times.
    async fn post(&mut self, message: String, status: &'static str, count: usize) -> Result<()> {
        let place = self.connections.clone().acquire_owned().await?;
        let request = self.http.post(&self.url).bearer_auth(&self.token).body(message);
        self.calls.spawn(async move {
            let answer = shared::call(request).await?;
            drop(place);
            ensure!(answer.matches(status).count() == count, "not {status}: {answer}");
            Ok(())
        });
        self.calls.try_join_next().unwrap_or(Ok(Ok(())))?
    }

    /// The next messages, or `None` once the bank has had the end of every payment.
    async fn read(&mut self, plan: &Plan, tally: &Tally) -> Result<Option<Vec<Message>>> {
        let request = self.http.get(format!("{}&limit=1000&after={}{}", self.url, self.cursor, self.part));
        let mut ended = tally.ended.subscribe();
        let text = tokio::select! {
            text = shared::call(request.bearer_auth(&self.token)) => text?,
            _ = ended.wait_for(|ended| ended.len() == plan.len()) => return Ok(None),
        };
        let inbox: Inbox =
            serde_json::from_str(&text).with_context(|| format!("not a page of messages: {text:.500}"))?;
        ensure!(!inbox.messages.is_empty(), "nothing has come for a minute");
        self.cursor = inbox.next;
        for Message { uetr, document, .. } in inbox.messages.iter().filter(|it| it.r#type == "pacs.002") {
            let is_right = document.contains(if is_rejected(uetr) { "RJCT" } else { "ACSC" });
            let is_new = tally.ended.send_if_modified(|ended| ended.insert(uetr.clone()));
            ensure!(is_right && is_new && plan.contains_key(uetr), "wrong or repeated: {document}");
        }
        Ok(Some(inbox.messages))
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

    async fn answer(mut self, plan: Arc<Plan>, tally: Arc<Tally>, per_message: usize) -> Result<()> {
        while let Some(mut offers) = self.read(&plan, &tally).await? {
            offers.retain(|it| it.r#type == "pacs.008");
            for Message { uetr, document, .. } in &offers {
                let is_right = document.contains(&format!(">{}<", euros(plan[uetr].1)));
                ensure!(
                    is_right && tally.offered.lock().insert(uetr.clone()),
                    "wrong or repeated: {document}"
                );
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

    /// When each of its payments was due, and how long that took.
    async fn await_outcomes(
        mut self,
        plan: Arc<Plan>,
        tally: Arc<Tally>,
        start: Instant,
    ) -> Result<Vec<(Duration, Duration)>> {
        let mut payments = Vec::new();
        while let Some(messages) = self.read(&plan, &tally).await? {
            let now = start.elapsed();
            payments.extend(messages.iter().map(|it| plan[&it.uetr].0).map(|due| (due, now - due)));
        }
        Ok(payments)
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let usage = "give PAYER_URL PAYEE_URL TOKEN RATE SECONDS PER_MESSAGE PARTS";
    let arguments: [String; 8] = Vec::from_iter(std::env::args()).try_into().ok().context(usage)?;
    let [_, payer, payee, token, rate, seconds, per_message, parts] = arguments;
    let parts: usize = parts.parse()?;
    let (rate, seconds, per_message): (u32, u32, _) = (rate.parse()?, seconds.parse()?, per_message.parse()?);
    let planned = |nth| {
        // Most amounts are small, and a few are large.
        getrandom::u64().map(|random| {
            (uetr(random), (Duration::from_secs(1) * nth / rate, 1 + (random >> 48 >> (random % 16))))
        })
    };
    let plan = Arc::new((0..rate * seconds).map(planned).collect::<Result<Plan, _>>()?);
    let (start, [payers, payees]) = (Instant::now(), <[Arc<Tally>; 2]>::default());
    let (mut answering, mut reading) = (Vec::new(), Vec::new());
    for part in 1..=parts {
        let [payer, payee] = [&payer, &payee].map(|url| Bank::new(url, &token, (part, parts)));
        answering.push(tokio::spawn(payee?.answer(plan.clone(), payees.clone(), per_message)));
        reading.push(tokio::spawn(payer?.await_outcomes(plan.clone(), payers.clone(), start)));
    }
    let paying = tokio::spawn(Bank::new(&payer, &token, (1, 1))?.pay(plan.clone(), start, per_message));
    let ((), _, payments) = tokio::try_join!(
        async { paying.await? },
        try_join_all(answering.into_iter().map(async |task| task.await?)),
        try_join_all(reading.into_iter().map(async |task| task.await?)),
    )?;
    let mut figures = shared::figures(&payments.concat(), start.elapsed());
    let accepted =
        Vec::from_iter(plan.iter().filter(|(uetr, _)| !is_rejected(uetr)).map(|(_, (_, cents))| *cents));
    (figures["entries"], figures["cents"]) = (json!(accepted.len()), json!(accepted.iter().sum::<u64>()));
    println!("{figures}");
    Ok(())
}
