//! What one listing of a credential can do to another. The node is member 0's, and no clock or thread takes part.

use epochal_protocol::{AccessRole, ClientId, ListedCredential, MemberId, NetworkId, SecretKey};

use super::*;
use crate::access::{Need, Read};

const READS_ALL: AccessRole = AccessRole::Member;
const PAYS: AccessRole = AccessRole::Pay { client: ClientId(0) };
const INVITED: &str = "bank-2 (0123456789abcdef)";

fn key(seed: u8) -> AccessKey {
    AccessKey(SecretKey::from_seed(&[seed; 32]))
}

fn digest(seed: u8) -> Hash {
    Credential::digest_of_key(key(seed).0.public())
}

struct Node(Auth);

impl Node {
    fn new() -> Self {
        let address = ([127, 0, 0, 1], 1).into();
        let config = Config {
            localnet: true,
            credentials: [("own".into(), Hash::ZERO.into())].into(),
            ..Config::new(address, address)
        };
        let log = tokio::sync::mpsc::unbounded_channel().0;
        Self(Auth::new(&Home::at("unused"), &config, Descriptors::divide(1024, 8), log).unwrap())
    }

    /// Makes this the config's one line for key 1.
    fn configure(&self, name: &str, member: u32, client: Option<u32>) {
        let grant =
            Grant { member: Some(MemberId(member)), client: client.map(ClientId), ..digest(1).into() };
        self.0.set_credentials(&[(name.into(), grant)].into());
    }

    /// The ledger has these listings, each of a member, a key and a role. The config's lines for the `revoked` keys have ended.
    fn learn(&self, listed: &[(u32, u8, AccessRole)], revoked: &[u8]) {
        let mut members = Members::with_admitted(3);
        members.own = Some((MemberId(0), Audience::of_member(NetworkId::ZERO, MemberId(0))));
        let list = |&(member, seed, role): &(u32, u8, AccessRole)| {
            (Some(MemberId(member)), ListedCredential { key: key(seed).0.public(), role, expires: None })
        };
        members.credentials = Some(listed.iter().map(list).collect());
        members.revoked = revoked.iter().copied().map(digest).collect();
        self.0.set_members(&members);
    }

    fn call(&self, seed: u8) -> Result<Arc<Budgets>, Status> {
        let token = format!("Bearer {}", key(seed).token_for(&self.0.audiences[0]));
        self.0.authenticate(&HeaderMap::from_iter([(AUTHORIZATION, token.parse().unwrap())]))
    }
}

/// Whether a stream that was opened with these budgets would get this.
fn may(budgets: &Budgets, need: Need) -> bool {
    !budgets.ended.initialized() && budgets.access.as_ref().unwrap().check(need).is_ok()
}

fn reads_all(budgets: &Budgets) -> bool {
    may(budgets, Need::Read(Read::Log))
}

#[test]
fn a_line_for_one_member_neither_ends_nor_confines_the_credential_that_another_lists() {
    for name in [INVITED, "service"] {
        for owner in [0, 1] {
            let node = Node::new();
            node.learn(&[(owner, 1, READS_ALL)], &[]);
            let open = node.call(1).unwrap();
            node.configure(name, 2, Some(0));
            node.learn(&[(owner, 1, READS_ALL), (2, 1, PAYS)], &[]);
            assert!(reads_all(&node.call(1).unwrap()));
            node.learn(&[(owner, 1, READS_ALL), (2, 2, READS_ALL)], &[1]);
            assert!(reads_all(&node.call(1).unwrap()) && reads_all(&open));
            node.learn(&[(2, 2, READS_ALL)], &[1]);
            assert!(node.call(1).is_err() && open.ended.initialized());
        }
    }
}

#[test]
fn a_member_that_copies_an_invited_key_does_not_confine_it() {
    let node = Node::new();
    node.configure(INVITED, 2, None);
    node.learn(&[(1, 1, PAYS)], &[]);
    assert!(reads_all(&node.call(1).unwrap()));
}

#[test]
fn a_line_that_cuts_a_credential_down_reaches_its_open_streams() {
    for member in [0, 1] {
        let node = Node::new();
        node.learn(&[(member, 1, READS_ALL)], &[]);
        let open = node.call(1).unwrap();
        assert!(reads_all(&open));
        node.configure("service", member, Some(0));
        assert!(!reads_all(&open) && !reads_all(&node.call(1).unwrap()));
    }
}

#[test]
fn no_members_listing_widens_a_line_for_the_nodes_own_bank() {
    let node = Node::new();
    node.configure("service", 0, Some(0));
    node.learn(&[(1, 1, READS_ALL)], &[]);
    assert!(!reads_all(&node.call(1).unwrap()));
}

#[test]
fn a_credential_that_is_renamed_is_no_longer_the_operators() {
    let node = Node::new();
    node.learn(&[], &[]);
    node.configure("own", 0, None);
    let open = node.call(1).unwrap();
    assert!(may(&open, Need::Operator));
    node.configure("dashboard", 0, None);
    assert!(reads_all(&open) && !may(&open, Need::Operator) && !may(&node.call(1).unwrap(), Need::Operator));
}

#[test]
fn a_member_that_lists_anothers_key_first_keeps_it_in_no_budget_of_its_own() {
    for owner in [0, 2] {
        let node = Node::new();
        node.learn(&[(1, 1, PAYS), (1, 2, READS_ALL)], &[]);
        let open = node.call(1).unwrap();
        node.learn(&[(1, 1, PAYS), (1, 2, READS_ALL), (owner, 1, READS_ALL)], &[]);
        let [copied, rivals] = [1, 2].map(|seed| node.call(seed).unwrap());
        let _held = Vec::from_iter(std::iter::from_fn(|| rivals.connections.charge(1)));
        let left = Vec::from_iter(std::iter::from_fn(|| copied.connections.charge(1)));
        assert!(left.len() > limits::LEAST_CREDENTIAL_CONNECTIONS, "it has {}", left.len());
        assert!(!Arc::ptr_eq(&copied.credit, &rivals.credit) && reads_all(&open));
    }
}

#[test]
fn members_that_move_a_credential_back_and_forth_gain_no_connections() {
    let (node, mut held, mut open) = (Node::new(), Vec::new(), Vec::new());
    let totals = [1, 2, 1, 2, 1, 2].map(|listers| {
        node.learn(&[(1, 1, READS_ALL), (2, 1, READS_ALL)][..listers], &[]);
        let budgets = node.call(1).unwrap();
        held.extend(std::iter::from_fn(|| budgets.pool.connections.charge(1)));
        open.push(budgets);
        held.len()
    });
    assert_eq!(totals[5], totals[1]);
}
