//! What a node knows of itself and the others, for operators. None of it is proved.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use epochal_ledger::{Change, Governance, MemberStatus, RollCall};
use epochal_protocol::{
    Committee, Epoch, Hash, Height, MemberId, NetworkId, Position, PublicKey, Seat, Stake, Time, View,
};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::peers::Participation;
use crate::{Activity, Grievance, StateSyncProgress};

/// A snapshot of one node, which `epochal status`, the console and the metrics show.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The network's id.
    pub network: NetworkId,
    /// The node's epoch.
    pub epoch: Epoch,
    /// The digest of the checkpoint that began the epoch.
    pub checkpoint: Hash,
    /// The node's view.
    pub view: View,
    /// The leader of that view.
    pub leader: MemberId,
    /// The height of the last committed block.
    pub height: Height,
    /// The position of the last committed entry, or zero during a state sync.
    pub position: Position,
    /// The time of the committed ledger head.
    pub time: Time,
    /// The key by which peers know this node.
    pub node_key: PublicKey,
    /// The member whose validator this node is. An observer has none.
    pub member: Option<MemberId>,
    /// What the node is doing.
    pub role: Role,
    /// Whether it has caught up, can serve the whole history, and has seen a commit above its last vote before it started.
    pub whole: bool,
    /// Whether the node answers clients, and has a recent certificate.
    pub serving: bool,
    /// Whether it is serving, and is not a validator that has yet to fetch history which the others hold. A rolling
    /// replacement goes by this, and would otherwise erase the last copy.
    pub ready: bool,
    /// What an operator must do before the node can go on.
    pub trouble: Option<String>,
    /// How the node stands with its cosigner.
    pub cosigner: CosignerState,
    /// The key of this node's cosigner, if the ledger would skip the node's answers until the operator names that.
    #[serde(default)]
    pub unnamed_cosigner: Option<PublicKey>,
    /// The seats of this epoch.
    pub committee: Vec<SeatStatus>,
    /// The stake that a certificate needs.
    pub quorum: u128,
    /// Connected peers that have shown a checkpoint which contradicts this node's.
    pub rivals: Vec<PublicKey>,
    /// The round-trip time within which this node reaches a quorum, in microseconds.
    pub round_trip_us: u64,
    /// The length of the present leader's short term, in microseconds. It grows with the rounds, and while leaders have backlogs.
    pub term_us: u64,
    /// The latest objection that this node has heard from each member since it started.
    #[serde(default)]
    pub objections: Vec<ObjectionStatus>,
    /// The percentage of the time for which a leader must keep this node busy while its requests queue, or be objected to.
    #[serde(default)]
    pub demanded_percent: u8,
    /// The roll call, while one is open.
    pub roll_call: Option<RollCall>,
    /// Every member that the committed ledger knows.
    pub members: Vec<MemberStatus>,
    /// The rules and the open motions, if this node has a ledger to tell.
    pub governance: Option<Governance>,
    /// The protocol version of this epoch.
    pub version: u32,
    /// The newest version that the governors consent to, if this node has a ledger to tell.
    pub allowed_version: Option<u32>,
    /// How much new stake the governors let a close do without.
    pub spare_stake: Option<epochal_protocol::Stake>,
    /// The state sync that is under way, or else the last one since the node started.
    pub copy: Option<StateSyncProgress>,
    /// The lowest range of old entries that has yet to be backfilled.
    pub history_gap: Option<Range<Position>>,
    /// Who vouches for the history.
    pub history: HistoryStatus,
    /// The attempt by which this node has [its turn to stop](crate::TurnStep), if it has one.
    pub turn: Option<u32>,
    /// How much of their quota of idempotency keys its own member's clients have used, if the node can tell just now.
    #[serde(default)]
    pub key_quota: Option<epochal_ledger::KeyQuota>,
    /// The number of requests in the mempool.
    pub held_requests: usize,
    /// For how many microseconds each limit has held requests back since the node started.
    pub limited_us: BTreeMap<String, u64>,
}

/// A member's latest request that a leader step down.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ObjectionStatus {
    /// The member whose node objected.
    pub member: MemberId,
    /// The leader that it objected to.
    pub leader: MemberId,
    /// The reason that it gave.
    pub grievance: Grievance,
    /// When this node heard it.
    pub time: Time,
    /// How many leaders it has been heard to object to.
    pub count: u64,
}

/// How safe the history is, as far as this node can tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// The range that the least stake has vouched for, while some departed member waits for that.
    pub least_held: Option<epochal_ledger::LeastHeld>,
    /// A quorum has vouched for the public archives through this position.
    pub archived: Position,
    /// The public archives that the ledger names, and the ranges that the governors have waived.
    pub policy: epochal_ledger::HistoryPolicy,
    /// What this node has seen of the archives.
    pub archives: epochal_storage::ArchiveReport,
}

/// One seat of the committee, as this node sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SeatStatus {
    /// The member that holds it.
    pub member: MemberId,
    /// Its voting weight.
    pub stake: Stake,
    /// Where its validator listens for peers.
    pub address: String,
    /// Whether this node has a link to that validator, or is that validator.
    pub connected: bool,
    /// Whether that validator says that it is [whole](Status::whole).
    pub whole: bool,
    /// What it has signed in the last few seconds.
    pub activity: Activity,
    /// How long ago this node last saw it vote, if it has since it started.
    pub voted_ms_ago: Option<u64>,
    /// It has voted lately, but has since fallen silent or said that it cannot vote, or it lacks a link to other voters.
    pub unreliable: bool,
}

impl SeatStatus {
    /// Whether its stake counts towards the margin.
    pub fn is_margin(&self) -> bool {
        self.activity == Activity::Voting && self.whole
    }

    pub(crate) fn new(
        seat: &Seat,
        connected: bool,
        whole: bool,
        is_rival: bool,
        participation: &Participation,
        cx: &Context,
    ) -> Self {
        let (now, is_with_us) = (cx.now, connected && !is_rival);
        Self {
            member: seat.member,
            stake: seat.stake,
            address: seat.address.clone(),
            connected,
            whole,
            activity: if is_with_us {
                participation.activity(cx, seat.member, now)
            } else {
                Activity::Silent
            },
            voted_ms_ago: participation.last_vote(seat.member).map(|at| (now - at).as_millis() as u64),
            unreliable: false,
        }
    }
}

/// Whether over a third of the other seats' stake may hold the whole history. A seat that is out of reach may.
///
/// Fewer could be lying. They must not keep every node from being ready after a loss that nobody can make good.
pub(crate) fn may_others_be_whole(committee: &[SeatStatus], me: MemberId) -> bool {
    let others = || committee.iter().filter(|seat| seat.member != me);
    let stake = |seat: &SeatStatus| u128::from(seat.stake.0);
    let holders: u128 = others().filter(|seat| seat.whole || !seat.connected).map(stake).sum();
    3 * holders > others().map(stake).sum()
}

/// The stake that the next close may give a member, if that would be a change.
fn next_stake_of(member: &MemberStatus) -> Option<Stake> {
    match member.asked {
        _ if member.being_removed => Some(Stake(0)),
        Some(Change::Leave) => Some(Stake(0)),
        Some(Change::Join(stake) | Change::Restake(stake)) => Some(stake.min(member.ceiling)),
        None => member.stake.filter(|&stake| stake > member.ceiling).map(|_| member.ceiling),
    }
}

impl Status {
    /// The stake of the whole committee.
    pub fn total_stake(&self) -> u128 {
        self.committee.iter().map(|seat| u128::from(seat.stake.0)).sum()
    }

    /// The stake that this node sees voting.
    pub fn voting_stake(&self) -> u128 {
        let voting = self.committee.iter().filter(|seat| seat.activity == Activity::Voting);
        voting.map(|seat| u128::from(seat.stake.0)).sum()
    }

    /// The stake that this node sees voting, and that is whole. What it has beyond the quorum is the margin.
    pub fn whole_stake(&self) -> u128 {
        self.committee.iter().filter(|seat| seat.is_margin()).map(|seat| u128::from(seat.stake.0)).sum()
    }

    /// By how much the other validators that vote, are whole and reach one another exceed a quorum. `None` unless this
    /// node can be spared.
    pub fn spare_stake(&self) -> Option<u128> {
        self.spare_stake_within(Duration::MAX)
    }

    /// The same, of those alone that have voted within this time.
    pub fn spare_stake_within(&self, span: Duration) -> Option<u128> {
        // A close may come while this node is away. At the worst it lowers only seats that count, and raises only the others.
        let (mut stake, mut next_stake, mut next_total) = (0, 0, 0);
        let is_called = |id| self.roll_call.as_ref().is_some_and(|call| call.called.contains(id));
        for seat in &self.committee {
            let member = self.members.iter().find(|member| member.id == seat.member);
            let is_fresh = seat.voted_ms_ago.is_some_and(|ago| Duration::from_millis(ago) < span);
            let is_sound =
                seat.is_margin() && !seat.unreliable && !member.is_some_and(|member| member.evicted);
            let [now, next] =
                [seat.stake, member.and_then(next_stake_of).unwrap_or(seat.stake)].map(|it| u128::from(it.0));
            let counts = is_sound && is_fresh && Some(seat.member) != self.member;
            if counts {
                stake += now;
            }
            // The votes of a seat's present node say nothing of the node to which the roll call may move it.
            let may_move = is_called(&seat.member) && member.is_some_and(|it| it.next_node_key.is_some());
            if counts && !may_move {
                next_stake += now.min(next);
                next_total += now.min(next);
            } else {
                next_total += now.max(next);
            }
        }
        // A newcomer that has answered is seated even if it has failed since, and nothing here shows whether it has.
        let newcomers = self.members.iter().filter(|member| member.stake.is_none() && is_called(&member.id));
        next_total += newcomers.filter_map(next_stake_of).map(|stake| u128::from(stake.0)).sum::<u128>();
        let next_spare = next_stake.checked_sub(Committee::quorum_of(next_total));
        stake.checked_sub(self.quorum).min(next_spare).filter(|_| self.serving)
    }

    /// A member's name, or its number while this node has no ledger to find the name in.
    pub fn name_of(&self, member: MemberId) -> String {
        let known = self.members.iter().find(|known| known.id == member);
        known.map_or_else(|| format!("member {member}"), |known| known.name.clone())
    }

    /// The name of the member that runs a node, or the node's key if the ledger names none.
    pub fn name_of_node(&self, key: &PublicKey) -> String {
        let runs_it = |member: &&MemberStatus| {
            member.node_key == *key || member.next_node_key == Some(*key) || member.observers.contains(key)
        };
        match self.members.iter().find(runs_it) {
            Some(member) if member.node_key == *key => member.name.clone(),
            Some(member) => format!("an observer of {}", member.name),
            None => format!("node {key}"),
        }
    }
}

/// How a node stands with its cosigner. It signs nothing unless that is ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CosignerState {
    /// The node names none, which suits only an observer.
    Unpaired,
    /// There is no link, or the cosigner has been silent for two seconds, or has owed an answer for ten, or
    /// signatures have piled up behind a disk.
    Unreachable,
    /// Another copy of this node holds the cosigner, so this one has closed its links to peers.
    Busy,
    /// The cosigner holds a record that this node did not make.
    Foreign,
    /// The two are agreeing on the signing record.
    Opening,
    /// The cosigner answers, and has confirmed the record.
    Ready,
}

/// What a node is doing, in one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Caught up, holding the key to a seat, and [whole](Status::whole).
    Voting,
    /// Voting, but not yet whole, and so no part of the margin.
    Rebuilding,
    /// Following and serving, with no seat, no key for it, or no cosigner that is ready.
    Observing,
    /// Waiting for a quorum to say how far the network has got, or for the last blocks.
    Recovering,
    /// Catching up by executing committed entries.
    Replaying,
    /// Fetching the state from peers. Operators see this as `copying`.
    #[serde(rename = "copying")]
    StateSync,
    /// Too old for this epoch's protocol version. It only serves checkpoints, entries and the state that it has.
    Outdated,
}

impl Role {
    /// Whether a node in this role casts votes.
    pub fn votes(self) -> bool {
        matches!(self, Self::Voting | Self::Rebuilding)
    }
}

impl std::fmt::Display for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::StateSync => f.pad("copying"),
            _ => f.pad(&format!("{self:?}").to_lowercase()),
        }
    }
}
