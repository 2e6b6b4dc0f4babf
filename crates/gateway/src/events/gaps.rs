//! The *gaps* of the stream: where a feed had entries that are lost and waived.
//!
//! A feed is followed past an entry only if no endpoint gives it, and the ledger proves that it is waived. The store then keeps
//! where the gap ends, and no reader passes that place without being told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_client::{Code, Feed, FeedEntry, FeedPage};
use epochal_protocol::{ClientId, NetworkId, Position, codec};

use crate::error::Error;
use crate::events::cursor::Cursor;
use crate::ledger::{TIMEOUT, is_missing};
use crate::store::keys::{Key, Table, Value, count};
use crate::store::transactions::Store;

const RETRY_GAP: Duration = Duration::from_secs(1);

pub enum Page {
    Entries(Vec<FeedEntry>),
    /// No endpoint gives the next entry, and it cannot be passed.
    Stalled(Error),
}

/// The feed's next page. If that lies beyond a gap, the position after the gap is added to `ends`.
pub async fn next_page(owner: ClientId, feed: &mut Feed, ends: &mut Vec<Position>) -> Result<Page, Error> {
    match feed.next_entries(Duration::ZERO, TIMEOUT).await {
        Err(error) if is_missing(&error) => {}
        // Damage that is being mended, or an archive that is down, may hold up this feed alone.
        Err(error @ epochal_client::Error::Unknown { code: Some(Code::NotYet), .. }) => {
            return Ok(Page::Stalled(error.into()));
        }
        entries => return Ok(Page::Entries(entries?)),
    }
    let earlier_gaps = ends.len();
    loop {
        match feed.next_page_past_waivers(TIMEOUT).await {
            Ok(FeedPage::Waived(lost)) => {
                tracing::warn!(%owner, ?lost, "passing waived entries, whose events are lost");
                ends.truncate(earlier_gaps);
                ends.push(feed.position());
            }
            Ok(FeedPage::Notices(notices)) => {
                let entries = notices
                    .into_iter()
                    .map(|it| FeedEntry { entry: it.receipt.entry, accounts: it.accounts });
                return Ok(Page::Entries(entries.collect()));
            }
            Err(error) if is_missing(&error) => {
                return Ok(Page::Stalled(Error::Unavailable(format!(
                    "no endpoint gives the feed of client {owner} from position {}; it needs one that has that history and \
                     its statements, or else the governors' waiver and one of this release: {error}",
                    feed.position()
                ))));
            }
            Err(error) => return Err(error.into()),
        }
    }
}

/// Returns once a feed that had stalled can go on, or another gateway has stored what it stalled at.
pub async fn await_page(store: Store, owner: ClientId, mut feed: Feed) -> ClientId {
    // The copier has asked every endpoint in vain, and will do so again before it passes anything.
    while feed.next_page_past_waivers(TIMEOUT).await.is_err() {
        let stored = store.get(Table::Feeds.at(owner.0.into())).await.and_then(|it| Ok(count(it)?));
        if stored.is_ok_and(|stored| Position(stored) > feed.position()) {
            break;
        }
        tokio::time::sleep(RETRY_GAP).await;
    }
    owner
}

/// The row which says that a feed lacks some events before a position.
pub fn row(owner: ClientId, end: Position) -> (Key, Option<Value>) {
    let gap = codec::encode(&(owner, end));
    (Table::Gaps.key(&[&gap]), Some(gap))
}

/// Whether the store has that row.
pub async fn is_stored(store: &Store, owner: ClientId, end: Position) -> Result<bool, Error> {
    Ok(store.get(row(owner, end).0).await?.is_some())
}

/// The gaps of some feeds, each as the position after it.
pub struct Gaps(BTreeMap<ClientId, BTreeSet<Position>>);

impl Gaps {
    /// Those of these owners, among all the store's rows of gaps.
    pub fn of(rows: &[Value], owners: &BTreeSet<ClientId>) -> Result<Self, Error> {
        let mut gaps = BTreeMap::<_, BTreeSet<_>>::new();
        for gap in rows {
            let (owner, end): (ClientId, Position) = codec::decode(gap)?;
            if owners.contains(&owner) {
                gaps.entry(owner).or_default().insert(end);
            }
        }
        Ok(Self(gaps))
    }

    /// The places at which those end that a cursor has not passed. No event has such a place.
    pub fn after(&self, cursor: Cursor) -> impl Iterator<Item = Cursor> {
        self.0.values().flatten().map(|&end| Cursor::before(end)).filter(move |&end| end > cursor)
    }

    /// Whether a feed has every event from this position on.
    pub fn is_whole_from(&self, owner: ClientId, position: Position) -> bool {
        self.0.get(&owner).and_then(BTreeSet::last).is_none_or(|&end| end <= position)
    }
}

/// What a reader is told who comes to the end of a gap.
pub fn notice(end: Cursor, network: NetworkId) -> Error {
    Error::Invalid(format!(
        "some of the caller's events up to position {} are lost with waived history; once the bank's own records have made up \
         for them, go on with after={}",
        end.position(),
        end.shown(network)
    ))
}
