//! What `--trace` records on one host: the stages that its nodes logged, and how its processors were used in each second.

use std::collections::BTreeMap;
use std::fs;
use std::ops::AddAssign;
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::Time;
use serde::Deserialize;
use serde::de::IntoDeserializer;
use serde::de::value::{Error, StrDeserializer};

use crate::process;

/// The `RUST_LOG` with which a node logs its stages.
pub const FILTER: &str = "info,stages=trace";

/// A stage in the life of a block or of a request, by the name that a node logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stage {
    Admitted,
    Forwarded,
    Queued,
    Checked,
    Placed,
    Answered,
    Proposed,
    Published,
    Sighted,
    Complete,
    Linked,
    Voted,
    Certified,
    Executed,
    Committed,
}

/// One line of a node's trace, on the run's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub at_us: i64,
    pub stage: Stage,
    /// The client and the sequence, unless the stamp is a block's.
    pub request: Option<(u32, u64)>,
    pub height: Option<u64>,
}

/// The time of one thread, or of all those of a name.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ThreadTime {
    pub user_us: u64,
    pub kernel_us: u64,
    /// The time for which it was ready to run, and had no core.
    pub queued_us: u64,
}

/// How all of a host's cores spent one second, in the kernel's ticks.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct HostTime {
    pub busy: u64,
    /// Idle, while a thread waited for the disk.
    pub disk: u64,
    /// Withheld from a virtual machine.
    pub stolen: u64,
    pub all: u64,
}

/// Each list of times has one item for each second of the measured load.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct HostTrace {
    pub name: String,
    pub seconds: Vec<HostTime>,
    pub nodes: BTreeMap<u32, NodeTrace>,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct NodeTrace {
    pub site: u32,
    pub stamps: Vec<Stamp>,
    pub seconds: Vec<BTreeMap<String, ThreadTime>>,
}

/// A validator's trace, with that of its host.
#[derive(Clone, Copy)]
pub struct Node<'a> {
    pub validator: u32,
    pub trace: &'a NodeTrace,
    pub host: &'a HostTrace,
}

impl AddAssign for ThreadTime {
    fn add_assign(&mut self, other: Self) {
        self.user_us += other.user_us;
        self.kernel_us += other.kernel_us;
        self.queued_us += other.queued_us;
    }
}

impl ThreadTime {
    pub fn since(self, before: Self) -> Self {
        Self {
            user_us: self.user_us.saturating_sub(before.user_us),
            kernel_us: self.kernel_us.saturating_sub(before.kernel_us),
            queued_us: self.queued_us.saturating_sub(before.queued_us),
        }
    }

    /// The thread's name, and its time so far.
    pub fn read(pid: u32, thread: u32) -> Option<(String, Self)> {
        let read = |file: &str| fs::read_to_string(format!("/proc/{pid}/task/{thread}/{file}")).ok();
        let (name, user, kernel) = process::name_and_times(&read("stat")?)?;
        // A kernel may be built without these figures.
        let queued_ns = read("schedstat").and_then(|text| text.split(' ').nth(1)?.parse::<u64>().ok());
        let (user_us, kernel_us) = (user.as_micros() as u64, kernel.as_micros() as u64);
        Some((name, Self { user_us, kernel_us, queued_us: queued_ns.unwrap_or(0) / 1000 }))
    }
}

impl HostTime {
    pub fn since(self, before: Self) -> Self {
        Self {
            busy: self.busy.saturating_sub(before.busy),
            disk: self.disk.saturating_sub(before.disk),
            stolen: self.stolen.saturating_sub(before.stolen),
            all: self.all.saturating_sub(before.all),
        }
    }

    pub fn read() -> Option<Self> {
        let stat = fs::read_to_string("/proc/stat").ok()?;
        let ticks = Vec::from_iter(stat.split_whitespace().skip(1).take(8).filter_map(|it| it.parse().ok()));
        let [user, nice, kernel, idle, disk, hard, soft, stolen]: [u64; 8] = ticks.try_into().ok()?;
        let busy = user + nice + kernel + hard + soft;
        Some(Self { busy, disk, stolen, all: busy + idle + disk + stolen })
    }
}

impl Stamp {
    /// Reads a line such as `2027-01-10T07:00:00.000123Z TRACE placed client=7 sequence=12 height=90`.
    pub fn parse(line: &str, zero: Time) -> Option<Self> {
        let mut words = line.split_whitespace();
        let (time, "TRACE", stage) = (words.next()?, words.next()?, words.next()?) else { return None };
        let time = humantime::parse_rfc3339(time).ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
        let stage: StrDeserializer<Error> = stage.into_deserializer();
        let field = |name: &str| words.clone().find_map(|word| word.strip_prefix(name)?.parse::<u64>().ok());
        Some(Self {
            at_us: time.as_micros() as i64 - zero.0.cast_signed(),
            stage: <Stage as Deserialize>::deserialize(stage).ok()?,
            request: field("client=").map(|client| client as u32).zip(field("sequence=")),
            height: field("height="),
        })
    }
}

#[test]
fn only_the_lines_of_known_stages_are_stamps() {
    let parse = |line: &str| Stamp::parse(&format!("1970-01-01T00:00:03.000250Z {line}"), Time(1_000_000));
    let stamp = |stage, request, height| Some(Stamp { at_us: 2_000_250, stage, request, height });
    assert_eq!(parse("TRACE voted height=9"), stamp(Stage::Voted, None, Some(9)));
    assert_eq!(
        parse("TRACE placed client=7 sequence=12 height=9"),
        stamp(Stage::Placed, Some((7, 12)), Some(9))
    );
    assert_eq!((parse(" INFO committed height=9"), parse("TRACE sealed height=9")), (None, None));
}
