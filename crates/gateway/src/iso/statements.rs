//! camt.053 and camt.054, from a proved statement and the messages that its payments carried.

use std::pin::pin;

use epochal_iso20022::{Booking, Report, Stamp, Transaction, held_change};
use epochal_protocol::{AccountId, Line, Mark, MovementKind, NotCovered, PaymentId, Position, Time};
use futures_util::StreamExt;

use crate::error::Error;
use crate::iso::desk::{Desk, Stop};
use crate::iso::history::Side;

/// About 250 MB of XML.
const MAX_ENTRIES: usize = 200_000;

pub struct Period {
    pub mark: Mark,
    pub since: Option<Time>,
    pub until: Option<Time>,
}

/// The camt.053 or else the camt.054, and the mark at which it ends.
pub async fn write(
    desk: &Desk,
    account: AccountId,
    period: Period,
    has_balances: bool,
) -> Result<(String, Mark), Error> {
    let Desk { gateway, caller, .. } = desk;
    gateway.catch_up().await?;
    let balance = gateway.balance(caller, account).await?;
    let mut statement = gateway.statement(caller, account, period.mark, None, None).await?;
    if balance.position < period.mark.position {
        return Err(Error::Unavailable("the ledger had not reached the mark".into()));
    }
    // The statement was read later than the balance, so it has every step of a hold that lies between its start and that.
    let steps = Vec::from_iter(
        statement.lines.iter().map(|line| (line.position, held_change(&line.movement, account))),
    );
    let held_through =
        |end: Position| steps.iter().filter(|(at, _)| *at <= end).map(|(_, change)| change).sum::<i128>();

    let uncovered = |why: NotCovered| Error::Invalid(why.to_string());
    if let Some(until) = period.until {
        statement = statement.before(until).map_err(uncovered)?;
    }
    if let Some(since) = period.since {
        statement = statement.since(since).map_err(uncovered)?;
    }
    let held = i128::from(balance.account.held) - held_through(balance.position)
        + held_through(statement.start.position);
    let held = held.try_into().map_err(|_| Error::Invalid("the mark is not this account's".into()))?;

    let (unit, days) = (desk.unit(balance.account.currency).await?, gateway.ledger().calendar.days().await?);
    let mut report = Report::new(account, unit, days, statement.opening, held);
    if statement.lines.iter().filter(|line| report.booked_change(&line.movement) != 0).count() > MAX_ENTRIES {
        return Err(Error::Invalid(format!(
            "the period has over {MAX_ENTRIES} entries; ask for it in parts, with `until`"
        )));
    }
    // The messages come from the stream, which must have every line of the statement.
    gateway.catch_up().await?;
    let first = statement.lines.first().map_or(statement.time, |line| line.time);
    let times = [period.since.unwrap_or(first), statement.time];
    let mut bookings = pin!(desk.each(statement.lines, move |desk, line| booking(desk, account, line)));
    while let Some(booking) = bookings.next().await {
        report.add(&booking?);
    }

    let identity = format!("{has_balances} {account} {} {times:?}", statement.start);
    let stamp =
        Stamp { id: blake3::hash(identity.as_bytes()).to_hex()[..32].into(), time: epochal_client::now() };
    let xml = if has_balances {
        report.statement(&stamp, times, period.until.is_some())
    } else {
        report.notification(&stamp)
    };
    let unfit = || {
        Error::Invalid(
            "ISO 20022 allows currencies of three letters, and amounts of 18 digits and 5 decimals".into(),
        )
    };
    Ok((xml.ok_or_else(unfit)?, statement.mark))
}

async fn booking(
    desk: Desk,
    account: AccountId,
    Line { position, time, movement, .. }: Line,
) -> Result<Booking, Error> {
    let id = PaymentId { position, index: movement.index };
    let side = |payer| if payer == Some(account) { Side::Payer } else { Side::Payee };
    let found = match (movement.kind, movement.reference, movement.original) {
        (MovementKind::Accept, ..) => desk.payment_of(&movement, side(movement.from)).await?,
        (_, hint, Some(original)) => Box::pin(desk.settled_as(original, hint, side(movement.to))).await?,
        _ => None,
    };
    let mut payment: Option<Transaction> = None;
    if let Some(found) = found
        && let Some(Ok(mut message)) = desk.left_in(&found.placed)?
        && Stop::verdict(desk.check_payment(&mut message, &found).await)?.is_ok()
    {
        payment = Some(message);
    }
    Ok(Booking {
        id,
        time,
        movement,
        banks: [desk.bank(movement.from, position).await?, desk.bank(movement.to, position).await?],
        payment,
    })
}
