//! The Prometheus page. What the replica knows is asked for at each scrape, and costs nothing between.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use epochal_replica::{Role, SeatStatus, Status};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::desk::Desk;
use crate::peers::Traffic;

pub fn render(desk: &Desk, status: &Status) -> String {
    let mut registry = Registry::with_prefix("epochal");
    let (seats, stake) = (|| status.committee.iter(), |seat: &SeatStatus| seat.stake.0 as f64);
    let seated = seats().any(|seat| Some(seat.member) == status.member);
    let uncopied = status.copy.as_ref().map_or(0, |copy| copy.total_bytes.saturating_sub(copy.done_bytes));
    for (name, help, value) in [
        ("epoch", "The current epoch", status.epoch.0 as f64),
        ("view", "The current view of the epoch", status.view.0 as f64),
        ("position", "The position of the latest committed entry", status.position.0 as f64),
        ("ready", "1 if the node has a recent certificate", desk.is_ready(status).into()),
        ("seated", "1 if the node has a seat in this epoch", seated.into()),
        ("voting", "1 if the node votes", (status.role == Role::Voting).into()),
        ("trouble", "1 if the node waits for its operator", status.trouble.is_some().into()),
        ("history_complete", "1 if it holds every entry", status.history_gap.is_none().into()),
        ("copy_left_bytes", "What is still to be copied of the state", uncopied as f64),
        ("held_requests", "Requests of clients that wait for an entry", status.held_requests as f64),
        ("round_trip_seconds", "To the farther validators", status.round_trip_us as f64 / 1e6),
        ("roll_call_open", "1 during a roll call", status.roll_call.is_some().into()),
        ("seats", "Seats in the committee", status.committee.len() as f64),
        ("peers", "Nodes to which there is a link", desk.peers.connected().len() as f64),
        ("stake", "The stake of the committee", seats().map(stake).sum()),
        ("stake_quorum", "The stake that decides", status.quorum as f64),
        ("stake_up", "Its own and that of its links", seats().filter(|seat| seat.connected).map(stake).sum()),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    let about = [("version", env!("CARGO_PKG_VERSION").into()), ("network", status.network.to_string())];
    registry.register("build", "The software and its network", Info::new(about));
    desk.vitals.register(&mut registry);
    register_traffic(&mut registry, &desk.peers.traffic);

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any writing");
    text
}

fn register_traffic(registry: &mut Registry, traffic: &Traffic) {
    let [bytes, messages, dropped] = [(); 3].map(|()| Family::<Vec<(&str, &str)>, Counter>::default());
    let set = |family: &Family<_, Counter>, labels: &[(&'static str, &'static str)], count: &AtomicU64| {
        family.get_or_create(&labels.to_vec()).inc_by(count.load(Relaxed));
    };
    for (channel, flows) in [("consensus", &traffic.consensus), ("bulk", &traffic.bulk)] {
        set(&dropped, &[("channel", channel)], &flows.dropped);
        for (direction, flow) in [("sent", &flows.sent), ("received", &flows.received)] {
            let labels = [("channel", channel), ("direction", direction)];
            set(&bytes, &labels, &flow.bytes);
            set(&messages, &labels, &flow.messages);
        }
    }
    registry.register("peer_bytes", "Bytes to and from peers, before encryption", bytes);
    registry.register("peer_messages", "Messages to and from peers", messages);
    registry.register("peer_dropped", "Messages for a peer that was too far behind in reading", dropped);
    let refused = ConstCounter::new(traffic.refused.load(Relaxed));
    registry.register("peer_refused", "Connections that proved no welcome key", refused);
}
