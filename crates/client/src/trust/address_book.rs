//! Where the members' nodes are, by the latest directory that was proved. `docs/formats.md` has the rules.
//!
//! A member can list any address. So a listing speaks only for its own member: it never replaces an endpoint that the client
//! was given, nor another member's, and the token that goes there is good only at that member's nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{ApiEndpoint, Audience, Checkpoint, Hash, MemberId, NetworkId, Seat, codec};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::policy::Validator;
use crate::transport::access::Options;
use crate::transport::endpoint::{Endpoint, Listed};
use crate::trust::owners::Owners;
use crate::trust::side_files::{replace, short_digest};

const MAGIC: &[u8] = b"epochal endpoints 1\n";

/// What enough endpoints have vouched for.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Listings {
    /// The digest of each member's listing.
    digests: Vec<Hash>,
    members: Vec<Vec<ApiEndpoint>>,
    /// The committee at that time. A later checkpoint may be forged, and seat only the forger.
    seats: Vec<Seat>,
    /// The audiences of the client's own endpoints that it has seen leave or move.
    departed: BTreeSet<String>,
}

impl Listings {
    fn seated(&self) -> impl Iterator<Item = (MemberId, &ApiEndpoint)> {
        self.seats.iter().flat_map(|seat| {
            self.members.get(seat.member.0 as usize).into_iter().flatten().map(|each| (seat.member, each))
        })
    }
}

/// A client that sends its calls to the committee too.
pub trait Subscriber: Send + Sync {
    /// Takes the committee's endpoints that it was not given.
    fn follow(&self, endpoints: Vec<Arc<Endpoint>>);
}

/// It is shared by the clients that have the same endpoints and options.
pub struct AddressBook {
    network: NetworkId,
    /// Those endpoints.
    given: Vec<Arc<Endpoint>>,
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
    ///
    /// A client sees an endpoint depart only by comparing the directory with its own last reading, so each set of endpoints has a
    /// file. The common file is for a set that is new, or of whose departures another client has seen more.
    pub fn keep_beside(&self, trust_file: &Path) {
        let own = BTreeSet::from_iter(
            self.given.iter().filter_map(|each| Some(Audience::of(&each.url)?.to_string())),
        );
        let name = short_digest(&own);
        let paths = ["endpoints", &format!("endpoints-{name}")].map(|it| trust_file.with_extension(it));
        let [common, saved] = paths.each_ref().map(|path| self.load(path));
        let state = &mut *self.state.lock();
        if state.listings.digests.is_empty() {
            let best = common.iter().chain(&saved).max_by_key(|it| it.departed.intersection(&own).count());
            self.set(state, best.cloned().unwrap_or_default());
        }
        let is_saved = state.listings == common.and(saved).unwrap_or_default();
        state.files.extend(paths.map(|path| (path, is_saved)));
    }

    fn load(&self, path: &Path) -> Option<Listings> {
        let bytes = std::fs::read(path).ok()?;
        let (network, saved) = codec::decode::<(NetworkId, Listings)>(bytes.strip_prefix(MAGIC)?).ok()?;
        (network == self.network).then_some(saved)
    }

    /// Whether it has the listings with these digests, and these seats.
    pub fn holds(&self, digests: &[Hash], seats: &[Seat]) -> bool {
        let listings = &self.state.lock().listings;
        listings.digests == digests && listings.seats == seats
    }

    /// Takes a directory that was read once enough endpoints had vouched for these seats.
    pub fn advance(
        &self,
        digests: Vec<Hash>,
        members: Vec<Vec<ApiEndpoint>>,
        seats: Vec<Seat>,
        owners: &Owners,
    ) {
        let state = &mut *self.state.lock();
        let new = Listings { digests, members, seats, departed: BTreeSet::new() };
        let unlisted = state.listings.seated().filter(|old| !new.seated().any(|each| each == *old));
        let unlisted = BTreeSet::from_iter(unlisted.filter_map(|(member, each)| {
            Audience::of(&each.url)
                .filter(|it| !owners.denies(it, &Audience::of_member(self.network, member)))
        }));
        let own = self.given.iter().filter_map(|each| Audience::of(&each.url));
        let mut departed = state.listings.departed.clone();
        departed.extend(own.filter(|each| unlisted.contains(each)).map(|each| each.to_string()));
        self.set(state, Listings { departed, ..new });
    }

    /// An endpoint that stays keeps its health and its connections.
    fn set(&self, state: &mut State, listings: Listings) {
        let usable = |(member, listed): (usize, &Vec<ApiEndpoint>)| {
            let old = state.members.get(member).map_or(&[][..], Vec::as_slice);
            listed.iter().filter_map(|each| self.endpoint(MemberId(member as u32), each, old)).collect()
        };
        state.members = listings.members.iter().enumerate().map(usable).collect();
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

    /// Every member's that the client was not given, seated or not, since it may have missed the close that gave one a seat.
    pub fn listed(&self) -> Vec<Arc<Endpoint>> {
        self.state.lock().members.iter().flatten().filter(|each| each.listed.is_some()).cloned().collect()
    }

    /// The client's own endpoints that have departed, if those that have caught up are enough of the committee. One
    /// that has named its member needs only that member, whose word it always was.
    pub fn stood_in_for(&self, caught_up: &[Arc<Endpoint>], owners: &Owners) -> Vec<Arc<Endpoint>> {
        let state = self.state.lock();
        let Listings { seats, departed, .. } = &state.listings;
        let there = Vec::from_iter(seats.iter().filter(|seat| {
            let mut own = state.members.get(seat.member.0 as usize).into_iter().flatten();
            own.any(|own| caught_up.iter().any(|each| each.is(own)))
        }));
        let stake = |seat: &Seat| u128::from(seat.stake.0);
        let (held, all) =
            (there.iter().copied().map(stake).sum::<u128>(), seats.iter().map(stake).sum::<u128>());
        // Seats count too, or else one large bank would stop the client for good by moving.
        let are_two_thirds = 3 * held >= 2 * all || 3 * there.len() >= 2 * seats.len();
        let are_enough = there.len() >= seats.len().min(2) && 2 * held >= all && are_two_thirds;
        let is_replaced = |own: Audience| {
            let owns = |seat: &&Seat| owners.confirms(&own, &Audience::of_member(self.network, seat.member));
            departed.contains(&own.to_string()) && (are_enough || there.iter().any(owns))
        };
        self.given.iter().filter(|each| Audience::of(&each.url).is_some_and(is_replaced)).cloned().collect()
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
