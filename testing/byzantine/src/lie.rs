//! The Byzantine behaviours. Their names appear in the lab's event files and on the simulator's command line.

/// One Byzantine behaviour. A node may show several at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lie {
    /// Sends half its peers a conflicting block, and signs a second vote and a second checkpoint.
    Equivocate,
    /// Shows its blocks to two thirds of its peers or to none, and neither votes nor serves.
    Withhold,
    /// Leads with blocks that leave out all that was forwarded to it.
    Censor,
    /// Gives clients false balances, receipts and pages of the log.
    ForgeReads,
    /// Alters the state and the entries that it serves to peers.
    CorruptChunks,
    /// A long-range attack: offers peers and clients a rival history, signed with every key that it ever held.
    StaleKeys,
    /// Leads as slowly as it can without being timed out, and never hands over.
    Slow,
    /// Signs shards that are not a valid erasure coding of its block, and corrupts those that it relays.
    BadStripes,
    /// Puts forged client signatures in its blocks, and in what it forwards.
    BadRequests,
    /// Votes for ledger heads that execution did not give, and forges certificates of them.
    WrongStatements,
    /// Dates its blocks long ago, or far ahead.
    WrongTimes,
    /// Relays no shards.
    SilentRelay,
    /// Sends invalid signature shares, so that the aggregate fails to verify.
    SpoilVotes,
    /// A rogue-key attack: answers the roll call with the identity, another seat's BLS key, or that key's negation.
    RogueKeys,
    /// Answers the roll call, and is never heard from again.
    AnswerAndVanish,
    /// Sends a stream of validly signed messages for distant views and epochs.
    Flood,
    /// Takes clients' requests, and does nothing with them.
    DropRequests,
    /// Sends a block of its own view while the leader before it is still at work.
    EarlyBlocks,
    /// Hides the QCs of its view, and reveals the highest just after the next leader has chosen what to build on.
    LateQc,
    /// Votes correctly, and then confirms with an invalid share or a wrong ledger head.
    FalseConfirmations,
    /// Sends a commit certificate to only one peer, and is silent for the rest of its view.
    HideCommits,
    /// Tells the leader that what it forwards is all from light clients, and should go first.
    FalseAge,
    /// As leader, has a bare quorum certify a long chain that commits nothing, then falls silent.
    LongChain,
    /// As leader, codes its blocks so that relays must send as much as possible.
    Amplify,
    /// Answers the roll call to only a few validators, the slowest among them, and never says `close`.
    Whisper,
    /// Fills every leader's queue with the largest requests.
    Stuff,
    /// With all its observers, asks everyone for blocks, history and state as fast as it can.
    Crowd,
    /// Declares the first by name of the sites that it has heard of, and vouches only for seats that it has not seen relay.
    PackSite,
    /// Declares a site that no other node does.
    InventSite,
    /// Tells each peer that it is at that peer's site, and votes there, so that the sums of different sites overlap.
    EverySite,
    /// Objects to every other leader at once, seconds every complaint, and ignores objections to itself.
    Object,
    /// The same, but it tells everyone except the leader.
    HideObjection,
    /// Dates each of its blocks just after its parent, so that block time stands still, and ignores objections.
    Backdate,
    /// Places requests at once, sits on the votes, asks for no confirmations, and ignores objections.
    SlowCommit,
}

impl Lie {
    /// Every behaviour.
    #[rustfmt::skip]
    pub const ALL: [Self; 34] = {
        use Lie::*;
        [
            Equivocate, Withhold, Censor, ForgeReads, CorruptChunks, StaleKeys, Slow, BadStripes, BadRequests,
            WrongStatements, WrongTimes, SilentRelay, SpoilVotes, RogueKeys, AnswerAndVanish, Flood, DropRequests,
            EarlyBlocks, LateQc, FalseConfirmations, HideCommits, FalseAge, LongChain, Amplify, Whisper,
            Stuff, Crowd, PackSite, InventSite, EverySite, Object, HideObjection, Backdate, SlowCommit,
        ]
    };
}

/// `ForgeReads` is written `forge-reads`.
impl std::fmt::Display for Lie {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        format!("{self:?}").char_indices().try_for_each(|(nth, letter)| {
            let dash = if nth > 0 && letter.is_uppercase() { "-" } else { "" };
            write!(f, "{dash}{}", letter.to_lowercase())
        })
    }
}

impl std::str::FromStr for Lie {
    type Err = String;
    fn from_str(name: &str) -> Result<Self, String> {
        Self::ALL.into_iter().find(|lie| lie.to_string() == name).ok_or_else(|| {
            format!("`{name}` is not a lie; write one of {}", Self::ALL.map(|lie| lie.to_string()).join(", "))
        })
    }
}
