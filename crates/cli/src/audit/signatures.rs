//! Checks the requests' signatures on every core, ahead of the one thread that executes them.

use std::sync::mpsc::{self, Receiver, SyncSender};

use anyhow::{Result, anyhow};
use epochal_node::rng;
use epochal_protocol::{NetworkId, Request};

use super::transcript::Item;

/// A larger batch is hardly cheaper for each signature.
const BATCH_BYTES: usize = 512 << 10;

/// Items in their order, each with whether it is an entry whose request has a false signature or proof.
type Judged = Vec<(Item, bool)>;

/// Gives `replay` each item that `read` finds, in order, and says whether it is forged. The reader may be far ahead, so if
/// both fail, the replay's error is the earlier one.
pub fn check_ahead(
    network: NetworkId,
    read: impl FnOnce(&mut dyn FnMut(Item) -> Result<()>) -> Result<()>,
    mut replay: impl FnMut(Item, bool) -> Result<()> + Send,
) -> Result<()> {
    let (queue, batches) = mpsc::sync_channel::<Receiver<Judged>>(2 * rayon::current_num_threads());
    std::thread::scope(|scope| {
        let replaying = scope.spawn(move || {
            let batches = batches.into_iter().map(|batch| batch.recv().expect("each batch is judged"));
            batches.flatten().try_for_each(|(item, is_forged)| replay(item, is_forged))
        });
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let was_read = read(&mut |item| {
            bytes += borsh::object_length(&item)?;
            batch.push(item);
            if bytes >= BATCH_BYTES {
                bytes = 0;
                begin_judging(std::mem::take(&mut batch), network, &queue)?;
            }
            Ok(())
        });
        let was_queued = begin_judging(batch, network, &queue);
        drop(queue);
        replaying.join().expect("the replay panicked").and(was_read).and(was_queued)
    })
}

fn begin_judging(items: Vec<Item>, network: NetworkId, queue: &SyncSender<Receiver<Judged>>) -> Result<()> {
    let (done, judged) = mpsc::channel();
    queue.send(judged).map_err(|_| anyhow!("the replay has ended"))?;
    rayon::spawn_fifo(move || _ = done.send(judge(items, network)));
    Ok(())
}

/// It uses the portable verifier, so that an audit does not rest on the faster one that validators use.
fn judge(items: Vec<Item>, network: NetworkId) -> Judged {
    let requests = items.iter().filter_map(request_of).cloned().collect();
    let mut verdicts = Request::verify_each(requests, network, &mut rng()).into_iter();
    let judged = |item| {
        let is_forged = request_of(&item).is_some() && !matches!(verdicts.next(), Some(Ok(_)));
        (item, is_forged)
    };
    items.into_iter().map(judged).collect()
}

fn request_of(item: &Item) -> Option<&Request> {
    let Item::Entry(entry) = item else { return None };
    Some(entry.request()?.0)
}
