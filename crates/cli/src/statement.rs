//! `epochal statement` and `epochal feed`.

use anyhow::{Context, Result, ensure};
use epochal_client::{FeedItem, Lines};
use epochal_protocol::{
    AccountId, AccountStatement, ClientId, CurrencyStatus, Line, Mark, Movement, MovementKind, NotCovered,
    Position, Reference, Time,
};
use serde_json::json;

use crate::output::{self, Output, date};
use crate::profile::NetworkArgs;
use crate::session::Session;
use crate::values::{parse_reference, parse_time};

const COLUMNS: &str = "position,time,kind,other_account,reference,hold,amount,change,balance,currency";

#[derive(clap::Args)]
#[command(after_help = "Some endpoint must keep statements, as a new node does by default.")]
pub struct Args {
    #[arg(value_parser = AccountId::parse)]
    account: AccountId,
    /// Only the lines from this date or time on: 2027-01-31 in UTC, or 2027-01-31T18:00:00+01:00
    #[arg(long, value_name = "WHEN", value_parser = parse_time)]
    since: Option<Time>,
    /// Only the lines before this date or time, such as a day's cut-off. The closing balance is as of then
    #[arg(long, value_name = "WHEN", value_parser = parse_time)]
    until: Option<Time>,
    /// The mark that ended an earlier statement. Without it, the proof reads the account's whole history
    #[arg(long, value_name = "MARK")]
    after: Option<Mark>,
    /// Print CSV, with amounts in major units
    #[arg(long)]
    csv: bool,
    /// Only the lines from this position on, with no proof that none is left out
    #[arg(long, value_name = "POSITION", conflicts_with_all = ["since", "until", "after"])]
    from: Option<Position>,
    /// Only the lines with this reference, with no proof that none is left out
    #[arg(long, value_parser = parse_reference, conflicts_with_all = ["since", "until", "after"])]
    reference: Option<Reference>,
    #[command(flatten)]
    network: NetworkArgs,
}

impl Args {
    pub async fn run(self, output: Output) -> Result<()> {
        self.network.session(async |session| self.print(session, output).await).await
    }

    async fn print(&self, session: &Session, output: Output) -> Result<()> {
        let currency = session.currency(session.account(self.account).await?.currency).await?;
        let printer = Printer { account: self.account, currency, csv: self.csv, output };
        match (self.from, self.reference) {
            (None, None) => self.print_period(session, &printer).await,
            _ => self.print_selection(session, &printer).await,
        }
    }

    async fn print_period(
        &self,
        session @ Session { client, timeout, .. }: &Session,
        printer: &Printer,
    ) -> Result<()> {
        let mut period =
            client.proved_statement(self.account, self.after.unwrap_or_default(), *timeout).await?;
        session.save_progress()?;
        let (now, epoch, position) = (period.time, period.epoch, period.mark.position);
        // CSV has no place to say that a closing balance is only that of the day so far.
        let is_final = self.until.is_some_and(|until| until.0.saturating_sub(1) <= now.0);
        ensure!(is_final || self.until.is_none() || !self.csv, NotCovered::NotOver);
        if let Some(until) = self.until.filter(|_| is_final) {
            period = period.before(until)?;
        }
        if let Some(since) = self.since {
            period = period.since(since)?;
        }
        let AccountStatement { opening, lines, closing, mark, .. } = period;

        printer.heading()?;
        printer.total("opening", opening)?;
        lines.iter().try_for_each(|line| printer.line(line))?;
        let summary = json!({
            "opening_balance": opening, "closing_balance": closing, "currency": printer.currency.currency,
            "lines": lines.len(), "mark": mark, "final": is_final, "epoch": epoch, "position": position,
        });
        printer.close(closing, summary)?;
        let state = match self.until {
            Some(_) if !is_final => format!(" The period is NOT over: the ledger's time is {}.", date(now)),
            _ => String::new(),
        };
        printer.output.remark(format_args!(
            "{} line(s), as of epoch {epoch}, position {position}. Each is proved, as are the balances and that none is left out.{state} \
             To go on from here, give --after {mark}",
            lines.len()
        ));
        Ok(())
    }

    async fn print_selection(
        &self,
        session @ Session { client, timeout, .. }: &Session,
        printer: &Printer,
    ) -> Result<()> {
        let id = self.account;
        let reading = client.balance(id, *timeout).await?;
        let balance = reading.account.with_context(|| format!("there is no account {id}"))?.balance;
        session.save_progress()?;
        let (mut next, mut count) = (Some(self.from.unwrap_or(Position(1))), 0);
        printer.heading()?;
        while let Some(from) = next.filter(|from| *from <= reading.position) {
            let Lines { lines, next: after, .. } =
                client.statement(id, self.reference, from, 0, *timeout).await?;
            for line in lines.iter().filter(|line| line.position <= reading.position) {
                printer.line(line)?;
                count += 1;
            }
            next = after;
        }
        let summary = json!({
            "closing_balance": balance, "currency": printer.currency.currency, "lines": count,
            "epoch": reading.epoch, "position": reading.position,
        });
        printer.close(balance, summary)?;
        printer.output.remark(format_args!(
            "{count} line(s) through position {}, in epoch {}. Each is proved, as is the closing balance. That none is left out, and \
             the running balance, are one node's word.",
            reading.position, reading.epoch,
        ));
        Ok(())
    }
}

/// Prints a statement as a table, as CSV or as JSON.
struct Printer {
    account: AccountId,
    currency: CurrencyStatus,
    csv: bool,
    output: Output,
}

impl Printer {
    fn heading(&self) -> Result<()> {
        match (self.csv, self.output.json) {
            (true, _) => output::print(COLUMNS),
            (_, true) => Ok(()),
            _ => output::print(row("position", "time", "change", "balance", self.currency.currency)),
        }
    }

    fn line(&self, line: &Line) -> Result<()> {
        let Line { position, time, movement, .. } = *line;
        let [amount, change, balance] = [movement.amount.into(), line.change, line.balance.into()]
            .map(|units| self.currency.format(units));
        if !self.csv {
            return self.output.show(
                line,
                row(position, &date(time), &change, &balance, describe(&movement, self.account)),
            );
        }
        // No field can hold a comma or a quote.
        let other = if movement.from == Some(self.account) { movement.to } else { movement.from };
        let [other, reference, hold] = [
            other.map(AccountId::printed),
            movement.reference.map(|reference| reference.to_string()),
            movement.hold.map(|hold| hold.to_string()),
        ]
        .map(Option::unwrap_or_default);
        let (time, kind, currency) = (date(time), movement.kind.name(), self.currency.currency);
        output::print(format_args!(
            "{position},{time},{kind},{other},{reference},{hold},{amount},{change},{balance},{currency}"
        ))
    }

    /// A row for the opening or the closing balance. JSON has both in its last value instead.
    fn total(&self, kind: &str, balance: u64) -> Result<()> {
        let (balance, currency) = (self.currency.format(balance.into()), self.currency.currency);
        match (self.csv, self.output.json) {
            (true, _) => output::print(format_args!(",,{kind},,,,,,{balance},{currency}")),
            (_, true) => Ok(()),
            _ => output::print(row("", "", "", &balance, format_args!("{kind} balance"))),
        }
    }

    fn close(&self, balance: u64, summary: serde_json::Value) -> Result<()> {
        if self.output.json && !self.csv {
            self.output.show(summary, "")
        } else {
            self.total("closing", balance)
        }
    }
}

fn row(
    position: impl std::fmt::Display,
    time: &str,
    change: &str,
    balance: &str,
    what: impl std::fmt::Display,
) -> String {
    format!("{position:>9}  {time:<24}  {change:>14}  {balance:>14}  {what}")
}

fn describe(movement: &Movement, account: AccountId) -> String {
    let Movement { kind, from, to, reference, hold, original, .. } = *movement;
    let other = if from == Some(account) {
        to.map(|to| format!("to {to}"))
    } else {
        from.map(|from| format!("from {from}"))
    };
    let parts = [
        reference.map(|reference| reference.to_string()),
        other,
        (kind != MovementKind::Transfer).then(|| kind.name().into()),
        hold.map(|hold| format!("(hold {hold})")),
        original.map(|original| format!("(of position {})", original.position)),
    ];
    parts.into_iter().flatten().collect::<Vec<_>>().join("  ")
}

#[derive(clap::Args)]
#[command(
    after_help = "Amounts are in minor units. Some endpoint must keep statements, as a new node does by default."
)]
pub struct FeedArgs {
    /// Whose accounts [default: the profile's]
    #[arg(long)]
    client: Option<ClientId>,
    /// The first position. To resume, give one more than the last that you have handled
    #[arg(long, default_value = "1", value_name = "POSITION")]
    from: Position,
    /// Go on printing what happens
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    network: NetworkArgs,
}

impl FeedArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let owner =
            self.client.or(self.network.profile()?.client).context("say whose, with --client NUMBER")?;
        self.network.session(async |session| self.print(session, owner, output).await).await
    }

    async fn print(
        &self,
        session @ Session { client, timeout, .. }: &Session,
        owner: ClientId,
        output: Output,
    ) -> Result<()> {
        let mut feed = client.feed(owner, self.from);
        let mut end = None;
        let (epoch, head) = loop {
            let items = if self.follow { feed.next().await? } else { feed.poll(*timeout).await? };
            session.save_progress()?;
            items.iter().try_for_each(|item| output.show(item, feed_line(item)))?;
            let as_of = feed.as_of().expect("a poll has ended");
            // A client that is paid all the time would otherwise never be done.
            let (epoch, end) = *end.get_or_insert(as_of);
            if items.is_empty() {
                break as_of;
            } else if !self.follow && feed.position() > end {
                break (epoch, end);
            }
        };
        output.remark(format_args!(
            "As of epoch {epoch}, position {head}. To go on from here, give --from {}",
            feed.position()
        ));
        Ok(())
    }
}

fn feed_line(item: &FeedItem) -> String {
    let FeedItem { position, time, account, movement, change, incoming_hold, .. } = *item;
    let offer = incoming_hold.map(|hold| {
        format!(
            ": {} is offered{}, until {}",
            movement.amount,
            output::against(hold.counter),
            date(hold.expires)
        )
    });
    let (what, offer) = (describe(&movement, account), offer.unwrap_or_default());
    format!("{position:>9}  {}  {:<12}  {change:>+14}  {what}{offer}", date(time), account.printed())
}
