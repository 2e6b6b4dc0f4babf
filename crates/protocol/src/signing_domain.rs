//! Domain separation for signatures. Each covers the network and the kind of message, so that none can be
//! replayed on another network or as another kind.

byte_string! {
    /// A network, named by the hash of its genesis.
    NetworkId(32)
}

byte_string! {
    /// The start of a [`NetworkId`], which tells a network from the others in its line of exports.
    NetworkPrefix(4)
}

/// Ends the id of a network that was founded from an export. A hash ends so once in 2^48.
const FROM_EXPORT: &[u8] = b"export";
/// Takes its place if the network began with this protocol version, or a later one.
const AFRESH: (&[u8], u32) = (b"afresh", 5);

impl NetworkId {
    /// Its first eight digits.
    pub fn prefix(self) -> NetworkPrefix {
        NetworkPrefix(*self.0.first_chunk().expect("an id has 32 bytes"))
    }

    /// Makes the hash of a genesis say which network's export that came from. So whoever trusts any checkpoint knows it too.
    pub fn succeeding(mut self, predecessor: Self, first_version: u32) -> Self {
        let marker = if first_version >= AFRESH.1 { AFRESH.0 } else { FROM_EXPORT };
        let end = [&predecessor.prefix().0, marker].concat();
        self.0[size_of::<Self>() - end.len()..].copy_from_slice(&end);
        self
    }

    /// The network from whose export this one was founded, if it was.
    pub fn predecessor(self) -> Option<NetworkPrefix> {
        let start = self.0.strip_suffix(FROM_EXPORT).or(self.0.strip_suffix(AFRESH.0))?;
        start.last_chunk().copied().map(NetworkPrefix)
    }

    /// Whether it was founded from an export, and its gateways have never given a line or a hold an id without its [prefix](Self::prefix).
    pub fn names_itself_in_ids(self) -> bool {
        self.0.ends_with(AFRESH.0)
    }
}

/// What a signature is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum SigningDomain {
    /// A request to the ledger.
    Request,
    /// A token for one endpoint of the client API, by a credential.
    Token,
    /// A block's header, by its leader.
    Proposal,
    /// A vote or a confirmation.
    Vote,
    /// A timeout in a view.
    Timeout,
    /// An epoch's checkpoint.
    Checkpoint,
    /// The proof of possession of a key.
    Possession,
    /// A survivor's report after a disaster, by its node key.
    Report,
    /// The approval of a recovery checkpoint, by an operator key.
    Recovery,
    /// The node key that stands in for a seat, by that seat's voting key.
    StandIn,
    /// A cosigner's answer to its own node. No other party sees it.
    Cosigner,
    /// A new voting key, by the cosigner that holds half of it.
    Endorsement,
    /// The secret of a sender's outboxes. The signature is that secret, so it is never stored or sent.
    Outbox,
    /// Who is to relay a block's shards, by its leader's node key.
    Relays,
}

impl SigningDomain {
    /// `epochal/<purpose>/`, then the network id.
    pub(crate) fn namespace(self, network: NetworkId) -> Vec<u8> {
        let label: &[u8] = match self {
            Self::Request => b"epochal/request/",
            Self::Token => b"epochal/token/",
            Self::Proposal => b"epochal/proposal/",
            Self::Vote => b"epochal/vote/",
            Self::Timeout => b"epochal/timeout/",
            Self::Checkpoint => b"epochal/checkpoint/",
            Self::Possession => b"epochal/possession/",
            Self::Report => b"epochal/report/",
            Self::Recovery => b"epochal/recovery/",
            Self::StandIn => b"epochal/stand-in/",
            Self::Cosigner => b"epochal/cosigner/",
            Self::Endorsement => b"epochal/endorsement/",
            Self::Outbox => b"epochal/outbox/",
            Self::Relays => b"epochal/relays/",
        };
        [label, &network.0].concat()
    }

    /// The bytes that are really signed: the namespace's length in one byte, the namespace, the message.
    pub fn frame(self, network: NetworkId, message: &[u8]) -> Vec<u8> {
        let namespace = self.namespace(network);
        [&[namespace.len() as u8], &namespace[..], message].concat()
    }
}
