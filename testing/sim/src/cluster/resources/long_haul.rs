//! The long links. Each host has one to each other site, which carries messages in the order in which they come.
//! Each connection over one may also begin with TCP's slow start.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::Time;
use epochal_replica::Message;
use epochal_replica::streams::TrafficClass;

use super::hardware::Hardware;

/// What has crossed between sites, and what is still on its way out.
#[derive(Default)]
pub(crate) struct LongHaul {
    pub bytes: u64,
    /// By the host that sends, and the site that receives.
    busy_until: BTreeMap<(usize, usize), Time>,
    /// By the machines that send and receive, and whether it is their bulk connection.
    windows: BTreeMap<(usize, usize, bool), SlowStart>,
}

/// What one connection may send in a round trip. As in Linux, that grows to twice what it has sent in one. Nothing is lost, and
/// the window never shrinks, so a real connection is no quicker.
struct SlowStart {
    window: u64,
    /// When the latest round trip begins, and what is sent in it.
    round: Time,
    sent: u64,
}

impl SlowStart {
    /// Returns when the last of these bytes may leave.
    fn send(&mut self, now: Time, bytes: u64, round_trip: Duration) -> Time {
        if now >= self.round + round_trip {
            *self = Self { window: self.window.max(2 * self.sent), round: now, sent: 0 };
        }
        self.sent += bytes;
        while self.sent > self.window {
            *self = Self {
                window: 2 * self.window,
                round: self.round + round_trip,
                sent: self.sent - self.window,
            };
        }
        self.round.max(now)
    }
}

impl LongHaul {
    /// Takes a message between two machines, and returns how long it waits for a long link and takes on it.
    pub fn carry(
        &mut self,
        hardware: &Hardware,
        now: Time,
        (from, to): (usize, usize),
        message: &Message,
    ) -> Duration {
        let (distance, site) = (hardware.round_trips.one_way(from, to), hardware.round_trips.site_of(to));
        if distance.is_zero() || site == hardware.round_trips.site_of(from) {
            return Duration::ZERO;
        }
        let bytes = borsh::object_length(message).expect("counting cannot fail") as u64;
        self.bytes += bytes;
        let allowed = hardware.first_window_kib.map_or(now, |kib| {
            let cold = SlowStart { window: u64::from(kib) << 10, round: now, sent: 0 };
            let connection = (from, to, message.class() == TrafficClass::CatchUp);
            self.windows.entry(connection).or_insert(cold).send(now, bytes, 2 * distance)
        });
        let Some(mbit) = hardware.long_haul_mbit else { return allowed - now };
        let busy_until = self.busy_until.entry((hardware.host_of(from), site)).or_default();
        *busy_until = now.max(*busy_until) + Duration::from_micros(8 * bytes / u64::from(mbit));
        allowed.max(*busy_until) - now
    }
}

#[test]
fn a_window_doubles_in_each_round_trip_in_which_it_is_used_and_in_no_other() {
    let (mut link, round_trip) =
        (SlowStart { window: 10, round: Time(0), sent: 0 }, Duration::from_micros(100));
    let sendings = [(0, 1), (1000, 70), (2000, 80), (2000, 1)];
    assert_eq!(sendings.map(|(now, bytes)| link.send(Time(now), bytes, round_trip).0), [0, 1200, 2000, 2100]);
}
