//! All that validators sign. Only what the seeds hold was ever signed, so nothing else may verify.

use std::collections::BTreeSet;

use epochal_protocol::*;

use crate::decode;
use crate::network::{NETWORK, NOW};

pub fn feed(bytes: &[u8]) {
    let (network, committee) = (&*NETWORK, &NETWORK.committee);
    if let Some(qc) = decode::<Qc>(bytes).and_then(|qc| qc.verify(committee).ok()) {
        assert!(qc.vote_data == network.vote_data() || qc == Qc::root(committee));
    }
    if let Some(tc) = decode::<Tc>(bytes).and_then(|tc| tc.verify(committee).ok()) {
        assert!(tc.view == View(1) && tc.signers().count() >= 3);
    }
    if let Some(timeout) = decode::<Timeout>(bytes).and_then(|timeout| timeout.verify(committee).ok()) {
        assert_eq!((timeout.view, timeout.high), (View(1), Rank::default()));
    }
    if let Some(proposal) = decode::<Proposal>(bytes).and_then(|proposal| proposal.verify(committee).ok()) {
        // The leader signs the block's id, which covers every field but the justify's signature and signers.
        let mut signed = network.header(View(1), &Payload::default());
        assert_eq!(proposal.header.id(), signed.id());
        signed.justify.quorum = proposal.header.justify.quorum.clone();
        assert_eq!(proposal.header, signed);
    }
    if let Some(vote) = decode::<Vote>(bytes) {
        let (mut aggregator, mut forgers) = (SignatureAggregator::new(vote.vote_data), BTreeSet::new());
        assert!(
            committee
                .indices()
                .all(|seat| aggregator.add(committee, seat, &vote.share, &mut forgers).is_none())
        );
    }
    if let Some(certified) = decode::<CertifiedCheckpoint>(bytes) {
        let _ = LightClient::new(certified.checkpoint.clone())
            .map(|light_client| (light_client.check(NOW), light_client.committee().leader(View(u64::MAX))));
        let mut light_client = LightClient::new(network.checkpoint.clone()).unwrap();
        assert!(light_client.update(certified, NOW) != Ok(true) || *light_client.latest() == network.close());
    }
    if let Some(evidence) = decode::<Evidence>(bytes).filter(|evidence| evidence.verify(network.id()).is_ok())
    {
        assert_eq!(evidence.key.bls, network.voting_keys[0].public().bls, "an innocent key was convicted");
    }
    if let Some(Conflict { parent, rival, .. }) = decode(bytes) {
        let _ = parent.next_committee().map(|committee| rival.verify(&committee));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let network = &*NETWORK;
    let (close, proposal) =
        (network.certify(&network.close()), network.propose(network.header(View(1), &Payload::default())));
    let share = (
        network.close().digest(),
        network.voting_keys[1].share(&network.close().message(&network.committee)),
    );
    let innocent =
        |equivocation| codec::encode(&Evidence { key: network.voting_keys[1].public(), equivocation });
    vec![
        codec::encode(&network.certify(&network.vote_data())),
        codec::encode(&network.tc(View(1))),
        codec::encode(&network.timeout(SeatIndex(1), View(1))),
        codec::encode(&proposal),
        codec::encode(&network.vote(network.vote_data())),
        codec::encode(&close),
        codec::encode(&network.evidence()),
        innocent(Equivocation::TwoBlocks(Box::new([proposal.clone(), proposal]))),
        innocent(Equivocation::TwoCheckpoints(Epoch(1), Box::new([share; 2]))),
        codec::encode(&Conflict { parent: network.checkpoint.clone(), ours: close.clone(), rival: close }),
    ]
}
