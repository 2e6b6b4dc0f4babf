//! Signs a flight's request and sends it, and signs it again whenever its sequence goes to another, until its key is used.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochal_client::Error::{CalledOff, Declined, SequenceTaken, Unknown};
use epochal_client::{Code, VerifiedReceipt};
use epochal_protocol::{KeyTag, Operation, Outcome, Position, Refusal, Request, Time};
use futures_util::FutureExt;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use super::dispatch::{self, Journey};
use super::flight::{End, Flight, Group, is_wanted};
use super::{Outbox, times};
use crate::error::Error;
use crate::key_file::Checked;
use crate::ledger::is_missing;
use crate::presence::Presence;
use crate::signed::{Draft, Signed, refusal_of};
use crate::tag::{FAR, Trailer};

/// The pause after a failure that only time or an operator mends.
const STALL_GAP: Duration = Duration::from_secs(1);

impl Outbox {
    /// Sends them until each has ended, beginning with this request if they have one.
    pub(super) fn launch(self: &Arc<Self>, group: Group, request: Option<Request>) {
        let journey = Journey { group, began: Instant::now(), at_least: Position(0) };
        match request {
            Some(request) => self.dispatch(journey, request),
            None => drop(tokio::spawn(self.clone().sign_and_dispatch(journey))),
        }
    }

    /// The same for one new flight. It is signed on this thread unless that has to wait, which is cheaper than a task.
    pub(super) fn launch_here(self: &Arc<Self>, flight: Arc<Flight>) {
        let journey = Journey { group: vec![flight], began: Instant::now(), at_least: Position(0) };
        let mut signing = Box::pin(self.clone().sign_and_dispatch(journey));
        if signing.as_mut().now_or_never().is_none() {
            tokio::spawn(signing);
        }
    }

    fn dispatch(&self, journey: Journey, request: Request) {
        _ = self.signed.send((journey, request));
    }

    async fn sign_and_dispatch(self: Arc<Self>, mut journey: Journey) {
        while !journey.group.is_empty() {
            match self.sign(&mut journey.group, journey.at_least).await {
                Ok(Some(request)) => return self.dispatch(journey, request),
                Ok(None) => return,
                Err(error) => {
                    note_failure(&journey.group, &error);
                    Box::pin(self.stall(&mut journey.group, error.into_reason(), None)).await;
                }
            }
        }
    }

    /// Ends the flights that a request has decided, and sends the others again.
    pub(super) fn on_outcome(
        self: &Arc<Self>,
        mut journey: Journey,
        request: Request,
        outcome: dispatch::Outcome,
    ) {
        let outcome = outcome.map(|receipt| {
            self.metrics.settling.observe(journey.began.elapsed().as_secs_f64());
            journey.at_least = receipt.entry.position;
            self.on_receipt(&mut journey.group, &request, &receipt)
        });
        if journey.group.is_empty() {
            return;
        }
        let outbox = self.clone();
        tokio::spawn(async move {
            match outcome {
                Ok(Ok(())) => {}
                Ok(Err(error)) => {
                    note_failure(&journey.group, &error);
                    outbox.stall(&mut journey.group, error.into_reason(), None).await;
                }
                Err(error) => {
                    note_failure(&journey.group, &error);
                    let again = outbox.on_failure(&mut journey.group, request, error).await;
                    if let Some(request) = again.filter(|_| !journey.group.is_empty()) {
                        return outbox.dispatch(journey, request);
                    }
                }
            }
            outbox.sign_and_dispatch(journey).await;
        });
    }

    /// The next request for those that are still to be sent. It ends the others, or sends them apart.
    async fn sign(self: &Arc<Self>, group: &mut Group, at_least: Position) -> Result<Option<Request>, Error> {
        self.part_with_call_offs(group);
        let (sequence, checked_through) = loop {
            let has_own_endings = self.claims.has_own_endings();
            self.vet(group, has_own_endings).await?;
            let checked_through = self.check_keys(group, at_least).await?;
            if group.is_empty() {
                return Ok(None);
            }
            let sequence = self.claims.take().await?;
            if has_own_endings == self.claims.has_own_endings() {
                break (sequence, checked_through);
            }
        };
        // The sequence and the position are taken first, so a probe that follows a call's end stops all that is signed for that call.
        // The same goes for a probe that follows the loss of a row.
        let sight = self.claims.sight();
        let calls = Presence::confirmed(calls_of(group)).await;
        let unawaited =
            Group::from_iter(group.iter().filter(|it| !it.stage().is_awaited_by(&calls)).cloned());
        if !unawaited.is_empty() {
            Box::pin(self.check_unawaited(group, unawaited, sight.position)).await?;
        }
        let request = match (&group[..], checked_through) {
            ([], _) => return Ok(None),
            ([flight], None) => {
                self.signer.sign(sequence, &flight.draft.operation, Some(flight.trailer())).await?
            }
            ([flight], Some(through)) => {
                let Trailer { deadline, tag } = flight.trailer();
                self.signer
                    .sign_for_book(sequence, &flight.draft.operation, deadline, (through, &[tag]))
                    .await?
            }
            (all, through) => {
                let transfer = |flight: &Arc<Flight>| flight.draft.terms.expect("it is a payment").transfer;
                let operation = Operation::Transfers {
                    all_or_nothing: false,
                    transfers: all.iter().map(transfer).collect(),
                };
                let checked = (through.expect("only a key book has groups"), &tags_of(all)[..]);
                self.signer
                    .sign_for_book(sequence, &operation, shared_deadline(&all[0].draft), checked)
                    .await?
            }
        };
        let (mut new, now) = (0, Instant::now());
        for flight in &*group {
            let mut is_journaled = false;
            flight.advance(|stage| {
                new += u64::from(stage.request.replace(request.clone()).is_none());
                stage.times.on_signed(now);
                stage.on_wanted(sight);
                is_journaled = stage.is_journaled;
            });
            if is_journaled {
                self.update_row(flight);
            }
        }
        self.metrics.signed.inc_by(new);
        Ok(Some(request))
    }

    /// A call-off has a deadline of its own, and so shares no request.
    fn part_with_call_offs(self: &Arc<Self>, group: &mut Group) {
        if group.len() > 1 {
            let called_off = group.extract_if(.., |flight| flight.stage().is_called_off);
            called_off.for_each(|flight| self.launch(vec![flight], None));
        }
    }

    /// Of those in a group that no call waits for, leaves only those that no look-up up to this position can have denied.
    async fn check_unawaited(
        self: &Arc<Self>,
        group: &mut Group,
        mut unawaited: Group,
        seen: Position,
    ) -> Result<(), Error> {
        self.check_rows(unawaited.iter()).await?;
        for flight in unawaited.extract_if(.., |flight| !flight.stage().is_journaled) {
            group.retain(|it| !Arc::ptr_eq(it, &flight));
            self.end(&flight, End::Dropped);
        }
        self.heed_denials(&unawaited, seen).await?;
        self.part_with_call_offs(group);
        Ok(())
    }

    /// If keys go to the book, takes out those that the key file has, and gives the position through which the rest are unused.
    async fn check_keys(
        self: &Arc<Self>,
        group: &mut Group,
        at_least: Position,
    ) -> Result<Option<Position>, Error> {
        let Some(file) = self.claims.key_file() else { return Ok(None) };
        let Checked { through, firsts } = file.check(&tags_of(group), at_least).await?;
        let (mut firsts, mut repeats) = (firsts.into_iter(), BTreeMap::<u64, Group>::new());
        group.retain(|flight| {
            let first = firsts.next().expect("each was looked up");
            first.inspect(|&first| repeats.entry(first).or_default().push(flight.clone())).is_none()
        });
        repeats.into_iter().for_each(|(first, flights)| self.on_repeats(first, flights));
        Ok(Some(through))
    }

    /// Ends those that the receipt decides, and leaves those that must be signed again. It fails if that is of no use for now.
    fn on_receipt(
        self: &Arc<Self>,
        group: &mut Group,
        request: &Request,
        receipt: &VerifiedReceipt,
    ) -> Result<(), Error> {
        match receipt.outcome() {
            Outcome::Refused(Refusal::KeysMoved) => return self.claims.on_moved(),
            Outcome::Refused(why @ Refusal::TooManyKeyBooks) => {
                return Err(Error::Unavailable(why.to_string()));
            }
            Outcome::Repeated { first } => self.on_repeats(first.0, std::mem::take(group)),
            _ => {}
        }
        for (index, flight) in (0..).zip(std::mem::take(group)) {
            match refusal_of(receipt, index) {
                Some(Refusal::Behind) => group.push(flight),
                // It has a permanent tag, and only a request of its own is told which sequence used that.
                Some(Refusal::KeyInUse) if request.transfer_count() > 1 => self.launch(vec![flight], None),
                _ => {
                    if flight.stage().delay.is_some() {
                        self.declined.lock().take();
                    }
                    let signed = Signed::of_item(flight.draft.terms, request.clone(), receipt, index);
                    self.end(&flight, End::Decided(Ok(signed)));
                }
            }
        }
        if group.is_empty() {
            return Ok(());
        }
        self.metrics.behind.inc_by(group.len() as u64);
        // A sibling may have signed the request that this gateway took from the journal.
        self.claims.on_moved()
    }

    /// Ends flights whose keys this sequence has used.
    fn on_repeats(self: &Arc<Self>, first: u64, flights: Group) {
        let outbox = self.clone();
        tokio::spawn(async move {
            let read = OnceCell::new();
            for flight in flights {
                let outcome = outbox.first_in(&flight.key, (flight.key.tag.whole, first), &read).await;
                outbox.end(&flight, End::Decided(outcome));
            }
        });
    }

    pub(super) fn end(&self, flight: &Flight, end: End) {
        times::log(flight, &end);
        let is_dropped = matches!(end, End::Dropped);
        if self.flights.end(flight, end) && !is_dropped {
            self.journal.delete(flight);
        }
    }

    /// The request, if it is to be sent again as it is.
    async fn on_failure(
        &self,
        group: &mut Group,
        request: Request,
        error: epochal_client::Error,
    ) -> Option<Request> {
        let code = match error {
            Declined { code, .. } => Some(code),
            Unknown { code, .. } => code,
            _ => None,
        };
        match &error {
            CalledOff(_) => call_off_if_told(group),
            SequenceTaken(taker) => self.claims.on_taken(taker).await,
            // A void may have had the sequence, if a caller was told of it. If the request itself ran, the next is a repeat.
            _ if is_missing(&error) && self.claims.is_spent(&request).await => {
                match self.may_have_lost_a_void(&request, group).await {
                    Ok(false) => {}
                    Ok(true) => call_off_if_told(group),
                    Err(why) => {
                        self.stall(group, why.into_reason(), Some(&request)).await;
                        return Some(request);
                    }
                }
            }
            // The validators may be wrong, so the old request may yet run.
            _ if code == Some(Code::WrongKey) && request.key() != self.signer.key.public() => {
                self.claims.abandon(&request);
            }
            _ => {
                // They turn down a sound request as malformed once the bank's quota of tags is used up.
                if code == Some(Code::Malformed) {
                    *self.declined.lock() = Some((Instant::now(), error.to_string()));
                }
                let is_only_slow = matches!(error, Unknown { .. })
                    && !matches!(code, Some(Code::WrongKey | Code::Malformed));
                let why = Error::from(error).into_reason();
                if is_only_slow {
                    group.iter().for_each(|flight| flight.stage().delay = Some(why.clone()));
                    // The client may have failed at once.
                    sleep(STALL_GAP / 10).await;
                    self.drop_unwanted(group, Some(&request));
                } else {
                    self.stall(group, why, Some(&request)).await;
                }
                return Some(request);
            }
        }
        None
    }

    /// Lets the calls answer, and pauses. A gateway that cannot send learns only from the journal that a sibling has.
    pub(super) async fn stall(&self, group: &mut Group, why: String, sent: Option<&Request>) {
        group.iter().for_each(|flight| flight.stall(why.clone()));
        sleep(STALL_GAP).await;
        _ = self.check_rows(group.iter()).await;
        self.drop_unwanted(group, sent);
    }

    /// Forgets the orders that no call waits for and the journal lacks. `sent` is their request, if that may still run.
    fn drop_unwanted(&self, group: &mut Group, sent: Option<&Request>) {
        if group.iter().all(|flight| is_wanted(flight)) {
            return;
        }
        sent.into_iter().for_each(|request| self.claims.abandon(request));
        // A request that may still run stays whole, so that its receipt finds its flights.
        if sent.is_none() || !group.iter().any(|flight| is_wanted(flight)) {
            for flight in group.extract_if(.., |flight| sent.is_some() || !is_wanted(flight)) {
                self.end(&flight, End::Dropped);
            }
        }
    }
}

/// The deadline of a request that a draft shares. Each key has its own way to say that there is none.
pub fn shared_deadline(draft: &Draft) -> Time {
    draft.trailer.expect("an order has a tag").deadline.min(Time(FAR))
}

fn note_failure(group: &Group, error: &impl ToString) {
    let why = error.to_string();
    group.iter().for_each(|flight| flight.stage().times.on_failure(&why));
}

/// A void of a sequence that no caller was told is another program's, and was not meant for these orders.
fn call_off_if_told(group: &Group) {
    for mut stage in group.iter().map(|flight| flight.stage()) {
        stage.is_called_off |= stage.is_journaled || stage.told_at.is_some();
    }
}

fn calls_of(group: &Group) -> Vec<Presence> {
    let mut calls = Vec::new();
    group.iter().for_each(|flight| calls.extend_from_slice(&flight.stage().orderers));
    calls
}

fn tags_of(flights: &[Arc<Flight>]) -> Vec<KeyTag> {
    flights.iter().map(|flight| flight.key.tag.whole).collect()
}
