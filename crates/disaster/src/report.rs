//! Standing down, and the report that follows it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_consensus::cosigning::{self, Answer, Pairing, Request};
use epochal_consensus::{Keyring, Safety};
use epochal_protocol::{
    Block, BlsSignature, CertifiedCheckpoint, CommitProof, Domain, ENDORSED_FROM_VERSION, Endorsement, Entry,
    Epoch, Hash, Invalid, KeyOffer, NetworkId, Position, PublicKey, Qc, QuorumSignature, SecretKey,
    SeededRng, Signature, SignedMessage, SigningDomain, Time, VotingKey,
};
use epochal_storage::{Lane, Recovered, Store, Task, TaskResult};

use crate::Error;

/// How many entries a node without a state reports, unless it is told where to begin.
const USUAL_TAIL: u64 = 100_000;

/// What an operator chooses about a report.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReportOptions {
    /// The first entry that a node without a state reports. By default it reports its last 100,000.
    pub entries_from: Option<Position>,
    /// Erase the keys even if a recovery has just seated them, since that recovery has proved unworkable.
    pub recover_again: bool,
}

/// All that one node knows of what may have been committed, and the key with which it would vote again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The node that reports.
    pub node_key: PublicKey,
    /// When it reported, by its own clock.
    pub time: Time,
    /// Its latest checkpoint.
    pub checkpoint: CertifiedCheckpoint,
    /// The position of its ledger, or 0 if it has no whole state.
    pub position: Position,
    /// The high QC in its signing record, and the certificate of its last commit.
    pub certificates: Vec<Qc>,
    /// The blocks that it holds above that commit.
    pub blocks: Vec<Block>,
    /// The end of its committed log, if it has no whole state. A survivor that has a state and lags can execute these.
    pub entries: Vec<Entry>,
    /// The checkpoints before its latest whose closes are among those entries. They prove the entries to a survivor that is epochs behind.
    pub earlier: Vec<CertifiedCheckpoint>,
    /// The voting keys that it has erased. The report covers all that they signed, and says nothing of any other key.
    pub erased: Vec<VotingKey>,
    /// The voting key that it offers for the recovery checkpoint.
    pub offer: VotingKey,
    /// The proof that it holds that key, without which it could forge aggregate signatures.
    pub possession: BlsSignature,
}

/// A report with its node's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedReport {
    /// The report.
    pub report: Report,
    /// The signature on its digest, by its node key.
    pub signature: Signature,
    /// The word of its cosigner or its operator for all that it says. A copy of a home can give neither.
    pub voucher: Option<Voucher>,
}

/// Somebody's word for one report. Reports are public, so it must cover the whole, or a thief could move it to one of his own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "a report has one, and is far larger")]
pub enum Voucher {
    /// A cosigner's endorsement of the key that is offered, and that key's signature on the report's digest.
    Cosigner(Endorsement, Signature),
    /// An operator's key, and its signature on the report's digest.
    Operator(PublicKey, Signature),
}

impl Voucher {
    pub(crate) fn by(self) -> PublicKey {
        match self {
            Self::Cosigner(endorsement, _) => endorsement.cosigner,
            Self::Operator(key, _) => key,
        }
    }
}

impl Report {
    /// Every checkpoint that it holds.
    pub(crate) fn checkpoints(&self) -> impl Iterator<Item = &CertifiedCheckpoint> {
        self.earlier.iter().chain([&self.checkpoint])
    }

    /// Whether it holds a certificate for its position. A node that was replaying the log has none.
    pub(crate) fn proves_position(&self) -> bool {
        let commits = self.certificates.iter().filter_map(|qc| Some(qc.vote_data.commits?.ledger_head));
        commits.chain([self.checkpoint.checkpoint.ledger_head]).any(|head| head.position == self.position)
    }

    /// Signs the report.
    pub fn sign(self, node_key: &SecretKey) -> SignedReport {
        let signature = node_key.sign(self.network(), SigningDomain::Report, &self.digest().0);
        SignedReport { report: self, signature, voucher: None }
    }

    fn network(&self) -> NetworkId {
        self.checkpoint.checkpoint.network
    }

    fn digest(&self) -> Hash {
        Domain::REPORT.digest(self)
    }
}

impl SignedReport {
    /// Adds an operator's word that its own node made this report. `sign` signs with the operator's key.
    pub fn vouch<E>(
        self,
        operator_key: PublicKey,
        sign: impl FnOnce(NetworkId, SigningDomain, &[u8]) -> Result<Signature, E>,
    ) -> Result<Self, E> {
        let signature = sign(self.report.network(), SigningDomain::Report, &self.report.digest().0)?;
        Ok(Self { voucher: Some(Voucher::Operator(operator_key, signature)), ..self })
    }

    /// Checks the signatures, the offer and the payloads. Certificates are checked when they are used.
    pub(crate) fn verify(&self, network: NetworkId) -> Result<&Report, Error> {
        let Self { report, signature, voucher } = self;
        let message = &report.digest().0;
        let is_signed =
            |key, signature| SignedMessage { key, message, signature }.holds(network, SigningDomain::Report);
        let holds = |voucher| match voucher {
            Voucher::Cosigner(endorsement, signature) => {
                endorsement.holds(report.offer, KeyOffer::Recovery(network, report.node_key))
                    && is_signed(report.offer.ed25519, signature)
            }
            Voucher::Operator(key, signature) => is_signed(key, signature),
        };
        let flaw = if !is_signed(report.node_key, *signature) {
            Invalid::Signature
        } else if !report.offer.is_offered_by(&report.possession, network, report.node_key) {
            Invalid::Shape("it does not hold the key that it offers")
        } else if !voucher.is_none_or(holds) {
            Invalid::Shape("it is not the report that was vouched for")
        } else if report.blocks.iter().any(|block| block.payload.hash() != block.header().payload_hash) {
            Invalid::Shape("a payload is not its block's")
        } else {
            return Ok(report);
        };
        Err(Error::FalseReport(report.node_key, flaw))
    }
}

/// A stopped node's way to its cosigner.
pub struct CosignerLink<'a> {
    /// What the node knows of the cosigner.
    pub pairing: Pairing,
    /// Sends a request, and waits for its answer. An error says why there was none.
    pub exchange: &'a mut dyn FnMut(&Request) -> Result<Answer, String>,
}

/// Erases both halves of a stopped node's voting keys, durably, and then reports. `trusted` is the node's trust anchor.
///
/// Until a plan is adopted it can be repeated, after a crash or for a lost file, and offers the same key each time. A node with no keys or no
/// data reports too, in order to keep its seat.
pub fn stand_down(
    store: &Store,
    Recovered { signing, state, checkpoints, .. }: Recovered,
    trusted: &CertifiedCheckpoint,
    (node_key, cosigner): (&SecretKey, CosignerLink),
    options: ReportOptions,
    now: Time,
    rng: &mut SeededRng,
) -> Result<SignedReport, Error> {
    let kept = checkpoints.as_ref().map(|(latest, _)| &**latest);
    let recorded = signing.as_ref().map(|(keyring, _)| keyring.checkpoint());
    let known = [kept, recorded, Some(trusted)].into_iter().flatten();
    let checkpoint = known.max_by_key(|known| known.checkpoint.epoch()).unwrap_or(trusted).clone();
    let committee = Arc::new(checkpoint.checkpoint.next_committee()?);

    let (length, commit_proof, blocks) = store.log_head().unwrap_or_default();
    let holds = |key: VotingKey| signing.as_ref().is_some_and(|(keyring, _)| holds_key(keyring, key));
    let is_just_seated = checkpoint.quorum == QuorumSignature::NONE
        && checkpoint.checkpoint.epoch().0 > 0
        && length <= checkpoint.checkpoint.ledger_head.position
        && checkpoint.checkpoint.next.iter().any(|seat| holds(seat.voting_key));
    if is_just_seated && !options.recover_again {
        return Err(Error::JustSeated);
    }

    let mut safety =
        Safety::resume(checkpoint.clone(), committee, node_key.public(), signing, Some(cosigner.pairing));
    let exchange = |request: &Request| (cosigner.exchange)(request).map_err(Error::Cosigner);
    let (standby, possession, endorsement) = safety
        .stand_down(rng, exchange, |pledge| Ok(store.persist(pledge)?))
        .map_err(|error| match error {
            cosigning::Error::Io(error) => error,
            error => Error::Cosigner(error.to_string()),
        })?;

    let mut report = Report {
        node_key: node_key.public(),
        time: now,
        checkpoint,
        position: Position(0),
        certificates: vec![Qc::clone(safety.high_qc())],
        blocks,
        entries: Vec::new(),
        earlier: Vec::new(),
        erased: standby.erased().to_vec(),
        offer: standby.key(),
        possession,
    };
    // The data can be a commit or two ahead of the signing record.
    if let Some(CommitProof::Commit(qc)) = &commit_proof {
        report.certificates.push(Qc::clone(qc));
    }
    match state {
        Some(state) => report.position = state.ledger.tip().ledger_head.position,
        None => {
            let from = options.entries_from.unwrap_or(Position(length.0.saturating_sub(USUAL_TAIL)).next());
            report.entries = read_tail(store, from.max(Position(1)), length)?;
            report.earlier = read_closes(store, &report.entries, report.checkpoint.checkpoint.epoch())?;
        }
    }
    // An endorsement is public and never expires, and a key that is seated under an earlier version is stored without its mask.
    let stays_masked = report.checkpoint.checkpoint.next_version >= ENDORSED_FROM_VERSION;
    let voucher = endorsement
        .filter(|_| stays_masked)
        .map(|it| Voucher::Cosigner(it, standby.sign_report(report.network(), report.digest())));
    Ok(SignedReport { voucher, ..report.sign(node_key) })
}

/// Whether the keyring has this key, to sign with or as its standby.
pub(crate) fn holds_key(keyring: &Keyring, key: VotingKey) -> bool {
    keyring.public_keys().chain(keyring.standby().map(|standby| standby.key())).any(|held| held == key)
}

/// The checkpoint of this epoch, if the store has it.
pub(crate) fn read_checkpoint(store: &Store, epoch: Epoch) -> Result<Option<CertifiedCheckpoint>, Error> {
    let mut found = None;
    let read = Task::<u64>::ReadCheckpoints { requester: 0, from: epoch, limit: 1 };
    store.run(Lane::Read, vec![read], |result| {
        if let TaskResult::Checkpoints { checkpoints, .. } = result {
            found = checkpoints.first().map(|certified| CertifiedCheckpoint::clone(certified));
        }
    })?;
    Ok(found)
}

/// The checkpoints that the store has from the epoch of the first of these entries up to, but excluding, `latest`.
fn read_closes(store: &Store, entries: &[Entry], latest: Epoch) -> Result<Vec<CertifiedCheckpoint>, Error> {
    let first = entries.first().map_or(latest, |entry| entry.epoch);
    (first.0..latest.0).filter_map(|epoch| read_checkpoint(store, Epoch(epoch)).transpose()).collect()
}

/// The entries from `from` to the end of the log, or from after the last one that the store lacks.
fn read_tail(store: &Store, from: Position, length: Position) -> Result<Vec<Entry>, Error> {
    let read = |from| {
        let mut page = None;
        let task =
            Task::<u64>::ReadEntries { requester: 0, from, under: length, limit: 4096, max_bytes: 4 << 20 };
        store.run(Lane::Read, vec![task], |result| {
            if let TaskResult::Entries { proved, .. } = result {
                page = proved.map(|proved| proved.entries);
            }
        })?;
        Ok::<_, Error>(page)
    };
    let (mut tail, mut next) = (Vec::new(), from);
    while next <= length {
        if let Some(page) = read(next)? {
            next.0 += page.len() as u64;
            tail.extend(page);
            continue;
        }
        // A gap can be long, so its end is found by bisection.
        let (mut lacking, mut held) = (next.0, length.0 + 1);
        while held - lacking > 1 {
            let middle = lacking.midpoint(held);
            if read(Position(middle))?.is_some() { held = middle } else { lacking = middle }
        }
        (tail, next) = (Vec::new(), Position(held));
    }
    Ok(tail)
}
