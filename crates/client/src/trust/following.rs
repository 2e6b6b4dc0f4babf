//! A whole poll: the endpoints that a client was given, then the committee's if too few of those answer, and then the directory.

use std::sync::Arc;

use epochal_api::GetDirectoryRequest;
use epochal_protocol::{DirectoryPage, Epoch, MemberId, Position, codec};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::transport::access::Access;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;
use crate::trust::address_book::AddressBook;
use crate::trust::cross_check::{self, Heard};
use crate::trust::polls::CheckpointPoller;
use crate::{Network, limits};

/// One client's turn to poll for all that share its poller.
#[derive(Clone)]
pub struct Poll {
    pub network: Network,
    pub polls: Arc<CheckpointPoller>,
    pub access: Access,
    /// The furthest ledger head that the client has verified. It takes no older directory.
    pub seen: (Epoch, Position),
}

impl Poll {
    /// Returns whether enough have caught up for answers to be believed, unless nobody answered or not all were asked.
    pub async fn run(self, asked: Vec<Arc<Endpoint>>) -> Option<bool> {
        let (began, count) = (crate::now(), asked.len());
        let is_most = |caught_up: &[Arc<Endpoint>]| caught_up.len() > count / 2;
        let polls = self.polls.clone();
        let note = move |own: &Endpoint| polls.owners.note(&own.url, &own.owner.lock());
        let mut heard = cross_check::ask(&self.network, asked, &self.access, is_most, note).await;
        self.polls.owners.save().await;
        if count < self.polls.endpoints.len() {
            return None;
        }
        self.polls.set_rejecting(&heard.rejecting);
        let mut is_enough = heard.caught_up.len() >= self.polls.enough(count - heard.rejecting.len());
        if let Some(book) = &self.polls.book {
            is_enough = is_enough || self.turn_to_committee(book, &mut heard).await;
            if is_enough {
                // A program may end after one call, so that waits a little for what the next run will need.
                let update = tokio::spawn(self.clone().update(book.clone(), heard.caught_up));
                let _ = timeout(limits::DIRECTORY_WAIT, update).await;
            }
            book.announce(self.network.current().latest());
        }
        if !is_enough {
            // The next poll may follow at once.
            sleep(limits::POLL_GRACE).await;
        }
        self.polls.ended(began, is_enough);
        heard.any.then_some(is_enough)
    }

    /// Returns whether enough vouch if the committee stands in.
    ///
    /// It stands in only for endpoints that the client has seen depart. One that is merely silent may be honest, and cut off by
    /// members that hold retired keys.
    async fn turn_to_committee(&self, book: &AddressBook, heard: &mut Heard) -> bool {
        let is_enough = |more: &[Arc<Endpoint>]| self.polls.are_enough(&[&heard.caught_up, more].concat());
        let more = cross_check::ask(&self.network, book.listed(), &self.access, is_enough, |_| ()).await;
        let is_enough = is_enough(&more.caught_up);
        heard.any |= more.any;
        heard.caught_up.extend(more.caught_up);
        is_enough
    }

    async fn update(self, book: Arc<AddressBook>, sources: Vec<Arc<Endpoint>>) {
        for source in sources {
            if self.read_directory(&book, source).await.is_some() {
                break;
            }
        }
        book.announce(self.network.current().latest());
        let _ = spawn_blocking(move || book.save()).await;
    }

    /// Brings the book up to date from one endpoint. The first page shows whether anything has changed.
    async fn read_directory(&self, book: &AddressBook, source: Arc<Endpoint>) -> Option<()> {
        let connection = Connection::new(source, &self.access);
        let oldest = self.seen.max(*self.polls.directory_head.lock());
        let trust = self.network.current();
        let latest = trust.latest();
        // A position of an epoch that has closed may be forged, and every answer is later than its true ones.
        let min_position = if oldest.0 > latest.epoch() { oldest.1.0 } else { 0 };
        let (mut digests, mut members) = (None, Vec::new());
        loop {
            let from = MemberId(members.len() as u32);
            let read = async {
                let call = GetDirectoryRequest { from_member: from.0, min_position };
                let answer = connection.api().ok()?.get_directory(call).await.ok()?.into_inner();
                let page: DirectoryPage = codec::decode(&answer.page).ok()?;
                let head = self.network.verify(&page.commit_proof, &connection).await.ok()?;
                page.verify(from, &head.state_root).ok().map(|()| (page, head))
            };
            let (page, head) = timeout(limits::BACKGROUND_TIMEOUT, read).await.ok()??;
            if head.position.0 < min_position
                || *digests.get_or_insert_with(|| page.digests.clone()) != page.digests
            {
                return None;
            }
            members.extend(page.listings.into_iter().map(|listing| listing.endpoints));
            if !book.holds(&page.digests, &latest.next) {
                if members.len() < page.digests.len() {
                    continue;
                }
                book.advance(page.digests, members, latest.next.clone(), &self.polls.owners);
            }
            *self.polls.directory_head.lock() = (head.epoch, head.position);
            return Some(());
        }
    }
}
