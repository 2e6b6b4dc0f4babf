//! The order in which a validator's checkpoints are searched for a digest.

const USUAL_PAGE: u64 = 8;

/// Searches the first page, and then the rest from the newest back, since a digest soon expires.
///
/// `fetch` gives the page from an epoch on, and the epoch that the validator says it is in.
pub async fn search<T, E, F: Future<Output = Result<(Vec<T>, u64), E>>>(
    fetch: impl Fn(u64) -> F,
    is_sought: impl Fn(&T) -> bool,
) -> Result<Option<T>, E> {
    let (first, epoch) = fetch(0).await?;
    let lowest = first.len() as u64;
    let step = if lowest == 0 { USUAL_PAGE } else { lowest };
    let (mut start, mut end) = (epoch.saturating_sub(step).max(lowest), u64::MAX);
    let (mut found, mut at) = (first.into_iter().find(&is_sought), start);
    while found.is_none() && start < end {
        let (page, _) = fetch(at).await?;
        if page.is_empty() && at == start {
            break;
        }
        at = if page.is_empty() { end } else { at.saturating_add(page.len() as u64) };
        found = page.into_iter().find(&is_sought);
        if at >= end {
            (start, end) = (start.saturating_sub(step).max(lowest), start);
            at = start;
        }
    }
    Ok(found)
}

#[tokio::test]
async fn every_checkpoint_is_found_and_the_newest_early() {
    let find = async |epochs: u64, claimed: u64, sought: u64| {
        let calls = std::cell::Cell::new(0);
        let fetch = |from: u64| {
            calls.set(calls.get() + 1);
            let page = from..epochs.min(from + if from == 0 { 8 } else { 3 });
            std::future::ready(Ok::<_, ()>((Vec::from_iter(page), claimed)))
        };
        (search(fetch, |epoch| *epoch == sought).await.unwrap().is_some(), calls.get())
    };
    for sought in 0..50 {
        assert!(find(50, 51, sought).await.0 && find(50, 0, sought).await.0);
    }
    assert_eq!(find(5000, 5000, 4990).await, (true, 8));
    assert_eq!(find(5000, 1 << 60, 4990).await, (false, 2));
}
