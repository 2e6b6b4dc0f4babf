//! The order in which a payroll's parts are signed and sent.

use anyhow::Result;
use epochal_client::{Error, Outbox, OutboxError, Pick};
use epochal_protocol::limits::MAX_TRANSFERS;
use epochal_protocol::{Operation, Time};
use futures_util::future::{join_all, try_join_all};

use super::results::Results;
use crate::output::Output;
use crate::session::Session;

/// How many parts are signed together, and are then in flight together.
pub const PARTS_AT_ONCE: usize = 32;

/// The deadline of a request that is only to use up its key. The ledger refuses it as late.
const LONG_PAST: Option<Time> = Some(Time(1));

pub struct Sending<'a> {
    pub session: &'a Session,
    pub outbox: &'a Outbox,
    pub parts: &'a [(String, Operation)],
    /// Its [seal](super::seal), if it has several parts.
    pub seal: Option<&'a (String, Operation)>,
    pub at_once: usize,
    /// Whether some part is already known to have been called off.
    pub is_called_off: bool,
    /// This run's own deadline.
    pub deadline: Option<Time>,
}

#[derive(PartialEq)]
pub enum Sent {
    /// Each part has its result.
    All,
    /// The seal is that of other rows.
    Superseded,
}

impl<'a> Sending<'a> {
    /// Gets each part its receipt, and stops at the first that has none. A part that an earlier run sent is sent again.
    ///
    /// A part is signed with the earliest deadline of this run and of the parts before it. A user can void only what has been
    /// signed, so after a call-off that is long past.
    pub async fn send(&self, results: &mut Results<'_>, output: Output) -> Result<Sent> {
        let Self { session: Session { client, timeout, .. }, outbox, parts, at_once, seal, .. } = *self;
        let mut until = if self.is_called_off { LONG_PAST } else { self.deadline };
        // The first part goes alone, so that its key tells any host whether the payroll was begun.
        self.sign(&[0], until).await?;
        self.settle(&[0], &mut until, results).await?;
        if let Some((key, operation)) = seal {
            match outbox.submit(client, key, operation, LONG_PAST, *timeout).await {
                Err(OutboxError::KeyReused(_)) => return Ok(Sent::Superseded),
                Err(OutboxError::Call(Error::CalledOff(_))) => until = LONG_PAST,
                sealed => drop(sealed?),
            }
        }
        for first in (1..parts.len()).step_by(at_once) {
            let (done, mut signed, mut unsigned) = (parts.len().min(first + at_once), Vec::new(), Vec::new());
            for (nth, (key, operation)) in (first..).zip(&parts[first..done]) {
                if outbox.stored(key, operation)?.is_some() { &mut signed } else { &mut unsigned }.push(nth);
            }
            if !signed.is_empty() {
                self.settle(&signed, &mut until, results).await?;
            }
            if !unsigned.is_empty() {
                self.sign(&unsigned, until).await?;
                self.settle(&unsigned, &mut until, results).await?;
            }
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

    /// Signs and stores those of these parts that the outbox lacks, and sends none.
    async fn sign(&self, group: &[usize], until: Option<Time>) -> Result<()> {
        let Self { session: Session { client, timeout, .. }, outbox, parts, .. } = *self;
        let parts = group.iter().map(|&nth| &parts[nth]);
        let find =
            |(key, operation): &'a (String, Operation)| outbox.find(client, key, operation, None, *timeout);
        try_join_all(parts.clone().map(find)).await?;
        let used = outbox.catch_up(client, *timeout).await?;
        for (key, operation) in parts {
            outbox.request_given(key, operation, until, None, used, Pick::FirstFree)?;
        }
        Ok(())
    }

    /// Has these signed parts in flight together.
    async fn settle(
        &self,
        group: &[usize],
        until: &mut Option<Time>,
        results: &mut Results<'_>,
    ) -> Result<()> {
        let Self { session: Session { client, timeout, .. }, outbox, parts, .. } = *self;
        let parts = group.iter().map(|&nth| &parts[nth]);
        try_join_all(parts.clone().map(|(key, operation)| self.stop_if_abandoned(key, operation))).await?;
        let submits = parts.map(|(key, operation)| outbox.submit(client, key, operation, *until, *timeout));
        let mut failure = None;
        for (&nth, answer) in group.iter().zip(join_all(submits).await) {
            match answer {
                Ok(saved) if saved.request().deadline() != LONG_PAST => {
                    *until = saved.request().deadline().into_iter().chain(*until).min();
                    results.settle(nth, &saved);
                }
                Ok(_) | Err(OutboxError::Call(Error::CalledOff(_))) => {
                    *until = LONG_PAST;
                    results.call_off(nth);
                }
                Err(error) => failure = Some(error),
            }
        }
        Ok(failure.map_or(Ok(()), Err)?)
    }

    /// A part that was signed keeps its deadline, even if it must be signed again. So once this run's has passed, the part's key is
    /// called off, unless it has been used.
    async fn stop_if_abandoned(&self, key: &str, operation: &Operation) -> Result<()> {
        let Self { session: Session { client, timeout, .. }, outbox, deadline, .. } = *self;
        if deadline.is_some_and(|deadline| deadline <= epochal_client::now())
            && outbox
                .stored(key, operation)?
                .is_some_and(|it| it.deadline().is_none() || it.deadline() > deadline)
        {
            outbox.call_off(client, key, *timeout).await?;
        }
        Ok(())
    }
}
