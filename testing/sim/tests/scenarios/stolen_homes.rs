//! Thieves have a copy of every validator's home, node keys included, and can reach no cosigner.
//!
//! Each attack on a retired committee also runs with the cosigners' halves, and must then succeed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::ViewCertificate;
use epochal_disaster::{Error, Report, SignedReport, Voucher};
use epochal_protocol::{
    BlsMessage, Certifiable, Checkpoint, CommitProof, Committee, Epoch, Equivocation, Evidence, Hash, Header,
    Height, LightClient, MemberId, Operation, Proposal, Qc, QuorumSignature, SeatIndex, SignatureAggregator,
    Tc, Timeout, View, VotingSecret,
};
use epochal_replica::{Message, Role};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};
use epochal_storage::Store;

use crate::script::*;

const STAYER: MachineId = 3;

struct Thieves {
    genesis: Checkpoint,
    committee: Committee,
    secrets: Vec<VotingSecret>,
    /// The committee whose keys those secrets would be the whole of. It only serves to add up their shares.
    own: Committee,
}

/// A message of the true committee, whichever committee's keys sign it.
struct Signable(BlsMessage);

impl Certifiable for Signable {
    type Certificate = QuorumSignature;

    fn message(&self, _: &Committee) -> BlsMessage {
        self.0.clone()
    }

    fn certified_by(&self, quorum: QuorumSignature) -> QuorumSignature {
        quorum
    }
}

impl Thieves {
    /// These thieves have read the nodes' memory too, and so can make Ed25519 signatures.
    fn rob(world: &World, has_cosigners: bool) -> Self {
        let genesis = world.history.latest_checkpoint().checkpoint.clone();
        let (mut own, mut secrets) = (genesis.clone(), Vec::new());
        for (id, seat) in own.next.iter_mut().enumerate() {
            let keyring = Store::read_keyring(&world.disks(id)[1].copy(0)).expect("its disk works");
            let half = keyring.expect("it has keys").secrets().next().expect("it sits").clone();
            assert_eq!(half.public(), seat.voting_key);
            if !has_cosigners {
                seat.voting_key = half.own_half();
            }
            let mask = world.halves(id).secret(half.public()).expect("it is split").mask();
            let in_memory = half.with_mask(&mask).expect("it is this key's");
            secrets.push(if has_cosigners { world.halves(id).join(&half) } else { in_memory });
        }
        let [committee, own] = [&genesis, &own].map(|it| it.next_committee().expect("it sits"));
        Self { genesis, committee, secrets, own }
    }

    fn certify<T: Certifiable>(
        &self,
        subject: &T,
        signers: impl IntoIterator<Item = SeatIndex>,
    ) -> T::Certificate {
        let message = subject.message(&self.committee);
        let mut aggregator = SignatureAggregator::new(Signable(message.clone()));
        let add = |seat: SeatIndex| {
            let share = self.secrets[usize::from(seat.0)].share(&message);
            aggregator.add(&self.own, seat, &share, &mut BTreeSet::new())
        };
        subject.certified_by(signers.into_iter().find_map(add).expect("they are a quorum").into_inner())
    }

    /// The same QC, as the thieves can sign it.
    fn sign_again(&self, qc: &Qc) -> Qc {
        if qc.quorum == QuorumSignature::NONE {
            qc.clone()
        } else {
            self.certify(&qc.vote_data, qc.quorum.signers())
        }
    }

    fn timeouts(&self, view: View, high_qc: &Qc) -> Vec<Timeout> {
        let sign = |(seat, secret)| Timeout::sign(&self.committee, seat, secret, view, high_qc.rank());
        let timeouts = self.committee.indices().zip(&self.secrets).map(sign);
        timeouts.map(|timeout| *timeout.verify(&self.committee).expect("it is signed")).collect()
    }

    /// A TC of every seat, as the thieves can sign it.
    fn tc(&self, view: View, high_qc: &Qc) -> Message {
        let high_qc = high_qc.clone().verify(&self.committee).expect("it is a true QC");
        let tc = Tc::new(view, self.timeouts(view, &high_qc), high_qc.into_inner());
        Message::Certificate(ViewCertificate::Tc(Arc::new(tc)))
    }

    fn rival_checkpoint(&self, world: &World) -> epochal_protocol::CertifiedCheckpoint {
        let mut rival = world.history.latest_checkpoint().checkpoint.clone();
        (rival.ledger_head.log_root, rival.next) = (Hash::ZERO, self.genesis.next[..3].to_vec());
        self.certify(&rival, self.committee.indices())
    }

    /// The old epoch as it goes on in a second world with the same keys, with every signature made by the thieves.
    fn rival_blocks(&self, world: &World) -> Verdict<Vec<Message>> {
        let mut false_world = World::new(world.plan.clone())?;
        let sent = Rc::new(RefCell::new(Vec::new()));
        let record = sent.clone();
        false_world.lose_messages(Box::new(move |_, _, message| {
            record.borrow_mut().push(message.clone());
            false
        }));
        settle(&mut false_world, None)?;
        false_world.crash(STAYER, Crash::PowerLoss);
        settle(&mut false_world, Some(0))?;
        false_world.run_for(ms(20))?;

        let forge = |message| match message {
            Message::Pong(..) => Some(message),
            Message::Certificate(ViewCertificate::Qc(qc)) => {
                Some(Message::Certificate(ViewCertificate::Qc(Arc::new(self.sign_again(&qc)))))
            }
            Message::Certificate(ViewCertificate::Tc(tc)) => {
                let tc = Tc { high_qc: self.sign_again(&tc.high_qc), ..Tc::clone(&tc) };
                Some(Message::Certificate(ViewCertificate::Tc(Arc::new(tc))))
            }
            Message::Block(mut block) => {
                let mut header = block.header().clone();
                header.justify = self.sign_again(&header.justify);
                let leader = &self.secrets[usize::from(self.committee.leader(header.view).0)];
                block.proposal = Proposal::sign(self.committee.network(), header, leader);
                Some(Message::Block(block))
            }
            _ => None,
        };
        Ok(sent.take().into_iter().filter_map(forge).collect())
    }
}

/// The stayer is down while the first epoch closes.
fn after_a_missed_close(has_cosigners: bool) -> Verdict<(World, Thieves)> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let thieves = Thieves::rob(&world, has_cosigners);
    world.crash(STAYER, Crash::PowerLoss);
    hand_over(&mut world)?;
    Ok((world, thieves))
}

/// The stayer starts while it is cut off. The thieves wait, and then it hears only them, under the node keys of all its peers.
fn stayer_hears_only(world: &mut World, forged: &[Message], (wait, alone): (Duration, Duration)) -> Verdict {
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    world.run_for(wait)?;
    for _ in 0..4 {
        for message in forged {
            (0..3).for_each(|peer| world.slip(peer, STAYER, message.clone()));
            world.run_for(ms(1))?;
        }
        world.run_for(alone / 4)?;
    }
    Ok(())
}

/// The others commit only if the stayer votes in their history.
fn stayer_votes_with_the_others(world: &mut World) -> Verdict {
    world.heal_network();
    wait_for_role(world, STAYER, Role::Voting)?;
    world.crash(0, Crash::Kill);
    settle(world, Some(STAYER))?;
    assert_eq!(world.status(STAYER).expect("running").trouble, None);
    assert!(world.machines().all(|id| !world.history.was_accused(world.member(id))));
    Ok(())
}

const TIMINGS: [(Duration, Duration); 4] = [
    (Duration::ZERO, ms(500)),
    (Duration::ZERO, seconds(20)),
    (seconds(20), seconds(20)),
    (ms(100), seconds(300)),
];

#[test]
fn old_homes_commit_no_block_at_a_validator_that_missed_the_close_and_hears_only_the_thieves() -> Verdict {
    let attack = |has_cosigners, timing| {
        let (mut world, thieves) = after_a_missed_close(has_cosigners)?;
        let mut forged = thieves.rival_blocks(&world)?;
        forged.push(thieves.tc(View(1000), &Qc::root(&thieves.committee)));
        stayer_hears_only(&mut world, &forged, timing)?;
        stayer_votes_with_the_others(&mut world)
    };
    let fork = attack(true, TIMINGS[1]).expect_err("whole keys can carry the epoch on");
    assert!(fork.to_string().contains("two entries at"), "{fork}");
    TIMINGS.into_iter().try_for_each(|timing| attack(false, timing))
}

#[test]
fn old_homes_show_no_checkpoint_to_a_validator_that_missed_the_close_and_hears_only_the_thieves() -> Verdict {
    let attack = |has_cosigners, timing| {
        let (mut world, thieves) = after_a_missed_close(has_cosigners)?;
        let rival = Message::Checkpoints(vec![Arc::new(thieves.rival_checkpoint(&world))]);
        let verdict = stayer_hears_only(&mut world, &[rival], timing);
        let is_misled = verdict.is_err() || world.status(STAYER).is_some_and(|it| it.epoch > Epoch(1));
        assert_eq!(is_misled, has_cosigners, "{verdict:?}");
        if is_misled { Ok(()) } else { stayer_votes_with_the_others(&mut world) }
    };
    attack(true, TIMINGS[1])?;
    TIMINGS.into_iter().try_for_each(|timing| attack(false, timing))
}

#[test]
fn old_homes_prove_nothing_to_a_client_that_missed_the_close() -> Verdict {
    for has_cosigners in [false, true] {
        let (world, thieves) = after_a_missed_close(has_cosigners)?;
        let mut client = LightClient::new(thieves.genesis.clone()).expect("it sits");
        let now = world.history.latest_checkpoint().checkpoint.ledger_head.time;
        let forged = thieves.rival_blocks(&world)?;
        let commit = forged.iter().filter_map(qc_in).rfind(|qc| qc.vote_data.commits.is_some());
        let proof = CommitProof::Commit(Arc::new(commit.expect("the false world commits").clone()));
        assert_eq!(client.verify(&proof, now).is_ok(), has_cosigners);
        assert_eq!(client.update(thieves.rival_checkpoint(&world), now).is_ok(), has_cosigners);
    }
    Ok(())
}

/// m0 alone knows of a commit, and gives its receipt.
/// A forged TC then hides the block's QC, and opens a view of m3, which has not seen that QC.
fn undo_a_receipt(
    has_cosigners: bool,
    forge: fn(&Thieves, View, &Qc) -> Vec<(MachineId, Message)>,
) -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    let thieves = Thieves::rob(&world, has_cosigners);
    world.judge_outcomes_only();
    wait_for_a_fresh_term_of_m0(&mut world)?;
    world.run_for(ms(20))?;
    let (hidden, old_qc) = (Cell::new(Height(u64::MAX)), Rc::new(Cell::new(None)));
    let seen = old_qc.clone();
    world.lose_messages(Box::new(move |_, to, message| {
        if let Message::Block(block) = message
            && block.header().payload_len > 0
            && block.header().height < hidden.get()
        {
            hidden.set(block.header().height);
            seen.set(Some(block.header().justify.clone()));
        }
        qc_in(message).is_some_and(|qc| match to {
            3 => qc.rank().height >= hidden.get(),
            _ => qc.vote_data.commits.is_some_and(|commit| commit.block.height >= hidden.get()),
        })
    }));
    settle(&mut world, Some(0))?;

    world.crash(0, Crash::Kill);
    world.heal_network();
    let now = world.status(1).expect("running").view.0;
    let view = (now..).map(View).find(|view| thieves.committee.leader(view.next()) == SeatIndex(3));
    let forged = forge(&thieves, view.expect("m3 leads some time"), &old_qc.take().expect("m0 has proposed"));
    for (from, message) in forged {
        (1..4).filter(|&id| id != from).for_each(|id| world.slip(from, id, message.clone()));
    }
    world.call_close();
    world.run_for(seconds(5))
}

fn needs_the_cosigners(forge: fn(&Thieves, View, &Qc) -> Vec<(MachineId, Message)>) -> Verdict {
    let fork = undo_a_receipt(true, forge).expect_err("whole keys can hide a QC");
    assert!(fork.to_string().contains("two entries at"), "{fork}");
    undo_a_receipt(false, forge)
}

#[test]
fn homes_that_are_stolen_while_their_keys_sit_cannot_undo_a_receipt() -> Verdict {
    needs_the_cosigners(|thieves, view, qc| vec![(0, thieves.tc(view, qc))])
}

/// With a quorum of such keys, the thieves would certify whatever they liked in the next epoch.
#[test]
fn a_stolen_home_cannot_seat_a_key_that_needs_no_cosigner() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    world.judge_outcomes_only();
    let (network, epoch) = (world.history.latest_checkpoint().checkpoint.network, world.history.epoch());
    let whole = VotingSecret::from_seed(&[7; 64]);
    let (key, possession) = (whole.public(), whole.prove_possession(network, MemberId(3), epoch));
    let answer = Operation::Answer { epoch, key, possession, newest_version: epochal_protocol::VERSION };
    // The thief's answer is the first.
    world.lose_messages(Box::new(|from, _, message| from == 3 && matches!(message, Message::Answer(_))));
    wait_for_a_fresh_term_of_m0(&mut world)?;
    world.call_close();
    while world.history.epoch() == epoch {
        assert!(world.elapsed() < seconds(30), "the epoch does not close");
        world.say_as(3, &answer);
        world.run_for(ms(1))?;
    }
    let seats = world.history.seats(epoch.next());
    assert!(seats.iter().all(|seat| seat.voting_key != key), "the thief's key is seated");
    stayer_votes_with_the_others(&mut world)
}

/// Its first try is all that a thief can do. That must not use up the request for a close which its second needs.
#[test]
fn a_home_with_a_new_cosigner_gets_a_voting_key_only_once_its_operator_names_it() -> Verdict {
    let mut world = running(Plan { load: None, rekey_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    world.replace_cosigner(3);
    world.start(3)?;
    wait_for_role(&mut world, 3, Role::Observing)?;
    world.run_for(seconds(3))?;
    assert_eq!(world.history.epoch(), Epoch(1));
    assert!(world.status(3).expect("running").trouble.is_some_and(|it| it.contains("name-cosigner")));
    world.call_close();
    wait_for_epoch(&mut world, Epoch(2))?;
    assert_eq!(world.history.seats(Epoch(2))[3].voting_key, world.history.seats(Epoch(1))[3].voting_key);

    world.name_cosigner(3);
    wait_for_role(&mut world, 3, Role::Voting)?;
    assert_eq!(world.status(3).expect("running").trouble, None);
    world.crash(0, Crash::Kill);
    settle(&mut world, Some(3)).map(drop)
}

#[test]
fn a_node_whose_ledger_is_from_before_its_new_cosigner_reports_no_trouble() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.replace_cosigner(3);
    let request = world.name_cosigner(3);
    wait(&mut world, "the naming is saved", |world| world.saved(request).is_some())?;
    world.lose_messages(Box::new(|_, to, _| to == 3));
    world.start(3)?;
    world.run_for(seconds(1))?;
    assert_eq!(world.status(3).expect("running").trouble, None);
    Ok(())
}

#[test]
fn a_new_cosigner_answers_the_roll_call_during_which_its_operator_names_it() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.replace_cosigner(3);
    world.start(3)?;
    wait_for_role(&mut world, 3, Role::Observing)?;
    world.call_close();
    wait(&mut world, "the roll call opens", |world| {
        world.status(3).is_some_and(|it| it.roll_call.is_some())
    })?;
    world.run_for(ms(300))?;
    assert_eq!(world.history.epoch(), Epoch(1));
    world.name_cosigner(3);
    wait_for_role(&mut world, 3, Role::Voting)?;
    assert_eq!(world.history.epoch(), Epoch(2));
    Ok(())
}

/// Whether the bank is accused once a thief has signed two blocks with what he makes of its stored half.
fn is_framed(steal: fn(&World, VotingSecret) -> VotingSecret) -> Verdict<bool> {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    let thieves = Thieves::rob(&world, false);
    let keyring = Store::read_keyring(&world.disks(3)[1].copy(0)).expect("its disk works");
    let half = steal(&world, keyring.expect("it has keys").secrets().next().expect("it sits").clone());
    // The simulator stops at an accusation of a member that it takes for honest.
    world.twin(3);
    let forged = thieves.rival_blocks(&world)?;
    let header = &forged.iter().find_map(Message::proposal).expect("the false world has blocks").header;
    let network = thieves.committee.network();
    let rivals =
        [false, true].map(|confirm| Proposal::sign(network, Header { confirm, ..header.clone() }, &half));
    let evidence = Evidence { key: half.public(), equivocation: Equivocation::TwoBlocks(Box::new(rivals)) };
    world.slip(3, 0, Message::Evidence(Box::new(evidence)));
    world.run_for(seconds(2))?;
    Ok(world.history.was_accused(world.member(3)))
}

#[test]
fn a_stolen_home_cannot_have_its_bank_slashed() -> Verdict {
    assert!(
        is_framed(|world, half| world.halves(3).join(&half))?,
        "the attack needs only the cosigner's disk"
    );
    assert!(!is_framed(|_, half| half)?, "the bank is accused");
    Ok(())
}

#[test]
fn no_key_that_a_home_has_stored_since_a_roll_call_or_a_restart_can_sign_a_proposal() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.call_close();
    wait_for_epoch(&mut world, Epoch(2))?;
    world.crash(3, Crash::PowerLoss);
    world.start(3)?;
    wait_for_role(&mut world, 3, Role::Voting)?;
    stayer_votes_with_the_others(&mut world)?;
    for id in 0..4 {
        let keyring =
            Store::read_keyring(&world.disks(id)[1].copy(0)).expect("its disk works").expect("it has keys");
        assert!(keyring.secrets().count() > 0 && keyring.secrets().all(VotingSecret::is_masked));
    }
    Ok(())
}

/// m3's site is lost, and a thief reports from a copy of its home. m3's operator signs nothing.
#[test]
fn a_stolen_home_cannot_take_its_banks_seat_in_a_disaster() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    settle(&mut world, None)?;
    world.crash(2, Crash::Kill);
    world.replace_cosigner(3);
    let reports = crate::disaster::stand_down(&mut world, &[0, 1, 3]);
    let plan = world.draft_plan(0, &reports).expect("half of the stake bears witness");
    let approvals = world.approvals(&plan, 0..3);
    let is_adopted = world.adopt_plan(0, &plan, &approvals)?.is_ok();
    let is_seated = plan.checkpoint.next.iter().any(|seat| seat.voting_key == reports[2].report.offer);
    assert!(!(is_adopted && is_seated), "the thief's key is seated");
    Ok(())
}

/// Only m0 survives. A thief says that m3 has erased its key, which would make half of the stake witnesses.
#[test]
fn a_stolen_home_makes_no_witness_and_cannot_borrow_an_endorsement() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    settle(&mut world, None)?;
    let seat = world.history.latest_checkpoint().checkpoint.next[3].clone();
    world.replace_cosigner(3);
    let mut reports = crate::disaster::stand_down(&mut world, &[0, 3]);
    let stolen = reports.remove(1);
    let banks_own = world.sign_report(3, Report { erased: vec![seat.voting_key], ..stolen.report.clone() });
    let mut draft = |report| {
        reports.splice(1.., [report]);
        world.draft_plan(0, &reports)
    };
    for report in [SignedReport { voucher: None, ..banks_own.clone() }, stolen.clone()] {
        let refusal = draft(report);
        assert!(matches!(refusal, Err(Error::Unvouched(MemberId(3)))), "{refusal:?}");
    }
    let Some(Voucher::Operator(operator, _)) = banks_own.voucher else { panic!("its operator vouches") };
    for voucher in [stolen.voucher, Some(Voucher::Operator(operator, banks_own.signature))] {
        assert!(matches!(draft(SignedReport { voucher, ..banks_own.clone() }), Err(Error::FalseReport(..))));
    }
    assert_eq!(draft(banks_own).expect("its operator vouches").checkpoint.next.len(), 2);
    Ok(())
}
