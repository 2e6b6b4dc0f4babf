//! camt.053 and camt.054, from a proved statement and the messages that its payments carried.

use std::sync::Arc;

use epochal_iso20022::{Booking, Report, Stamp, Transaction};
use epochal_protocol::{AccountId, Line, Mark, MovementKind, PaymentId};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};

use crate::error::Error;
use crate::gateway::lines_of;
use crate::iso::desk::{Desk, Stop};
use crate::iso::history::Side;
use crate::json::accounts::{Period, Proved};

/// The camt.053 or else the camt.054 in parts, and the mark at which it ends.
pub async fn write(
    desk: Desk,
    account: AccountId,
    asked: &Period,
    has_balances: bool,
) -> Result<(impl Stream<Item = Result<Vec<u8>, Error>> + use<>, Mark), Error> {
    let Desk { gateway, caller, .. } = &desk;
    gateway.catch_up().await?;
    let Proved { period, since, page } = asked.prove(gateway, caller, account).await?;
    let (_, currency) = gateway.ledger().own_account(caller, account).await?;
    let (unit, days) =
        (desk.unit(currency).await?, gateway.ledger().calendar.through(period.time).await?.days.clone());
    let (mut report, mut first) =
        (Report::new(account, unit, days, period.opening, period.opening_held).on(page), None);
    let counting = lines_of(period.clone()).try_for_each(|lines| {
        first = first.or(lines.first().map(|line| line.time));
        lines.iter().for_each(|line| report.count(&line.movement));
        std::future::ready(Ok(()))
    });
    counting.await?;
    // The messages come from the stream, which must have every line of the statement.
    gateway.catch_up().await?;

    let times = [since.or(first).unwrap_or(period.time), period.time];
    let identity = match page {
        Some(page) => format!("{has_balances} {account} {} {}", page.date, page.number),
        None => format!("{has_balances} {account} {} {times:?}", period.start),
    };
    let stamp =
        Stamp { id: blake3::hash(identity.as_bytes()).to_hex()[..32].into(), time: epochal_client::now() };
    let frame = if has_balances {
        report.statement(&stamp, times, period.is_over)
    } else {
        report.notification(&stamp)
    };
    let unfit = "ISO 20022 allows currencies of three letters, and amounts of 18 digits and 5 decimals";
    let [before, after] =
        frame.ok_or(Error::Invalid(unfit.into()))?.map(|text| stream::iter([Ok(text.into())]));

    let (report, mark) = (Arc::new(report), period.mark);
    let entries = lines_of(period).map_ok(move |mut lines| {
        lines.retain(|line| report.booked_change(&line.movement) != 0);
        let lines = lines.into_iter().map(|line| (report.clone(), line)).collect();
        let entries = desk.each(lines, move |desk, (report, line): (Arc<Report>, Line)| async move {
            let mut text = String::new();
            report.write_entry(&booking(desk, account, line).await?, &mut text);
            Ok(text.into_bytes())
        });
        entries
            .ready_chunks(64)
            .map(|texts| Ok(texts.into_iter().collect::<Result<Vec<_>, Error>>()?.concat()))
    });
    Ok((before.chain(entries.try_flatten()).chain(after), mark))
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
        (MovementKind::NetCredit | MovementKind::NetDebit, ..) => {
            Box::pin(desk.netted(&movement, position, side(movement.from))).await?
        }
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
