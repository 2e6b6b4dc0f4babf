use std::collections::BTreeSet;

use epochal_protocol::VoteData;

use super::{extend, fail_views_until};
use crate::Message;
use crate::ordering::collector::Collector;
use crate::ordering::election::{Election, Source};
use crate::testing::{Fixture, millis, node};

/// A validator with no other at its site.
fn alone_at_its_site(seats: usize) -> Fixture {
    let mut fixture = Fixture::with_stakes(&vec![1; seats]);
    fixture.connect_all();
    fixture.cx.round_trip = millis(80);
    fixture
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
fn a_collector_asks_those_without_a_seat_too_so_that_a_newcomer_knows_of_it() {
    let (mut fixture, mut election, newcomer) = (alone_at_its_site(4), Election::default(), node(9));
    fixture.peers.on_connected(newcomer);
    election.on_qc(&fixture.cx, Source::Carried, &fixture.peers);
    election.poll(&fixture.cx, &fixture.peers, &mut fixture.out);
    let [(to, Message::Collect)] = &fixture.sent()[..] else { panic!("no request for votes") };
    assert_eq!(*to, BTreeSet::from([node(1), node(2), node(3), newcomer]));
}

#[test]
fn a_vote_goes_to_its_leaders_and_at_most_eight_collectors_until_their_requests_lapse() {
    let (mut fixture, mut election) = (alone_at_its_site(20), Election::default());
    let block = fixture.block(1, fixture.tree.root(), &fixture.root_qc());
    let voted = VoteData { last: true, ..fixture.qc(&block).vote_data };
    let leaders = BTreeSet::from([voted.view, voted.view.next()].map(|view| fixture.cx.leader(view)));
    for peer in (1..20).map(node).filter(|peer| !leaders.contains(peer)) {
        election.on_request(&fixture.cx, peer);
    }
    assert_eq!(election.vote_recipients(&fixture.cx, &fixture.peers, &voted).len(), 10);
    fixture.advance(millis(2500));
    assert_eq!(election.vote_recipients(&fixture.cx, &fixture.peers, &voted), Vec::from_iter(leaders));
}
