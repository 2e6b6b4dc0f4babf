//! Business days, each with its closing balances once it has ended.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use epochal_iso20022::DayPage;
use epochal_protocol::{AccountId, Date};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};
use utoipa::{IntoParams, ToSchema};

use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::{Balance, Gateway};
use crate::http::Problem;

use crate::json::input::{self, MAX_PAGE, Named, Options, field, optional};
use crate::json::views;
use crate::scheme::closings::EndedDay;

/// How often a call that waits for a day's end reads the calendar. The governors may bring that end forward.
const LOOK_GAP: Duration = Duration::from_millis(500);
const ACCOUNTS_AT_ONCE: usize = 16;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Asked {
    /// For how many seconds to wait for the day to end, up to 60.
    wait: Option<u32>,
    /// The `next` of the page before.
    after: Option<String>,
}

/// A business day.
#[derive(Serialize, ToSchema)]
pub struct Day {
    #[schema(format = Date)]
    date: String,
    /// The number of its statements, which is one above the day before's.
    sequence: u32,
    /// The cut-off before it.
    #[schema(format = DateTime)]
    begins: String,
    /// Its own cut-off. The governors can move that until it has come.
    #[schema(format = DateTime)]
    pub ends: String,
    /// Whether it has ended. Nothing about it changes from then on.
    pub is_over: bool,
    /// How up to 1,000 of the caller's accounts stood at its end, once it is over.
    balances: Vec<Closing>,
    /// The `after` of the next page of balances, if there may be one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    next: Option<String>,
}

/// An account at the end of a day, with proof. Amounts are in major units.
#[derive(Serialize, ToSchema)]
struct Closing {
    account: String,
    currency: String,
    /// What could be spent. It is a JSON statement's `closing`, and a camt.053's `CLAV`.
    balance: String,
    /// What its open holds had set aside, besides that.
    held: String,
    /// The two together, which is a camt.053's `CLBD`.
    booked: String,
}

impl Day {
    /// The day with this date, after waiting so long for it to end. Its balances begin with the account `first`.
    pub async fn read(
        gateway: &Gateway,
        caller: &Caller,
        date: Date,
        wait: Duration,
        first: AccountId,
    ) -> Result<Self, Error> {
        let (calendar, until) = (&gateway.ledger().calendar, Instant::now() + wait);
        let (mut period, mut is_over) = calendar.day(date).await?;
        while !is_over && Instant::now() < until {
            tokio::select! {
                () = sleep_until(until.min(Instant::now() + LOOK_GAP)) => {}
                () = gateway.stopping() => break,
            }
            (period, is_over) = calendar.day(date).await?;
        }
        let (begins, ends) = (views::time(period.start), views::time(period.end));
        let mut balances = Vec::new();
        if is_over {
            let day = &EndedDay::new(gateway.ledger(), date, period).await?;
            let accounts = stream::iter(gateway.balances_from(caller, first, MAX_PAGE).await?);
            balances = accounts
                .map(|it| Closing::of(gateway, it, day))
                .buffered(ACCOUNTS_AT_ONCE)
                .try_collect()
                .await?;
        }
        let next = balances.get(MAX_PAGE - 1).map(|last| last.account.clone());
        Ok(Self {
            date: date.to_string(),
            sequence: DayPage::sequence(date),
            begins,
            ends,
            is_over,
            balances,
            next,
        })
    }
}

/// Returns once the ledger has reached a day's end.
pub async fn await_end(gateway: &Gateway, date: Date) -> Result<(), Error> {
    while !gateway.ledger().calendar.day(date).await?.1 {
        sleep(LOOK_GAP).await;
    }
    Ok(())
}

impl Closing {
    async fn of(
        gateway: &Gateway,
        Balance { id, account, .. }: Balance,
        day: &EndedDay,
    ) -> Result<Self, Error> {
        let (cut, currency) =
            (gateway.closings().at_end(id, day).await?, gateway.ledger().currency(account.currency).await?);
        let [balance, held, booked] =
            [cut.balance, cut.held, cut.balance + cut.held].map(|it| currency.format(it.into()));
        Ok(Self { account: id.printed(), currency: account.currency.to_string(), balance, held, booked })
    }
}

/// Read a business day, or wait for its end and its closing balances
#[utoipa::path(get, path = "/v1/days/{date}", tag = "scheme", params(("date" = String, Path, description = "A date such as `2027-01-31`, `today`, or `last` for the latest day that has ended"), Asked), responses(
    (status = 200, description = "The day", body = Day),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn get_day(
    State(gateway): State<Gateway>,
    caller: Caller,
    Named(date): Named,
    Options(asked): Options<Asked>,
) -> Result<Json<Day>, Error> {
    let wait = input::wait(asked.wait.unwrap_or(0))?;
    let first = optional("after", &asked.after, AccountId::parse)?.map_or(AccountId(0), AccountId::next);
    let date = match &*date {
        "today" | "last" => {
            let today = gateway.ledger().calendar.fresh().await?.today();
            if date == "last" { today.previous().unwrap_or_default() } else { today }
        }
        date => field("date", date, input::date)?,
    };
    Day::read(&gateway, &caller, date, wait, first).await.map(Json)
}
