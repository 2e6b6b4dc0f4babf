//! Where a profile's trust starts: at its trust file, or else at its digest.

use std::time::Duration;

use epochal_protocol::{Hash, LightClient};

use super::error::ProfileError;
use super::profile::Profile;
use crate::{Client, Error, Network, Options, Stage, now, trust_file};

/// How long to wait in an outage, before looking for a first checkpoint again.
const DISCOVERY_RETRY: Duration = Duration::from_millis(250);

/// A client of the profile's endpoints, which keeps nothing on disk yet.
pub async fn client(profile: &Profile, options: Options, timeout: Duration) -> Result<Client, ProfileError> {
    let endpoints = profile.endpoints.clone();
    if endpoints.is_empty() {
        return Err(ProfileError::Invalid("the profile names no `endpoints`".into()));
    }
    let network = match profile.saved_trust(profile.digest.filter(|_| !profile.is_digest_given))? {
        Some(saved) => match profile.digest.filter(|_| profile.is_digest_given) {
            Some(digest) => obey(digest, saved, &endpoints, &options, timeout).await?,
            None => Network::new(saved),
        },
        None => {
            let digest = profile.digest.ok_or(ProfileError::NoTrust)?;
            let network =
                through_outage(timeout, || Network::discover_with(digest, &endpoints, &options)).await?;
            // The file must list the digest before a later checkpoint is pinned. A failure shows at the next save.
            if let Some(path) = &profile.trust_file {
                let _ = trust_file::merge(&network.light_client(), path);
            }
            network
        }
    };
    Ok(match profile.follow_committee {
        Some(false) => Client::of_just(network, endpoints, options),
        _ => Client::new(network, endpoints, options),
    })
}

/// Repeats a search such as [`Network::find_checkpoint`] until enough endpoints answer it, or the time is up.
pub async fn through_outage<T, F>(timeout: Duration, search: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let mut reason = "no endpoint gave its checkpoints".to_owned();
    let repeat = async {
        loop {
            match search().await {
                Err(Error::Unknown { reason: latest, .. }) => reason = latest,
                found => return found,
            }
            tokio::time::sleep(DISCOVERY_RETRY).await;
        }
    };
    let found = tokio::time::timeout(timeout, repeat).await;
    found.unwrap_or(Err(Error::Unknown { code: None, stage: Stage::NotSent, reason }))
}

/// Holds a digest that was given for this run against a trust file. What the file knows beyond the digest still counts, unless
/// the two disagree.
async fn obey(
    digest: Hash,
    mut saved: LightClient,
    endpoints: &[String],
    options: &Options,
    timeout: Duration,
) -> Result<Network, ProfileError> {
    let heard = saved.heard().iter().map(|certified| &certified.checkpoint);
    let known =
        heard.chain([saved.pinned()]).find(|known| known.digest() == digest).map(|known| known.epoch());
    if let Some(epoch) = known {
        saved.pin(epoch);
        return Ok(Network::new(saved));
    }
    let given = through_outage(timeout, || Network::find_checkpoint(digest, endpoints, options)).await?;
    let epoch = given.pinned().epoch();
    if epoch > saved.latest().epoch() {
        given.check(now()).map_err(Error::Trust)?;
        return Ok(Network::new(given));
    }
    let network = Network::new(saved);
    let client = Client::of_just(network.clone(), endpoints.to_vec(), options.clone());
    let is_ancestor = epoch < network.light_client().pinned().epoch()
        && client
            .checkpoints(epoch, timeout)
            .await?
            .first()
            .is_some_and(|ours| ours.checkpoint.digest() == digest);
    if !is_ancestor {
        let advice = "the trust file follows a history that this digest rules out; replace it with `epochal trust renew DIGEST`";
        return Err(ProfileError::Invalid(advice.into()));
    }
    Ok(network)
}
