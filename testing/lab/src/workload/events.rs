//! `events.csv`: what befalls the validators, and when.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Error, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_byzantine::Lie;

use super::Population;
use super::table::{number, rows};

/// The most validators in a run, founders and newcomers together.
const MAX_VALIDATORS: u32 = 4096;
/// Ends the name of an action that befalls a cosigner, and not its node.
const OF_COSIGNER: &str = "-cosigner";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    pub at_us: i64,
    pub action: Action,
    pub whom: Whom,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Kill(Part),
    Start(Part),
    Pause(Part),
    Resume(Part),
    SlowSyncs { part: Part, delay_ms: u32 },
    Upgrade { down_ms: u32 },
    Downgrade { down_ms: u32 },
    Wipe(Files),
    Backup(Part),
    Restore(Files),
    Isolate,
    Heal,
    Join { stake: u64 },
    Leave,
    Stake { stake: u64 },
    CloseEpoch,
    SpareStake { stake: u64 },
    Lie(Lie),
}

/// One of a validator's two processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Part {
    Node,
    Cosigner,
}

/// What is erased, or put back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Files {
    Data,
    DataAndKeys,
    /// The cosigner's halves and its copy of the signing record.
    Cosigner,
}

impl Part {
    /// In the order in which they are started.
    pub const BOTH: [Self; 2] = [Self::Cosigner, Self::Node];

    /// All that it stores.
    pub fn files(self) -> Files {
        match self {
            Self::Node => Files::DataAndKeys,
            Self::Cosigner => Files::Cosigner,
        }
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Node => "validator",
            Self::Cosigner => "cosigner",
        })
    }
}

impl Files {
    pub fn owner(self) -> Part {
        if self == Self::Cosigner { Part::Cosigner } else { Part::Node }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Whom {
    pub listed: Vec<u32>,
    /// Whether the event also applies to whoever leads when it is due.
    pub leader: bool,
}

impl Event {
    /// Whether it could have this validator lie.
    pub fn may_corrupt(&self, validator: u32) -> bool {
        matches!(self.action, Action::Lie(_)) && self.whom.may_name(validator)
    }

    /// Whether it could slow the syncs of this process.
    pub fn may_slow(&self, validator: u32, process: Part) -> bool {
        matches!(self.action, Action::SlowSyncs { part, .. } if part == process)
            && self.whom.may_name(validator)
    }
}

impl Whom {
    fn parse(cell: &str) -> Result<Self> {
        ensure!(!cell.is_empty(), "this action needs validators: numbers with spaces between, or `leader`");
        let (leader, listed): (Vec<_>, Vec<_>) = cell.split_whitespace().partition(|&word| word == "leader");
        let listed: Vec<u32> = listed.into_iter().map(|n| number("validators", n)).collect::<Result<_>>()?;
        ensure!(listed.iter().all(|&n| n < MAX_VALIDATORS), "validators are numbered below {MAX_VALIDATORS}");
        Ok(Self { listed, leader: !leader.is_empty() })
    }

    pub fn may_name(&self, validator: u32) -> bool {
        self.leader || self.listed.contains(&validator)
    }
}

const HEADER: [&str; 4] = ["at_ms", "action", "validators", "value"];

pub fn parse(text: &str, founders: u32) -> Result<Vec<Event>> {
    let mut events = Vec::<Event>::new();
    rows(text, HEADER, |[at_ms, action, validators, value]| {
        let at_us = 1000 * i64::from(number::<u32>("at_ms", at_ms)?);
        ensure!(events.last().is_none_or(|last| last.at_us <= at_us), "the rows must be in time order");
        let action = Action::parse(action, value)?;
        let whom = match action {
            Action::Heal | Action::CloseEpoch | Action::SpareStake { .. } => Whom::default(),
            _ => Whom::parse(validators)?,
        };
        events.push(Event { at_us, action, whom });
        Ok(())
    })?;
    // A row may name a newcomer that joins further down, so it takes a second pass to judge it.
    let (mut cast, mut in_turn) = (Cast::new(founders, &events), events.iter());
    rows(text, HEADER, |_| in_turn.next().map_or(Ok(()), |event| cast.follow(event)))?;
    Ok(events)
}

/// What can be told of the validators from the file alone.
struct Cast {
    everyone: BTreeSet<u32>,
    members: BTreeSet<u32>,
    maybe_dead: BTreeSet<(u32, Part)>,
    maybe_backed_up: BTreeSet<(u32, Part)>,
}

impl Cast {
    fn new(founders: u32, events: &[Event]) -> Self {
        let joins = events.iter().filter(|event| matches!(event.action, Action::Join { .. }));
        let members: BTreeSet<_> = (0..founders).collect();
        let everyone: BTreeSet<_> =
            joins.flat_map(|join| &join.whom.listed).chain(&members).copied().collect();
        let newcomers = everyone.difference(&members);
        let maybe_dead = newcomers.flat_map(|&newcomer| Part::BOTH.map(|part| (newcomer, part))).collect();
        Self { maybe_dead, everyone, members, maybe_backed_up: BTreeSet::new() }
    }

    fn follow(&mut self, &Event { action, ref whom, .. }: &Event) -> Result<()> {
        let every = |part| self.everyone.iter().map(move |&validator| (validator, part));
        match action {
            Action::Kill(part) if whom.leader => self.maybe_dead.extend(every(part)),
            Action::Backup(part) if whom.leader => self.maybe_backed_up.extend(every(part)),
            Action::Wipe(_) | Action::Restore(_) if whom.leader => {
                bail!("`{action}` is for a killed validator, by number")
            }
            _ => {}
        }
        for &validator in &whom.listed {
            let known = match action {
                Action::Leave | Action::Stake { .. } => &self.members,
                _ => &self.everyone,
            };
            ensure!(known.contains(&validator), "validator {validator} is no founder, and has not joined");
            match action {
                Action::Kill(part) => drop(self.maybe_dead.insert((validator, part))),
                Action::Start(part) => drop(self.maybe_dead.remove(&(validator, part))),
                Action::Upgrade { .. } | Action::Downgrade { .. } => {
                    self.maybe_dead.retain(|&(dead, _)| dead != validator);
                }
                Action::Join { .. } => {
                    self.members.insert(validator);
                    self.maybe_dead.retain(|&(dead, _)| dead != validator);
                }
                Action::Backup(part) => drop(self.maybe_backed_up.insert((validator, part))),
                Action::Wipe(files) | Action::Restore(files)
                    if !self.maybe_dead.contains(&(validator, files.owner())) =>
                {
                    bail!("kill {} {validator} before `{action}`", files.owner())
                }
                Action::Restore(files) if !self.maybe_backed_up.contains(&(validator, files.owner())) => {
                    bail!("{} {validator} has no backup to restore", files.owner())
                }
                _ => {}
            }
        }
        Ok(())
    }
}

impl Action {
    /// Whether it is done to this one of a validator's processes, or to its files.
    pub fn befalls(self, process: Part) -> bool {
        match self {
            Self::Kill(part)
            | Self::Start(part)
            | Self::Pause(part)
            | Self::Resume(part)
            | Self::SlowSyncs { part, .. }
            | Self::Backup(part) => part == process,
            Self::Wipe(files) | Self::Restore(files) => files.owner() == process,
            Self::Lie(_) => process == Part::Node,
            _ => true,
        }
    }

    /// The stake that it asks the ledger for. To leave is to ask for none.
    pub fn stake(self) -> Option<u64> {
        match self {
            Self::Join { stake } | Self::Stake { stake } => Some(stake),
            Self::Leave => Some(0),
            _ => None,
        }
    }

    fn parse(name: &str, value: &str) -> Result<Self> {
        let (verb, part) =
            name.strip_suffix(OF_COSIGNER).map_or((name, Part::Node), |verb| (verb, Part::Cosigner));
        let files = || match (part, value) {
            (Part::Node, "keys") => Ok(Files::DataAndKeys),
            (Part::Node, "" | "0") => Ok(Files::Data),
            (Part::Cosigner, "keys" | "" | "0") => Ok(Files::Cosigner),
            _ => bail!("the value of `{name}` is `keys` or nothing, not `{value}`"),
        };
        let stake = || {
            let stake = number("value", value)?;
            ensure!((1..=Population::MAX_STAKE).contains(&stake), "a stake is from 1 to 2^44");
            Ok(stake)
        };
        Ok(match verb {
            "kill" => Self::Kill(part),
            "start" => Self::Start(part),
            "pause" => Self::Pause(part),
            "resume" => Self::Resume(part),
            "slow-syncs" => Self::SlowSyncs { part, delay_ms: number("value", value)? },
            "wipe" => Self::Wipe(files()?),
            "backup" => files().map(|_| Self::Backup(part))?,
            "restore" => Self::Restore(files()?),
            _ if part == Part::Cosigner => {
                bail!("`{name}` is not an action; docs/internals/lab.md lists them")
            }
            "upgrade" => Self::Upgrade { down_ms: number("value", value)? },
            "downgrade" => Self::Downgrade { down_ms: number("value", value)? },
            "isolate" => Self::Isolate,
            "heal" => Self::Heal,
            "join" => Self::Join { stake: stake()? },
            "leave" => Self::Leave,
            "stake" if value == "0" => Self::Leave,
            "stake" => Self::Stake { stake: stake()? },
            "close-epoch" => Self::CloseEpoch,
            "spare-stake" => Self::SpareStake { stake: stake()? },
            "lie" => Self::Lie(value.parse().map_err(Error::msg)?),
            _ => bail!("`{name}` is not an action; docs/internals/lab.md lists them"),
        })
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let of = |part| if part == Part::Cosigner { OF_COSIGNER } else { "" };
        f.write_str(match *self {
            Self::Kill(part) => return write!(f, "kill{}", of(part)),
            Self::Start(part) => return write!(f, "start{}", of(part)),
            Self::Pause(part) => return write!(f, "pause{}", of(part)),
            Self::Resume(part) => return write!(f, "resume{}", of(part)),
            Self::SlowSyncs { part, delay_ms } => return write!(f, "slow-syncs{} ({delay_ms} ms)", of(part)),
            Self::Wipe(files) => return write!(f, "wipe{}", of(files.owner())),
            Self::Backup(part) => return write!(f, "backup{}", of(part)),
            Self::Restore(files) => return write!(f, "restore{}", of(files.owner())),
            Self::Upgrade { .. } => "upgrade",
            Self::Downgrade { .. } => "downgrade",
            Self::Isolate => "isolate",
            Self::Heal => "heal",
            Self::Join { .. } => "join",
            Self::Leave => "leave",
            Self::Stake { .. } => "stake",
            Self::CloseEpoch => "close-epoch",
            Self::SpareStake { .. } => "spare-stake",
            Self::Lie(lie) => return write!(f, "lie {lie}"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parsed(rows: &str) -> Result<Vec<Event>> {
        parse(&format!("at_ms,action,validators,value\n{rows}"), 4)
    }

    #[test]
    fn events_at_one_time_keep_the_order_of_the_file() {
        let events = parsed("5,join,4 5,900\n5,kill,leader 5,\n5,wipe,2,keys\n5,close-epoch,,").unwrap();
        let whom = |listed: &[u32], leader| Whom { listed: listed.into(), leader };
        let expected = [
            (Action::Join { stake: 900 }, whom(&[4, 5], false)),
            (Action::Kill(Part::Node), whom(&[5], true)),
            (Action::Wipe(Files::DataAndKeys), whom(&[2], false)),
            (Action::CloseEpoch, whom(&[], false)),
        ];
        assert_eq!(events, expected.map(|(action, whom)| Event { at_us: 5000, action, whom }));
    }

    #[test]
    fn each_standard_scenario_fits_the_validators_that_it_names() {
        for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/events")).unwrap() {
            let text = std::fs::read_to_string(file.unwrap().path()).unwrap();
            let founders = text.split("--validators ").nth(1).unwrap().split(' ').next().unwrap();
            assert!(!parse(&text, founders.parse().unwrap()).unwrap().is_empty());
        }
    }

    #[test]
    fn a_bad_row_is_refused_with_its_line_number() {
        for (row, complaint) in [
            ("4,heal,,", "time order"),
            ("6,kill,4,", "has not joined"),
            ("6,leave,4,\n7,join,4,1", "has not joined"),
            ("6,kill,,", "needs validators"),
            ("6,wipe,1,", "kill validator 1 before"),
            ("6,restore,0,", "no backup"),
            ("6,wipe-cosigner,0,", "kill cosigner 0 before `wipe-cosigner`"),
            ("6,leave-cosigner,1,", "not an action"),
            ("6,join,4,", "`value`"),
            ("6,slow-syncs,1,", "`value`"),
            ("6,slow-syncs-cosigner,1,-5", "`value`"),
            ("6,lie,1,fib", "not a lie"),
            ("6,explode,1,", "not an action"),
        ] {
            let error = format!("{:#}", parsed(&format!("5,kill,0,\n{row}")).unwrap_err());
            assert!(error.starts_with("line 3: ") && error.contains(complaint), "{error}");
        }
    }
}
