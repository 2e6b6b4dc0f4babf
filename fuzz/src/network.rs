//! A network of four whose every secret is known, with one block executed.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use epochal_ledger::{AccountRun, Execution, Founder, Genesis, GenesisClient, Ledger, Rules};
use epochal_protocol::*;

pub const NOW: Time = Time(1_000_000);

pub struct Network {
    pub genesis: Genesis,
    pub checkpoint: Checkpoint,
    pub committee: Committee,
    pub voting_keys: Vec<VotingSecret>,
    pub first_block: Execution,
}

pub static NETWORK: LazyLock<Network> = LazyLock::new(Network::new);

pub fn key_of(sender: Sender) -> SecretKey {
    SecretKey::from_seed(&Domain::NETWORK.digest(&sender).0)
}

pub fn sign(network: NetworkId, sender: Sender, sequence: u64, operation: &Operation) -> Request {
    Request::sign(network, &key_of(sender), RequestId { sender, sequence: Sequence(sequence) }, operation)
        .unwrap()
}

pub fn payment(network: NetworkId, sequence: u64) -> Request {
    let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: 5, reference: Reference::ZERO };
    let operation = Operation::Transfers { all_or_nothing: true, transfers: vec![transfer; 2] };
    sign(network, Sender::Client(ClientId(0)), sequence, &operation)
}

impl Network {
    fn new() -> Self {
        let voting_keys: Vec<_> = (1..=4).map(|seed| VotingSecret::from_seed(&[seed; 64])).collect();
        let founder = |(member, key): (u32, &VotingSecret)| Founder {
            name: format!("bank {member}"),
            operator_key: key_of(Sender::Operator(MemberId(member))).public(),
            node_key: key_of(Sender::Node(MemberId(member))).public(),
            voting_key: key.public(),
            possession: key.prove_possession(NetworkId::ZERO, MemberId(0), Epoch(0)),
            address: format!("bank:{member}"),
            stake: Stake(10),
            ceiling: Some(Stake(30)),
        };
        let rules = Rules::default();
        let genesis = Genesis {
            name: "fuzz".into(),
            time: Time(1),
            version: epochal_protocol::VERSION,
            directory: Default::default(),
            tags: None,
            predecessor: None,
            term_seconds: None,
            rules,
            governors: vec![key_of(Sender::Governor(GovernorId(0))).public()],
            governor_threshold: 1,
            currencies: Vec::new(),
            founders: (0..).zip(&voting_keys).map(founder).collect(),
            clients: vec![GenesisClient {
                member: MemberId(0),
                key: key_of(Sender::Client(ClientId(0))).public(),
            }],
            accounts: vec![AccountRun {
                count: 20,
                balance: 100,
                currency: rules.stake_currency,
                first_owner: ClientId(0),
                owners: 1,
            }],
        };
        let (checkpoint, mut ledger) = genesis.in_memory().unwrap();
        let payments: Vec<_> = (0..5).map(|sequence| payment(checkpoint.network, sequence)).collect();
        let first_block = ledger.execute(Epoch(1), NOW, &payments).unwrap();
        Self {
            committee: checkpoint.next_committee().unwrap(),
            genesis,
            checkpoint,
            voting_keys,
            first_block,
        }
    }

    pub fn id(&self) -> NetworkId {
        self.checkpoint.network
    }

    /// At genesis.
    pub fn ledger(&self) -> Ledger {
        self.genesis.in_memory().unwrap().1
    }

    pub fn certify<T: Certifiable + Clone>(&self, subject: &T) -> T::Certificate {
        let (mut aggregator, message) =
            (SignatureAggregator::new(subject.clone()), subject.message(&self.committee));
        let mut keys = self.committee.indices().zip(&self.voting_keys);
        let certified = keys.find_map(|(seat, key)| {
            aggregator.add(&self.committee, seat, &key.share(&message), &mut BTreeSet::new())
        });
        certified.unwrap().into_inner()
    }

    pub fn header(&self, view: View, payload: &Payload) -> Header {
        Header {
            epoch: Epoch(1),
            view,
            height: Height(1),
            parent: self.checkpoint.root().id,
            time: NOW,
            last: false,
            confirm: false,
            justify: Qc::root(&self.committee).into_inner(),
            payload_hash: payload.hash(),
            payload_len: payload.bytes().len() as u32,
            coding: None,
        }
    }

    pub fn propose(&self, header: Header) -> Proposal {
        let leader = self.committee.leader(header.view);
        Proposal::sign(self.id(), header, &self.voting_keys[usize::from(leader.0)])
    }

    /// It commits the first block.
    pub fn vote_data(&self) -> VoteData {
        let block = |height| BlockRef { height: Height(height), id: BlockId([height as u8; 32]) };
        let commits = Some(Commit { block: block(1), ledger_head: self.first_block.ledger_head });
        VoteData { epoch: Epoch(1), view: View(1), block: block(2), last: false, commits }
    }

    pub fn vote(&self, vote_data: VoteData) -> Vote {
        Vote { vote_data, share: self.voting_keys[0].share(&vote_data.message(&self.committee)) }
    }

    pub fn timeout(&self, seat: SeatIndex, view: View) -> Timeout {
        Timeout::sign(&self.committee, seat, &self.voting_keys[usize::from(seat.0)], view, Rank::default())
    }

    pub fn tc(&self, view: View) -> Tc {
        let timeouts = self.committee.indices().map(|seat| self.timeout(seat, view));
        Tc::new(view, timeouts, Qc::root(&self.committee).into_inner())
    }

    pub fn close(&self) -> Checkpoint {
        Checkpoint {
            ledger_head: self.first_block.ledger_head,
            previous: self.checkpoint.digest(),
            ..self.checkpoint.clone()
        }
    }

    pub fn evidence(&self) -> Evidence {
        let votes = [false, true].map(|last| self.vote(VoteData { last, ..self.vote_data() }));
        Evidence {
            key: self.voting_keys[0].public(),
            equivocation: Equivocation::TwoVotes(Box::new(votes), self.committee.checkpoint()),
        }
    }
}
