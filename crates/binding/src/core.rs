//! One client on a thread of its own, with a queue in each direction.

use std::os::fd::RawFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochal_client::Client;
use epochal_protocol::codec::decode;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::calls::Calls;
use crate::messages::{In, Out};
use crate::queue::Queue;
use crate::{Failure, Kind, Object, dispatch, panics};

/// How long a core that stops waits for the files that it is writing. Each is safe against a kill, but would be out of date.
const LAST_WRITES: Duration = Duration::from_secs(2);

/// One client. Any thread may send to it, and one at a time should take from it. Dropping it stops it.
///
/// A forked child has a core's memory but none of its threads, and any of its locks may be taken for good. So there every
/// method fails at once, and a drop touches nothing. The child must start a core of its own.
pub struct Core {
    process: u32,
    /// It is taken only by the drop.
    parts: Option<Parts>,
}

struct Parts {
    inbox: UnboundedSender<Vec<In>>,
    queue: Arc<Queue>,
    client: Arc<OnceLock<Client>>,
}

impl Core {
    /// Starts a core, whose first call must be [`Open`](crate::messages::Call::Open).
    pub fn start() -> Result<Self, Failure> {
        let start = || {
            let (queue, client) = (Arc::new(Queue::new()?), Arc::<OnceLock<Client>>::default());
            let (inbox, sent) = unbounded_channel();
            let watch = {
                let (queue, inbox) = (queue.clone(), inbox.downgrade());
                move || {
                    let (queue, inbox) = (queue.clone(), inbox.clone());
                    panics::watch_thread(move |failure| {
                        queue.end(failure);
                        inbox.upgrade().inspect(|inbox| _ = inbox.send(vec![In::Stop]));
                    });
                }
            };
            let mut builder = Builder::new_current_thread();
            builder.enable_all().thread_name("epochal").on_thread_start(watch.clone());
            // Tokio panics if it has no thread for blocking work and can start none, so one is started now, and none ends.
            let runtime = builder.thread_keep_alive(Duration::from_secs(u32::MAX.into())).build()?;
            runtime.spawn_blocking(|| ());
            let parts = Parts { inbox, queue: queue.clone(), client: client.clone() };
            std::thread::Builder::new().name("epochal-core".into()).spawn(move || {
                watch();
                serve(runtime, sent, client, queue);
            })?;
            Ok(Self { process: std::process::id(), parts: Some(parts) })
        };
        panics::caught(|| {
            start().map_err(|error| Kind::of_disk(&error).because(format!("cannot start a client: {error}")))
        })
    }

    fn parts(&self) -> Result<&Parts, Failure> {
        match &self.parts {
            Some(parts) if self.process == std::process::id() => Ok(parts),
            _ => Err(Kind::Malformed.because("a client cannot cross a fork; connect one in each worker")),
        }
    }

    /// Takes the encoding of a `Vec<In>`, and never waits. After [`Out::Ended`] it drops what it is sent.
    pub fn send(&self, messages: &[u8]) -> Result<(), Failure> {
        let parts = self.parts()?;
        panics::caught(|| {
            _ = parts.inbox.send(decode(messages)?);
            Ok(())
        })
    }

    /// All that the core has to say, which is nothing if it has said nothing within `wait`, or has ended.
    pub fn take(&self, wait: Duration) -> Result<Vec<Out>, Failure> {
        Ok(self.parts()?.queue.take(wait))
    }

    /// A descriptor that is readable while there is something to take, for an event loop. It lasts as long as the core.
    pub fn bell(&self) -> Result<RawFd, Failure> {
        Ok(self.parts()?.queue.ear())
    }

    /// The client, once it is open, for what needs no network.
    pub fn client(&self) -> Result<Object, Failure> {
        let client = self.parts()?.client.get().cloned();
        client.map(Object::of_client).ok_or_else(|| Kind::Malformed.because("the client has not been opened"))
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        if self.process != std::process::id() {
            std::mem::forget(self.parts.take());
        }
    }
}

fn serve(
    runtime: Runtime,
    sent: UnboundedReceiver<Vec<In>>,
    client: Arc<OnceLock<Client>>,
    queue: Arc<Queue>,
) {
    let calls = Calls::new(client, queue.clone());
    let questions = calls.questions.clone();
    // Tokio's budget for each task would cut a burst of calls into several messages.
    _ = panics::caught(|| {
        runtime.block_on(tokio::task::unconstrained(dispatch::run(sent, &calls, &queue)));
        Ok(())
    });
    questions.close();
    runtime.shutdown_timeout(LAST_WRITES);
    queue.end(Kind::Unknown.because("the client was closed; it is safe to resend the same"));
}
