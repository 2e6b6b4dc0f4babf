//! Draws strategies at random. Each choice is made independently of the others, so no attack is written down here.

use epochal_protocol::limits::{MAX_PAYLOAD_BYTES, WINDOW};

use super::strategy::{
    Audience, Blocks, Coding, Contents, Copied, Filter, Kind, Member, Move, NewNodeKey, Outage, ParentChoice,
    Puppets, QcChoice, RollBack, Rule, Setting, Strategy, Trigger, ViewChoice, Window,
};
use crate::Rng;

/// Something that can be drawn at random.
pub(super) trait Draw {
    fn draw(rng: &mut Rng) -> Self;
}

fn several<T: Draw>(rng: &mut Rng, least: u64, most: u64) -> Vec<T> {
    (0..rng.within(least..=most)).map(|_| T::draw(rng)).collect()
}

/// A number that is zero with these odds in percent, and otherwise of any order of magnitude up to `most`.
fn magnitude(rng: &mut Rng, odds_of_zero: u32, most: u32) -> u32 {
    if rng.percent(odds_of_zero) {
        return 0;
    }
    let least = 1 << rng.within(0..=most.ilog2().into());
    rng.within(least..=(2 * least - 1).min(most.into())) as u32
}

fn small(rng: &mut Rng, odds_of_zero: u32, most: u8) -> u8 {
    magnitude(rng, odds_of_zero, most.into()) as u8
}

impl Draw for Strategy {
    fn draw(rng: &mut Rng) -> Self {
        Self {
            setting: Setting::draw(rng),
            puppets: Puppets::draw(rng),
            filters: several(rng, 0, 2),
            rules: several(rng, 1, 5),
        }
    }
}

impl Draw for Setting {
    fn draw(rng: &mut Rng) -> Self {
        let seats = rng.one_of([4, 4, 4, 4, 5, 7, 7, 10]);
        let heaviest = rng.one_of([10, 10, 30]);
        let member = |_| Member { stake: rng.within(10..=heaviest), byzantine: false };
        let mut setting = Self {
            committee: (0..seats).map(member).collect(),
            seed: rng.seed() as u32,
            production: rng.percent(20),
            hardware: rng.percent(20),
            extra_hop_ms: magnitude(rng, 50, 30),
            slow_link_ms: magnitude(rng, 30, 40),
            calls_per_second: rng.one_of([0, 0, 20, 60]),
            epoch_seconds: rng.one_of([0, 0, 1, 2, 3]),
            observers: rng.percent(40),
            outages: (0..rng.one_of([0, 0, 0, 1, 2])).map(|_| Outage::draw(rng)).collect(),
            no_seeds: rng.percent(50),
            stays: rng.percent(60),
            rise: rng.percent(15),
            new_node_keys: if rng.percent(10) { several(rng, 1, 2) } else { Vec::new() },
            roll_backs: if rng.percent(20) { several(rng, 1, 3) } else { Vec::new() },
        };
        // The adversary takes as much stake as the fault bound allows.
        for id in rng.shuffled(0..seats) {
            setting.committee[id].byzantine = true;
            setting.committee[id].byzantine = setting.is_within_fault_bound();
        }
        setting
    }
}

impl Draw for Outage {
    fn draw(rng: &mut Rng) -> Self {
        let during = Window { from: rng.within(0..=60) as u8, length: rng.within(1..=35) as u8 };
        let slow_ms = if rng.percent(20) { rng.within(1..=300) as u32 } else { 0 };
        Self {
            victim: rng.within(0..=9) as u8,
            during,
            power_loss: rng.percent(60),
            slow_ms,
            of_cosigner: rng.percent(25),
        }
    }
}

impl Draw for NewNodeKey {
    fn draw(rng: &mut Rng) -> Self {
        Self { victim: rng.within(0..=9) as u8, at: rng.within(0..=70) as u8 }
    }
}

impl Draw for RollBack {
    fn draw(rng: &mut Rng) -> Self {
        Self {
            victim: rng.within(0..=9) as u8,
            backup_at: rng.within(0..=40) as u8,
            age: small(rng, 0, 50),
            of: rng.one_of([Copied::Node, Copied::Cosigner, Copied::Memory]),
        }
    }
}

impl Draw for Window {
    fn draw(rng: &mut Rng) -> Self {
        let mut sometimes = |odds| if rng.percent(odds) { rng.within(1..=80) as u8 } else { 0 };
        Self { from: sometimes(30), length: sometimes(20) }
    }
}

impl Draw for Puppets {
    fn draw(rng: &mut Rng) -> Self {
        Self {
            never_answer: rng.percent(35),
            never_close: rng.percent(35),
            never_yield: rng.percent(20),
            pace_ms: magnitude(rng, 70, 1000),
            backdate: rng.percent(15),
            commit_slowly: rng.percent(15),
        }
    }
}

impl Draw for Filter {
    fn draw(rng: &mut Rng) -> Self {
        Self {
            during: Window::draw(rng),
            inbound: rng.percent(20),
            kinds: several(rng, 0, 3),
            pass: if rng.percent(40) { Audience::Nobody } else { Audience::draw(rng) },
            delay_ms: magnitude(rng, 60, 2000),
            extra_copies: small(rng, 90, 8),
        }
    }
}

impl Draw for Rule {
    fn draw(rng: &mut Rng) -> Self {
        Self {
            during: Window::draw(rng),
            on: Trigger::draw(rng),
            skip: small(rng, 75, 32),
            to: Audience::draw(rng),
            all_members: rng.percent(60),
            observers: rng.percent(30),
            delay_ms: magnitude(rng, 60, 2000),
            spacing_us: magnitude(rng, 30, 50_000),
            extra_copies: small(rng, 80, 64),
            send: Move::draw(rng),
        }
    }
}

impl Draw for Kind {
    fn draw(rng: &mut Rng) -> Self {
        rng.one_of(Self::ALL)
    }
}

impl Draw for Trigger {
    fn draw(rng: &mut Rng) -> Self {
        match rng.within(0..=9) {
            0..=2 => Self::Leading,
            3 => Self::NewView,
            4 | 5 => Self::Certified,
            6 | 7 => Self::Seen(Kind::draw(rng)),
            _ => Self::Every(10 * magnitude(rng, 0, 100)),
        }
    }
}

impl Draw for Audience {
    fn draw(rng: &mut Rng) -> Self {
        match rng.within(0..=12) {
            0..=2 => Self::Everyone,
            3 => Self::Leader,
            4 => Self::NextLeader,
            5 | 6 => Self::BareQuorum,
            7 => Self::Rest,
            8 => Self::Sender,
            12 => Self::AllButLeader,
            9 => Self::These(1 << rng.within(0..=2)),
            _ => Self::These(rng.within(0..=1023) as u16),
        }
    }
}

impl Draw for QcChoice {
    fn draw(rng: &mut Rng) -> Self {
        match rng.within(0..=19) {
            0 => Self::Forged,
            1..=4 => Self::EarlierView,
            _ => Self::Highest(small(rng, 70, 32)),
        }
    }
}

impl Draw for Contents {
    fn draw(rng: &mut Rng) -> Self {
        let largest = (MAX_PAYLOAD_BYTES >> 10) as u32;
        let kib = if rng.percent(15) { largest } else { magnitude(rng, 55, largest * 3 / 2) };
        Self { kib, genuine: rng.percent(30), spoiled: rng.percent(10) }
    }
}

impl Draw for Coding {
    fn draw(rng: &mut Rng) -> Self {
        let data = small(rng, 0, 32);
        let parity = small(rng, 0, data);
        Self { data, parity, sent: small(rng, 0, data + parity), first: small(rng, 70, data + parity) }
    }
}

impl Draw for Blocks {
    fn draw(rng: &mut Rng) -> Self {
        use ViewChoice::{Current, Past, Upcoming};
        let recent = ParentChoice::Recent(small(rng, 30, 32));
        Self {
            view: rng.one_of([Current, Current, Current, Current, Upcoming, Past]),
            parent: rng.one_of([ParentChoice::Justified, ParentChoice::Justified, ParentChoice::Tip, recent]),
            justify: QcChoice::draw(rng),
            top_is_fresh: rng.percent(25),
            extra_blocks: if rng.percent(20) { WINDOW as u8 - 1 } else { small(rng, 25, u8::MAX) },
            contents: Contents::draw(rng),
            coding: rng.percent(20).then(|| Coding::draw(rng)),
            last: rng.percent(15),
            ahead_ms: magnitude(rng, 85, 10_000),
            top_down: rng.percent(25),
            beside_puppet: rng.percent(25),
        }
    }
}

impl Draw for Move {
    fn draw(rng: &mut Rng) -> Self {
        let (age, spoiled, flag) = (small(rng, 50, 32), rng.percent(25), rng.percent(40));
        match rng.within(0..=30) {
            0..=6 | 27 => Self::Blocks(Blocks::draw(rng)),
            7 if flag => Self::Wake,
            7..=9 => Self::Qc { qc: QcChoice::draw(rng) },
            10 => Self::Tc { age },
            11 => Self::Vote { age, rival: flag, spoiled },
            12 => Self::Timeout { views_ahead: small(rng, 60, 16), qc: QcChoice::draw(rng), boast: spoiled },
            13 => Self::Answer { forwarded: flag, spoiled },
            14 => Self::Close,
            15 => Self::CheckpointShare { spoiled },
            16 => Self::Forward(Contents::draw(rng)),
            17 => Self::Ping { epochs_ahead: small(rng, 60, 4), views_ahead: age, declines: flag },
            18 | 19 => Self::FetchBlocks { age, largest: flag, ancestors: small(rng, 40, u8::MAX) },
            20 => Self::FetchHistory,
            21 | 22 => Self::Challenge,
            23 => Self::Lagging,
            28..=30 => Self::Object { next: flag, hearsay: spoiled },
            24 => Self::Frame { victim: rng.within(0..=9) as u8 },
            _ => Self::Repeat { kind: Kind::draw(rng), age, garbled: spoiled },
        }
    }
}
