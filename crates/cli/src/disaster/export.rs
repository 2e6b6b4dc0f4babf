//! `epochal disaster export`: the folder from which `epochal genesis` founds a new network with the old one's money.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use epochal_disaster::{Export, Opening, OpeningAccount};
use epochal_ledger::InheritedTags;
use epochal_protocol::{
    Account, ClientId, Freeze, Hold, MemberId, RequestId, Sender, Sequence, Sequences, Transfer,
};
use serde_json::json;

use super::amounts::major;
use super::left_behind::LeftBehind;
use super::papers::read_reports;
use super::survivor::SurvivorArgs;
use crate::files::{self, Draft};
use crate::founding::ExportFolder;
use crate::output::{Output, date};
use crate::owner;

/// Each file's first line. No cell can hold a comma or a user's text, so none is quoted.
const ACCOUNTS: &str = "account,owner,currency,balance_major,frozen,closed\n";
const FREEZES: &str = "account,frozen_by_bank,frozen_by_governors\n";
const SEQUENCES: &str = "client,first_unused,used_above\n";
const HOLDS: &str = "hold,expires,reference,from,to,amount_major,currency,\
                     counter_from,counter_to,counter_amount_major,counter_currency\n";

#[derive(clap::Args)]
pub struct ExportArgs {
    /// This node's own report, and those of the nodes whose operators you trust
    #[arg(required = true, value_name = "REPORT")]
    reports: Vec<PathBuf>,
    #[command(flatten)]
    survivor: SurvivorArgs,
    /// The old numbers of the members that found the new network, in their new order, such as 0,2,5
    #[arg(long, required = true, value_name = "MEMBERS", value_delimiter = ',')]
    founders: Vec<MemberId>,
    /// The founder that takes on the clients of all other members, and can then replace their keys
    #[arg(long, value_name = "MEMBER")]
    custodian: Option<MemberId>,
    /// A new folder for the export. It holds no secrets
    #[arg(long, value_name = "FOLDER")]
    out: ExportFolder,
    /// Export a state that is two or more closes behind this node's trust, although nothing vouches for it
    #[arg(long)]
    accept_unvouched: bool,
}

/// How many rows each table has.
struct Counts {
    accounts: u64,
    freezes: u64,
    holds: usize,
    left: LeftBehind,
}

impl ExportArgs {
    pub fn run(self, output: Output) -> Result<()> {
        let (reports, folder) = (read_reports(&self.reports)?, &self.out);
        let is_taken = owner::on_file(folder.path(), || folder.opening_file().exists());
        ensure!(!is_taken, "{} already holds an export; name another folder", folder.path().display());
        self.survivor.work(|survivor| {
            let mut export = Export::work_out(survivor, &reports)?;
            ensure!(
                export.closes_behind < 2 || self.accept_unvouched,
                "this node's data is {} closes behind its trust, so nothing shows that its balances are true; use another \
                 survivor's home or a later backup; if there is none and you trust the place where this one was kept, give \
                 --accept-unvouched",
                export.closes_behind
            );
            let opening = export.opening(&self.founders, self.custodian)?;
            owner::on_file(folder.path(), || fs::create_dir_all(folder.path()))
                .with_context(|| format!("cannot write {}", folder.path().display()))?;
            let (accounts, freezes) = write_accounts(&mut export, &opening, folder)?;
            let holds = write_holds(&mut export, &folder.path().join("holds.csv"))?;
            write_sequences(&mut export, &folder.path().join("sequences.csv"))?;
            if opening.tags.is_some() {
                write_tags(&mut export, &folder.path().join(InheritedTags::FILE_NAME))?;
            }
            for &client in opening.tags.iter().flat_map(|tags| tags.books.keys()) {
                let (head, ring) = export.ledger.key_book(client)?.expect("the opening lists it");
                let path = folder.path().join(format!("keys-{client}.bin"));
                let mut file = Draft::new(&path, b"")?;
                file.write_all(&epochal_protocol::latest_keys_file(head.oldest_kept(), &ring))?;
                file.finish()?;
            }
            let left = LeftBehind::write(&mut export.ledger, folder.path())?;
            // It is written last, so a folder that has it is whole.
            files::Json::OPENING.write(&folder.opening_file(), &opening)?;
            show(&export, &opening, &Counts { accounts, freezes, holds, left }, output)
        })
    }
}

/// Writes the accounts, and the list of those that are frozen. Returns how many rows each has.
fn write_accounts(export: &mut Export, opening: &Opening, folder: &ExportFolder) -> Result<(u64, u64)> {
    let (accounts_file, freezes_file) = (folder.accounts_file(), folder.path().join("freezes.csv"));
    let mut accounts = Draft::new(&accounts_file, ACCOUNTS.as_bytes())?;
    let mut freezes = Draft::new(&freezes_file, FREEZES.as_bytes())?;
    let (currencies, mut id, mut frozen_ones) = (export.ledger.currencies().to_vec(), 0, 0);
    for opened in export.accounts(opening) {
        let OpeningAccount { account, frozen_by_bank, frozen_by_governors } = opened?;
        let Account { balance, owner, currency, frozen, closed, .. } = account;
        let (balance, closed) =
            (major(&currencies, currency, balance.into()), if closed { "yes" } else { "no" });
        writeln!(accounts, "{id},{owner},{currency},{balance},{},{closed}", word(frozen))?;
        if frozen != Freeze::default() {
            writeln!(freezes, "{id},{},{}", word(frozen_by_bank), word(frozen_by_governors))?;
            frozen_ones += 1;
        }
        id += 1;
    }
    accounts.finish()?;
    freezes.finish()?;
    Ok((id, frozen_ones))
}

fn write_holds(export: &mut Export, path: &Path) -> Result<usize> {
    let (ledger, mut file) = (&mut export.ledger, Draft::new(path, HOLDS.as_bytes())?);
    let mut holds = ledger.holds()?;
    holds.sort_by_key(|hold| hold.id);
    let mut leg = |Transfer { from, to, amount, .. }| {
        let currency = ledger.account(from)?.expect("an account is never deleted").currency;
        anyhow::Ok(format!("{from},{to},{},{currency}", major(ledger.currencies(), currency, amount.into())))
    };
    for hold @ Hold { id, transfer, expires, .. } in &holds {
        let counter = hold.second_leg().map(&mut leg).transpose()?.unwrap_or_else(|| ",,,".into());
        writeln!(file, "{id},{},{},{},{counter}", date(*expires), transfer.reference, leg(*transfer)?)?;
    }
    file.finish()?;
    Ok(holds.len())
}

fn write_tags(export: &mut Export, path: &Path) -> Result<()> {
    let mut file = Draft::new(path, b"")?;
    export.ledger.tags(|slot| anyhow::Ok(file.write_all(slot)?))?;
    file.finish()
}

/// Tells each client which of its requests in doubt got no entry, so that it can pay those again and no others.
fn write_sequences(export: &mut Export, path: &Path) -> Result<()> {
    let (ledger, mut file) = (&mut export.ledger, Draft::new(path, SEQUENCES.as_bytes())?);
    for client in (0..).map(ClientId) {
        let sender = Sender::Client(client);
        let Some(Sequences { floor, next }) = ledger.sequences(sender)? else { break };
        let mut used = Vec::new();
        for sequence in (floor.0..next.0).map(Sequence) {
            if ledger.is_used(RequestId { sender, sequence })? {
                used.push(sequence.to_string());
            }
        }
        writeln!(file, "{client},{floor},{}", used.join(" "))?;
    }
    file.finish()
}

/// As `--accounts-csv` reads it.
fn word(freeze: Freeze) -> &'static str {
    match (freeze.debits, freeze.credits) {
        (false, false) => "no",
        (true, false) => "debits",
        (false, true) => "credits",
        (true, true) => "both",
    }
}

fn show(export: &Export, opening: &Opening, counts: &Counts, output: Output) -> Result<()> {
    let (head, &Counts { accounts, freezes, holds, ref left }) = (export.ledger.tip().ledger_head, counts);
    let (position, &Export { own_position, claimed_position, is_whole_log, .. }) = (head.position, export);
    let money =
        |currency, amount| format!("{} {currency}", major(export.ledger.currencies(), currency, amount));
    let mut lines = vec![
        format!("position    {position}, in epoch {}, as of {}", head.epoch, date(head.time)),
        match export.closes_behind {
            0 => format!("state root  {}, which is certified", head.state_root),
            _ => format!(
                "state root  {}, which only RETIRED KEYS certify; prefer an export of a later epoch",
                head.state_root
            ),
        },
    ];
    if own_position < position {
        lines.push(format!("            the entries after {own_position} come from the reports"));
    }
    lines.push(match (is_whole_log, claimed_position > position) {
        (true, _) => "lost        nothing: the witnesses show that the log ends here".into(),
        (false, false) => format!("lost        ANY RECEIPT ABOVE POSITION {position}; no report shows one"),
        (false, true) => format!(
            "lost        ANY RECEIPT ABOVE POSITION {position}; a report says that the log reached {claimed_position}"
        ),
    });
    for (new, heir) in opening.founders.iter().enumerate() {
        lines.push(format!(
            "founder {new:<3} was member {}: --name {:?} --stake {}",
            heir.was, heir.name, heir.stake
        ));
    }
    lines.extend(opening.released.iter().map(|stake| {
        let whose =
            stake.member.map_or("forfeited stake".into(), |member| format!("stake of member {member}"));
        let amount = money(opening.rules.stake_currency, stake.amount.into());
        format!("released    {amount}, the {whose}, to account {} of client {}", stake.account, stake.owner)
    }));
    lines.extend(
        opening
            .supplies
            .iter()
            .map(|(&currency, &supply)| format!("supply      {}", money(currency, supply))),
    );
    lines.push(format!("accounts    {accounts}, of which {freezes} open frozen"));
    lines.push(format!("holds       {holds}, which go back to their payers"));
    lines.extend(left.lines());
    if opening.rules.min_stake < export.ledger.rules().min_stake {
        lines.push(format!(
            "rules       the minimum stake falls to {}, the smallest founder's",
            opening.rules.min_stake
        ));
    }
    output.show(
        json!({ "epoch": head.epoch, "position": position, "state_root": head.state_root, "own_position": own_position,
                "claimed_position": claimed_position, "whole_log": is_whole_log, "founders": opening.founders,
                "accounts": accounts, "freezes": freezes, "holds": holds, "queued": left.queued,
                "approval_rules": left.approval_rules, "allowances": left.allowances,
                "frozen_clients": left.frozen_clients }),
        lines.join("\n"),
    )
}
