//! A vast committee adds up its votes by site, and sends nothing from all to all. These committees are told that they are vast.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use epochal_consensus::ViewCertificate;
use epochal_replica::{Activity, Message, PeerStatus, SiteName, Tuning};
use epochal_sim::{Attack, LinkFaults, Load, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const SEATS: usize = 60;
const SITES: usize = 3;
/// The rest, who are most by head count, hold under a tenth of the stake.
const HEAVY_SEATS: usize = 24;
const HOP: Duration = ms(10);
const PACE: Duration = ms(80);

fn vast() -> Verdict<World> {
    vast_in(SITES)
}

fn vast_in(sites: usize) -> Verdict<World> {
    vast_with(sites, Tuning::default())
}

fn vast_with(sites: usize, tuning: Tuning) -> Verdict<World> {
    let stake = |seat| match seat {
        HEAVY_SEATS.. => 6,
        _ if seat % SITES == 0 => 90,
        _ => 105,
    };
    let mut world = running(Plan {
        sites,
        tuning: Tuning { vast_seats: 32, ..tuning },
        link_faults: LinkFaults { jitter: Duration::ZERO, ..LinkFaults::delay_only(HOP) },
        disk: Duration::ZERO,
        job: Duration::ZERO,
        load: None,
        audit: 0,
        ..Plan::calm(&Vec::from_iter((0..SEATS).map(stake)))
    })?;
    world.run_for(seconds(1))?;
    Ok(world)
}

fn sent(world: &World, kind: &str) -> u64 {
    world.messages_sent().get(kind).copied().unwrap_or(0)
}

/// The longest wait of some payments, one after another, at a validator that no test makes faulty.
fn longest_wait(world: &mut World, payments: usize) -> Verdict<Duration> {
    let mut longest = Duration::ZERO;
    for _ in 0..payments {
        let began = world.elapsed();
        settle(world, Some(HEAVY_SEATS - 1))?;
        longest = longest.max(world.elapsed() - began);
    }
    Ok(longest)
}

/// The same for the payments before, during and after a handover.
fn longest_wait_in_a_handover(world: &mut World) -> Verdict<Duration> {
    let (epoch, mut longest) = (world.history.epoch(), longest_wait(world, 20)?);
    let called = world.elapsed();
    world.call_close();
    while world.history.epoch() == epoch {
        longest = longest.max(longest_wait(world, 1)?);
        assert!(world.elapsed() < called + seconds(15), "the epoch does not close");
    }
    Ok(longest.max(longest_wait(world, 10)?))
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_handover_sends_no_message_from_every_seat_to_every_other() -> Verdict {
    let mut world = vast()?;
    let at_the_start = world.coverage.count("TimedOut");
    let longest = longest_wait_in_a_handover(&mut world)?;
    assert!(longest < 25 * HOP + 2 * PACE, "{longest:?}");
    let each = |kind| (kind, sent(&world, kind) / SEATS as u64);
    let each = BTreeMap::from(["Answer", "RollCall", "CheckpointShare", "CheckpointSum"].map(each));
    assert!(each.values().sum::<u64>() < 16, "{each:?}");
    assert_eq!((sent(&world, "Solicit"), world.coverage.count("TimedOut")), (0, at_the_start));
    assert!(stakes(&world).iter().all(|&stake| stake > 0));
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn no_view_fails_and_the_epoch_closes_although_no_sum_ever_arrives() -> Verdict {
    let mut world = vast()?;
    let at_the_start = world.coverage.count("TimedOut");
    world.lose_messages(Box::new(|_, _, message| {
        matches!(message, Message::Sum(..) | Message::CheckpointSum { .. })
    }));
    let longest = longest_wait_in_a_handover(&mut world)?;
    assert!(longest < seconds(2) && sent(&world, "Solicit") > 0, "{longest:?}");
    // The checkpoint's collectors are alone in the next epoch for a while.
    assert!(world.coverage.count("TimedOut") <= at_the_start + 2 * SITES as u64);
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_tc_that_no_collector_passes_on_comes_from_the_next_leader() -> Verdict {
    let mut world = vast()?;
    let at_the_start = world.coverage.count("TimedOut");
    let committee = world.history.checkpoints()[0].checkpoint.next_committee().expect("it is genesis");
    world.lose_messages(Box::new(move |from, _, message| {
        matches!(message, Message::Certificate(ViewCertificate::Tc(tc))
            if usize::from(committee.leader(tc.view.next()).0) != from)
    }));
    wait(&mut world, "another leads", |world| leader(world, 0) != HEAVY_SEATS - 1)?;
    world.partition(&[leader(&world, 0)], false);
    assert!(longest_wait(&mut world, 1)? < seconds(1));
    assert!(world.coverage.count("TimedOut") <= at_the_start + SEATS as u64, "a second view failed");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn no_seat_sends_a_tc_to_a_whole_site_although_the_next_leader_solicits() -> Verdict {
    let mut world = vast_in(2)?;
    let copies = Rc::new(RefCell::new(BTreeMap::<_, usize>::new()));
    let tap = copies.clone();
    world.lose_messages(Box::new(move |from, _, message| {
        if let Message::Certificate(ViewCertificate::Tc(tc)) = message {
            *tap.borrow_mut().entry((from, tc.view)).or_default() += 1;
        }
        matches!(message, Message::Sum(..))
    }));
    wait(&mut world, "another leads", |world| leader(world, 0) != HEAVY_SEATS - 1)?;
    world.partition(&[leader(&world, 0)], false);
    longest_wait(&mut world, 2)?;
    let most = copies.take().into_values().max().expect("a view has failed");
    assert!(most < SEATS / 3, "{most}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_shard_that_reaches_its_relay_before_the_tc_is_still_relayed() -> Verdict {
    let mut world = vast_with(SITES, Tuning { direct_bytes: 0, window: Some(4), ..Tuning::default() })?;
    let held = Rc::new(RefCell::new(Vec::new()));
    let tap = held.clone();
    wait(&mut world, "another leads", |world| leader(world, 0) != HEAVY_SEATS - 1)?;
    // A leader sends a second block at once only if it builds on a commit certificate.
    longest_wait(&mut world, 1)?;
    world.lose_messages(Box::new(move |from, to, message| {
        let is_tc = matches!(message, Message::Certificate(ViewCertificate::Tc(_)));
        tap.borrow_mut().extend(is_tc.then(|| (from, to, message.clone())));
        is_tc
    }));
    world.partition(&[leader(&world, 0)], false);
    let (shards, payment) = (sent(&world, "Shard"), world.pay(Some(HEAVY_SEATS - 1)));
    wait(&mut world, "the next leader has sent shards", |world| sent(world, "Shard") > shards)?;
    world.run_for(2 * HOP)?;
    let fetches = sent(&world, "FetchBlocks");
    held.take().into_iter().for_each(|(from, to, tc)| world.slip(from, to, tc));
    world.run_for(seconds(1))?;
    assert_eq!(sent(&world, "FetchBlocks"), fetches, "the block was fetched");
    assert!(world.saved(payment).is_some());
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_seats_do_not_all_ping_each_other_at_once_when_a_stall_ends() -> Verdict {
    let mut world = vast()?;
    world.lose_messages(Box::new(|_, _, message| matches!(message, Message::Vote(_))));
    world.run_for(seconds(5))?;
    world.heal_network();
    let mut pings = Vec::new();
    for _ in 0..100 {
        let before = sent(&world, "Ping");
        world.run_for(ms(50))?;
        pings.push((sent(&world, "Ping") - before) as usize / SEATS);
    }
    assert!(pings.iter().all(|&each| each < SEATS / 4), "{pings:?}");
    assert!(longest_wait(&mut world, 1)? < seconds(1));
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn small_seats_that_vote_in_every_site_do_not_keep_the_sums_from_adding_up() -> Verdict {
    let mut world = vast()?;
    for liar in SEATS - 3..SEATS {
        world.attack(liar, &[Attack::EverySite]);
        // Every peer hears where a node is when the two connect.
        world.partition(&[liar], true);
        world.run_for(ms(100))?;
        world.heal_network();
    }
    world.run_for(seconds(2))?;
    let before = sent(&world, "Solicit");
    assert!(longest_wait(&mut world, 30)? < 25 * HOP);
    assert_eq!(sent(&world, "Solicit"), before);
    Ok(())
}

/// The `liars` tell each peer a `site` that depends on whether it is in the leaders' half of the committee. They pass off each sum as theirs.
/// Ten payments must each be saved within two seconds. Returns how many solicitations were sent meanwhile.
fn solicitations_beside(
    mut world: World,
    liars: &'static [MachineId],
    site: fn(bool) -> Option<SiteName>,
) -> Verdict<u64> {
    world.judge_outcomes_only();
    let heard = Rc::new(RefCell::new(Vec::new()));
    let tap = heard.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        let is_taken = match message {
            Message::Ping(..) | Message::Pong(..) => liars.contains(&from),
            Message::Sum(..) => liars.contains(&to),
            _ => false,
        };
        tap.borrow_mut().extend(is_taken.then(|| (from, to, message.clone())));
        is_taken
    }));
    let honest = Vec::from_iter(world.machines().filter(|id| !liars.contains(id)));
    let (mut statuses, mut told) = (BTreeMap::new(), BTreeMap::new());
    let mut step = |world: &mut World| -> Verdict {
        world.run_for(ms(2))?;
        let leaders = Vec::from_iter(
            world.next_leaders(HEAVY_SEATS - 1).take(1).chain([leader(world, HEAVY_SEATS - 1)]),
        );
        let is_odd_or_leads = |peer: MachineId| peer % 2 == 1 || leaders.contains(&peer);
        for (from, to, mut message) in heard.take() {
            if let Message::Ping(_, status) | Message::Pong(_, status) = &mut message {
                statuses.insert(from, *status);
                status.site = site(is_odd_or_leads(to));
                world.slip(from, to, message);
            } else {
                honest.iter().for_each(|&peer| world.slip(to, peer, message.clone()));
            }
        }
        for (&liar, &status) in &statuses {
            for &peer in &honest {
                let site = site(is_odd_or_leads(peer));
                if told.insert((liar, peer), site) != Some(site) {
                    world.slip(liar, peer, Message::Pong(None, PeerStatus { site, ..status }));
                }
            }
        }
        Ok(())
    };
    (0..1000).try_for_each(|_| step(&mut world))?;
    let before = sent(&world, "Solicit");
    for _ in 0..10 {
        let (began, payment) = (world.elapsed(), world.pay(Some(HEAVY_SEATS - 1)));
        while world.saved(payment).is_none() {
            assert!(world.elapsed() < began + seconds(2), "no receipt");
            step(&mut world)?;
        }
    }
    Ok(sent(&world, "Solicit") - before)
}

/// It is alone among those of no site, and so is their collector in every view.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_small_seat_of_no_site_whose_sums_name_others_does_not_keep_the_sums_from_adding_up() -> Verdict {
    assert_eq!(solicitations_beside(vast()?, &[SEATS - 1], |_| None)?, 0);
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_small_seat_that_shows_half_the_voters_a_second_site_changes_no_route() -> Verdict {
    let site = |leads: bool| leads.then(|| SiteName::numbered(0));
    assert_eq!(solicitations_beside(vast_in(1)?, &[SEATS - 1], site)?, 0);
    Ok(())
}

/// Those voters then send their votes to collectors, while the leader expects no sums.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_tenth_of_the_stake_that_shows_half_the_voters_a_second_site_does_not_stop_the_log() -> Verdict {
    let site = |leads: bool| (!leads).then(|| SiteName::numbered(0));
    assert!(solicitations_beside(vast_in(0)?, &[0, 1, 2], site)? > 0);
    Ok(())
}

fn withstands(faulty: &[MachineId]) -> Verdict {
    let attacks = [Attack::Withhold, Attack::SpoilVotes, Attack::EverySite, Attack::PackSite, Attack::Censor];
    for attack in attacks.map(Some).into_iter().chain([None]) {
        let mut world = vast()?;
        match attack {
            Some(attack) => faulty.iter().for_each(|&liar| world.attack(liar, &[attack])),
            None => world.partition(faulty, false),
        }
        let longest = longest_wait_in_a_handover(&mut world)?;
        assert!(longest < seconds(2), "{attack:?}: {longest:?}");
        assert!(world.machines().all(|id| faulty.contains(&id) || world.stake(id) > 0), "{attack:?}");
    }
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn no_payment_waits_two_seconds_while_most_seats_by_head_count_lie_or_are_cut_off() -> Verdict {
    withstands(&Vec::from_iter(HEAVY_SEATS..SEATS))
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn no_payment_waits_two_seconds_while_a_site_with_three_tenths_of_the_stake_lies_or_is_cut_off() -> Verdict {
    withstands(&Vec::from_iter((0..SEATS).step_by(SITES)))
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn no_payment_waits_two_seconds_while_heavy_seats_of_every_site_lie_or_are_cut_off() -> Verdict {
    withstands(&Vec::from_iter(0..8))
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("K226", fails_with = "transfers waited too long")]
fn slow_machines_stay_prompt_when_a_region_freezes_in_a_roll_call() -> Verdict {
    stay_prompt_when_a_region_freezes("")
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("K226", fails_with = "transfers waited too long")]
fn slow_machines_stay_prompt_when_a_region_freezes_in_a_less_lucky_run() -> Verdict {
    (0..128).try_for_each(|seed| stay_prompt_when_a_region_freezes(&format!(" --seed {seed}")))
}

fn stay_prompt_when_a_region_freezes(flags: &str) -> Verdict {
    let regions = "--validators 60 --tune vast_seats=32 --round-trips ../../bench/five-regions.csv";
    let machines = "--stakes 28,18,18,18,18 --cores 1 --threads 1 --cpu-percent 600 --message-us 60";
    let load = "--clients 500 --accounts 5000 --rate 2000 --seconds 10 --event 1000,close-epoch";
    let freezes = String::from_iter((0..60).step_by(5).map(|seat| format!(" --event 1500,pause,{seat}")));
    let report = Load::from_flags(&format!("{regions} {machines} {load}{freezes}{flags}")).run()?;
    assert_eq!(report.unresolved(), 0, "{report}");
    assert!(report.whole.max_ms < 5000.0, "the longest wait is beyond what is known\n{report}");
    assert!(report.worst_window_p99_ms < 2500.0, "transfers waited too long\n{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_member_whose_answer_no_leader_has_placed_is_summoned_and_keeps_its_seat() -> Verdict {
    let (mut world, victim) = (vast()?, SEATS - 1);
    world.lose_messages(Box::new(move |from, _, message| {
        from == victim && matches!(message, Message::Answer(_))
    }));
    let next = world.history.epoch().next();
    world.call_close();
    wait(&mut world, "half have summoned it", |world| sent(world, "RollCall") > SEATS as u64 / 2)?;
    world.heal_network();
    wait_for_epoch(&mut world, next)?;
    assert!(world.stake(victim) > 0);
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn every_seat_reads_as_voting_although_its_site_is_in_no_qc() -> Verdict {
    let mut world = vast()?;
    world.lose_messages(Box::new(|from, to, message| {
        (from % SITES == 0 || to % SITES == 0) && matches!(message, Message::Sum(..))
    }));
    world.run_for(seconds(40))?;
    for _ in 0..40 {
        world.run_for(seconds(1))?;
        let status = world.status(SEATS - 1).expect("running");
        assert!(status.committee.iter().all(|seat| seat.activity == Activity::Voting));
    }
    Ok(())
}
