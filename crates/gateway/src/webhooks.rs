//! Posts a caller's events to its URL, as the Standard Webhooks specification has it.
//!
//! Posts go one at a time and in order, each with one event or with a batch, and each is repeated until it is taken. The store keeps how far that has come. Of the gateways
//! on a store, the one that last wrote that record delivers, and another takes over when it stops writing. That only saves duplicates.
//! One whose deliveries keep failing stops too, since another may reach the receiver. But one that is told to wait, by
//! `Retry-After` or by 410, keeps its turn meanwhile, so that no other calls sooner.

mod day_ends;

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::codec;
use hmac::{Hmac, KeyInit, Mac};
use reqwest::header::RETRY_AFTER;
use reqwest::{StatusCode, Url};
use serde::Serialize;
use sha2::Sha256;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use crate::caller::Caller;
use crate::config::{WebhookConfig, is_loopback, read_text};
use crate::error::Error;
use crate::events::{Cursor, Event, Events, numbers};
use crate::gateway::Gateway;
use crate::json::views;
use crate::store::records::Records;
use crate::timer::within;

const MIN_SECRET_BYTES: usize = 24;
const POST_TIMEOUT: Duration = Duration::from_secs(15);
/// The pause after a failure doubles, from the first of these to the second.
const FIRST_RETRY: Duration = Duration::from_millis(250);
const LAST_RETRY: Duration = Duration::from_secs(30);
/// The longest that a receiver can have the gateway wait.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);
/// How often the deliverer writes its progress, and how long the others bear with its silence.
const HEARTBEAT: Duration = Duration::from_millis(500);
const TAKEOVER: Duration = Duration::from_secs(3);
const PAGE: usize = 256;
const MAX_BATCH: usize = 1000;
/// A batch ends with the event that takes it beyond this, so that it stays under the mebibyte that many servers allow.
const BATCH_BYTES: usize = 960 << 10;

/// The webhooks that run, by their callers' ids.
pub struct Webhooks {
    gateway: Gateway,
    running: BTreeMap<String, Running>,
    tasks: JoinSet<()>,
}

struct Running {
    caller: Caller,
    route: Route,
    secrets: watch::Sender<Vec<Secret>>,
    task: AbortHandle,
}

/// A webhook's settings, once they have been read and checked.
#[derive(Clone, PartialEq)]
pub struct Endpoint {
    route: Route,
    /// Each post is signed with all of them, so that one can be replaced with no gap.
    secrets: Vec<Secret>,
}

#[derive(Clone, PartialEq)]
struct Route {
    url: Url,
    after: u64,
    batch: Option<usize>,
    day_ends: bool,
}

/// An answer other than 2xx.
#[derive(Debug, thiserror::Error)]
#[error("the answer was {status}")]
struct Refusal {
    status: StatusCode,
    retry_after: Option<Duration>,
}

struct Webhook {
    gateway: Gateway,
    caller: Caller,
    records: Records,
    http: reqwest::Client,
    url: Url,
    secrets: watch::Receiver<Vec<Secret>>,
    skipped: Cursor,
    batch: Option<usize>,
}

/// What is posted for one event. In a batch it has the id that would be its post's.
#[derive(Serialize)]
struct Payload<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<&'a str>,
    r#type: String,
    timestamp: String,
    data: crate::json::events::Event,
}

/// A post, and how many events it stands for. It is empty if they are all skipped.
#[derive(Default)]
struct Post {
    id: String,
    body: String,
    events: usize,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Progress {
    delivered: Cursor,
    /// Makes each write differ from the last.
    heartbeats: u64,
}

#[derive(Clone, PartialEq)]
struct Secret(Vec<u8>);

impl Secret {
    fn parse(text: &str) -> Option<Self> {
        let bytes = BASE64_STANDARD.decode(text.strip_prefix("whsec_").unwrap_or(text)).ok()?;
        (bytes.len() >= MIN_SECRET_BYTES).then_some(Self(bytes))
    }

    fn sign(&self, id: &str, timestamp: u64, body: &str) -> String {
        let hmac = Hmac::<Sha256>::new_from_slice(&self.0).expect("it takes any length");
        let tag = hmac.chain_update(format!("{id}.{timestamp}.{body}")).finalize();
        format!("v1,{}", BASE64_STANDARD.encode(tag.into_bytes()))
    }
}

impl Webhooks {
    pub fn new(gateway: Gateway) -> Self {
        Self { gateway, running: BTreeMap::new(), tasks: JoinSet::new() }
    }

    /// Runs just those of these callers. One whose caller or route has changed begins again from its stored progress.
    pub fn set(&mut self, callers: &[Caller], endpoints: &BTreeMap<String, Endpoint>) {
        while self.tasks.try_join_next().is_some() {}
        let mut before = std::mem::take(&mut self.running);
        for caller in callers {
            let Some(endpoint) = endpoints.get(caller.id()) else { continue };
            let running = match before.remove(caller.id()) {
                Some(same) if (&same.caller, &same.route) == (caller, &endpoint.route) => same,
                other => {
                    other.inspect(|other| other.task.abort());
                    self.start(caller.clone(), endpoint.clone())
                }
            };
            let secrets = &endpoint.secrets;
            running.secrets.send_if_modified(|old| std::mem::replace(old, secrets.clone()) != *secrets);
            self.running.insert(caller.id().into(), running);
        }
        before.into_values().for_each(|gone| gone.task.abort());
    }

    fn start(&mut self, caller: Caller, endpoint: Endpoint) -> Running {
        let (sender, secrets) = watch::channel(endpoint.secrets.clone());
        let (gateway, own, route) = (self.gateway.clone(), caller.clone(), endpoint.route.clone());
        let task = self.tasks.spawn(async move {
            loop {
                match Webhook::new(&gateway, &own, &endpoint, secrets.clone()).await {
                    Ok(webhook) if endpoint.route.day_ends => {
                        return tokio::join!(webhook.run(), webhook.post_day_ends()).0;
                    }
                    Ok(webhook) => return webhook.run().await,
                    Err(error) => tracing::error!(caller = own.name(), "cannot start a webhook: {error:#}"),
                }
                count_failure(&gateway, &own);
                if timeout(TAKEOVER, gateway.stopping()).await.is_ok() {
                    return;
                }
            }
        });
        Running { caller, route, secrets: sender, task }
    }

    /// Has those whose receivers said that they are gone try again.
    pub fn revive(&self) {
        self.running.values().for_each(|running| running.secrets.send_modify(|_| ()));
    }

    /// Waits until each has stopped, which it does with the gateway.
    pub async fn finish(mut self) {
        while self.tasks.join_next().await.is_some() {}
    }
}

impl Endpoint {
    pub fn read(config: &WebhookConfig) -> anyhow::Result<Self> {
        let url: Url = config.url.parse().context("its `url` is not one")?;
        let is_local = url.host_str().is_some_and(is_loopback);
        ensure!(
            url.scheme() == "https" || (url.scheme() == "http" && is_local),
            "payments' details would cross the network in the clear; use an https:// URL"
        );
        let text = read_text(&config.secret_file)?;
        let secrets: Option<Vec<_>> = text.split_whitespace().map(Secret::parse).collect();
        let secrets = secrets.filter(|secrets| !secrets.is_empty()).with_context(|| {
            let file = config.secret_file.display();
            format!("{file} must hold {MIN_SECRET_BYTES} or more bytes in Base64, as `openssl rand -base64 32` gives")
        })?;
        ensure!(
            config.batch.is_none_or(|it| (1..=MAX_BATCH).contains(&it)),
            "its `batch` is from 1 to {MAX_BATCH}"
        );
        Ok(Self {
            route: Route { url, after: config.after, batch: config.batch, day_ends: config.day_ends },
            secrets,
        })
    }

    /// Gives the cursor up to which events are skipped, unless this gateway does not know it.
    pub async fn check(&self, gateway: &Gateway) -> anyhow::Result<Cursor> {
        let skipped = Cursor::read(self.route.after, gateway.network())?;
        ensure!(
            !numbers::is_lost(gateway.store(), skipped).await?,
            "its `after` is a cursor of an earlier release, which this store does not have; replace it with the `cursor` that \
             /v1/events now gives the last event to skip"
        );
        Ok(skipped)
    }
}

impl Webhook {
    async fn new(
        gateway: &Gateway,
        caller: &Caller,
        endpoint: &Endpoint,
        secrets: watch::Receiver<Vec<Secret>>,
    ) -> anyhow::Result<Self> {
        let skipped = endpoint.check(gateway).await?;
        // Events go only where the configuration says.
        let http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).no_proxy();
        Ok(Self {
            gateway: gateway.clone(),
            caller: caller.clone(),
            records: gateway.records("webhooks"),
            http: http.build()?,
            url: endpoint.route.url.clone(),
            secrets,
            skipped,
            batch: endpoint.route.batch,
        })
    }

    /// Returns once the gateway is stopping, and the progress is stored.
    async fn run(&self) {
        let mut pause = Duration::ZERO;
        loop {
            let turn = tokio::select! {
                turn = async { sleep(pause).await; self.await_turn().await } => turn,
                () = self.gateway.stopping() => return,
            };
            if let Err(error) = async { self.take_turn(turn?, &mut pause).await }.await {
                tracing::warn!(caller = self.caller.name(), %error, "a webhook is held up");
                count_failure(&self.gateway, &self.caller);
            }
            pause = pause.max(FIRST_RETRY);
        }
    }

    /// Waits until no other gateway is delivering, and returns the record as it then is.
    async fn await_turn(&self) -> Result<Option<Vec<u8>>, Error> {
        let (mut seen, mut since) = (None, Instant::now());
        loop {
            let record = self.records.get(self.caller.id().as_bytes()).await?;
            if record != seen {
                (seen, since) = (record, Instant::now());
            } else if record.is_none() || since.elapsed() >= TAKEOVER {
                return Ok(record);
            }
            sleep(HEARTBEAT).await;
        }
    }

    /// Delivers until another gateway writes the record, or this one stops or gives up. `pause` is the one after the last failure.
    async fn take_turn(&self, mut record: Option<Vec<u8>>, pause: &mut Duration) -> Result<(), Error> {
        let mut progress: Progress = record.as_deref().map(codec::decode).transpose()?.unwrap_or_default();
        if numbers::is_lost(self.gateway.store(), progress.delivered).await? {
            progress.delivered = Cursor::default();
        }
        // A number and a place cannot be compared, so each numbered event is held against that place.
        if !progress.delivered.is_number() || self.skipped.is_number() {
            progress.delivered = progress.delivered.max(self.skipped);
        }
        let delivered = watch::Sender::new(progress.delivered);
        let mut delivering = std::pin::pin!(self.deliver_all(&delivered, pause));
        let mut end = None;
        loop {
            progress = Progress { delivered: *delivered.borrow(), heartbeats: progress.heartbeats + 1 };
            let before = record.replace(codec::encode(&progress));
            let is_own = self.records.swap(self.caller.id().as_bytes(), before, record.clone()).await?;
            if !is_own || end.is_some() {
                return end.unwrap_or(Ok(()));
            }
            tokio::select! {
                failure = &mut delivering => end = Some(failure),
                () = self.gateway.stopping() => end = Some(Ok(())),
                () = sleep(HEARTBEAT) => {}
            }
        }
    }

    async fn deliver_all(
        &self,
        delivered: &watch::Sender<Cursor>,
        pause: &mut Duration,
    ) -> Result<(), Error> {
        loop {
            let after = *delivered.borrow();
            // A longer page would fail with the last numbered events still in it.
            let limit = if after.is_number() { 1 } else { self.batch.unwrap_or(0).max(PAGE) };
            let page = match self.gateway.events(&self.caller, after, limit, LAST_RETRY).await {
                Err(Error::Invalid(_))
                    if after.is_number() && !numbers::is_lost(self.gateway.store(), after).await? =>
                {
                    let Some(next) = self.deliver_unnumbered(pause).await? else { return Ok(()) };
                    Events { events: Vec::new(), next }
                }
                page => page?,
            };
            let mut events = &page.events[..];
            while !events.is_empty() {
                let Some(count) = self.deliver(events, pause).await? else { return Ok(()) };
                delivered.send_replace(events[count - 1].cursor);
                events = &events[count..];
            }
            delivered.send_replace(page.next);
        }
    }

    /// Delivers the events that lie among the numbered ones and have no number, and gives the place from which to go on.
    async fn deliver_unnumbered(&self, pause: &mut Duration) -> Result<Option<Cursor>, Error> {
        let ends = numbers::ends(self.gateway.store()).await?;
        let end = Cursor::before(ends.values().copied().max().unwrap_or_default());
        let (records, id) = (self.gateway.records("unnumbered webhooks"), self.caller.id().as_bytes());
        self.gateway.catch_up_for(&self.caller).await?;
        loop {
            let mut record = records.get(id).await?;
            let after = record.as_deref().map(codec::decode).transpose()?.unwrap_or_default();
            let Events { events, next } =
                self.gateway.events(&self.caller, after, PAGE, Duration::ZERO).await?;
            if events.first().is_none_or(|first| first.cursor > end) {
                return Ok(Some(end));
            }
            for event in
                events.iter().filter(|it| it.cursor < end && Some(&it.position) >= ends.get(&it.owner))
            {
                if self.deliver(std::slice::from_ref(event), pause).await?.is_none() {
                    return Ok(None);
                }
                records.swap(id, record.replace(codec::encode(&event.cursor)), record.clone()).await?;
            }
            records.swap(id, record, Some(codec::encode(&next))).await?;
        }
    }

    /// The post for the first of these events, or for a batch of them.
    async fn post_for(&self, events: &[Event]) -> Result<Post, Error> {
        let (mut post, mut last) = (Post::default(), None);
        for event in events.iter().take(self.batch.unwrap_or(1)) {
            post.events += 1;
            if Cursor::of(event.position, &event.movement, event.account) <= self.skipped {
                self.gateway.check_cursor(&self.caller, self.skipped).await?;
                continue;
            }
            let id = format!("{}_{}", self.gateway.delivery_ids().of(event.id()), event.account.printed());
            let direction = if event.is_incoming() { "incoming" } else { "outgoing" };
            let payload = Payload {
                id: self.batch.map(|_| &*id),
                r#type: format!("{}.{direction}", event.movement.kind.name()),
                timestamp: views::time(event.time),
                data: crate::json::events::Event::new(&self.gateway, event).await?,
            };
            post.body.extend(last.is_some().then_some(','));
            post.body += &serde_json::to_string(&payload).expect("it has only strings for keys");
            if last.is_none() {
                post.id.clone_from(&id);
            }
            last = Some((id.clone(), payload.timestamp));
            if post.body.len() > BATCH_BYTES {
                break;
            }
            tokio::task::consume_budget().await;
        }
        if let (Some(_), Some((id, time))) = (self.batch, last) {
            post.id = format!("{}_to_{id}", post.id);
            post.body = format!(r#"{{"type":"batch","timestamp":"{time}","data":[{}]}}"#, post.body);
        }
        Ok(post)
    }

    /// Says how many of the first events were taken, unless it was time to let another gateway try.
    async fn deliver(&self, events: &[Event], pause: &mut Duration) -> Result<Option<usize>, Error> {
        let (post, began) = (self.post_for(events).await?, Instant::now());
        while !post.body.is_empty()
            && let Err(error) = self.post(&post.id, &post.body).await
        {
            tracing::warn!(
                caller = self.caller.name(),
                cursor = events[0].cursor.0,
                "a webhook failed: {error:#}"
            );
            count_failure(&self.gateway, &self.caller);
            *pause = (2 * *pause).clamp(FIRST_RETRY, LAST_RETRY);
            if let Some(refusal) = error.downcast_ref()
                && self.wait_as_told(refusal, *pause).await
            {
                continue;
            }
            if began.elapsed() >= TAKEOVER {
                *pause = TAKEOVER.max(*pause);
                return Ok(None);
            }
            sleep(*pause).await;
        }
        *pause = Duration::ZERO;
        Ok(Some(post.events))
    }

    /// Waits for as long as the receiver asked and at least for the `pause`, or says that it did not ask.
    async fn wait_as_told(&self, refusal: &Refusal, pause: Duration) -> bool {
        if refusal.status == StatusCode::GONE {
            let advice = "a webhook's receiver is gone, so it is called once an hour; change its `url`, or send SIGHUP to try now";
            tracing::error!(caller = self.caller.name(), "{advice}");
            let mut revived = self.secrets.clone();
            revived.mark_unchanged();
            _ = timeout(LONGEST_WAIT, revived.changed()).await;
            return true;
        }
        let Some(asked) = refusal.retry_after else { return false };
        sleep(asked.clamp(pause, LONGEST_WAIT)).await;
        true
    }

    async fn post(&self, id: &str, body: &str) -> anyhow::Result<()> {
        let timestamp = Duration::from_micros(epochal_client::now().0).as_secs();
        let signatures = Vec::from_iter(self.secrets.borrow().iter().map(|it| it.sign(id, timestamp, body)));
        let request = self
            .http
            .post(self.url.clone())
            .header("content-type", "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp)
            .header("webhook-signature", signatures.join(" "))
            .body(body.to_owned());
        // A URL may hold a secret, so it stays out of the log.
        let answer = within(POST_TIMEOUT, request.send()).await.context("no answer came in time")?;
        let answer = answer.map_err(reqwest::Error::without_url)?;
        let retry_after = answer.headers().get(RETRY_AFTER).and_then(|it| read_wait(it.to_str().ok()?));
        ensure!(answer.status().is_success(), Refusal { status: answer.status(), retry_after });
        Ok(())
    }
}

fn count_failure(gateway: &Gateway, caller: &Caller) {
    gateway.metrics().webhook_failures.get_or_create(&[("caller", caller.name().into())]).inc();
}

/// `Retry-After` gives seconds or a date.
fn read_wait(text: &str) -> Option<Duration> {
    let until = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().map(Duration::from_secs).ok().or_else(until)
}

#[test]
fn a_wait_is_given_in_seconds_or_as_a_date() {
    let in_a_minute = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(61));
    assert!((50..=61).contains(&read_wait(&in_a_minute).unwrap().as_secs()));
    assert_eq!(["20", "-1", "soon"].map(read_wait), [Some(Duration::from_secs(20)), None, None]);
}

#[test]
fn a_signature_is_that_of_the_standards_own_example() {
    let secret = Secret::parse("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw").unwrap();
    let signature = secret.sign("msg_p5jXN8AQM9LWM0D4loKWxJek", 1_614_265_330, r#"{"test": 2432232314}"#);
    assert_eq!(signature, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
}
