//! The Prometheus page. What the replica knows is asked for at each scrape, and costs nothing between.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use epochal_protocol::MemberId;
use epochal_replica::{Activity, CosignerState, Status};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::api::Auth;
use crate::p2p::{SOFTWARE, Traffic, WIRE_VERSION};
use crate::runtime::credit::{Class, Pools};
use crate::runtime::dispatcher::Dispatcher;

/// All that the page shows.
pub fn gather(dispatcher: &Dispatcher, auth: &Auth, status: &Status) -> Registry {
    let mut registry = Registry::with_prefix("epochal");
    let seated = status.committee.iter().any(|seat| Some(seat.member) == status.member);
    let uncopied = status.copy.as_ref().map_or(0, |copy| copy.total_bytes.saturating_sub(copy.done_bytes));
    let copy_seconds = status.copy.as_ref().and_then(|copy| copy.seconds_left).unwrap_or(0);
    let least_held = status.history.least_held.map_or(status.total_stake(), |range| range.stake);
    let own = status.members.iter().find(|member| Some(member.id) == status.member);
    let started = dispatcher.metrics.started.duration_since(UNIX_EPOCH).unwrap_or_default();
    for (name, help, value) in [
        ("start_timestamp_seconds", "When the node started", started.as_secs_f64()),
        ("epoch", "The current epoch", status.epoch.0 as f64),
        ("view", "The current view of the epoch", status.view.0 as f64),
        ("position", "The position of the latest committed entry", status.position.0 as f64),
        ("serving", "1 if the node has a recent certificate", dispatcher.is_serving(status).into()),
        (
            "ready",
            "1 if it is serving, and is no validator with history to fetch",
            dispatcher.is_ready(status).into(),
        ),
        ("seated", "1 if the node has a seat in this epoch", seated.into()),
        ("voting", "1 if the node votes", status.role.votes().into()),
        (
            "cosigner_ready",
            "1 if its cosigner answers, and has confirmed the record",
            (status.cosigner == CosignerState::Ready).into(),
        ),
        ("whole", "1 if the node has made up for anything that its disk lost", status.whole.into()),
        (
            "replaced",
            "1 if its seat has gone to another node of its bank",
            dispatcher.successor.lock().is_some().into(),
        ),
        ("trouble", "1 if the node waits for its operator", status.trouble.is_some().into()),
        (
            "history_complete",
            "1 if it can read every entry that is neither left to the public archives nor waived",
            (status.history_gap.is_none() && status.history.archives.is_readable).into(),
        ),
        (
            "history_least_held_stake",
            "The stake that vouches for the range of the log that is held least",
            least_held as f64,
        ),
        (
            "history_archived",
            "The position through which a quorum vouches for the public archives",
            status.history.archived.0 as f64,
        ),
        (
            "public_archives",
            "Public archives that the ledger names",
            status.history.policy.archives.len() as f64,
        ),
        (
            "public_archives_sound",
            "Public archives that pass this node's samples",
            status.history.archives.sound as f64,
        ),
        ("copy_left_bytes", "What is still to be copied of the state", uncopied as f64),
        ("copy_left_seconds", "How long that should take", copy_seconds as f64),
        ("held_requests", "Requests of clients that wait for an entry", status.held_requests as f64),
        ("round_trip_seconds", "To the farther validators", status.round_trip_us as f64 / 1e6),
        (
            "term_seconds",
            "How long the present leader is sure to lead, whoever objects",
            status.term_us as f64 / 1e6,
        ),
        (
            "demanded_busy_ratio",
            "How busy a leader must keep this node while its requests queue",
            f64::from(status.demanded_percent) / 100.0,
        ),
        ("roll_call_open", "1 during a roll call", status.roll_call.is_some().into()),
        ("seats", "Seats in the committee", status.committee.len() as f64),
        ("peers", "Nodes to which there is a link", dispatcher.peers.connected().len() as f64),
        ("stake", "The stake of the committee", status.total_stake() as f64),
        ("stake_quorum", "The stake that decides", status.quorum as f64),
        ("stake_voting", "The stake that this node sees voting", status.voting_stake() as f64),
        (
            "stake_whole",
            "The stake that this node sees voting, and that is whole",
            status.whole_stake() as f64,
        ),
        ("wire_version", "The newest wire version that this node speaks", WIRE_VERSION.into()),
        ("protocol_version", "The protocol version of this epoch", status.version.into()),
        (
            "own_key_changes",
            "Pending requests to replace this member's operator key or recovery key",
            own.map_or(0, |member| member.key_changes.len()) as f64,
        ),
        ("rival_peers", "Peers whose checkpoint contradicts this node's", status.rivals.len() as f64),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    if let Some(quota) = status.key_quota {
        let help = "Idempotency keys that this member's clients have used";
        registry.register("own_idempotency_keys", help, ConstGauge::new(quota.used as f64));
        let help = "How many they may use. After that, a request with a new key is refused";
        registry.register("own_idempotency_keys_quota", help, ConstGauge::new(quota.limit as f64));
    }
    if let Some(expiry) = auth.certificate_expiry() {
        let help = "When the certificate chain that the client API serves expires";
        registry.register("certificate_expiry_timestamp_seconds", help, ConstGauge::new(expiry));
    }
    if let Some(expiry) = auth.first_credential_expiry().and_then(|at| at.duration_since(UNIX_EPOCH).ok()) {
        let help = "When the first of the tokens that are still valid expires";
        registry.register("credential_expiry_timestamp_seconds", help, ConstGauge::new(expiry.as_secs_f64()));
    }
    if let Some(position) = dispatcher.statements.as_ref().map(|index| index.position().unwrap_or_default()) {
        let lag = ConstGauge::new(status.position.0.saturating_sub(position.0) as i64);
        registry.register("statements_lag_entries", "Entries that account statements have yet to reach", lag);
    }
    let about = [("version", SOFTWARE.into()), ("network", status.network.to_string())];
    registry.register("build", "The software and its network", Info::new(about));
    dispatcher.metrics.register(&mut registry);
    register_credit(&mut registry, &dispatcher.credit);
    register_limits(&mut registry, status);
    register_seats(&mut registry, status);
    register_versions(&mut registry, dispatcher, status);
    register_traffic(&mut registry, &dispatcher.peers.traffic);

    registry
}

fn register_credit(registry: &mut Registry, pools: &Pools) {
    let [capacity, used] = [(); 2].map(|()| Family::<[(&str, &str); 1], Gauge>::default());
    for (class, name) in Class::ALL {
        capacity.get_or_create(&[("class", name)]).set(pools.of(class).capacity() as i64);
        used.get_or_create(&[("class", name)]).set(pools.of(class).used() as i64);
    }
    registry.register("credit_capacity", "The credit that is divided among clients' connections", capacity);
    registry.register("credit_used", "The credit that their unanswered calls hold", used);
}

fn register_limits(registry: &mut Registry, status: &Status) {
    let seconds = Family::<[(&str, String); 1], Counter<f64, AtomicU64>>::default();
    for (name, &micros) in &status.limited_us {
        seconds.get_or_create(&[("limit", name.clone())]).inc_by(micros as f64 / 1e6);
    }
    registry.register("limited_seconds", "The time for which each limit has held requests back", seconds);
}

fn labels_of(member: MemberId, status: &Status) -> [(&'static str, String); 2] {
    // The encoder does not escape label values, and a name is chosen by another party.
    let name = status.name_of(member).replace('\\', "\\\\").replace('"', "\\\"");
    [("member", member.to_string()), ("name", name)]
}

/// What the seated members say that they run.
fn register_versions(registry: &mut Registry, dispatcher: &Dispatcher, status: &Status) {
    let [software, wire, protocol] = [(); 3].map(|()| Family::<Vec<(&str, String)>, Gauge>::default());
    let builds = dispatcher.builds(status);
    for member in status.members.iter().filter(|member| member.stake.is_some()) {
        let mut labels = labels_of(member.id, status).to_vec();
        if let Some(version) = member.newest_version {
            protocol.get_or_create(&labels).set(version.into());
        }
        if let Some(build) = builds.get(&member.id) {
            wire.get_or_create(&labels).set(build.wire.into());
            labels.push(("version", build.software()));
            software.get_or_create(&labels).set(1);
        }
    }
    registry.register("member_software", "1 for the release that the member last connected with", software);
    registry.register("member_wire_version", "The newest wire version that it speaks", wire);
    registry.register("member_protocol_version", "The newest protocol version that it can run", protocol);
}

fn register_seats(registry: &mut Registry, status: &Status) {
    let [voting, last_vote] = [(); 2].map(|()| Family::<[(&str, String); 2], Gauge>::default());
    for seat in &status.committee {
        let labels = labels_of(seat.member, status);
        voting.get_or_create(&labels).set((seat.activity == Activity::Voting).into());
        if let Some(millis) = seat.voted_ms_ago {
            last_vote.get_or_create(&labels).set((millis / 1000) as i64);
        }
    }
    registry.register("member_voting", "1 if this node sees the member voting", voting);
    registry.register("member_vote_age_seconds", "Since this node last saw the member vote", last_vote);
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
