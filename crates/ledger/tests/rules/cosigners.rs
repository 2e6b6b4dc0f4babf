//! Whose endorsement an answer to the roll call needs.

use epochal_ledger::{Genesis, GenesisListing, Skip};
use epochal_protocol::*;
use rand::SeedableRng;

use crate::fixture::*;

/// Member 0 answers with the node key and the cosigner of these names.
fn answer(net: &mut Net, node_key: impl ToString, cosigner: &str) -> Result<Outcome, Skip> {
    let voting = voting_secret(0, net.epoch.0).public();
    let roll_call = KeyOffer::RollCall(NetworkId::ZERO, MemberId(0), net.epoch);
    let endorsement = Endorsement::sign(&key(cosigner), voting, roll_call);
    net.send_with(&key(node_key), node(0), offer(net.epoch, voting, VERSION).endorsed(Some(endorsement)))
}

fn naming_a_cosigner(version: u32) -> Genesis {
    let mut genesis = Genesis { version, ..genesis(&[10; 4]) };
    genesis.directory.members =
        vec![GenesisListing { cosigner: Some(key("first").public()), ..Default::default() }];
    genesis
}

#[test]
fn an_answer_without_the_founders_cosigner_is_skipped_and_leaves_room_for_the_true_one() {
    let mut net = Net::founded(&naming_a_cosigner(VERSION));
    net.open_roll_call();
    assert_eq!(net.answer_with(node(0), 0), Err(Skip::WrongKey));
    assert_eq!(answer(&mut net, node(0), "thief"), Err(Skip::WrongKey));
    assert_eq!(answer(&mut net, node(0), "first"), Ok(Outcome::Done));
}

#[test]
fn a_new_node_key_brings_a_new_cosigner_and_does_not_free_the_old_key_if_the_operator_goes_back() {
    let mut net = Net::founded(&naming_a_cosigner(VERSION));
    let name =
        |net: &mut Net, node_key| net.does(operator(0), Operation::rotate_node_key(MemberId(0), &node_key));
    name(&mut net, key("next"));
    net.open_roll_call();
    assert_eq!(answer(&mut net, "next", "second"), Ok(Outcome::Done));
    name(&mut net, key(node(0)));
    net.close_without(&[0]);

    net.open_roll_call();
    assert_eq!(answer(&mut net, node(0), "thief"), Err(Skip::WrongKey));
    assert_eq!(answer(&mut net, node(0), "first"), Ok(Outcome::Done));
}

#[test]
fn a_node_key_that_is_named_again_is_bound_by_its_next_answer() {
    let mut net = Net::founded(&naming_a_cosigner(VERSION));
    net.open_roll_call();
    assert_eq!(answer(&mut net, node(0), "second"), Err(Skip::WrongKey));
    net.does(operator(0), Operation::rotate_node_key(MemberId(0), &key(node(0))));
    assert_eq!(answer(&mut net, node(0), "second"), Ok(Outcome::Done));
    net.close_without(&[]);
    net.open_roll_call();
    assert_eq!(answer(&mut net, node(0), "first"), Err(Skip::WrongKey));
}

#[test]
fn no_cosigner_is_known_under_version_2_and_the_first_answer_after_it_binds_one() {
    assert!(naming_a_cosigner(2).validate().unwrap_err().0.contains("cosigner"));
    let mut net = Net::founded(&Genesis { version: 2, ..genesis(&[10; 4]) });
    net.open_roll_call();
    assert_eq!(answer(&mut net, node(0), "first"), Err(Skip::LaterVersion));
    net.close_without(&[]);
    net.upgrade();
    net.open_roll_call();
    assert_eq!(answer(&mut net, node(0), "first"), Ok(Outcome::Done));
    net.close_without(&[]);
    net.open_roll_call();
    assert_eq!(answer(&mut net, node(0), "thief"), Err(Skip::WrongKey));
}

#[test]
#[epochal_known_bug::known_bug("N501", fails_with = "the thief's answer counts")]
fn a_stolen_home_cannot_give_the_first_answer_after_the_move_to_version_3() {
    let mut net = Net::founded(&Genesis { version: 2, ..genesis(&[10; 4]) });
    net.upgrade();
    net.open_roll_call();
    assert!(answer(&mut net, node(0), "thief").is_err(), "the thief's answer counts");
}

#[test]
fn an_answer_is_valid_only_if_the_named_cosigner_has_signed_its_key_for_its_roll_call() {
    let (network, member, epoch, secret) = (NetworkId::ZERO, MemberId(0), Epoch(1), voting_secret(0, 1));
    let (voting, possession) = (secret.public(), secret.prove_possession(network, member, epoch));
    let sign =
        |by, voting, epoch| Endorsement::sign(&key(by), voting, KeyOffer::RollCall(network, member, epoch));
    for (endorsement, is_valid) in [
        (sign("first", voting, epoch), true),
        (sign("first", voting, epoch.next()), false),
        (sign("first", voting_secret(0, 2).public(), epoch), false),
        (Endorsement { cosigner: key("first").public(), ..sign("thief", voting, epoch) }, false),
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
