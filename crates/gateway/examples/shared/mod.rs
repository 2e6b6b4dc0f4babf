//! What both loads do alike.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::{RequestBuilder, StatusCode};
use serde_json::{Value, json};

const WARM_UP: Duration = Duration::from_secs(2);
const WINDOW_SECONDS: u64 = 10;

/// The body of the answer. A call that gets 503 is repeated a second later, as the gateway asks.
pub async fn call(request: RequestBuilder) -> Result<String> {
    loop {
        let answer = request.try_clone().context("a body is in memory")?.send().await?;
        if answer.status() != StatusCode::SERVICE_UNAVAILABLE {
            return Ok(answer.text().await?);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// The figures of a run that took so long, from when each payment was due and how long it took. The p99 is the worst window's.
pub fn figures(payments: &[(Duration, Duration)], took: Duration) -> Value {
    let percentile = |millis: &mut Vec<f64>, percent: usize| {
        millis.sort_by(f64::total_cmp);
        millis.get(millis.len() * percent / 100).copied().unwrap_or_default()
    };
    let mut windows = BTreeMap::<_, Vec<_>>::new();
    for (due, latency) in payments {
        if let Some(since) = due.checked_sub(WARM_UP) {
            windows.entry(since.as_secs() / WINDOW_SECONDS).or_default().push(latency.as_secs_f64() * 1e3);
        }
    }
    let mut all = Vec::from_iter(windows.values().flatten().copied());
    json!({
        "per_s": payments.len() as f64 / took.as_secs_f64(),
        "mean_ms": all.iter().sum::<f64>() / all.len() as f64,
        "p50_ms": percentile(&mut all, 50),
        "max_ms": all.iter().copied().fold(0.0, f64::max),
        "p99_ms": windows.values_mut().map(|window| percentile(window, 99)).fold(0.0, f64::max),
    })
}
