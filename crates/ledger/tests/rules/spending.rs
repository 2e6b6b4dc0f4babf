//! Allowances, the treasury, and a second key's approval.

use epochal_protocol::Operation::*;
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;

/// Two more clients of member 0.
pub const CLERK: u32 = 4;
pub const APPROVER: u32 = 5;
pub const REVOKE: Operation = SetAllowance { account: AccountId(0), client: ClientId(CLERK), caps: None };

pub fn bank() -> Net {
    let mut net = Net::newest();
    for id in [CLERK, APPROVER] {
        net.send(operator(0), RegisterClient { key: key(client(id)).public() });
    }
    net
}

fn place(
    net: &mut Net,
    by: u32,
    transfer: Transfer,
    counter: Option<CounterTransfer>,
    seconds: u32,
) -> HoldId {
    match net.send(client(by), Operation::Hold { transfer, counter, seconds }) {
        Outcome::Held { hold, .. } => hold,
        other => panic!("{other:?}"),
    }
}

fn batch(all_or_nothing: bool, amounts: &[u64]) -> Operation {
    Transfers { all_or_nothing, transfers: amounts.iter().map(|&amount| transfer(0, 1, amount)).collect() }
}

pub fn approve(spender: u32, transfer: Transfer, seconds: u32) -> Operation {
    ApprovePayment { spender: ClientId(spender), transfer, seconds }
}

#[test]
fn a_client_pays_from_a_shared_account_up_to_both_caps_and_afresh_each_day() {
    let mut net = bank();
    net.refuses(client(CLERK), pay(0, 1, 1), NotOwner);
    net.does(client(0), allow(0, CLERK, 60, 100));
    net.refuses(client(CLERK), pay(4, 1, 1), NotOwner);
    net.refuses(client(CLERK), pay(0, 1, 61), AbovePaymentCap);
    assert_eq!(
        net.send(client(CLERK), batch(false, &[60, 41, 40])),
        Outcome::PartlyRefused(vec![(1, AboveDailyCap)])
    );
    net.refuses(client(CLERK), pay(0, 1, 1), AboveDailyCap);
    net.wait(24 * 60 * 60);
    net.does(client(CLERK), pay(0, 1, 60));
    assert_eq!([net.balance(0), net.balance(1)], [BALANCE - 160, BALANCE + 160]);
}

#[test]
fn what_is_refused_or_undone_takes_nothing_of_an_allowance() {
    let mut net = bank();
    net.does(client(0), allow(0, CLERK, 100, 100));
    net.refuses(client(CLERK), pay(0, FULL, 100), Overflow);
    assert_eq!(net.send(client(CLERK), batch(true, &[30, 30, 41])), Outcome::BatchRefused(2, AboveDailyCap));
    net.does(client(CLERK), pay(0, 1, 100));
}

#[test]
fn a_hold_counts_until_it_is_rejected_or_expires_and_frees_nothing_of_a_later_day() {
    let mut net = bank();
    net.does(client(0), allow(0, CLERK, 100, 100));
    let [accepted, rejected, _, overnight] =
        [900, 900, 1, 100_000].map(|seconds| place(&mut net, CLERK, transfer(0, 1, 25), None, seconds));
    net.does(client(1), Accept { hold: accepted, exchange: None });
    net.refuses(client(CLERK), pay(0, 1, 1), AboveDailyCap);
    net.wait(1);
    net.does(client(1), Reject { hold: rejected });
    net.refuses(client(CLERK), pay(0, 1, 51), AboveDailyCap);
    net.does(client(CLERK), pay(0, 1, 50));

    net.wait(24 * 60 * 60);
    net.does(client(CLERK), pay(0, 1, 100));
    net.does(client(1), Reject { hold: overnight });
    net.refuses(client(CLERK), pay(0, 1, 1), AboveDailyCap);
}

#[test]
fn a_revocation_acts_at_once_and_a_new_grant_keeps_the_days_count() {
    let mut net = bank();
    net.does(client(0), allow(0, CLERK, 100, 100));
    net.does(client(CLERK), pay(0, 1, 70));
    net.does(operator(0), REVOKE);
    net.refuses(client(CLERK), pay(0, 1, 1), NotOwner);
    net.does(operator(0), allow(0, CLERK, 100, 50));
    net.refuses(client(CLERK), pay(0, 1, 1), AboveDailyCap);
    net.does(client(0), allow(0, CLERK, u64::MAX, u64::MAX));
    net.refuses(client(CLERK), pay(0, 1, u64::MAX), AboveDailyCap);
}

#[test]
fn only_the_owner_and_its_bank_grant_an_allowance_which_lets_its_holder_do_nothing_but_pay() {
    let mut net = bank();
    net.does(client(0), allow(DOLLARS, CLERK, 9, 9));
    for sender in [client(CLERK), client(1), operator(1)] {
        net.refuses(sender, allow(DOLLARS, CLERK, 99, 99), NotOwner);
    }
    [0, 1, 99].into_iter().for_each(|other| net.refuses(client(0), allow(0, other, 9, 9), UnknownClient));
    net.refuses(client(CLERK), crate::currencies::redeem(DOLLARS, 1), NotOwner);
    net.refuses(client(CLERK), CloseAccount { account: AccountId(DOLLARS) }, NotOwner);
}

#[test]
fn the_treasury_sweeps_only_its_own_banks_accounts_and_only_into_its_own() {
    let mut net = bank();
    let Outcome::Created(vault) = net.send(client(CLERK), OpenAccount { currency: currency("EUR") }) else {
        panic!()
    };
    let appoint = SetTreasury { client: Some(ClientId(CLERK)) };
    net.refuses(operator(1), appoint.clone(), UnknownClient);
    net.does(operator(0), appoint);
    for (from, to) in [(1, vault), (0, 1), (0, 4), (0, u64::MAX)] {
        net.refuses(client(CLERK), pay(from, to, 1), NotOwner);
    }
    net.does(client(CLERK), pay(0, vault, BALANCE));
    net.does(operator(0), require_approval(4, APPROVER, 10));
    net.refuses(client(CLERK), pay(4, vault, 11), NotApproved);
    net.does(operator(0), SetTreasury { client: None });
    net.refuses(client(CLERK), pay(4, vault, 1), NotOwner);
}

#[test]
fn an_approval_serves_once_for_just_the_payment_and_the_spender_that_it_names() {
    let mut net = bank();
    net.does(operator(0), require_approval(0, APPROVER, 100));
    net.does(client(0), allow(0, CLERK, 999, 999));
    net.does(client(0), pay(0, 1, 100));
    net.refuses(client(0), pay(0, 1, 101), NotApproved);
    net.does(client(APPROVER), approve(0, transfer(0, 1, 101), 60));
    for (by, to, amount) in [(0, 2, 101), (0, 1, 102), (CLERK, 1, 101)] {
        net.refuses(client(by), pay(0, to, amount), NotApproved);
    }
    assert_eq!(net.send(client(0), batch(true, &[101, 101])), Outcome::BatchRefused(1, NotApproved));
    net.does(client(0), pay(0, 1, 101));
    net.refuses(client(0), pay(0, 1, 101), NotApproved);
}

#[test]
fn only_the_approver_approves_and_an_approval_ends_with_its_time_its_withdrawal_or_its_rule() {
    let (mut net, payment) = (bank(), transfer(0, 1, 101));
    net.refuses(operator(1), require_approval(0, 1, 0), NotOwner);
    net.refuses(operator(0), require_approval(0, 1, 0), UnknownClient);
    net.does(operator(0), require_approval(0, APPROVER, 100));
    for (by, spender) in [(0, 0), (CLERK, 0), (1, 0), (APPROVER, APPROVER)] {
        net.refuses(client(by), approve(spender, payment, 9), NotApprover);
    }
    let endings: [&dyn Fn(&mut Net); 3] =
        [&|net| net.wait(9), &|net| net.does(client(APPROVER), approve(0, payment, 0)), &|net| {
            net.does(operator(0), require_approval(0, APPROVER, 100))
        }];
    for end in endings {
        net.does(client(APPROVER), approve(0, payment, 9));
        end(&mut net);
        net.refuses(client(0), pay(0, 1, 101), NotApproved);
    }
    net.does(operator(0), RequireApproval { account: AccountId(0), rule: None });
    net.does(client(0), pay(0, 1, 101));
}

#[test]
fn no_hold_exchange_return_or_redemption_gets_round_the_approver() {
    let mut net = bank();
    [0, DOLLARS]
        .into_iter()
        .for_each(|account| net.does(operator(0), require_approval(account, APPROVER, 100)));
    net.refuses(
        client(0),
        Operation::Hold { transfer: transfer(0, 1, 101), counter: None, seconds: 9 },
        NotApproved,
    );

    let counter = CounterTransfer { from: AccountId(0), to: AccountId(1), amount: 101 };
    let hold = place(&mut net, 1, transfer(1, 4, 1), Some(counter), 9);
    net.refuses(client(0), crate::holds::accept_for(hold, 4, 1, Some(counter)), NotApproved);

    net.does(client(1), pay(1, 0, 101));
    let original = PaymentId { position: net.position(), index: 0 };
    net.does(client(0), net.proof_of(original));
    net.refuses(client(0), Return { transfer: transfer(0, 1, 101), original }, NotApproved);

    let redemption = crate::currencies::redeem(DOLLARS, 101);
    net.does(client(APPROVER), approve(0, transfer(DOLLARS, AccountId::REDEEMED.0, 101), 9));
    net.does(client(0), redemption.clone());
    net.refuses(client(0), redemption, NotApproved);
}

#[test]
fn replacing_or_revoking_a_stolen_approvers_key_ends_what_it_has_approved() {
    let approver = ClientId(APPROVER);
    for remedy in
        [RevokeClient { client: approver }, RotateClient { client: approver, key: key("new").public() }]
    {
        let mut net = bank();
        net.does(operator(0), require_approval(0, APPROVER, 100));
        net.does(client(APPROVER), approve(0, transfer(0, 1, 101), 600));
        net.does(operator(0), remedy);
        net.refuses(client(0), pay(0, 1, 101), NotApproved);
    }
}

/// Client 0 grants allowances on empty accounts of its own, until it has all that it can get of each bucket that `target` may use.
/// Returns how many it got.
fn crowd_out(net: &mut Net, target: notes::Key) -> usize {
    let hash = |key: &notes::Key| u64::from_le_bytes(Domain::NOTE.digest(key).0.as_chunks().0[0]);
    let pairs = (12..2012).flat_map(|account| (CLERK..CLERK + 250).map(move |client| (account, client)));
    let distance = |&(account, client): &(u64, u32)| {
        hash(&notes::Key::Allowance(AccountId(account), ClientId(client))) ^ hash(&target)
    };
    let mut near = Vec::from_iter(pairs.map(|pair| (distance(&pair).trailing_zeros(), pair)));
    near.sort_unstable();
    let mut chosen = Vec::new();
    for segment in (0..7).rev() {
        chosen.extend(near.split_off(near.len() - notes::BUCKET_SLOTS as usize).into_iter().map(
            |(bits, pair)| {
                assert!(bits >= notes::buckets_in(segment).ilog2(), "too few keys collide");
                pair
            },
        ));
    }
    let is_granted = |&(account, to): &(u64, u32)| net.send(client(0), allow(account, to, 0, 0)).is_done();
    chosen.into_iter().rev().filter(is_granted).count()
}

/// Client 0 has 2,000 more accounts from 12 on, and member 0 has 250 more clients, of which the first owns account 2012.
fn crowded_bank(version: u32) -> Net {
    let mut genesis = epochal_ledger::Genesis { version, ..genesis(&[10; 4]) };
    let clerk = |id| epochal_ledger::GenesisClient { member: MemberId(0), key: key(client(id)).public() };
    genesis.clients.extend((CLERK..CLERK + 250).map(clerk));
    let (opened, like) = (genesis.accounts.iter().map(|run| run.count).sum::<u64>(), genesis.accounts[0]);
    let run = |count, owner| epochal_ledger::AccountRun {
        count,
        balance: 0,
        first_owner: ClientId(owner),
        owners: 1,
        ..like
    };
    genesis.accounts.extend([run(2012 - opened, 0), run(1, CLERK)]);
    Net::founded(&genesis)
}

#[test]
fn no_client_can_take_the_room_for_its_operators_rules_even_before_the_move_to_version_5() {
    for (key, operation, refusal) in [
        (notes::Key::ApprovalRule(AccountId(0)), require_approval(0, APPROVER, 1), NotApproved),
        (notes::Key::Allowance(AccountId(0), ClientId(0)), allow(0, 0, 1, 1), AbovePaymentCap),
    ] {
        let mut net = crowded_bank(4);
        assert_eq!(crowd_out(&mut net, key), 112);
        assert!(!net.send(operator(0), operation.clone()).is_done());
        net.upgrade();
        net.does(operator(0), operation);
        net.refuses(client(0), pay(0, 1, 2), refusal);
    }
}

#[test]
fn a_clients_allowances_leave_room_for_another_clients() {
    for (version, taken, outcome) in [(4, 112, Outcome::Refused(TooMany)), (5, 104, Outcome::Done)] {
        let mut net = crowded_bank(version);
        assert_eq!(crowd_out(&mut net, notes::Key::Allowance(AccountId(2012), ClientId(APPROVER))), taken);
        assert_eq!(net.send(client(CLERK), allow(2012, APPROVER, 1, 1)), outcome);
    }
}

#[test]
fn what_the_operator_set_under_version_4_holds_after_the_move_and_can_be_changed() {
    let mut net = crowded_bank(4);
    net.does(operator(0), allow(0, CLERK, 5, 100));
    net.does(operator(0), require_approval(0, APPROVER, 3));
    net.upgrade();
    net.refuses(client(CLERK), pay(0, 1, 4), NotApproved);
    net.does(operator(0), require_approval(0, APPROVER, 9));
    net.does(client(CLERK), pay(0, 1, 4));
    net.does(client(0), REVOKE);
    net.refuses(client(CLERK), pay(0, 1, 1), NotOwner);
}
