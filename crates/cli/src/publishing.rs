//! What a member lists on the ledger so that clients find its nodes, and so that every bank lets its callers in.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use epochal_client::Options;
use epochal_node::Home;
use epochal_protocol::limits::{MAX_ENDPOINTS, MAX_ENDPOINTS_BYTES};
use epochal_protocol::{AccessRole, ApiEndpoint, ClientId, ListedCredential, Operation, PublicKey, Time};

use crate::contact::Endpoint;
use crate::credentials::key_in;
use crate::files;
use crate::home::OWN_TOKEN;
use crate::profile::{Profile, USUAL_HOME};

#[derive(clap::Args)]
pub struct EndpointArgs {
    /// Where clients reach the member's nodes, the preferred one first [default: the home's `api_url`, with its certificates]
    #[arg(value_name = "URL")]
    urls: Vec<String>,
    /// The PEM certificates that clients must accept there, written as for --ca-file [default: the system's authorities]
    #[arg(long, value_name = "FILE", requires = "urls")]
    certificates: Option<PathBuf>,
    /// The node's folder, if no URL is given
    #[arg(long, env = "EPOCHAL_HOME", default_value = USUAL_HOME, value_name = "DIR")]
    home: PathBuf,
}

impl EndpointArgs {
    pub fn operation(self) -> Result<Operation> {
        if self.urls.is_empty() {
            let own =
                Endpoint::of(&Home::at(self.home))?.context("give a URL, or set `api_url` in config.toml")?;
            return set_endpoints(&[own]);
        }
        let options =
            Options { token: None, ca_pem: self.certificates.as_deref().map(files::read).transpose()? };
        options.check_certificates().map_err(|why| anyhow!("cannot use --certificates: {why}"))?;
        let endpoint = |url: String| {
            let certificates = options.certificates_for(&url).filter(|pem| pem.contains("BEGIN CERTIFICATE"));
            ensure!(certificates.is_some() || options.ca_pem.is_none(), "--certificates has none for {url}");
            Ok(Endpoint { url, certificates })
        };
        set_endpoints(&self.urls.into_iter().map(endpoint).collect::<Result<Vec<_>>>()?)
    }
}

pub fn set_endpoints(endpoints: &[Endpoint]) -> Result<Operation> {
    let endpoints: Vec<_> = endpoints.iter().map(Endpoint::listed).collect::<Result<_>>()?;
    ensure!(
        ApiEndpoint::are_sound(&endpoints),
        "give at most {MAX_ENDPOINTS} URLs like https://host:port, which take at most {MAX_ENDPOINTS_BYTES} bytes with their certificates"
    );
    Ok(Operation::SetEndpoints { endpoints })
}

/// The public half of a credential, from its hexadecimal digits or from its file.
pub fn credential_key(text: &str) -> Result<PublicKey> {
    text.parse().or_else(|_| key_in(text.as_ref()))
}

/// Without a `client` to pay for, it reads all.
pub fn set_credential(key: PublicKey, client: Option<ClientId>, expires: Option<Time>) -> Operation {
    let role = client.map_or(AccessRole::Member, |client| AccessRole::Pay { client });
    Operation::SetCredential { credential: ListedCredential { key, role, expires } }
}

/// What lists the credential and the endpoint of the node whose profile this is. There is nothing for any other profile, or for
/// one that joined with a sponsor's token, since its credential and its first endpoint may be another bank's.
pub fn of_own_node(profile: &Profile) -> Result<Vec<Operation>> {
    let is_own = profile.token_file.as_ref().is_some_and(|file| file.ends_with(OWN_TOKEN));
    let options = profile.options()?;
    let (true, Some(url), Some(key)) = (is_own, profile.endpoints.first(), options.credential()) else {
        return Ok(Vec::new());
    };
    let endpoint = Endpoint { url: url.clone(), certificates: options.certificates_for(url) };
    Ok(vec![set_credential(key.0.public(), None, None), set_endpoints(&[endpoint])?])
}
