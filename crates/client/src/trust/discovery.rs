//! The order in which a validator's checkpoints are searched for a digest.

const USUAL_PAGE: u64 = 8;
/// The page of this epoch is empty, and tells only which epoch the validator is in.
pub const NEVER: u64 = i64::MAX as u64;

/// Searches the first page, and then the rest from the newest back, since a digest soon expires.
///
/// `fetch` gives the page from an epoch on, and the epoch that the validator says it is in. A checkpoint that `is_missing`
/// may have been waived, so it is passed over, and its error is given only if the search finds nothing.
pub async fn search<T, E, F: Future<Output = Result<(Vec<T>, u64), E>>>(
    fetch: impl Fn(u64) -> F,
    is_missing: impl Fn(&E) -> bool,
    is_sought: impl Fn(&T) -> bool,
) -> Result<Option<T>, E> {
    let mut missing = None;
    let mut fetch = async |from: u64| {
        for epoch in from..from.saturating_add(USUAL_PAGE) {
            match fetch(epoch).await {
                Err(error) if is_missing(&error) => missing = Some(error),
                answer => return answer,
            }
        }
        fetch(NEVER).await
    };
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
    missing.filter(|_| found.is_none()).map_or(Ok(found), Err)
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
        (search(fetch, |()| false, |epoch| *epoch == sought).await.unwrap().is_some(), calls.get())
    };
    for sought in 0..50 {
        assert!(find(50, 51, sought).await.0 && find(50, 0, sought).await.0);
    }
    assert_eq!(find(5000, 5000, 4990).await, (true, 8));
    assert_eq!(find(5000, 1 << 60, 4990).await, (false, 2));
}

#[tokio::test]
async fn the_checkpoints_after_those_that_are_missing_are_found() {
    for missing in [0..1, 0..3, 0..30, 0..49, 2..3, 42..43, 45..49] {
        let fetch = |from: u64| {
            let page = (from..50).take(8).take_while(|epoch| !missing.contains(epoch));
            std::future::ready(if missing.contains(&from) { Err(()) } else { Ok((Vec::from_iter(page), 50)) })
        };
        for sought in missing.end..50 {
            assert_eq!(search(fetch, |()| true, |epoch| *epoch == sought).await, Ok(Some(sought)));
        }
        assert_eq!(search(fetch, |()| true, |_| false).await, Err(()));
    }
}
