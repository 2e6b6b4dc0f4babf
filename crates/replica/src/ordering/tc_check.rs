//! Verifies peers' TCs, and bounds what false ones can cost.
//!
//! A TC can name a rank for each seat, and take a pairing for each. A ban is too short to make up for that.

use std::collections::BTreeSet;

use epochal_protocol::{Invalid, MemberId, PublicKey, Tc, Verified};
use rand::Rng;

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// Remembers who has sent a costly TC with a true QC and false timeouts in this epoch, and verifies no costly one of theirs again.
#[derive(Debug, Default)]
pub(crate) struct TcCheck {
    /// By member, and by whether the sender sits. So observers count as one, and cannot discredit their validator.
    liars: BTreeSet<(Option<MemberId>, bool)>,
}

impl TcCheck {
    pub fn verify(
        &mut self,
        cx: &Context,
        peers: &Peers,
        from: &PublicKey,
        tc: &Tc,
        out: &mut Outbox,
    ) -> Result<Verified<Tc>, Invalid> {
        if !tc.is_costly() {
            return tc.clone().verify(&cx.committee);
        }
        let sender = (peers.member_of(from), cx.committee.seat_of(from).is_some());
        if self.liars.contains(&sender) {
            return Err(Invalid::Shape("a costly TC from a member that has sent a false one"));
        }
        // An honest node that follows a rival checkpoint sends that committee's TCs. They fail here, at little cost.
        tc.high_qc.clone().verify(&cx.committee)?;
        let verdict = tc.clone().verify_salted(&cx.committee, out.rng.next_u64());
        if verdict.is_err() {
            self.liars.insert(sender);
        }
        verdict
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::meter::{self, Usage};
    use epochal_protocol::{Height, Qc, Rank, SeatIndex, Timeout, View};

    use super::*;
    use crate::testing::{Fixture, node, voting_key};

    const SEATS: u16 = 60;

    /// Each seat has its own rank, and those from `first_false` on have not signed.
    fn tc(fixture: &mut Fixture, first_false: u16) -> Tc {
        let block = fixture.block(2, fixture.tree.root(), &fixture.root_qc());
        let timeouts = (0..SEATS).map(|seat| {
            let key = voting_key(if seat < first_false { seat } else { 0 });
            let high = Rank { view: View(1), height: Height(seat.into()) };
            Timeout::sign(&fixture.cx.committee, SeatIndex(seat), &key, View(9), high)
        });
        Tc::new(View(9), timeouts, Qc::clone(&fixture.qc(&block)))
    }

    /// Whether the TC is taken, and how many pairing checks that took.
    fn show(check: &mut TcCheck, fixture: &mut Fixture, from: u16, tc: &Tc) -> (bool, usize) {
        let Fixture { cx, peers, out, .. } = fixture;
        let (verdict, usage) = meter::measure(|| check.verify(cx, peers, &node(from), tc, out));
        (verdict.is_ok(), usage.iter().filter(|&&usage| usage == Usage::BlsVerify).count())
    }

    #[test]
    fn a_tc_that_only_the_heaviest_third_has_signed_fails_after_a_few_pairings() {
        let stakes = Vec::from_iter((0..SEATS).map(|seat| if seat < 18 { 11 } else { 10 }));
        let (mut fixture, mut check) = (Fixture::with_stakes(&stakes), TcCheck::default());
        let forged = tc(&mut fixture, 18);
        let shown = Vec::from_iter((1..=10).map(|from| show(&mut check, &mut fixture, from, &forged)));
        assert!(shown.iter().all(|(is_taken, _)| !is_taken));
        assert!(shown.iter().map(|(_, checks)| checks).sum::<usize>() <= 4 * shown.len(), "{shown:?}");
    }

    #[test]
    fn a_tc_that_is_nearly_true_is_verified_once_for_each_liar() {
        let (mut fixture, mut check) = (Fixture::with_stakes(&[1; SEATS as usize]), TcCheck::default());
        let [forged, whole] = [SEATS - 1, SEATS].map(|first_false| tc(&mut fixture, first_false));
        assert!(matches!(show(&mut check, &mut fixture, 1, &forged), (false, 1..)));
        assert_eq!(show(&mut check, &mut fixture, 1, &forged), (false, 0));
        assert!(show(&mut check, &mut fixture, 2, &whole).0);
    }

    #[test]
    fn a_peer_that_has_sent_a_rival_committees_tc_is_heard_when_it_sends_a_true_one() {
        let (mut fixture, mut check) = (Fixture::with_stakes(&[1; SEATS as usize]), TcCheck::default());
        let rivals = tc(&mut Fixture::with_stakes(&[2; SEATS as usize]), SEATS);
        let few_sums = Tc::new(View(9), [], rivals.high_qc.clone());
        for misled in [rivals, few_sums] {
            assert!(matches!(show(&mut check, &mut fixture, 1, &misled), (false, ..=1)));
            let ours = tc(&mut fixture, SEATS);
            assert!(show(&mut check, &mut fixture, 1, &ours).0);
        }
    }
}
