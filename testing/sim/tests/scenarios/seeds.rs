//! Whole runs, drawn from seeds.

use std::sync::mpsc;

use epochal_sim::{Campaign, Digest, Family, Trace, Verdict, run_handovers, run_seed};

fn campaign(family: Family, seeds: std::ops::Range<u64>) -> Campaign {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let campaign = Campaign::run(family, seeds, cores, |_, _| ());
    assert_eq!(campaign.failures, []);
    campaign
}

fn story(seed: u64) -> Verdict<Vec<String>> {
    let (sender, lines) = mpsc::channel();
    run_seed(seed, Trace::to(move |line| sender.send(line).expect("still listening"), true))?;
    Ok(lines.into_iter().collect())
}

#[test]
fn a_seed_tells_the_same_story_every_time_and_no_other_seeds() -> Verdict {
    let stories = || (0..5).map(story).collect::<Verdict<Vec<_>>>();
    let first = stories()?;
    assert!(first.iter().map(Vec::len).sum::<usize>() > 5 * 1000);
    assert!(first == std::thread::spawn(stories).join().expect("no panic")?);
    assert!(first.windows(2).all(|pair| pair[0] != pair[1]));
    Ok(())
}

#[test]
fn a_seed_has_the_same_digest_every_time_and_no_other_seeds() {
    let digests = || [0, 1].map(Digest::of);
    let first = digests();
    assert!(first.iter().all(|digest| digest.verdict.is_ok() && digest.actions > 1000), "{first:?}");
    assert_eq!(first, std::thread::spawn(digests).join().expect("no panic"));
    assert_ne!(first[0].hash, first[1].hash);
}

#[test]
fn a_few_seeds_pass() {
    assert_eq!(campaign(Family::Small, 0..12).passed, 12);
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn networks_heal_from_storms_of_rot_and_read_errors_at_every_node() {
    assert_eq!(campaign(Family::Rot, 0..30).passed, 30);
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_fixed_set_of_seeds_passes_and_reaches_everything() {
    let missing: Vec<_> = campaign(Family::Small, 0..1000).coverage.missing().collect();
    assert!(missing.is_empty(), "never reached: {missing:?}");
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn fifty_handovers_pass_with_churn_and_faults() -> Verdict {
    run_handovers(0, 50, Trace::from_environment(), |_| ()).map(drop)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn seeds_of_forty_validators_pass() {
    assert_eq!(campaign(Family::Forty, 0..32).passed, 32);
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn seeds_of_a_hundred_and_fifty_validators_pass() {
    assert_eq!(campaign(Family::HundredAndFifty, 0..4).passed, 4);
}

#[test]
fn a_few_seeds_with_traders_pass() {
    assert_eq!(campaign(Family::Settlement, 0..3).passed, 3);
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn seeds_with_traders_pass_and_reach_every_operation_and_refusal() {
    let coverage = campaign(Family::Settlement, 0..200).coverage;
    let kinds = "transfer return issue redeem hold accept reject expire bond message net_credit net_debit";
    let refusals = "Late UnknownCurrency NotIssuer NoIssuer DecimalsFixed UnknownHold NotPayee HoldResolved HoldExpired \
                    TermsDiffer DebitsFrozen CreditsFrozen AccountClosed NotEmpty UnknownPayment Overflow QuotaExceeded \
                    WrongRecipients NotProved ReturnTooLarge AbovePaymentCap AboveDailyCap NotApproved NotApprover NotQueued \
                    PayeeBacklog";
    let expected = (kinds.split(' ').map(|kind| format!("moved by {kind}")))
        .chain(refusals.split(' ').map(|refusal| format!("refused as {refusal}")))
        .chain(["hold resolved in a later epoch", "currencies exchanged", "day ended"].map(String::from));
    let missing: Vec<_> = expected.filter(|what| coverage.count(what) == 0).collect();
    assert!(missing.is_empty(), "never reached: {missing:?}");
}

#[test]
fn a_few_seeds_with_changes_of_keys_and_rules_pass() {
    assert_eq!(campaign(Family::Administration, 0..3).passed, 3);
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn seeds_with_changes_of_keys_and_rules_pass_and_reach_every_outcome() {
    let [by_chance, hurried] =
        [Family::Administration, Family::NewKeys].map(|family| campaign(family, 0..100).coverage);
    let of_keys = ["operator key", "recovery key"].into_iter().flat_map(|key| {
        ["scheduled", "done", "NotDue", "Disputed"].map(|outcome| format!("{key}: {outcome}"))
    });
    let others = [
        "cancellation: done",
        "upholding: done",
        "upholding: NoKeyChange",
        "rules: done",
        "rules: InvalidRules",
        "rekeying: done",
    ];
    let missing: Vec<_> =
        of_keys.chain(others.map(String::from)).filter(|what| by_chance.count(what) == 0).collect();
    assert!(missing.is_empty(), "never reached: {missing:?}");
    assert!(hurried.count("client told WrongKey by a node that is behind") > 0);
}
