//! Payments that are given together. With a key book they share requests, and so signatures and entries.

use std::collections::HashMap;
use std::sync::Arc;

use epochal_protocol::limits::MAX_BOOKED_KEYS;
use epochal_protocol::{AccountId, Operation, Time};
use futures_util::future::join_all;
use tokio::time::{Instant, timeout_at};

use super::flight::{End, Flight, Group, Seat};
use super::sending::shared_deadline;
use super::{Outbox, Standing};
use crate::error::Error;
use crate::order::Grouping;
use crate::presence::Presence;
use crate::signed::{Draft, Keyed};

/// What payments must have in common to share a request. It is `None` for any order but a payment with no details.
fn kin_of(draft: &Draft, grouping: Grouping) -> Option<(Option<AccountId>, Time)> {
    let (Operation::Transfers { transfers, .. }, Some(_)) = (&draft.operation, draft.terms) else {
        return None;
    };
    Some(((grouping == Grouping::ByPayee).then_some(transfers[0].to), shared_deadline(draft)))
}

impl Outbox {
    /// Launches flights in as few requests as they can share.
    pub(super) fn launch_all(
        self: &Arc<Self>,
        flights: impl IntoIterator<Item = Arc<Flight>>,
        grouping: Grouping,
    ) {
        let (has_book, mut groups) = (self.claims.key_file().is_some(), HashMap::<_, Group>::new());
        for flight in flights {
            let Some(kin) = kin_of(&flight.draft, grouping).filter(|_| has_book) else {
                self.launch(vec![flight], None);
                continue;
            };
            let group = groups.entry(kin).or_default();
            group.push(flight);
            if group.len() == MAX_BOOKED_KEYS {
                self.launch(std::mem::take(group), None);
            }
        }
        groups.into_values().for_each(|group| self.launch(group, None));
    }

    /// What [`Self::place`] gives for each.
    pub async fn place_all(
        self: &Arc<Self>,
        orders: Vec<(&Keyed, Draft)>,
        grouping: Grouping,
        until: Instant,
    ) -> Vec<Result<Standing, Error>> {
        if self.gate.pass().await.is_err() {
            return join_all(orders.into_iter().map(|(key, draft)| self.place(key, draft, until))).await;
        }
        let orders = Vec::from_iter(orders.into_iter().map(|(key, draft)| (key, Arc::new(draft))));
        // Nothing is awaited between boarding a flight and launching it.
        let caller = Presence::current();
        let seats = Vec::from_iter(orders.iter().map(|(key, draft)| self.flights.board(key, draft, &caller)));
        let new = seats.iter().flatten().filter(|seat| seat.is_first);
        self.launch_all(new.map(|seat| seat.flight.clone()), grouping);

        // One timer serves them all, and only those that it leaves undecided need a future each.
        let in_turn = async {
            for seat in seats.iter().flatten() {
                seat.until_stalled_or(|_| false).await;
            }
        };
        _ = timeout_at(until, in_turn).await;
        let decided = Vec::from_iter(seats.iter().map(decided));
        let finish = async |(seat, (key, draft)): (&Seat, &(&Keyed, Arc<Draft>))| match self
            .await_seat(seat, until)
            .await?
        {
            Some(standing) => Ok(standing),
            None => self.place_shared(key, draft, until).await,
        };
        let undecided = seats.iter().zip(&orders).zip(&decided).filter(|(_, decided)| decided.is_none());
        let rest = Vec::from_iter(
            undecided.map(|((seat, order), _)| finish((seat.as_ref().expect("it is undecided"), order))),
        );
        let mut rest = join_all(rest).await.into_iter();
        decided.into_iter().map(|it| it.unwrap_or_else(|| rest.next().expect("each has a result"))).collect()
    }
}

fn decided(seat: &Result<Seat, Error>) -> Option<Result<Standing, Error>> {
    match seat.as_ref().map(|seat| seat.flight.stage()).as_deref().map(|stage| &stage.end) {
        Ok(Some(End::Decided(outcome))) => Some(outcome.clone().map(Standing::from)),
        Ok(_) => None,
        Err(&error) => Some(Err(error.clone())),
    }
}
