//! Carries out a poll as its [`Round`] directs, and then reads the directory and the length of the epoch.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochal_api::{GetDirectoryRequest, GetRecordsRequest};
use epochal_protocol::state_tree::RECORDS_PER_LEAF;
use epochal_protocol::{
    Checkpoint, DirectoryPage, Epoch, MemberId, Position, RecordRange, Records, Time, codec, notes,
};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, sleep_until, timeout};

use crate::transport::access::Access;
use crate::transport::clock;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;
use crate::trust::address_book::AddressBook;
use crate::trust::cross_check;
use crate::trust::polls::CheckpointPoller;
use crate::vouching::{Answer, Outcome, Round, Step, overdue_at};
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
        let began = crate::now();
        let outcome = self.ask(began, asked).await;
        // Trust may move on meanwhile, to a checkpoint that nobody has vouched for.
        let vouched = self.network.current().latest().clone();
        self.polls.owners.save().await;
        let is_enough = outcome.verdict?.is_ok();
        if let Some(book) = &self.polls.book {
            if is_enough {
                // A program may end after one call, so that waits a little for what the next run will need.
                let update = self.clone().update(book.clone(), vouched, outcome.vouching.clone());
                let _ = timeout(limits::DIRECTORY_WAIT, tokio::spawn(update)).await;
            }
            book.announce(self.network.current().latest());
        }
        if !outcome.pause.is_zero() {
            sleep(outcome.pause).await;
        }
        self.polls.on_ended(began, &outcome);
        outcome.was_answered.then_some(is_enough)
    }

    /// Each endpoint is compared in a task of its own, so the slowest can still tell of a close after the poll has ended.
    async fn ask(&self, began: Time, asked: Vec<Arc<Endpoint>>) -> Outcome<Arc<Endpoint>> {
        let compare = |endpoint| tokio::spawn(self.clone().compare(began, endpoint));
        let mut round = Round::new(clock::now(), self.polls.witnesses(&self.network.current()), asked);
        let mut comparisons = FuturesUnordered::new();
        loop {
            match round.poll(clock::now()) {
                Step::Ask(endpoints) => comparisons.extend(endpoints.into_iter().map(compare)),
                Step::Wait(until) => tokio::select! {
                    biased;
                    Some(compared) = comparisons.next() => if let Ok((endpoint, answer)) = compared {
                        round.on_answer(clock::now(), endpoint, answer);
                    },
                    () = sleep_until(clock::instant_of(until.min(clock::now() + limits::MAX_DEADLINE))) => {}
                },
                Step::End(outcome) => return outcome,
            }
        }
    }

    async fn compare(self, began: Time, endpoint: Arc<Endpoint>) -> (Arc<Endpoint>, Answer) {
        let answer = cross_check::ask(&self.network, &Connection::new(endpoint.clone(), &self.access)).await;
        if answer == Answer::Vouches {
            endpoint.caught_up_at.store(began.0, Relaxed);
            if endpoint.listed.is_none() {
                self.polls.owners.note(&endpoint.url, &endpoint.owner.lock());
            }
        }
        (endpoint, answer)
    }

    async fn update(self, book: Arc<AddressBook>, vouched: Checkpoint, sources: Vec<Arc<Endpoint>>) {
        let (mut has_directory, mut sources) = (false, sources.into_iter());
        while !(has_directory && book.knows_term(&vouched))
            && let Some(source) = sources.next()
        {
            let connection = Connection::new(source, &self.access);
            has_directory =
                has_directory || self.read_directory(&book, &vouched, &connection).await.is_some();
            if has_directory
                && !book.knows_term(&vouched)
                && let Some(length) = self.read_epoch_length(&vouched, &connection).await
            {
                book.set_term(&vouched, overdue_at(vouched.ledger_head.time, length));
            }
        }
        book.announce(self.network.current().latest());
        let _ = spawn_blocking(move || book.save()).await;
    }

    /// The length of the epoch that follows this checkpoint, with proof.
    async fn read_epoch_length(&self, vouched: &Checkpoint, connection: &Connection) -> Option<Duration> {
        let read = async {
            let call = GetRecordsRequest { from: 0, count: RECORDS_PER_LEAF as u32, min_position: 0 };
            let answer = connection.api().ok()?.get_records(call).await.ok()?.into_inner();
            let proof: Records = codec::decode(&answer.records).ok()?;
            let head = self.network.verify(&proof.commit_proof, connection).await.ok()?;
            let first_leaf = proof.verify(RecordRange::FIRST_LEAF, &head.state_root).ok()?;
            notes::epoch_length(first_leaf).ok().filter(|_| is_under(vouched, head.epoch))
        };
        timeout(limits::BACKGROUND_TIMEOUT, read).await.ok()?
    }

    /// Brings the book up to date from one endpoint. The first page shows whether anything has changed.
    async fn read_directory(
        &self,
        book: &AddressBook,
        latest: &Checkpoint,
        connection: &Connection,
    ) -> Option<()> {
        let oldest = self.seen.max(*self.polls.directory_head.lock());
        // A position of an epoch that has closed may be forged, and every answer is later than its true ones.
        let min_position = if oldest.0 > latest.epoch() { oldest.1.0 } else { 0 };
        let (mut digests, mut members) = (None, Vec::new());
        loop {
            let from = MemberId(members.len() as u32);
            let read = async {
                let call = GetDirectoryRequest { from_member: from.0, min_position };
                let answer = connection.api().ok()?.get_directory(call).await.ok()?.into_inner();
                let page: DirectoryPage = codec::decode(&answer.page).ok()?;
                let head = self.network.verify(&page.commit_proof, connection).await.ok()?;
                page.verify(from, &head.state_root).ok().map(|()| (page, head))
            };
            let (page, head) = timeout(limits::BACKGROUND_TIMEOUT, read).await.ok()??;
            if head.position.0 < min_position
                || !is_under(latest, head.epoch)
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

/// Whether a verified ledger head of this epoch rests on that checkpoint, and on no later one.
fn is_under(checkpoint: &Checkpoint, epoch: Epoch) -> bool {
    epoch <= checkpoint.epoch().next()
}
