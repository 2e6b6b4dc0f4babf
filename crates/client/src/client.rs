//! The calls that a program makes, and what is verified before each returns.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use epochal_api::problem::Code;
use epochal_api::{GetLogRequest, GetReceiptRequest, GetStatusRequest, StatusResponse};
use epochal_protocol::{
    AccountId, CertifiedCheckpoint, CommitProof, Entry, Epoch, LedgerHead, LogPage, Position, ProvedEntries,
    Receipt, RequestId, codec, state_tree,
};
use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::paging::{Page, Readers, Subject, is_scant};
use crate::policy::Gauges;
use crate::read_ahead::aside;
use crate::transport::access::Options;
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;
use crate::transport::pipeline::Pipeline;
use crate::transport::pool::Pool;
use crate::transport::reads::Read;
use crate::transport::submissions::Submission;
use crate::transport::unary;
use crate::trust::address_book::Subscriber;
use crate::trust::cross_check;
use crate::trust::seen::{Seen, SeenFile, SeenWriter};
use crate::trust::verifier::Verifier;
use crate::verified::Run;
use crate::{Error, Network, Stage, VerifiedBalance, VerifiedReceipt, limits};

/// One service's access to the network.
///
/// It connects on first use and prefers its first endpoint. It uses the others while that one fails, or grants less
/// credit than the load needs. It is cheap to clone, and clones share their connections, their queue, and the highest
/// position seen. Any number of signers may use one client, which costs both ends far less than a client for each.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    verifier: Arc<Verifier>,
    pool: Arc<Pool>,
    submissions: Arc<Pipeline<Submission>>,
    reads: Arc<Pipeline<Read>>,
    readers: Readers,
    position_reads: PositionReads,
    /// The address book tells it of the committee's endpoints for as long as it is held.
    subscriber: Mutex<Option<Arc<dyn Subscriber>>>,
}

/// The readings of the position's file, which are numbered as they begin.
#[derive(Default)]
struct PositionReads {
    begun: AtomicU64,
    highest_ended: AtomicU64,
}

/// What must know of a client's endpoints.
struct Routes(Arc<Pool>, Arc<Pipeline<Submission>>, Arc<Pipeline<Read>>);

impl Subscriber for Routes {
    fn follow(&self, endpoints: Vec<Arc<Endpoint>>) {
        let Self(pool, submissions, reads) = self;
        pool.set_followed(endpoints);
        submissions.follow_pool();
        reads.follow_pool();
    }
}

impl Client {
    /// Endpoints are `http://host:port` or `https://host:port`, and the first should be your own bank's.
    ///
    /// The client follows the committee: it also uses the endpoints that the ledger lists, unless its token is a plain one.
    pub fn new(network: Network, endpoints: Vec<String>, options: Options) -> Self {
        let follows_committee = !options.is_plain() && !endpoints.is_empty();
        let pool = Arc::new(Pool::new(options, network.routes()));
        let verifier = Arc::new(Verifier::new(network, pool.clone()));
        let submissions = Pipeline::new(verifier.clone(), pool.clone());
        let reads = Pipeline::new(verifier.clone(), pool.clone());
        let client = Self(Arc::new(Shared {
            verifier,
            pool,
            submissions,
            reads,
            readers: Readers::default(),
            position_reads: PositionReads::default(),
            subscriber: Mutex::default(),
        }));
        client.connect_to(endpoints, follows_committee);
        client
    }

    /// A client that uses just these endpoints, and does not follow the committee.
    pub fn of_just(network: Network, endpoints: Vec<String>, options: Options) -> Self {
        let client = Self::new(network, Vec::new(), options);
        client.set_endpoints(endpoints);
        client
    }

    /// Uses just these endpoints, and no longer follows the committee. Those that the ledger lists still vouch with their members'
    /// stake. Calls in progress use them from their next attempt.
    pub fn set_endpoints(&self, endpoints: Vec<String>) {
        self.connect_to(endpoints, false);
    }

    fn connect_to(&self, endpoints: Vec<String>, follows_committee: bool) {
        let Shared { verifier, pool, submissions, reads, subscriber, .. } = &*self.0;
        let mut subscriber = subscriber.lock();
        let routes = subscriber.insert(Arc::new(Routes(pool.clone(), submissions.clone(), reads.clone())));
        pool.set_endpoints(endpoints.into_iter().map(|url| self.network().endpoint(url)).collect());
        verifier.follow_pool(follows_committee);
        match verifier.address_book() {
            Some(book) => book.subscribe(routes),
            None => routes.follow(Vec::new()),
        }
    }

    /// The trust under which it verifies.
    pub fn network(&self) -> &Network {
        &self.0.verifier.network
    }

    /// The highest position that this client has verified. Its reads are never older.
    pub fn seen(&self) -> Position {
        self.0.verifier.seen()
    }

    /// Shares that position with every program that has this trust file, now or after a restart, the command included.
    ///
    /// From now on no answer is returned before its position is on disk, and every read starts from the one there. While the
    /// file cannot be used, calls fail with [`Error::Unknown`]. Only the first path that a client is given counts.
    ///
    /// The client also [obeys the file's renewals](Self::obey_renewals).
    pub fn keep_position_beside(&self, trust_file: &Path) {
        let writer = || SeenWriter::new(SeenFile::beside(trust_file, self.network().id()));
        self.obey_renewals(&self.0.verifier.disk.get_or_init(writer).file);
    }

    /// From now on no answer is returned unless this client's trust matches the latest renewal of that file's trust file.
    /// Calls fail with [`Error::Renewed`] meanwhile. It is for a program that saves its position itself.
    ///
    /// The client also keeps the committee's endpoints beside that file, and starts from those that are there.
    pub fn obey_renewals(&self, file: &SeenFile) {
        let fence = self.0.verifier.fence.get_or_init(|| file.fence());
        self.0.verifier.keep_owners_beside(fence.trust_file());
        if let Some(book) = self.0.verifier.address_book() {
            book.keep_beside(fence.trust_file());
            book.announce(self.network().current().latest());
        }
    }

    /// Begins a call, unless a renewal has fenced this client off. A call that is made of others needs this too, since a
    /// renewal may come between them.
    pub(crate) async fn admit(&self, deadline: Duration) -> Result<Epoch, Error> {
        self.network().check_trust()?;
        self.0.verifier.admit(deadline).await
    }

    /// Ends a call that was admitted so. Its outcome is withheld if a renewal has come that it does not rest on.
    pub(crate) fn release<T, E: From<Error>>(
        &self,
        admitted_at: Epoch,
        outcome: Result<T, E>,
    ) -> Result<T, E> {
        self.0.verifier.release(admitted_at)?;
        // A poll may have met a fork while the call got no answer. That is then what its caller must hear.
        if outcome.is_err() {
            self.network().check_trust().map_err(Error::from)?;
        }
        outcome
    }

    /// Fails unless an answer that was kept may still be shown. Its call began when the latest checkpoint was of that epoch.
    pub fn still_trusts(&self, since: Epoch) -> Result<(), Error> {
        self.network().check_trust()?;
        self.0.verifier.release(since)
    }

    /// Runs a call between those two, with the time that is left.
    async fn fenced<T, F: Future<Output = Result<T, Error>>>(
        &self,
        deadline: Duration,
        call: impl FnOnce(Duration) -> F,
    ) -> Result<T, Error> {
        let began = Instant::now();
        let admitted_at = self.admit(deadline).await?;
        self.0.verifier.poll_if_due();
        self.release(admitted_at, call(deadline.saturating_sub(began.elapsed())).await)
    }

    /// The position that a read which starts now must reach. It is [`Self::seen`], after a look at the position's file.
    pub fn min_position(&self) -> Result<Position, Error> {
        if let Some(disk) = self.0.verifier.disk.get() {
            self.resume(disk.file.read().map_err(|error| unusable_disk(Stage::NotSent, &error))?);
        }
        Ok(self.seen())
    }

    /// The same, for calls that start together. Any reading of the file that began after a call did serves that call.
    async fn shared_min_position(&self) -> Result<Position, Error> {
        if self.0.verifier.disk.get().is_some() {
            let PositionReads { begun, highest_ended } = &self.0.position_reads;
            let earlier = begun.load(SeqCst);
            tokio::task::yield_now().await;
            if highest_ended.load(SeqCst) <= earlier {
                let own = begun.fetch_add(1, SeqCst) + 1;
                self.min_position()?;
                highest_ended.fetch_max(own, SeqCst);
            }
        }
        Ok(self.seen())
    }

    /// Returns the head once the disk has its position.
    async fn keep(&self, head: LedgerHead) -> Result<LedgerHead, AttemptError> {
        if let Some(disk) = self.0.verifier.disk.get() {
            let seen = Seen { epoch: head.epoch, position: head.position };
            disk.raise(seen, self.network())
                .await
                .map_err(|error| AttemptError::NotKept(error.to_string()))?;
        }
        Ok(head)
    }

    /// The same for a pipeline's answers. The caller waits for the disk, so that the stream need not.
    pub(crate) async fn keep_verified(&self, began: Instant, deadline: Duration) -> Result<(), Error> {
        let Some(disk) = self.0.verifier.disk.get() else { return Ok(()) };
        Box::pin(timeout(
            deadline.saturating_sub(began.elapsed()),
            disk.raise(self.verified(), self.network()),
        ))
        .await
        .unwrap_or_else(|_| Err(std::io::Error::other("its position was not saved in time")))
        .map_err(|error| unusable_disk(Stage::Pending, &error))
    }

    /// Raises [`Self::seen`] for good, to a position that the caller knows the log to have reached.
    pub fn has_seen(&self, position: Position) {
        self.0.verifier.has_seen(position);
    }

    /// What to save for [`Self::resume`].
    pub fn verified(&self) -> Seen {
        self.0.verifier.verified()
    }

    /// As [`Self::has_seen`], except that a position which a checkpoint later shows to be forged is disregarded.
    pub fn resume(&self, seen: Seen) {
        self.0.verifier.resume(seen);
    }

    pub(crate) fn has_verified(&self, position: Position) {
        self.0.verifier.has_verified(position);
    }

    /// How flow control stands for submissions: the backlog, the timeout, and each stream's credit and health.
    pub fn submission_gauges(&self) -> Gauges<String> {
        self.0.submissions.gauges()
    }

    /// The same for reads of balances.
    pub fn read_gauges(&self) -> Gauges<String> {
        self.0.reads.gauges()
    }

    /// The entry of whatever request used that sequence, which may be a fence above it. Nothing if several validators know of
    /// none, which does not prove that there will be none.
    pub async fn receipt(&self, id: RequestId, deadline: Duration) -> Result<Option<VerifiedReceipt>, Error> {
        let seen = self.min_position()?;
        let attempt = |connection: Arc<Connection>| async move {
            let call = GetReceiptRequest {
                sender: id.sender.to_string(),
                sequence: id.sequence.0,
                min_position: seen.0,
                ..Default::default()
            };
            let answer = connection.api()?.get_receipt(call).await?.into_inner();
            AttemptError::if_any(answer.problem)
                .map_err(|error| error.excused_if(answer.position < seen.0))?;
            let Receipt { entry, proof, commit_proof } = codec::decode(&answer.receipt)?;
            let head = self.keep(self.0.verifier.verify_log(&commit_proof, &connection).await?).await?;
            let commit_proof = self.network().current().relied_on(commit_proof);
            let run = Run::verify(ProvedEntries { entries: vec![entry], proof }, commit_proof, &head)?;
            let saved = run.receipt(0, id)?;
            self.has_verified(head.position);
            Ok(saved)
        };
        match self.ask(deadline, attempt).await {
            Ok((saved, retries)) => Ok(Some(saved.after(retries))),
            Err(Error::Declined { code: Code::NotFound, .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The verified receipt of the entry at that position, which may be one of the ledger's own, such as a hold's expiry. It reads
    /// the log, which a credential that may only pay cannot.
    pub async fn receipt_at(&self, position: Position, deadline: Duration) -> Result<Receipt, Error> {
        let attempt = |connection: Arc<Connection>| async move {
            let call = GetLogRequest { from: position.0, limit: 1 };
            let answer = connection.api()?.get_log(call).await?.into_inner();
            AttemptError::if_any(answer.problem)?;
            let LogPage { proved, commit_proof } = codec::decode(&answer.page)?;
            let entry = proved.entries.into_iter().next().filter(|entry| entry.position == position);
            let entry = entry
                .ok_or_else(|| AttemptError::Invalid("the page starts elsewhere than was asked".into()))?;
            let head = self.keep(self.0.verifier.verify_log(&commit_proof, &connection).await?).await?;
            let commit_proof = self.network().current().relied_on(commit_proof);
            let receipt = Receipt { entry, proof: proved.proof, commit_proof };
            receipt.verify(&head)?;
            self.has_verified(head.position);
            Ok(receipt)
        };
        Ok(self.ask(deadline, attempt).await?.0)
    }

    /// A proved balance, no older than anything that this client had verified when it was called.
    pub async fn balance(&self, account: AccountId, deadline: Duration) -> Result<VerifiedBalance, Error> {
        Ok(self.read(account, Position(0), deadline).await?.0)
    }

    /// A verified commit proof of the whole ledger, no older than anything that this client has verified.
    pub async fn commit_proof(&self, deadline: Duration) -> Result<CommitProof, Error> {
        self.commit_proof_from(Position(0), deadline).await
    }

    /// The same, and no older than that position either. The position binds no later call, so it need not be trusted.
    pub async fn commit_proof_from(
        &self,
        position: Position,
        deadline: Duration,
    ) -> Result<CommitProof, Error> {
        Ok(self.read(state_tree::supply_account(0), position, deadline).await?.1)
    }

    pub(crate) async fn read(
        &self,
        account: AccountId,
        at_least: Position,
        deadline: Duration,
    ) -> Result<(VerifiedBalance, CommitProof), Error> {
        if state_tree::address_of(account).is_none() {
            return Err(Error::Usage(format!("there is no account {account}: their numbers are below 2^40")));
        }
        let call = |deadline| async move {
            let read = Read { account, seen: self.shared_min_position().await?.max(at_least) };
            let began = Instant::now();
            let answer = self.0.reads.call(read, deadline).await?;
            self.keep_verified(began, deadline).await.map(|()| answer)
        };
        self.fenced(deadline, call).await
    }

    /// At least one verified entry, from that position on, and at most `limit` unless that is 0.
    pub async fn log(&self, from: Position, limit: u32, deadline: Duration) -> Result<Vec<Entry>, Error> {
        let from = from.max(Position(1));
        let attempt = |client: Self, connection: Arc<Connection>| async move {
            let answer = connection.api()?.get_log(GetLogRequest { from: from.0, limit }).await?.into_inner();
            AttemptError::if_any(answer.problem)?;
            let LogPage { mut proved, commit_proof } = codec::decode(&answer.page)?;
            let head = client.keep(client.0.verifier.verify_log(&commit_proof, &connection).await?).await?;
            proved.verify(&head)?;
            if proved.entries[0].position != from {
                return Err(AttemptError::Invalid("the page starts elsewhere than was asked".into()));
            }
            if limit > 0 {
                proved.entries.truncate(limit as usize);
            }
            let items = proved.entries.len();
            let last = proved.entries[items - 1].position;
            client.has_verified(last);
            let has_more = last < head.position;
            let is_scant = has_more && is_scant(items, limit, answer.page.len());
            Ok(Page {
                content: proved.entries,
                items,
                next: last.next().0,
                has_more,
                is_scant,
                head: head.position.0,
            })
        };
        self.ask_for_page(Subject::Log, from.0, deadline, attempt).await
    }

    /// A page of consecutive checkpoints; none if that epoch has not closed. Each is one that trust holds or
    /// an ancestor of those. The signatures of each have been verified, so it is safe to pass on to others.
    ///
    /// The way back from the pinned checkpoint is taken in strides, and `deadline` applies to each.
    pub async fn checkpoints(
        &self,
        from: Epoch,
        deadline: Duration,
    ) -> Result<Vec<CertifiedCheckpoint>, Error> {
        loop {
            let oldest = self.network().ancestors().keys().next().copied();
            let oldest = oldest.unwrap_or_else(|| self.network().current().pinned().epoch());
            let start = from.max(Epoch(oldest.0.saturating_sub(limits::ANCESTOR_STRIDE)));
            let attempt = |connection: Arc<Connection>| async move {
                cross_check::fetch_trusted(self.network(), &connection, start).await
            };
            let (page, _) = self.ask(deadline, attempt).await?;
            if start == from {
                return Ok(page);
            }
        }
    }

    /// What one validator says of itself, with no proof.
    pub async fn status(&self, deadline: Duration) -> Result<StatusResponse, Error> {
        self.status_that(|_| true, deadline).await
    }

    /// The same, from the first validator whose status `is_recent`. The others count as behind.
    pub async fn status_that(
        &self,
        is_recent: impl Fn(&StatusResponse) -> bool,
        deadline: Duration,
    ) -> Result<StatusResponse, Error> {
        ask_status(&self.0.pool, GetStatusRequest::default(), is_recent, deadline).await
    }

    /// A status without its `detail`, which grows with the members.
    pub async fn brief_status(&self, deadline: Duration) -> Result<StatusResponse, Error> {
        ask_status(&self.0.pool, GetStatusRequest { brief: true, ..Default::default() }, |_| true, deadline)
            .await
    }

    /// Brings trust up to date from every endpoint. A client in use does this by itself, with a few at a time.
    ///
    /// Returns whether enough say that they have caught up. If not, an epoch may have closed that the honest ones have missed.
    pub async fn refresh(&self, deadline: Duration) -> Result<bool, Error> {
        let answered = timeout(deadline, self.0.verifier.poll_all()).await;
        self.admit(Duration::ZERO).await?;
        match answered {
            Ok(Some(is_caught_up)) => Ok(is_caught_up),
            _ => Err(Error::Unknown {
                code: None,
                stage: Stage::Pending,
                reason: "no validator gave its checkpoints".into(),
            }),
        }
    }

    pub(crate) fn verifier(&self) -> &Verifier {
        &self.0.verifier
    }

    pub(crate) fn submissions(&self) -> &Arc<Pipeline<Submission>> {
        &self.0.submissions
    }

    pub(crate) fn pool(&self) -> &Pool {
        &self.0.pool
    }

    /// For each endpoint, this client with its unary calls going there alone.
    pub(crate) fn at_each_endpoint(&self) -> Vec<Self> {
        let Shared { verifier, pool, submissions, reads, .. } = &*self.0;
        let at = |endpoint: Arc<Endpoint>| {
            let pool = Arc::new(pool.only(&endpoint));
            let shared = Shared {
                verifier: verifier.clone(),
                pool,
                submissions: submissions.clone(),
                reads: reads.clone(),
                readers: Readers::default(),
                position_reads: PositionReads::default(),
                subscriber: Mutex::default(),
            };
            Self(Arc::new(shared))
        };
        pool.endpoints().into_iter().map(at).collect()
    }

    /// Verifies the receipts in a page that came by this connection, and gives the page back.
    pub(crate) async fn verify<T: Send + Sync + 'static>(
        &self,
        page: Vec<T>,
        receipt: fn(&T) -> &Receipt,
        reads_ahead: bool,
        connection: &Connection,
    ) -> Result<Vec<T>, AttemptError> {
        // Neighbours mostly share a commit proof.
        let is_shared = move |a: &T, b: &T| receipt(a).commit_proof == receipt(b).commit_proof;
        let proofs =
            Vec::from_iter(page.chunk_by(is_shared).map(|run| receipt(&run[0]).commit_proof.clone()));
        let mut heads = Vec::new();
        for commit_proof in proofs {
            heads.push(self.keep(self.0.verifier.verify(&commit_proof, connection).await?).await?);
        }
        let verify = move || {
            for (run, head) in page.chunk_by(is_shared).zip(&heads) {
                run.iter().try_for_each(|item| receipt(item).verify(head))?;
            }
            Ok(page)
        };
        aside(reads_ahead, verify).await
    }

    /// Verifies a commit proof that came by this connection, of a ledger head that must have reached `seen`.
    pub(crate) async fn verify_fresh(
        &self,
        commit_proof: &CommitProof,
        seen: Position,
        connection: &Connection,
    ) -> Result<LedgerHead, AttemptError> {
        let head = self.0.verifier.verify(commit_proof, connection).await?;
        if head.position < seen {
            return Err(AttemptError::Invalid("the answer is older than was asked".into()));
        }
        self.keep(head).await
    }

    /// Makes a call that has one answer, at one endpoint after another until `attempt` succeeds.
    pub(crate) async fn ask<T, F>(
        &self,
        deadline: Duration,
        attempt: impl Fn(Arc<Connection>) -> F,
    ) -> Result<(T, u32), Error>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        self.fenced(deadline, |deadline| unary::call(&self.0.pool, deadline, attempt)).await
    }

    /// The same for a page. An attempt may outlast the call, so it is given a clone of the client.
    pub(crate) async fn ask_for_page<T, F>(
        &self,
        subject: Subject,
        from: u64,
        deadline: Duration,
        attempt: impl Fn(Self, Arc<Connection>) -> F,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Future<Output = Result<Page<T>, AttemptError>> + Send + 'static,
    {
        let attempt = |connection| attempt(self.clone(), connection).boxed();
        self.fenced(deadline, |deadline| {
            self.0.readers.read(&self.0.pool, (subject, from), deadline, attempt)
        })
        .await
    }
}

fn unusable_disk(stage: Stage, error: &std::io::Error) -> Error {
    Error::Unknown { code: None, stage, reason: error.to_string() }
}

/// What the first of these nodes to answer says of itself. It is not proved, so it takes no trust.
pub async fn status(
    endpoints: Vec<String>,
    options: Options,
    deadline: Duration,
) -> Result<StatusResponse, Error> {
    status_with(endpoints, options, GetStatusRequest::default(), deadline).await
}

/// The same as [`status`], for any request, such as an operator's for a turn to stop.
pub async fn status_with(
    endpoints: Vec<String>,
    options: Options,
    request: GetStatusRequest,
    deadline: Duration,
) -> Result<StatusResponse, Error> {
    let pool = Pool::new(options, Arc::default());
    pool.set_endpoints(endpoints.into_iter().map(|url| Arc::new(Endpoint::new(url))).collect());
    ask_status(&pool, request, |_| true, deadline).await
}

async fn ask_status(
    pool: &Pool,
    request: GetStatusRequest,
    is_recent: impl Fn(&StatusResponse) -> bool,
    deadline: Duration,
) -> Result<StatusResponse, Error> {
    let is_recent = &is_recent;
    let attempt = |connection: Arc<Connection>| async move {
        let mut api = connection.api()?.max_decoding_message_size(limits::MAX_STATUS_BYTES);
        let status = api.get_status(request).await?.into_inner();
        if is_recent(&status) { Ok(status) } else { Err(AttemptError::not_yet()) }
    };
    Ok(unary::call(pool, deadline, attempt).await?.0)
}
