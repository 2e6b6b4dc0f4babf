//! Reason codes and sealed details: their options, `epochal message` and `epochal details`.

use std::io::{IsTerminal, Read};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use epochal_client::DecryptionKey;
use epochal_protocol::limits::MAX_DETAILS_BYTES;
use epochal_protocol::{
    AccountId, Details, MemberDirectory, MemberId, Operation, Position, Reference, Sender, is_reason,
};
use serde_json::json;

use crate::output::{self, Output};
use crate::payee::Payee;
use crate::profile::NetworkArgs;
use crate::sending::SigningArgs;
use crate::session::Session;
use crate::values::{is_forbidden, parse_payment, parse_reference};
use crate::{files, keygen};

#[derive(clap::Args)]
#[command(next_help_heading = "Details")]
pub struct DetailsArgs {
    /// A code that every validator can read, such as ISO 20022's AC04
    #[arg(long, value_name = "CODE", value_parser = parse_reason)]
    reason: Option<String>,
    /// A file of up to 4,096 bytes, which is sealed so that only the two banks and the overseer can read it.
    /// No two seals are alike, so make a rerun safe with --idempotency-key, and not with --sequence
    #[arg(long, value_name = "FILE", conflicts_with = "sequence")]
    details: Option<PathBuf>,
    /// The other bank to seal them to. A credential that may only pay needs this, unless it pays a listed settlement account
    #[arg(long, value_name = "MEMBER", requires = "details")]
    other_bank: Option<MemberId>,
}

fn parse_reason(text: &str) -> Result<String> {
    let code = text.to_ascii_uppercase();
    ensure!(is_reason(&code), "a reason code is 1 to 4 letters or digits, like AC04");
    Ok(code)
}

/// The bank that lists this settlement account. A node's word would not do, since it could name itself and read the details.
fn paid_at(account: AccountId, directory: &MemberDirectory) -> Result<MemberId> {
    let mut members = (0..).map(MemberId).zip(&directory.members);
    let lister = members.find(|(_, listing)| listing.accounts.iter().any(|listed| listed.account == account));
    let sponsor = directory.scheme.participant_at(account).map(|it| it.sponsor);
    lister.map(|(member, _)| member).or(sponsor).with_context(|| {
        format!("this credential cannot find the bank of account {account}, so give --other-bank MEMBER")
    })
}

impl DetailsArgs {
    /// The operation with these details. `accounts` finds the two accounts to whose banks they are sealed.
    pub async fn attach(
        self,
        operation: Operation,
        signing: &SigningArgs,
        accounts: impl AsyncFnOnce(&Session) -> Result<[AccountId; 2]>,
    ) -> Result<Operation> {
        let (path, reason) = match self {
            Self { details: None, reason: None, .. } => return Ok(operation),
            Self { details: None, reason, .. } => return Ok(operation.with(Details { reason, sealed: None })),
            Self { details: Some(path), reason, .. } => (path, reason),
        };
        let mut text = Vec::new();
        let read = files::open(&path)?.take(MAX_DETAILS_BYTES as u64 + 1).read_to_end(&mut text);
        let len = read.with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(len <= MAX_DETAILS_BYTES, "nothing was signed; {} has over 4,096 bytes", path.display());
        let sender = signing.client()?;
        let seal = async |session @ Session { client, timeout, .. }: &Session| {
            let directory = client.directory(*timeout).await?;
            let bank_of =
                async |id| anyhow::Ok(client.member_of(session.account(id).await?.owner, *timeout).await?);
            let own_bank = || client.member_of(sender, *timeout);
            let banks = match self.other_bank {
                Some(other) => [own_bank().await?, other],
                None => {
                    let [from, to] = accounts(session).await?;
                    match bank_of(from).await {
                        Err(error) if is_forbidden(&error) => [own_bank().await?, paid_at(to, &directory)?],
                        payers => [payers?, bank_of(to).await?],
                    }
                }
            };
            Ok(epochal_client::seal(
                client.network().id(),
                Sender::Client(sender),
                operation,
                reason,
                &text,
                &directory,
                banks,
            )?)
        };
        signing.network.session(seal).await.context("nothing was signed")
    }

    /// Sends an operation between these two accounts with these details, as the client.
    pub async fn send(
        self,
        operation: Operation,
        accounts: [AccountId; 2],
        signing: SigningArgs,
        output: Output,
    ) -> Result<()> {
        let signing = signing.of_client()?;
        let operation = self.attach(operation, &signing, async |_| Ok(accounts)).await?;
        signing.send_as_client(operation, output).await
    }
}

#[derive(clap::Args)]
pub struct MessageArgs {
    /// An account of the client's
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
    from: AccountId,
    /// The account in whose owner's feed it appears, or a bank's BIC
    #[arg(long, value_name = "ACCOUNT|BIC", value_parser = Payee::parse)]
    to: Payee,
    /// Your own name for it, such as the reference of the payment that it concerns [default: random]
    #[arg(long, value_parser = parse_reference)]
    reference: Option<Reference>,
    #[command(flatten)]
    details: DetailsArgs,
    #[command(flatten)]
    signing: SigningArgs,
}

impl MessageArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let Self { from, to, reference, details, mut signing } = self;
        let to = to.paid_from(from, &mut signing).await?;
        let message = Operation::Message { from, to, reference: signing.reference(reference, 0) };
        details.send(message, [from, to], signing, output).await
    }
}

#[derive(clap::Args)]
pub struct OpenArgs {
    /// The id, like P12-0, that a statement or a feed shows, or the entry's position
    #[arg(value_parser = parse_payment)]
    payment: (Position, Option<u32>),
    /// The secret of your bank's encryption key, or of the overseer's
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    network: NetworkArgs,
}

impl OpenArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let (key, (position, index)) = (DecryptionKey::new(&keygen::read_file(&self.key)?), self.payment);
        let fetch = async |session: &Session| {
            let mut entry = session.entry(position).await?;
            if entry.queued_at(0).is_some() {
                ensure!(
                    index.is_some() || entry.payment(1).is_none(),
                    "that entry settled several payments, so give the id of one, like P{position}-0"
                );
                let queued_at =
                    entry.queued_at(index.unwrap_or(0)).context("that set has no such payment")?;
                entry = session.entry(queued_at).await?;
            }
            session.learn_units(output, || output::entry_line(&entry)).await;
            Ok((entry, session.client.network().id()))
        };
        let (entry, network) = self.network.session(fetch).await?;
        let (request, outcome) =
            entry.request().context("that entry is the ledger's own, and has no details")?;
        let text = key.open(network, request)?;
        if output.json {
            let details = files::to_field(&text);
            return output::print(
                json!({ "position": entry.position, "request": request, "outcome": outcome, "details": details }),
            );
        }
        output.remark(format_args!("{}: {}", output::summary(request), output::outcome(request, outcome)));
        if std::io::stdout().is_terminal() {
            // Another bank wrote this, so it must not control the terminal.
            let is_command = |it: char| it.is_control() && !matches!(it, '\n' | '\t');
            return output::print(String::from_utf8_lossy(&text).replace(is_command, ""));
        }
        output::print_bytes(&text)
    }
}
