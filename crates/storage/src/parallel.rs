//! Runs work side by side: that of recovery, the archive's segments, and the two syncs of a vote.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::mpsc;

use epochal_ledger::share_hashing_within_pool;
use parking_lot::Mutex;

/// Visits each item once, and stops at the first error. With one thread it starts none, and keeps the order.
pub fn for_each<T, E: Send>(
    threads: usize,
    items: impl Iterator<Item = T> + Send,
    visit: impl Fn(T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let items = Mutex::new(Some(items));
    let next = || items.lock().as_mut()?.next();
    let work = || std::iter::from_fn(next).try_for_each(&visit).inspect_err(|_| *items.lock() = None);
    std::thread::scope(|scope| {
        // If the system gives no thread, there are only fewer to share the work.
        let others: Vec<_> =
            (1..threads).flat_map(|_| std::thread::Builder::new().spawn_scoped(scope, work)).collect();
        let join = |other: std::thread::ScopedJoinHandle<_>| other.join().expect("a thread panicked");
        others.into_iter().map(join).fold(work(), Result::and)
    })
}

/// The result for each item, in order. Each item but the first gets a thread.
pub fn each<T: Sync, R: Send>(items: &[T], work: impl Fn(usize, &T) -> R + Sync) -> Vec<R> {
    let results = Mutex::new(BTreeMap::new());
    let Ok(()) = for_each(items.len(), items.iter().enumerate(), |(nth, item)| {
        let result = work(nth, item);
        results.lock().insert(nth, result);
        Ok::<_, Infallible>(())
    });
    results.into_inner().into_values().collect()
}

/// Runs two jobs, side by side unless there is only one thread.
pub fn join<A: Send, B>(threads: usize, first: impl Fn() -> A + Sync, second: impl FnOnce() -> B) -> (A, B) {
    std::thread::scope(|scope| {
        let other =
            if threads > 1 { std::thread::Builder::new().spawn_scoped(scope, &first).ok() } else { None };
        let second = second();
        (other.map_or_else(&first, |other| other.join().expect("a thread panicked")), second)
    })
}

/// Runs a job in which a ledger may share its hashing among the threads.
pub fn with_hashing_threads<R: Send>(threads: usize, job: impl FnOnce() -> R + Send) -> R {
    let pool =
        rayon::ThreadPoolBuilder::new().num_threads(threads).start_handler(|_| share_hashing_within_pool());
    if threads > 1
        && let Ok(pool) = pool.build()
    {
        pool.install(job)
    } else {
        job()
    }
}

/// Passes each item that `produce` sends to `consume`, in order. Unless there is only one thread, the next item is made
/// while the last is consumed.
pub fn pipe<T: Send, R>(
    threads: usize,
    produce: impl FnOnce(&dyn Fn(T)) -> R,
    consume: impl Fn(T) + Sync,
) -> R {
    let (sender, items) = mpsc::sync_channel(0);
    std::thread::scope(|scope| {
        let consumer = || items.into_iter().for_each(&consume);
        if threads > 1 && std::thread::Builder::new().spawn_scoped(scope, consumer).is_ok() {
            // Sending fails only if the consumer has panicked, which the scope reports.
            produce(&move |item| _ = sender.send(item))
        } else {
            produce(&consume)
        }
    })
}
