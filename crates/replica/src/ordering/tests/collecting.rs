use std::collections::BTreeSet;

use epochal_protocol::{View, VoteData};

use super::{extend, fail_views_until};
use crate::ordering::collector::Collector;
use crate::ordering::routes;
use crate::testing::{Fixture, node};

/// Connected seats that are dealt over so many sites, and a vote.
fn at_sites(stakes: &[u64], sites: usize) -> (Fixture, VoteData) {
    let mut f = Fixture::with_stakes(stakes);
    f.connect_all();
    f.declare_sites(&Vec::from_iter((0..stakes.len()).map(|seat| seat % sites)));
    let voted = VoteData { last: false, view: View(1), ..f.root_qc().vote_data };
    (f, voted)
}

#[test]
fn a_leader_sends_everyone_the_qcs_of_its_view_from_the_first_that_is_awaited() {
    for is_ours in [true, false] {
        let (mut fixture, mut collector) = (Fixture::new(), Collector::default());
        fail_views_until(&mut fixture, is_ours);
        let sent = [false, true, false].map(|confirm| {
            let justify = fixture.root_qc();
            let block = extend(&mut fixture, &justify, |header| header.confirm = confirm);
            collector.is_for_everyone(&fixture.cx, &fixture.safety, &fixture.tree, &fixture.qc(&block))
        });
        assert_eq!(sent, [false, is_ours, is_ours]);
    }
}

#[test]
fn within_one_site_a_vote_goes_only_to_its_leader_however_slow_the_pings() {
    let (mut f, voted) = at_sites(&[1; 20], 1);
    f.cx.round_trip = crate::peers::MAX_ROUND_TRIP;
    assert_eq!(routes::for_vote(&f.cx, &f.peers, &voted), [f.cx.leader(voted.view)]);
}

#[test]
fn a_vote_goes_to_two_seats_of_each_site_by_stake_and_to_no_collector_that_is_away() {
    let (mut f, voted) = at_sites(&[&[30; 3][..], &[1; 60]].concat(), 3);
    f.peers.on_disconnected(&node(2));
    let mut heavy_draws = 0;
    for view in (1..=100).map(View) {
        let voted = VoteData { view, ..voted };
        let to = routes::for_vote(&f.cx, &f.peers, &voted);
        for (site, _) in f.peers.sites().all() {
            assert_eq!(to.iter().filter(|key| f.peers.sites().of(key) == site).count(), 2);
        }
        assert!(to.contains(&f.cx.leader(view)));
        assert_eq!(to.contains(&node(2)), f.cx.leader(view) == node(2));
        assert_eq!(routes::counts_vote(&f.cx, &f.peers, &voted), to.contains(&f.cx.me));
        heavy_draws += usize::from(to.contains(&node(1)));
    }
    assert!(heavy_draws > 70, "{heavy_draws}");
}

#[test]
fn a_seat_that_tells_each_peer_another_site_changes_no_collector_but_itself() {
    let (mut f, voted) = at_sites(&[1; 60], 3);
    let draws = |f: &Fixture| {
        Vec::from_iter(
            (1..=50).map(|view| routes::for_vote(&f.cx, &f.peers, &VoteData { view: View(view), ..voted })),
        )
    };
    let before = draws(&f);
    f.declare_sites(&Vec::from_iter((0..60).map(|seat| if seat == 7 { 0 } else { seat % 3 })));
    for (before, after) in before.into_iter().zip(draws(&f)) {
        assert!(before == after || before.contains(&node(7)) || after.contains(&node(7)));
    }
}

#[test]
fn a_leader_is_spared_confirmations_only_in_a_large_committee_with_collectors() {
    for (seats, sites, is_spared) in [(60, 3, true), (60, 1, false), (12, 3, false)] {
        let (mut f, _) = at_sites(&vec![1; seats], sites);
        let block = f.block(1, f.tree.root(), &f.root_qc());
        let to = routes::for_vote(&f.cx, &f.peers, &f.commit_qc(&block).vote_data);
        assert_eq!(to.contains(&f.cx.leader(View(1))), !is_spared);
    }
}

#[test]
fn a_large_committees_timeout_goes_to_the_next_leader_and_few_others_and_in_the_end_to_all() {
    let (f, _) = at_sites(&[1; 100], 3);
    let view = (1..).map(View).find(|&view| !f.cx.leads(view) && !f.cx.leads(view.next())).unwrap();
    let [first, second, last] =
        [0, 1, 3].map(|before| BTreeSet::from_iter(routes::for_timeout(&f.cx, &f.peers, view, before)));
    assert!(first.contains(&f.cx.leader(view.next())) && first.len() <= 8);
    assert!(first.is_subset(&second) && first.len() < second.len());
    assert_eq!(last.len(), 99);
}
