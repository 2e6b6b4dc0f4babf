//! Fills a new localnet for `bench/follower`: `follower_load FOLDER BANKS ACCOUNTS PAYMENTS KIND`.
//!
//! It admits the banks and opens their accounts, of which a few are far busier than the rest. Each payment has a random UETR,
//! and a signature unless it is in `batches`. It prints the first and the last position of the payments, and their sum in cents.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochal_client::{Client, DecryptionKey, Profile, Sealer, Session, Signer};
use epochal_iso20022::samples;
use epochal_protocol::{
    AccountId, ClientId, GovernorId, MemberDirectory, MemberId, Motion, Operation, Outcome, Overseer,
    Reference, SecretKey, Sender, Transfer,
};
use futures_util::{StreamExt, TryStreamExt, stream};

const DEADLINE: Duration = Duration::from_secs(600);
const AT_ONCE: usize = 16_384;
const TASKS: u64 = 8;
const BATCH: u64 = 100;
/// So many more holds are open at once in `slow-holds`, which is more than one of the follower's writes has.
const SLOWNESS: usize = 16;

struct Bank {
    member: MemberId,
    signer: Signer,
    sealer: Sealer,
}

struct Load {
    client: Client,
    banks: Vec<Bank>,
    /// Each with the index of its bank.
    accounts: Vec<(AccountId, usize)>,
    directory: MemberDirectory,
    kind: String,
}

fn hash(text: impl std::fmt::Debug) -> [u8; 32] {
    blake3::hash(format!("{text:?}").as_bytes()).into()
}

fn secret(name: impl std::fmt::Debug) -> SecretKey {
    SecretKey::from_seed(&hash(name))
}

async fn settle(client: &Client, signer: &Signer, operation: Operation) -> Result<Outcome> {
    let receipt = client.submit(&signer.sign(&operation)?, DEADLINE).await?;
    ensure!(receipt.is_done(), "{operation:?}: {:?}", receipt.outcome());
    Ok(receipt.outcome().clone())
}

async fn create(client: &Client, signer: &Signer, operation: Operation) -> Result<u64> {
    let Outcome::Created(number) = settle(client, signer, operation).await? else {
        bail!("nothing was made")
    };
    Ok(number)
}

async fn signer(client: &Client, key: SecretKey, sender: Sender) -> Result<Signer> {
    Ok(Signer::new(client.network().id(), key, sender, client.sequences(sender, DEADLINE).await?.next))
}

async fn admit(client: &Client, governor: &Signer, nth: usize) -> Result<Bank> {
    let (name, address) = (format!("bank {nth}"), "127.0.0.1:1".into());
    let motion = Motion::admit(name, &secret(("operator", nth)), &secret(("node", nth)), address, None);
    let member = MemberId(create(client, governor, Operation::Approve(motion)).await? as u32);
    let bic = Some(format!("BANKDEFF{nth:03}"));
    settle(client, governor, Operation::Approve(Motion::SetBic { member, bic })).await?;
    let (operator, key) =
        (signer(client, secret(("operator", nth)), Sender::Operator(member)).await?, secret(("client", nth)));
    let details = DecryptionKey::new(&secret(("details", nth))).public();
    settle(client, &operator, Operation::SetEncryptionKey { key: details }).await?;
    let id = create(client, &operator, Operation::RegisterClient { key: key.public() }).await?;
    let sender = Sender::Client(ClientId(id as u32));
    let signer = signer(client, key, sender).await?;
    let first =
        create(client, &signer, Operation::OpenAccount { currency: "EUR".parse().expect("a code") }).await?;
    settle(client, &operator, Operation::SetSettlementAccounts { accounts: vec![AccountId(first)] }).await?;
    Ok(Bank { member, signer, sealer: Sealer::new(client.network().id(), sender) })
}

impl Load {
    /// The nth payment, with its payer and its payee.
    fn draw(&self, nth: u64) -> (Transfer, &Bank, &Bank) {
        let random = hash(nth);
        let words = random.as_chunks().0;
        let [(from, payer), (to, payee)] = [0, 1].map(|word| {
            let fraction = f64::from(u32::from_le_bytes(words[word])) / f64::from(u32::MAX);
            self.accounts[(self.accounts.len() as f64).powf(fraction) as usize - 1]
        });
        let mut uetr = *random.last_chunk::<16>().expect("32 bytes");
        (uetr[6], uetr[8]) = (0x40 | uetr[6] & 15, 0x80 | uetr[8] & 63);
        let transfer = Transfer { from, to, amount: 1 + u64::from(random[8]), reference: Reference(uetr) };
        (transfer, &self.banks[payer], &self.banks[payee])
    }

    /// Makes these payments in one request, and returns their sum.
    async fn pay(&self, numbers: Range<u64>) -> Result<u64> {
        let ((transfer, payer, payee), client) = (self.draw(numbers.start), &self.client);
        let mut hold = Operation::Hold { transfer, counter: None, seconds: 600 };
        if self.kind == "transfers" || self.kind == "batches" {
            let transfers =
                Vec::from_iter(numbers.map(|nth| Transfer { from: transfer.from, ..self.draw(nth).0 }));
            let sum = transfers.iter().map(|it| it.amount).sum();
            return settle(client, &payer.signer, Operation::Transfers { all_or_nothing: true, transfers })
                .await
                .map(|_| sum);
        } else if self.kind == "iso20022" {
            let digits = transfer.reference.to_string();
            let uetr =
                [&digits[..8], &digits[8..12], &digits[12..16], &digits[16..20], &digits[20..]].join("-");
            let amount = format!("{}.{:02}", transfer.amount / 100, transfer.amount % 100);
            let text = samples::pacs008("1", &[samples::transfer(&uetr, &amount, "BANKDEFF", "BANKFRPP")]);
            hold = payer.sealer.seal(
                hold,
                None,
                text.as_bytes(),
                &self.directory,
                [payer.member, payee.member],
            )?;
        }
        let Outcome::Held { hold, .. } = settle(client, &payer.signer, hold).await? else {
            bail!("nothing is held")
        };
        settle(client, &payee.signer, Operation::Accept { hold, exchange: None })
            .await
            .map(|_| transfer.amount)
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [folder, banks, accounts, payments, kind] = &words[..] else {
        bail!("give FOLDER BANKS ACCOUNTS PAYMENTS KIND")
    };
    let (folder, payments): (_, u64) = (Path::new(folder), payments.parse()?);
    let profile = Profile::read(folder.join("epochal.toml"))?;
    let client = &Session::open(&profile, profile.options()?, DEADLINE).await?.client().clone();
    let key = |name: &str| {
        let seed: epochal_protocol::Hash =
            std::fs::read_to_string(folder.join(name))?.trim().parse().ok().context("no key")?;
        anyhow::Ok(SecretKey::from_seed(&seed.0))
    };
    let governor = signer(client, key("governor.key")?, Sender::Governor(GovernorId(0))).await?;
    let issuer = signer(client, key("client.key")?, Sender::Client(ClientId(0))).await?;
    let encryption_key = DecryptionKey::new(&key("encryption-0.key")?).public();
    let overseer = Some(Overseer { name: "Overseer".into(), credentials: Vec::new(), encryption_key });
    settle(client, &governor, Operation::Approve(Motion::SetOverseer { overseer })).await?;

    let admitted = stream::iter(0..banks.parse()?).map(|nth| admit(client, &governor, nth));
    let banks: Vec<_> = admitted.buffered(16).try_collect().await?;
    let open = async |nth: usize| {
        let (bank, currency) = (nth % banks.len(), "EUR".parse().expect("a code"));
        let to = AccountId(create(client, &banks[bank].signer, Operation::OpenAccount { currency }).await?);
        let issue = Operation::Issue { to, amount: 1 << 40, reference: Reference::ZERO };
        settle(client, &issuer, issue).await.map(|_| (to, bank))
    };
    let accounts = stream::iter(0..accounts.parse()?).map(open).buffered(AT_ONCE).try_collect().await?;
    let (directory, first) = (client.directory(DEADLINE).await?, client.seen().next());
    let load = Arc::new(Load { client: client.clone(), banks, accounts, directory, kind: kind.clone() });
    let size = if kind == "batches" { BATCH } else { 1 };
    let at_once = AT_ONCE / (TASKS * size.isqrt()) as usize * if kind == "slow-holds" { SLOWNESS } else { 1 };
    let task = |part: u64| {
        let load = load.clone();
        tokio::spawn(async move {
            let paid = stream::iter((part * size..payments).step_by((TASKS * size) as usize))
                .map(|nth| load.pay(nth..payments.min(nth + size)));
            paid.buffer_unordered(at_once).try_fold(0, async |sum, amount| Ok(sum + amount)).await
        })
    };
    let mut cents = 0;
    for task in Vec::from_iter((0..TASKS).map(task)) {
        cents += task.await??;
    }
    println!(r#"{{"first": {first}, "last": {}, "cents": {cents}}}"#, client.seen());
    Ok(())
}
