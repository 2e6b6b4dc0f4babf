//! No member gains weight beyond what genesis or the governors allow it.

use epochal_ledger::Genesis;
use epochal_protocol::Operation::*;
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;

/// A network whose genesis names no ceilings.
fn with_default_ceilings(stakes: &[u64]) -> Net {
    let mut genesis = genesis(stakes);
    genesis.founders.iter_mut().for_each(|founder| founder.ceiling = None);
    Net::founded(&genesis)
}

fn set_ceiling(member: u32, ceiling: u64) -> Motion {
    Motion::SetCeiling { member: MemberId(member), ceiling: Stake(ceiling) }
}

/// Member 3 has been absent for long enough to be removed.
fn with_an_absentee() -> Net {
    let mut net = with_default_ceilings(&[33, 33, 30, 4]);
    (0..2).for_each(|_| net.hand_over_without(&[3]));
    net
}

const REMOVE: Motion = Motion::Remove { member: MemberId(3) };

#[test]
fn a_rich_member_cannot_seat_itself_with_a_quorum() {
    let mut net = with_default_ceilings(&[33, 33, 32, 2]);
    net.refuses(operator(3), set_stake(9_000, 3), StakeAboveCeiling);
    net.refuses(operator(3), set_stake(3, 3), StakeAboveCeiling);
    net.hand_over_without(&[]);
    assert_eq!((net.seats()[3], net.balance(3)), ((3, 2), BALANCE));

    assert_eq!(net.enact(set_ceiling(3, 10)), Outcome::Done);
    net.refuses(operator(3), set_stake(11, 3), StakeAboveCeiling);
    net.does(operator(3), set_stake(10, 3));
    net.hand_over_without(&[]);
    assert_eq!(net.seats()[3], (3, 10));
}

#[test]
fn a_newcomers_ceiling_is_that_of_its_admission_or_else_the_smallest_founding_stake() {
    let mut net = with_default_ceilings(&[30, 20, 40]);
    net.enact(admission(3));
    let mut motion = admission(4);
    if let Motion::Admit { ceiling, .. } = &mut motion {
        *ceiling = None;
    }
    net.enact(motion);
    assert_eq!([net.member(3).ceiling, net.member(4).ceiling], [Stake(BALANCE), Stake(20)]);
}

#[test]
fn a_ceiling_holds_back_no_leave_cut_or_eviction_and_a_leaver_keeps_its_own() {
    let mut net = with_default_ceilings(&[25; 4]);
    net.does(operator(0), Leave);
    net.does(operator(1), set_stake(2, 1));
    net.does(node(0), accusation(voting_secret(2, 0).public(), 1));
    net.hand_over_without(&[]);
    assert_eq!(net.seats(), [(1, 2), (3, 25)]);
    net.does(operator(0), set_stake(25, 0));
    net.refuses(governor(0), Approve(set_ceiling(2, 30)), Evicted);
}

#[test]
fn a_ceiling_cannot_be_lowered_below_what_the_member_has_or_has_asked_for() {
    let mut net = Net::new(&[10; 4]);
    net.refuses(governor(0), Approve(set_ceiling(4, 10)), UnknownMember);
    net.refuses(governor(0), Approve(set_ceiling(3, 9)), StakeAboveCeiling);
    assert_eq!(net.send(governor(0), Approve(set_ceiling(3, 10))), Outcome::Approvals(1));
    net.does(operator(3), set_stake(11, 3));
    net.refuses(governor(1), Approve(set_ceiling(3, 10)), StakeAboveCeiling);
    assert_eq!(net.enact(set_ceiling(3, 11)), Outcome::Done);
    net.refuses(governor(2), Approve(set_ceiling(3, 11)), AlreadyApproved);
}

#[test]
fn only_the_governors_readmit_a_member_that_they_removed_and_they_can_do_so_again() {
    let mut net = with_default_ceilings(&[33, 33, 30, 4]);
    for _ in 0..2 {
        (0..2).for_each(|_| net.hand_over_without(&[3]));
        net.enact(REMOVE);
        net.hand_over_without(&[3]);
        net.refuses(operator(3), set_stake(4, 3), StakeAboveCeiling);

        assert_eq!(net.enact(set_ceiling(3, 4)), Outcome::Done);
        net.does(operator(3), set_stake(4, 3));
        net.hand_over_without(&[]);
        assert_eq!(net.seats()[3], (3, 4));
    }
}

#[test]
fn a_request_made_during_the_roll_call_does_not_outlive_a_removal() {
    let mut net = with_an_absentee();
    net.enact(REMOVE);
    net.open_roll_call();
    net.does(operator(3), set_stake(3, 3));
    net.close_without(&[3]);
    net.hand_over_without(&[]);
    assert_eq!((net.seats().len(), net.member(3).bond), (3, 0));
}

#[test]
fn leaving_just_before_a_removal_is_due_does_not_escape_it() {
    let mut net = with_an_absentee();
    net.does(operator(3), Leave);
    net.open_roll_call();
    net.enact(REMOVE);
    net.close_without(&[3]);
    net.refuses(operator(3), set_stake(4, 3), StakeAboveCeiling);
}

#[test]
fn an_approval_from_before_a_removal_does_not_count_toward_readmission() {
    let mut net = with_an_absentee();
    assert_eq!(net.send(governor(2), Approve(set_ceiling(3, 9))), Outcome::Approvals(1));
    net.enact(REMOVE);
    net.hand_over_without(&[3]);
    assert_eq!(net.send(governor(0), Approve(set_ceiling(3, 9))), Outcome::Approvals(1));
}

#[test]
fn a_committee_of_1024_has_room_for_a_newcomer_only_after_the_first_version() {
    for (version, outcome) in [(1, Outcome::Refused(TooMany)), (VERSION, Outcome::Moved(10))] {
        let mut net = Net::founded(&Genesis { version, ..genesis(&[10; 1024]) });
        let id = 1024;
        net.enact(admission(id));
        net.send(operator(id), RegisterClient { key: key(client(id)).public() });
        let Outcome::Created(account) = net.send(client(id), OpenAccount { currency: currency("EUR") })
        else {
            panic!("no account was opened")
        };
        net.does(client(0), pay(0, account, 10));
        assert_eq!(net.send(operator(id), set_stake(10, account)), outcome);
    }
}
