//! The callers that are let in, and what each must show: a token, a client certificate, or both.
//!
//! A [`Callers`] is one reading of the configuration, and is replaced whole. A credential that stays as it was keeps its [`Pass`],
//! so a reload ends only the reads of those that it changes.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use epochal_protocol::is_name;
use tokio::sync::SetOnce;

use crate::caller::Caller;
use crate::config::{CallerConfig, read_text};

const MIN_TOKEN_BYTES: usize = 20;

/// One way in for one caller.
pub struct Pass {
    pub caller: Caller,
    credential: Credential,
    /// It is not while the gateway prepares for a new caller or credential.
    pub is_ready: bool,
    /// Set when it is revoked, or its caller's rights change.
    pub ended: SetOnce<()>,
    /// Its fields in a line of the audit trail.
    pub label: String,
}

/// What must be shown. It has at least one part.
#[derive(Clone, PartialEq, Eq)]
struct Credential {
    /// Tokens are found by their hashes, so that the time of a search tells nothing of any.
    token: Option<blake3::Hash>,
    certificate_name: Option<String>,
}

impl Credential {
    /// No token has a space, so a name cannot pass for one.
    fn fingerprint(&self) -> blake3::Hash {
        let name = self.certificate_name.as_deref().unwrap_or_default();
        self.token.unwrap_or_else(|| blake3::hash(format!("certificate {name}").as_bytes()))
    }
}

impl Pass {
    /// Whether a connection whose certificate has these names may use it.
    pub fn fits(&self, names: &[String]) -> bool {
        self.credential.certificate_name.as_ref().is_none_or(|name| names.contains(name))
    }

    fn new(caller: &Caller, credential: Credential, is_ready: bool) -> Arc<Self> {
        let shown = match (&credential.token, &credential.certificate_name) {
            (Some(_), Some(_)) => "certificate and token",
            (Some(_), None) => "token",
            (None, _) => "certificate",
        };
        let label = format!(r#""caller":{},"shown":"{shown}""#, serde_json::Value::from(caller.name()));
        Arc::new(Self { caller: caller.clone(), credential, is_ready, ended: SetOnce::new(), label })
    }
}

#[derive(Default)]
pub struct Callers {
    /// Those that are ready.
    pub all: Vec<Caller>,
    by_fingerprint: HashMap<blake3::Hash, Arc<Pass>>,
    /// The same passes, in the order of the configuration.
    passes: Vec<Arc<Pass>>,
}

impl Callers {
    /// Reads the tokens. A token is good only while it is in its file, so a file that is gone or has none leaves its caller without one.
    ///
    /// No mistake in a token file fails this, since that would hold up the revocations of other callers. It adds to the `complaints`.
    /// A caller whose file cannot be read keeps the tokens that it had `before`, and a token in two files stays only with its holder.
    pub fn read(
        configs: &[CallerConfig],
        before: &Self,
        complaints: &mut Vec<anyhow::Error>,
    ) -> Result<Self> {
        let (mut callers, mut shared) = (Self::default(), Vec::new());
        for config in configs {
            let caller = Caller::new(config);
            let id = caller.id();
            ensure!(is_name(id), "a caller's id is 1 to 64 printable bytes");
            ensure!(callers.with_id(id).is_none(), "two callers have the id or name `{id}`");
            let tokens = tokens_of(config, complaints).unwrap_or_else(|error| {
                complaints.push(error);
                let own = before.passes.iter().filter(|pass| pass.caller.id() == id);
                own.filter_map(|pass| pass.credential.token.map(Some)).collect()
            });
            for token in tokens {
                let certificate_name = config.certificate_name.as_deref().map(normal_name);
                let credential = Credential { token, certificate_name };
                let fingerprint = credential.fingerprint();
                match callers.by_fingerprint.get(&fingerprint).map(|pass| &pass.caller) {
                    None => callers.add(Pass::new(&caller, credential, true)),
                    Some(other) if other.id() == id => {}
                    Some(other) => {
                        let both =
                            format!("the callers `{}` and `{}` have the same", other.name(), caller.name());
                        ensure!(token.is_some(), "{both} `certificate_name`, and no tokens");
                        complaints.push(anyhow!("{both} token"));
                        shared.push(fingerprint);
                        callers.add(Pass::new(&caller, credential, true));
                    }
                }
            }
            callers.all.push(caller);
        }
        callers.by_fingerprint.clear();
        for pass in std::mem::take(&mut callers.passes) {
            let fingerprint = pass.credential.fingerprint();
            if !shared.contains(&fingerprint)
                || before.holder_of(&fingerprint).is_some_and(|it| it.id() == pass.caller.id())
            {
                callers.add(pass);
            }
        }
        Ok(callers)
    }

    fn add(&mut self, pass: Arc<Pass>) {
        self.by_fingerprint.insert(pass.credential.fingerprint(), pass.clone());
        self.passes.push(pass);
    }

    /// Whether both list the same callers, rights and credentials.
    pub fn is_like(&self, other: &Self) -> bool {
        let is_same =
            |(a, b): (&Arc<Pass>, &Arc<Pass>)| (&a.caller, &a.credential) == (&b.caller, &b.credential);
        self.all == other.all
            && self.passes.len() == other.passes.len()
            && self.passes.iter().zip(&other.passes).all(is_same)
    }

    pub fn with_id(&self, id: &str) -> Option<&Caller> {
        self.all.iter().find(|caller| caller.id() == id)
    }

    /// A hash for each credential, by which a caller that was renamed is known.
    pub fn fingerprints(&self) -> impl Iterator<Item = (&Caller, blake3::Hash)> {
        self.passes.iter().map(|pass| (&pass.caller, pass.credential.fingerprint()))
    }

    /// The caller that a credential now lets in.
    pub fn holder_of(&self, fingerprint: &blake3::Hash) -> Option<&Caller> {
        self.by_fingerprint.get(fingerprint).filter(|pass| pass.is_ready).map(|pass| &pass.caller)
    }

    /// The pass of a call that shows this token, on a connection whose certificate has these names.
    ///
    /// A wrong token is not made good by a certificate, which may be that of a proxy. Nor is a certificate taken that fits two callers.
    pub fn find(&self, token: Option<&str>, names: &[String]) -> Option<Arc<Pass>> {
        let Some(token) = token else {
            let mut fitting = self.passes.iter().filter(|it| it.credential.token.is_none() && it.fits(names));
            return fitting.next().filter(|_| fitting.next().is_none()).cloned();
        };
        let pass = self.by_fingerprint.get(&blake3::hash(token.as_bytes()))?;
        (pass.credential.token.is_some() && pass.fits(names)).then(|| pass.clone())
    }

    /// As much of these callers as can take the place of those `before`, whose other passes it ends.
    ///
    /// `so_far` gives a caller with the rights that it can have by now, if any. A new credential waits until it `is_enrolled`.
    pub fn succeed(
        &self,
        before: &Self,
        is_enrolled: bool,
        so_far: impl Fn(&Caller) -> Option<Caller>,
    ) -> Self {
        let mut next = Self { all: self.all.iter().filter_map(so_far).collect(), ..Self::default() };
        for wanted in &self.passes {
            let (fingerprint, caller) = (wanted.credential.fingerprint(), next.with_id(wanted.caller.id()));
            let is_known = before.holder_of(&fingerprint).is_some_and(|it| it.id() == wanted.caller.id());
            let is_ready = caller.is_some() && (is_enrolled || is_known);
            let pass = Pass::new(caller.unwrap_or(&wanted.caller), wanted.credential.clone(), is_ready);
            let is_same = |old: &&Arc<Pass>| {
                (&old.caller, &old.credential, old.is_ready) == (&pass.caller, &pass.credential, is_ready)
            };
            next.add(before.by_fingerprint.get(&fingerprint).filter(is_same).cloned().unwrap_or(pass));
        }
        for old in &before.passes {
            if !next.by_fingerprint.get(&old.credential.fingerprint()).is_some_and(|it| Arc::ptr_eq(it, old))
            {
                _ = old.ended.set(());
            }
        }
        next
    }
}

/// A host's name is the same in either case, and a URI is not.
pub fn normal_name(name: &str) -> String {
    if name.contains(':') { name.into() } else { name.to_lowercase() }
}

/// The hash of each token in a caller's file. A caller with no such file has one credential, with no token.
fn tokens_of(
    config: &CallerConfig,
    complaints: &mut Vec<anyhow::Error>,
) -> Result<Vec<Option<blake3::Hash>>> {
    let Some(file) = &config.token_file else { return Ok(vec![None]) };
    Ok(read_tokens(file, complaints)?.into_iter().map(Some).collect())
}

/// The hash of each token in a file. One that is gone, or has a line that is no token, adds to the `complaints`.
pub fn read_tokens(file: &std::path::Path, complaints: &mut Vec<anyhow::Error>) -> Result<Vec<blake3::Hash>> {
    let text = match read_text(file) {
        Err(error)
            if error.downcast_ref().is_some_and(|it: &std::io::Error| it.kind() == ErrorKind::NotFound) =>
        {
            complaints.push(error);
            return Ok(Vec::new());
        }
        text => text?,
    };
    let is_token =
        |line: &&str| line.len() >= MIN_TOKEN_BYTES && line.bytes().all(|it| it.is_ascii_graphic());
    let (tokens, others): (Vec<_>, Vec<_>) =
        text.lines().map(str::trim).filter(|line| !line.is_empty()).partition(is_token);
    if tokens.is_empty() || !others.is_empty() {
        complaints.push(anyhow!(
            "{} must hold one word of at least {MIN_TOKEN_BYTES} characters, or one on each line; make one with `openssl rand -hex 32`",
            file.display()
        ));
    }
    Ok(tokens.into_iter().map(|token| blake3::hash(token.as_bytes())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: &str = "a-token-of-twenty-characters";

    #[test]
    fn a_caller_shows_all_that_it_is_listed_with_and_a_certificate_stands_for_only_one() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("token"), format!("\n{TOKEN}\r\n{TOKEN}-next\r\n")).unwrap();
        let config = |text: &str| toml::from_str::<CallerConfig>(text).unwrap();
        let both = format!(
            "name = 'both'\ncertificate_name = 'proxy'\ntoken_file = {:?}",
            folder.path().join("token")
        );
        let configs =
            [&both, "name = 'a'\ncertificate_name = 'A.test'", "name = 'b'\ncertificate_name = 'b.test'"];
        let callers = Callers::read(&configs.map(config), &Callers::default(), &mut Vec::new()).unwrap();
        let next = format!("{TOKEN}-next");
        for (token, names, expected) in [
            (Some(TOKEN), &["proxy"][..], Some("both")),
            (Some(&next), &["proxy", "a.test"], Some("both")),
            (Some(TOKEN), &[], None),
            (None, &["proxy"], None),
            (None, &["a.test"], Some("a")),
            (None, &["a.test", "b.test"], None),
            (Some("wrong"), &["a.test"], None),
            (Some("certificate a.test"), &["a.test"], None),
            (None, &[], None),
        ] {
            let found = callers.find(token, &Vec::from_iter(names.iter().map(ToString::to_string)));
            assert_eq!(found.as_ref().map(|pass| pass.caller.name()), expected, "{token:?} {names:?}");
        }
    }
}
