//! Checks that each model holds as designed, and fails in the stated way under each weakening.
//!
//! With no argument it runs every case. Given part of a name, it runs those cases and shows traces.

mod block_time;
mod cases;
mod closing;
mod disaster;
mod endorsing;
mod explore;
mod fences;
mod gains;
mod gateway;
mod gateway_import;
mod halves;
mod hearing;
mod history;
mod importing;
mod keys;
mod naming;
mod node_keys;
mod only_holder;
mod outboxes;
mod renewal;
mod restart;
mod roll_call;
mod seating;
mod stamps;
mod stand_in;
mod summons;
mod trust;
mod unbonding;
mod vouching;
mod witness;

use std::{env, process::ExitCode};

use cases::Cases;
use explore::STALL;

fn main() -> ExitCode {
    let mut cases = Cases::named(env::args().nth(1));
    check_roll_call(&mut cases);
    check_summons(&mut cases);
    check_seating(&mut cases);
    check_gains(&mut cases);
    check_node_keys(&mut cases);
    check_stand_in(&mut cases);
    check_endorsing(&mut cases);
    check_keys(&mut cases);
    check_block_time(&mut cases);
    check_unbonding(&mut cases);
    check_closing(&mut cases);
    check_restart(&mut cases);
    check_stamps(&mut cases);
    check_halves(&mut cases);
    check_only_holder(&mut cases);
    check_fences(&mut cases);
    check_history(&mut cases);
    check_disaster(&mut cases);
    check_witness(&mut cases);
    check_trust(&mut cases);
    check_renewal(&mut cases);
    check_vouching(&mut cases);
    check_hearing(&mut cases);
    check_naming(&mut cases);
    check_gateway(&mut cases);
    check_gateway_import(&mut cases);
    check_outboxes(&mut cases);
    check_importing(&mut cases);
    if cases.run() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn check_roll_call(cases: &mut Cases) {
    use roll_call::{Flaw::*, RollCall, SHUT_OUT, UNSOUND};
    cases.check("roll_call", RollCall(None), None);
    for (flaw, failure) in [
        (FewCloses, SHUT_OUT),
        (CloseAtGrace, SHUT_OUT),
        (AnswerNotForwarded, STALL),
        (WaitForAll, STALL),
        (SeatUnanswered, UNSOUND),
        (AnswerOutlastsTrust, UNSOUND),
        (LeaveRegardless, UNSOUND),
    ] {
        cases.check(&format!("roll_call/{flaw:?}"), RollCall(Some(flaw)), Some(failure));
    }
}

fn check_seating(cases: &mut Cases) {
    use seating::{
        Flaw::*, HASTY, HELD, RETRAPPED, SHRUNK, STRANDED, Seating, TAKEOVER, TRAPPED, UNREMOVED, UNREPLACED,
        USURPED,
    };
    cases.check("seating", Seating(None, 0), None);
    cases.check("seating, with spare stake", Seating(None, seating::SPARE), None);
    cases.check("seating/SpareForEach", Seating(Some(SpareForEach), seating::SPARE), Some(UNREPLACED));
    for (flaw, failure) in [
        (NoCeiling, TAKEOVER),
        (CeilingIsAShare, HELD),
        (RemovalKeepsCeiling, TAKEOVER),
        (RemovalKeepsRequest, TAKEOVER),
        (LeaveDodgesRemoval, TAKEOVER),
        (RemovalDoesNotWait, UNREPLACED),
        (RisesIgnored, UNREPLACED),
        (WaitForRisesOnce, SHRUNK),
        (SmallRisesIgnored, UNREPLACED),
        (AbsentLeaversGo, SHRUNK),
        (CapDoesNotFollow, RETRAPPED),
        (RetiredKeysEvict, USURPED),
        (WaitForEver, TRAPPED),
        (NeverWait, HASTY),
        (OverdueNeedsNoQuorum, STRANDED),
        (MemberOrder, HASTY),
        (RekeyingLiftsRemoval, UNREMOVED),
        (RekeyingAgesLeaves, HASTY),
    ] {
        cases.check(&format!("seating/{flaw:?}"), Seating(Some(flaw), 0), Some(failure));
    }
}

fn check_stand_in(cases: &mut Cases) {
    use stand_in::{Flaw::*, NEVER_NAMED, StandIn, TAKEN_UNSEEN};
    cases.check("stand_in", StandIn(None), None);
    for (flaw, failure) in [
        (WaitsForTheCommit, STALL),
        (ProposalNeedsNoProof, TAKEN_UNSEEN),
        (ProofNeedsNoProposal, NEVER_NAMED),
    ] {
        cases.check(&format!("stand_in/{flaw:?}"), StandIn(Some(flaw)), Some(failure));
    }
}

fn check_summons(cases: &mut Cases) {
    use summons::{EARLY, Flaw::*, KEPT_OUT, Summons, UNFIT};
    cases.check("summons", Summons(None), None);
    for (flaw, failure) in [(NoSummons, KEPT_OUT), (OneSummons, EARLY), (AnswerFromAfar, UNFIT)] {
        cases.check(&format!("summons/{flaw:?}"), Summons(Some(flaw)), Some(failure));
    }
}

fn check_gains(cases: &mut Cases) {
    use gains::{BARRED, Flaw::*, Gains, THIRD};
    cases.check("gains", Gains(None, 0), None);
    cases.check("gains, with spare stake", Gains(None, gains::SPARE), None);
    for flaw in [SpareForEach, SpareCoversTheUncalled, SpareIsMadeUp] {
        cases.check(&format!("gains/{flaw:?}"), Gains(Some(flaw), gains::SPARE), Some(THIRD));
    }
    for (flaw, failure) in [
        (NeverWait, THIRD),
        (WaitForAll, BARRED),
        (WaitOnce, THIRD),
        (OnlyUnansweredIsMissing, THIRD),
        (HarmlessGainsAreForgotten, THIRD),
        (WithdrawalsAreForgotten, THIRD),
        (RemovalsAreForgotten, THIRD),
        (ReadmissionEndsTheWait, THIRD),
        (RecoveryKeepsCaps, THIRD),
        (RecoveryKeepsDates, THIRD),
        (OnlyReturnsAreAwaited, THIRD),
    ] {
        cases.check(&format!("gains/{flaw:?}"), Gains(Some(flaw), 0), Some(failure));
    }
}

fn check_node_keys(cases: &mut Cases) {
    use node_keys::{Flaw::*, NodeKeys, SPLIT, STOLEN};
    cases.check("node_keys", NodeKeys(None), None);
    for (flaw, failure) in [(MoveUnanswered, SPLIT), (OldKeyAnswers, STOLEN), (AnswerOutlivesRotation, SPLIT)]
    {
        cases.check(&format!("node_keys/{flaw:?}"), NodeKeys(Some(flaw)), Some(failure));
    }
}

fn check_endorsing(cases: &mut Cases) {
    use endorsing::{Endorsing, Flaw::*, STOLEN, Start::*};
    for start in [Founder, Upgraded, Newcomer] {
        cases.check(&format!("endorsing-{start:?}").to_lowercase(), Endorsing(start, None), None);
    }
    for (flaw, start, failure) in [
        (AnyCosignerWillDo, Founder, STOLEN),
        (FirstAnswerIsTrusted, Newcomer, STOLEN),
        (AnyKeyIntroduces, Upgraded, STOLEN),
        (NamingDoesNotReplace, Founder, STALL),
        (AnyReportIsSeated, Founder, STOLEN),
    ] {
        cases.check(&format!("endorsing/{flaw:?}"), Endorsing(start, Some(flaw)), Some(failure));
    }
}

fn check_block_time(cases: &mut Cases) {
    use block_time::{BlockTime, Flaw::*, GAINS};
    cases.check("block_time", BlockTime(None), None);
    for (flaw, failure) in [(StandsStill, STALL), (DriftOnEachStep, GAINS), (WaitIsCountedAgain, GAINS)] {
        cases.check(&format!("block_time/{flaw:?}"), BlockTime(Some(flaw)), Some(failure));
    }
}

fn check_unbonding(cases: &mut Cases) {
    use unbonding::{EARLY, Flaw::*, Unbonding};
    cases.check("unbonding", Unbonding(None), None);
    for flaw in [EveryEpochCounts, CountsUntilItsClose, CountsAfterItsClose] {
        cases.check(&format!("unbonding/{flaw:?}"), Unbonding(Some(flaw)), Some(EARLY));
    }
}

fn check_keys(cases: &mut Cases) {
    use keys::{DISCARDED, Flaw::*, Keys, LINGERS};
    cases.check("keys", Keys(None), None);
    for (flaw, failure) in [
        (AnswerBeforeWrite, DISCARDED),
        (AnswerAnyEpoch, DISCARDED),
        (AnswerKeptWithData, DISCARDED),
        (EraseByEpoch, DISCARDED),
        (EraseAllOthers, DISCARDED),
        (EraseTooFew, LINGERS),
        (KeylessIsSilent, STALL),
    ] {
        cases.check(&format!("keys/{flaw:?}"), Keys(Some(flaw)), Some(failure));
    }
}

fn check_closing(cases: &mut Cases) {
    use closing::{Closing, Flaw::*, LOST, PREMATURE, Role, Role::*};
    const ONE_CHANGE: &[Role] = &[Stayer, Stayer, Leaver, Newcomer];
    const ALL_CHANGE: &[Role] = &[Leaver, Leaver, Leaver, Newcomer, Newcomer, Newcomer];
    const ONE_FAULTY: &[Role] = &[Stayer, Stayer, Leaver, Newcomer, Faulty];
    for (name, roles, liar) in [
        ("closing, one seat changes", ONE_CHANGE, true),
        ("closing, every honest seat changes", ALL_CHANGE, true),
        ("closing, old data or a lost key", ONE_FAULTY, false),
    ] {
        cases.check(name, Closing { roles, liar, flaw: None }, None);
    }
    for (flaw, roles, failure) in [
        (DropBlockEarly, ONE_CHANGE, LOST),
        (CertificateNotSynced, ONE_CHANGE, STALL),
        (SignBeforeCommit, ONE_CHANGE, PREMATURE),
        (SignBeforeSync, ONE_CHANGE, LOST),
        (VoteBeforeSync, ALL_CHANGE, LOST),
        (BareRequest, ONE_CHANGE, STALL),
        (BareSignature, ONE_CHANGE, STALL),
        (OnlyResend, ONE_CHANGE, STALL),
        (KeepCheckpoint, ONE_CHANGE, STALL),
        (EraseBeforeRecord, ONE_CHANGE, STALL),
        (MuteWhileWaiting, ONE_CHANGE, STALL),
        (LeaveEarly, ALL_CHANGE, LOST),
    ] {
        let rules = Closing { roles, liar: true, flaw: Some(flaw) };
        cases.check(&format!("closing/{flaw:?}"), rules, Some(failure));
    }
}

fn check_restart(cases: &mut Cases) {
    use restart::{Flaw::*, Restart, SIGNED_TWICE};
    cases.check("restart, with a liar", Restart { liar: true, flaw: None }, None);
    cases.check("restart, all honest", Restart { liar: false, flaw: None }, None);
    for (flaw, failure) in [
        (SendBeforeRecord, SIGNED_TWICE),
        (NeverOwnReport, STALL),
        (KeyWithoutRecord, SIGNED_TWICE),
        (BelieveClaims, STALL),
        (NoProofOfEntry, STALL),
    ] {
        cases.check(&format!("restart/{flaw:?}"), Restart { liar: true, flaw: Some(flaw) }, Some(failure));
    }
}

fn check_stamps(cases: &mut Cases) {
    use stamps::{FORK, Flaw::*, GoesBack, Stamps};
    const NODE: Stamps = Stamps { goes_back: GoesBack::Node, requests: 4, flaw: None };
    const COSIGNER: Stamps = Stamps { goes_back: GoesBack::Cosigner, requests: 5, flaw: None };
    cases.check("stamps, the node goes back", NODE, None);
    cases.check("stamps, the cosigner goes back", COSIGNER, None);
    // The limit. No state is left that knows of the first vote.
    cases.check("stamps, both go back", Stamps { goes_back: GoesBack::Both, ..NODE }, Some(FORK));
    for (flaw, rules) in [
        (NoCompare, NODE),
        (AskedOnlyAtStart, NODE),
        (OwnDiskIsNotAwaited, COSIGNER),
        (TwoInFlight, NODE),
        (RetryByStamp, NODE),
        (AnswerByStamp, NODE),
        (ReadBeforeSync, NODE),
        (StartFromOwnDisk, NODE),
        (StartFromCosigner, COSIGNER),
        (TieToOwnDisk, NODE),
        (FollowsOwnStamp, NODE),
        (LifeNotSynced, COSIGNER),
        (LocalSaveUnderNewLife, NODE),
    ] {
        cases.check(&format!("stamps/{flaw:?}"), Stamps { flaw: Some(flaw), ..rules }, Some(FORK));
    }
}

fn check_halves(cases: &mut Cases) {
    use halves::{DISCARDED, Flaw::*, Halves, KEY_LOST, LINGERS, SHUT_OUT, SIGNED_TWICE};
    use stamps::GoesBack;
    const NODE: Halves =
        Halves { goes_back: GoesBack::Node, seats_offer: true, overrules: false, flaw: None };
    const OVERRULED: Halves = Halves { overrules: true, ..NODE };
    const COSIGNER: Halves = Halves { goes_back: GoesBack::Cosigner, ..NODE };
    for (name, rules) in [("node", NODE), ("node, with a digest", OVERRULED), ("cosigner", COSIGNER)] {
        cases.check(&format!("halves, one key, an old {name}"), Halves { seats_offer: false, ..rules }, None);
        cases.check(&format!("halves, two keys, an old {name}"), rules, None);
    }
    for (flaw, rules, failure) in [
        (CloseBlanksRecord, NODE, Some(SIGNED_TWICE)),
        (BlankBeforeAdopting, COSIGNER, Some(SIGNED_TWICE)),
        (KeylessBlanksRecord, COSIGNER, Some(SIGNED_TWICE)),
        (LostKeyIsNamed, OVERRULED, Some(SIGNED_TWICE)),
        (SignedInIsIgnored, OVERRULED, Some(SIGNED_TWICE)),
        (SignsBehindRecord, NODE, Some(KEY_LOST)),
        (StartNeedsHalf, NODE, Some(SHUT_OUT)),
        (EraseFromKeyring, NODE, Some(LINGERS)),
        (EraseAllOthers, NODE, Some(DISCARDED)),
        (EarlierEpochIsSigned, Halves { seats_offer: false, ..OVERRULED }, None),
    ] {
        cases.check(&format!("halves/{flaw:?}"), Halves { flaw: Some(flaw), ..rules }, failure);
    }
}

fn check_only_holder(cases: &mut Cases) {
    use only_holder::{Flaw::*, OnlyHolder};
    cases.check("only_holder", OnlyHolder(None), None);
    for flaw in [ErasureOmitsSignature, NextEpochOmitsSignature] {
        cases.check(&format!("only_holder/{flaw:?}"), OnlyHolder(Some(flaw)), Some(STALL));
    }
}

fn check_fences(cases: &mut Cases) {
    use fences::{EQUIVOCATION, Fences, Flaw::*};
    cases.check("fences", Fences(None), None);
    cases.check("fences/NewLifeKeepsTerm", Fences(Some(NewLifeKeepsTerm)), None);
    for flaw in [
        Unfenced,
        LaterProposalIsSaved,
        RetryOpensTerm,
        FenceOpensTerm,
        AnyTermWillDo,
        RetryByHeight,
        NewLifeProposesAgain,
        NewLifeIgnoresClose,
        NextEpochForgetsTerm,
    ] {
        cases.check(&format!("fences/{flaw:?}"), Fences(Some(flaw)), Some(EQUIVOCATION));
    }
}

fn check_witness(cases: &mut Cases) {
    use witness::{FALSE_WITNESS, Flaw::*, Witness};
    const SPLIT: Witness = Witness { is_whole: false, is_evicted: false, flaw: None };
    const WHOLE: Witness = Witness { is_whole: true, ..SPLIT };
    const EVICTED: Witness = Witness { is_evicted: true, ..SPLIT };
    cases.check("witness, a split key", SPLIT, None);
    cases.check("witness, a whole key", WHOLE, None);
    cases.check("witness, an evicted member", EVICTED, None);
    for (flaw, rules) in [
        (ListOutlastsItsEpoch, SPLIT),
        (ListOutlastsItsCosigner, SPLIT),
        (WholeKeyWitnesses, WHOLE),
        (EvictedWitnesses, EVICTED),
    ] {
        let rules = Witness { flaw: Some(flaw), ..rules };
        cases.check(&format!("witness/{flaw:?}"), rules, Some(FALSE_WITNESS));
    }
}

fn check_history(cases: &mut Cases) {
    use history::{ERASED, Flaw::*, History};
    cases.check("history", History(None), None);
    for (flaw, failure) in [
        (SampleAnyRange, ERASED),
        (VouchOnSamples, ERASED),
        (OneArchive, ERASED),
        (TwoArchives, ERASED),
        (VotersAreMargin, ERASED),
        (NoWithdrawal, ERASED),
        (OneVoucher, ERASED),
        (OneClaim, ERASED),
        (OnlyHoldersClaim, STALL),
    ] {
        cases.check(&format!("history/{flaw:?}"), History(Some(flaw)), Some(failure));
    }
}

fn check_disaster(cases: &mut Cases) {
    use disaster::{Disaster, Flaw::*, LOST};
    cases.check("disaster", Disaster(None), None);
    for flaw in [
        ReportBeforeErasing,
        OfferedKeyIsKept,
        KeylessWitness,
        OnlyOldWitnesses,
        OnlyNewWitnesses,
        CloseIsGivenUp,
        OneWitness,
    ] {
        cases.check(&format!("disaster/{flaw:?}"), Disaster(Some(flaw)), Some(LOST));
    }
}

fn check_renewal(cases: &mut Cases) {
    use renewal::{Flaw::*, Renewal, STALE_ANSWER, UNDONE};
    cases.check("renewal", Renewal(None), None);
    for (flaw, failure) in [
        (UncomparedPasses, STALE_ANSWER),
        (CheckedOnlyAtStart, STALE_ANSWER),
        (MatchCoversEarlierAnswers, STALE_ANSWER),
        (TrustIsReadFirst, STALE_ANSWER),
        (RecordedFirst, STALE_ANSWER),
        (PositionIsUnlocked, UNDONE),
    ] {
        cases.check(&format!("renewal/{flaw:?}"), Renewal(Some(flaw)), Some(failure));
    }
}

fn check_vouching(cases: &mut Cases) {
    use vouching::{DECEIVED, Flaw::*, STOPPED, Vouching};
    const HALF: Vouching = Vouching {
        forgers: &[1, 3],
        banks_move: true,
        has_two_observers: false,
        is_overdue: false,
        hears_an_honest_node: false,
        flaw: None,
    };
    const MOST: Vouching = Vouching { forgers: &[1, 2, 3], banks_move: false, ..HALF };
    const ASLEEP: Vouching = Vouching { is_overdue: true, ..MOST };
    const OUTSIDERS: Vouching = Vouching { has_two_observers: true, ..MOST };
    const HEARD: Vouching = Vouching { hears_an_honest_node: true, ..MOST };
    cases.check("vouching, half forge", HALF, None);
    cases.check("vouching, most forge for a client that has slept", ASLEEP, None);
    cases.check("vouching, most forge from outside the profile", OUTSIDERS, None);
    cases.check("vouching, most forge and one honest node is heard", HEARD, None);
    // The limits. A client that outlives half of its endpoints must believe somebody else.
    cases.check("vouching, most forge just after an early close", MOST, Some(DECEIVED));
    cases.check(
        "vouching, most forge and banks move",
        Vouching { banks_move: true, ..ASLEEP },
        Some(DECEIVED),
    );
    for (flaw, rules, failure) in [
        (HalfStandsIn, HALF, DECEIVED),
        (AnyMemberStandsIn, HALF, DECEIVED),
        (AnyoneUnlists, ASLEEP, DECEIVED),
        (RejectionLowersTheCount, HALF, DECEIVED),
        (SilenceDeparts, ASLEEP, DECEIVED),
        (HeadsAlone, HALF, STOPPED),
        (HalfIsAQuorum, HALF, DECEIVED),
        (QuorumAlone, OUTSIDERS, DECEIVED),
        (OverdueQuorum, ASLEEP, DECEIVED),
        (ClaimsCount, HALF, DECEIVED),
        (QuorumIsNotChallenged, HEARD, DECEIVED),
    ] {
        cases.check(&format!("vouching/{flaw:?}"), Vouching { flaw: Some(flaw), ..rules }, Some(failure));
    }
}

fn check_trust(cases: &mut Cases) {
    use trust::{Exposure, Flaw::*, KEY_LOST, LED_AWAY, MISLED, STOPPED, Trust};
    const VALIDATOR: Trust = Trust { is_validator: true, exposure: Exposure::Checkpoint, flaw: None };
    const HEARD: Trust = Trust { exposure: Exposure::Heard, ..VALIDATOR };
    const FALSE_CLOSE: Trust = Trust { exposure: Exposure::Close, ..VALIDATOR };
    cases.check("trust, a client", Trust { is_validator: false, ..VALIDATOR }, None);
    cases.check("trust, a validator", VALIDATOR, None);
    cases.check("trust, a validator that hears its committee", HEARD, None);
    cases.check("trust/FirstIsFollowed", Trust { flaw: Some(FirstIsFollowed), ..HEARD }, Some(LED_AWAY));
    // The limit. Whether or not a validator believes what it has signed, retired keys can make that the wrong choice.
    cases.check("trust, a validator that signs a false close", FALSE_CLOSE, Some(MISLED));
    cases.check(
        "trust/SignaturePinsNothing",
        Trust { flaw: Some(SignaturePinsNothing), ..FALSE_CLOSE },
        Some(STOPPED),
    );
    for (flaw, failure) in [
        (AgeAsStated, MISLED),
        (ExecutedIsFinal, MISLED),
        (SignatureIsForgotten, MISLED),
        (ValidatorStops, STOPPED),
        (NeverAges, STOPPED),
        (EraseOnHearsay, KEY_LOST),
        (EraseOnExecution, KEY_LOST),
        (DigestErasesKeys, KEY_LOST),
        (DigestIsIgnored, STALL),
    ] {
        cases.check(&format!("trust/{flaw:?}"), Trust { flaw: Some(flaw), ..VALIDATOR }, Some(failure));
    }
}

fn check_hearing(cases: &mut Cases) {
    use hearing::{Flaw::*, Hearing, LED_AWAY, LET_IN, SHUT_OUT};
    const STRANGER: Hearing = Hearing { has_node_key: false, flaw: None };
    const PEER: Hearing = Hearing { has_node_key: true, flaw: None };
    cases.check("hearing, a forger that is a stranger", STRANGER, None);
    cases.check("hearing, a forger with a node key", PEER, None);
    for (flaw, rules, failure) in [
        (ClaimDoesNotWait, STRANGER, LET_IN),
        (ClaimPassesACheckpoint, STRANGER, LET_IN),
        (PauseCountsForClaims, STRANGER, LET_IN),
        (PeersOutrankStrangers, PEER, LED_AWAY),
        (SequelIgnoresStrangers, PEER, LED_AWAY),
        (SequelDoesNotWait, PEER, LED_AWAY),
        (CheckpointOutwaitsWariness, PEER, LED_AWAY),
        (SequelOutwaitsWariness, PEER, LED_AWAY),
        (WarinessOutlastsAClose, STRANGER, SHUT_OUT),
        (WarinessOutlastsAQuorum, STRANGER, SHUT_OUT),
        (WarinessOutlastsTheDispute, STRANGER, SHUT_OUT),
        (OldRivalSilencesStrangers, PEER, LED_AWAY),
        (OnePeerEndsWariness, PEER, LED_AWAY),
        (LapseKeepsTheWaits, PEER, LED_AWAY),
        (SecondConflictIsIgnored, PEER, LED_AWAY),
        (OwnCloseVouchesForTheSequel, PEER, LED_AWAY),
        (OldNamesVouchForTheSequel, PEER, LED_AWAY),
        (WaitOutlastsAClose, PEER, LED_AWAY),
    ] {
        cases.check(&format!("hearing/{flaw:?}"), Hearing { flaw: Some(flaw), ..rules }, Some(failure));
    }
}

fn check_outboxes(cases: &mut Cases) {
    use outboxes::{FICKLE, Flaw::*, Outboxes, TWICE, UNASKED};
    cases.check("outboxes", Outboxes(None), None);
    for (flaw, failure) in [
        (OnlyASearch, TWICE),
        (TagsEndAtTheFloor, TWICE),
        (UnrecordedCallOff, FICKLE),
        (QuestionVoids, UNASKED),
        (QuestionClaims, UNASKED),
    ] {
        cases.check(&format!("outboxes/{flaw:?}"), Outboxes(Some(flaw)), Some(failure));
    }
}

fn check_importing(cases: &mut Cases) {
    use importing::{AGAIN, DENIED, Flaw::*, Importing, MISLED};
    cases.check("importing", Importing(None), None);
    for (flaw, failure) in [
        (NoWait, AGAIN),
        (WaitingIsLeft, AGAIN),
        (WaitingIsNamed, MISLED),
        (CallOffFirst, DENIED),
        (HalvesLast, AGAIN),
        (HalfNotAsked, AGAIN),
    ] {
        cases.check(&format!("importing/{flaw:?}"), Importing(Some(flaw)), Some(failure));
    }
}

fn check_naming(cases: &mut Cases) {
    use naming::{Flaw::*, LED_AWAY, Naming};
    const MINORITY: Naming = Naming { honest: 3, forgers: 2, flaw: None };
    const THIRD: Naming = Naming { forgers: 3, ..MINORITY };
    cases.check("naming, forgers with under a third", MINORITY, None);
    cases.check("naming, forgers with over a third", THIRD, None);
    // The limit. With `OnlyAQuorum`, and the two sides swapped, it shows that no rule gives both safety and progress here.
    cases.check("naming, too few honest seats", Naming { honest: 2, ..THIRD }, Some(LED_AWAY));
    for (flaw, rules, failure) in
        [(BlockingAtOnce, THIRD, LED_AWAY), (EitherOfTwo, THIRD, LED_AWAY), (OnlyAQuorum, MINORITY, STALL)]
    {
        cases.check(&format!("naming/{flaw:?}"), Naming { flaw: Some(flaw), ..rules }, Some(failure));
    }
}

fn check_gateway(cases: &mut Cases) {
    use gateway::{Budget, DENIED, FORGOTTEN, Flaw::*, Gateways, STUCK, TWICE};
    let look_up = Budget { calls: 1, claims: 3, signs: 2, crashes: 1, ..Budget::default() };
    let tags = ("permanent tags", look_up, [false; 2], true);
    let probes = ("a key book's probes", Budget { claims: 1, floods: 1, ..look_up }, [true; 2], true);
    let a_move = ("a move to a key book", Budget { claims: 2, ..look_up }, [false, true], true);
    let files =
        ("key files", Budget { calls: 2, claims: 2, floods: 1, exports: 1, ..look_up }, [true; 2], false);
    let restore = Budget { claims: 2, crashes: 0, restores: 1, ..look_up };
    let restores = ("a store that goes back", restore, [false, true], true);
    let restored_book = ("the same with a key book", Budget { claims: 1, ..restore }, [true; 2], true);
    let model = |(_, budget, have_key_files, looks_up), flaw| Gateways {
        budget,
        have_key_files,
        looks_up,
        share_a_store: true,
        flaw,
    };
    for world in [tags, probes, a_move] {
        let apart = |flaw| Gateways { share_a_store: false, ..model(world, flaw) };
        cases.check(&format!("gateway, two stores and {}", world.0), apart(None), None);
        for flaw in [DenialUnheeded, EarlyLog] {
            cases.check(&format!("gateway/{flaw:?}, with {}", world.0), apart(Some(flaw)), Some(DENIED));
        }
    }
    for world in [tags, probes, a_move, files, restores, restored_book] {
        cases.check(&format!("gateway, {}", world.0), model(world, None), None);
    }
    for (world, failure, flaws) in [
        (tags, DENIED, &[Unclaimed, NoFence, AsksOnce, LateFloor, LateSequence, SignsUnwanted][..]),
        (tags, DENIED, &[JournalUnread, JournalLast, WriteUnawaited, SignsUnheard, StoresUnheard]),
        (tags, FORGOTTEN, &[Early202, EarlyDelete]),
        (restores, DENIED, &[RemembersRow, BlindUpdate]),
        (restores, FORGOTTEN, &[Stale202]),
        (probes, DENIED, &[ProbeOnlyAsks]),
        (probes, STUCK, &[AnyStamp]),
        (files, TWICE, &[NoStamps, NoCatchAll, TreeUnread, TagsAfterMove, LatePosition]),
        (files, TWICE, &[SkipsGap, TornIndex, BareExport, OldPosition]),
    ] {
        for &flaw in flaws {
            cases.check(&format!("gateway/{flaw:?}"), model(world, Some(flaw)), Some(failure));
        }
    }
}

fn check_gateway_import(cases: &mut Cases) {
    use gateway_import::{Flaw::*, Import, TWICE};
    cases.check("gateway's import", Import { flaw: None }, None);
    for flaw in [FormatNotRaised, NoFence, MarkFirst, NoMarkNeeded, NoFormerStoreNeeded] {
        cases.check(&format!("gateway's import/{flaw:?}"), Import { flaw: Some(flaw) }, Some(TWICE));
    }
}
