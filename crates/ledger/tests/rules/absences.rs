//! Byzantine members decide who is absent from each roll call, and try to reach a third of the stake.

use epochal_ledger::{MemberStatus, Wait};
use epochal_protocol::*;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

/// Founders whose ceilings are their stakes.
fn founded(stakes: &[u64]) -> Net {
    let mut genesis = genesis(stakes);
    genesis.founders.iter_mut().for_each(|founder| founder.ceiling = None);
    Net::founded(&genesis)
}

fn set_ceiling(net: &mut Net, member: u32, ceiling: u64) {
    net.enact(Motion::SetCeiling { member: MemberId(member), ceiling: Stake(ceiling) });
}

/// Member 0 may rise to 33 of 108, and a newcomer's 10 are allowed it because an honest 50 are coming. Each is under a third
/// without the 50, and the two together are not.
#[test]
fn an_old_ceiling_waits_for_the_stake_without_which_a_harmless_join_was_made() {
    let mut net = founded(&[25; 4]);
    set_ceiling(&mut net, 0, 33);
    net.hand_over_without(&[]);
    let [byzantine, honest] = [10, 50].map(|stake| net.newcomer(stake));
    net.hand_over_without(&[honest]);
    net.does(operator(0), set_stake(33, 0));
    for _ in 0..2 {
        net.hand_over_without(&[honest]);
        assert_eq!(net.seats(), [(0, 25), (1, 25), (2, 25), (3, 25), (byzantine, 10)]);
    }
    net.hand_over_without(&[]);
    assert_eq!(net.seats(), [(0, 33), (1, 25), (2, 25), (3, 25), (byzantine, 10), (honest, 50)]);
}

/// A harmless join gives no weight to a request that came too late for its ceiling.
#[test]
fn a_harmless_join_makes_nobody_wait_for_stake_on_which_it_did_not_count() {
    let mut net = founded(&[25; 4]);
    let [small, large] = [10, 50].map(|stake| net.newcomer(stake));
    net.hand_over_without(&[small, large]);
    let late = net.newcomer(10);
    net.hand_over_without(&[large, late]);
    net.hand_over_without(&[late]);
    assert_eq!(net.seats()[4..], [(small, 10), (large, 50)]);
}

/// Member 0 has 25 of 100. A newcomer's 20 are allowed it because an honest 50 are coming, and those are kept out.
fn while_an_honest_newcomer_is_missing() -> (Net, [u32; 2]) {
    let mut net = founded(&[25; 4]);
    let [byzantine, honest] = [20, 50].map(|stake| net.newcomer(stake));
    net.hand_over_without(&[honest]);
    assert_eq!(net.seats().len(), 4);
    (net, [byzantine, honest])
}

/// It is the motion that gives them 45 of 120, and no absence. Admitting another is no part of it, since that one may never ask.
#[test]
fn cancelling_a_newcomer_lets_in_those_that_counted_on_it_whether_or_not_another_is_admitted() {
    for has_successor in [false, true] {
        let (mut net, [byzantine, honest]) = while_an_honest_newcomer_is_missing();
        let absent = Vec::from_iter(has_successor.then(|| net.newcomer(50)));
        net.enact(Motion::CancelJoin { member: MemberId(honest) });
        net.hand_over_without(&absent);
        assert_eq!(net.seats()[4..], [(byzantine, 20)]);
    }
}

/// The runbook's steps, with a roll call opening before any one of them, and ending after any later one.
#[test]
fn governors_that_replace_a_newcomer_as_the_runbook_says_let_nobody_in_without_its_successor() {
    for (opens, closes) in (0..5).flat_map(|opens| (opens..5).map(move |closes| (opens, closes))) {
        let (mut net, [byzantine, honest]) = while_an_honest_newcomer_is_missing();
        let mut absent = vec![honest];
        for step in 0..5 {
            if step == opens {
                net.open_roll_call();
            }
            match step {
                0 => _ = net.enact(Motion::CancelJoin { member: MemberId(byzantine) }),
                1 => _ = net.enact(Motion::CancelJoin { member: MemberId(honest) }),
                2 => absent.push(net.newcomer(50)),
                3 => set_ceiling(&mut net, byzantine, 20),
                _ => {
                    let account = Game::account(4, byzantine);
                    net.does(client(0), pay(0, account, 20));
                    net.does(operator(byzantine), set_stake(20, account));
                }
            }
            if step == closes {
                net.close_without(&absent);
            }
        }
        net.hand_over_without(&absent);
        assert_eq!(net.seats().len(), 4, "from step {opens} to {closes}");
        net.hand_over_without(&[honest]);
        assert_eq!(net.seats()[4..], [(byzantine, 20), (absent[1], 50)]);
    }
}

/// The honest newcomer takes back all or most of its 50, before a roll call or in one, since another bank has asked for as much.
#[test]
fn a_gain_waits_for_the_successor_of_a_newcomer_that_withdrew() {
    for (rest, in_roll_call) in [(0, false), (0, true), (2, false), (2, true)] {
        let (mut net, [byzantine, honest]) = while_an_honest_newcomer_is_missing();
        in_roll_call.then(|| net.open_roll_call());
        let successor = net.newcomer(50);
        net.does(operator(honest), if rest == 0 { Operation::Leave } else { set_stake(rest, 0) });
        in_roll_call.then(|| net.close_without(&[honest]));
        for _ in 0..2 {
            net.hand_over_without(&[successor]);
            assert_eq!(net.seats().len(), 4, "{:?}", net.seats());
            rekey(&mut net, &[]);
        }
        net.hand_over_without(&[]);
        assert!(net.seats().contains(&(byzantine, 20)) && net.seats().contains(&(successor, 50)));
    }
}

fn rekey(net: &mut Net, absent: &[u32]) {
    net.wait(REKEY_SECONDS);
    net.block(&[]);
    net.does(node(0), Operation::RequestRekey { epoch: net.epoch });
    net.close_without(absent);
}

/// Members 0 and 1 are Byzantine. Withdrawing gives 0 no more hold than staying away would, and gives 1 none.
#[test]
fn a_withdrawal_holds_up_no_gain_once_it_is_cancelled_or_a_close_has_lacked_no_stake() {
    for is_cancelled in [true, false] {
        let mut net = Net::new(&[10, 10, 100]);
        let newcomer = net.newcomer(10);
        net.does(operator(0), set_stake(11, 0));
        net.hand_over_without(&[0]);
        net.does(operator(0), set_stake(10, 0));
        if is_cancelled {
            net.enact(Motion::CancelJoin { member: MemberId(0) });
        } else {
            net.hand_over_without(&[]);
            net.does(operator(newcomer), set_stake(5, 0));
            net.hand_over_without(&[]);
            let account = Game::account(3, newcomer);
            net.does(client(0), pay(0, account, 5));
            net.does(operator(newcomer), set_stake(10, account));
        }
        net.does(operator(1), set_stake(11, 1));
        net.hand_over_without(&[1]);
        assert_eq!(net.seats(), [(0, 10), (1, 10), (2, 100), (newcomer, 10)]);
    }
}

/// Member 0 has 30 of 100, and keeps member 3 out until the governors replace it. Then it keeps the successor out too.
#[test]
fn a_removal_waits_for_the_stake_that_was_to_replace_it() {
    for is_cancelled in [false, true] {
        let mut net = Net::new(&[30, 30, 25, 15]);
        (0..2).for_each(|_| net.hand_over_without(&[3]));
        let successor = net.newcomer(15);
        // Its own rise holds up nothing.
        net.does(operator(3), set_stake(16, 3));
        assert_eq!(net.enact(Motion::Remove { member: MemberId(3) }), Outcome::Done);
        for _ in 0..2 {
            net.hand_over_without(&[3, successor]);
            assert_eq!(net.seats(), [(0, 30), (1, 30), (2, 25), (3, 15)]);
            rekey(&mut net, &[3]);
            assert_eq!(net.seats().len(), 4);
        }
        is_cancelled.then(|| net.enact(Motion::CancelJoin { member: MemberId(successor) }));
        net.hand_over_without(&[3]);
        assert_eq!(net.seats()[3..], Vec::from_iter((!is_cancelled).then_some((successor, 15))));
        assert_eq!((net.member(3).ceiling, net.member(3).asked), (Stake(0), None));
    }
}

/// The governors remove the honest newcomer once another bank has asked for as much, whether or not it has withdrawn.
#[test]
fn a_gain_waits_for_the_successor_of_a_newcomer_that_was_removed() {
    for (withdraws, in_roll_call, is_cancelled) in (0..8).map(|n| (n & 1 > 0, n & 2 > 0, n & 4 > 0)) {
        let (mut net, [byzantine, honest]) = while_an_honest_newcomer_is_missing();
        let member = MemberId(honest);
        in_roll_call.then(|| net.open_roll_call());
        let successor = net.newcomer(50);
        withdraws.then(|| net.does(operator(honest), Operation::Leave));
        assert_eq!(net.enact(Motion::Remove { member }), Outcome::Done);
        in_roll_call.then(|| net.close_without(&[honest]));
        net.hand_over_without(&[successor]);
        assert_eq!(net.seats().len(), 4, "{:?}", net.seats());
        if is_cancelled {
            assert_eq!(net.enact(Motion::CancelJoin { member }), Outcome::Done);
        }
        net.hand_over_without(&Vec::from_iter(is_cancelled.then_some(successor)));
        let expected = [(byzantine, 20), (successor, 50)];
        assert_eq!(net.seats()[4..], expected[..if is_cancelled { 1 } else { 2 }]);
        // It is still removed, and there is nothing more to cancel.
        net.refuses(governor(0), Operation::Approve(Motion::Remove { member }), Refusal::NotSeated);
        net.refuses(governor(0), Operation::Approve(Motion::CancelJoin { member }), Refusal::AlreadyApproved);
    }
}

/// The governors remove the honest newcomer during a roll call, and readmit it before the close. It asks for its stake again.
#[test]
fn a_gain_waits_for_a_newcomer_that_was_removed_and_readmitted_in_one_roll_call() {
    let (mut net, [byzantine, honest]) = while_an_honest_newcomer_is_missing();
    net.open_roll_call();
    net.enact(Motion::Remove { member: MemberId(honest) });
    set_ceiling(&mut net, honest, 50);
    let account = Game::account(4, honest);
    net.does(client(0), pay(0, account, 50));
    net.does(operator(honest), set_stake(50, account));
    net.close_without(&[honest]);
    assert_eq!(net.seats().len(), 4, "{:?}", net.seats());
    net.hand_over_without(&[]);
    assert_eq!(net.seats()[4..], [(byzantine, 20), (honest, 50)]);
}

/// Member 0 has 25 of 100. A newcomer's 20 are allowed it because member 3 rises by 50. That is kept out, and replaced.
#[test]
fn a_gain_waits_for_the_successor_of_a_removed_member_whose_rise_it_counted_on() {
    let mut net = Net::new(&[25; 4]);
    net.does(operator(3), set_stake(75, 3));
    let byzantine = net.newcomer(20);
    (0..2).for_each(|_| net.hand_over_without(&[3]));
    let successor = net.newcomer(75);
    assert_eq!(net.enact(Motion::Remove { member: MemberId(3) }), Outcome::Done);
    net.hand_over_without(&[3, successor]);
    assert_eq!(net.seats(), [(0, 25), (1, 25), (2, 25), (3, 25)]);
    net.hand_over_without(&[3]);
    assert_eq!(net.seats()[3..], [(byzantine, 20), (successor, 75)]);
}

/// One history. Members that have no seat at first are admitted, with a ceiling of 0.
struct Game {
    net: Net,
    rng: SeededRng,
    byzantine: Vec<u32>,
    honest: Vec<u32>,
    /// What each last asked for.
    wants: Vec<u64>,
    /// What the governors have declared, and so do not count on.
    spare_stake: u64,
}

impl Game {
    fn new(seed: u64) -> Self {
        let mut rng = SeededRng::seed_from_u64(seed);
        let (founders, spread) = ([4, 5, 7][rng.random_range(0..3)], rng.random_range(1..6));
        let mut wants = Vec::from_iter((0..founders).map(|_| 25 + rng.random_range(0..spread)));
        let mut net = founded(&wants);
        for _ in 0..4 {
            let id = net.newcomer(1_000);
            net.does(operator(id), Operation::Leave);
            set_ceiling(&mut net, id, 0);
            net.does(client(1), pay(u64::from(founders + 1), Self::account(founders, id), 1_000));
        }
        wants.extend([0; 4]);
        let byzantine = vec![0, founders, founders + 1];
        let honest = (0..founders + 4).filter(|id| !byzantine.contains(id)).collect();
        Self { net, rng, byzantine, honest, wants, spare_stake: 0 }
    }

    fn account(founders: u32, member: u32) -> u64 {
        member.checked_sub(founders).map_or(member.into(), |nth| FULL + 1 + u64::from(nth))
    }

    fn stake(&self, member: u32) -> u64 {
        self.net.member(member).stake.map_or(0, |stake| stake.0)
    }

    fn ceiling(&self, member: u32) -> u64 {
        self.net.member(member).ceiling.0
    }

    /// How much the Byzantine ceilings could still grow, if all the honest stake that was asked for came.
    fn room(&self) -> u64 {
        let honest: u64 = self.honest.iter().map(|&id| self.wants[id as usize]).sum();
        (honest - self.spare_stake - 1) / 2 - self.byzantine.iter().map(|&id| self.ceiling(id)).sum::<u64>()
    }

    fn ask(&mut self, member: u32, stake: u64) {
        let account = Self::account(self.wants.len() as u32 - 4, member);
        let operation = if stake == 0 { Operation::Leave } else { set_stake(stake, account) };
        // Nobody counts on a member that is being removed.
        let counts = !self.net.member(member).being_removed;
        if !matches!(self.net.send(operator(member), operation), Outcome::Refused(_)) && counts {
            self.wants[member as usize] = stake;
        }
    }

    /// The governors and the honest members keep the bound, counting on all honest stake that has been asked for.
    fn step(&mut self) {
        let byzantine = self.byzantine[self.rng.random_range(0..self.byzantine.len())];
        let honest = self.honest[self.rng.random_range(0..self.honest.len())];
        let wants = self.wants[honest as usize];
        match self.rng.random_range(0..10) {
            0..3 if self.room() > 0 => {
                let ceiling = self.ceiling(byzantine) + self.rng.random_range(1..=self.room().min(12));
                set_ceiling(&mut self.net, byzantine, ceiling);
            }
            3 => {
                let stake = wants + self.rng.random_range(2..50);
                if stake > self.ceiling(honest) {
                    set_ceiling(&mut self.net, honest, stake);
                }
                self.ask(honest, stake);
            }
            4 if wants == self.stake(honest) => {
                self.ask(honest, wants.saturating_sub(2 * self.room()));
            }
            5..8 => self.ask(byzantine, self.ceiling(byzantine)),
            8 => self.ask(byzantine, self.stake(byzantine) / 2),
            9 if self.rng.random_bool(0.2)
                && self.net.member(byzantine).ceiling > Stake(self.stake(byzantine)) =>
            {
                self.net.enact(Motion::CancelJoin { member: MemberId(byzantine) });
            }
            _ => {}
        }
    }

    fn epoch(&mut self) {
        (0..self.rng.random_range(0..6)).for_each(|_| self.step());
        self.net.open_roll_call();
        (0..self.rng.random_range(0..3)).for_each(|_| self.step());
        let mut absent = Vec::new();
        for id in 0..self.wants.len() as u32 {
            let is_victim = self.honest.contains(&id) && self.wants[id as usize] > self.stake(id);
            if self.rng.random_bool(if is_victim { 0.85 } else { 0.05 }) {
                absent.push(id);
            }
        }
        self.net.close_without(&absent);
    }
}

#[test]
fn whoever_is_absent_a_minority_stays_one_if_it_would_with_nobody_absent() {
    for seed in 0..100 {
        let mut game = Game::new(seed);
        for _ in 0..12 {
            game.epoch();
            let weigh = |side: &[u32]| side.iter().map(|&id| game.stake(id)).sum::<u64>();
            assert!(2 * weigh(&game.byzantine) < weigh(&game.honest), "seed {seed}: {:?}", game.net.seats());
        }
    }
}

/// The rarer events.
impl Game {
    fn weigh(&self, side: &[u32]) -> u64 {
        side.iter().map(|&id| self.stake(id)).sum()
    }

    /// Whether the motion was in order.
    fn carry(&mut self, motion: Motion) -> bool {
        let mut approve = |id| self.net.send(governor(id), Operation::Approve(motion.clone()));
        approve(0) == Outcome::Approvals(1) && approve(1) == Outcome::Done
    }

    fn rare_step(&mut self) {
        let byzantine = self.byzantine[self.rng.random_range(0..self.byzantine.len())];
        let honest = self.honest[self.rng.random_range(0..self.honest.len())];
        let (member, stake, wants) = (MemberId(honest), self.stake(honest), self.wants[honest as usize]);
        let spare = 2 * self.room();
        let is_quiet = self.net.ledger.committed().roll_call().is_none();
        match self.rng.random_range(0..20) {
            // An honest member takes back some or all of what it has asked for.
            0..3 if wants > stake => self.ask(honest, wants.saturating_sub(spare)),
            3..6 if wants == stake && stake <= spare => {
                if stake > 0 && self.carry(Motion::Remove { member }) {
                    self.wants[honest as usize] = 0;
                }
            }
            // The governors cancel an honest member's gain, as the runbooks say.
            6 if is_quiet && wants.saturating_sub(stake) + 2 * self.byzantine.len() as u64 <= spare => {
                for id in self.byzantine.clone() {
                    let ceiling = self.ceiling(id) + 1;
                    set_ceiling(&mut self.net, id, ceiling);
                }
                if self.carry(Motion::CancelJoin { member }) {
                    self.wants[honest as usize] = wants.min(stake);
                }
            }
            7 => _ = self.carry(Motion::Remove { member: MemberId(byzantine) }),
            8 => {
                let ceiling = Stake(self.stake(byzantine));
                self.carry(Motion::SetCeiling { member: MemberId(byzantine), ceiling });
            }
            9 if self.byzantine.len() > 2 && self.rng.random_bool(0.3) => {
                // The key that it has if it answered the last roll call, and otherwise none that sits.
                let epoch = self.net.epoch.0;
                _ = self
                    .net
                    .try_send(node(honest), accusation(voting_secret(byzantine, epoch - 1).public(), epoch));
                if self.net.member(byzantine).evicted {
                    self.byzantine.retain(|&id| id != byzantine);
                }
            }
            // A change of node key voids an answer.
            10 => {
                let id = if self.rng.random() { honest } else { byzantine };
                if self.net.ledger.committed().roll_call().is_some_and(|call| {
                    call.called.contains(&MemberId(id))
                        && call.answered.len() + 1 < call.called.len()
                        && !call.answered.contains(&MemberId(id))
                }) {
                    self.net.answer(id);
                }
                for key in [key("another node"), key(node(id))] {
                    self.net.does(operator(id), Operation::rotate_node_key(MemberId(id), &key));
                }
            }
            11 if is_quiet => {
                self.net.wait(REKEY_SECONDS);
                self.net.block(&[]);
                if self.net.try_send(node(honest), Operation::RequestRekey { epoch: self.net.epoch }).is_ok()
                {
                    self.close();
                }
            }
            12 => self.recover(),
            _ => self.step(),
        }
    }

    /// The signers see to it that the survivors keep the bound.
    fn recover(&mut self) {
        let mut survivors =
            |side: Vec<u32>, share| Vec::from_iter(side.into_iter().filter(|_| self.rng.random_bool(share)));
        let (byzantine, honest) =
            (survivors(self.byzantine.clone(), 0.3), survivors(self.honest.clone(), 0.6));
        if 2 * self.weigh(&byzantine) < self.weigh(&honest) {
            let seated = byzantine.into_iter().chain(honest).filter(|&id| self.stake(id) > 0);
            let keys =
                seated.map(|id| (MemberId(id), voting_secret(id, self.net.epoch.0).public())).collect();
            self.net.recover(&keys);
        }
    }

    /// The attackers keep out honest gains, and one honest member for long enough to be removed.
    fn close(&mut self) {
        let mut absent = Vec::new();
        for id in 0..self.wants.len() as u32 {
            let is_victim =
                self.honest.contains(&id) && (id == 1 || self.wants[id as usize] > self.stake(id));
            if self.rng.random_bool(if is_victim { 0.8 } else { 0.08 }) {
                absent.push(id);
            }
        }
        self.net.close_without(&absent);
    }
}

#[test]
fn a_minority_also_stays_one_through_withdrawals_removals_evictions_new_keys_and_disasters() {
    for seed in 0..100 {
        let mut game = Game::new(seed);
        for _ in 0..16 {
            (0..game.rng.random_range(0..12)).for_each(|_| game.rare_step());
            game.net.open_roll_call();
            (0..game.rng.random_range(0..4)).for_each(|_| game.rare_step());
            if game.net.ledger.committed().roll_call().is_some() {
                game.close();
            }
            let (byzantine, honest) = (game.weigh(&game.byzantine), game.weigh(&game.honest));
            assert!(2 * byzantine < honest, "seed {seed}: {:?}", game.net.seats());
        }
    }
}

impl Game {
    /// Another honest member asks for all that one has or has asked for. That one then leaves, or is removed, or both.
    fn replace(&mut self) {
        let [old, new] = [(); 2].map(|()| self.honest[self.rng.random_range(0..self.honest.len())]);
        let stake = self.wants[old as usize] + self.wants[new as usize];
        if old == new || self.wants[old as usize] == 0 || self.net.member(new).being_removed {
            return;
        }
        if stake > self.ceiling(new) {
            set_ceiling(&mut self.net, new, stake);
        }
        self.ask(new, stake);
        if self.wants[new as usize] != stake {
            return;
        }
        let ways = self.rng.random_range(1..4);
        if ways & 1 > 0 {
            self.ask(old, 0);
        }
        if ways & 2 > 0 && self.carry(Motion::Remove { member: MemberId(old) }) {
            self.wants[old as usize] = 0;
        }
    }

    /// The attackers take all the room that there is, at once.
    fn step_with_replacements(&mut self) {
        match self.rng.random_range(0..6) {
            0..2 => self.replace(),
            2 if self.room() > 0 => {
                let id = self.byzantine[self.rng.random_range(0..self.byzantine.len())];
                let ceiling = self.ceiling(id) + self.room();
                set_ceiling(&mut self.net, id, ceiling);
                self.ask(id, ceiling);
            }
            _ => self.rare_step(),
        }
    }
}

impl Game {
    fn keeps_the_minority_one(mut self, seed: u64, step: fn(&mut Self)) {
        for _ in 0..16 {
            (0..self.rng.random_range(0..6)).for_each(|_| step(&mut self));
            self.net.open_roll_call();
            (0..self.rng.random_range(0..6)).for_each(|_| step(&mut self));
            if self.net.ledger.committed().roll_call().is_some() {
                self.close();
            }
            let (byzantine, honest) = (self.weigh(&self.byzantine), self.weigh(&self.honest));
            assert!(2 * byzantine < honest, "seed {seed}: {:?}", self.net.seats());
        }
    }

    /// The governors change the spare stake, and honest members ask for amounts that it may cover.
    fn step_with_spare_stake(&mut self) {
        match self.rng.random_range(0..8) {
            0 => {
                let tenth = self.net.seats().iter().map(|seat| seat.1).sum::<u64>() / 10;
                let stake =
                    tenth.min(self.spare_stake + 2 * self.room()) * self.rng.random_range(0..5).min(2) / 2;
                if self.carry(spare(stake)) {
                    self.spare_stake = stake;
                }
            }
            1..3 => {
                let id = self.honest[self.rng.random_range(0..self.honest.len())];
                let stake = self.wants[id as usize] + self.rng.random_range(1..=self.spare_stake + 1);
                if stake > self.ceiling(id) {
                    set_ceiling(&mut self.net, id, stake);
                }
                self.ask(id, stake);
            }
            // The attackers keep out just as much as passes unnoticed.
            3 if self.net.ledger.committed().roll_call().is_none() => {
                let (mut absent, mut left) = (Vec::new(), self.spare_stake);
                for &id in &self.honest {
                    if let gain @ 1.. = self.wants[id as usize].saturating_sub(self.stake(id))
                        && gain <= left
                    {
                        left -= gain;
                        absent.push(id);
                    }
                }
                self.net.hand_over_without(&absent);
                assert!(2 * self.weigh(&self.byzantine) < self.weigh(&self.honest), "{:?}", self.net.seats());
            }
            _ => self.step_with_replacements(),
        }
    }
}

#[test]
fn a_minority_stays_one_whenever_honest_members_are_replaced() {
    for seed in 250..350 {
        Game::new(seed).keeps_the_minority_one(seed, Game::step_with_replacements);
    }
}

#[test]
fn a_minority_that_is_one_without_the_spare_stake_stays_one_however_that_changes() {
    for seed in (0..50).chain([177, 373, 743, 1180]) {
        let mut game = Game::new(seed);
        game.net.upgrade();
        game.keeps_the_minority_one(seed, Game::step_with_spare_stake);
    }
}

/// The members that the status shows to hold others up.
fn named_by_status(net: &Net) -> Vec<MemberId> {
    let holds_up = |member: &MemberStatus| {
        member.withdrew || member.awaited && member.waits_for != Some(Wait::AbsentNewcomers)
    };
    net.ledger.committed().members().into_iter().filter(holds_up).map(|member| member.id).collect()
}

/// Three Byzantine members sit and two do not. They ask for more and for less at any time, and stay away. After each close that
/// holds up a healthy bank or a leaver, the governors cancel or remove one member, going by the status alone.
#[test]
fn governors_that_go_by_the_status_end_every_wait_with_two_motions_for_each_attacker() {
    const BYZANTINE: [u32; 5] = [0, 1, 2, 6, 7];
    for seed in 0..100 {
        let mut rng = SeededRng::seed_from_u64(seed);
        let mut net = Net::new(&[3, 3, 3, 100, 100, 100]);
        for _ in 0..2 {
            let id = net.newcomer(1_000);
            net.does(operator(id), Operation::Leave);
            net.does(client(1), pay(7, Game::account(6, id), 1_000));
        }
        let healthy = net.newcomer(100);
        net.does(operator(5), Operation::Leave);
        let (mut motions, meddle) = (0, |net: &mut Net, rng: &mut SeededRng| {
            for id in BYZANTINE {
                match rng.random_range(0..8) {
                    0 => _ = net.send(operator(id), Operation::Leave),
                    1..3 => {}
                    stake => _ = net.send(operator(id), set_stake(stake, Game::account(6, id))),
                }
            }
        });
        loop {
            meddle(&mut net, &mut rng);
            net.open_roll_call();
            meddle(&mut net, &mut rng);
            net.close_without(&Vec::from_iter(BYZANTINE.into_iter().filter(|_| rng.random_bool(0.8))));
            if net.member(healthy).stake.is_some() && net.member(5).stake.is_none() {
                break;
            }
            meddle(&mut net, &mut rng);
            let named = named_by_status(&net);
            assert!(!named.is_empty(), "seed {seed}: the status names nobody");
            assert!(named.iter().all(|id| BYZANTINE.contains(&id.0)), "seed {seed}: {named:?}");
            let member = named[rng.random_range(0..named.len())];
            let status = net.member(member.0);
            let removes = status.stake.is_none() && status.ceiling > Stake(0) && rng.random();
            let motion = if removes { Motion::Remove { member } } else { Motion::CancelJoin { member } };
            assert_eq!(net.enact(motion), Outcome::Done);
            motions += 1;
            assert!(motions <= 2 * BYZANTINE.len(), "seed {seed}");
        }
    }
}

fn ten_of_the_newest_version() -> Net {
    let mut net = founded(&[100; 10]);
    net.upgrade();
    net
}

fn spare(stake: u64) -> Motion {
    Motion::SetSpareStake { stake: Stake(stake) }
}

#[test]
fn a_newcomer_within_the_spare_stake_holds_up_nobody_until_another_is_missing_too() {
    let mut net = ten_of_the_newest_version();
    net.enact(spare(60));
    let [absent, present] = [50, 400].map(|stake| net.newcomer(stake));
    net.does(operator(0), Operation::Leave);
    net.hand_over_without(&[absent]);
    let seats = Vec::from_iter((1..10).map(|member| (member, 100)).chain([(present, 400)]));
    assert_eq!(net.seats(), seats);

    let [second, held] = [11, 400].map(|stake| net.newcomer(stake));
    net.does(operator(1), Operation::Leave);
    net.hand_over_without(&[absent, second]);
    assert_eq!(net.seats(), seats);
    net.hand_over_without(&[second]);
    assert_eq!(net.seats()[0], (2, 100));
    assert_eq!(net.seats()[8..], [(absent, 50), (present, 400), (held, 400)]);
}

#[test]
fn spare_stake_does_not_cover_the_successor_of_a_newcomer_that_is_removed_in_its_roll_call() {
    let mut net = ten_of_the_newest_version();
    net.enact(spare(100));
    let [removed, _] = [10, 400].map(|stake| net.newcomer(stake));
    net.open_roll_call();
    net.enact(Motion::Remove { member: MemberId(removed) });
    net.close_without(&[removed]);
    assert_eq!(net.seats().len(), 10);
}

#[test]
fn a_close_goes_by_the_least_spare_stake_since_its_roll_call_opened() {
    for (before, during) in [(40, 60), (60, 40)] {
        let mut net = ten_of_the_newest_version();
        net.enact(spare(before));
        let absent = net.newcomer(50);
        net.does(operator(0), Operation::Leave);
        net.open_roll_call();
        net.enact(spare(during));
        net.close_without(&[absent]);
        assert_eq!(net.seats().len(), 10);
        net.hand_over_without(&[absent]);
        assert_eq!(net.seats().len(), if during > 50 { 9 } else { 10 });
    }
}

#[test]
fn spare_stake_of_over_a_tenth_is_refused() {
    let mut net = ten_of_the_newest_version();
    net.refuses(governor(0), Operation::Approve(spare(101)), Refusal::OutOfBounds);
    net.refuses(governor(0), Operation::Approve(spare(0)), Refusal::AlreadyApproved);
    for stake in [100, 0, 100] {
        net.enact(spare(stake));
        assert_eq!(net.ledger.committed().spare_stake(), Stake(stake));
    }
}
