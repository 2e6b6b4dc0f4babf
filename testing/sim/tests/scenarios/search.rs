//! The adversary that searches, and what it has found.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::path::Path;
use std::rc::Rc;

use epochal_replica::Message;
use epochal_sim::search::{Budget, Measure, Search, Strategy, Trial};
use epochal_sim::{MachineId, Plan, Trace, Verdict, seconds};

use crate::script::*;

#[test]
#[ignore = "for toy signatures, with which it takes about a minute"]
fn a_short_search_finds_nothing() {
    let mut search = Search::new(0, Vec::new());
    search.run(Budget::Steps(3_000_000), 1);
    if let Some((strategy, trial)) = search.finding.as_deref() {
        panic!("{:?}\nSave this as FILE, and run `fast search --replay FILE`:\n{strategy}", trial.verdict);
    }
    // An adversary whose messages had all become invalid would find nothing too.
    for measure in [Measure::Close, Measure::Evidence, Measure::Certified, Measure::Memory, Measure::Relay] {
        assert!(search.champion(measure).is_some_and(|best| best.1.scores.worst(measure) > 0), "{measure:?}");
    }
}

#[test]
#[ignore = "for toy signatures, with which these were found"]
fn no_strategy_that_was_kept_breaks_anything() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/strategies");
    let mut broken = Vec::new();
    for file in std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()) {
        let strategy: Strategy = std::fs::read_to_string(&file).unwrap().parse().unwrap();
        if let Err(violation) = Trial::run(&strategy, Trace::from_environment()).verdict {
            broken.push((file.file_name().map(ToOwned::to_owned), violation));
        }
    }
    assert!(broken.is_empty(), "{broken:?}");
}

/// A fault that was never injected would break nothing either.
#[test]
#[ignore = "for toy signatures, like the other strategies"]
fn a_strategy_can_change_keys_frame_a_validator_and_roll_one_back() -> Verdict {
    let run = |strategy: &str| {
        let trial = Trial::run(&strategy.parse().expect("it is a strategy"), Trace::from_environment());
        trial.verdict.map(|()| trial.coverage)
    };
    let coverage = run(include_str!("../strategies/new-and-retired-keys.toml"))?;
    for what in ["given its next node key", "honest validator accused", "asked to change its stake"] {
        assert_eq!(coverage.count(what), 1, "{what}");
    }
    // Every trial sets the first validator's link once.
    assert_eq!(coverage.count("link delayed"), 3);
    let coverage = run(include_str!("../strategies/roll-back.toml"))?;
    assert_eq!(coverage.count("old data and keys restored"), 1);
    for (of, what) in [("cosigner", "had its cosigner restored"), ("memory", "cloned")] {
        let strategy = include_str!("../strategies/roll-back.toml");
        let coverage = run(&strategy.replace("age = 10", &format!("age = 10, of = \"{of}\"")))?;
        assert_eq!(coverage.count(what), 1, "{what}");
    }
    Ok(())
}

/// Byzantine leaders can make rounds slow and views fail, and both lengthen the view timeout. With no ceiling, their
/// later views were waited out for 5 to 14 s each. A strategy belongs to one build, so this tries several seeds.
#[test]
#[ignore = "for toy signatures, with which it was found"]
fn byzantine_leaders_cannot_lengthen_their_own_timeouts() -> Verdict {
    (0..25).try_for_each(|seed| {
        let strategy = include_str!("../strategies/backed-off-views.toml")
            .replace("seed = 9", &format!("seed = {seed}"));
        Trial::run(&strategy.parse().expect("it is a strategy"), Trace::from_environment()).verdict
    })
}

/// The longest stall that a kept strategy causes with each of these many seeds, in milliseconds, shortest first.
fn stalls(strategy: &str, seeds: u32) -> Verdict<Vec<u64>> {
    let mut stalls = Vec::new();
    for seed in 0..seeds {
        let reseed = |line: &str| {
            if line.starts_with("setting.seed") {
                format!("setting.seed = {seed}\n")
            } else {
                format!("{line}\n")
            }
        };
        let strategy = strategy.lines().map(reseed).collect::<String>().parse().expect("it is a strategy");
        let trial = Trial::run(&strategy, Trace::from_environment());
        trial.verdict?;
        stalls.push(trial.scores.worst(Measure::Stall));
    }
    stalls.sort_unstable();
    Ok(stalls)
}

#[test]
#[ignore = "for toy signatures, with which it was found"]
fn a_qc_that_a_timeout_brings_to_a_slow_voter_costs_no_views() -> Verdict {
    let stalls = stalls(include_str!("../strategies/qc-whispered-in-a-timeout.toml"), 8)?;
    assert!(stalls.iter().all(|&stall| stall < 4000), "{stalls:?}");
    Ok(())
}

/// The Byzantine leader never yields, so its turn takes about two seconds.
#[test]
#[ignore = "for toy signatures, with which it was found"]
fn a_distant_validator_that_a_leader_leaves_out_catches_up_in_time_for_the_next() -> Verdict {
    let strategy = include_str!("../strategies/blocks-kept-from-a-needed-voter.toml")
        .replace("epoch_seconds = 3", "epoch_seconds = 0")
        .replace("slow_link_ms = 40", "slow_link_ms = 100");
    let stalls = stalls(&strategy, 8)?;
    assert!(stalls.iter().all(|&stall| stall < 4000), "{stalls:?}");
    Ok(())
}

/// Epochs are so short here that the Byzantine validator can lead twice in a row, for over two seconds each time.
#[test]
#[ignore = "for toy signatures, with which it was found"]
fn blocks_that_are_kept_from_a_needed_voter_cost_little_more_than_the_leaders_own_turns() -> Verdict {
    let stalls = stalls(include_str!("../strategies/blocks-kept-from-a-needed-voter.toml"), 8)?;
    assert!(stalls.iter().all(|&stall| stall < 7000), "{stalls:?}");
    Ok(())
}

/// Two defences each suffice here: later servers are drawn by stake, and one that was silent no longer counts as near.
/// So this fails only if both are broken. Other tests cover each alone.
#[test]
#[ignore = "for toy signatures, with which it was found"]
fn silent_history_servers_that_seem_near_do_not_each_cost_a_wait() -> Verdict {
    let stalls = stalls(include_str!("../strategies/near-and-silent-history-servers.toml"), 15)?;
    assert!(stalls[stalls.len() / 2] < 8000, "{stalls:?}");
    Ok(())
}

#[test]
#[ignore = "for toy signatures, with which it was found"]
fn relays_that_drop_their_shards_do_not_make_each_round_longer_than_the_last() -> Verdict {
    let stalls = stalls(include_str!("../strategies/silent-relays-and-an-early-flood.toml"), 7)?;
    assert!(stalls[stalls.len() / 2] < 6000, "{stalls:?}");
    Ok(())
}

#[test]
#[ignore = "for toy signatures, with which it was found"]
fn members_that_flood_the_next_leader_do_not_fill_a_term_of_small_blocks() -> Verdict {
    let stalls = stalls(include_str!("../strategies/deaf-members-that-flood.toml"), 11)?;
    assert!(stalls[stalls.len() / 2] < 10_000, "{stalls:?}");
    Ok(())
}

#[test]
#[ignore = "for toy signatures, with which it was found"]
fn two_restarts_in_a_row_stall_a_bare_quorum_for_under_ten_seconds_after_the_last() -> Verdict {
    let stalls = stalls(include_str!("../strategies/two-restarts-in-a-row.toml"), 3)?;
    assert!(stalls.iter().all(|&stall| stall < 10_000), "{stalls:?}");
    Ok(())
}

/// The longest stall, with the strategy's own seed.
fn stall_with_one_restart(edit: impl Fn(&str) -> String) -> Verdict<u64> {
    let strategy = edit(include_str!("../strategies/one-restart-in-a-roll-call.toml"));
    let trial = Trial::run(&strategy.parse().expect("it is a strategy"), Trace::from_environment());
    trial.verdict.map(|()| trial.scores.worst(Measure::Stall))
}

#[test]
#[ignore = "for toy signatures, with which it was found"]
fn one_restart_in_a_roll_call_stalls_the_log_for_under_ten_seconds() -> Verdict {
    for from in 53..63 {
        let stall =
            stall_with_one_restart(|strategy| strategy.replace("from = 53", &format!("from = {from}")))?;
        assert!(stall < 10_000, "{stall}");
    }
    Ok(())
}

/// The views that fail meanwhile raise the ceiling on a turn.
#[test]
#[ignore = "for toy signatures, with which it was found"]
fn one_restart_among_failing_views_stalls_the_log_for_under_ten_seconds() -> Verdict {
    let stalls = stalls(include_str!("../strategies/one-restart-among-failing-views.toml"), 8)?;
    assert!(stalls.iter().all(|&stall| stall < 10_000), "{stalls:?}");
    Ok(())
}

#[test]
#[ignore = "for toy signatures, with which it was found"]
fn one_restart_shortly_before_a_close_holds_a_transfer_for_under_ten_seconds() -> Verdict {
    let stalls = stalls(include_str!("../strategies/one-restart-before-a-close.toml"), 8)?;
    assert!(stalls.iter().all(|&stall| stall < 10_000), "{stalls:?}");
    Ok(())
}

#[test]
#[ignore = "for toy signatures, with which it was found"]
fn without_that_restart_its_attacker_does_not_stall_the_log_so_long() -> Verdict {
    let stall = stall_with_one_restart(|strategy| {
        strategy.replace("{ during = { from = 53, length = 1 }, power_loss = true, victim = 0 }", "")
    })?;
    assert!(stall < 10_000, "{stall}");
    Ok(())
}

/// With no limit on what the adversary holds back, this took gigabytes of the simulator's own memory.
#[test]
#[ignore = "for toy signatures, with which it takes several seconds"]
fn a_trial_holds_only_so_many_messages_back() -> Verdict {
    let strategy = include_str!("../strategies/answers-held-back.toml").parse().expect("it is a strategy");
    let trial = Trial::run(&strategy, Trace::from_environment());
    assert!((200..300).contains(&(trial.footprint >> 20)), "{} MiB", trial.footprint >> 20);
    trial.verdict
}

#[test]
fn a_replaying_validator_asks_each_silent_peer_only_once() -> Verdict {
    const LAGGARD: MachineId = 0;
    const SILENT: std::ops::Range<MachineId> = 1..3;
    let mut plan = Plan { audit: 0, ..Plan::calm(&[10; 7]) };
    plan.tuning.far_blocks = 2;
    let mut world = running(plan)?;
    let wasted = Rc::new(Cell::new(0));
    for _ in 0..16 {
        world.lose_messages(Box::new(|_, to, _| to == LAGGARD));
        world.run_for(seconds(1) / 4)?;
        let count = wasted.clone();
        world.lose_messages(Box::new(move |from, to, message| {
            let is_wasted = SILENT.contains(&to) && matches!(message, Message::FetchEntries { .. });
            count.set(count.get() + usize::from(is_wasted && from == LAGGARD));
            is_wasted
        }));
        settle(&mut world, Some(LAGGARD))?;
    }
    assert!(world.coverage.count("ReplayEnded") >= 10, "it seldom had to replay");
    assert!(wasted.get() <= SILENT.len(), "{} requests went to silent peers", wasted.get());
    Ok(())
}

/// The laggard hears no proposal, so it has to fetch every block. Every QC that it sees names the silent voters too.
#[test]
fn a_validator_that_fetches_blocks_seldom_asks_a_silent_voter_again() -> Verdict {
    const LAGGARD: MachineId = 0;
    const SILENT: std::ops::Range<MachineId> = 1..3;
    let mut world = running(Plan { audit: 0, ..Plan::calm(&[10; 7]) })?;
    let (asked, wasted) = (Rc::new(RefCell::new(BTreeSet::new())), Rc::new(Cell::new(0)));
    let (requests, count) = (asked.clone(), wasted.clone());
    world.lose_messages(Box::new(move |from, to, message| match message {
        Message::FetchBlocks { newest, .. } if from == LAGGARD => {
            requests.borrow_mut().insert((to, *newest));
            count.set(count.get() + usize::from(SILENT.contains(&to)));
            SILENT.contains(&to)
        }
        Message::Block(block) if to == LAGGARD => {
            !requests.borrow().contains(&(from, block.header().reference()))
        }
        _ => false,
    }));
    world.run_until("it has asked for many blocks", seconds(60), |_| asked.borrow().len() >= 200)?;
    assert!(wasted.get() <= 10, "{} of 200 requests went to silent peers", wasted.get());
    Ok(())
}
