//! The node's link to its cosigner: when to send, when to ask again, and whether the cosigner is there.
//!
//! [`Safety`] decides what is asked and what an answer releases. The times here only decide whether it is worth signing
//! now, so any value of them is safe.

use std::time::Duration;

use epochal_consensus::cosigning::{Answer, Reply, Request, Session};
use epochal_consensus::{Progress, Safety};
use epochal_protocol::Time;

use crate::outbox::Outbox;
use crate::{Action, CosignerState};

/// A link that is idle carries a ping this often, which keeps another copy of the node from taking the cosigner.
const PING_PERIOD: Duration = Duration::from_millis(250);
/// A node stops signing when its cosigner has owed an answer for this long, so that signatures do not pile up.
const PATIENCE: Duration = Duration::from_secs(2);

/// What the node knows of the link.
#[derive(Debug, Default)]
pub(crate) struct CosignerLink {
    is_up: bool,
    /// The cosigner's last answer was that another copy of this node holds it.
    is_displaced: bool,
    unanswered_since: Option<Time>,
    next_ping: Time,
    has_opened: bool,
}

impl CosignerLink {
    /// The link has come up or gone down. Either way, what was sent on the old one may be lost.
    pub fn on_link(&mut self, is_up: bool, safety: &mut Safety) {
        *self = Self { is_up, has_opened: self.has_opened, ..Self::default() };
        safety.resend_requests();
    }

    /// Takes an answer. It returns what that has led to and, unless it answers a ping, since when it was awaited.
    pub fn on_answer(&mut self, now: Time, answer: Answer, safety: &mut Safety) -> (Progress, Option<Time>) {
        let (is_busy, is_pong) = (answer.reply == Reply::Busy, answer.request == Request::Ping.hash());
        let Some(progress) = safety.on_cosigned(answer) else { return Default::default() };
        if std::mem::replace(&mut self.is_displaced, is_busy) && !is_busy {
            safety.resend_requests();
        }
        // A cosigner whose disk hangs still answers pings.
        if is_pong && safety.awaits_cosigner() {
            return (progress, None);
        }
        let since = std::mem::replace(&mut self.unanswered_since, safety.awaits_cosigner().then_some(now));
        (progress, since.filter(|_| !is_pong && !is_busy))
    }

    /// Starts the next save, and sends all that is due.
    pub fn poll(&mut self, now: Time, safety: &mut Safety, out: &mut Outbox) {
        if let Some(pledge) = safety.take_pledge() {
            out.pledge(pledge);
        }
        if !self.is_up {
            return;
        }
        let mut requests = if self.is_displaced { Vec::new() } else { safety.take_requests() };
        if requests.is_empty() && out.poll(self.next_ping) {
            requests.push(Request::Ping);
        }
        for request in requests {
            self.next_ping = now + PING_PERIOD;
            self.unanswered_since.get_or_insert(now);
            out.push(Action::Cosign(request));
            out.wake_at(self.next_ping);
        }
    }

    /// A session has opened. Returns whether one had before, which only a refusal ends.
    pub fn note_opened(&mut self) -> bool {
        std::mem::replace(&mut self.has_opened, true)
    }

    /// Whether another copy of this node holds the cosigner. This one must then leave the peers' links to that copy.
    pub fn is_displaced(&self) -> bool {
        self.is_displaced
    }

    /// Whether a signature that was made now could soon be released.
    pub fn can_sign(&self, now: Time, safety: &Safety) -> bool {
        safety.can_sign() && self.is_answering(now)
    }

    fn is_answering(&self, now: Time) -> bool {
        self.is_up && !self.is_displaced && self.unanswered_since.is_none_or(|since| now - since < PATIENCE)
    }

    /// How things stand, for operators.
    pub fn state(&self, now: Time, safety: &Safety) -> CosignerState {
        match safety.session() {
            Session::Unpaired => CosignerState::Unpaired,
            _ if self.is_displaced => CosignerState::Busy,
            _ if !self.is_answering(now) => CosignerState::Unreachable,
            Session::Foreign => CosignerState::Foreign,
            Session::Opening => CosignerState::Opening,
            Session::Open => CosignerState::Ready,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, millis};

    /// A node whose link is up, and the requests that it has sent since the last look.
    struct Scene(Fixture, CosignerLink);

    impl Scene {
        fn new() -> Self {
            let mut scene = Self(Fixture::new(), CosignerLink::default());
            scene.1.on_link(true, &mut scene.0.safety);
            scene
        }

        fn sent(&mut self) -> Vec<Request> {
            let Fixture { cx, safety, out, .. } = &mut self.0;
            self.1.poll(cx.now, safety, out);
            let request = |action| if let Action::Cosign(request) = action { Some(request) } else { None };
            out.take_actions().into_iter().filter_map(request).collect()
        }

        fn answer(&mut self, request: &Request) {
            let Ok(answer) = self.0.cosigner.exchange(request);
            self.1.on_answer(self.0.cx.now, answer, &mut self.0.safety);
        }

        fn state(&self) -> CosignerState {
            self.1.state(self.0.cx.now, &self.0.safety)
        }
    }

    #[test]
    fn an_idle_link_is_pinged_and_a_silent_cosigner_counts_as_unreachable() {
        let mut scene = Scene::new();
        assert_eq!(scene.sent(), [Request::Ping]);
        scene.0.advance(PATIENCE - millis(1));
        assert_eq!((scene.sent(), scene.state()), (vec![Request::Ping], CosignerState::Ready));
        scene.0.advance(millis(1));
        assert_eq!((scene.sent(), scene.state()), (Vec::new(), CosignerState::Unreachable));
        scene.answer(&Request::Ping);
        assert_eq!(scene.state(), CosignerState::Ready);
    }

    #[test]
    fn a_cosigner_that_answers_only_pings_counts_as_unreachable() {
        let mut scene = Scene::new();
        scene.0.safety.time_out().unwrap();
        let save = scene.sent().remove(0);
        scene.0.advance(PATIENCE);
        scene.answer(&Request::Ping);
        assert_eq!(scene.state(), CosignerState::Unreachable);
        scene.answer(&save);
        assert_eq!(scene.state(), CosignerState::Ready);
    }

    #[test]
    fn a_new_link_carries_the_very_request_that_the_old_one_lost() {
        let mut scene = Scene::new();
        scene.0.safety.time_out().unwrap();
        let lost = scene.sent();
        scene.1.on_link(false, &mut scene.0.safety);
        assert!(scene.sent().is_empty());
        scene.1.on_link(true, &mut scene.0.safety);
        assert!(matches!(&lost[..], [Request::Save(_)]) && scene.sent() == lost);
    }
}
