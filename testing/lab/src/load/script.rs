//! One shard's steps, numbered and signed before the clock starts.
//!
//! Only a request's signature is kept. The rest of its bytes follow from its offers, and are put together when it is due.

use std::ops::Range;

use epochal_checker::{Fate, Offer};
use epochal_protocol::{
    AccountId, KeyTag, NetworkId, Operation, PublicKey, Reference, Request, RequestId, SecretKey, Sender,
    Sequence, Signature, SigningDomain, Time, Transfer,
};
use rayon::prelude::*;

use crate::options::Scenario;
use crate::records::UNSIGNED;
use crate::workload::{Call, Step};

/// A tag follows a deadline, so a keyed request has one that never comes: the year 9000.
const NEVER: Time = Time(221_845_392_000_000_000);

/// One call of the SDK.
pub struct Cue {
    pub at_us: i64,
    /// The client's place in its shard.
    pub client: u32,
    pub act: Act,
}

#[derive(Clone, Copy)]
pub enum Act {
    Submit(Signed),
    /// Gives the offer with this number to the client's bundler.
    Bundle(u32),
    /// Sends the client's latest request again.
    Resend,
    Read(AccountId),
}

/// A request, as consecutive offers of its shard.
#[derive(Clone, Copy)]
pub struct Signed {
    first: u32,
    count: u16,
    is_keyed: bool,
    signature: Signature,
}

impl Signed {
    pub fn offers(&self) -> Range<usize> {
        self.first as usize..self.first as usize + usize::from(self.count)
    }

    pub fn request(&self, key: PublicKey, offers: &[Offer]) -> Request {
        Request::assemble(key, &self.body(offers), self.signature).expect("the lab's requests are valid")
    }

    /// Whether a request of the log is this one. A quorum has checked its signature, which is valid for no other.
    pub fn is(&self, request: &Request) -> bool {
        request.bytes().ends_with(&self.signature.0)
    }

    fn body(&self, offers: &[Offer]) -> Vec<u8> {
        let offers = &offers[self.offers()];
        let id = RequestId { sender: Sender::Client(offers[0].client), sequence: offers[0].sequence };
        let transfers = offers.iter().map(|offer| transfer_of(offer, offer.sequence.0)).collect();
        let operation = Operation::Transfers { all_or_nothing: false, transfers };
        if self.is_keyed {
            // The ledger hashes a tag with its sender, so a plain number is spread as evenly as a real key.
            Request::body_with_tag(id, &operation, NEVER, KeyTag(u128::from(id.sequence.0).to_le_bytes()))
        } else {
            Request::body_of(id, &operation, None)
        }
    }
}

/// The transfer that was offered. Its client, its index and the serial number give it a reference of its own.
pub fn transfer_of(offer: &Offer, serial: u64) -> Transfer {
    let Offer { client, index, from, to, amount, .. } = *offer;
    let reference = u128::from(index) << 96 | u128::from(client.0) << 64 | u128::from(serial);
    Transfer { from, to, amount, reference: Reference(reference.to_le_bytes()) }
}

/// Turns steps into cues and unsent offers. Each step comes with its client's place in `keys`.
pub fn write<'a>(
    steps: impl Iterator<Item = (u32, &'a Step)> + Clone,
    keys: &[SecretKey],
    scenario: &Scenario,
    network: NetworkId,
) -> (Vec<Cue>, Vec<Offer>) {
    let (most, per_request) = (steps.clone().count(), scenario.transfers_per_request);
    let (mut cues, mut offers) =
        (Vec::<Cue>::with_capacity(most / per_request as usize), Vec::<Offer>::with_capacity(most));
    let mut next = vec![Sequence(0); keys.len()];
    for (place, &Step { at_us, client, call }) in steps {
        let cue = |act| Cue { at_us, client: place, act };
        let (from, to, amount) = match call {
            Call::Transfer { from, to, amount } => (from, to, amount),
            Call::Read(_) | Call::Resend if scenario.bulk => continue,
            Call::Read(account) => {
                cues.push(cue(Act::Read(account)));
                continue;
            }
            Call::Resend => {
                cues.push(cue(Act::Resend));
                continue;
            }
        };
        let nth = offers.len().try_into().expect("a shard has fewer than 2^32 transfers");
        let (sequence, index) = match cues.last_mut() {
            Some(Cue { at_us: last_us, client, act: Act::Submit(open) })
                if (*last_us, *client) == (at_us, place) && open.count < per_request =>
            {
                open.count += 1;
                (offers[open.first as usize].sequence, u32::from(open.count - 1))
            }
            _ if scenario.bundle_ms.is_some() => {
                cues.push(cue(Act::Bundle(nth)));
                (UNSIGNED, 0)
            }
            _ => {
                let (is_keyed, signature) = (scenario.keyed, Signature([0; 64]));
                cues.push(cue(Act::Submit(Signed { first: nth, count: 1, is_keyed, signature })));
                let next = &mut next[place as usize];
                (std::mem::replace(next, next.next()), 0)
            }
        };
        offers.push(Offer {
            client,
            sequence,
            index,
            from,
            to,
            amount,
            due_us: at_us,
            retries: 0,
            fate: Fate::Unsent,
        });
    }
    cues.par_iter_mut().for_each(|cue| {
        if let Act::Submit(signed) = &mut cue.act {
            signed.signature =
                keys[cue.client as usize].sign(network, SigningDomain::Request, &signed.body(&offers));
        }
    });
    (cues, offers)
}
