//! Whose endorsement an answer to the roll call needs.

use epochal_ledger::{Genesis, GenesisListing, Skip};
use epochal_protocol::*;
use rand::SeedableRng;

use crate::fixture::*;

const SKIPPED: Result<Outcome, Skip> = Err(Skip::WrongKey);
const COUNTS: Result<Outcome, Skip> = Ok(Outcome::Done);

/// A member answers with the node key and the cosigner of these names, and an introduction by this key.
fn introduce(
    net: &mut Net,
    member: u32,
    node_key: impl ToString,
    cosigner: &str,
    by: Option<VotingKey>,
) -> Result<Outcome, Skip> {
    let introduction = by.map(|key| Introduction { key, proof: BlsSignature::ZERO });
    let endorsement =
        Endorsement { cosigner: key(cosigner).public(), signature: Signature::ZERO, introduction };
    let answer = offer(net.epoch, voting_secret(member, net.epoch.0).public(), VERSION);
    net.send_with(&key(node_key), node(member), answer.endorsed(Some(endorsement)))
}

fn answer(net: &mut Net, node_key: impl ToString, cosigner: &str) -> Result<Outcome, Skip> {
    introduce(net, 0, node_key, cosigner, None)
}

fn answer_alone(net: &mut Net) -> Result<Outcome, Skip> {
    net.try_send(node(0), offer(net.epoch, voting_secret(0, net.epoch.0).public(), VERSION))
}

fn name(net: &mut Net, node_key: impl ToString, cosigner: &str) {
    let naming =
        Operation::NameCosigner { node_key: key(node_key).public(), cosigner: key(cosigner).public() };
    net.does(operator(0), naming);
}

fn rotate(net: &mut Net, node_key: impl ToString) {
    net.does(operator(0), Operation::rotate_node_key(MemberId(0), &key(node_key)));
}

fn next_roll_call(net: &mut Net) {
    net.close_without(&[0]);
    net.open_roll_call();
}

fn naming_a_cosigner(version: u32) -> Genesis {
    let mut genesis = Genesis { version, ..genesis(&[10; 4]) };
    genesis.directory.members =
        vec![GenesisListing { cosigner: Some(key("first").public()), ..Default::default() }];
    genesis
}

fn in_a_roll_call() -> Net {
    let mut net = Net::founded(&naming_a_cosigner(VERSION));
    net.open_roll_call();
    net
}

fn moved_from_version_3() -> Net {
    let mut net = Net::founded(&Genesis { version: 3, ..genesis(&[10; 4]) });
    net.upgrade();
    net.open_roll_call();
    net
}

#[test]
fn an_answer_without_the_founders_cosigner_is_skipped_and_leaves_room_for_the_true_one() {
    let mut net = in_a_roll_call();
    assert_eq!(answer_alone(&mut net), SKIPPED);
    assert_eq!(answer(&mut net, node(0), "thief"), SKIPPED);
    assert_eq!(introduce(&mut net, 0, node(0), "thief", Some(voting_secret(0, 0).public())), SKIPPED);
    assert_eq!(answer(&mut net, node(0), "first"), COUNTS);
}

#[test]
fn a_cosigner_that_the_operator_names_replaces_the_last() {
    let mut net = in_a_roll_call();
    assert_eq!(answer(&mut net, node(0), "second"), SKIPPED);
    name(&mut net, node(0), "second");
    assert_eq!(
        ["first", "thief", "second"].map(|it| answer(&mut net, node(0), it)),
        [SKIPPED, SKIPPED, COUNTS]
    );
    let weak = Operation::NameCosigner { node_key: key(node(0)).public(), cosigner: PublicKey::ZERO };
    assert_eq!(net.send(operator(0), weak), Outcome::Refused(Refusal::WeakKey));
}

#[test]
fn a_new_node_key_keeps_the_cosigner_of_the_last() {
    let mut net = in_a_roll_call();
    rotate(&mut net, "next");
    assert_eq!(["thief", "first"].map(|it| answer(&mut net, "next", it)), [SKIPPED, COUNTS]);
}

#[test]
fn a_standby_answers_with_its_own_cosigner_and_the_seat_keeps_its_own_if_the_operator_goes_back() {
    let mut net = in_a_roll_call();
    name(&mut net, "standby", "second");
    rotate(&mut net, "standby");
    assert_eq!(["first", "second"].map(|it| answer(&mut net, "standby", it)), [SKIPPED, COUNTS]);
    name(&mut net, "standby", "third");
    rotate(&mut net, node(0));
    next_roll_call(&mut net);
    assert_eq!(["third", "first"].map(|it| answer(&mut net, node(0), it)), [SKIPPED, COUNTS]);
}

#[test]
fn names_for_keys_that_the_member_does_not_use_do_not_pile_up() {
    let mut net = in_a_roll_call();
    (0..1000).for_each(|nth| name(&mut net, nth, "second"));
    let known =
        |node_key: SecretKey| net.ledger.committed().cosigner_of(MemberId(0), node_key.public()).is_some();
    assert_eq!([key(node(0)), key(998), key(999)].map(known), [true, false, true]);
}

#[test]
fn version_3_knows_no_cosigner() {
    let mut net = Net::founded(&naming_a_cosigner(3));
    assert_eq!(net.ledger.committed().cosigner_of(MemberId(0), key(node(0)).public()), None);
    net.open_roll_call();
    let naming = Operation::NameCosigner { node_key: key(node(0)).public(), cosigner: key("first").public() };
    assert_eq!(net.try_send(operator(0), naming), Err(Skip::LaterVersion));
    assert_eq!(answer(&mut net, node(0), "first"), Err(Skip::LaterVersion));
    assert_eq!(answer_alone(&mut net), COUNTS);
}

#[test]
fn a_stolen_home_cannot_give_the_first_answer_after_the_move_to_version_4() {
    let mut net = moved_from_version_3();
    let [retired, sitting, anothers] =
        [(0, 0), (0, 1), (1, 1)].map(|(member, epoch)| voting_secret(member, epoch).public());
    assert_eq!(answer_alone(&mut net), SKIPPED);
    for by in [None, Some(retired), Some(anothers)] {
        assert_eq!(introduce(&mut net, 0, node(0), "thief", by), SKIPPED);
    }
    assert_eq!(introduce(&mut net, 0, node(0), "first", Some(sitting)), COUNTS);
    next_roll_call(&mut net);
    assert_eq!(["thief", "first"].map(|it| answer(&mut net, node(0), it)), [SKIPPED, COUNTS]);
}

#[test]
fn a_bank_that_has_lost_its_sitting_key_at_the_move_names_its_cosigner() {
    let mut net = moved_from_version_3();
    assert_eq!(answer(&mut net, node(0), "first"), SKIPPED);
    name(&mut net, node(0), "first");
    assert_eq!(answer(&mut net, node(0), "first"), COUNTS);
}

#[test]
fn a_member_with_no_seat_answers_only_once_its_operator_has_named_its_cosigner() {
    let mut net = Net::founded(&Genesis { version: VERSION, ..genesis(&[10; 4]) });
    net.does(operator(0), Operation::Leave);
    net.hand_over_without(&[0]);
    assert!(net.seats().into_iter().all(|(member, _)| member != 0));
    net.does(operator(0), Operation::SetStake { stake: Stake(10), account: AccountId(0) });
    net.open_roll_call();
    assert_eq!(introduce(&mut net, 0, node(0), "thief", Some(voting_secret(0, 0).public())), SKIPPED);
    assert_eq!(answer(&mut net, node(0), "first"), SKIPPED);
    name(&mut net, node(0), "first");
    assert_eq!(answer(&mut net, node(0), "first"), COUNTS);
}

#[test]
fn an_answer_is_valid_only_if_its_cosigner_and_its_introducer_have_signed_for_its_roll_call() {
    let (network, member, epoch, secret) = (NetworkId::ZERO, MemberId(0), Epoch(1), voting_secret(0, 1));
    let (voting, possession) = (secret.public(), secret.prove_possession(network, member, epoch));
    let sign =
        |by, voting, epoch| Endorsement::sign(&key(by), voting, KeyOffer::RollCall(network, member, epoch));
    let sitting = voting_secret(0, 0);
    let introduced = |by: &VotingSecret, cosigner, signed_in| {
        let offer = KeyOffer::Introduction(network, member, signed_in, key(cosigner).public());
        let introduction = by.prove(offer, None).map(|proof| Introduction { key: sitting.public(), proof });
        Endorsement { introduction, ..sign("first", voting, epoch) }
    };
    for (endorsement, is_valid) in [
        (sign("first", voting, epoch), true),
        (sign("first", voting, epoch.next()), false),
        (sign("first", voting_secret(0, 2).public(), epoch), false),
        (Endorsement { cosigner: key("first").public(), ..sign("thief", voting, epoch) }, false),
        (introduced(&sitting, "first", epoch), true),
        (introduced(&sitting, "second", epoch), false),
        (introduced(&sitting, "first", epoch.next()), false),
        (introduced(&secret, "first", epoch), false),
    ] {
        let answer = Operation::Answer { epoch, key: voting, possession, newest_version: VERSION };
        let request = signed(&key(node(0)), node(0), 0, &answer.endorsed(Some(endorsement)));
        assert_eq!(request.proves_its_claim(network), is_valid);
        assert_eq!(
            Request::all_prove_their_claims(&[request], network, &mut SeededRng::seed_from_u64(0)),
            is_valid
        );
    }
}
