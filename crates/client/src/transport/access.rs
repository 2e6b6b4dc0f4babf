//! What a client shows to each endpoint, and what it accepts from it.
//!
//! Any endpoint may be Byzantine. So nothing that one is sent is good at another, and a certificate that one supplied
//! vouches for no other.

use std::sync::{Arc, OnceLock};

use epochal_protocol::{AccessKey, Audience};

/// In a file of certificates, this and a URL make a line that says whose the next ones are.
const LABEL: &str = "endpoint:";

/// What it takes to be let in by a validator. A localnet needs none of it.
#[derive(Clone, Default)]
pub struct Options {
    /// The credential, as `epochal credential` wrote it. Each endpoint gets a token that is good there only. Any other text
    /// is a plain token, which is sent to the client's first endpoint and to no other.
    pub token: Option<String>,
    /// PEM certificates to accept for `https://` endpoints, in place of the system's. Those below a line `endpoint: URL` are
    /// for that endpoint only. Those above the first such line are authorities, for every endpoint that has no line.
    pub ca_pem: Option<Vec<u8>>,
}

impl Options {
    /// The token that the credential signs for this endpoint, or else the plain token.
    pub fn token_for(&self, url: &str) -> Result<Option<String>, &'static str> {
        let Some(secret) = self.token.as_deref().filter(|secret| AccessKey::is_meant_by(secret)) else {
            return Ok(self.token.clone());
        };
        let key = AccessKey::parse(secret.trim_end()).ok_or("the credential is damaged")?;
        Ok(Some(key.token_for(&Audience::of(url).ok_or("it names no plain host")?).to_string()))
    }

    /// The PEM certificates to accept from this endpoint, or `None` for the system's.
    pub fn certificates_for(&self, url: &str) -> Option<String> {
        let (text, audience) = (String::from_utf8_lossy(self.ca_pem.as_deref()?), Audience::of(url));
        let (mut common, mut own, mut is_own) = (String::new(), None, None);
        for line in text.split_inclusive('\n') {
            match (line.trim_start().strip_prefix(LABEL), is_own) {
                (Some(url), _) => {
                    let is_named = audience.is_some() && Audience::of(url.trim()) == audience;
                    is_own = Some(is_named);
                    own = own.or(is_named.then(String::new));
                }
                (None, None) => common += line,
                (None, Some(true)) => *own.get_or_insert_default() += line,
                (None, Some(false)) => {}
            }
        }
        own.or((is_own.is_none() || common.contains("-----BEGIN")).then_some(common))
    }

    /// One endpoint's part of a file of certificates.
    pub fn label_certificates(url: &str, pem: &str) -> String {
        format!("{LABEL} {url}\n{pem}")
    }
}

/// One client's options, and the endpoint to which a plain token is bound.
#[derive(Clone)]
pub struct Access {
    pub options: Arc<Options>,
    first: Arc<OnceLock<String>>,
}

impl Access {
    pub fn new(options: Options) -> Self {
        Self { options: Arc::new(options), first: Arc::default() }
    }

    /// Only the first call counts, so that a new list of endpoints cannot take a plain token elsewhere.
    pub fn bind(&self, first: Option<&String>) {
        if let Some(first) = first {
            self.first.get_or_init(|| first.clone());
        }
    }

    /// The bearer token to send to this endpoint.
    pub fn token_for(&self, url: &str) -> Result<Option<String>, &'static str> {
        let is_key = self.options.token.as_deref().is_some_and(AccessKey::is_meant_by);
        let is_first = self.first.get().is_some_and(|first| first == url);
        if is_key || is_first { self.options.token_for(url) } else { Ok(None) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const URLS: [&str; 3] = ["https://a:1", "https://b:1", "https://c:1"];

    #[test]
    fn a_plain_token_goes_to_the_first_endpoint_and_a_damaged_key_nowhere() {
        let access = Access::new(Options { token: Some("plain".into()), ca_pem: None });
        URLS.into_iter().for_each(|url| access.bind(Some(&url.into())));
        assert_eq!(URLS.map(|url| access.token_for(url).unwrap()), [Some("plain".into()), None, None]);
        let damaged = Options { token: Some("epochal-credential-07".into()), ca_pem: None };
        assert!(damaged.token_for(URLS[0]).is_err());
    }

    #[test]
    fn certificates_are_for_the_endpoint_that_their_label_names() {
        let accepted = |text: &str| {
            let options = Options { token: None, ca_pem: Some(text.into()) };
            URLS.map(|url| options.certificates_for(url).unwrap_or("system".into()))
        };
        let labelled = "endpoint: https://A:1/\nA\nendpoint: https://b:1\nB\nendpoint: c\nC\n";
        assert_eq!(accepted(labelled), ["A\n", "B\n", "system"]);
        assert_eq!(accepted(&format!("-----BEGIN\n{labelled}")), ["A\n", "B\n", "-----BEGIN\n"]);
        assert_eq!(accepted(""), ["", "", ""]);
    }
}
