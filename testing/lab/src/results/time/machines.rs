//! What the processors did: a validator's threads, the leaders, the validators that came last, and the hosts.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;

use super::blocks::Block;
use super::table::table;
use crate::clock::SECOND;
use crate::results::waits::Percentiles;
use crate::trace::{HostTime, HostTrace, Node, Stage, ThreadTime};

/// How many of the validators that came last are listed, and how many of the longest terms.
const LISTED: usize = 8;
/// Threads that take less of a core are not listed.
const LEAST_CORES: f64 = 0.005;
const MACHINE: &str =
    "Site | Host | Host busy | Host withheld | Node's cores | Its threads waiting for a core";

fn within<'a, T>(all: &'a [T], seconds: &Range<usize>) -> &'a [T] {
    &all[seconds.start.min(all.len())..seconds.end.min(all.len())]
}

/// That part of the time of a host's cores, in percent.
fn percent(host: &HostTrace, seconds: &Range<usize>, part: fn(&HostTime) -> u64) -> f64 {
    let sum = |part: fn(&HostTime) -> u64| within(&host.seconds, seconds).iter().map(part).sum::<u64>();
    100.0 * sum(part) as f64 / sum(|time| time.all) as f64
}

/// The mean cores that each kind of thread took: in its own code, in the kernel, and waiting for a core.
fn cores<'a>(
    seconds: impl IntoIterator<Item = &'a BTreeMap<String, ThreadTime>>,
) -> BTreeMap<&'a str, [f64; 3]> {
    let (mut by_name, mut micros) = (BTreeMap::<_, ThreadTime>::new(), 0.0);
    for threads in seconds.into_iter().filter(|threads| !threads.is_empty()) {
        micros += SECOND as f64;
        for (name, &time) in threads {
            for name in [name.as_str(), "all"] {
                *by_name.entry(name).or_default() += time;
            }
        }
    }
    let parts =
        |time: ThreadTime| [time.user_us, time.kernel_us, time.queued_us].map(|it| it as f64 / micros);
    by_name.into_iter().map(|(name, time)| (name, parts(time))).collect()
}

/// The cells of the columns [`MACHINE`].
fn machine(nodes: &[Node], validator: u32, seconds: &Range<usize>) -> String {
    let node = nodes.iter().find(|node| node.validator == validator).expect("it left a stamp");
    let [user, kernel, queued] =
        cores(within(&node.trace.seconds, seconds)).remove("all").unwrap_or_default();
    let (busy, stolen) =
        (percent(node.host, seconds, |it| it.busy), percent(node.host, seconds, |it| it.stolen));
    let (site, host) = (node.trace.site, &node.host.name);
    format!("{site} | {host} | {busy:.0}% | {stolen:.0}% | {:.2} | {queued:.2}", user + kernel)
}

pub fn threads(nodes: &[Node], blocks: &[&Block], seconds: &Range<usize>) -> String {
    let proposed = blocks.iter().counts_by(|block| ((block.proposed_us / SECOND) as usize, block.leader));
    let leader_in: BTreeMap<_, _> = proposed.into_iter().sorted_by_key(|it| it.1).map(|it| it.0).collect();
    let [follower, leader] = [false, true].map(|leads| {
        cores(nodes.iter().flat_map(|node| {
            let chosen = seconds.clone().filter(|it| (leader_in.get(it) == Some(&node.validator)) == leads);
            chosen.filter_map(|second| node.trace.seconds.get(second)).collect_vec()
        }))
    });
    let rows = follower.keys().chain(leader.keys()).unique().filter_map(|name| {
        let cells = [&follower, &leader].map(|of| of.get(name).copied().unwrap_or_default());
        let cells = cells.as_flattened();
        let is_listed = cells.iter().any(|&cores| cores >= LEAST_CORES);
        is_listed.then(|| format!("{name} | {:.2}", cells.iter().format(" | ")))
    });
    let caption = "The cores that each kind of thread took at the mean follower, and at the leader. The kernel's part is \
                   mostly sending, receiving and writing. For the rest of the time a thread slept.";
    let header = "Threads | Follower: computing | In the kernel | Waiting for a core | Leader: computing | In the kernel | \
                  Waiting for a core";
    table(caption, header, rows)
}

pub fn leaders(nodes: &[Node], blocks: &[&Block]) -> String {
    let terms = Vec::from_iter(blocks.chunk_by(|one, next| one.leader == next.leader));
    let longest = terms.iter().sorted_by_key(|term| Reverse(term.len())).take(2 * LISTED);
    let rows = longest.sorted_by_key(|term| term[0].proposed_us).map(|term| {
        let (first, last) = (term[0], term[term.len() - 1]);
        let seconds = (first.proposed_us / SECOND) as usize..(last.proposed_us / SECOND) as usize + 1;
        let rounds = term.iter().filter_map(|block| Some(block.in_order(Stage::Certified).first()?.0));
        let Percentiles { p50, p99, .. } = Percentiles::of(rounds.collect());
        let [from, to] = [first, last].map(|block| block.proposed_us as f64 / 1e6);
        let (leader, machine) = (first.leader, machine(nodes, first.leader, &seconds));
        format!("{leader} | {from:.1} to {to:.1} | {} | {p50:.0} ({p99:.0}) | {machine}", term.len())
    });
    let header = format!("Leader | Seconds | Blocks | Ms until certified (slowest 1%) | {MACHINE}");
    table(&format!("The longest of the {} terms.", terms.len()), &header, rows)
}

pub fn last(nodes: &[Node], blocks: &[&Block], seconds: &Range<usize>) -> String {
    let times_last =
        blocks.iter().flat_map(|block| block.first_and_last().into_iter().skip(1).flatten()).counts();
    let most = times_last.into_iter().sorted_by_key(|&(validator, times)| (Reverse(times), validator));
    let rows = most.take(LISTED).map(|(validator, times)| {
        let commits =
            blocks.iter().filter_map(|it| Some(it.at(Stage::Committed, validator)? - it.proposed_us));
        let (share, median) = (100 * times / blocks.len(), Percentiles::of(commits.collect()).p50);
        format!("{validator} | {share}% | {median:.0} | {}", machine(nodes, validator, seconds))
    });
    let header = format!("Validator | Of the blocks | Median ms until its commit | {MACHINE}");
    table("The validators that were most often among the last tenth to commit.", &header, rows)
}

pub fn hosts(hosts: &[&HostTrace], seconds: &Range<usize>) -> String {
    let row = |name: &str, serves: bool, part: fn(&HostTime) -> u64| {
        let chosen = hosts.iter().filter(|host| host.nodes.is_empty() != serves);
        let shares = chosen.map(|host| percent(host, seconds, part)).sorted_by(f64::total_cmp).collect_vec();
        let at = |percent: usize| shares[(shares.len() * percent).div_ceil(100) - 1];
        (!shares.is_empty()).then(|| format!("{name} | {:.0}% | {:.0}% | {:.0}%", at(50), at(90), at(100)))
    };
    let rows = [
        row("Validators' hosts: busy", true, |time| time.busy),
        row("Idle while a thread waits for the disk", true, |time| time.disk),
        row("Withheld from the virtual machine", true, |time| time.stolen),
        row("Hosts with only load: busy", false, |time| time.busy),
        row("Withheld from those", false, |time| time.stolen),
    ];
    table(
        "The time of the hosts' cores.",
        "Part | The median host | 90% | The worst",
        rows.into_iter().flatten(),
    )
}
