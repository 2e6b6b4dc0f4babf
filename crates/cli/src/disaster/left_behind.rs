//! The files of an export that list what the new network will lack, so that its members can set it up again.

use std::io::Write;
use std::path::Path;

use anyhow::Result;
use epochal_ledger::Ledger;
use epochal_protocol::notes::{Allowance, Guard, Key, LIMITS_TABLES, Queued, WAITING_TABLE};
use epochal_protocol::{AccountId, ClientId, Freeze};
use serde_json::json;

use super::amounts::major;
use crate::files::Draft;
use crate::output::date;

/// Each table's first line. No cell can hold a comma or a user's text, so none is quoted.
const QUEUED: &str = "position,sender,payer_owner,expires\n";
const APPROVALS: &str = "account,approver,above_major\n";
const ALLOWANCES: &str = "account,client,per_payment_major,per_day_major\n";
const FROZEN_CLIENTS: &str = "client,old_member,old_key\n";

/// How many rows each table has.
pub struct LeftBehind {
    pub queued: usize,
    pub approval_rules: usize,
    pub allowances: usize,
    pub frozen_clients: usize,
}

impl LeftBehind {
    pub fn write(ledger: &mut Ledger, folder: &Path) -> Result<Self> {
        let table = |name: &str, heading: &str, rows: Vec<String>| {
            let path = folder.join(name);
            let mut file = Draft::new(&path, heading.as_bytes())?;
            rows.iter().try_for_each(|row| writeln!(file, "{row}"))?;
            file.finish().map(|()| rows.len())
        };
        let snapshot = ledger.committed();
        let listings = snapshot
            .members()
            .into_iter()
            .map(|it| json!({ "old_member": it.id, "removed": ledger.removed().contains(&it.id), "listing": snapshot.listing(it.id) }));
        let directory = json!({ "overseer": ledger.overseer(), "scheme": ledger.scheme(), "members": Vec::from_iter(listings) });
        table("old-directory.json", "", vec![format!("{directory:#}")])?;
        Ok(Self {
            queued: table("queued.csv", QUEUED, queued(ledger)?)?,
            approval_rules: table("approval-rules.csv", APPROVALS, approval_rules(ledger)?)?,
            allowances: table("allowances.csv", ALLOWANCES, allowances(ledger)?)?,
            frozen_clients: table("frozen-clients.csv", FROZEN_CLIENTS, frozen_clients(ledger)?)?,
        })
    }

    pub fn lines(&self) -> [String; 5] {
        [
            format!("queued      {}, which are NOT paid; their senders must queue them again", self.queued),
            format!(
                "approvals   {} accounts needed a second key, and open with their debits frozen",
                self.approval_rules
            ),
            format!("allowances  {}, which end; an account that was capped opens with its debits frozen", self.allowances),
            format!("no key      {} clients of frozen members", self.frozen_clients),
            "directory   not carried over; list BICs, participants, keys, endpoints, credentials and the overseer again"
                .into(),
        ]
    }
}

fn queued(ledger: &mut Ledger) -> Result<Vec<String>> {
    let select = |key| if let Key::Queued(position) = key { Some(position) } else { None };
    let mut queued = ledger.notes::<_, Queued>(&[WAITING_TABLE], select)?;
    queued.sort_by_key(|(position, ..)| *position);
    Ok(Vec::from_iter(
        queued.iter().map(|(position, expires, it)| {
            format!("{position},{},{},{}", it.sender, it.owner, date(*expires))
        }),
    ))
}

fn approval_rules(ledger: &mut Ledger) -> Result<Vec<String>> {
    let select = |key| if let Key::ApprovalRule(account) = key { Some(account) } else { None };
    let mut rows = Vec::new();
    for (account, _, Guard { rule, .. }) in ledger.notes(&LIMITS_TABLES, select)? {
        rows.push(format!("{account},{},{}", rule.approver, amount(ledger, account, rule.above)?));
    }
    Ok(rows)
}

fn allowances(ledger: &mut Ledger) -> Result<Vec<String>> {
    let select = |key| if let Key::Allowance(account, client) = key { Some((account, client)) } else { None };
    let mut rows = Vec::new();
    for ((account, client), _, Allowance { caps, .. }) in ledger.notes(&LIMITS_TABLES, select)? {
        let Some(caps) = caps else { continue };
        let [each, daily] = [caps.per_payment, caps.per_day].map(|cap| amount(ledger, account, cap));
        rows.push(format!("{account},{client},{},{}", each?, daily?));
    }
    Ok(rows)
}

fn frozen_clients(ledger: &mut Ledger) -> Result<Vec<String>> {
    let (members, mut rows) = (ledger.committed().members(), Vec::new());
    for client in (0..).map(ClientId) {
        let Some((member, key)) = ledger.client(client)? else { break };
        if members[member.0 as usize].frozen != Freeze::default() {
            rows.extend(key.map(|key| format!("{client},{member},{key}")));
        }
    }
    Ok(rows)
}

fn amount(ledger: &mut Ledger, account: AccountId, minor_units: u64) -> Result<String> {
    let currency = ledger.account(account)?.expect("an account is never deleted").currency;
    Ok(major(ledger.currencies(), currency, minor_units.into()))
}
