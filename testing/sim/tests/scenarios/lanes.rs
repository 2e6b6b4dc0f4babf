//! Lanes under load, in three sites, while hubs die or lie.

use epochal_sim::{Load, Report, Verdict};

/// Twenty-four equal seats, so the first hubs are validators 0, 1 and 2, and the next are 3, 4 and 5. Every batch is coded.
fn run(seed: u64, events: &[&str]) -> Verdict<Report> {
    let network = "--validators 24 --stakes 10 --round-trip-ms 80 --tune lanes=true,direct_bytes=0";
    let load = "--clients 200 --accounts 10000 --rate 1000 --seconds 8";
    let events = String::from_iter(events.iter().map(|event| format!(" --event {event}")));
    let report = Load::from_flags(&format!("{network} {load} --seed {seed}{events}")).run()?;
    assert!(report.unresolved() == 0 && report.coverage.count("JoinedFromBatches") > 0, "{report}");
    Ok(report)
}

fn no_transfer_waits(ms: f64, events: &[&str]) -> Verdict {
    for seed in 0..4 {
        let report = run(seed, events)?;
        assert!(report.whole.max_ms < ms, "seed {seed}: {report}");
    }
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn blocks_are_only_named_and_no_batch_is_lacking() -> Verdict {
    let report = run(0, &[])?;
    let count = |what| report.coverage.count(what);
    assert!(count("LackedBatch") + count("RebuiltFromShards") + count("FetchedBlock") == 0, "{report}");
    assert!(report.whole.max_ms < 350.0, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn batches_that_miss_a_close_are_named_in_the_next_epoch_though_their_hub_has_left() -> Verdict {
    no_transfer_waits(750.0, &["500,leave,0", "3000,close-epoch"])
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_hub_that_dies_and_one_that_freezes_are_replaced_within_a_second() -> Verdict {
    no_transfer_waits(1000.0, &["2000,kill,0", "5000,pause,1"])
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn hubs_that_hide_their_batches_from_voters_unseat_no_leader() -> Verdict {
    for seed in 0..4 {
        let report =
            run(seed, &["1000,lie,0,hide-batches", "1000,lie,1,hide-batches", "1000,lie,2,hide-batches"])?;
        let count = |what| report.coverage.count(what);
        assert!(count("LackedBatch") > 0 && report.timeouts == 0 && report.whole.max_ms < 750.0, "{report}");
    }
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_site_whose_hubs_all_censor_is_served_by_the_leaders() -> Verdict {
    no_transfer_waits(2000.0, &["1000,lie,0,censor", "1000,lie,3,censor", "1000,lie,6,censor"])
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn silent_relays_that_claim_to_lack_every_batch_hold_no_transfer_for_two_seconds() -> Verdict {
    let lies = |liar| ["silent-relay", "lack-batches"].map(|lie| format!("1000,lie,{liar},{lie}"));
    let events = Vec::from_iter((10..17).flat_map(lies));
    for seed in 0..4 {
        let report = run(seed, &Vec::from_iter(events.iter().map(String::as_str)))?;
        assert!(report.whole.max_ms < 2000.0 && report.whole.p99_ms < 450.0, "seed {seed}: {report}");
    }
    Ok(())
}

/// A leader would have to send each site 38 Mbit/s, and a hub sends a third of that.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn hubs_carry_a_load_that_is_too_much_for_one_leaders_links() -> Verdict {
    let network = "--validators 24 --stakes 10 --round-trip-ms 80 --long-haul-mbit 30";
    let load = "--clients 200 --accounts 10000 --rate 30000 --seconds 3";
    let run = |lanes| Load::from_flags(&format!("{network} {load} --tune lanes={lanes}")).run();
    let (with, without) = (run(true)?, run(false)?);
    assert!(with.whole.p99_ms < 400.0 && without.whole.p99_ms > 1000.0, "{with}{without}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn nodes_stay_with_their_hubs_when_twice_the_capacity_is_offered() -> Verdict {
    let network = "--validators 9 --cores 4 --cpu-percent 400 --cache-mib 512 --round-trip-ms 80";
    let load = "--clients 300 --accounts 20000 --rate 120000 --seconds 8 --warm-up 0 --drain 0";
    let report = Load::from_flags(&format!("{network} {load} --tune lanes=true")).run()?;
    let sent = |kind: &str| report.messages_per_s.get(kind).copied().unwrap_or(0.0);
    assert!(report.unresolved() > 200_000, "that was no overload\n{report}");
    assert!(sent("Forward") < sent("ForHub") / 20.0, "{report}");
    Ok(())
}
