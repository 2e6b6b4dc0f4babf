//! Copies of a node, and of its cosigner, step by step.

use epochal_consensus::cosigning::{
    Answer, Cosigner, Error, InMemory, Pairing, Refusal, Reply, Request, Session, Taken, enrol,
};
use epochal_consensus::{Keyring, Safety, SafetyError, Signed, SigningRecord};
use epochal_protocol::{
    BlockRef, Certifiable, Epoch, KeyOffer, MemberId, NetworkId, SeatIndex, SecretKey, SeededRng,
    SignatureAggregator, Time, Vote, VotingSecret,
};
use rand::SeedableRng;

use crate::stage::{Stage, checkpoint, node_key, persist, resume, secret};

/// Another copy of the stage's validator, with a disk of its own.
struct Copy {
    safety: Safety,
    disk: (Keyring, SigningRecord),
}

impl Copy {
    fn from_disk(disk: &(Keyring, SigningRecord)) -> Self {
        Self { safety: resume(disk.0.checkpoint(), disk), disk: disk.clone() }
    }

    /// One that the cosigner cannot tell from the stage's validator, as if its memory had been copied.
    fn in_step_with(stage: &mut Stage) -> Self {
        let (mut copy, before) = (Self::from_disk(&stage.disk), stage.cosigner.disk.clone());
        copy.settle(&mut stage.cosigner);
        stage.cosigner = InMemory::new(before);
        stage.restart();
        copy
    }

    /// Writes the next pledge, and returns what that releases.
    fn write(&mut self) -> Vec<Signed> {
        let Some(pledge) = self.safety.take_pledge() else { return Vec::new() };
        let Ok([Signed::Recorded(recorded)]) =
            persist(&mut self.disk, pledge).unwrap().try_into() as Result<[_; 1], _>
        else {
            panic!("no proof of the write")
        };
        self.safety.on_recorded(recorded).released
    }

    /// Like the stage's, but a refusal is part of the run.
    fn settle(&mut self, cosigner: &mut InMemory) -> Vec<Signed> {
        let mut released = Vec::new();
        for _ in 0..8 {
            released.extend(self.write());
            released.extend(self.ask(cosigner));
        }
        released
    }

    /// Sends the requests that are due, and returns what their answers release.
    fn ask(&mut self, cosigner: &mut InMemory) -> Vec<Signed> {
        let answers = self.safety.take_requests().into_iter().flat_map(|request| cosigner.exchange(&request));
        answers.flat_map(|answer| self.safety.on_cosigned(answer).unwrap().released).collect()
    }

    fn vote(&mut self, stage: &Stage, block: BlockRef) -> Result<(), SafetyError> {
        self.safety.vote(&stage.block_tree, stage.block_tree.get(block).unwrap())
    }
}

fn rivals(stage: &mut Stage) -> [BlockRef; 2] {
    [(); 2].map(|()| stage.first_block(1))
}

#[test]
fn a_node_signs_nothing_before_it_has_heard_from_its_cosigner() {
    let mut stage = Stage::new();
    let (block, mut copy) = (stage.first_block(1), Copy::from_disk(&stage.disk));
    assert_eq!(copy.vote(&stage, block), Err(SafetyError::NoSession));
    assert_eq!(copy.safety.time_out(), Err(SafetyError::NoSession));
    assert!(copy.safety.may_be_a_copy());
    copy.settle(&mut stage.cosigner);
    assert!(copy.vote(&stage, block).is_ok() && !copy.safety.may_be_a_copy());
}

#[test]
fn a_restored_node_takes_up_the_cosigners_record() {
    let mut stage = Stage::new();
    let (backup, [block, rival]) = (stage.disk.clone(), rivals(&mut stage));
    stage.vote(block).unwrap();
    let qc = stage.seen_qc(block);
    let timeout = stage.time_out();
    stage.disk = backup;
    stage.restart();
    assert_eq!(stage.vote(rival), Err(SafetyError::TimedOut));
    assert_eq!((stage.time_out(), stage.safety.high_qc()), (timeout, &qc));
}

#[test]
fn a_restored_cosigner_is_corrected_by_the_nodes_record() {
    let mut stage = Stage::new();
    let (backup, [block, rival]) = (stage.cosigner.disk.clone(), rivals(&mut stage));
    stage.vote(block).unwrap();
    stage.cosigner = InMemory::new(backup);
    stage.restart();
    assert_eq!(stage.vote(rival), Err(SafetyError::ForsakesLastVote));
}

#[test]
fn of_two_copies_in_one_session_only_the_first_to_ask_gets_its_vote_out() {
    let mut stage = Stage::new();
    let (mut copy, [block, rival]) = (Copy::in_step_with(&mut stage), rivals(&mut stage));
    stage.vote(block).unwrap();
    copy.vote(&stage, rival).unwrap();
    assert!(copy.settle(&mut stage.cosigner).is_empty());
    assert_eq!(copy.vote(&stage, rival), Err(SafetyError::ForsakesLastVote));
}

#[test]
fn a_check_fails_at_a_copy_that_has_not_seen_the_latest_save() {
    let mut stage = Stage::new();
    let (mut copy, block) = (Copy::in_step_with(&mut stage), stage.first_block(1));
    let mut passes = |stage: &mut Stage| {
        copy.safety.check_record();
        let Ok(answer) = stage.cosigner.exchange(&copy.safety.take_requests()[0]);
        (copy.safety.on_cosigned(answer).unwrap().is_checked, copy.safety.may_be_a_copy())
    };
    assert_eq!(passes(&mut stage), (true, false));
    stage.vote(block).unwrap();
    assert_eq!(passes(&mut stage), (false, true));
}

/// The loser's disk has the same stamp as the cosigner's, and however much it goes on signing, never a higher one.
#[test]
fn a_copy_that_lost_a_stamp_does_not_restart_from_its_own_record() {
    let mut stage = Stage::new();
    let (mut copy, [block, rival]) = (Copy::in_step_with(&mut stage), rivals(&mut stage));
    let child = stage.block(1, rival, &stage.root());
    stage.vote(block).unwrap();
    for block in [rival, child] {
        copy.vote(&stage, block).unwrap();
        assert!(copy.write().is_empty());
    }
    persist(&mut copy.disk, copy.safety.save()).unwrap();
    let mut copy = Copy::from_disk(&copy.disk);
    copy.settle(&mut stage.cosigner);
    assert_eq!(copy.safety.last_vote().map(|vote| vote.block), Some(block));
}

/// The copy's own record is the newer when it reads, since its last batch never reached the cosigner.
#[test]
fn a_start_is_refused_if_another_copy_has_signed_since_it_read() {
    let mut stage = Stage::new();
    let (mut copy, [block, rival]) = (Copy::in_step_with(&mut stage), rivals(&mut stage));
    copy.vote(&stage, rival).unwrap();
    copy.write();
    let mut copy = Copy::from_disk(&copy.disk);
    copy.ask(&mut stage.cosigner);
    stage.vote(block).unwrap();
    copy.settle(&mut stage.cosigner);
    assert_eq!(copy.safety.last_vote().map(|vote| vote.block), Some(block));
}

#[test]
fn a_start_asks_for_nothing_until_its_life_is_on_its_own_disk() {
    let mut stage = Stage::new();
    persist(&mut stage.disk, stage.safety.save()).unwrap();
    let mut copy = Copy::from_disk(&stage.disk);
    let [Signed::Recorded(recorded)] = persist(&mut copy.disk, copy.safety.save()).unwrap()[..] else {
        panic!("no proof")
    };
    copy.safety.on_recorded(recorded);
    copy.ask(&mut stage.cosigner);
    let _unwritten = copy.safety.take_pledge().unwrap();
    assert_eq!(copy.safety.take_requests(), []);
}

#[test]
fn a_restored_node_that_crashes_in_its_start_still_takes_up_the_cosigners_record() {
    let mut stage = Stage::new();
    let (mut copy, block) = (Copy::from_disk(&stage.disk), stage.first_block(1));
    stage.vote(block).unwrap();
    copy.ask(&mut stage.cosigner);
    copy.write();
    let mut copy = Copy::from_disk(&copy.disk);
    copy.settle(&mut stage.cosigner);
    assert_eq!(copy.safety.last_vote().map(|vote| vote.block), Some(block));
}

/// The validator has voted in epoch 2, and is then restored to epoch 1, where it never signed. That close is not pinned.
fn restored_to_an_epoch_where_it_never_signed(stage: &mut Stage) -> (epochal_protocol::VotingKey, BlockRef) {
    let key = stage.answer(1, |_| ());
    let (backup, certified) = (stage.disk.clone(), checkpoint(1, key));
    stage.committee = certified.checkpoint.next_committee().unwrap().into();
    stage.block_tree =
        epochal_consensus::BlockTree::new(certified.checkpoint.root(), certified.checkpoint.ledger_head);
    stage.safety.begin_epoch(certified, stage.committee.clone());
    let block = stage.first_block(1);
    stage.vote(block).unwrap();
    stage.disk = backup;
    stage.restart();
    (key, block)
}

#[test]
fn a_node_that_is_behind_does_not_replace_the_record_of_its_next_key() {
    let mut stage = Stage::new();
    restored_to_an_epoch_where_it_never_signed(&mut stage);
    assert_eq!(stage.safety.time_out(), Err(SafetyError::NoKey));
}

#[test]
fn an_erasure_by_a_node_that_is_behind_leaves_the_cosigners_record() {
    let mut stage = Stage::new();
    let forgotten = Request::MakeHalf {
        key: secret(7).public(),
        offered_for: Epoch(1),
        offer: KeyOffer::FOUNDING,
        introducer: None,
    };
    stage.cosigner.exchange(&forgotten).unwrap();
    let (key, block) = restored_to_an_epoch_where_it_never_signed(&mut stage);
    stage.safety.erase_retired_keys(.., &stage.genesis.checkpoint);
    stage.settle();
    assert_eq!(stage.cosigner.disk.0.public_keys().count(), 2);
    stage.restart();
    stage.close(1, key);
    assert_eq!(stage.safety.last_vote().map(|vote| vote.block), Some(block));
}

#[test]
fn an_answer_releases_only_the_request_that_it_names_and_only_if_the_cosigner_signed_it() {
    let mut stage = Stage::new();
    let (mut copy, [block, rival]) = (Copy::in_step_with(&mut stage), rivals(&mut stage));
    stage.safety.vote(&stage.block_tree, stage.block_tree.get(block).unwrap()).unwrap();
    let _unwritten = stage.safety.take_pledge();
    let Ok(mut answer) = stage.cosigner.exchange(&stage.safety.take_requests()[0]);
    copy.vote(&stage, rival).unwrap();
    copy.write();
    let request = copy.safety.take_requests().remove(0);
    assert!(copy.safety.on_cosigned(answer.clone()).unwrap().released.is_empty());
    answer.request = request.hash();
    assert!(copy.safety.on_cosigned(answer).is_none());
}

#[test]
fn a_vote_needs_both_halves_and_then_counts_as_any_other() {
    let mut stage = Stage::new();
    let key = stage.answer(1, |_| ());
    stage.close(1, key);
    let block = stage.first_block(1);
    stage.safety.vote(&stage.block_tree, stage.block_tree.get(block).unwrap()).unwrap();
    let [Signed::Vote(Vote { vote_data, share })] = stage.settle()[..] else { panic!("no vote") };
    let message = vote_data.message(&stage.committee);
    let is_counted = |share| {
        let shares = [share, secret(1).share(&message), secret(2).share(&message)];
        let mut aggregator = SignatureAggregator::new(vote_data);
        let add =
            |(seat, share)| aggregator.add(&stage.committee, SeatIndex(seat), share, &mut Default::default());
        (0..).zip(&shares).find_map(add).is_some()
    };
    assert!(is_counted(share));
    assert!(!is_counted(stage.disk.0.secrets().next().unwrap().share(&message)));
    assert!(!is_counted(stage.cosigner.disk.0.secret(key).unwrap().share(&message)));
}

#[test]
fn a_half_that_is_not_proved_is_refused() {
    let [nodes, half, other] = [1, 2, 3].map(|seed| VotingSecret::from_seed(&[seed; 64]));
    let whole = nodes.public().plus(half.public().bls).unwrap();
    let accepts = |prover: &VotingSecret| {
        nodes.accept_half(
            half.public().bls,
            &prover.prove_half(whole, KeyOffer::FOUNDING),
            KeyOffer::FOUNDING,
        )
    };
    assert!(whole.is_possessed(&accepts(&half).unwrap().1, NetworkId::ZERO, MemberId(0), Epoch(0)));
    assert!(accepts(&other).is_none());
}

#[test]
fn a_node_that_is_one_close_behind_signs_nothing_until_it_gets_there_and_then_takes_up_the_record() {
    for is_key_kept in [false, true] {
        let mut stage = Stage::new();
        let key = if is_key_kept { secret(0).public() } else { stage.answer(1, |_| ()) };
        let backup = stage.disk.clone();
        stage.close(1, key);
        let block = stage.first_block(1);
        stage.vote(block).unwrap();

        stage.disk = backup;
        stage.restart();
        assert_eq!(stage.safety.time_out(), Err(SafetyError::NoKey));
        stage.close(1, key);
        let rival = stage.first_block(1);
        assert_eq!(stage.vote(rival), Err(SafetyError::ForsakesLastVote));
    }
}

#[test]
fn a_copy_without_the_key_neither_blanks_the_record_nor_erases_the_half() {
    let mut stage = Stage::new();
    let backup = stage.disk.clone();
    let key = stage.answer(1, |_| ());
    stage.close(1, key);
    let [block, rival] = rivals(&mut stage);
    stage.vote(block).unwrap();

    let newest = std::mem::replace(&mut stage.disk, backup);
    stage.restart();
    stage.safety.erase_retired_keys(.., &stage.genesis.checkpoint);
    stage.settle();
    assert!(stage.cosigner.disk.0.secret(key).is_some());
    let tree = std::mem::replace(&mut stage.block_tree, Stage::new().block_tree);
    stage.close(1, key);
    assert!(stage.safety.needs_new_key());
    (stage.disk, stage.block_tree) = (newest, tree);
    stage.restart();
    assert_eq!(stage.vote(rival), Err(SafetyError::ForsakesLastVote));
}

/// The copy holds the old key alone, and the checkpoint that retires it is not pinned.
#[test]
fn a_key_whose_record_was_replaced_counts_as_lost() {
    let mut stage = Stage::new();
    let mut old = Copy::from_disk(&stage.disk);
    let key = stage.answer(1, |_| ());
    let certified = checkpoint(1, key);
    stage.safety.begin_epoch(certified.clone(), certified.checkpoint.next_committee().unwrap().into());
    stage.time_out();

    old.settle(&mut stage.cosigner);
    old.safety.time_out().unwrap();
    assert_eq!(old.settle(&mut stage.cosigner).len(), 1);
    stage.restart();
    assert_eq!(stage.safety.time_out(), Err(SafetyError::NoKey));
    assert!(stage.safety.may_be_a_copy());
}

#[test]
fn the_cosigner_erases_a_retired_half_even_if_the_node_has_forgotten_the_key() {
    let mut stage = Stage::new();
    let backup = stage.disk.clone();
    let forgotten = stage.answer(1, |_| ());
    stage.disk = backup;
    stage.restart();
    let seated = stage.answer(2, |_| ());
    assert_eq!(Vec::from_iter(stage.cosigner.disk.0.public_keys()), [secret(0).public(), forgotten, seated]);
    stage.close(1, seated);
    assert_eq!(Vec::from_iter(stage.cosigner.disk.0.public_keys()), [seated]);
}

#[test]
fn a_node_whose_cosigner_is_new_has_lost_its_key_and_offers_another() {
    let mut stage = Stage::new();
    let offered = stage.answer(1, |_| ());
    stage.cosigner = InMemory::new(Default::default());
    stage.restart();
    assert_eq!((stage.safety.seat(), stage.safety.needs_new_key()), (None, true));
    assert_ne!(stage.answer(2, |_| ()), offered);
}

#[test]
fn a_record_that_the_node_did_not_seal_is_not_taken_up() {
    let mut stage = Stage::new();
    let pairing = Pairing { mac_secret: [1; 32], ..InMemory::pairing() };
    let (genesis, committee) = (stage.genesis.clone(), stage.committee.clone());
    let safety =
        Safety::resume(genesis, committee, node_key(0).public(), Some(stage.disk.clone()), Some(pairing));
    let mut copy = Copy { safety, disk: stage.disk.clone() };
    copy.settle(&mut stage.cosigner);
    assert_eq!(
        (copy.safety.session(), copy.safety.time_out()),
        (Session::Foreign, Err(SafetyError::NoSession))
    );
}

#[test]
fn whole_keys_are_enrolled_only_with_a_cosigner_that_was_never_used() {
    let mut stage = Stage::new();
    let backup = Keyring::founding(stage.genesis.checkpoint.clone(), secret(0));
    let again =
        |cosigner: &mut InMemory| enrol(&InMemory::pairing(), &backup, |request| cosigner.exchange(request));
    assert_eq!(again(&mut InMemory::enrolling(&backup)), Ok(()));
    assert_eq!(again(&mut stage.cosigner), Err(Error::Refused(Refusal::Used)));
    assert!(stage.safety.needs_new_key());
}

/// Both copies have had the view's first proposal released, one of them as a retry.
fn two_leaders(stage: &mut Stage, restarts: bool) -> (Copy, [epochal_protocol::Header; 2]) {
    let mut copy = Copy::in_step_with(stage);
    let first = stage.header(1, stage.block_tree.root(), &stage.root());
    let [second, rival] = [(); 2].map(|()| stage.header(1, first.reference(), &stage.root()));
    for header in [first.clone(), second.clone()] {
        stage.safety.propose(header).unwrap();
        assert_eq!(stage.settle().len(), 1);
    }
    if restarts {
        stage.cosigner = InMemory::new(stage.cosigner.disk.clone());
    }
    copy.safety.propose(first).unwrap();
    assert_eq!(copy.settle(&mut stage.cosigner).len(), 1);
    (copy, [second, rival])
}

#[test]
fn two_copies_of_a_leader_get_one_block_out_for_each_height_even_if_the_cosigner_restarts() {
    for restarts in [false, true] {
        let mut stage = Stage::new();
        let (mut copy, [_, rival]) = two_leaders(&mut stage, restarts);
        copy.safety.propose(rival).unwrap();
        assert!(copy.settle(&mut stage.cosigner).is_empty());
        assert!(copy.safety.has_lost_term());
    }
}

#[test]
fn a_fence_that_is_sent_again_is_allowed_again() {
    let mut stage = Stage::new();
    let (mut copy, [second, _]) = two_leaders(&mut stage, false);
    copy.safety.propose(second).unwrap();
    assert_eq!(copy.settle(&mut stage.cosigner).len(), 1);
}

#[test]
fn standing_down_erases_both_halves_and_reports_what_another_copy_signed() {
    let mut stage = Stage::new();
    let key = stage.answer(1, |_| ());
    stage.close(1, key);
    let (backup, block) = (stage.disk.clone(), stage.first_block(1));
    let qc = stage.seen_qc(block);
    stage.time_out();
    let mut running = Copy::in_step_with(&mut stage);

    let mut old = Copy::from_disk(&backup);
    let offers = [2, 3].map(|seed| {
        let rng = &mut SeededRng::seed_from_u64(seed);
        let exchange = |request: &_| stage.cosigner.exchange(request);
        let (standby, proof, _) =
            old.safety.stand_down(rng, exchange, |pledge| persist(&mut old.disk, pledge)).unwrap();
        assert_eq!((standby.erased(), old.safety.high_qc()), (&[key][..], &qc));
        assert!(standby.key().is_offered_by(&proof, NetworkId::ZERO, node_key(0).public()));
        old = Copy::from_disk(&old.disk);
        standby.key()
    });
    assert_eq!(
        (offers[0], Vec::from_iter(stage.cosigner.disk.0.public_keys())),
        (offers[1], vec![offers[0]])
    );
    running.safety.time_out().unwrap();
    assert!(running.settle(&mut stage.cosigner).is_empty());
    assert_eq!(running.safety.seat(), None);
}

#[test]
fn a_second_connection_waits_until_the_first_closes_or_falls_silent() {
    let mut cosigner =
        Cosigner::new(SecretKey::from_seed(&[1; 32]), None, SeededRng::seed_from_u64(0), |_| ());
    let is_served = |cosigner: &mut Cosigner, connection, ms: u64| {
        let taken = cosigner.take(connection, Time(ms * 1000), &Request::Ping);
        matches!(taken, Taken::Now(Answer { reply: Reply::Done, .. }))
    };
    let served = [(1, 0), (2, 700), (1, 700), (2, 1400), (2, 1500)];
    assert_eq!(
        served.map(|(connection, ms)| is_served(&mut cosigner, connection, ms)),
        [true, false, true, false, true]
    );
    cosigner.on_closed(2);
    assert!(is_served(&mut cosigner, 1, 1500));
}

/// It could otherwise show a record that a power loss then takes back.
#[test]
fn a_read_waits_for_the_writes_before_it() {
    let mut cosigner =
        Cosigner::new(SecretKey::from_seed(&[1; 32]), None, SeededRng::seed_from_u64(0), |_| ());
    assert!(matches!(cosigner.take(0, Time(0), &Request::Read), Taken::Deferred(_)));
}
