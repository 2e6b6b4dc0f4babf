//! Ends a call at once when every endpoint has rejected the client, since no wait would mend its settings.
//!
//! It takes all of them. One Byzantine validator could otherwise fail calls, and a token may be listed at only some.

use std::sync::Arc;

use super::attempt::AttemptError;
use super::endpoint::Endpoint;
use crate::Error;
use crate::policy::Validator;

/// The endpoints whose latest attempt was rejected.
#[derive(Debug, Default)]
pub struct Rejections(Vec<Arc<Endpoint>>);

impl Rejections {
    /// Notes that an endpoint has let the client in.
    pub fn clear(&mut self, endpoint: &Arc<Endpoint>) {
        self.0.retain(|rejecting| !rejecting.is(endpoint));
    }

    /// Notes a failed attempt. If `all` the endpoints have now rejected the client, it returns the error for its calls,
    /// and starts afresh, so that later calls try each of them again.
    pub fn record(
        &mut self,
        endpoint: &Arc<Endpoint>,
        error: &AttemptError,
        all: &[Arc<Endpoint>],
    ) -> Option<Error> {
        self.clear(endpoint);
        let AttemptError::Rejected(why, message) = error else { return None };
        self.0.push(endpoint.clone());
        if !all.iter().all(|each| self.0.iter().any(|rejecting| rejecting.is(each))) {
            return None;
        }
        self.0.clear();
        Some(Error::Rejected { why: *why, endpoint: endpoint.url.clone(), message: message.clone() })
    }
}
