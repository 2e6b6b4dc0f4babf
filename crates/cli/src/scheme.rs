//! `epochal scheme`, and the motions that set the scheme's rules.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_input::Amount;
use epochal_protocol::limits::MAX_HOLD_SECONDS;
use epochal_protocol::{
    BusinessDay, Currency, Cutoff, CutoffChange, Date, LargestAmount, MemberId, Motion, TimeZone, is_name,
};
use serde_json::json;

use crate::directory::parse_bic;
use crate::output::{Output, date, money};
use crate::profile::NetworkArgs;
use crate::sending::SigningArgs;
use crate::session::Session;
use crate::zones::{parse_cutoff, parse_zone};

#[derive(clap::Subcommand)]
pub enum MotionCommand {
    /// Set the time of day at which business days end
    SetCutoff {
        /// Like 18:00, on the zone's clocks
        #[arg(value_name = "TIME", value_parser = parse_cutoff)]
        seconds: u32,
        /// Like Europe/Berlin, UTC or +09:00. The motion states the zone's rule, as this machine has it
        #[arg(long, value_name = "ZONE", value_parser = parse_zone, allow_hyphen_values = true)]
        time_zone: TimeZone,
        /// The first business day that it ends: a date, `next`, or `today` if that time is still ahead
        #[arg(long, value_name = "DATE", default_value = "next", value_parser = FirstDay::parse)]
        from: FirstDay,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Set how long a bank has to answer a payment. No hold between two banks lasts longer
    SetTimeLimit {
        /// Like 20s
        #[arg(value_name = "DURATION", value_parser = parse_limit, required_unless_present = "none")]
        seconds: Option<u32>,
        /// Have no limit
        #[arg(long, conflicts_with = "seconds")]
        none: bool,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Set the most that one payment between two banks may be for. Returns are exempt
    SetLargestAmount {
        currency: Currency,
        /// Like 100000.00
        #[arg(required_unless_present = "none")]
        amount: Option<Amount>,
        /// Have no limit in that currency
        #[arg(long, conflicts_with_all = ["amount", "holds_only"])]
        none: bool,
        /// Leave transfers and queued payments free, so that banks can still move their own money in large sums
        #[arg(long)]
        holds_only: bool,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Let a bank that is no member be reached under its own BIC, through the member that sponsors it
    AddParticipant {
        #[arg(value_parser = parse_bic)]
        bic: String,
        /// The bank's name
        #[arg(long, value_parser = parse_name)]
        name: String,
        #[arg(long, value_name = "MEMBER")]
        sponsor: MemberId,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Take an indirect participant out of the directory. Its accounts stay with its sponsor
    DropParticipant {
        #[arg(value_parser = parse_bic)]
        bic: String,
        #[command(flatten)]
        signing: SigningArgs,
    },
}

#[derive(Clone, Copy)]
pub enum FirstDay {
    Today,
    Next,
    On(Date),
}

impl FirstDay {
    fn parse(text: &str) -> Result<Self, String> {
        match text {
            "today" => Ok(Self::Today),
            "next" => Ok(Self::Next),
            date => date.parse().map(Self::On),
        }
    }

    /// Today's date is a node's word. The motion states the date, so each governor sees it.
    async fn date(self, network: &NetworkArgs) -> Result<Date> {
        let today = async |session: &Session| {
            let today = session.node_status().await?.governance.and_then(|it| it.business_date);
            today.context("the node does not say which business day it is; give a date with --from")
        };
        Ok(match self {
            Self::Today => network.session(today).await?,
            Self::Next => network.session(today).await?.next(),
            Self::On(date) => date,
        })
    }
}

fn parse_limit(text: &str) -> Result<u32> {
    let limit = humantime::parse_duration(text)?;
    let seconds = limit.as_secs().try_into().unwrap_or(0);
    ensure!(
        (1..=MAX_HOLD_SECONDS).contains(&seconds) && limit.subsec_nanos() == 0,
        "give whole seconds, from 1s to 7days"
    );
    Ok(seconds)
}

fn parse_name(text: &str) -> Result<String> {
    ensure!(is_name(text), "a name is 1 to 64 printable bytes");
    Ok(text.into())
}

impl MotionCommand {
    pub async fn motion(self) -> Result<(Motion, SigningArgs)> {
        Ok(match self {
            Self::SetCutoff { seconds, time_zone: zone, from, signing } => {
                let from = from.date(&signing.network).await?;
                (Motion::SetCutoff(CutoffChange { from, cutoff: Cutoff { seconds, zone } }), signing)
            }
            Self::SetTimeLimit { seconds, signing, .. } => (Motion::SetTimeLimit { seconds }, signing),
            Self::SetLargestAmount { currency, amount, holds_only, signing, .. } => {
                let amount = match amount {
                    Some(amount) => Some(signing.network.minor_units_in(currency, amount).await?),
                    None => None,
                };
                (Motion::SetLargestAmount { currency, amount, holds_only }, signing)
            }
            Self::AddParticipant { bic, name, sponsor, signing } => {
                (Motion::AddParticipant { sponsor, bic, name }, signing)
            }
            Self::DropParticipant { bic, signing } => (Motion::DropParticipant { bic }, signing),
        })
    }
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArgs,
}

impl Args {
    pub async fn run(self, output: Output) -> Result<()> {
        self.network.session(async |session| show(session, output).await).await
    }
}

async fn show(session @ Session { client, timeout, .. }: &Session, output: Output) -> Result<()> {
    let (days, now) = client.business_days(*timeout).await?;
    let scheme = client.scheme(*timeout).await?;
    let BusinessDay { period, date: today } = days.day_of(now);
    let cutoff = days.cutoff_on(today);
    let to_come = Vec::from_iter(days.changes.iter().filter(|change| change.from > today));
    let mut lines = vec![
        format!("business day    {today}, from {} until {}", date(period.start), date(period.end)),
        format!("cut-off         {cutoff}"),
    ];
    lines.extend(to_come.iter().map(|change| format!("from {} {}", change.from, change.cutoff)));
    let limit =
        scheme.time_limit.map(|seconds| humantime::format_duration(Duration::from_secs(seconds.into())));
    lines.push(format!("time limit      {}", limit.map_or("none".into(), |limit| limit.to_string())));
    for &LargestAmount { currency, amount, holds_only } in &scheme.largest_amounts {
        let amount = money(amount.into(), &session.currency(currency).await?);
        lines.push(format!("largest amount  {amount}{}", if holds_only { ", for holds only" } else { "" }));
    }
    if scheme.largest_amounts.is_empty() {
        lines.push("largest amount  none".into());
    }
    let participants =
        Vec::from_iter(scheme.participants.iter().filter(|it| it.signed_off).map(|it| it.bic.clone()));
    let members = scheme.signed_off.iter().map(|member| format!("member {member}"));
    let off = Vec::from_iter(members.chain(participants.iter().cloned())).join(", ");
    lines.push(format!("signed off      {}", if off.is_empty() { "nobody" } else { &off }));
    session.save_progress()?;
    let json = json!({
        "date": today, "began": period.start, "ends": period.end, "cutoff": cutoff, "cutoffs_to_come": to_come,
        "time_limit": scheme.time_limit, "largest_amounts": scheme.largest_amounts,
        "signed_off": { "members": scheme.signed_off, "participants": participants },
    });
    output.show(json, lines.join("\n"))
}
