//! The bank that answers by itself. It calls its gateway as a bank's own system would.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use reqwest::RequestBuilder;
use serde::Deserialize;

use super::folder::Folder;

const RETRY_GAP: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
struct Events {
    events: Vec<Event>,
    next: String,
}

#[derive(Deserialize)]
struct Event {
    kind: String,
    direction: String,
    amount: String,
    hold: Option<String>,
}

pub struct Answerer {
    http: reqwest::Client,
    url: String,
    token: String,
    /// It has the cursor up to which every hold has been answered.
    cursor: PathBuf,
}

impl Answerer {
    pub fn new(gateway: SocketAddr, home: &Path) -> Result<Self> {
        Ok(Self {
            http: reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(CALL_TIMEOUT).build()?,
            url: format!("http://{gateway}/v1"),
            token: Folder::token(&home.with_extension("token"))?,
            cursor: home.with_extension("answered"),
        })
    }

    /// It never returns. A page that fails is read again, and the idempotency keys make that safe.
    pub async fn run(self) {
        loop {
            if self.answer_a_page().await.is_err() {
                tokio::time::sleep(RETRY_GAP).await;
            }
        }
    }

    async fn answer_a_page(&self) -> Result<()> {
        let after =
            fs::read_to_string(&self.cursor).ok().and_then(|text| text.parse::<u64>().ok()).unwrap_or(0);
        let page =
            self.call(self.http.get(format!("{}/events?after={after}&wait=30&limit=500", self.url))).await?;
        let Events { events, next } = serde_json::from_slice(&page)?;
        let answers =
            events.iter().filter(|it| it.kind == "hold" && it.direction == "incoming").filter_map(|it| {
                let (hold, is_unlucky) = (it.hold.as_ref()?, it.amount.ends_with(".13"));
                let (verb, body) =
                    if is_unlucky { ("reject", r#"{"reason": "AC04"}"#) } else { ("accept", "{}") };
                let call = self.http.post(format!("{}/holds/{hold}/{verb}", self.url));
                Some(self.call(call.header("Idempotency-Key", format!("answer-{hold}")).body(body)))
            });
        try_join_all(Vec::from_iter(answers)).await?;
        Ok(fs::write(&self.cursor, next)?)
    }

    /// It fails only if the call is worth repeating. The gateway itself goes on with an order that is pending.
    async fn call(&self, call: RequestBuilder) -> Result<Vec<u8>> {
        let answer = call.bearer_auth(&self.token).send().await?;
        ensure!(!answer.status().is_server_error(), "the gateway has no answer yet");
        Ok(answer.bytes().await?.into())
    }
}
