//! Which keys may go on the ledger.

use epochal_ledger::Genesis;
use epochal_protocol::Operation::*;
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;

const BANK: MemberId = MemberId(0);

/// Every request that gives a key a role which takes a proof, with the use that it must be proved for.
fn requests(OfferedKey { key: new, proof }: OfferedKey) -> Vec<(KeyUse, Sender, Operation)> {
    let admit = |operator: OfferedKey, node: OfferedKey| {
        Approve(Motion::Admit {
            name: "new".into(),
            operator_key: operator.key,
            operator_proof: operator.proof,
            node_key: node.key,
            node_proof: node.proof,
            address: "new:1".into(),
            ceiling: None,
        })
    };
    let (offered, other) = (OfferedKey { key: new, proof }, key("other"));
    vec![
        (KeyUse::Signing, operator(0), RotateOperatorKey { key: new, proof }),
        (KeyUse::Signing, operator(0), SetRecoveryKey { key: new, proof }),
        (KeyUse::Signing, recovery(0), RecoverOperatorKey { key: new, proof }),
        (
            KeyUse::Signing,
            governor(0),
            Approve(Motion::ReplaceGovernor { governor: GovernorId(1), key: new, proof }),
        ),
        (KeyUse::Signing, governor(0), admit(offered, other.offer(KeyUse::Applicant(new)))),
        (KeyUse::Applicant(other.public()), governor(0), admit(other.offer(KeyUse::Signing), offered)),
        (KeyUse::Node(BANK), operator(0), RotateNodeKey { key: new, proof }),
        (KeyUse::Observer(BANK), operator(0), AddObserver { key: new, proof }),
    ]
}

fn prepared() -> Net {
    let mut net = Net::new(&[10; 4]);
    net.does(operator(0), Operation::set_recovery_key(&key(recovery(0))));
    net
}

#[test]
fn a_key_with_one_wrong_digit_gets_no_role() {
    let mut net = prepared();
    for (nth, (key_use, ..)) in requests(key("new").offer(KeyUse::Signing)).into_iter().enumerate() {
        for at in 0..32 {
            let mut mistyped = key("new").offer(key_use);
            mistyped.key.0[at] ^= 1;
            let (_, sender, operation) = requests(mistyped).remove(nth);
            net.refuses(sender, operation, KeyNotProved);
        }
    }
}

#[test]
fn a_proof_holds_only_for_the_use_and_the_member_that_it_names() {
    let [other, stranger] = ["other", "stranger"].map(|name| KeyUse::Applicant(key(name).public()));
    let nodes = [BANK, MemberId(1)].map(|member| [KeyUse::Node(member), KeyUse::Observer(member)]).concat();
    for proved in [KeyUse::Signing, other, stranger].into_iter().chain(nodes) {
        for (needed, sender, operation) in requests(key("new").offer(proved)) {
            let outcome = prepared().send(sender, operation.clone());
            assert_eq!(matches!(outcome, Outcome::Refused(_)), proved != needed, "{proved}: {operation:?}");
        }
    }
}

#[test]
fn a_key_that_anyone_can_sign_for_gets_no_role() {
    let (mut net, zeros) = (prepared(), OfferedKey { key: PublicKey::ZERO, proof: Signature::ZERO });
    for (_, sender, operation) in requests(zeros) {
        net.refuses(sender, operation, WeakKey);
    }
    net.refuses(operator(0), RegisterClient { key: zeros.key }, WeakKey);
    net.refuses(operator(0), RotateClient { client: ClientId(0), key: zeros.key }, WeakKey);
}

#[test]
fn no_genesis_has_a_key_that_anyone_can_sign_for() {
    let places: [fn(&mut Genesis) -> &mut PublicKey; 4] = [
        |genesis| &mut genesis.governors[1],
        |genesis| &mut genesis.founders[1].operator_key,
        |genesis| &mut genesis.founders[1].node_key,
        |genesis| &mut genesis.clients[1].key,
    ];
    for place in places {
        let mut genesis = genesis(&[10; 4]);
        *place(&mut genesis) = PublicKey::ZERO;
        assert!(genesis.validate().unwrap_err().0.contains("small order"));
    }
}
