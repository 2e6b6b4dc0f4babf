//! Times proved balances on a localnet: `read_speed DIGEST ENDPOINT ACCOUNTS READS AT_ONCE`.
//!
//! A few of the accounts are far busier than the rest.

use std::time::{Duration, Instant};

use epochal_client::{Client, Network, Options};
use epochal_protocol::AccountId;
use futures_util::{StreamExt, TryStreamExt, stream};

const DEADLINE: Duration = Duration::from_secs(60);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [digest, endpoint, accounts, reads, at_once] = &words[..] else {
        return Err("give DIGEST ENDPOINT ACCOUNTS READS AT_ONCE".into());
    };
    let (endpoints, accounts, reads) =
        (vec![endpoint.clone()], accounts.parse::<f64>()?, reads.parse::<u32>()?);
    let client =
        Client::new(Network::discover(digest.parse()?, &endpoints).await?, endpoints, Options::default());
    client.balance(AccountId(0), DEADLINE).await?;

    let read = async |nth: u32| {
        // The golden ratio spreads the exponents evenly, which gives Zipf's law.
        let account = AccountId(accounts.powf((f64::from(nth) * 0.618_033_988_749_895).fract()) as u64 - 1);
        client
            .balance(account, DEADLINE)
            .await
            .map(|read| assert!(read.account.is_some(), "there is no account {account}"))
    };
    let began = Instant::now();
    stream::iter(0..reads).map(read).buffer_unordered(at_once.parse()?).try_collect::<()>().await?;
    println!("{:?} for each read", began.elapsed() / reads);
    Ok(())
}
