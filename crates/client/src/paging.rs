//! Reads of a page, which a liar may make as short as it likes.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;

use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::pool::Pool;
use crate::transport::unary;
use crate::{Error, limits};

/// Whether a page that has more after it is shorter than an honest node with enough time would make it.
pub fn is_scant(items: usize, due: usize, bytes: usize) -> bool {
    items < due && bytes < limits::SCANT_PAGE_BYTES
}

/// As [`unary::call`], where `attempt` also says whether its page [is scant](is_scant). Such a page is returned only if
/// no better one comes in time. It would otherwise win every race against an honest endpoint's.
pub async fn call<T, F>(
    pool: &Pool,
    deadline: Duration,
    attempt: impl Fn(Arc<Connection>) -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<(T, bool), AttemptError>>,
{
    let (scant, has_choice) = (Mutex::new(None), pool.endpoints().len() > 1);
    let ample = unary::call(pool, deadline, |connection| {
        attempt(connection).map(|answer| match answer? {
            (page, true) if has_choice => {
                *scant.lock() = Some(page);
                Err(AttemptError::not_yet())
            }
            (page, _) => Ok(page),
        })
    });
    match ample.await {
        Err(error @ (Error::Unknown { .. } | Error::Declined { .. })) => scant.into_inner().ok_or(error),
        ample => Ok(ample?.0),
    }
}
