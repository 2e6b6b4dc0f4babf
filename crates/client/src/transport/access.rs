//! What a client shows to each endpoint, and what it accepts from it.
//!
//! Any endpoint may be Byzantine. So nothing that one is sent is good at another, and a certificate that one supplied
//! vouches for no other.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use epochal_protocol::{AccessKey, Audience};
use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

/// In a file of certificates, this and a URL make a line that says whose the next ones are.
const LABEL: &str = "endpoint:";
/// Below a label, this line takes the place of certificates, and names the system's authorities.
const SYSTEM: &str = "authorities: system";

/// What it takes to be let in by a validator. A localnet needs none of it.
#[derive(Clone, Default)]
pub struct Options {
    /// The credential, as `epochal credential` wrote it. Each endpoint gets a token that is good there only. Any other text
    /// is a plain token, which is sent to the client's first endpoint and to no other.
    pub token: Option<String>,
    /// PEM certificates to accept for `https://` endpoints, in place of the system's. Those below a line `endpoint: URL` are
    /// for that endpoint only, and the line `authorities: system` there stands for the system's. If the file has any such label,
    /// each `https://` endpoint needs one. If it has none, its certificates are authorities for all.
    pub ca_pem: Option<Vec<u8>>,
}

impl Options {
    /// The token without what an editor may have put around it. A credential would otherwise pass for a plain token, and be sent.
    fn secret(&self) -> Option<&str> {
        self.token.as_deref().map(|token| token.trim_start_matches('\u{feff}').trim())
    }

    /// Whether the token is a plain one, which only the first endpoint gets.
    pub(crate) fn is_plain(&self) -> bool {
        self.secret().is_some_and(|secret| !AccessKey::is_meant_by(secret))
    }

    /// The credential, if the token is one.
    pub fn credential(&self) -> Option<AccessKey> {
        AccessKey::parse(self.secret()?)
    }

    /// The token that the credential signs for this endpoint, or else the plain token.
    pub fn token_for(&self, url: &str) -> Result<Option<String>, &'static str> {
        let Some(secret) = self.secret().filter(|secret| AccessKey::is_meant_by(secret)) else {
            return Ok(self.secret().map(String::from));
        };
        let key = AccessKey::parse(secret).ok_or("the credential is damaged")?;
        Ok(Some(key.token_for(&Audience::of(url).ok_or("it names no plain host")?).to_string()))
    }

    /// The PEM certificates to accept from this endpoint, or `None` for the system's. There are none if the file fails
    /// [`Self::check_certificates`], or lacks this endpoint's label.
    pub fn certificates_for(&self, url: &str) -> Option<String> {
        Certificates::of(self).for_endpoint(url)
    }

    /// Fails, and says why, if the file of certificates may have a label that cannot be read.
    pub fn check_certificates(&self) -> Result<(), String> {
        Certificates::of(self).check()
    }

    /// Fails, and says why, if no call to this endpoint could be made. Otherwise a slip in a spare endpoint shows only once the others fail.
    pub fn check_endpoint(&self, url: &str) -> Result<(), String> {
        self.check_endpoint_with(url, &Certificates::of(self))
    }

    pub(crate) fn check_endpoint_with(&self, url: &str, certificates: &Certificates) -> Result<(), String> {
        let unusable = |why| format!("cannot use `{url}`: {why}");
        check_url(url).map_err(|why| unusable(why) + "; write http://host:port or https://host:port")?;
        let token = self.token_for(url).map_err(unusable)?.unwrap_or_default();
        if token.chars().any(char::is_control) {
            return Err(unusable("the token is not one line of text"));
        }
        let pem = certificates
            .part_for(url)
            .map_err(|why| format!("cannot use the file of certificates: {why}"))?;
        if has_tls(url)
            && let Some(pem) = pem
        {
            let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
            if !found.is_ok_and(|found| RootCertStore::empty().add_parsable_certificates(found).0 > 0) {
                return Err(unusable("its part of the file of certificates is empty or damaged"));
            }
        }
        Ok(())
    }

    /// One endpoint's part of a file of certificates.
    pub fn label_certificates(url: &str, pem: &str) -> String {
        format!("{LABEL} {url}\n{pem}")
    }

    /// The same for an endpoint whose certificate the system's authorities have issued.
    pub fn label_system_authorities(url: &str) -> String {
        format!("{LABEL} {url}\n{SYSTEM}\n")
    }
}

/// gRPC has paths of its own. One that was dropped in silence could lead to another service behind the same proxy.
pub(super) fn check_url(url: &str) -> Result<(), &'static str> {
    Audience::of(url).ok_or("it has no known scheme, or names no plain host")?;
    let (address, _query) = url.split_once('?').unwrap_or((url, ""));
    if address.split('/').skip(3).all(str::is_empty) { Ok(()) } else { Err("an endpoint cannot have a path") }
}

fn has_tls(url: &str) -> bool {
    url.to_ascii_lowercase().starts_with("https:")
}

/// The file of certificates, if there is one. It is parsed once, since a client may have a thousand endpoints in it.
pub(crate) struct Certificates(Result<Option<Sections>, String>);

impl Certificates {
    pub fn of(options: &Options) -> Self {
        Self(options.ca_pem.as_deref().map(Sections::parse).transpose())
    }

    /// As [`Options::check_certificates`].
    pub fn check(&self) -> Result<(), String> {
        self.0.as_ref().map(drop).map_err(String::clone)
    }

    /// As [`Options::certificates_for`].
    pub fn for_endpoint(&self, url: &str) -> Option<String> {
        self.part_for(url).unwrap_or(Some(String::new()))
    }

    /// The certificates for this endpoint, or `None` for the system's. A missing label looks just like a misspelt one, which must
    /// not leave the endpoint to other authorities. So it is refused.
    fn part_for(&self, url: &str) -> Result<Option<String>, String> {
        let Some(Sections { common, own }) = self.0.as_ref()? else { return Ok(None) };
        let names_system =
            |part: &str| !part.contains("-----BEGIN") && part.lines().any(|line| line == SYSTEM);
        if own.is_empty() {
            return Ok(Some(common.clone()));
        }
        match Audience::of(url).and_then(|audience| own.get(&audience)) {
            Some(part) => Ok((!names_system(part)).then(|| part.clone())),
            None if has_tls(url) => Err(format!(
                "it has labels, but none for {url}; add the line `{LABEL} {url}`, and below it that endpoint's certificates or the line `{SYSTEM}`"
            )),
            None => Ok(None),
        }
    }
}

/// A file of certificates, cut at its labels.
#[derive(Default)]
struct Sections {
    /// What is above the first label.
    common: String,
    own: BTreeMap<Audience, String>,
}

impl Sections {
    /// A label that went unnoticed would make one bank's certificate an authority for others. So a line that may be meant as
    /// one is refused unless it is one.
    fn parse(bytes: &[u8]) -> Result<Self, String> {
        if bytes.contains(&0) {
            return Err("it is not text in UTF-8; save it as that".into());
        }
        // Labels and PEM are ASCII. This drops byte order marks and invisible spaces, wherever they are.
        let text: String =
            bytes.iter().filter(|byte| byte.is_ascii()).map(|byte| char::from(*byte)).collect();
        let mut sections = Self::default();
        let mut section = &mut sections.common;
        for (number, line) in (1..).zip(text.replace("\r\n", "\n").split(['\r', '\n']).map(str::trim)) {
            if let Some(audience) = label_in(line) {
                section = sections.own.entry(audience).or_default();
            } else if may_be_label(&line.to_ascii_lowercase()) {
                return Err(format!(
                    "line {number} is not like `{LABEL} https://host:port`, but may be meant so; correct it or delete it"
                ));
            } else if !line.is_empty() {
                section.extend([line, "\n"]);
            }
        }
        Ok(sections)
    }
}

fn label_in(line: &str) -> Option<Audience> {
    let (_, url) =
        line.split_once(':').filter(|(word, _)| word.trim_end().eq_ignore_ascii_case("endpoint"))?;
    Audience::of(url.trim_start())
}

/// Either the word or the URL survives a slip. Comments and what OpenSSL prints of a certificate may have other URLs.
fn may_be_label(line: &str) -> bool {
    let is_remark = line.starts_with('#') || line.contains("uri:") || line.starts_with("cps:");
    ((line.starts_with("endpoint") || has_misspelt_word(line)) && line.contains([':', '.']))
        || (line.contains("://") && (line.contains("endpoint") || !is_remark))
}

/// Whether the line is two words, of which the first is at most one slip from `endpoint`.
fn has_misspelt_word(line: &str) -> bool {
    let line = line.trim_start_matches(['#', ' ', '\t']);
    (7..=9).filter_map(|length| line.split_at_checked(length)).any(|(word, rest)| {
        let last = rest.trim_start_matches([':', ' ', '\t']);
        let right = word.bytes().zip(*b"endpoint").filter(|(a, b)| a == b).count();
        (is_one_slip(word, "endpoint") || word.len() == 8 && right >= 7)
            && (1..rest.len()).contains(&last.len())
            && !last.contains([' ', '\t'])
    })
}

/// Whether they differ by one character more or less, or by two that have changed places. Digits do not count.
fn is_one_slip(a: &str, b: &str) -> bool {
    let same = a.bytes().zip(b.bytes()).take_while(|(a, b)| a == b).count();
    let (a, b) = (&a.as_bytes()[same..], &b.as_bytes()[same..]);
    let adds =
        |long: &[u8], short| matches!(long, [more, rest @ ..] if rest == short && !more.is_ascii_digit());
    let swaps = matches!(a, [x, y, rest @ ..] if [&[*y, *x], rest].concat() == b && !x.is_ascii_digit());
    adds(a, b) || adds(b, a) || swaps
}

/// The addresses to dial in place of those that some URLs name.
pub type Routes = Arc<BTreeMap<String, SocketAddr>>;

/// One client's options and routes, and the endpoint to which a plain token is bound.
#[derive(Clone)]
pub struct Access {
    pub options: Arc<Options>,
    pub(crate) certificates: Arc<Certificates>,
    pub routes: Routes,
    first: Arc<OnceLock<String>>,
}

impl Access {
    pub fn new(options: Options) -> Self {
        let certificates = Arc::new(Certificates::of(&options));
        Self { options: Arc::new(options), certificates, routes: Routes::default(), first: Arc::default() }
    }

    /// Only the first call counts, so that a new list of endpoints cannot take a plain token elsewhere.
    pub fn bind(&self, first: Option<&String>) {
        if let Some(first) = first {
            self.first.get_or_init(|| first.clone());
        }
    }

    /// The bearer token to send to this endpoint.
    pub fn token_for(&self, url: &str) -> Result<Option<String>, &'static str> {
        let is_key = self.options.secret().is_some_and(AccessKey::is_meant_by);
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
    fn a_credential_is_never_sent_however_an_editor_saved_it() {
        let credential = format!("epochal-credential-{}", "07".repeat(32));
        let token_of =
            |token: String| Options { token: Some(token), ca_pem: None }.token_for(URLS[0]).unwrap();
        assert_eq!(token_of(format!("\u{feff} {credential}\r\n")), token_of(credential));
    }

    #[test]
    fn certificates_are_for_the_endpoint_that_their_label_names_or_the_file_is_refused() {
        for case in crate::shared_cases("certificates") {
            let text = case["text"].as_str().unwrap();
            let bytes = match case.get("encoding") {
                Some(_) => text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
                None => text.into(),
            };
            let options = Options { token: None, ca_pem: Some(bytes) };
            let bodies = |pem: String| {
                let blocks = pem.split("-----BEGIN CERTIFICATE-----\n").skip(1);
                Vec::from_iter(blocks.map(|block| block.split("\n-----END").next().unwrap().to_owned()))
            };
            let accepted = serde_json::json!(URLS.map(|url| options.certificates_for(url).map(bodies)));
            match case["accepted"].as_str() {
                Some(why) => {
                    assert!(options.check_certificates().unwrap_err().contains(why), "{case}");
                    assert_eq!(accepted, serde_json::json!([[], [], []]), "{case}");
                }
                None => assert_eq!(accepted, case["accepted"], "{case}"),
            }
        }
    }

    #[test]
    fn an_endpoint_has_the_same_audience_as_in_the_other_sdks() {
        for case in crate::shared_cases("endpoints") {
            let audience = Audience::of(case["url"].as_str().unwrap()).map(|audience| audience.to_string());
            assert_eq!(audience.as_deref(), case["audience"].as_str(), "{case}");
        }
    }
}
