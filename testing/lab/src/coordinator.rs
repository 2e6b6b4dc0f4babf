//! Coordinates the hosts of a run. One of them runs the coordinator, and the others ask it for the few facts
//! that cannot come from the seed. Every answer is a number, and no host can make another do anything.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{Position, Time, codec};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::clock::wall_time;
use crate::plan::Plan;
use crate::records::{self, HostRecord};
use crate::spool::{Contents, Spool};

const MAX_NOTE_BYTES: u64 = 8 << 30;
const LARGE_NOTE_BYTES: u64 = 64 << 20;
const LARGE_NOTES_AT_ONCE: usize = 2;
const RETRY: Duration = Duration::from_millis(200);
const CONNECT_LIMIT: Duration = Duration::from_secs(3);
/// A question is put afresh this often, in case its connection died in silence.
const ASK_AGAIN: Duration = Duration::from_secs(20);
/// How often the coordinator's clock is read. The quickest reading counts.
const CLOCK_READINGS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// The wall time at which the clock starts.
    Zero,
    /// Who led when the event with this index was due.
    Leader(usize),
    /// The member that the governors made of this newcomer.
    Admitted(u32),
    /// The position up to which logs are compared.
    Through,
    /// Nothing more will be asked of any validator.
    Finished,
}

#[derive(BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "there is one at a time")]
pub enum Note {
    Ask(Fact),
    /// Asks for the coordinator's wall time.
    Clock,
    Ready,
    /// The host's load and events have ended, and this is the highest position that it knows.
    Drained(Position),
    Record(HostRecord),
}

#[derive(Default)]
pub struct Board {
    facts: BTreeMap<Fact, u64>,
    pub ready: BTreeSet<usize>,
    pub drained: BTreeMap<usize, Position>,
    pub recorded: BTreeSet<usize>,
}

pub struct Coordinator {
    board: watch::Sender<Board>,
    /// The hosts' records and their transfers, until they are taken.
    records: Mutex<Option<(BTreeMap<usize, HostRecord>, Spool)>>,
    /// Large notes are read a few at a time, so that their transfers are never all in memory.
    large_notes: Semaphore,
}

impl Coordinator {
    pub async fn open(plan: &Plan, out: &Path) -> Result<Arc<Self>> {
        let address = (plan.layout.listen_on, plan.layout.hosts[plan.layout.gatherer()].coordinator_port);
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address:?}"))?;
        let offers = Spool::new(records::create(out, records::OFFERS)?, Contents::default());
        let coordinator = Arc::new(Self {
            board: watch::Sender::default(),
            records: Some((BTreeMap::new(), offers)).into(),
            large_notes: Semaphore::new(LARGE_NOTES_AT_ONCE),
        });
        let (fingerprint, hosts) = (plan.fingerprint(), plan.layout.hosts.len());
        let shared = coordinator.clone();
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => drop(tokio::spawn(shared.clone().serve(stream, fingerprint, hosts))),
                    Err(_) => sleep(RETRY).await,
                }
            }
        });
        Ok(coordinator)
    }

    async fn serve(self: Arc<Self>, mut stream: TcpStream, fingerprint: u64, hosts: usize) -> Result<()> {
        stream.write_u64(fingerprint).await?;
        ensure!(stream.read_u64().await? == fingerprint, "another run's host");
        let (host, len) = (stream.read_u64().await? as usize, stream.read_u64().await?);
        ensure!(host < hosts && len <= MAX_NOTE_BYTES, "out of range");
        let _turn = self.large_notes.acquire_many((len > LARGE_NOTE_BYTES).into()).await?;
        let mut bytes = Vec::new();
        (&mut stream).take(len).read_to_end(&mut bytes).await?;
        let mut answer = 0;
        match codec::decode(&bytes)? {
            Note::Ask(fact) => tokio::select! {
                () = self.until(|board| board.facts.contains_key(&fact)) => answer = self.board().facts[&fact],
                _hung_up = stream.read_u8() => return Ok(()),
            },
            Note::Clock => answer = wall_time().0,
            Note::Ready => self.board.send_modify(|board| _ = board.ready.insert(host)),
            Note::Drained(highest) => self.board.send_modify(|board| _ = board.drained.insert(host, highest)),
            Note::Record(record) => self.record(host, record)?,
        }
        Ok(stream.write_u64(answer).await?)
    }

    pub fn record(&self, host: usize, mut record: HostRecord) -> Result<()> {
        // A host that missed the answer sends its record again.
        if let Some((records, offers)) = &mut *self.records.lock()
            && let Entry::Vacant(place) = records.entry(host)
        {
            let mut runs = record.load.iter_mut().flat_map(|load| load.transfers.drain(..));
            runs.try_for_each(|run| offers.append(run)).context(records::OFFERS)?;
            drop(runs);
            place.insert(record);
        }
        self.board.send_modify(|board| _ = board.recorded.insert(host));
        Ok(())
    }

    pub fn post(&self, fact: Fact, value: u64) {
        self.board.send_modify(|board| _ = board.facts.insert(fact, value));
    }

    pub fn board(&self) -> watch::Ref<'_, Board> {
        self.board.borrow()
    }

    pub async fn until(&self, condition: impl Fn(&Board) -> bool) {
        let _ = self.board.subscribe().wait_for(condition).await;
    }

    pub fn take_records(&self) -> (BTreeMap<usize, HostRecord>, Spool) {
        self.records.lock().take().expect("the records are taken once")
    }
}

/// A host's client of the coordinator. Its calls keep trying, so each needs a time limit round it.
pub struct Line {
    address: String,
    fingerprint: u64,
    host: usize,
}

/// The coordinator's answer to a note, with the wall times at which the note was sent and the answer came.
struct Answer {
    value: u64,
    sent: Time,
    came: Time,
}

impl Line {
    pub fn new(plan: &Plan, host: usize) -> Self {
        let coordinator = &plan.layout.hosts[plan.layout.gatherer()];
        Self {
            address: format!("{}:{}", coordinator.name, coordinator.coordinator_port),
            fingerprint: plan.fingerprint(),
            host,
        }
    }

    pub async fn ask(&self, fact: Fact) -> Result<u64> {
        loop {
            if let Ok(answer) = timeout(ASK_AGAIN, self.tell(&Note::Ask(fact))).await {
                return answer;
            }
        }
    }

    /// Waits for a fact only for as long as the coordinator is running.
    pub async fn ask_while_open(&self, fact: Fact) {
        let _ = self.exchange(&codec::encode(&Note::Ask(fact))).await;
    }

    pub async fn tell(&self, note: &Note) -> Result<u64> {
        Ok(self.deliver(note).await?.value)
    }

    /// By how much this host's wall clock is ahead of the coordinator's.
    pub async fn clock_ahead_us(&self) -> Result<i64> {
        let (mut quickest, mut ahead_us) = (u64::MAX, 0);
        for _ in 0..CLOCK_READINGS {
            let Answer { value, sent, came } = self.deliver(&Note::Clock).await?;
            if came.0.abs_diff(sent.0) < quickest {
                quickest = came.0.abs_diff(sent.0);
                ahead_us = sent.0.midpoint(came.0).wrapping_sub(value).cast_signed();
            }
        }
        Ok(ahead_us)
    }

    async fn deliver(&self, note: &Note) -> Result<Answer> {
        let bytes = codec::encode(note);
        loop {
            match self.exchange(&bytes).await {
                Ok(Some(answer)) => return Ok(answer),
                Ok(None) => {
                    bail!("{} is in another run; give every host the same flags and files", self.address)
                }
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    /// Sends a note and returns its answer, or `None` if the coordinator belongs to another run.
    async fn exchange(&self, note: &[u8]) -> Result<Option<Answer>> {
        let mut stream = timeout(CONNECT_LIMIT, TcpStream::connect(&self.address)).await??;
        stream.set_nodelay(true)?;
        if timeout(CONNECT_LIMIT, stream.read_u64()).await?? != self.fingerprint {
            return Ok(None);
        }
        let heading = [self.fingerprint, self.host as u64, note.len() as u64].map(u64::to_be_bytes);
        let sent = wall_time();
        stream.write_all(heading.as_flattened()).await?;
        stream.write_all(note).await?;
        Ok(Some(Answer { value: stream.read_u64().await?, sent, came: wall_time() }))
    }
}
