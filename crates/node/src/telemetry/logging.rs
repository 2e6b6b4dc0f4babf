//! The node's log. A line that cannot be written is dropped: it neither stops the node nor holds it up. And no peer or
//! caller can fill the log, since each statement that logs has a rate limit of its own.

use std::collections::HashMap;
use std::io::{self, IsTerminal, Write};
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::fmt::writer::MakeWriterExt;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, Layer};

use crate::LogFormat;

/// A gateway's database tells of every file that it opens.
const USUAL_FILTER: &str = "info,fjall=warn,lsm_tree=warn";
/// How long a thread waits for its line to be written. After that, lines are dropped until it has been.
const PATIENCE: Duration = Duration::from_millis(250);
/// One statement may write so many lines at once, which is several for each member of a large network.
const BURST: u32 = 1000;
/// After a burst it may write one line in this time.
const INTERVAL: Duration = Duration::from_secs(1);
/// How many lines of a trace may wait to be written.
const TRACE_BACKLOG: usize = 1 << 16;

/// Logs to standard error, filtered by `RUST_LOG`, unless the program has already set a subscriber.
pub fn start(format: LogFormat) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(USUAL_FILTER));
    let Ok(writer) = Writer::start(io::stderr()) else { return };
    // An error would be reported with `eprintln!`, which panics if that fails too.
    let lines = tracing_subscriber::fmt::layer().with_target(false).log_internal_errors(false);
    let lines =
        lines.with_writer(std::sync::Mutex::new(writer).with_max_level(Level::DEBUG).or_else(|| Traces));
    let lines = match format {
        LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    _ = tracing_subscriber::registry().with(lines).with(RateLimit::default()).with(filter).try_init();
}

/// Logs why the program stops, whether or not it had begun to log.
pub fn log_failure(format: LogFormat, why: &str) {
    start(format);
    tracing::error!("{why}");
}

/// Writes on a thread of its own, so that a full pipe or a disk that hangs blocks only that thread. It waits for each line,
/// so that a crash loses none.
struct Writer {
    lines: SyncSender<Vec<u8>>,
    written: Receiver<()>,
    is_stuck: bool,
}

impl Writer {
    fn start(mut sink: impl Write + Send + 'static) -> io::Result<Self> {
        let ((lines, unwritten), (report, written)) = (sync_channel::<Vec<u8>>(1), sync_channel(1));
        std::thread::Builder::new().name("logger".into()).spawn(move || {
            for line in unwritten {
                _ = sink.write_all(&line);
                _ = report.send(());
            }
        })?;
        Ok(Self { lines, written, is_stuck: false })
    }
}

impl Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if !self.is_stuck || self.written.try_recv().is_ok() {
            _ = self.lines.try_send(line.to_vec());
            self.is_stuck = self.written.recv_timeout(PATIENCE).is_err();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes the lines of a trace, and waits for none, since that would change the times that they record.
struct Traces;

impl Write for Traces {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        static LINES: LazyLock<SyncSender<Vec<u8>>> = LazyLock::new(|| {
            let (lines, unwritten) = sync_channel::<Vec<u8>>(TRACE_BACKLOG);
            _ = std::thread::Builder::new().name("tracer".into()).spawn(move || {
                while let Ok(mut text) = unwritten.recv() {
                    // Lines that come meanwhile wake nobody.
                    std::thread::sleep(PATIENCE);
                    text.extend(unwritten.try_iter().flatten());
                    _ = io::stderr().write_all(&text);
                }
            });
            lines
        });
        _ = LINES.try_send(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The generic cell rate algorithm, for each statement. It holds the time at which each has its whole burst back.
#[derive(Default)]
struct RateLimit(Mutex<HashMap<Identifier, Instant>>);

impl<S: Subscriber> Layer<S> for RateLimit {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        // Whoever asks for debugging lines wants them all.
        if *event.metadata().level() > Level::INFO {
            return true;
        }
        let (mut rested, now) = (self.0.lock(), Instant::now());
        let rested = rested.entry(event.metadata().callsite()).or_insert(now);
        let next = now.max(*rested) + INTERVAL;
        let is_allowed = next <= now + BURST * INTERVAL;
        if is_allowed {
            *rested = next;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_pipe_that_is_full_or_closed_holds_nobody_up() {
        let (reader, pipe) = io::pipe().unwrap();
        let mut writer = Writer::start(pipe).unwrap();
        (0..1000).for_each(|_| writer.write_all(&[b'\n'; 4096]).unwrap());
        drop(reader);
        (0..1000).for_each(|_| writer.write_all(b"a line\n").unwrap());
    }

    #[test]
    fn a_flood_from_one_statement_is_cut_short_and_silences_no_other() {
        let (reader, pipe) = io::pipe().unwrap();
        let read =
            std::thread::spawn(|| BufReader::new(reader).lines().map(Result::unwrap).collect::<Vec<_>>());
        let lines = tracing_subscriber::fmt::layer().with_writer(std::sync::Mutex::new(pipe));
        tracing::subscriber::with_default(
            tracing_subscriber::registry().with(lines).with(RateLimit::default()),
            || {
                (0..10 * BURST).for_each(|_| tracing::warn!("flood"));
                tracing::warn!("news");
            },
        );
        let lines = read.join().unwrap();
        assert!(
            (BURST..2 * BURST).contains(&(lines.len() as u32)) && lines.last().unwrap().ends_with("news")
        );
    }
}
