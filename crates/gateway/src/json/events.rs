//! The stream of events, the search by reference, and open holds.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::sse::{self, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use epochal_input::parse_reference;
use epochal_protocol::{AccountId, Date, HoldId};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::caller::Caller;
use crate::error::Error;
use crate::events::{self, Cursor, gaps};
use crate::gateway::Gateway;
use crate::http::{Problem, streamed_list};
use crate::json::input::{self, MAX_PAGE, Options, field, number, optional};
use crate::json::views::{self, Movement};
use crate::scheme::days::{self, Day};

const DEFAULT_PAGE: usize = 100;

/// Something that happened to one of the caller's accounts. Its `id` and its `account` together name it for good.
#[derive(Serialize, ToSchema)]
pub struct Event {
    /// Its place in the stream.
    cursor: String,
    /// The caller's account.
    account: String,
    #[serde(flatten)]
    movement: Movement,
    /// When the hold that it placed expires.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false, format = DateTime)]
    expires: Option<String>,
    /// Whether that hold asks its payee for a payment in return. The gateway cannot accept such a hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    is_exchange: Option<bool>,
    /// The reason code that came with it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    reason: Option<String>,
    /// The sealed details, opened, if they are text.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    details: Option<String>,
    /// The same in Base64, if they are not text.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    details_base64: Option<String>,
    /// Why the sealed details do not open.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    details_error: Option<String>,
}

impl Event {
    pub async fn new(gateway: &Gateway, event: &events::Event) -> Result<Self, Error> {
        let currency = gateway.ledger().currency(event.currency).await?;
        let (details, details_base64, details_error) =
            match gateway.details(event).map(|it| it.map(String::from_utf8)) {
                None => (None, None, None),
                Some(Ok(Ok(text))) => (Some(text), None, None),
                Some(Ok(Err(binary))) => (None, Some(BASE64_STANDARD.encode(binary.as_bytes())), None),
                Some(Err(why)) => (None, None, Some(why.to_string())),
            };
        Ok(Self {
            cursor: event.cursor.shown(gateway.network()),
            account: event.account.printed(),
            movement: Movement::new(
                &event.movement,
                (event.position, event.time),
                event.account,
                &currency,
                gateway.ids(),
            ),
            expires: event.placed.map(|hold| views::time(hold.expires)),
            is_exchange: event.placed.map(|hold| hold.counter.is_some()),
            reason: event.reason.clone(),
            details,
            details_base64,
            details_error,
        })
    }

    async fn all(gateway: &Gateway, events: &[events::Event]) -> Result<Vec<Self>, Error> {
        let mut all = Vec::with_capacity(events.len());
        for event in events {
            all.push(Self::new(gateway, event).await?);
            // Opening a page of details takes long enough to hold payments up.
            tokio::task::consume_budget().await;
        }
        Ok(all)
    }
}

#[derive(Serialize, ToSchema)]
pub struct Events {
    /// The oldest is first.
    events: Vec<Event>,
    /// The `after` of the next page. Store it together with what you did about these events.
    next: String,
    /// The day that `through` names, once it is over and you have had all its events. The page then has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    day_end: Option<Day>,
}

impl Events {
    async fn new(gateway: &Gateway, page: events::Events) -> Result<Json<Self>, Error> {
        Ok(Json(Self {
            events: Event::all(gateway, &page.events).await?,
            next: page.next.shown(gateway.network()),
            day_end: None,
        }))
    }
}

fn cursor(gateway: &Gateway, after: &Option<String>) -> Result<Cursor, Error> {
    Cursor::read(optional("after", after, number)?.unwrap_or(0), gateway.network())
}

pub fn limit(limit: Option<usize>) -> Result<usize, Error> {
    match limit.unwrap_or(DEFAULT_PAGE) {
        limit @ 1..=MAX_PAGE => Ok(limit),
        _ => Err(Error::Invalid(format!("limit: it is from 1 to {MAX_PAGE}"))),
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// The cursor after which to begin. Without one, it begins with the accounts' first event.
    pub after: Option<String>,
    /// The most events to give: 100 by default, and at most 1,000.
    pub limit: Option<usize>,
    /// How many seconds to wait for a first event: 0 by default, and at most 60.
    pub wait: Option<u32>,
    /// A business day, such as `2027-01-31`. No later day's events are given, and the page after the last of this one has `day_end`.
    pub through: Option<String>,
}

impl Page {
    pub fn read(&self, gateway: &Gateway) -> Result<(Cursor, usize, Duration), Error> {
        Ok((cursor(gateway, &self.after)?, limit(self.limit)?, input::wait(self.wait.unwrap_or(0))?))
    }
}

/// Read the caller's events from a cursor
///
/// Each comes once, and those of one account come in the log's order. An empty page shows that you have all that was final when the call began. Without `wait`, so does any page that is not full, unless events after it are lost with waived history. The next call then gets 400, with the cursor from which to go on.
#[utoipa::path(get, path = "/v1/events", tag = "events", params(Page), responses(
    (status = 200, description = "A page of events", body = Events),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn list_events(
    State(gateway): State<Gateway>,
    caller: Caller,
    Options(asked): Options<Page>,
) -> Result<Json<Events>, Error> {
    let (after, limit, wait) = asked.read(&gateway)?;
    match optional("through", &asked.through, input::date)? {
        None => Events::new(&gateway, read_page(&gateway, &caller, after, limit, wait).await?).await,
        Some(date) => Box::pin(read_day(&gateway, &caller, date, (after, limit, wait))).await,
    }
}

/// The next page of the events up to a day's end, or else that end once it has come.
async fn read_day(
    gateway: &Gateway,
    caller: &Caller,
    date: Date,
    (after, limit, wait): (Cursor, usize, Duration),
) -> Result<Json<Events>, Error> {
    // It also says whether it has left out any of a later day.
    let read = async |wait| {
        let mut page = read_page(gateway, caller, after, limit, wait).await?;
        let Some(last) = page.events.last() else { return Ok::<_, Error>((page, false)) };
        let end = gateway.ledger().calendar.through(last.time).await?.days.period_of(date).end;
        let cut = page.events.iter().position(|event| event.time >= end);
        if let Some(cut) = cut {
            page.events.truncate(cut);
            page.next = page.events.last().map_or(after, |event| event.cursor);
        }
        Ok((page, cut.is_some()))
    };
    let first = tokio::select! {
        biased;
        page = read(wait) => Some(page?),
        ended = days::await_end(gateway, date) => ended.map(|()| None)?,
    };
    let (page, has_ended) = match first {
        Some((page, is_cut)) if is_cut || !page.events.is_empty() => (page, is_cut),
        Some(empty) if !gateway.ledger().calendar.day(date).await?.1 => empty,
        // Only a page that is read after the day's end shows that nothing of the day is left.
        _ => (read(Duration::ZERO).await?.0, true),
    };
    let is_last = has_ended && page.events.is_empty();
    let mut page = Events::new(gateway, page).await?;
    if is_last {
        let day = Day::read(gateway, caller, date, Duration::ZERO, AccountId(0)).await?;
        page.day_end = Some(day).filter(|day| day.is_over);
    }
    Ok(page)
}

async fn read_page(
    gateway: &Gateway,
    caller: &Caller,
    after: Cursor,
    limit: usize,
    wait: Duration,
) -> Result<events::Events, Error> {
    let mut page = gateway.events(caller, after, limit, wait).await?;
    if page.events.is_empty() || (wait.is_zero() && page.events.len() < limit) {
        gateway.catch_up_for(caller).await?;
        let is_at_gap =
            !page.events.is_empty() && gateway.stream().gaps(caller).await?.after(page.next).next().is_some();
        match gateway.events(caller, page.next, limit - page.events.len(), Duration::ZERO).await {
            // The next call is told of the gap, once the caller has the events before it.
            Err(Error::Invalid(_)) if is_at_gap => {}
            rest => {
                let rest = rest?;
                page.events.extend(rest.events);
                page.next = rest.next;
            }
        }
    }
    Ok(page)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Start {
    /// The cursor after which to begin. The header `Last-Event-ID` takes its place.
    after: Option<String>,
}

/// Follow the caller's events, as server-sent events
#[utoipa::path(get, path = "/v1/events/stream", tag = "events", params(Start), responses(
    (status = 200, description = "Each message's `data` is an `Event`, and its `id` is that event's cursor", body = String, content_type = "text/event-stream"),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn stream_events(
    State(gateway): State<Gateway>,
    caller: Caller,
    Options(start): Options<Start>,
    headers: HeaderMap,
) -> Result<Response, Error> {
    let resumed = headers.get("last-event-id").map(|id| String::from_utf8_lossy(id.as_bytes()).into_owned());
    // The first page is read now, so that a wrong cursor gets an error.
    let first = gateway
        .events(&caller, cursor(&gateway, &resumed.or(start.after))?, MAX_PAGE, Duration::ZERO)
        .await?;
    let pages =
        stream::try_unfold((gateway.clone(), caller, first), |(gateway, caller, mut page)| async move {
            if page.events.is_empty() {
                page = gateway.events(&caller, page.next, MAX_PAGE, Duration::from_secs(60)).await?;
            }
            let events = Event::all(&gateway, &std::mem::take(&mut page.events)).await?;
            let messages = events
                .into_iter()
                .map(|event| Ok(sse::Event::default().id(&event.cursor).json_data(event)?));
            Ok::<_, axum::BoxError>(Some((stream::iter(messages), (gateway, caller, page))))
        });
    let messages = pages.try_flatten().map_err(|error: axum::BoxError| error);
    let messages = messages.take_until(async move { gateway.stopping().await });
    Ok(Sse::new(messages).keep_alive(KeepAlive::default()).into_response())
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// A UUID, with or without its hyphens.
    reference: String,
    /// The `next` of the page before.
    after: Option<String>,
    /// The most events to give: 100 by default, and at most 1,000.
    limit: Option<usize>,
}

/// Find the caller's events by their reference
///
/// A hold's answer and a payment's returns keep its reference. What the ledger refused moved nothing, so it has no event.
#[utoipa::path(get, path = "/v1/search", tag = "events", params(Search), responses(
    (status = 200, description = "A page of events. One that is not full has all that was final when the call began", body = Events),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn search(
    State(gateway): State<Gateway>,
    caller: Caller,
    Options(asked): Options<Search>,
) -> Result<Json<Events>, Error> {
    let reference = field("reference", &asked.reference, parse_reference)?;
    let (after, limit) = (cursor(&gateway, &asked.after)?, limit(asked.limit)?);
    gateway.catch_up_for(&caller).await?;
    gateway.check_cursor(&caller, after).await?;
    if let Some(end) = gateway.stream().gaps(&caller).await?.after(after).max() {
        return Err(gaps::notice(end, gateway.network()));
    }
    Events::new(&gateway, gateway.search_page(&caller, reference, after, limit).await?).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Part {
    /// The `next` of the page before.
    pub after: Option<String>,
    /// The most to give: at most 1,000, and 100 if only `after` is given. With neither, the answer is the whole list.
    pub limit: Option<usize>,
}

impl Part {
    pub fn is_whole(&self) -> bool {
        self.after.is_none() && self.limit.is_none()
    }
}

#[derive(Default, Serialize, ToSchema)]
pub struct Holds {
    /// The events that placed them. The whole list has the oldest first, and pages go by the holds' numbers.
    holds: Vec<Event>,
    /// The `after` of the next page, if there may be one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    next: Option<String>,
}

fn place_of_hold(text: &str) -> Result<(HoldId, AccountId), String> {
    let numbers =
        text.split_once('-').and_then(|(hold, account)| number(hold).ok().zip(number(account).ok()));
    numbers
        .map(|(hold, account)| (HoldId(hold), AccountId(account)))
        .ok_or("it is no `next` of this list".into())
}

/// List the caller's open holds, incoming and outgoing
///
/// A hold that is placed or ended while you read may be listed or not.
#[utoipa::path(get, path = "/v1/holds", tag = "events", params(Part), responses(
    (status = 200, description = "The open holds", body = Holds),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn list_holds(
    State(gateway): State<Gateway>,
    caller: Caller,
    Options(asked): Options<Part>,
) -> Result<Response, Error> {
    let (after, limit) = (optional("after", &asked.after, place_of_hold)?, limit(asked.limit)?);
    gateway.catch_up_for(&caller).await?;
    if asked.is_whole() {
        let cursors = gateway.stream().all_open_holds(&caller).await?.into_iter().map(|hold| hold.cursor);
        let pages = stream::iter(cursors).chunks(MAX_PAGE).then(move |cursors| {
            let gateway = gateway.clone();
            async move { Event::all(&gateway, &gateway.stream().at(cursors).await?).await }
        });
        return streamed_list(Holds::default(), "holds", pages).await;
    }
    let open = gateway.stream().open_holds(&caller, after, limit).await?;
    let next =
        open.get(limit - 1).and_then(|last| Some(format!("{}-{}", last.movement.hold?.0, last.account.0)));
    Ok(Json(Holds { holds: Event::all(&gateway, &open).await?, next }).into_response())
}
