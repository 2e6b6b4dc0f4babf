//! Decides what an S3 archive takes from the environment.
//!
//! A node may use several providers, and has one environment. So the endpoint and the credentials are each taken whole from one
//! source, and the environment's session token or the machine's role goes only to the provider that it belongs to.

use std::collections::{BTreeMap, HashMap};
use std::io;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::{Certificate, ClientOptions};

/// What an archive is opened for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It is the node's own archive.
    Own,
    /// It is a public archive, to which the node uploads.
    Publish,
    /// It is only read.
    Read,
}

/// The one setting that the S3 client does not know itself: a PEM file of authorities to trust besides the system's.
const CA_BUNDLE: &str = "ca_bundle";

/// The variables that choose a profile of Amazon's shared files.
const PROFILE_VARIABLES: [&str; 2] = ["AWS_PROFILE", "AWS_DEFAULT_PROFILE"];
/// This one names such a file, which every tool reads only if the environment has no credentials.
const SHARED_FILE_VARIABLE: &str = "AWS_SHARED_CREDENTIALS_FILE";

/// The settings of one source, or those that result from both.
#[derive(Default)]
pub(crate) struct Settings {
    values: HashMap<Key, String>,
    ca_bundle: Option<String>,
    /// The variable that asks for credentials from Amazon's shared files, which the S3 client cannot read.
    profile_variable: Option<String>,
}

impl Settings {
    /// Reads an archive's table in the config.
    pub fn of_table(table: &BTreeMap<String, String>) -> io::Result<Self> {
        let mut settings = Self::default();
        table.iter().try_for_each(|(name, value)| settings.insert(name, value))?;
        Ok(settings.normalised())
    }

    /// Reads the `AWS_*` variables. Other programs have some too, so unknown ones are passed over.
    pub fn of_environment(variables: impl IntoIterator<Item = (String, String)>) -> Self {
        let mut settings = Self::default();
        let mut names_file = false;
        for (name, value) in variables {
            if name.starts_with("AWS_") && !value.is_empty() {
                _ = settings.insert(&name.to_ascii_lowercase(), &value);
                names_file |= name == SHARED_FILE_VARIABLE && value != "/dev/null";
                if PROFILE_VARIABLES.contains(&&*name) {
                    settings.profile_variable = Some(name);
                }
            }
        }
        if names_file && !settings.has_credentials() {
            settings.profile_variable.get_or_insert(SHARED_FILE_VARIABLE.into());
        }
        settings.normalised()
    }

    fn insert(&mut self, name: &str, value: &str) -> io::Result<()> {
        if name.trim_start_matches("aws_") == CA_BUNDLE {
            self.ca_bundle = Some(value.into());
        } else {
            self.values.insert(name.parse()?, value.into());
        }
        Ok(())
    }

    /// Gives the endpoint and the region one name each, so that no other name for them can outrank another source.
    fn normalised(mut self) -> Self {
        if let Some(endpoint) = self.values.remove(&Key::S3Endpoint) {
            self.values.insert(Key::Endpoint, endpoint);
        }
        if let Some(region) = self.values.remove(&Key::DefaultRegion) {
            self.values.entry(Key::Region).or_insert(region);
        }
        self
    }

    fn endpoint(&self) -> Option<&str> {
        self.values.get(&Key::Endpoint).map(|url| url.trim_end_matches('/'))
    }

    /// Whether these settings name another endpoint than the environment does.
    pub fn is_elsewhere(&self, environment: &Self) -> bool {
        self.endpoint().is_some_and(|own| match environment.endpoint() {
            Some(other) => !own.eq_ignore_ascii_case(other),
            None => !is_amazon(own),
        })
    }

    /// Whether requests are to be signed, if these settings say.
    pub fn signs(&self) -> Option<bool> {
        let skips = self.values.get(&Key::SkipSignature)?.to_ascii_lowercase();
        Some(["false", "0", "off", "no", "n"].contains(&&*skips))
    }

    fn has_credentials(&self) -> bool {
        self.values.keys().any(is_credential)
    }

    /// A lasting key only signs, so an endpoint learns no secret from it.
    fn has_lasting_key(&self) -> bool {
        self.values.contains_key(&Key::AccessKeyId) && !self.values.contains_key(&Key::Token)
    }

    /// Whether there is a token, or a way to get one, with nothing to say whose it is.
    fn has_stray_token(&self) -> bool {
        self.endpoint().is_none() && self.has_credentials() && !self.has_lasting_key()
    }

    /// Completes an archive's own settings from the environment. `docs/operate/storage.md` states these rules.
    pub fn over(mut self, environment: Self, purpose: Purpose) -> io::Result<Self> {
        if let (None, Some(other)) = (self.endpoint(), environment.endpoint())
            && self.has_credentials()
        {
            return Err(io::Error::other(format!(
                "its settings have credentials and no `endpoint`, and the environment names {other}; \
                 add the `endpoint` that those credentials are for"
            )));
        }
        let is_same_provider = !self.is_elsewhere(&environment);
        let may_borrow = match purpose {
            _ if is_same_provider || self.signs() == Some(true) => true,
            Purpose::Own
                if !self.has_credentials() && self.signs().is_none() && environment.has_stray_token() =>
            {
                return Err(io::Error::other(
                    "the environment has a session token or a role and names no endpoint, so that may be Amazon's; \
                     give the archive its own keys or, if that is for its endpoint, `skip_signature = \"false\"`",
                ));
            }
            Purpose::Own | Purpose::Publish => environment.has_lasting_key(),
            Purpose::Read => false,
        };
        let borrows = may_borrow && !self.has_credentials();
        let lacks_credentials = borrows || (purpose == Purpose::Own && !self.has_credentials());
        if lacks_credentials
            && self.signs().or(environment.signs()) != Some(false)
            && let Some(variable) = &environment.profile_variable
        {
            return Err(io::Error::other(format!(
                "{variable} is set, and profiles are not read, so other credentials would be used; unset it, or give the \
                 archive its own keys (`aws configure export-credentials --format env` prints a profile's)"
            )));
        }
        let mut taken = environment.values;
        taken.retain(|key, _| {
            match key {
                Key::Bucket => false,
                Key::Endpoint | Key::Region | Key::Client(_) => true,
                _ if *key == Key::SkipSignature || is_credential(key) => borrows,
                // These include the keys for encryption, which are sent as they are.
                _ => (borrows && is_same_provider) || purpose == Purpose::Own,
            }
        });
        self.values = taken.into_iter().chain(self.values).collect();
        // A client that has no credentials and signs asks the cloud's metadata service for the machine's role.
        let takes_role = borrows && purpose != Purpose::Read;
        if !self.has_credentials() && !takes_role {
            self.values.entry(Key::SkipSignature).or_insert("true".into());
        }
        // A bucket with Object Lock refuses an upload that has no checksum.
        if self.values.entry(Key::Checksum).or_insert("sha256".into()) == "none" {
            self.values.remove(&Key::Checksum);
        }
        Ok(Self { ca_bundle: self.ca_bundle.or(environment.ca_bundle), ..self })
    }

    /// A builder of a client with just these settings.
    pub fn builder(self, bucket: &str) -> io::Result<AmazonS3Builder> {
        let authorities = self.ca_bundle.as_deref().map(read_authorities).transpose()?.unwrap_or_default();
        let options =
            authorities.into_iter().fold(ClientOptions::new(), ClientOptions::with_root_certificate);
        let builder = AmazonS3Builder::new().with_client_options(options).with_bucket_name(bucket);
        Ok(self.values.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value)))
    }
}

/// Whether a setting is part of a credential, or says where to get one.
fn is_credential(key: &Key) -> bool {
    matches!(
        key,
        Key::AccessKeyId
            | Key::SecretAccessKey
            | Key::Token
            | Key::MetadataEndpoint
            | Key::ContainerCredentialsRelativeUri
            | Key::ContainerCredentialsFullUri
            | Key::ContainerAuthorizationTokenFile
            | Key::WebIdentityTokenFile
            | Key::RoleArn
            | Key::RoleSessionName
            | Key::StsEndpoint
    )
}

/// Whether an endpoint is Amazon's S3. Its customers' own servers also have names under `amazonaws.com`, such as
/// `s3-x.eu-west-1.elb.amazonaws.com`, so the name must end with the service and at most a region.
fn is_amazon(endpoint: &str) -> bool {
    let Ok(url) = url::Url::parse(endpoint) else { return false };
    let Some(name) = url.domain().and_then(|name| name.strip_suffix(".amazonaws.com")) else { return false };
    let is_region =
        |label: &str| label.matches('-').count() >= 2 && label.ends_with(|c: char| c.is_ascii_digit());
    let mut labels =
        name.rsplit('.').skip_while(|label| ["vpce", "dualstack"].contains(label) || is_region(label));
    url.scheme() == "https" && matches!(labels.next(), Some("s3" | "s3-fips"))
}

fn read_authorities(path: &str) -> io::Result<Vec<Certificate>> {
    let flaw =
        |why: &dyn std::fmt::Display| io::Error::other(format!("cannot use the CA bundle {path}: {why}"));
    let pem = std::fs::read_to_string(path).map_err(|error| flaw(&error))?;
    let pem = pem.trim_start_matches('\u{feff}').as_bytes();
    let authorities = Certificate::from_pem_bundle(pem).map_err(|error| flaw(&error))?;
    if authorities.is_empty() { Err(flaw(&"it holds no certificate in PEM")) } else { Ok(authorities) }
}

/// These tests build no client, so they send nothing.
#[cfg(test)]
mod tests {
    use super::Purpose::{Own, Publish, Read};
    use super::*;

    const LASTING: &str = "AWS_ACCESS_KEY_ID=node AWS_SECRET_ACCESS_KEY=node";
    const SESSION: &str = "AWS_ACCESS_KEY_ID=node AWS_SECRET_ACCESS_KEY=node AWS_SESSION_TOKEN=node";
    const ROLE: &str = "AWS_ROLE_ARN=node AWS_WEB_IDENTITY_TOKEN_FILE=node";
    const ELSEWHERE: &str = "endpoint=https://other.example";

    fn merge(table: &str, environment: &str, purpose: Purpose) -> io::Result<Settings> {
        let pairs = |text: &str| {
            let pairs = text.split_whitespace().map(|pair| pair.split_once('=').unwrap());
            BTreeMap::from_iter(pairs.map(|(name, value)| (name.to_owned(), value.to_owned())))
        };
        Settings::of_table(&pairs(table))?.over(Settings::of_environment(pairs(environment)), purpose)
    }

    fn has_the_nodes_secrets(settings: &Settings) -> bool {
        settings.values.values().any(|value| value == "node")
    }

    #[test]
    fn an_archives_endpoint_and_region_outrank_the_environments_by_any_name() {
        for variable in ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"] {
            let environment =
                format!("{variable}=https://env.example AWS_REGION=env AWS_BUCKET=env {LASTING}");
            let settings = merge(&format!("{ELSEWHERE} default_region=own"), &environment, Own).unwrap();
            assert!(settings.values.values().all(|value| !value.contains("env")));
            assert!(has_the_nodes_secrets(&settings));
            assert_eq!(merge("", &environment, Own).unwrap().endpoint(), Some("https://env.example"));
        }
    }

    #[test]
    fn an_archive_with_its_own_keys_gets_no_part_of_the_environments() {
        for (endpoint, purpose) in [(ELSEWHERE, Own), (ELSEWHERE, Publish), ("", Read), ("", Own)] {
            let table = format!("{endpoint} access_key_id=own secret_access_key=own");
            let settings =
                merge(&table, &format!("{SESSION} {ROLE} AWS_SKIP_SIGNATURE=true"), purpose).unwrap();
            assert!(!has_the_nodes_secrets(&settings) && settings.signs().is_none());
        }
    }

    #[test]
    fn an_archives_own_keys_do_not_go_to_the_environments_endpoint() {
        let merged =
            merge("access_key_id=a secret_access_key=b", "AWS_ENDPOINT_URL=https://env.example", Own);
        assert!(merged.err().unwrap().to_string().contains("add the `endpoint`"));
    }

    #[test]
    fn another_provider_gets_no_token_role_or_encryption_key() {
        let named = format!("{SESSION} AWS_ENDPOINT_URL=https://env.example");
        let encrypting = format!("{LASTING} AWS_SSE_CUSTOMER_KEY_BASE64=node");
        let cases = [(SESSION, Read), (SESSION, Publish), (ROLE, Read), (ROLE, Publish), ("", Publish)];
        for (environment, purpose) in cases.into_iter().chain([("", Own), (&named, Own), (&encrypting, Read)])
        {
            for table in [ELSEWHERE, "endpoint=https://s3-x.eu-west-1.elb.amazonaws.com"] {
                let settings = merge(table, environment, purpose).unwrap();
                assert!(!has_the_nodes_secrets(&settings), "{environment} {purpose:?}");
                assert_eq!(settings.signs(), Some(false), "{environment} {purpose:?}");
            }
        }
    }

    #[test]
    fn a_public_archive_elsewhere_is_lent_a_lasting_key_and_not_the_key_for_encryption() {
        let settings =
            merge(ELSEWHERE, &format!("{LASTING} AWS_SSE_CUSTOMER_KEY_BASE64=sse"), Publish).unwrap();
        assert!(has_the_nodes_secrets(&settings) && settings.values.values().all(|value| value != "sse"));
    }

    #[test]
    fn the_nodes_own_archive_elsewhere_gets_no_token_that_may_be_amazons() {
        for environment in [SESSION, ROLE, "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI=node"] {
            let why = merge(ELSEWHERE, environment, Own).err().expect("it is refused").to_string();
            assert!(why.contains("skip_signature"), "{why}");
        }
    }

    #[test]
    fn the_environments_credentials_reach_the_provider_that_they_are_for() {
        let named = format!("{SESSION} AWS_ENDPOINT_URL=https://other.example/");
        for (table, environment, purpose) in [
            ("", SESSION, Read),
            ("endpoint=https://bucket.vpce-1a.s3.eu-west-1.vpce.amazonaws.com", ROLE, Read),
            (ELSEWHERE, &named, Read),
            (ELSEWHERE, LASTING, Publish),
            ("endpoint=https://other.example skip_signature=false", SESSION, Own),
            ("endpoint=https://other.example skip_signature=false", SESSION, Read),
        ] {
            let settings = merge(table, environment, purpose).unwrap();
            assert!(
                has_the_nodes_secrets(&settings) && settings.signs() != Some(false),
                "{table} {purpose:?}"
            );
        }
    }

    #[test]
    fn without_keys_a_reader_does_not_sign_and_a_writer_takes_the_machines_role() {
        let signs =
            |table, purpose| merge(table, "AWS_SESSION_TOKEN=", purpose).unwrap().signs() != Some(false);
        assert!(!signs("", Read));
        assert!(signs("", Own) && signs("", Publish) && signs("skip_signature=false", Read));
    }

    #[test]
    fn a_profile_is_refused_by_name_where_other_credentials_would_take_its_place() {
        let with_keys = format!("AWS_PROFILE=bank {LASTING}");
        for environment in
            ["AWS_PROFILE=bank", "AWS_DEFAULT_PROFILE=bank", "AWS_SHARED_CREDENTIALS_FILE=/keys", &with_keys]
        {
            for purpose in [Own, Publish, Read] {
                let why = merge("", environment, purpose).err().expect("it is refused").to_string();
                assert!(why.starts_with(environment.split('=').next().unwrap()), "{why}");
            }
        }
        assert!(
            merge(ELSEWHERE, &with_keys, Own).is_err() && merge(ELSEWHERE, "AWS_PROFILE=bank", Own).is_err()
        );
    }

    #[test]
    fn a_profile_does_not_stop_an_archive_that_takes_no_credentials_from_the_environment() {
        for (table, purpose) in [
            ("access_key_id=own secret_access_key=own", Own),
            ("skip_signature=true", Read),
            (ELSEWHERE, Read),
        ] {
            assert!(merge(table, "AWS_PROFILE=bank", purpose).is_ok(), "{table}");
        }
        assert!(merge("", &format!("AWS_PROFILE= AWS_SHARED_CREDENTIALS_FILE=/keys {LASTING}"), Own).is_ok());
    }

    #[test]
    fn the_checksum_can_be_left_out_for_a_store_that_refuses_it() {
        assert!(!merge("checksum_algorithm=none", LASTING, Own).unwrap().values.contains_key(&Key::Checksum));
    }
}
