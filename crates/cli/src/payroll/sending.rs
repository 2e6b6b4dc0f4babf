//! The order in which a payroll's parts are signed and sent.

use anyhow::Result;
use epochal_client::{Error, Outbox, OutboxError, Pick};
use epochal_protocol::limits::MAX_TRANSFERS;
use epochal_protocol::{Operation, Time};
use futures_util::future::join_all;

use super::results::Results;
use crate::output::Output;
use crate::session::Session;

/// How many parts are signed together, and are then in flight together.
pub const PARTS_AT_ONCE: usize = 32;

pub struct Sending<'a> {
    pub session: &'a Session,
    pub outbox: &'a Outbox,
    pub parts: &'a [(String, Operation)],
    /// Its [seal](super::seal), if it has several parts.
    pub seal: Option<&'a (String, Operation)>,
    pub at_once: usize,
}

#[derive(PartialEq)]
pub enum Sent {
    /// Each part has its result.
    All,
    /// The seal is that of other rows.
    Superseded,
}

impl Sending<'_> {
    /// Gets each part its receipt, and stops at the first that has none. A part that an earlier run sent is sent again.
    ///
    /// A user can void only what has been signed, so a call-off takes with it all that has not. For the same reason, the first
    /// part's deadline is that of the rest.
    pub async fn send(
        &self,
        mut until: Option<Time>,
        results: &mut Results<'_>,
        output: Output,
    ) -> Result<Sent> {
        let Self { session: Session { client, timeout, .. }, outbox, parts, at_once, mut seal } = *self;
        let mut is_called_off = false;
        // The first part goes alone, so that its key tells any host whether the payroll was begun.
        let rest = (1..).step_by(at_once).zip(parts[1..].chunks(at_once));
        for (first, group) in std::iter::once((0, &parts[..1])).chain(rest) {
            if first > 0
                && !is_called_off
                && !self.are_signed(group)?
                && let Some((key, operation)) = seal.take()
            {
                match outbox.submit(client, key, operation, super::seal::DEADLINE, *timeout).await {
                    Err(OutboxError::KeyReused(_)) => return Ok(Sent::Superseded),
                    Err(OutboxError::Call(Error::CalledOff(_))) => is_called_off = true,
                    sealed => drop(sealed?),
                }
            }
            let (used, mut signed) = (outbox.catch_up(client, *timeout).await?, Vec::new());
            for (nth, (key, operation)) in (first..).zip(group) {
                outbox.recall(client, key, operation, *timeout).await?;
                if is_called_off && outbox.stored(key, operation)?.is_none() {
                    results.call_off(nth);
                    continue;
                }
                outbox.request_given(key, operation, until, None, used, Pick::FirstFree)?;
                signed
                    .push(async move { (nth, outbox.submit(client, key, operation, until, *timeout).await) });
            }
            let mut failure = None;
            for (nth, answer) in join_all(signed).await {
                match answer {
                    Ok(saved) => {
                        until = saved.request().deadline().filter(|_| nth == 0).or(until);
                        results.settle(nth, &saved);
                    }
                    Err(OutboxError::Call(Error::CalledOff(_))) => {
                        is_called_off = true;
                        results.call_off(nth);
                    }
                    Err(error) => failure = Some(error),
                }
            }
            failure.map_or(Ok(()), Err)?;
            let done = first + group.len();
            if done / PARTS_AT_ONCE > first / PARTS_AT_ONCE && done < parts.len() {
                output.remark(format_args!(
                    "{} of {} rows are settled",
                    done * MAX_TRANSFERS,
                    results.rows()
                ));
            }
        }
        Ok(Sent::All)
    }

    fn are_signed(&self, parts: &[(String, Operation)]) -> Result<bool> {
        parts
            .iter()
            .try_fold(true, |all, (key, operation)| Ok(all && self.outbox.stored(key, operation)?.is_some()))
    }
}
