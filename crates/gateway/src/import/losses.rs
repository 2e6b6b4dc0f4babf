//! The old keys that the import cannot find. Each would pay again, so the import ends only once the operator has given them up.
//!
//! The operator names the list by a code that follows from all of it. So a setting that is stale, or a passing fault that makes the
//! list longer, gives nothing up.

use std::collections::BTreeSet;

use epochal_protocol::{NetworkId, NetworkPrefix};

use super::counter::{Counter, Run};
use crate::error::Error;
use crate::former_export::FormerExport;
use crate::signed::{Signed, is_order};
use crate::tag::{Tags, digest};

/// So many are named in an answer. The gateway's log has them all.
const MAX_TOLD: usize = 8;

#[derive(Default)]
pub struct Losses {
    /// Each in words.
    lines: BTreeSet<String>,
    /// The end of the last run of sequences that no endpoint has.
    missing_below: u64,
    /// One above the last order or void of this log that does not show its key.
    keyless_below: u64,
    has_keyless_orders: bool,
}

impl Losses {
    pub fn add_missing(&mut self, runs: &[Run]) {
        for Run { first, end, .. } in runs {
            self.add(format!("no endpoint has the client's requests {first} to {}", end - 1));
            self.missing_below = self.missing_below.max(*end);
        }
    }

    /// Takes note of what a former store had yet to read from its own network's log, which may have had any key.
    pub fn add_unread(&mut self, counter: &Counter, network: NetworkId) {
        let store = format!("the store of network {}", network.prefix());
        if counter.next == 0 {
            self.lines.insert(format!("{store} was never used, and so never read that network's log"));
        }
        for Run { first, end, .. } in &counter.unread {
            self.add(format!("{store} had not read the client's requests {first} to {}", end - 1));
        }
    }

    /// Takes note of the requests that a network ran after its stores had come as far as the sequence `next`. Only its export
    /// shows whether there are any.
    pub fn add_lag(&mut self, network: NetworkId, next: u64, exports: &[FormerExport]) {
        let store = format!("the store of network {}", network.prefix());
        match exports.iter().filter(|it| it.network == network).map(|it| it.next).max() {
            None => {
                let unproved = format!(
                    "{store} may be an old copy, and `former_exports` lacks the export that would show it"
                );
                self.lines.insert(unproved);
            }
            Some(end) if end > next => {
                self.add(format!(
                    "{store} is behind its export, and lacks the client's requests {next} to {}",
                    end - 1
                ));
            }
            Some(_) => {}
        }
    }

    /// Takes note of a request that does not show its key. `former` is its network, unless that is this one.
    pub fn add_keyless(&mut self, stray: &Signed, former: Option<NetworkId>) {
        if former.is_none() {
            self.keyless_below = self.keyless_below.max(stray.sequence() + 1);
        }
        if is_order(&stray.request.operation()) {
            let place = former.map(|network| format!(" of network {}", network.prefix())).unwrap_or_default();
            self.add(format!("no store has the key of {}{place}", stray.describe()));
        }
    }

    /// Takes note of a store of format 2 that had given requests up, unless the loss is known already.
    pub fn add_given_up(&mut self, network: NetworkId) {
        if !self.has_keyless_orders {
            self.add(format!("the store of network {} went without some `lost_sequences`", network.prefix()));
        }
    }

    fn add(&mut self, line: String) {
        self.lines.insert(line);
        self.has_keyless_orders = true;
    }

    /// Takes note of each network that this one is known to descend from, and whose store is not among the `known`.
    pub fn add_networks(&mut self, network: NetworkId, known: &[NetworkId]) {
        self.lines.extend(without_a_store(network, known).into_iter().map(|missing| {
            format!(
                "this network descends from an export of network {missing}, and `former_stores` lacks the gateway's store there, \
                 and perhaps those of networks before it"
            )
        }));
    }

    pub fn has_keyless_orders(&self) -> bool {
        self.has_keyless_orders
    }

    /// Whether a request that lost its sequence may have been signed again or called off, with no trace of its key.
    pub fn may_follow(&self, lost: &Signed, shows_its_key: bool) -> bool {
        let sequence = lost.sequence();
        sequence < self.missing_below || !shows_its_key && sequence < self.keyless_below
    }

    /// Fails unless nothing is lost, or the setting has the code of just this list.
    pub fn demand_consent(&self, tags: Tags, given_up: Option<&str>) -> Result<(), Error> {
        let code = u32::from_be_bytes(digest(&(tags.network, tags.sender, &self.lines)));
        let code = format!("{code:08x}");
        if self.lines.is_empty() || given_up == Some(&code) {
            self.lines.iter().for_each(|line| tracing::warn!("giving up old keys: {line}"));
            return Ok(());
        }
        let mut told = Vec::from_iter(self.lines.iter().take(MAX_TOLD).cloned());
        if self.lines.len() > MAX_TOLD {
            told.push(format!(
                "and {} more, which the gateway logs at the level `debug`",
                self.lines.len() - MAX_TOLD
            ));
            self.lines.iter().for_each(|line| tracing::debug!("cannot import: {line}"));
        }
        Err(Error::Unavailable(format!(
            "some keys from before this release cannot be imported, and would pay again: {}. Start the gateway on a store or with \
             `former_stores` that have them. If they are gone for good, and no caller will repeat such an order, set \
             `give_up_keys = \"{code}\"`",
            told.join("; ")
        )))
    }
}

fn without_a_store(network: NetworkId, known: &[NetworkId]) -> Vec<NetworkPrefix> {
    let named = known.iter().chain([&network]).filter_map(|network| network.predecessor());
    named.filter(|&prefix| known.iter().all(|it| it.prefix() != prefix)).collect()
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, Sender};

    use super::*;
    use crate::import::counter::Era;

    #[test]
    fn each_export_needs_a_store_of_its_own() {
        let first = NetworkId([1; 32]);
        let second = NetworkId([2; 32]).succeeding(first, 4);
        let third = NetworkId([3; 32]).succeeding(second, 5);
        for (network, known, missing) in [
            (first, &[][..], None),
            (second, &[], Some(first)),
            (second, &[first], None),
            (third, &[first], Some(second)),
            (third, &[second], Some(first)),
            (third, &[second, first], None),
        ] {
            assert_eq!(without_a_store(network, known), Vec::from_iter(missing.map(NetworkId::prefix)));
        }
    }

    #[test]
    fn a_code_gives_up_only_its_own_list_in_its_own_network() {
        let tags = Tags { sender: Sender::Client(ClientId(0)), network: NetworkId::ZERO };
        let up_to = |end| {
            let mut losses = Losses::default();
            losses.add_missing(&[Run { first: 1, end, era: Era::Keyed, is_missing: true }]);
            losses
        };
        let advice = up_to(5).demand_consent(tags, None).unwrap_err().to_string();
        let code = advice.split('"').nth(1);
        assert_eq!(up_to(5).demand_consent(tags, code), Ok(()));
        assert!(up_to(6).demand_consent(tags, code).is_err());
        assert!(up_to(5).demand_consent(Tags { network: NetworkId([1; 32]), ..tags }, code).is_err());
    }
}
