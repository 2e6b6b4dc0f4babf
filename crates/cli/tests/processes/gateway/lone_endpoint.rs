//! A gateway whose profile has one endpoint.

use epochal_known_bug::known_bug;

use super::freshness::gateway_behind;
use super::harness::Banks;
use crate::command::succeeds;

/// The node stays as one is in the five seconds after it is cut off.
#[test]
#[known_bug("S425", fails_with = "it says that there is no such payment")]
fn a_site_whose_only_node_is_cut_off_does_not_say_that_a_payment_does_not_exist() {
    let banks = Banks::start();
    let (gateway, [only]) = gateway_behind(&banks, "store = 'store'");
    gateway.api().events();
    only.fall_behind();

    let reference = "3".repeat(32);
    succeeds(banks.path(), &format!("transfer --from 2 --to 3 --amount 1.00 --reference {reference}"));
    let found = gateway.api().send(&format!("/v1/search?reference={reference}"), &[], None).unwrap();
    let says_none = found.0 == 200 && !format!("{:?}", found.1).contains(&reference);
    assert!(!says_none, "it says that there is no such payment: {found:?}");
}
