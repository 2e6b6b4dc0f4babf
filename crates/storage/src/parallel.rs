//! Runs work side by side: that of recovery, the archive's segments, and the two syncs of a vote.

use std::collections::{BTreeMap, VecDeque};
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

/// Passes each item to `consume`, in order, with what `prepare` made of it. So many items are prepared at once, each on a thread
/// of its own unless that is only one. It stops at the first error.
pub fn ahead<T: Copy + Send, P: Send, E>(
    at_once: usize,
    mut items: impl Iterator<Item = T>,
    prepare: impl Fn(T) -> P + Sync,
    mut consume: impl FnMut(T, P) -> Result<(), E>,
) -> Result<(), E> {
    std::thread::scope(|scope| {
        let (prepare, mut window) = (&prepare, VecDeque::new());
        let spawn = |item| std::thread::Builder::new().spawn_scoped(scope, move || prepare(item)).ok();
        loop {
            let more = items.by_ref().take(at_once.max(1) - window.len());
            window.extend(more.map(|item| (item, if at_once > 1 { spawn(item) } else { None })));
            let Some((item, thread)) = window.pop_front() else { return Ok(()) };
            consume(item, thread.map_or_else(|| prepare(item), |it| it.join().expect("a thread panicked")))?;
        }
    })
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[test]
    fn items_are_consumed_in_order_and_only_a_few_are_prepared_beyond_an_error() {
        for at_once in [0, 1, 4] {
            let (prepared, mut consumed) = (AtomicUsize::new(0), Vec::new());
            let prepare = |item: usize| (prepared.fetch_add(1, SeqCst), 10 * item).1;
            let outcome = ahead(at_once, 0..100, prepare, |item, made| {
                consumed.push(made);
                if item < 5 { Ok(()) } else { Err(item) }
            });
            assert_eq!((outcome, consumed), (Err(5), vec![0, 10, 20, 30, 40, 50]));
            assert_eq!(prepared.into_inner(), 5 + at_once.max(1));
        }
    }
}
