//! Account statements, for a node that has `[statements]` in its config.
//!
//! The index reads the log as any client would, through the desk. The replica knows nothing of it and never
//! waits for it, and if it fails the node goes on.

mod clerk;
mod shelves;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use epochal_ledger::{BadGenesis, Damage, Genesis};
use epochal_protocol::{AccountId, NetworkId, Position, Posting, Receipt, Reference};
use epochal_replica::{Answer, Call, Problem};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};
use tokio::task::spawn_blocking;

use self::clerk::Clerk;
use self::shelves::{Row, Shelves};
use crate::desk::Caller;
use crate::{Error, Home, limits};

/// The files that the network was founded from. Relative paths start from the home.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statements {
    pub genesis: PathBuf,
    pub accounts_csv: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
enum Trouble {
    #[error("the files named under `[statements]` are not those that this network was founded from")]
    OtherGenesis,
    #[error("the index and the log differ at position {0} or later; delete the folder")]
    Diverges(Position),
    #[error("the index is damaged, or of another version; delete the folder")]
    Unreadable,
    #[error("{0}; delete the folder")]
    Damage(#[from] Damage),
    #[error(transparent)]
    Genesis(#[from] BadGenesis),
    #[error(transparent)]
    File(#[from] Error),
    #[error(transparent)]
    Disk(#[from] fjall::Error),
    #[error(transparent)]
    Thread(#[from] tokio::task::JoinError),
}

pub struct Index {
    folder: PathBuf,
    genesis: Genesis,
    accounts_csv: Option<PathBuf>,
    shelves: OnceLock<Arc<Shelves>>,
    /// How far it has read the log. Nothing once it has failed.
    reached: watch::Sender<Option<Position>>,
    readers: Arc<Semaphore>,
}

pub struct Query {
    pub account: AccountId,
    pub reference: Option<Reference>,
    pub from: Position,
    pub limit: usize,
    pub min_position: Position,
}

pub struct Page {
    pub postings: Vec<Posting>,
    /// How far the index had read the log.
    pub through: Position,
    /// Where the next page begins, unless this is the last.
    pub next: Option<Position>,
}

impl Index {
    pub fn new(home: &Home, settings: &Statements) -> Result<Arc<Self>, Error> {
        let path = home.path().join(&settings.genesis);
        let text = std::fs::read(&path).map_err(Error::file("read", &path))?;
        Ok(Arc::new(Self {
            folder: home.path().join("statements"),
            genesis: serde_json::from_slice(&text).map_err(|flaw| Error::bad_file(&path, flaw))?,
            accounts_csv: settings.accounts_csv.as_ref().map(|csv| home.path().join(csv)),
            shelves: OnceLock::new(),
            reached: watch::Sender::new(Some(Position(0))),
            readers: Arc::new(Semaphore::new(limits::STATEMENT_READERS)),
        }))
    }

    pub fn position(&self) -> Option<Position> {
        *self.reached.borrow()
    }

    /// Runs for as long as the node does, unless it fails.
    pub async fn keep_up(self: Arc<Self>, network: NetworkId, caller: Caller) {
        let Err(trouble) = self.clone().follow(network, caller).await;
        self.reached.send_replace(None);
        tracing::error!(folder = %self.folder.display(), %trouble, "no more account statements until a restart");
    }

    async fn follow(self: Arc<Self>, network: NetworkId, caller: Caller) -> Result<Infallible, Trouble> {
        let this = self.clone();
        let open = move || {
            let shelves = Arc::new(Shelves::open(&this.folder)?);
            let shelves = this.shelves.get_or_init(|| shelves).clone();
            Clerk::open(shelves, network, &this.genesis, this.accounts_csv.as_deref())
        };
        let mut clerk = spawn_blocking(open).await??;
        loop {
            self.reached.send_replace(Some(clerk.position()));
            let reply = caller.ask(Call::Log { from: clerk.position().next(), limit: usize::MAX }).await;
            if let Ok(Answer::Log(page)) = reply.answer {
                clerk = spawn_blocking(move || clerk.take(page).map(|()| clerk)).await??;
                if clerk.position() < reply.position {
                    continue;
                }
                self.reached.send_replace(Some(clerk.position()));
            }
            tokio::time::sleep(limits::STATEMENT_REST).await;
        }
    }

    /// Nothing if the index has failed.
    pub async fn page(&self, caller: &Caller, query: Query) -> Option<Result<Page, Problem>> {
        let mut reached = self.reached.subscribe();
        let caught_up = reached.wait_for(|reached| reached.is_none_or(|at| at >= query.min_position));
        _ = tokio::time::timeout(limits::STATEMENT_PATIENCE, caught_up).await;
        let through = self.position()?;
        let Some(shelves) = self.shelves.get().filter(|_| through >= query.min_position).cloned() else {
            return Some(Err(Problem::NotYet));
        };
        let Ok(Ok(turn)) =
            tokio::time::timeout(limits::STATEMENT_PATIENCE, self.readers.clone().acquire_owned()).await
        else {
            return Some(Err(Problem::Busy));
        };
        let Query { account, reference, from, limit, .. } = query;
        let read = move || {
            let _turn = turn;
            shelves.rows(account, reference, [from, through], limit + 1)
        };
        let rows = spawn_blocking(read).await.ok()?;
        let rows =
            rows.inspect_err(|trouble| tracing::warn!(%trouble, "cannot read account statements")).ok()?;
        Some(prove(caller, &rows[..rows.len().min(limit)]).await.map(|postings| {
            let next = rows.get(postings.len()).map(|row| row.position);
            Page { postings, through, next }
        }))
    }
}

/// Fetches each row's entry with its proof, until the page is full.
async fn prove(caller: &Caller, rows: &[Row]) -> Result<Vec<Posting>, Problem> {
    let fetch = |Row { position, before, after }| async move {
        let Answer::Log(mut page) = caller.ask(Call::Log { from: position, limit: 1 }).await.answer? else {
            unreachable!("an answer is of its call's kind")
        };
        let entry = page.excerpt.entries.pop().ok_or(Problem::HistoryMissing)?;
        let receipt = Receipt { entry, proof: page.excerpt.proof, seal: page.seal };
        Ok::<_, Problem>(Posting { receipt, before, after })
    };
    let mut fetched = stream::iter(rows.to_vec()).map(fetch).buffered(limits::STATEMENT_FETCHES);
    let (mut postings, mut bytes) = (Vec::new(), 0);
    while bytes < limits::PAGE_BYTES
        && let Some(posting) = fetched.next().await.transpose()?
    {
        bytes += posting.receipt.entry.request().map_or(0, |(request, _)| request.bytes().len());
        postings.push(posting);
    }
    Ok(postings)
}
