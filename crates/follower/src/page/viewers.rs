//! Who may look at the page.

use std::collections::HashMap;

use anyhow::{Result, bail};
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use epochal_gateway::Error;
use epochal_gateway::shared::read_tokens;

use crate::config::ViewerConfig;

pub struct Viewer {
    pub name: String,
    pub sees_details: bool,
}

/// By the token's hash, so that the time of a search tells nothing of any token.
pub struct Viewers(HashMap<blake3::Hash, Viewer>);

impl Viewers {
    pub fn read(configs: &[ViewerConfig]) -> Result<Self> {
        let mut viewers = HashMap::new();
        for ViewerConfig { name, token_file, details } in configs {
            let mut complaints = Vec::new();
            for token in read_tokens(token_file, &mut complaints)? {
                if let Some(other) =
                    viewers.insert(token, Viewer { name: name.clone(), sees_details: *details })
                {
                    bail!("the viewers `{}` and `{name}` have the same token", other.name);
                }
            }
            complaints.pop().map_or(Ok(()), Err)?;
        }
        Ok(Self(viewers))
    }

    pub fn of_request(&self, headers: &HeaderMap) -> Result<&Viewer, Error> {
        let given = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let token =
            given.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, token)| token.trim());
        token.and_then(|token| self.0.get(&blake3::hash(token.as_bytes()))).ok_or(Error::Unauthorized)
    }
}
