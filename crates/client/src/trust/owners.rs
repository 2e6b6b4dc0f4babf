//! Whose node each of a client's own endpoints says that it is.
//!
//! That must be remembered from when the endpoint was up, since forgers act while it is cut off. `docs/reference/verifying.md` has the
//! file, and `spec/handover/src/vouching.rs` the reasons.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use epochal_protocol::Audience;
use parking_lot::Mutex;

use crate::trust::side_files::{replace, short_digest};

const MAGIC: &str = "epochal owners 1\n";

/// It is shared by the clients that have the same endpoints and token.
pub struct Owners {
    /// What tells its file from that of other endpoints, or of another credential.
    name: String,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What each audience has said. A node of an earlier release says nothing.
    said: BTreeMap<String, String>,
    /// Where that is kept, and the text that each file is known to have.
    files: BTreeMap<PathBuf, String>,
}

impl State {
    /// A member's node stays that member's once it has been replaced, so that its address can still depart.
    fn note(&mut self, audience: &str, owner: &str) {
        let known = self.said.entry(audience.into()).or_default();
        if known.is_empty() || owner.starts_with("member ") {
            *known = owner.into();
        }
    }
}

impl Owners {
    /// Takes, for each endpoint, the token that the credential signs for it, or its audience if there is no credential.
    pub fn new(names: impl Iterator<Item = String>) -> Self {
        Self { name: short_digest(&names.collect()), state: Mutex::default() }
    }

    /// Keeps the record beside this trust file, and starts from the one there.
    pub fn keep_beside(&self, trust_file: &Path) {
        let path = trust_file.with_extension(format!("owners-{}", self.name));
        let text = std::fs::read_to_string(&path).unwrap_or_else(|_| MAGIC.into());
        let state = &mut *self.state.lock();
        let lines = text.strip_prefix(MAGIC).unwrap_or_default().lines();
        lines
            .filter_map(|line| line.split_once(' '))
            .for_each(|(audience, owner)| state.note(audience, owner));
        state.files.insert(path, text);
    }

    /// Notes that this endpoint has taken the token, has caught up, and has named this owner.
    pub fn note(&self, url: &str, owner: &str) {
        let is_plain = owner.len() <= 100 && owner.bytes().all(|it| it == b' ' || it.is_ascii_alphanumeric());
        if let Some(audience) = Audience::of(url) {
            self.state.lock().note(&audience.to_string(), if is_plain { owner } else { "" });
        }
    }

    /// Whether the endpoint has said that it is this member's.
    pub fn confirms(&self, endpoint: &Audience, member: &Audience) -> bool {
        self.state.lock().said.get(&endpoint.to_string()) == Some(&member.to_string())
    }

    /// Whether the endpoint has said that it is not this member's.
    pub fn denies(&self, endpoint: &Audience, member: &Audience) -> bool {
        let state = self.state.lock();
        state.said.get(&endpoint.to_string()).is_some_and(|it| !it.is_empty() && *it != member.to_string())
    }

    /// Writes the files that lack something. One that fails is tried again the next time.
    pub async fn save(&self) {
        let (text, files) = {
            let state = self.state.lock();
            let lines = state.said.iter().flat_map(|(audience, owner)| [audience.as_str(), " ", owner, "\n"]);
            (String::from_iter([MAGIC].into_iter().chain(lines)), state.files.clone())
        };
        for (path, _) in files.into_iter().filter(|(_, saved)| *saved != text) {
            let (to, bytes) = (path.clone(), text.clone().into_bytes());
            if let Ok(Ok(())) = tokio::task::spawn_blocking(move || replace(&to, &bytes)).await {
                self.state.lock().files.insert(path, text.clone());
            }
        }
    }
}
