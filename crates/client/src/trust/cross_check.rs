//! Holds several validators' checkpoints against ours, so that one honest validator is enough to reveal a
//! close that the others hide, or a fork.

use epochal_api::GetStatusRequest;
use epochal_protocol::{CertifiedCheckpoint, Checkpoint, Epoch, Invalid, LightClient};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::policy::Validator;
use crate::transport::attempt::AttemptError;
use crate::transport::clock;
use crate::transport::connection::Connection;
use crate::trust::network::Ancestor;
use crate::vouching::Answer;
use crate::{Network, Rejection, limits};

/// Asks one endpoint in a poll. Trust has taken its checkpoints by the time that this returns.
pub async fn ask(network: &Network, connection: &Connection) -> Answer {
    let began = clock::now();
    let compared = compare(network, connection).await;
    if compared.is_ok() {
        connection.endpoint.health().on_polled(clock::now() - began);
    }
    match compared {
        Ok(true) => Answer::Vouches,
        Ok(false) => Answer::Unsure,
        Err(AttemptError::Rejected(Rejection::Token, _)) => Answer::Rejects,
        Err(error) => {
            // Calls then go straight to those that are up, however many are not.
            if let Some(fault) = error.fault() {
                connection.endpoint.health().eject(clock::now(), fault);
            }
            Answer::Fails
        }
    }
}

/// Whether the validator says that it has caught up, and names our latest checkpoint by its digest. That is all that it would say by
/// sending the checkpoint, so a large committee's validators are asked this first.
async fn names_our_checkpoint(network: &Network, connection: &Connection) -> Result<bool, AttemptError> {
    let committee = network.current().committee().clone();
    if committee.seats().len() <= limits::SHORT_CHECKPOINT_SEATS {
        return Ok(false);
    }
    let mut api = connection.api()?.max_decoding_message_size(limits::MAX_STATUS_BYTES);
    let call = timeout(
        limits::BACKGROUND_TIMEOUT,
        api.get_status(GetStatusRequest { brief: true, ..Default::default() }),
    );
    let status = call.await.map_err(|_| AttemptError::Broken("it does not answer".into()))??.into_inner();
    Ok(status.serving && status.checkpoint == committee.checkpoint().to_string())
}

/// Returns whether the validator says that it has caught up.
async fn compare(network: &Network, connection: &Connection) -> Result<bool, AttemptError> {
    if names_our_checkpoint(network, connection).await? {
        return Ok(true);
    }
    let ours = network.current().latest().epoch();
    let (mut page, theirs, is_caught_up) = connection.latest_checkpoints(ours).await?;
    if page.is_empty() {
        // It is behind us, or else we were led down a rival history that is longer than the true one.
        let (last, _) = connection.checkpoints(Epoch(theirs.min(ours).0.saturating_sub(1))).await?;
        return network.update_or_find_fork(last, connection).await.map(|()| is_caught_up);
    }
    while let Some(next) = page.last().map(|certified| certified.checkpoint.epoch().next()) {
        network.update_or_find_fork(page, connection).await?;
        if next >= theirs {
            break;
        }
        (page, _) = connection.checkpoints(next).await?;
    }
    Ok(is_caught_up)
}

/// The page of checkpoints from that epoch on, once it is known to be of the trusted history and truly signed.
pub async fn fetch_trusted(
    network: &Network,
    connection: &Connection,
    from: Epoch,
) -> Result<Vec<CertifiedCheckpoint>, AttemptError> {
    let light_client = network.current();
    if from > light_client.latest().epoch().next() {
        compare(network, connection).await?;
    }
    let (page, _) = connection.checkpoints(from).await?;
    if page.is_empty() && from <= light_client.latest().epoch() {
        return Err(AttemptError::not_yet());
    }
    // Trust has nothing to say of what came before its pinned checkpoint, but the digests lead there. They are kept, so
    // that no later page takes the same walk.
    let (mut stretch, mut walked, pinned) =
        (page.clone(), Vec::<(Epoch, Ancestor)>::new(), light_client.pinned());
    let broken = || AttemptError::Invalid("its checkpoints do not follow one another".into());
    while let Some(last) = stretch.last().map(|certified| certified.checkpoint.epoch()) {
        for CertifiedCheckpoint { checkpoint, .. } in &stretch {
            if let Some((_, parent)) = walked.last_mut() {
                parent.precedes_recovery = checkpoint.recovers_from(parent.digest);
                if !parent.precedes_recovery && checkpoint.previous != parent.digest {
                    return Err(broken());
                }
            }
            walked.push((
                checkpoint.epoch(),
                Ancestor { digest: checkpoint.digest(), precedes_recovery: false },
            ));
        }
        network.update_or_find_fork(stretch, connection).await?;
        if last >= pinned.epoch() || network.ancestors().contains_key(&last) {
            break;
        }
        (stretch, _) = connection.checkpoints(last.next()).await?;
        if stretch.is_empty() {
            return Err(AttemptError::not_yet());
        }
    }
    {
        let mut ancestors = network.ancestors();
        for (epoch, Ancestor { digest, .. }) in &walked {
            let known = ancestors.get(epoch).map(|known| known.digest);
            let known = known.or_else(|| (*epoch == pinned.epoch()).then(|| pinned.digest()));
            if known.is_some_and(|known| known != *digest) {
                return Err(broken());
            }
        }
        for (epoch, ancestor) in walked.into_iter().take_while(|(epoch, _)| *epoch < pinned.epoch()) {
            ancestors.entry(epoch).or_insert(ancestor);
        }
    }
    verify_signatures(network, connection, page).await
}

/// A checkpoint's digest does not cover its signatures, so a validator can spoil those of a true checkpoint. Trust has
/// checked only the copies that it heard. A node that passed on a spoiled copy would be taken for Byzantine.
async fn verify_signatures(
    network: &Network,
    connection: &Connection,
    page: Vec<CertifiedCheckpoint>,
) -> Result<Vec<CertifiedCheckpoint>, AttemptError> {
    let Some(first) = page.first() else { return Ok(page) };
    let light_client = network.current();
    let parent = match first.checkpoint.epoch().0.checked_sub(1).map(Epoch) {
        Some(epoch) => Some(checkpoint_of(epoch, &light_client, connection).await?),
        None => None,
    };
    let network = network.clone();
    let verify = move || {
        let mut parent = parent.as_ref();
        for certified in &page {
            let precedes_recovery = network
                .ancestors()
                .get(&certified.checkpoint.epoch())
                .is_some_and(|known| known.precedes_recovery);
            verify_one(certified, parent, precedes_recovery, &light_client)?;
            parent = Some(&certified.checkpoint);
        }
        Ok(page)
    };
    spawn_blocking(verify).await.map_err(|error| AttemptError::Broken(error.to_string()))?
}

/// One that is fetched is not yet verified. Its child names its digest, which `verify_one` checks.
async fn checkpoint_of(
    epoch: Epoch,
    light_client: &LightClient,
    connection: &Connection,
) -> Result<Checkpoint, AttemptError> {
    if let Some(known) = light_client.known(epoch) {
        return Ok(known.clone());
    }
    let (page, _) = connection.checkpoints(epoch).await?;
    Ok(page.into_iter().next().ok_or_else(AttemptError::not_yet)?.checkpoint)
}

fn verify_one(
    certified: &CertifiedCheckpoint,
    parent: Option<&Checkpoint>,
    precedes_recovery: bool,
    light_client: &LightClient,
) -> Result<(), Invalid> {
    match parent {
        None if certified.is_unsigned() => Ok(()),
        None => Err(Invalid::Shape("genesis has no signatures")),
        Some(_) if light_client.heard().iter().any(|heard| **heard == *certified) => Ok(()),
        Some(parent) => certified.verify_as_ancestor(parent, precedes_recovery),
    }
}
