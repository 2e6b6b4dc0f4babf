use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::*;

use crate::office::{Office, TRUSTING_SECONDS, statement};

const NOW: Time = Time(10_000_000);

fn pinned_at(office: &Office) -> Trust {
    Trust::new(office.checkpoint.checkpoint.clone()).unwrap()
}

fn hear(trust: &mut Trust, line: &[Office]) -> Result<(), Distrust> {
    line.iter().try_for_each(|office| trust.hear(office.checkpoint.clone(), NOW).map(drop))
}

#[test]
fn trust_moves_one_checkpoint_at_a_time_and_never_back() {
    let founders = Office::founders(0);
    let (line, mut trust) = (founders.line(0, 3), pinned_at(&founders));
    assert_eq!(hear(&mut trust, &line[1..]), Err(Distrust::Behind { needs: Epoch(1) }));
    hear(&mut trust, &line).unwrap();
    assert_eq!(trust.hear(line[0].checkpoint.clone(), NOW), Ok(false));
    assert_eq!(trust.hear(founders.checkpoint, NOW), Ok(false));
    assert_eq!(trust.committee().epoch(), Epoch(4));
}

#[test]
fn only_the_latest_committee_seals_anything() {
    let founders = Office::founders(0);
    let (line, mut trust) = (founders.line(0, 2), pinned_at(&founders));
    assert!(trust.open(&founders.seal(0), NOW).is_ok());
    assert_eq!(trust.open(&line[0].seal(0), NOW), Err(Distrust::Behind { needs: Epoch(1) }));
    hear(&mut trust, &line).unwrap();
    assert_eq!(trust.open(&founders.seal(0), NOW), Err(Distrust::Retired { sealed: Epoch(1) }));
    assert!(trust.open(&line[1].seal(0), NOW).is_ok());
    let usurped = Seal::Commit(Arc::new(line[0].certify(line[1].ballot(0))));
    assert_eq!(trust.open(&usurped, NOW), Err(Invalid::Signature.into()));
}

#[test]
fn a_checkpoint_seals_its_own_statement_and_no_other() {
    let trust = pinned_at(&Office::founders(0).successor(0));
    let opens =
        |epoch, branch| trust.open(&Seal::Checkpoint(Arc::new(statement(Epoch(epoch), branch))), NOW).is_ok();
    assert_eq!([opens(1, 0), opens(1, 1), opens(0, 0), opens(2, 0)], [true, false, false, false]);
}

#[test]
fn a_rival_history_of_any_length_stops_trust_with_evidence() {
    let founders = Office::founders(0);
    for (ours, theirs) in [(3, 1), (2, 2), (1, 3)] {
        let (mut trust, line, rival) =
            (pinned_at(&founders), founders.line(0, ours), founders.line(1, theirs));
        hear(&mut trust, &line).unwrap();
        let Err(Distrust::Conflict(conflict)) = hear(&mut trust, &rival) else { panic!("no conflict") };
        let signers = conflict.parent.next_committee().unwrap();
        assert!(
            conflict.ours.clone().verify(&signers).is_ok() && conflict.rival.clone().verify(&signers).is_ok()
        );
        assert!(matches!(trust.open(&line[ours - 1].seal(0), NOW), Err(Distrust::Conflict(_))));
    }
}

#[test]
fn a_rival_met_above_the_fork_leads_back_to_it() {
    let founders = Office::founders(0);
    let mut trust = pinned_at(&founders);
    hear(&mut trust, &founders.line(0, 2)).unwrap();
    assert_eq!(hear(&mut trust, &founders.line(1, 3)[2..]), Err(Distrust::Diverges { from: Epoch(1) }));
}

#[test]
fn a_rival_that_no_quorum_signed_stops_nothing() {
    let founders = Office::founders(0);
    let mut trust = pinned_at(&founders);
    hear(&mut trust, &founders.line(0, 1)).unwrap();
    let forged = Office::founders(1).certify(founders.successor(1).checkpoint.checkpoint);
    assert_eq!(trust.hear(forged, NOW), Err(Invalid::Signature.into()));
    assert_eq!(trust.check(NOW), Ok(()));
}

#[test]
fn a_pinned_checkpoint_overrides_a_rival_of_any_length() {
    let founders = Office::founders(0);
    let line = founders.line(0, 2);
    let mut trust = pinned_at(&line[1]);
    for rival in founders.line(1, 5) {
        assert_ne!(trust.hear(rival.checkpoint.clone(), NOW), Ok(true));
        assert!(trust.open(&rival.seal(1), NOW).is_err());
    }
    assert!(trust.open(&line[1].seal(0), NOW).is_ok());
}

#[test]
fn trust_expires_unless_it_is_renewed_and_says_how_to_start_again() {
    let founders = Office::founders(0);
    let (next, mut trust) = (founders.successor(0), pinned_at(&founders));
    let limit = Time(0) + Duration::from_secs(TRUSTING_SECONDS);
    let expired = trust.hear(next.checkpoint.clone(), limit.next()).unwrap_err();
    assert_eq!(expired, Distrust::Expired { epoch: Epoch(0) });
    assert!(expired.to_string().contains("get the digest of a recent one"));
    assert_eq!(trust.open(&founders.seal(0), limit.next()), Err(expired));

    assert_eq!(trust.hear(next.checkpoint, limit), Ok(true));
    assert_eq!(trust.check(limit.next()), Ok(()));
}

#[test]
fn resumed_trust_is_still_open_to_evidence_and_needs_an_unbroken_chain() {
    let founders = Office::founders(0);
    let kept =
        |offices: &[&Office]| offices.iter().map(|office| Arc::new(office.checkpoint.clone())).collect();
    let line = founders.line(0, 2);
    assert!(Trust::resume(kept(&[&founders, &line[1]])).is_err());
    let mut trust = Trust::resume(kept(&[&founders, &line[0], &line[1]])).unwrap();
    assert!(trust.open(&line[1].seal(0), NOW).is_ok());
    assert!(matches!(hear(&mut trust, &founders.line(1, 1)), Err(Distrust::Conflict(_))));
}
