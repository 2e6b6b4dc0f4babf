//! A close that comes after the trusting period.

use crate::fixture::*;

/// A newcomer answers, and the close comes so much later. Returns the seats after that close, and after the next.
fn seats_after(mut net: Net, seconds: u64) -> [usize; 2] {
    let newcomer = net.newcomer(10);
    net.open_roll_call();
    net.answer(newcomer);
    net.wait(seconds);
    net.close_without(&[]);
    let first = net.seats().len();
    net.hand_over_without(&[]);
    [first, net.seats().len()]
}

#[test]
fn from_version_3_a_newcomer_whose_trust_may_have_expired_waits_for_the_next_close() {
    assert_eq!(seats_after(Net::newest(), 1), [5, 5]);
    assert_eq!(seats_after(Net::newest(), RULES_SECONDS[1]), [4, 5]);
    assert_eq!(seats_after(Net::new(&[10; 4]), RULES_SECONDS[1]), [5, 5]);
}
