//! Each transfer of a request with several is judged by itself.

use epochal_checker::*;
use epochal_protocol::*;

use crate::honest::{bundle, contents, history};
use crate::verdict;

/// Ends with a request of three transfers, of which the second is refused. They are offers 5 to 7.
fn bundled() -> Vec<Content> {
    let outcome = Outcome::PartlyRefused(vec![(1, Refusal::InsufficientFunds)]);
    [contents(), vec![bundle(0, 3, &[1, 500, 2], outcome)]].concat()
}

fn with_offers(change: impl FnOnce(&mut Vec<Offer>)) -> Vec<Kind> {
    let mut history = history(bundled());
    change(&mut history.transfers);
    verdict(&history)
}

#[test]
fn an_honest_bundle_passes_in_whatever_order_its_offers_are_recorded() {
    assert_eq!(with_offers(|_| ()), []);
    assert_eq!(with_offers(|offers| offers.reverse()), []);
}

#[test]
fn a_transfer_that_is_given_its_neighbours_outcome_is_named() {
    assert_eq!(with_offers(|offers| offers[6].fate = offers[5].fate.clone()), [Kind::WrongOutcome]);
    assert_eq!(with_offers(|offers| offers[7].fate = offers[6].fate.clone()), [Kind::WrongOutcome]);
}

#[test]
fn a_bundle_with_a_transfer_more_or_less_or_in_another_order_than_was_offered_is_named() {
    let both = [Kind::LostTransfer, Kind::InventedTransfer];
    assert_eq!(with_offers(|offers| offers.truncate(7)), both);
    assert_eq!(with_offers(|offers| offers.push(Offer { index: 3, ..offers[7].clone() })), both);
    assert_eq!(with_offers(|offers| (offers[5].index, offers[7].index) = (2, 0)), both);
}

#[test]
fn a_transfer_that_is_signed_into_a_second_bundle_is_named() {
    let twice = [bundled(), vec![bundle(0, 4, &[2], Outcome::Done)]].concat();
    let transfers = history(bundled()).transfers;
    assert_eq!(verdict(&History { transfers, ..history(twice) }), [Kind::InventedTransfer]);
}
