//! A throwaway trace.
#![allow(missing_docs, clippy::all)]
use std::fmt::Write as _;
use std::io::Write as _;
use std::sync::{LazyLock, Mutex};
use epochal_protocol::{Request, Sender};
static BUF: LazyLock<Mutex<String>> = LazyLock::new(|| {
    std::thread::spawn(|| loop {
        std::thread::sleep(std::time::Duration::from_millis(100));
        let text = std::mem::take(&mut *BUF.lock().unwrap());
        _ = std::io::stderr().write_all(text.as_bytes());
    });
    Mutex::default()
});
static KNOBS: LazyLock<String> = LazyLock::new(|| std::env::var("KNOBS").unwrap_or_default());
pub fn knob(name: &str) -> bool { KNOBS.contains(name) }
pub fn line(args: std::fmt::Arguments) {
    let now = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros();
    _ = writeln!(BUF.lock().unwrap(), "@ {now} {args}");
}
pub fn key(request: &Request) -> Option<u64> {
    let id = request.id();
    let Sender::Client(client) = id.sender else { return None };
    let key = ((client.0 as u64) << 32) + id.sequence.0;
    (key.wrapping_mul(0x9E3779B97F4A7C15) >> 59 == 0).then_some(key)
}
pub fn mark<'a>(stage: &str, requests: impl IntoIterator<Item = &'a Request>) {
    for key in requests.into_iter().filter_map(key) { line(format_args!("R {stage} {key}")); }
}
