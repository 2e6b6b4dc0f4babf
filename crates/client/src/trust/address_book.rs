//! Where the members' nodes are, by the latest directory that was proved. `docs/formats.md` has the rules.
//!
//! A member can list any address. So a listing speaks only for its own member: it never replaces an endpoint that the client
//! was given, nor another member's, and the token that goes there is good only at that member's nodes.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use epochal_protocol::{ApiEndpoint, Audience, Checkpoint, Hash, MemberId, NetworkId, Seat, codec};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::policy::Validator;
use crate::transport::access::Options;
use crate::transport::endpoint::{Endpoint, Listed};
use crate::trust::disk::folder_of;

const MAGIC: &[u8] = b"epochal endpoints 1\n";

/// The digest of each member's listing, and each member's endpoints.
pub type Listings = (Vec<Hash>, Vec<Vec<ApiEndpoint>>);

/// A client that sends its calls to the committee too.
pub trait Subscriber: Send + Sync {
    /// Takes the committee's endpoints that it was not given.
    fn follow(&self, endpoints: Vec<Arc<Endpoint>>);
}

/// It is shared by the clients that have the same endpoints and options.
pub struct AddressBook {
    network: NetworkId,
    /// Those endpoints. The first is the clients' own bank's.
    pub given: Vec<Arc<Endpoint>>,
    pub options: Arc<Options>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    listings: Listings,
    /// The usable endpoints of each member.
    members: Vec<Vec<Arc<Endpoint>>>,
    /// Where the listings are kept, and whether that file has them.
    files: BTreeMap<PathBuf, bool>,
    subscribers: Vec<Weak<dyn Subscriber>>,
    /// What they were last given.
    followed: Vec<Arc<Endpoint>>,
}

fn is_plain(url: &str) -> bool {
    url.to_ascii_lowercase().starts_with("http:")
}

impl AddressBook {
    pub fn new(network: NetworkId, given: Vec<Arc<Endpoint>>, options: Arc<Options>) -> Self {
        Self { network, given, options, state: Mutex::default() }
    }

    pub fn subscribe(&self, subscriber: &Arc<dyn Subscriber>) {
        let mut state = self.state.lock();
        state.subscribers.retain(|each| each.strong_count() > 0);
        state.subscribers.push(Arc::downgrade(subscriber));
        subscriber.follow(state.followed.clone());
    }

    /// Keeps the listings beside this trust file, and starts from those there. They can be read again from the network, so a
    /// file that cannot be used counts as none.
    pub fn keep_beside(&self, trust_file: &Path) {
        let path = trust_file.with_extension("endpoints");
        let bytes = std::fs::read(&path).unwrap_or_default();
        let saved =
            bytes.strip_prefix(MAGIC).and_then(|bytes| codec::decode::<(NetworkId, Listings)>(bytes).ok());
        let saved =
            saved.filter(|(network, _)| *network == self.network).map(|(_, saved)| saved).unwrap_or_default();
        if self.holds(&[]) {
            self.set(saved.clone());
        }
        let state = &mut *self.state.lock();
        state.files.insert(path, state.listings == saved);
    }

    /// Whether it has the listings with these digests.
    pub fn holds(&self, digests: &[Hash]) -> bool {
        self.state.lock().listings.0 == digests
    }

    /// An endpoint that stays keeps its health and its connections.
    pub fn set(&self, listings: Listings) {
        let mut state = self.state.lock();
        let usable = |(member, listed): (usize, &Vec<ApiEndpoint>)| {
            let old = state.members.get(member).map_or(&[][..], Vec::as_slice);
            listed.iter().filter_map(|each| self.endpoint(MemberId(member as u32), each, old)).collect()
        };
        state.members = listings.1.iter().enumerate().map(usable).collect();
        state.listings = listings;
        state.files.values_mut().for_each(|is_saved| *is_saved = false);
    }

    /// A client whose own endpoints all have TLS sends nothing in the clear.
    fn endpoint(
        &self,
        member: MemberId,
        listed: &ApiEndpoint,
        old: &[Arc<Endpoint>],
    ) -> Option<Arc<Endpoint>> {
        if is_plain(&listed.url) && !self.given.iter().any(|given| is_plain(&given.url)) {
            return None;
        }
        let (audience, certificates) =
            (Audience::of_member(self.network, member), listed.certificates.clone());
        let mut new = Endpoint::new(listed.url.clone());
        new.listed = Some(Listed { audience, certificates });
        let given = self.given.iter().find(|given| self.is_same(&given.url, listed));
        let known = given.or_else(|| old.iter().find(|old| old.url == new.url && old.listed == new.listed));
        Some(known.cloned().unwrap_or_else(|| new.into()))
    }

    fn is_same(&self, given: &str, listed: &ApiEndpoint) -> bool {
        let has_same_certificates = || {
            let pem = self.options.certificates_for(given).unwrap_or_default();
            let accepted = CertificateDer::pem_slice_iter(pem.as_bytes()).flatten();
            accepted.map(|der| der.to_vec()).eq(listed.certificates.iter().map(|each| &each.der[..]))
        };
        Audience::of(given) == Audience::of(&listed.url)
            && is_plain(given) == is_plain(&listed.url)
            && (is_plain(given) || has_same_certificates())
    }

    /// Writes the files that lack the listings. One that fails is tried again the next time.
    pub fn save(&self) {
        let unsaved =
            Vec::from_iter(self.state.lock().files.iter().filter(|it| !it.1).map(|it| it.0.clone()));
        for path in unsaved {
            let listings = self.state.lock().listings.clone();
            let written = replace(&path, &[MAGIC, &codec::encode(&(self.network, &listings))].concat());
            let state = &mut *self.state.lock();
            state.files.insert(path, written.is_ok() && state.listings == listings);
        }
    }

    /// Every member's, whether or not it has a seat. The client may have missed the close that gave it one.
    pub fn endpoints(&self) -> Vec<Arc<Endpoint>> {
        self.state.lock().members.concat()
    }

    /// Whether these are endpoints of members with at least half of the stake that the checkpoint seats.
    pub fn are_enough(&self, endpoints: &[Arc<Endpoint>], latest: &Checkpoint) -> bool {
        let state = self.state.lock();
        let is_there = |seat: &&Seat| {
            let mut own = state.members.get(seat.member.0 as usize).into_iter().flatten();
            own.any(|own| endpoints.iter().any(|each| each.is(own)))
        };
        let stake = |seat: &Seat| u128::from(seat.stake.0);
        2 * latest.next.iter().filter(is_there).map(stake).sum::<u128>()
            >= latest.next.iter().map(stake).sum()
    }

    /// Gives the subscribers one endpoint of each seat, so that no member counts twice among those that decline a call. It is
    /// the one that was last heard to have caught up, or else the first.
    pub fn announce(&self, latest: &Checkpoint) {
        let state = &mut *self.state.lock();
        let best = |seat: &Seat| {
            state
                .members
                .get(seat.member.0 as usize)?
                .iter()
                .rev()
                .max_by_key(|each| each.caught_up_at.load(Relaxed))
        };
        let followed =
            Vec::from_iter(latest.next.iter().filter_map(best).filter(|each| each.listed.is_some()).cloned());
        if !followed.iter().map(Arc::as_ptr).eq(state.followed.iter().map(Arc::as_ptr)) {
            state.subscribers.iter().filter_map(Weak::upgrade).for_each(|each| each.follow(followed.clone()));
            state.followed = followed;
        }
    }
}

/// It takes no lock, since any writer's listings will do.
fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = tempfile::Builder::new()
        .permissions(PermissionsExt::from_mode(0o666))
        .tempfile_in(folder_of(path))?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    Ok(draft.persist(path).map(drop)?)
}
