//! Times reads of a localnet's history: `history_speed DIGEST ENDPOINT KEY_FILE TRANSFERS`.
//!
//! It first makes that many transfers, each with a signature and a reference of its own, to accounts of which a few are far
//! busier than the rest. With 0 it reads what an earlier run made.

use std::error::Error;
use std::time::{Duration, Instant};

use epochal_client::{Client, Network, Options, Signer};
use epochal_protocol::{
    AccountId, ClientId, Mark, Operation, Position, Reference, RequestId, SecretKey, Sender, Sequence,
    Transfer,
};
use futures_util::{StreamExt, TryStreamExt, stream};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const OWNER: ClientId = ClientId(0);
const ME: Sender = Sender::Client(OWNER);
const DEADLINE: Duration = Duration::from_secs(600);
/// A localnet has the first ten, with money in them.
const FUNDED: u64 = 10;
const ACCOUNTS: u64 = 10_000;
const RECEIPTS: u64 = 20_000;
const AT_ONCE: usize = 4096;

/// Fractions that the golden ratio spreads evenly.
fn spread(nth: u64) -> f64 {
    (nth as f64 * 0.618_033_988_749_895).fract()
}

async fn fill(client: &Client, signer: &Signer, transfers: u64) -> Result<()> {
    let settle = async |operation| -> Result<()> {
        let receipt = client.submit(&signer.sign(&operation)?, DEADLINE).await?;
        assert!(receipt.is_done(), "{:?}", receipt.outcome());
        Ok(())
    };
    let currency = "EUR".parse()?;
    let opened = (FUNDED..ACCOUNTS).map(|_| settle(Operation::OpenAccount { currency }));
    stream::iter(opened).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    let transfer = |nth: u64| {
        let to = AccountId(FUNDED - 1 + ((ACCOUNTS - FUNDED) as f64).powf(spread(nth)) as u64);
        let reference =
            Reference(*blake3::hash(&nth.to_le_bytes()).as_bytes().first_chunk().expect("32 bytes"));
        let transfers = vec![Transfer { from: AccountId(nth % FUNDED), to, amount: 1, reference }];
        settle(Operation::Transfers { all_or_nothing: true, transfers })
    };
    stream::iter(0..transfers).map(transfer).buffer_unordered(AT_ONCE).try_collect().await
}

async fn time(what: &str, work: impl Future<Output = Result<usize>>) -> Result<()> {
    let began = Instant::now();
    let (count, took) = (work.await?, began.elapsed());
    println!("{what}: {count} in {took:.1?}, or {:.0} a second", count as f64 / took.as_secs_f64());
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [digest, endpoint, key_file, transfers] = &words[..] else {
        return Err("give DIGEST ENDPOINT KEY_FILE TRANSFERS".into());
    };
    let (endpoints, transfers) = (vec![endpoint.clone()], transfers.parse()?);
    let network = Network::discover(digest.parse()?, &endpoints).await?;
    let client = Client::new(network.clone(), endpoints, Options::default());
    if transfers > 0 {
        let key = SecretKey::from_seed(&hex::FromHex::from_hex(std::fs::read_to_string(key_file)?.trim())?);
        let signer = Signer::new(network.id(), key, ME, client.sequences(ME, DEADLINE).await?.next);
        fill(&client, &signer, transfers).await?;
    }
    let used = client.sequences(ME, DEADLINE).await?.next.0;
    // This waits for the node's index.
    client.statement(AccountId(0), None, Position(1), 1, DEADLINE).await?;

    for account in [0, FUNDED + 10, FUNDED + 100, ACCOUNTS - 10] {
        let statement = client.proved_statement(AccountId(account), Mark::default(), DEADLINE);
        time(&format!("lines of account {account}"), async { Ok(statement.await?.lines.len()) }).await?;
    }
    let feed = async {
        let (mut feed, mut entries) = (client.feed(OWNER, Position(1)), 0);
        loop {
            match feed.poll(DEADLINE).await?.chunk_by(|a, b| a.position == b.position).count() {
                0 => return Ok(entries),
                more => entries += more,
            }
        }
    };
    time("entries of the feed", feed).await?;
    let receipt = async |sequence| {
        let id = RequestId { sender: ME, sequence: Sequence(sequence) };
        client.receipt(id, DEADLINE).await.map(|found| assert!(found.is_some(), "{id:?} has no receipt"))
    };
    let scattered = (0..RECEIPTS).map(|nth| (spread(nth) * used as f64) as u64);
    for (order, sequences) in
        [("in order", Vec::from_iter(0..RECEIPTS.min(used))), ("at random", scattered.collect())]
    {
        let receipts =
            stream::iter(sequences).map(receipt).buffer_unordered(AT_ONCE).try_collect::<Vec<()>>();
        time(&format!("receipts {order}"), async { Ok(receipts.await?.len()) }).await?;
    }
    Ok(())
}
