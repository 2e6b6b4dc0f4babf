use epochal_ledger::{Change, Skip, Wait};
use epochal_protocol::Operation::*;
use epochal_protocol::Refusal::{AlreadyApproved, OutOfBounds};
use epochal_protocol::*;

use crate::fixture::*;

fn waiting(net: &Net, id: u32) -> Option<(Change, Wait)> {
    net.member(id).asked.zip(net.member(id).waits_for)
}

#[test]
fn the_roll_call_opens_once_when_the_epochs_time_is_up() {
    let mut net = Net::new(&[10; 4]);
    net.now.0 += RULES_SECONDS[0] * SECOND - 2;
    assert!(net.block(&[]).entries.is_empty());
    let execution = net.block(&[]);
    assert!(execution.governs && execution.entries[0].content == Content::RollCall);
    net.wait(10 * RULES_SECONDS[0]);
    assert!(net.block(&[]).entries.is_empty());
    net.does(client(0), pay(0, 1, 1));
}

#[test]
fn the_close_is_the_epochs_last_entry_and_later_blocks_repeat_its_ledger_head() {
    let mut net = Net::new(&[10; 2]);
    net.open_roll_call();
    net.answer(0);
    let last = signed(&key(node(1)), node(1), 0, &offer(Epoch(1), voting_secret(1, 1).public(), 1));
    let late = signed(&key(client(0)), client(0), 0, &pay(0, 1, 1));
    let closing = net.block(&[last, late.clone()]);
    assert_eq!(closing.skipped, [(1, Skip::EpochClosed)]);

    net.epoch = Epoch(1);
    net.wait(RULES_SECONDS[0]);
    assert_eq!(net.block(std::slice::from_ref(&late)).ledger_head, closing.ledger_head);
    let checkpoint = net.checkpoint().unwrap();
    assert_eq!(checkpoint.ledger_head, closing.ledger_head);
    assert_eq!(closing.entries[1].content, Content::Close { next: checkpoint.next.clone(), next_version: 1 });
    assert_eq!(checkpoint.next_committee().unwrap().seats()[1].voting_key, voting_secret(1, 1).public());

    net.epoch = Epoch(2);
    assert_eq!((net.submit(late), net.checkpoint()), (Ok(Outcome::Done), None));
}

#[test]
fn it_takes_a_quorum_of_the_sitting_stake_to_cut_a_roll_call_short() {
    let mut net = Net::new(&[10, 10, 10, 30, 30]);
    let newcomer = net.newcomer(1_000);
    net.open_roll_call();
    let close = || Close { epoch: Epoch(1) };
    assert_eq!(net.try_send(node(newcomer), close()), Err(Skip::Moot));
    assert_eq!(net.try_send(node(0), Close { epoch: Epoch(2) }), Err(Skip::Moot));
    (0..4).for_each(|id| net.does(node(id), close()));
    assert_eq!(net.try_send(node(3), close()), Err(Skip::Moot));
    assert_eq!(net.epoch, Epoch(1), "two thirds are not yet a quorum");
    net.does(node(4), close());
    assert_eq!(net.epoch, Epoch(2));
}

#[test]
fn only_a_first_answer_to_this_roll_call_counts_and_the_absent_keep_seat_and_key() {
    let mut net = Net::new(&[10; 4]);
    let other = |epoch| offer(Epoch(epoch), voting_secret(0, 99).public(), 1);
    assert_eq!(net.try_send(node(0), other(1)), Err(Skip::Moot));
    net.open_roll_call();
    assert_eq!(net.try_send(node(0), other(2)), Err(Skip::Moot));
    assert_eq!(net.send_with(&key(node(1)), node(0), other(1)), Err(Skip::WrongKey));
    net.answer(0);
    assert_eq!(net.try_send(node(0), other(1)), Err(Skip::Moot));
    net.close_without(&[3]);
    let next = net.checkpoint().unwrap().next;
    assert_eq!(
        [next[0].voting_key, next[3].voting_key],
        [voting_secret(0, 1).public(), voting_secret(3, 0).public()]
    );
}

#[test]
fn a_used_bls_key_is_refused_but_a_copied_ed25519_half_bars_no_one() {
    let mut net = Net::new(&[10; 4]);
    net.open_roll_call();
    let honest = voting_secret(0, 1).public();
    net.does(
        node(1),
        offer(Epoch(1), VotingKey { ed25519: honest.ed25519, ..voting_secret(1, 1).public() }, 1),
    );
    net.answer(0);
    net.refuses(node(2), offer(Epoch(1), honest, 1), Refusal::KeyInUse);
    assert!(net.ledger.committed().roll_call().unwrap().answered.contains(&MemberId(2)));
    net.refuses(node(3), offer(Epoch(1), voting_secret(2, 0).public(), 1), Refusal::KeyInUse);

    let keys: Vec<_> = net.checkpoint().unwrap().next.iter().map(|seat| seat.voting_key).collect();
    assert_eq!(
        [keys[0], keys[2], keys[3]],
        [honest, voting_secret(2, 0).public(), voting_secret(3, 0).public()]
    );
}

#[test]
fn joins_leaves_and_restakes_apply_together_if_asked_before_the_roll_call() {
    let mut net = Net::new(&[10; 4]);
    net.newcomer(25);
    net.does(operator(0), Leave);
    net.does(operator(1), set_stake(30, 1));
    net.does(operator(2), set_stake(4, 2));
    net.open_roll_call();
    let late = net.newcomer(7);
    net.does(operator(1), Leave);
    assert!(!net.ledger.committed().roll_call().unwrap().called.contains(&MemberId(late)));
    net.close_without(&[]);
    assert_eq!(net.seats(), [(1, 30), (2, 4), (3, 10), (4, 25)]);
    net.hand_over_without(&[]);
    assert_eq!(net.seats(), [(2, 4), (3, 10), (4, 25), (5, 7)]);
}

#[test]
fn leaves_wait_for_absent_newcomers_who_wait_until_they_answer() {
    let mut net = Net::new(&[10; 4]);
    let newcomer = net.newcomer(2);
    net.does(operator(0), Leave);
    for absent in [&[newcomer][..], &[newcomer, 0]].repeat(5) {
        net.hand_over_without(absent);
        assert_eq!(waiting(&net, 0), Some((Change::Leave, Wait::AbsentNewcomers)));
        assert_eq!(waiting(&net, newcomer), Some((Change::Join(Stake(2)), Wait::OwnAnswer)));
    }
    net.hand_over_without(&[]);
    assert_eq!((net.seats(), waiting(&net, newcomer)), (vec![(1, 10), (2, 10), (3, 10), (4, 2)], None));
}

#[test]
fn a_join_waits_for_stake_on_which_its_admission_may_have_counted() {
    let mut net = Net::new(&[30, 70]);
    net.does(operator(1), set_stake(120, 1));
    net.hand_over_without(&[1]);
    let newcomer = net.newcomer(15);
    for more in 0..5 {
        net.does(operator(1), set_stake(120 + more, 1));
        net.hand_over_without(&[1]);
        assert_eq!(waiting(&net, newcomer), Some((Change::Join(Stake(15)), Wait::AbsentNewcomers)));
    }
    net.hand_over_without(&[]);
    assert_eq!(net.seats(), [(0, 30), (1, 124), (2, 15)]);
}

#[test]
fn a_rise_waits_like_a_join_unless_its_ceiling_is_older_than_the_missing_request() {
    let mut net = Net::new(&[10; 4]);
    let raise = |member| Motion::SetCeiling { member: MemberId(member), ceiling: Stake(20) };
    net.enact(raise(0));
    net.hand_over_without(&[]);
    let newcomer = net.newcomer(50);
    net.enact(raise(1));
    (0..3).for_each(|id| net.does(operator(id), set_stake(20, id.into())));
    net.hand_over_without(&[newcomer]);
    assert_eq!(net.seats(), [(0, 20), (1, 10), (2, 20), (3, 10)]);
}

#[test]
fn a_gain_waits_at_every_close_and_also_for_a_gain_that_waits() {
    let mut net = Net::new(&[30, 70]);
    let [byzantine, honest] = [15, 50].map(|stake| net.newcomer(stake));
    (0..3).for_each(|_| net.hand_over_without(&[honest]));
    let late = net.newcomer(10);
    net.enact(Motion::SetCeiling { member: MemberId(honest), ceiling: Stake(55) });
    net.hand_over_without(&[late]);
    assert_eq!(net.seats(), [(0, 30), (1, 70)]);
    net.hand_over_without(&[]);
    assert_eq!(net.seats()[2..], [(byzantine, 15), (honest, 50), (late, 10)]);
}

/// Members 0 and 1 are Byzantine, and ask for stake and stay away, one after the other.
#[test]
fn one_round_of_cancellations_frees_a_newcomer_for_good() {
    let mut net = Net::new(&[10, 10, 100]);
    let newcomer = net.newcomer(10);
    net.does(operator(0), set_stake(11, 0));
    net.hand_over_without(&[0]);
    assert_eq!(waiting(&net, newcomer), Some((Change::Join(Stake(10)), Wait::AbsentNewcomers)));
    net.enact(cancel_join(0));
    net.does(operator(1), set_stake(11, 1));
    net.hand_over_without(&[1]);
    assert_eq!(net.seats(), [(0, 10), (1, 10), (2, 100), (3, 10)]);
}

#[test]
fn a_rise_that_was_made_holds_up_nobody_when_its_member_asks_for_more() {
    let mut net = Net::new(&[10, 100]);
    net.enact(Motion::SetCeiling { member: MemberId(1), ceiling: Stake(110) });
    net.does(operator(0), set_stake(11, 0));
    net.hand_over_without(&[]);
    net.does(operator(0), set_stake(12, 0));
    net.does(operator(1), set_stake(110, 1));
    net.hand_over_without(&[0]);
    assert_eq!(net.seats(), [(0, 11), (1, 110)]);
}

fn cancel_join(member: u32) -> Motion {
    Motion::CancelJoin { member: MemberId(member) }
}

#[test]
fn the_governors_free_a_leaver_by_cancelling_an_absent_newcomer_even_in_an_open_roll_call() {
    let mut net = Net::new(&[10; 4]);
    let newcomer = net.newcomer(10);
    net.does(operator(0), Leave);
    net.open_roll_call();
    assert_eq!(net.enact(cancel_join(newcomer)), Outcome::Done);
    net.refuses(governor(2), Approve(cancel_join(newcomer)), Refusal::AlreadyApproved);
    net.refuses(operator(newcomer), set_stake(10, 0), Refusal::StakeAboveCeiling);
    let cancelled = net.member(newcomer);
    assert_eq!((cancelled.asked, cancelled.bond, cancelled.unbonding[0].amount), (None, 0, 10));
    net.close_without(&[newcomer]);
    assert_eq!(net.seats(), [(1, 10), (2, 10), (3, 10)]);
}

/// It would otherwise cut its stake by one at one close, and ask for it back and stay away at the next.
#[test]
fn a_member_whose_rise_was_cancelled_can_hold_up_no_leave_again() {
    let mut net = Net::new(&[10, 10, 100, 100]);
    net.enact(cancel_join(1));
    net.does(operator(1), set_stake(9, 1));
    net.open_roll_call();
    net.does(operator(1), set_stake(10, 1));
    net.close_without(&[]);
    assert_eq!((net.member(1).ceiling, waiting(&net, 1)), (Stake(9), None));
    net.refuses(operator(1), set_stake(10, 1), Refusal::StakeAboveCeiling);
    net.does(operator(0), Leave);
    net.hand_over_without(&[1]);
    assert_eq!(net.seats(), [(1, 9), (2, 100), (3, 100)]);

    net.enact(Motion::SetCeiling { member: MemberId(1), ceiling: Stake(20) });
    net.hand_over_without(&[]);
    net.does(operator(1), set_stake(20, 1));
    assert_eq!(net.enact(cancel_join(1)), Outcome::Done);
}

#[test]
fn the_living_cannot_leave_the_network_to_the_dead() {
    let mut net = Net::new(&[10; 4]);
    net.does(operator(0), Leave);
    (0..3).for_each(|_| net.hand_over_without(&[3]));
    assert_eq!((waiting(&net, 0), net.member(0).bond), (Some((Change::Leave, Wait::AbsentMembers)), 10));
    net.hand_over_without(&[]);
    assert_eq!(net.seats().len(), 3);
}

#[test]
fn the_last_member_waits_for_a_successor() {
    let mut net = Net::new(&[10; 2]);
    (0..2).for_each(|id| net.does(operator(id), Leave));
    net.hand_over_without(&[]);
    assert_eq!((net.seats(), waiting(&net, 1)), (vec![(1, 10)], Some((Change::Leave, Wait::Successor))));
}

/// Member 0 is Byzantine, with a quarter of the stake before the changes and a quarter after both.
#[test]
fn a_leave_waits_for_the_unanswered_rise_that_was_to_replace_it() {
    let mut net = Net::new(&[25, 30, 5, 20, 20]);
    net.does(operator(1), Leave);
    net.does(operator(2), set_stake(35, 2));
    net.hand_over_without(&[2]);
    assert_eq!(waiting(&net, 1), Some((Change::Leave, Wait::AbsentNewcomers)));
    net.hand_over_without(&[]);
    assert_eq!(net.seats(), [(0, 25), (2, 35), (3, 20), (4, 20)]);
}

#[test]
fn members_that_take_turns_to_be_absent_cannot_put_off_a_leave_for_ever() {
    let mut net = Net::new(&[10, 12, 12, 66]);
    net.does(operator(0), Leave);
    for absent in [1, 2] {
        net.hand_over_without(&[absent]);
        assert_eq!(waiting(&net, 0), Some((Change::Leave, Wait::AbsentMembers)));
    }
    net.hand_over_without(&[1]);
    assert_eq!(net.seats(), [(1, 12), (2, 12), (3, 66)]);
}

#[test]
fn a_small_cut_that_has_waited_does_not_make_a_leave_overdue() {
    let mut net = Net::new(&[20, 12, 12, 56]);
    net.does(operator(0), set_stake(19, 0));
    [1, 2].into_iter().for_each(|absent| net.hand_over_without(&[absent]));
    net.does(operator(0), Leave);
    net.hand_over_without(&[1]);
    assert_eq!(waiting(&net, 0), Some((Change::Leave, Wait::AbsentMembers)));
}

/// Hands over with each member answering that it can run the version at its index.
fn version_after(net: &mut Net, versions: &[u32]) -> u32 {
    net.open_roll_call();
    for (id, &version) in (0..).zip(versions) {
        net.does(node(id), offer(net.epoch, voting_secret(id, net.epoch.0).public(), version));
    }
    net.checkpoint().unwrap().next_version
}

#[test]
fn the_version_moves_no_further_than_the_governors_allow() {
    let mut net = Net::new(&[10; 4]);
    let allow = |version| Motion::AllowVersion { version };
    assert_eq!(version_after(&mut net, &[3, 3, 3, 1]), 1);
    assert_eq!(net.member(0).newest_version, Some(3));

    assert_eq!([net.enact(allow(2)), net.enact(allow(1))], [Outcome::Done, Outcome::Done]);
    assert_eq!(version_after(&mut net, &[3; 4]), 1, "the consent was withdrawn");
    assert_eq!(net.enact(allow(2)), Outcome::Done);
    assert_eq!(version_after(&mut net, &[3; 4]), 2);
    net.refuses(governor(2), Approve(allow(2)), Refusal::AlreadyApproved);
    net.refuses(governor(2), Approve(allow(1)), Refusal::VersionTooOld);
}

#[test]
fn the_version_moves_with_a_quorum_of_the_next_committee_and_never_back() {
    let mut net = Net::new(&[10; 4]);
    net.enact(Motion::AllowVersion { version: 9 });
    assert_eq!(version_after(&mut net, &[9, 9, 1, 1]), 1);
    assert_eq!(version_after(&mut net, &[9, 3, 2, 1]), 2);
    assert_eq!(version_after(&mut net, &[1, 1, 1, 1]), 2);
    net.does(operator(0), Leave);
    assert_eq!(version_after(&mut net, &[3, 3, 3, 2]), 2, "a leaver has no say");
}

#[test]
fn the_archived_position_moves_to_a_close_only_on_the_word_of_a_quorum_of_the_next_committee() {
    let mut net = Net::new(&[10; 5]);
    ["a", "b"].into_iter().for_each(|name| _ = net.enact(Motion::AddArchive { location: name.into() }));
    assert_eq!(net.try_send(node(0), VouchArchives { epoch: Epoch(1), revision: 2 }), Err(Skip::Moot));
    net.does(operator(4), Leave);
    net.hand_over_without(&[]);
    let epoch = Epoch(2);
    assert_eq!(net.try_send(node(4), VouchArchives { epoch, revision: 2 }), Err(Skip::Moot));
    (0..2).for_each(|id| net.does(node(id), VouchArchives { epoch, revision: 2 }));
    assert_eq!(net.try_send(node(0), VouchArchives { epoch, revision: 2 }), Err(Skip::Moot));

    net.hand_over_without(&[]);
    assert_eq!(net.try_send(node(2), VouchArchives { epoch, revision: 2 }), Err(Skip::Moot));
    let (epoch, closed_at) = net.ledger.committed().archives_wanted(MemberId(0)).unwrap();
    for id in [2, 3, 0] {
        assert_eq!(net.ledger.committed().archived(), Position(0));
        net.does(node(id), VouchArchives { epoch, revision: 2 });
    }
    assert_eq!(net.ledger.committed().archived(), closed_at);
    assert_eq!(net.ledger.committed().archives_wanted(MemberId(1)), None);
}

#[test]
fn a_leaver_may_switch_off_once_a_later_quorum_holds_its_history() {
    let mut net = Net::new(&[10; 5]);
    net.does(operator(4), Leave);
    assert_eq!(net.ledger.committed().history_wanted(MemberId(0)), None);
    net.hand_over_without(&[]);
    let (epoch, through) = net.ledger.committed().history_wanted(MemberId(0)).unwrap();
    assert_eq!((epoch, net.member(4).left_at), (Epoch(2), Some((Epoch(1), through))));
    assert_eq!(net.try_send(node(4), HoldHistory { epoch, through, revision: 0 }), Err(Skip::Moot));
    assert_eq!(
        net.try_send(node(0), HoldHistory { epoch, through: Position(through.0 - 1), revision: 0 }),
        Err(Skip::Moot)
    );
    net.does(node(0), HoldHistory { epoch, through: Position(u64::MAX), revision: 0 });
    assert_eq!(net.try_send(node(0), HoldHistory { epoch, through, revision: 1 }), Err(Skip::Moot));
    net.does(node(1), HoldHistory { epoch, through, revision: 0 });

    net.hand_over_without(&[]);
    assert!(!net.member(4).safe_to_switch_off);
    assert_eq!(
        net.ledger.committed().least_held(),
        Some(epochal_ledger::LeastHeld { from: Position(1), through, stake: 20 })
    );
    net.does(node(2), HoldHistory { epoch: Epoch(3), through, revision: 0 });
    assert!(net.member(4).safe_to_switch_off && net.ledger.committed().history_wanted(MemberId(3)).is_none());
    assert_eq!(net.ledger.committed().contacts()[4].address, None);

    net.does(operator(3), Leave);
    net.hand_over_without(&[]);
    assert!(
        net.ledger.committed().history_wanted(MemberId(0)).is_some(),
        "no one held entries before they were made"
    );
}

#[test]
fn an_answer_rewrites_only_its_own_member() {
    let mut net = Net::new(&[10; 40]);
    net.open_roll_call();
    let answer = signed(&key(node(7)), node(7), 0, &offer(Epoch(1), voting_secret(7, 1).public(), 1));
    assert!(net.block(&[answer]).effects.words().count() <= 20);
}

#[test]
fn a_member_that_returns_is_asked_afresh_whether_it_holds_the_history() {
    let mut net = Net::new(&[10; 5]);
    net.does(operator(4), Leave);
    net.hand_over_without(&[]);
    let (epoch, through) = net.ledger.committed().history_wanted(MemberId(0)).unwrap();
    net.does(node(0), HoldHistory { epoch, through, revision: 0 });
    for change in [Leave, set_stake(10, 0)] {
        net.does(operator(0), change);
        net.hand_over_without(&[]);
    }
    net.does(node(0), HoldHistory { epoch: net.epoch, through, revision: 1 });
}

/// Five members, of which the last has left, and the claim that it waits for at each revision.
fn with_a_leaver() -> (Net, impl Fn(u64) -> Operation, impl Fn(u64) -> Operation) {
    let mut net = Net::new(&[10; 5]);
    net.does(operator(4), Leave);
    net.hand_over_without(&[]);
    let (epoch, through) = net.ledger.committed().history_wanted(MemberId(0)).unwrap();
    let withdrawal = move |revision| HoldHistory { epoch, through: Position(0), revision };
    (net, move |revision| HoldHistory { epoch, through, revision }, withdrawal)
}

#[test]
fn a_claim_can_be_withdrawn_with_the_release_that_rested_on_it_and_neither_can_be_replayed() {
    let (mut net, claim, withdrawal) = with_a_leaver();
    (0..3).for_each(|id| net.does(node(id), claim(0)));
    assert!(net.member(4).safe_to_switch_off);
    net.does(node(0), withdrawal(1));
    assert!(!net.member(4).safe_to_switch_off);
    assert_eq!(net.try_send(node(0), claim(0)), Err(Skip::Moot));
    net.does(node(0), claim(2));
    assert_eq!(net.try_send(node(0), withdrawal(1)), Err(Skip::Moot));
    assert!(net.member(4).safe_to_switch_off);
}

#[test]
fn a_withdrawal_voids_a_claim_that_is_still_on_its_way() {
    let (mut net, claim, withdrawal) = with_a_leaver();
    net.does(node(0), withdrawal(0));
    assert_eq!(net.try_send(node(0), claim(0)), Err(Skip::Moot));
}

#[test]
fn an_archive_counts_only_as_far_as_a_quorum_has_compared_it() {
    let (mut net, claim, _) = with_a_leaver();
    let add = |name: &str| Motion::AddArchive { location: name.into() };
    let drop = |name: &str| Motion::DropArchive { location: name.into() };
    let (epoch, archived) = (net.epoch, |net: &Net| net.ledger.committed().archived());
    net.enact(add("a"));
    assert_eq!(
        net.try_send(node(0), VouchArchives { epoch, revision: 1 }),
        Err(Skip::Moot),
        "one is too few"
    );
    net.enact(add("b"));
    (0..2).for_each(|id| net.does(node(id), VouchArchives { epoch, revision: 2 }));
    net.enact(add("c"));
    assert_eq!(net.try_send(node(2), VouchArchives { epoch, revision: 2 }), Err(Skip::Moot));
    for id in [2, 0, 1] {
        assert_eq!(archived(&net), Position(0));
        net.does(node(id), VouchArchives { epoch, revision: 3 });
    }
    let closed_at = archived(&net);
    (0..3).for_each(|id| net.does(node(id), claim(0)));

    net.enact(add("d"));
    net.enact(drop("a"));
    assert!(closed_at > Position(0) && archived(&net) == closed_at && net.member(4).safe_to_switch_off);
    net.enact(drop("b"));
    assert!(archived(&net) == Position(0) && !net.member(4).safe_to_switch_off);
    net.refuses(governor(0), Approve(drop("b")), AlreadyApproved);
    net.refuses(governor(0), Approve(add("c")), AlreadyApproved);
    net.refuses(governor(0), Approve(add(&"l".repeat(256))), OutOfBounds);
    assert_eq!(net.enact(add("a")), Outcome::Done);
}

#[test]
fn only_the_past_can_be_waived_and_ranges_that_touch_are_merged() {
    let (mut net, ..) = with_a_leaver();
    let waive = |first, last| Motion::WaiveHistory { first: Position(first), last: Position(last) };
    for (first, last) in [(0, 1), (2, 1), (1, u64::MAX)] {
        net.refuses(governor(0), Approve(waive(first, last)), OutOfBounds);
    }
    for (first, last) in [(6, 6), (1, 1), (3, 4), (2, 2)] {
        assert_eq!(net.enact(waive(first, last)), Outcome::Done);
    }
    net.refuses(governor(0), Approve(waive(2, 3)), AlreadyApproved);
    assert_eq!(
        net.ledger.committed().history_policy().waived,
        [Position(1)..Position(5), Position(6)..Position(7)]
    );
}

/// It hides its request after each opening, and voids its own answer by naming another node key.
#[test]
fn one_cancellation_ends_every_way_in_which_a_member_can_hold_up_a_leave() {
    let mut net = Net::new(&[10, 10, 100, 100]);
    net.does(operator(0), Leave);
    for close in 0..3 {
        net.does(operator(1), set_stake(11, 1));
        net.open_roll_call();
        net.answer(1);
        net.does(operator(1), Operation::rotate_node_key(MemberId(1), &key(close)));
        net.does(operator(1), Operation::rotate_node_key(MemberId(1), &key(node(1))));
        net.does(operator(1), set_stake(10, 1));
        net.close_without(&[]);
        assert_eq!(
            (waiting(&net, 0), waiting(&net, 1)),
            (Some((Change::Leave, Wait::AbsentNewcomers)), None)
        );
    }
    assert_eq!(net.enact(cancel_join(1)), Outcome::Done);
    net.refuses(operator(1), set_stake(11, 1), Refusal::StakeAboveCeiling);
    net.hand_over_without(&[1]);
    assert_eq!(net.seats(), [(1, 10), (2, 100), (3, 100)]);
}

#[test]
fn checkpoints_are_waived_with_no_entry_and_whatever_ranges_lie_round_them() {
    let (mut net, ..) = with_a_leaver();
    let waive = |before| Motion::WaiveCheckpoints { before: Position(before) };
    [0, u64::MAX]
        .into_iter()
        .for_each(|before| net.refuses(governor(0), Approve(waive(before)), OutOfBounds));
    for motion in [waive(2), waive(4), Motion::WaiveHistory { first: Position(4), last: Position(6) }] {
        assert_eq!(net.enact(motion), Outcome::Done);
    }
    net.refuses(governor(0), Approve(waive(4)), AlreadyApproved);
    let committed = net.ledger.committed();
    let policy = committed.history_policy();
    assert_eq!(policy.waived, [Position(4)..Position(7), Position(5)..Position(5)]);
    assert_eq!([4, 5].map(|it| policy.waives_checkpoints_before(Position(it))), [true, false]);
}
