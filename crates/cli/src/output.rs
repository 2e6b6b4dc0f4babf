//! What is printed: sentences for people, or JSON for scripts. Results go to stdout, remarks to stderr.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use epochal_ledger::Rules;
use epochal_protocol::{
    AccountId, Content, CounterTransfer, Details, Entry, Exchange, Motion, Operation, Outcome, Reference,
    Request, Time, Transfer, UNTIL_DEADLINE, deal_of,
};
use serde::Serialize;
use serde_json::{Value, json};

pub use crate::amounts::money;
use crate::amounts::{self, Unit};
use crate::exit;

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    pub fn show(self, value: impl Serialize, text: impl Display) -> Result<()> {
        if self.json { print(serde_json::to_string(&value)?) } else { print(text) }
    }

    pub fn remark(self, text: impl Display) {
        self.aside(json!({ "remark": text.to_string() }), &text);
    }

    pub fn fail(self, error: &anyhow::Error) {
        let (text, (_, code)) = (format!("{error:#}"), exit::status(error));
        let value = json!({ "error": text, "code": code, "reason": exit::reason(error), "file": exit::kept_request(error) });
        self.aside(value, format_args!("error: {text}"));
    }

    fn aside(self, value: Value, text: impl Display) {
        let line = if self.json { value.to_string() } else { text.to_string() };
        // There is nowhere left to report that this failed.
        let _ = writeln!(io::stderr(), "{line}");
    }
}

/// Whether stdout has turned out to be a closed pipe.
static IS_UNREAD: AtomicBool = AtomicBool::new(false);

pub fn print(text: impl Display) -> Result<()> {
    print_bytes(format!("{text}\n").as_bytes())
}

/// A reader that has gone, as `head` does, is no failure. It must change neither what a command does nor its exit status.
pub fn print_bytes(bytes: &[u8]) -> Result<()> {
    let mut out = io::stdout().lock();
    match out.write_all(bytes).and_then(|()| out.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => IS_UNREAD.store(true, Relaxed),
        written => written?,
    }
    Ok(())
}

/// A command whose only work is to print a list may stop once this is false.
pub fn has_reader() -> bool {
    !IS_UNREAD.load(Relaxed)
}

/// One word of a command that the user is told to run.
pub fn quoted(word: &str) -> String {
    shlex::try_quote(word).expect("no argument or path holds a zero byte").into()
}

pub fn date(time: Time) -> String {
    const END_OF_YEAR_9999: u64 = 253_402_300_799_000_000;
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(time.0.min(END_OF_YEAR_9999)))
        .to_string()
}

/// A reference for a CSV file. One that a spreadsheet would take for a number, and round, gets the hyphens of a UUID.
pub fn reference_cell(reference: Reference) -> String {
    let digits = reference.to_string();
    match digits.parse::<f64>() {
        Ok(_) => [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-"),
        Err(_) => digits,
    }
}

pub fn rules(rules: &Rules) -> String {
    let [epoch, trusting, unbonding] = [rules.epoch_seconds, rules.trusting_seconds, rules.unbonding_seconds]
        .map(|seconds| humantime::format_duration(Duration::from_secs(seconds)));
    format!("epoch {epoch}, trusting {trusting}, unbonding {unbonding}, minimum stake {}", rules.min_stake)
}

pub fn entry_line(entry: &Entry) -> String {
    let content = match &entry.content {
        Content::Request { request, outcome: result } => {
            format!("{}: {}", summary(request), outcome(request, result))
        }
        Content::RollCall => "the roll call opens".into(),
        Content::Close { next, .. } => {
            format!("the epoch closes; the next committee has {} seats", next.len())
        }
        Content::Expired(hold) | Content::SaltedExpired(hold, _) => {
            let Transfer { from, amount, .. } = hold.transfer;
            let amount = amounts::amount(amount, from);
            format!("hold {} expires, and {amount} goes back to account {from}", hold.id)
        }
        Content::DisasterRecovery => "the members recover from the loss of a quorum".into(),
        Content::DayEnd { cutoff } => format!("the business day ends, as of {}", date(*cutoff)),
    };
    format!("{:>9}  epoch {}  {}  {content}", entry.position, entry.epoch, date(entry.time))
}

pub fn summary(request: &Request) -> String {
    let id = request.id();
    // The ledger refuses an import's request, and nobody may take that for a refusal of the key's payment.
    if let Some(old) = epochal_client::imported_from(request) {
        return format!(
            "{} #{} only imports the idempotency key of sequence {old}, whose own receipt says whether it paid",
            id.sender, id.sequence
        );
    }
    let details = request.details().as_deref().map(details).unwrap_or_default();
    // One in the year 9000 or later stands for none.
    const FAR: Time = Time(221_845_392_000_000_000);
    let deadline = request
        .deadline()
        .filter(|deadline| *deadline < FAR)
        .map(|deadline| format!(", before {}", date(deadline)))
        .unwrap_or_default();
    format!("{} #{} {}{details}{deadline}", id.sender, id.sequence, operation(&request.operation()))
}

/// A reason and sealed details, as the end of a sentence.
fn details(Details { reason, sealed }: &Details) -> String {
    let reason = reason.as_ref().map(|code| format!(", for the reason {code}")).unwrap_or_default();
    reason + if sealed.is_some() { ", with sealed details" } else { "" }
}

fn operation(operation: &Operation) -> String {
    use Operation::*;
    match operation {
        Void => "voids the sequence".into(),
        Fence => "voids every unused sequence below its own".into(),
        Transfers { transfers, all_or_nothing } => match &transfers[..] {
            [lone] => format!("pays {}", movement(lone)),
            _ => format!(
                "makes {} transfers{}",
                transfers.len(),
                if *all_or_nothing { ", all or none" } else { "" }
            ),
        },
        OpenAccount { currency } => format!("opens an account in {currency}"),
        RegisterClient { key } => format!("registers a client with key {key}"),
        RotateClient { client, key } => format!("gives client {client} the key {key}"),
        RevokeClient { client } => format!("revokes client {client}"),
        SetStake { stake, account } => format!("asks for a seat with stake {stake}, from account {account}"),
        Leave => "asks to leave".into(),
        Withdraw { account } => format!("withdraws unbonded stake to account {account}"),
        SetAddress { address } => format!("moves its validator to {address}"),
        RotateOperatorKey { key, .. } => format!("changes its operator key to {key}"),
        RotateNodeKey { key, .. } => format!("changes its node key to {key}"),
        AddObserver { key, .. } => format!("adds the observer {key}"),
        NameCosigner { node_key, cosigner } => {
            format!("names the cosigner {cosigner} for the node key {node_key}")
        }
        RemoveObserver { key } => format!("removes the observer {key}"),
        SetRecoveryKey { key, .. } => format!("asks to make {key} its recovery key"),
        RecoverOperatorKey { key, .. } => format!("asks to make {key} the operator key"),
        CancelKeyChange => "withdraws its change of key".into(),
        Approve(decided) => format!("approves {}", motion(decided)),
        RequestRekey { .. } => "asks for a close that renews the voting keys".into(),
        Answer { .. } | CosignedAnswer { .. } => "answers the roll call".into(),
        Close { .. } => "says close".into(),
        VouchArchives { .. } => "vouches for the public archives".into(),
        HoldHistory { through, .. } if through.0 == 0 => "withdraws its claim to hold the history".into(),
        HoldHistory { through, .. } => format!("holds the history through position {through}"),
        Accuse(evidence) => format!("gives evidence of double signing in epoch {}", evidence.epoch()),
        Issue { to, amount, .. } => format!("issues {} to account {to}", amounts::amount(*amount, *to)),
        Redeem { from, amount, .. } => {
            format!("redeems {} from account {from}", amounts::amount(*amount, *from))
        }
        Hold { transfer: Transfer { from, to, amount, .. }, counter, seconds } => {
            let end = if *seconds == UNTIL_DEADLINE {
                "until its deadline".into()
            } else {
                format!("for {seconds} s")
            };
            let amount = amounts::amount(*amount, *from);
            format!("holds {amount} of account {from} for account {to}{}, {end}", against(*counter))
        }
        Accept { hold, exchange: None } => format!("accepts hold {hold}"),
        Accept { hold, exchange: Some(Exchange { to, amount, counter }) } => {
            let amount = amounts::amount(*amount, *to);
            format!("accepts hold {hold} of {amount} to account {to}{}", against(Some(*counter)))
        }
        Reject { hold } => format!("rejects hold {hold}"),
        Return { transfer: Transfer { from, to, amount, .. }, original } => {
            let amount = amounts::amount(*amount, *from);
            format!("returns {amount} of the payment {original}, from account {from} to account {to}")
        }
        CloseAccount { account } => format!("closes account {account}"),
        FreezeAccount { account, freeze } => format!("leaves account {account} {freeze}"),
        SetEndpoints { endpoints } => {
            format!("lists the endpoints {:?}", Vec::from_iter(endpoints.iter().map(|it| &it.url)))
        }
        SetSettlementAccounts { accounts } => {
            format!("lists the settlement accounts {:?}", Vec::from_iter(accounts.iter().map(|it| it.0)))
        }
        SetParticipantAccounts { bic, accounts } => {
            format!("lists the accounts {:?} for {bic:?}", Vec::from_iter(accounts.iter().map(|it| it.0)))
        }
        SetSignedOff { participant, signed_off } => {
            let whom = participant.as_ref().map_or("its bank".into(), |bic| format!("{bic:?}"));
            format!("signs {whom} {}", if *signed_off { "off" } else { "on" })
        }
        SetEncryptionKey { key } => format!("lists the encryption key {key}"),
        SetCredential { credential } => format!("lists the credential {}", credential.key),
        RevokeCredential { key } => format!("revokes the credential {key}"),
        Detailed { details, operation } => self::operation(operation) + &self::details(details),
        ProvePayment { .. } => "proves a payment, in order to return it".into(),
        SetAllowance { account, client, caps: Some(caps) } => format!(
            "lets client {client} pay {} at a time and {} a day from account {account}",
            amounts::amount(caps.per_payment, *account),
            amounts::amount(caps.per_day, *account)
        ),
        SetAllowance { account, client, caps: None } => {
            format!("ends the allowance of client {client} on account {account}")
        }
        SetTreasury { client: Some(client) } => format!("makes client {client} its treasury"),
        SetTreasury { client: None } => "has no treasury".into(),
        RequireApproval { account, rule: Some(rule) } => {
            format!(
                "has client {} approve payments of over {} from account {account}",
                rule.approver,
                amounts::amount(rule.above, *account)
            )
        }
        RequireApproval { account, rule: None } => format!("lets account {account} pay without approval"),
        ApprovePayment { spender, transfer: Transfer { from, to, amount, .. }, seconds } => {
            let amount = amounts::amount(*amount, *from);
            let payee =
                if *to == AccountId::REDEEMED { "its issuer".into() } else { format!("account {to}") };
            format!(
                "approves, for {seconds} s, that client {spender} pays {amount} from account {from} to {payee}"
            )
        }
        Queue { transfer: leg, seconds, others } => {
            let deal = deal_of(*leg, others).map(|set| format!(", in the deal {set:.8}")).unwrap_or_default();
            format!("queues {}, for {seconds} s{deal}", movement(leg))
        }
        Unqueue { position } => format!("cancels the payment that was queued at position {position}"),
        SettleNet { payments } => format!("settles {} queued payment(s) together", payments.len()),
        Message { from, to, .. } => format!("sends a message from account {from} to account {to}"),
    }
}

fn movement(Transfer { from, to, amount, .. }: &Transfer) -> String {
    format!("{} from account {from} to account {to}", amounts::amount(*amount, *from))
}

/// A motion's own words, and then any amount that they state, in major units.
pub fn motion(motion: &Motion) -> String {
    let major = match *motion {
        Motion::SetLargestAmount { currency, amount: Some(amount), .. } => {
            amounts::known(Unit::Named(currency))
                .map(|it| format!(", which is {}", money(amount.into(), &it)))
        }
        _ => None,
    };
    format!("{motion}{}", major.unwrap_or_default())
}

/// The counter-transfer of a hold, if it has one, as the end of a sentence.
fn against(counter: Option<CounterTransfer>) -> String {
    let words = |CounterTransfer { from, to, amount }| {
        format!(", against {}", movement(&Transfer { from, to, amount, reference: Reference::ZERO }))
    };
    counter.map(words).unwrap_or_default()
}

pub fn outcome(request: &Request, outcome: &Outcome) -> String {
    match outcome {
        Outcome::Done => "done".into(),
        Outcome::Fenced(found) => format!("done; the lowest unused sequence was {}", found.floor),
        Outcome::Repeated { first } if first.0 >= Outcome::INHERITED => {
            let first = first.0 - Outcome::INHERITED;
            format!("nothing more; sequence {first} of an earlier network had used its idempotency key")
        }
        Outcome::Repeated { first } => {
            format!("nothing more; sequence {first} had used its idempotency key, so read that receipt")
        }
        Outcome::Pinned => "not yet; the log had outgrown the proof, and a new one will hold".into(),
        Outcome::Moved(amount) => match request.operation() {
            Operation::SetStake { account, .. } | Operation::Withdraw { account } => {
                format!("done; the amount was {}", amounts::amount(*amount, account))
            }
            _ => format!("done; the amount was {amount} minor units"),
        },
        Outcome::Held { hold, expires } => format!("done; it is hold {hold}, until {}", date(*expires)),
        Outcome::Scheduled { due } => {
            format!("scheduled; send the same again from {} to complete it", date(*due))
        }
        Outcome::Resolved(hold) => format!("done; it was for {}", movement(&hold.transfer)),
        Outcome::Created(id) => match request.operation() {
            Operation::OpenAccount { .. } => {
                format!("done; it is account {id}, printed as {}", AccountId(*id).printed())
            }
            Operation::RegisterClient { .. } => format!("done; it is client {id}"),
            _ => format!("done; it is member {id}"),
        },
        Outcome::Approvals(count) => format!("{count} approval(s) so far, and more are needed"),
        Outcome::Refused(refusal) => format!("refused: {refusal}"),
        Outcome::BatchRefused(index, refusal) => {
            format!("all refused, for {}: {refusal}", name_transfer(&transfers_in(request), *index))
        }
        Outcome::PartlyRefused(refused) => {
            let transfers = transfers_in(request);
            let (total, made) = (transfers.len(), transfers.len().saturating_sub(refused.len()));
            let each: Vec<_> = refused
                .iter()
                .map(|(index, refusal)| format!("{}: {refusal}", name_transfer(&transfers, *index)))
                .collect();
            format!("{made} of {total} made; refused {}", each.join("; "))
        }
    }
}

/// The transfers that a request asks for, if any.
pub fn transfers_in(request: &Request) -> Vec<Transfer> {
    match request.operation() {
        Operation::Transfers { transfers, .. } => transfers,
        Operation::SettleNet { payments } => payments.iter().map(|payment| payment.transfer).collect(),
        _ => Vec::new(),
    }
}

/// The ledger counts a batch's transfers from 0, and people from 1.
fn name_transfer(transfers: &[Transfer], index: u32) -> String {
    let number = u64::from(index) + 1;
    match transfers.get(index as usize) {
        Some(transfer) => format!("transfer {number} ({})", movement(transfer)),
        None => format!("transfer {number}"),
    }
}

/// An item of a list, with the point of the log that it is no older than.
#[derive(serde::Serialize)]
pub struct AsOf<T> {
    #[serde(flatten)]
    pub value: T,
    pub epoch: epochal_protocol::Epoch,
    pub position: epochal_protocol::Position,
}
