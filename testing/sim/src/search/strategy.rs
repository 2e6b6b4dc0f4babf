//! All that decides one trial, as plain data that can be saved, edited and replayed.
//!
//! Zero, `false` and an empty list are always the plainest choice, which is what shrinking moves towards.

use epochal_protocol::Operation;
use epochal_replica::Message;
use serde::{Deserialize, Serialize};

use crate::MachineId;

/// A network, and what the adversary does to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Strategy {
    pub(super) setting: Setting,
    pub(super) puppets: Puppets,
    pub(super) filters: Vec<Filter>,
    pub(super) rules: Vec<Rule>,
}

/// The network. The adversary chooses it too, within the limits of a timely honest quorum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Setting {
    pub seed: u32,
    pub committee: Vec<Member>,
    /// Production's timers and thresholds, in place of tiny ones.
    pub production: bool,
    /// Whether processors, links and disks have finite capacity, so that forced work costs time.
    pub hardware: bool,
    /// What is added to the least one-way delay of every link.
    pub extra_hop_ms: u32,
    /// What is added to the links of the first honest validator.
    pub slow_link_ms: u32,
    /// Clients' calls, besides the probes that measure progress.
    pub calls_per_second: u32,
    /// Zero if epochs never end.
    pub epoch_seconds: u32,
    /// Whether each Byzantine member registers as many observers as it may.
    pub observers: bool,
    pub outages: Vec<Outage>,
    /// Whether nodes have no seed peers, and so know only the committee.
    #[serde(default)]
    pub no_seeds: bool,
    /// Whether a leader stays until somebody objects.
    #[serde(default)]
    pub stays: bool,
    /// Whether the first Byzantine member asks for one more unit of stake, if the fault bound has room. It may then say
    /// that it lags.
    #[serde(default)]
    pub rise: bool,
    /// Only the first of each validator is made.
    #[serde(default)]
    pub new_node_keys: Vec<NewNodeKey>,
    /// Only the first of each validator is made.
    #[serde(default)]
    pub roll_backs: Vec<RollBack>,
}

/// An honest member asks for a new node key. Once that has a receipt, its validator restarts with the key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewNodeKey {
    /// Its place among the honest validators.
    pub victim: u8,
    /// In percent of the attack.
    pub at: u8,
}

/// One of an honest validator's two machines goes back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RollBack {
    /// Its place among the honest validators.
    pub victim: u8,
    /// When the backup is taken, and how much later it is put back, in percent of the attack.
    pub backup_at: u8,
    pub age: u8,
    #[serde(default)]
    pub of: Copied,
}

/// What goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Copied {
    /// The node's disks, with its keys and its signing record.
    #[default]
    Node,
    Cosigner,
    /// The node is paused while a clone runs in its place. The clone then dies, and the node resumes.
    Memory,
}

/// One founder.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Member {
    pub stake: u64,
    pub byzantine: bool,
}

/// A spell in which one honest validator is away. Progress is owed again from its end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Outage {
    /// Its place among the honest validators.
    pub victim: u8,
    pub during: Window,
    /// Whether it loses power, or is only partitioned from the others.
    pub power_loss: bool,
    /// If not zero, neither happens, and this is added to its links instead.
    #[serde(default)]
    pub slow_ms: u32,
    /// Whether it is the cosigner that loses power, or is paused, and not the node.
    #[serde(default)]
    pub of_cosigner: bool,
}

/// A part of the attack, in percent of its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Window {
    pub from: u8,
    /// Zero if it never ends.
    pub length: u8,
}

/// Each Byzantine member runs a real replica, its puppet, which does whatever the strategy does not mention.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Puppets {
    /// They never learn of their own answers to a roll call, and so neither send nor propose them.
    pub never_answer: bool,
    /// Their grace in a roll call never ends.
    pub never_close: bool,
    /// They never end a term.
    pub never_yield: bool,
    /// If not zero, the time between their blocks.
    pub pace_ms: u32,
    /// They take every honest clock to stand at zero, and so date each block just after its parent.
    #[serde(default)]
    pub backdate: bool,
    /// They ask for no confirmations and fill the window, so a filter that delays their votes delays only commits.
    #[serde(default)]
    pub commit_slowly: bool,
}

/// What happens to some of the messages that puppets send, or are sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Filter {
    pub during: Window,
    /// Whether it applies to what puppets are sent.
    pub inbound: bool,
    /// Every kind, if empty.
    pub kinds: Vec<Kind>,
    /// The honest validators to or from which such messages still pass.
    pub pass: Audience,
    pub delay_ms: u32,
    pub extra_copies: u8,
}

/// When something happens, the adversary builds messages and sends them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Rule {
    pub during: Window,
    pub on: Trigger,
    /// How many occurrences of the trigger are passed over before each that is acted on.
    pub skip: u8,
    pub to: Audience,
    /// Whether every Byzantine member sends it, or only one.
    pub all_members: bool,
    /// Whether their observers send it too.
    pub observers: bool,
    pub delay_ms: u32,
    /// The time between one message and the next.
    pub spacing_us: u32,
    pub extra_copies: u8,
    pub send: Move,
}

/// Something that the adversary can react to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Trigger {
    /// A view begins that a Byzantine validator leads.
    Leading,
    /// Any view begins.
    NewView,
    /// The votes that it has seen make a new QC, with its own.
    Certified,
    /// An honest validator sends a message of this kind.
    Seen(Kind),
    /// So many milliseconds have passed.
    Every(u32),
}

/// Some of the honest validators.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Audience {
    Everyone,
    Nobody,
    Leader,
    NextLeader,
    /// The last few, who are a quorum only with the Byzantine stake.
    BareQuorum,
    AllButLeader,
    /// Those whom the bare quorum leaves out.
    Rest,
    /// The one whose message was the trigger.
    Sender,
    /// One bit for each, in order.
    These(u16),
}

/// A message to build.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(super) enum Move {
    Blocks(Blocks),
    /// A claim that work is waiting.
    Wake,
    /// An objection to the leader of this view or the next.
    Object {
        next: bool,
        hearsay: bool,
    },
    /// A QC, alone.
    Qc {
        /// Which one.
        qc: QcChoice,
    },
    /// The TC with the lowest ranks that can be made for a recent view.
    Tc {
        age: u8,
    },
    /// A vote like a recent honest one. A rival vote names another block, and a spoiled one has a false share.
    Vote {
        age: u8,
        rival: bool,
        spoiled: bool,
    },
    /// A timeout that reports the rank of this QC, or a rank that no QC has.
    Timeout {
        views_ahead: u8,
        qc: QcChoice,
        boast: bool,
    },
    /// An answer to the roll call with a fresh key, sent directly or forwarded as a request.
    Answer {
        forwarded: bool,
        spoiled: bool,
    },
    Close,
    /// A share on a checkpoint that nobody else has.
    CheckpointShare {
        spoiled: bool,
    },
    Forward(Contents),
    /// A claim about where the sender is.
    Ping {
        epochs_ahead: u8,
        views_ahead: u8,
        declines: bool,
    },
    /// Asks for a recent block, or a recent one of those that are largest, and its ancestors.
    FetchBlocks {
        age: u8,
        largest: bool,
        ancestors: u8,
    },
    /// Asks for entries, checkpoints and state.
    FetchHistory,
    Challenge,
    /// Says that the sender is far behind.
    Lagging,
    /// Evidence against the honest validator in this place, made with its first voting key once that has retired.
    Frame {
        victim: u8,
    },
    /// Sends again a recent message from anyone, perhaps with one bit flipped.
    Repeat {
        kind: Kind,
        age: u8,
        garbled: bool,
    },
}

/// A run of blocks, each the parent of the next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Blocks {
    pub view: ViewChoice,
    pub parent: ParentChoice,
    pub justify: QcChoice,
    /// Whether the top block carries the highest QC, whatever the others carry.
    pub top_is_fresh: bool,
    pub extra_blocks: u8,
    pub contents: Contents,
    /// None if the blocks are sent whole.
    pub coding: Option<Coding>,
    pub last: bool,
    /// How far the first block's time is ahead of the clock.
    pub ahead_ms: u32,
    pub top_down: bool,
    /// Whether the puppet's own blocks of that view still go out, which is equivocation.
    pub beside_puppet: bool,
}

/// A view with a Byzantine leader.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ViewChoice {
    Current,
    Upcoming,
    Past,
}

/// The parent of a run of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ParentChoice {
    /// The block that the justify certifies.
    Justified,
    /// The adversary's own last block.
    Tip,
    /// The block that was first seen so many blocks ago.
    Recent(u8),
}

/// One of the QCs that the adversary holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum QcChoice {
    /// The one with so many above it.
    Highest(u8),
    /// The highest from before the view.
    EarlierView,
    /// The highest, with a false signature.
    Forged,
}

/// The requests of a block or a forwarded batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Contents {
    pub kib: u32,
    /// Whether they come from a client that exists, and so get entries.
    pub genuine: bool,
    /// Whether one has a false signature.
    pub spoiled: bool,
}

/// An erasure coding. Its data shards are true, and its parity shards are not.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Coding {
    pub data: u8,
    pub parity: u8,
    /// How many shards are sent, starting from `first`.
    pub sent: u8,
    pub first: u8,
}

/// The kinds of message that a strategy can tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Kind {
    Forward,
    Block,
    Vote,
    Certificate,
    Timeout,
    RollCall,
    Checkpoint,
    Ping,
    Recovery,
    Fetch,
    Objection,
    /// History, state, and any message that is not listed.
    Other,
}

impl Kind {
    pub const ALL: [Self; 12] = [
        Self::Forward,
        Self::Block,
        Self::Vote,
        Self::Certificate,
        Self::Timeout,
        Self::RollCall,
        Self::Checkpoint,
        Self::Ping,
        Self::Recovery,
        Self::Fetch,
        Self::Objection,
        Self::Other,
    ];

    pub fn of(message: &Message) -> Self {
        match message {
            Message::Forward { .. } | Message::Overdue(_) => Self::Forward,
            Message::Block(_) | Message::Shard(_) | Message::Header(_) => Self::Block,
            Message::Vote(_) => Self::Vote,
            Message::Certificate(_) => Self::Certificate,
            Message::Timeout { .. } => Self::Timeout,
            Message::Answer(_) => Self::RollCall,
            Message::CheckpointShare { .. } | Message::Checkpoints(_) => Self::Checkpoint,
            Message::Ping(..) | Message::Pong(..) => Self::Ping,
            Message::Challenge { .. } | Message::Report { .. } => Self::Recovery,
            Message::FetchBlocks { .. } | Message::FetchEntries { .. } | Message::FetchCheckpoints { .. } => {
                Self::Fetch
            }
            Message::Objection { .. } => Self::Objection,
            _ => Self::Other,
        }
    }
}

/// Whether a message carries evidence of equivocation.
pub(super) fn is_accusation(message: &Message) -> bool {
    let Some(requests) = message.forwarded() else { return false };
    let mut costly = requests.requests().iter().filter(|request| request.is_costly());
    costly.any(|request| matches!(request.operation(), Operation::Accuse(_)))
}

impl Window {
    /// Whether it includes the moment at which so many percent of the attack have passed.
    pub fn contains(self, percent: u64) -> bool {
        let from = u64::from(self.from);
        percent >= from && (self.length == 0 || percent < from + u64::from(self.length))
    }
}

impl Setting {
    pub fn byzantine(&self) -> Vec<MachineId> {
        (0..self.committee.len()).filter(|&id| self.committee[id].byzantine).collect()
    }

    pub fn honest(&self) -> Vec<MachineId> {
        (0..self.committee.len()).filter(|&id| !self.committee[id].byzantine).collect()
    }

    /// The honest validator in this place, counting round and round.
    pub fn victim(&self, place: u8) -> MachineId {
        let honest = self.honest();
        honest[usize::from(place) % honest.len()]
    }

    /// The Byzantine member that asks for one more unit of stake.
    pub fn riser(&self) -> Option<MachineId> {
        let (id, mut risen) = (*self.byzantine().first()?, self.clone());
        risen.committee[id].stake += 1;
        (self.rise && risen.is_within_fault_bound()).then_some(id)
    }

    /// Whether some stake is Byzantine, and less than a third.
    pub fn is_within_fault_bound(&self) -> bool {
        let stake = |ids: Vec<MachineId>| ids.into_iter().map(|id| self.committee[id].stake).sum::<u64>();
        let byzantine = stake(self.byzantine());
        byzantine > 0 && 2 * byzantine < stake(self.honest())
    }
}

impl std::str::FromStr for Strategy {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let strategy: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        if !strategy.setting.is_within_fault_bound() {
            return Err("some of the stake must be Byzantine, and less than a third".into());
        }
        Ok(strategy)
    }
}

impl std::fmt::Display for Strategy {
    /// Writes TOML with one line for each setting, filter and rule.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let strategy = toml::Table::try_from(self).map_err(|_| std::fmt::Error)?;
        for (name, value) in &strategy {
            match value {
                toml::Value::Table(fields) => {
                    fields.iter().try_for_each(|(field, value)| writeln!(f, "{name}.{field} = {value}"))?;
                }
                toml::Value::Array(items) if !items.is_empty() => {
                    writeln!(f, "{name} = [")?;
                    items.iter().try_for_each(|item| writeln!(f, "  {item},"))?;
                    writeln!(f, "]")?;
                }
                _ => writeln!(f, "{name} = {value}")?,
            }
        }
        Ok(())
    }
}
