//! The cut-off, the time limit, the largest amount and signing off.

use epochal_ledger::*;
use epochal_protocol::Operation::*;
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;
use crate::listings::page;

const HOUR: u64 = 3600 * SECOND;

pub fn hold(from: u64, to: u64, amount: u64, seconds: u32) -> Operation {
    Operation::Hold { transfer: transfer(from, to, amount), counter: None, seconds }
}

fn at(date: &str, hour: u64) -> Time {
    Time((24 * u64::from(date.parse::<Date>().unwrap().0) + hour) * HOUR)
}

/// A network whose epoch lasts for years, at a moment of 2027.
fn on(date: &str, hour: u64) -> Net {
    let mut genesis = Genesis { version: VERSION, time: at(date, hour), ..genesis(&[10; 4]) };
    genesis.rules = Rules {
        epoch_seconds: 1 << 27,
        trusting_seconds: 1 << 28,
        unbonding_seconds: 1 << 29,
        ..genesis.rules
    };
    let mut net = Net::founded(&genesis);
    net.now = genesis.time;
    net
}

/// Has a block at every hour for so many, and gives the cut-offs of the days that ended.
fn run(net: &mut Net, hours: u64) -> Vec<Time> {
    let before = net.log.len();
    for _ in 0..hours {
        net.now = Time((net.now.0 / HOUR + 1) * HOUR - 1);
        net.block(&[]);
    }
    let end = |entry: &Entry| match entry.content {
        Content::DayEnd { cutoff } if cutoff == entry.time => cutoff,
        _ => panic!("{entry:?}"),
    };
    net.log[before..].iter().map(end).collect()
}

fn largest(amount: u64, holds_only: bool) -> Motion {
    Motion::SetLargestAmount { currency: currency("EUR"), amount: Some(amount), holds_only }
}

#[test]
fn days_end_by_the_zones_clocks_from_the_date_that_the_governors_name() {
    let mut net = on("2027-03-25", 9);
    assert_eq!(net.enact(set_cutoff("2027-03-27", 18, berlin())), Outcome::Done);
    net.refuses(governor(2), Approve(set_cutoff("2027-03-27", 18, berlin())), AlreadyApproved);
    let ends =
        [("2027-03-26", 0), ("2027-03-27", 0), ("2027-03-27", 17), ("2027-03-28", 16), ("2027-03-29", 16)];
    assert_eq!(run(&mut net, 5 * 24), ends.map(|(date, hour)| at(date, hour)));
    let governance = net.ledger.committed().governance();
    assert_eq!(
        governance.business_date.zip(governance.day_ends),
        Some(("2027-03-30".parse().unwrap(), at("2027-03-30", 16)))
    );

    let unsound = TimeZone { offset: i32::MIN, ..berlin() };
    for late in [
        set_cutoff("2027-03-29", 20, berlin()),
        set_cutoff("2027-03-30", 11, berlin()),
        set_cutoff("2027-04-01", 24, berlin()),
        set_cutoff("2027-04-01", 1, unsound),
    ] {
        net.refuses(governor(0), Approve(late), InvalidCutoff);
    }
}

#[test]
fn genesis_can_give_the_cut_off_in_a_zone() {
    let mut genesis = Genesis { time: at("2027-07-01", 15), ..genesis(&[10; 4]) };
    genesis.directory.cutoff = Some(Cutoff { seconds: 18 * 3600, zone: berlin() });
    assert!(Genesis { version: 3, ..genesis.clone() }.validate().is_err());
    let mut net = Net::founded(&Genesis { version: VERSION, ..genesis });
    net.now = Time(at("2027-07-01", 16).0 - 1);
    assert_eq!(net.block(&[]).entries[0].content, Content::DayEnd { cutoff: at("2027-07-01", 16) });
}

#[test]
fn moving_the_present_days_end_begins_no_daily_cap_afresh() {
    let mut net = on("2027-03-25", 9);
    let (cap, utc) = (allow(1, 1, 100, 100), TimeZone::utc);
    net.does(operator(1), cap.clone());
    net.does(client(1), pay(1, 2, 100));
    net.does(operator(1), SetAllowance { account: AccountId(1), client: ClientId(1), caps: None });
    // The day now ends 12 hours later than it would have.
    net.enact(set_cutoff("2027-03-25", 0, TimeZone { offset: -12 * 3600, ..utc() }));
    assert_eq!(run(&mut net, 20), []);
    net.does(operator(1), cap);
    net.refuses(client(1), pay(1, 2, 1), AboveDailyCap);
    assert_eq!(run(&mut net, 7), [at("2027-03-26", 12)]);
    net.does(client(1), pay(1, 2, 100));

    // The next day ends just when this one would have, and is another day all the same.
    net.enact(set_cutoff("2027-03-26", 14, utc()));
    net.enact(set_cutoff("2027-03-27", 12, utc()));
    net.refuses(client(1), pay(1, 2, 1), AboveDailyCap);
    assert_eq!(run(&mut net, 2), [at("2027-03-26", 14)]);
    net.does(client(1), pay(1, 2, 100));
    assert_eq!(run(&mut net, 23), [at("2027-03-27", 12)]);
}

#[test]
fn a_hold_between_banks_lasts_no_longer_than_the_time_limit() {
    let mut net = Net::newest();
    let limit = |seconds| Motion::SetTimeLimit { seconds };
    let lasts = |net: &mut Net, to, seconds| match net.send(client(1), hold(1, to, 1, seconds)) {
        Outcome::Held { expires, .. } => (expires - net.now).as_secs(),
        other => panic!("{other:?}"),
    };
    net.refuses(governor(0), Approve(limit(Some(0))), OutOfBounds);
    assert_eq!(net.send(governor(2), Approve(limit(Some(30)))), Outcome::Approvals(1));
    // A value may come back, and an approval from before a change does not count after it.
    for seconds in [Some(20), None, Some(20), Some(30), Some(20)] {
        assert_eq!(net.enact(limit(seconds)), Outcome::Done);
        assert_eq!(lasts(&mut net, 2, 60), seconds.unwrap_or(60).into());
    }
    assert_eq!([lasts(&mut net, 2, 5), lasts(&mut net, 5, 60)], [5, 60]);
}

#[test]
fn no_payment_between_banks_is_above_the_largest_amount_but_a_return() {
    let mut net = Net::newest();
    net.does(client(1), pay(1, 2, 500));
    let original = PaymentId { position: net.position(), index: 0 };
    net.enact(largest(100, false));
    let queue = Queue { transfer: transfer(1, 2, 101), seconds: 9, others: Vec::new() };
    for too_large in [pay(1, 2, 101), hold(1, 2, 101, 9), queue.clone()] {
        net.refuses(client(1), too_large, AboveLargestAmount);
    }
    let batch = Transfers {
        all_or_nothing: false,
        transfers: vec![transfer(1, 2, 100), transfer(1, 2, 101), transfer(1, 5, 101)],
    };
    assert_eq!(net.send(client(1), batch), Outcome::PartlyRefused(vec![(1, AboveLargestAmount)]));
    net.does(client(2), net.proof_of(original));
    net.does(client(2), Return { transfer: transfer(2, 1, 500), original });
    let Outcome::Created(dollars) = net.send(client(1), OpenAccount { currency: currency("USD") }) else {
        panic!()
    };
    net.does(client(0), pay(DOLLARS, dollars, 101));

    net.enact(largest(100, true));
    net.does(client(1), pay(1, 2, 101));
    net.does(client(1), queue);
    net.refuses(client(1), hold(1, 2, 101, 9), AboveLargestAmount);
    let unknown = Motion::SetLargestAmount { currency: currency("XTS"), amount: Some(1), holds_only: false };
    net.refuses(governor(0), Approve(unknown), UnknownCurrency);
}

#[test]
fn a_bank_that_has_signed_off_gets_no_new_hold_and_can_do_all_else() {
    let mut net = Net::newest();
    let Outcome::Held { hold: open, .. } = net.send(client(1), hold(1, 2, 1, 60)) else { panic!() };
    net.refuses(client(2), sign_off(None, true), NotOwner);
    net.does(operator(2), SetSettlementAccounts { accounts: vec![AccountId(2)] });
    net.does(client(2), sign_off(None, true));
    net.does(client(2), sign_off(None, true));
    assert_eq!(page(&mut net, 0).0.annex.scheme.signed_off, [MemberId(2)]);
    [2, 6].into_iter().for_each(|to| net.refuses(client(1), hold(1, to, 1, 9), PayeeSignedOff));
    net.does(client(2), Accept { hold: open, exchange: None });
    net.does(client(1), pay(1, 2, 1));
    assert!([1, 6].iter().all(|&to| net.send(client(2), hold(2, to, 1, 9)).is_done()));
    net.does(operator(2), sign_off(None, false));
    assert!(net.send(client(1), hold(1, 2, 1, 9)).is_done());
    assert_eq!(page(&mut net, 0).0.annex, DirectoryAnnex::default());
}

#[test]
fn version_3_has_none_of_it() {
    let mut net = Net::founded(&Genesis { version: 3, ..genesis(&[10; 4]) });
    let motions = [
        set_cutoff("1970-01-05", 1, berlin()),
        largest(1, true),
        add_participant(1, "SMALDEFFXXX"),
        admission_without_node(4),
    ];
    for motion in motions {
        assert_eq!(net.try_send(governor(0), Approve(motion)), Err(Skip::LaterVersion));
    }
    assert_eq!(net.try_send(operator(1), sign_off(None, true)), Err(Skip::LaterVersion));
    net.refuses(operator(1), allow(1, 1, 1, 1), UnknownClient);
}
