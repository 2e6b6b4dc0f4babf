//! Where the members' nodes are, by the latest directory that was proved. `docs/reference/verifying.md` has the rules.
//!
//! A member can list any address. So a listing speaks only for its own member: it never replaces an endpoint that the client
//! was given, nor another member's, and the token that goes there is good only at that member's nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{
    ApiEndpoint, Audience, Checkpoint, Epoch, Hash, LightClient, MemberId, NetworkId, Seat, Time, codec,
};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::transport::access::{Certificates, Options};
use crate::transport::endpoint::{Endpoint, Listed};
use crate::trust::owners::Owners;
use crate::trust::side_files::{replace, short_digest};
use crate::vouching::{Departed, VouchedCommittee};

const MAGIC: &[u8] = b"epochal endpoints 1\n";
const TERM_MAGIC: &[u8] = b"epochal term 1\n";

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

/// Until when a quorum may vouch at the endpoints of some listings.
///
/// Listings may come from the file of another profile, or from before a renewal of trust. So this is kept for one set of endpoints
/// only, and names what their own poll has vouched for.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct Term {
    /// The epoch of the checkpoint that seated the committee.
    closed: Epoch,
    digests: Vec<Hash>,
    overdue_at: Time,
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
    certificates: Certificates,
    /// Whether they call endpoints that they were not given. If not, the book only says which of their own are whose.
    pub follows: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    listings: Listings,
    term: Option<Term>,
    /// Where that is kept, and whether that file has it.
    term_files: BTreeMap<PathBuf, bool>,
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
    pub fn new(network: NetworkId, given: Vec<Arc<Endpoint>>, options: Arc<Options>, follows: bool) -> Self {
        let certificates = Certificates::of(&options);
        Self { network, given, options, certificates, follows, state: Mutex::default() }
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
    /// file. The common file is for a set that is new, or of whose departures another client has seen more. A client that does not
    /// follow the committee may have been given its endpoints for one call, so it leaves the common file alone.
    pub fn keep_beside(&self, trust_file: &Path) {
        let own = BTreeSet::from_iter(
            self.given.iter().filter_map(|each| Some(Audience::of(&each.url)?.to_string())),
        );
        let name = short_digest(&own);
        let [common, own_path, term_path] =
            ["endpoints", &format!("endpoints-{name}"), &format!("term-{name}")]
                .map(|it| trust_file.with_extension(it));
        let paths = Vec::from_iter(self.follows.then_some(common).into_iter().chain([own_path]));
        let found = Vec::from_iter(paths.iter().map(|path| self.load::<Listings>(path, MAGIC)));
        let term = self.load::<Term>(&term_path, TERM_MAGIC);
        let state = &mut *self.state.lock();
        if state.listings.digests.is_empty() {
            let best = found.iter().flatten().max_by_key(|it| it.departed.intersection(&own).count());
            self.set(state, best.cloned().unwrap_or_default());
            state.term.clone_from(&term);
        }
        let saved = found.into_iter().reduce(Option::and).flatten();
        let is_saved = state.listings == saved.unwrap_or_default();
        state.files.extend(paths.into_iter().map(|path| (path, is_saved)));
        state.term_files.insert(term_path, state.term == term);
    }

    fn load<T: BorshSerialize + BorshDeserialize>(&self, path: &Path, magic: &[u8]) -> Option<T> {
        let bytes = std::fs::read(path).ok()?;
        let (network, saved) = codec::decode::<(NetworkId, T)>(bytes.strip_prefix(magic)?).ok()?;
        (network == self.network).then_some(saved)
    }

    /// Whether it knows when the epoch after this checkpoint is overdue, for the listings that it has.
    pub fn knows_term(&self, vouched: &Checkpoint) -> bool {
        let State { listings, term, .. } = &*self.state.lock();
        term.as_ref().is_some_and(|term| term.closed == vouched.epoch() && term.digests == listings.digests)
    }

    /// Takes that time, once the directory has been read under the same checkpoint.
    pub fn set_term(&self, vouched: &Checkpoint, overdue_at: Time) {
        let state = &mut *self.state.lock();
        if state.listings.seats == vouched.next {
            state.term =
                Some(Term { closed: vouched.epoch(), digests: state.listings.digests.clone(), overdue_at });
            state.term_files.values_mut().for_each(|is_saved| *is_saved = false);
        }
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
        if let Some(given) = self.given.iter().find(|given| self.is_same(&given.url, listed)) {
            return Some(given.clone());
        }
        if !self.follows || (is_plain(&listed.url) && !self.given.iter().any(|given| is_plain(&given.url))) {
            return None;
        }
        let (audience, certificates) =
            (Audience::of_member(self.network, member), listed.certificates.clone());
        let mut new = Endpoint::new(listed.url.clone());
        new.listed = Some(Listed { audience, certificates });
        let known = old.iter().find(|old| old.url == new.url && old.listed == new.listed);
        Some(known.cloned().unwrap_or_else(|| new.into()))
    }

    fn is_same(&self, given: &str, listed: &ApiEndpoint) -> bool {
        let has_same_certificates = || {
            let pem = self.certificates.for_endpoint(given).unwrap_or_default();
            let accepted = CertificateDer::pem_slice_iter(pem.as_bytes()).flatten();
            accepted.map(|der| der.to_vec()).eq(listed.certificates.iter().map(|each| &each.der[..]))
        };
        Audience::of(given) == Audience::of(&listed.url)
            && is_plain(given) == is_plain(&listed.url)
            && (is_plain(given) || has_same_certificates())
    }

    /// Writes the files that lack something. One that fails is tried again the next time.
    pub fn save(&self) {
        self.save_part(MAGIC, |state| (Some(&state.listings), &mut state.files));
        self.save_part(TERM_MAGIC, |state| (state.term.as_ref(), &mut state.term_files));
    }

    fn save_part<T: BorshSerialize + Clone + PartialEq>(
        &self,
        magic: &[u8],
        part: impl Fn(&mut State) -> (Option<&T>, &mut BTreeMap<PathBuf, bool>),
    ) {
        let unsaved =
            Vec::from_iter(part(&mut self.state.lock()).1.iter().filter(|it| !it.1).map(|it| it.0.clone()));
        for path in unsaved {
            let Some(value) = part(&mut self.state.lock()).0.cloned() else { return };
            let written = replace(&path, &[magic, &codec::encode(&(self.network, &value))].concat());
            let mut state = self.state.lock();
            let (current, files) = part(&mut state);
            files.insert(path, written.is_ok() && current == Some(&value));
        }
    }

    /// The committee that was last vouched for, and where it may vouch in its turn.
    pub fn committee(&self, trust: &LightClient, owners: &Owners) -> VouchedCommittee<Arc<Endpoint>> {
        let State { listings: Listings { digests, seats, departed, .. }, term, members, .. } =
            &*self.state.lock();
        // Anyone on the way can answer at a plain address. Such a one counts only where the whole profile is no safer.
        let is_all_plain = self.given.iter().all(|given| is_plain(&given.url));
        let weighed = |seat: &Seat| {
            let listed = members.get(seat.member.0 as usize).into_iter().flatten();
            (seat.stake, listed.filter(|each| is_all_plain || !is_plain(&each.url)).cloned().collect())
        };
        let if_departed = |endpoint: &Arc<Endpoint>| {
            let own = Audience::of(&endpoint.url).filter(|own| departed.contains(&own.to_string()))?;
            let owns = |seat: &Seat| owners.confirms(&own, &Audience::of_member(self.network, seat.member));
            Some(Departed { endpoint: endpoint.clone(), owner: seats.iter().position(owns) })
        };
        let is_for_these = |term: &&Term| {
            term.digests == *digests && trust.known(term.closed).is_some_and(|known| known.next == *seats)
        };
        let may_have_departed = if self.follows && !departed.is_empty() { &self.given[..] } else { &[] };
        VouchedCommittee {
            seats: seats.iter().map(weighed).collect(),
            overdue_at: term.as_ref().filter(is_for_these).map(|term| term.overdue_at),
            departed: may_have_departed.iter().filter_map(if_departed).collect(),
            others: members.iter().flatten().filter(|each| each.listed.is_some()).cloned().collect(),
        }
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
