//! Passes on to a leader the certificates that it may be waiting for.
//!
//! Whoever can make a certificate chooses who sees it, and Byzantine validators can make one sooner than anyone else, since
//! they need not share their own signatures. A leader that gets no Byzantine votes needs every honest one. So a validator
//! must never act on a certificate in a way that costs the leader its vote, unless it sends the leader that certificate.

use std::sync::Arc;

use epochal_consensus::{Safety, ViewCertificate};
use epochal_protocol::{PublicKey, Qc, Tc};

use super::collector::Source;
use super::routes;
use crate::Message;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// Takes a new QC, before the safety rules have seen it. Nobody votes for a block that is certified already, so if we have
/// yet to vote for this one, its leader gets the QC in place of our vote.
pub(crate) fn send_in_place_of_vote(
    cx: &Context,
    safety: &Safety,
    qc: &Qc,
    source: Source,
    out: &mut Outbox,
) {
    let leader = cx.leader(qc.vote_data.view);
    let leader_has_it = leader == cx.me || source == Source::Leader;
    let owes_vote = safety.seat().is_some()
        && qc.vote_data.view >= safety.view()
        && safety.last_vote().is_none_or(|voted| voted.rank() < qc.rank());
    if owes_vote && !leader_has_it {
        out.send(leader, Message::certificate(qc));
    }
}

/// Sends the leader of a view that we have just entered the certificate that let us in. If we alone had been shown it, we
/// would otherwise time out in the view before it had begun for the others. This is the new-view message of HotStuff.
///
/// A large committee's TCs are too long for all to send. It then returns the leader, who should be pinged instead: a peer whose
/// pong shows an earlier view is sent the certificate.
pub(crate) fn send_new_view(
    cx: &Context,
    safety: &Safety,
    peers: &Peers,
    out: &mut Outbox,
) -> Option<PublicKey> {
    if safety.seat().is_some() && !cx.leads(safety.view()) {
        if cx.is_large() && matches!(safety.view_certificate(), ViewCertificate::Tc(_)) {
            return Some(cx.leader(safety.view()));
        }
        out.send_all(
            routes::towards_leader(cx, peers, safety.view()),
            Message::Certificate(safety.view_certificate().clone()),
        );
    }
    None
}

/// Passes on a TC that is news, and came `from` a peer or this node. The next leader sends it as its term begins.
pub(crate) fn pass_tc_on(cx: &Context, peers: &Peers, from: PublicKey, tc: Arc<Tc>, out: &mut Outbox) {
    if !cx.leads(tc.view.next()) {
        let to = routes::for_tc(cx, peers, tc.view.next(), from, &mut out.rng);
        out.send_all(to, Message::Certificate(ViewCertificate::Tc(tc)));
    }
}

/// Sends voters the TC by which this node leads, if it is by one. Those who have not heard of its last commit may take no payload.
pub(crate) fn send_tc(safety: &Safety, voters: impl Fn() -> Vec<PublicKey>, out: &mut Outbox) {
    if let certificate @ ViewCertificate::Tc(_) = safety.view_certificate() {
        out.send_all(voters(), Message::Certificate(certificate.clone()));
        if let Some(qc) = safety.commit_qc() {
            out.send_all(voters(), Message::certificate(qc));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fixture;

    /// A node in a view that another leads.
    fn follower() -> Fixture {
        let mut fixture = Fixture::new();
        fixture.fail_view();
        while fixture.cx.leads(fixture.safety.view()) {
            fixture.fail_view();
        }
        fixture
    }

    fn recipients(fixture: &mut Fixture, qc: &Qc, source: Source) -> Vec<PublicKey> {
        send_in_place_of_vote(&fixture.cx, &fixture.safety, qc, source, &mut fixture.out);
        fixture.sent().into_iter().flat_map(|(to, _)| to).collect()
    }

    #[test]
    fn a_qc_goes_to_the_leader_only_if_it_came_from_elsewhere_and_before_our_vote() {
        let mut fixture = follower();
        let (view, stranger) = (fixture.safety.view(), Source::Collector);
        let leader = fixture.cx.leader(view);
        let block = fixture.block(view.0, fixture.tree.root(), &fixture.root_qc());
        let (at, qc) = (block.header().reference(), fixture.qc(&block));
        assert_eq!(recipients(&mut fixture, &qc, stranger), [leader]);
        assert_eq!(recipients(&mut fixture, &qc, Source::Carried), [leader]);
        assert_eq!(recipients(&mut fixture, &qc, Source::Leader), []);

        assert!(fixture.tree.insert(at, block));
        fixture.safety.vote(&fixture.tree, fixture.tree.get(at).unwrap()).unwrap();
        assert_eq!(recipients(&mut fixture, &qc, stranger), []);
        fixture.fail_view();
        assert_eq!(recipients(&mut fixture, &qc, stranger), [], "its view is over");
    }

    #[test]
    fn the_certificate_that_opens_a_view_goes_to_its_leader_unless_that_is_us() {
        let mut fixture = Fixture::new();
        for _ in 0..8 {
            fixture.fail_view();
            let view = fixture.safety.view();
            send_new_view(&fixture.cx, &fixture.safety, &fixture.peers, &mut fixture.out);
            match &fixture.sent()[..] {
                [] => assert!(fixture.cx.leads(view)),
                [(to, Message::Certificate(certificate))] => {
                    assert_eq!((to, certificate.view()), (&[fixture.cx.leader(view)].into(), view));
                    assert!(!fixture.cx.leads(view));
                }
                other => panic!("{other:?}"),
            }
        }
    }
}
