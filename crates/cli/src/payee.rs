//! Whom a command pays: an account, or the settlement account that the directory lists under a BIC.
//!
//! A bank may list another account between two runs of one command. Under an idempotency key, the first run's account counts.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow};
use epochal_protocol::{AccountId, Currency, MemberDirectory, Operation};

use crate::directory::parse_bic;
use crate::exit::Unsettled;
use crate::sending::SigningArgs;
use crate::session::Session;

static MAY_DIFFER: AtomicBool = AtomicBool::new(false);

/// Whether this run has looked a BIC up with no knowledge of an earlier run, which may have paid another account for the same order.
pub fn may_differ_from_first_run() -> bool {
    MAY_DIFFER.load(Relaxed)
}

#[derive(Clone)]
pub enum Payee {
    Account(AccountId),
    /// In its long form.
    Bic(String),
}

impl Payee {
    pub fn parse(text: &str) -> Result<Self, String> {
        match (AccountId::parse(text), parse_bic(text)) {
            (Ok(account), _) => Ok(Self::Account(account)),
            (_, Ok(bic)) => Ok(Self::Bic(bic)),
            (Err(why), _) => Err(format!("{why}; a bank's BIC, like BANKDEFF, will do too")),
        }
    }

    /// Its account in the currency of the account `from`. It connects only for a BIC.
    pub async fn paid_from(self, from: AccountId, signing: &mut SigningArgs) -> Result<AccountId> {
        // A node's word on the currency will do, since the ledger refuses a payment between two currencies.
        self.account(signing, async |session| Ok(session.payer(from).await?.1)).await
    }

    /// The same in the currency that `currency` gives.
    pub async fn account(
        self,
        signing: &mut SigningArgs,
        currency: impl AsyncFnOnce(&Session) -> Result<Currency>,
    ) -> Result<AccountId> {
        let bic = match self {
            Self::Account(account) => return Ok(account),
            Self::Bic(bic) => bic,
        };
        signing.default_to_client()?;
        let find = async |session: &Session| {
            let (currency, first) = (currency(session).await?, first_payees(signing, session)?);
            Lookup::new(session, signing, first).await?.account(0, &bic, currency).await
        };
        signing.network.session(find).await.context("nothing was signed")
    }
}

/// Whom the request pays that the outbox has under the command's idempotency key, if it has one.
pub fn first_payees(signing: &SigningArgs, session: &Session) -> Result<Option<Vec<AccountId>>> {
    Ok(signing.stored_request(session)?.map(|first| match first.operation() {
        Operation::Transfers { transfers, .. } => transfers.iter().map(|it| it.to).collect(),
        Operation::Hold { transfer, .. }
        | Operation::Queue { transfer, .. }
        | Operation::ApprovePayment { transfer, .. } => vec![transfer.to],
        Operation::Issue { to, .. } | Operation::Message { to, .. } => vec![to],
        _ => Vec::new(),
    }))
}

/// Finds the accounts of one command's BICs.
pub struct Lookup<'a> {
    session: &'a Session,
    directory: MemberDirectory,
    has_key: bool,
    /// Whom the first run paid.
    first: Vec<AccountId>,
}

impl<'a> Lookup<'a> {
    pub async fn new(
        session: &'a Session,
        signing: &SigningArgs,
        first: Option<Vec<AccountId>>,
    ) -> Result<Self> {
        MAY_DIFFER.store(first.is_none(), Relaxed);
        let directory = session.client.directory(session.timeout).await?;
        let has_key = signing.idempotency_key.is_some();
        Ok(Self { session, directory, has_key, first: first.unwrap_or_default() })
    }

    /// The account of the command's `nth` payment.
    pub async fn account(&self, nth: usize, bic: &str, currency: Currency) -> Result<AccountId> {
        let (Self { session, directory, .. }, now) = (self, listed_account(&self.directory, bic, currency));
        if let Some(&first) =
            self.first.get(nth).filter(|&&first| now != Ok(first) && first != AccountId::REDEEMED)
        {
            let bank = session.client.member_of(session.account(first).await?.owner, session.timeout).await?;
            if directory.may_have_reached(bic, bank, first) {
                return Ok(first);
            }
        }
        now.map_err(|why| match self.has_key && may_differ_from_first_run() && directory.has_known(bic) {
            true => anyhow!(why).context(Unsettled::Relisted),
            false => anyhow!(why),
        })
    }
}

fn listed_account(directory: &MemberDirectory, bic: &str, currency: Currency) -> Result<AccountId, String> {
    let (_, accounts) = directory.reach(bic).ok_or_else(|| format!("no bank has the BIC {bic}"))?;
    let listed = accounts.iter().find(|listed| listed.currency == currency);
    Ok(listed.ok_or_else(|| format!("{bic} has listed no settlement account in {currency}"))?.account)
}
