//! Standing down, and the report that follows it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_consensus::Safety;
use epochal_protocol::{
    Block, BlsSignature, CertifiedCheckpoint, CommitProof, Domain, Invalid, NetworkId, Position, PublicKey,
    Qc, SecretKey, SeededRng, Signature, SignedMessage, SigningDomain, Time, VotingKey,
};
use epochal_storage::{Lane, Recovered, Store, Task};

use crate::Error;

/// All that one node knows of what may have been committed, and the key with which it would vote again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The node that reports.
    pub node_key: PublicKey,
    /// When it reported, by its own clock.
    pub time: Time,
    /// Its latest checkpoint.
    pub checkpoint: CertifiedCheckpoint,
    /// The length of its committed log.
    pub position: Position,
    /// The high QC in its signing record, and the certificate of its last commit.
    pub certificates: Vec<Qc>,
    /// The blocks that it holds above that commit.
    pub blocks: Vec<Block>,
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
}

impl Report {
    /// Signs the report.
    pub fn sign(self, node_key: &SecretKey) -> SignedReport {
        let network = self.checkpoint.checkpoint.network;
        let signature = node_key.sign(network, SigningDomain::Report, &Domain::REPORT.digest(&self).0);
        SignedReport { report: self, signature }
    }
}

impl SignedReport {
    /// Checks the signature, the offer and the payloads. Certificates are checked when they are used.
    pub(crate) fn verify(&self, network: NetworkId) -> Result<&Report, Error> {
        let Self { report, signature } = self;
        let message = &Domain::REPORT.digest(report).0;
        let signed = SignedMessage { key: report.node_key, message, signature: *signature };
        let flaw = if !signed.holds(network, SigningDomain::Report) {
            Invalid::Signature
        } else if !report.offer.is_offered_by(&report.possession, network, report.node_key) {
            Invalid::Shape("it does not hold the key that it offers")
        } else if report.blocks.iter().any(|block| block.payload.hash() != block.header().payload_hash) {
            Invalid::Shape("a payload is not its block's")
        } else {
            return Ok(report);
        };
        Err(Error::FalseReport(report.node_key, flaw))
    }
}

/// Erases a stopped node's voting keys, durably, and then reports. `trusted` is the node's trust anchor.
///
/// It can be repeated, after a crash or for a lost file, and offers the same key each time. A node with no keys or no
/// data reports too, in order to keep its seat.
pub fn stand_down(
    store: &Store,
    Recovered { signing, state, checkpoints, .. }: Recovered,
    trusted: &CertifiedCheckpoint,
    node_key: &SecretKey,
    now: Time,
    rng: &mut SeededRng,
) -> Result<SignedReport, Error> {
    let kept = checkpoints.as_ref().map(|(latest, _)| &**latest);
    let recorded = signing.as_ref().map(|(keyring, _)| keyring.checkpoint());
    let known = [kept, recorded, Some(trusted)].into_iter().flatten();
    let checkpoint = known.max_by_key(|known| known.checkpoint.epoch()).unwrap_or(trusted).clone();
    let committee = Arc::new(checkpoint.checkpoint.next_committee()?);
    let network = committee.network();

    let mut safety = Safety::resume(checkpoint.clone(), committee, node_key.public(), signing);
    let (pledge, standby) = safety.stand_down(rng);
    store.run::<u64>(Lane::Log, vec![Task::Pledge(pledge)], drop)?;

    let mut report = Report {
        node_key: node_key.public(),
        time: now,
        checkpoint,
        position: Position(0),
        certificates: vec![Qc::clone(safety.high_qc())],
        blocks: Vec::new(),
        erased: standby.erased().to_vec(),
        offer: standby.key(),
        possession: standby.prove_offer(network, node_key.public()),
    };
    if let Some(state) = state {
        // The data can be a commit or two ahead of the signing record.
        if let Some(CommitProof::Commit(qc)) = &state.commit_proof {
            report.certificates.push(Qc::clone(qc));
        }
        (report.position, report.blocks) = (state.ledger.tip().ledger_head.position, state.blocks);
    }
    Ok(report.sign(node_key))
}
