//! How a node that its peers shut out asks the other banks' client APIs for the latest checkpoint.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use epochal_client::{Client, Network};
use epochal_node::Lookout;
use epochal_protocol::{Checkpoint, LightClient};

use crate::profile::{FILE_NAME, Profile};

const TIMEOUT: Duration = Duration::from_secs(10);

/// It uses the endpoints and the credential of the home's profile, and writes nothing.
pub fn of_home(home: &Path) -> Lookout {
    let profile = home.join(FILE_NAME);
    Arc::new(move |known| Box::pin(latest(profile.clone(), known)))
}

async fn latest(profile: PathBuf, known: Checkpoint) -> Option<Checkpoint> {
    let profile = Profile::read(&profile).ok()?;
    let client = Client::of_just(
        Network::new(LightClient::new(known).ok()?),
        profile.endpoints().ok()?,
        profile.options().ok()?,
    );
    // One endpoint's checkpoints are enough, however many others fail.
    _ = client.refresh(TIMEOUT).await;
    Some(client.network().light_client().latest().clone())
}
