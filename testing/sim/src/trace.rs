//! A readable account of a run, one line for each thing that happens.

use std::fmt::Arguments;

use epochal_consensus::ViewCertificate;
use epochal_protocol::{Header, Qc, Time};
use epochal_replica::{Action, Message};

use crate::MachineId;
use crate::cluster::participants::START_TIME;

type Observer = Box<dyn FnMut(Time, MachineId, &Action)>;

/// Where that account goes. By default it goes nowhere.
#[derive(Default)]
pub struct Trace {
    sink: Option<Box<dyn FnMut(String)>>,
    messages: bool,
    observer: Option<Observer>,
}

impl Trace {
    /// Gives `sink` a line for each fault, milestone and receipt, and if `messages` is set, for each message too.
    pub fn to(sink: impl FnMut(String) + 'static, messages: bool) -> Self {
        Self { sink: Some(Box::new(sink)), messages, observer: None }
    }

    /// Prints nothing, and shows `observer` every action of every replica.
    pub(crate) fn observing(observer: impl FnMut(Time, MachineId, &Action) + 'static) -> Self {
        Self { observer: Some(Box::new(observer)), ..Self::default() }
    }

    /// Prints if `EPOCHAL_TRACE` is `steps` or `messages`.
    pub fn from_environment() -> Self {
        let print = |detail: String| Self::to(|line| println!("{line}"), detail == "messages");
        std::env::var("EPOCHAL_TRACE").map(print).unwrap_or_default()
    }

    pub(crate) fn step(&mut self, now: Time, what: Arguments) {
        if let Some(sink) = &mut self.sink {
            sink(format!("{:10.6} {what}", (now - START_TIME).as_secs_f64()));
        }
    }

    pub(crate) fn actions(&mut self, now: Time, machine: MachineId, actions: &[Action]) {
        if let Some(observer) = &mut self.observer {
            actions.iter().for_each(|action| observer(now, machine, action));
        }
    }

    pub(crate) fn message(&mut self, now: Time, from: MachineId, to: MachineId, message: &Message) {
        if self.messages {
            self.step(now, format_args!("  m{from} > m{to} {}", summary(message)));
        }
    }
}

fn summary(message: &Message) -> String {
    let qc = |qc: &Qc| {
        let commits =
            qc.vote_data.commits.map_or(String::new(), |commit| format!(" commits h{}", commit.block.height));
        format!("QC v{} h{}{commits}", qc.vote_data.view, qc.vote_data.block.height)
    };
    let header = |header: &Header| {
        let Header { epoch, view, height, parent, payload_len, justify, .. } = header;
        let last = if header.last { " last" } else { "" };
        format!(
            "e{epoch} v{view} h{height} {:?} on {parent:?}{last}, {payload_len} B, {}",
            header.id(),
            qc(justify)
        )
    };
    let opening = |opening: &ViewCertificate| match opening {
        ViewCertificate::Qc(certificate) => qc(certificate),
        ViewCertificate::Tc(tc) => format!("TC v{} with {}", tc.view, qc(&tc.high_qc)),
    };
    match message {
        Message::Forward { requests, .. } => format!("Forward {:?}", requests.requests()),
        Message::Overdue(requests) => format!("Overdue {:?}", requests.requests()),
        Message::Block(block) => format!("Block {}", header(block.header())),
        Message::Shard(shard) => format!("Shard {} of {}", shard.index, header(&shard.proposal.header)),
        Message::Header(proposal) => format!("Header {}", header(&proposal.header)),
        Message::Vote(vote) => {
            format!(
                "Vote v{} h{} {:?}",
                vote.vote_data.view, vote.vote_data.block.height, vote.vote_data.block.id
            )
        }
        Message::Certificate(certificate) => opening(certificate),
        Message::Timeout { timeout, high_qc } => {
            format!("Timeout e{} v{}, {}", timeout.epoch, timeout.view, qc(high_qc))
        }
        Message::Report { certificates, .. } => {
            format!("Report {:?}", certificates.iter().map(opening).collect::<Vec<_>>())
        }
        other => format!("{other:?}").chars().take(140).collect(),
    }
}
