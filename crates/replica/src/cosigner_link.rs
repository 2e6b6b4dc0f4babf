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
/// A cosigner that has answered nothing for this long counts as gone. One whose disk is slow still answers pings.
const PATIENCE: Duration = Duration::from_secs(2);
/// A request that has waited for this long is reported as a hung disk. The node goes on waiting for it.
const DISK_PATIENCE: Duration = Duration::from_secs(10);
/// If a disk hangs while the others commit, the node stops signing when this many signatures wait for it.
const MAX_WAITING: usize = 1024;

/// What the node knows of the link.
#[derive(Debug, Default)]
pub(crate) struct CosignerLink {
    is_up: bool,
    /// The cosigner's last answer was that another copy of this node holds it.
    is_displaced: bool,
    /// When the first request was sent after the last answer, and since when one that is no ping has been waited for.
    silent_since: Option<Time>,
    awaited_since: Option<Time>,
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
        self.silent_since = None;
        let since = self.awaited_since.take_if(|_| !is_pong);
        if safety.awaits_cosigner() {
            self.awaited_since.get_or_insert(now);
        }
        (progress, since.filter(|_| !is_busy))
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
        if !requests.is_empty() {
            self.awaited_since.get_or_insert(now);
        } else if out.poll(self.next_ping) {
            requests.push(Request::Ping);
        }
        for request in requests {
            self.next_ping = now + PING_PERIOD;
            self.silent_since.get_or_insert(now);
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
        safety.can_sign() && self.is_answering(now, safety)
    }

    fn is_answering(&self, now: Time, safety: &Safety) -> bool {
        let is_heard = self.silent_since.is_none_or(|since| now - since < PATIENCE);
        self.is_up && !self.is_displaced && is_heard && safety.waiting_signatures() < MAX_WAITING
    }

    /// Since when the cosigner has owed an answer that takes its disk, if it owes one.
    pub fn awaited_since(&self, safety: &Safety) -> Option<Time> {
        self.awaited_since.filter(|_| safety.awaits_cosigner())
    }

    /// How things stand, for operators.
    pub fn state(&self, now: Time, safety: &Safety) -> CosignerState {
        let is_hung = self.awaited_since(safety).is_some_and(|since| now - since >= DISK_PATIENCE);
        match safety.session() {
            Session::Unpaired => CosignerState::Unpaired,
            _ if self.is_displaced => CosignerState::Busy,
            _ if is_hung || !self.is_answering(now, safety) => CosignerState::Unreachable,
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
            let sent = scene.sent();
            assert!(matches!(sent[..], [Request::Check(_)]), "the cosigner may have been restored");
            scene.answer(&sent[0]);
            scene.0.advance(PING_PERIOD);
            scene
        }

        fn sent(&mut self) -> Vec<Request> {
            let Fixture { cx, safety, out, .. } = &mut self.0;
            self.1.poll(cx.now, safety, out);
            let request = |action| if let Action::Cosign(request) = action { Some(request) } else { None };
            out.take_actions().into_iter().filter_map(request).collect()
        }

        fn answer(&mut self, request: &Request) -> Option<Time> {
            let Ok(answer) = self.0.cosigner.exchange(request);
            self.1.on_answer(self.0.cx.now, answer, &mut self.0.safety).1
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
    fn a_cosigner_whose_disk_is_slow_is_waited_for_and_timed() {
        let mut scene = Scene::new();
        scene.0.safety.time_out().unwrap();
        let save = scene.sent().remove(0);
        scene.0.advance(PATIENCE);
        assert_eq!((scene.answer(&Request::Ping), scene.state()), (None, CosignerState::Ready));
        assert_eq!(scene.answer(&save).map(|since| scene.0.cx.now - since), Some(PATIENCE));
    }

    #[test]
    fn a_cosigner_whose_disk_hangs_is_not_ready_although_it_answers_pings() {
        let mut scene = Scene::new();
        scene.0.safety.time_out().unwrap();
        let save = scene.sent().remove(0);
        for second in 1..=30 {
            scene.0.advance(millis(1000));
            assert_eq!(scene.sent(), [Request::Ping]);
            scene.answer(&Request::Ping);
            assert_eq!(scene.state() == CosignerState::Ready, second < 10, "after {second} s");
        }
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
