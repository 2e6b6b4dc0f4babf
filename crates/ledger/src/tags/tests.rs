//! The tree of tags on a bare state.

use std::sync::Arc;

use epochal_protocol::state_tree::Record;
use epochal_protocol::{ClientId, NetworkId, Position, Refusal, SecretKey, SigningDomain, Stake};

use epochal_protocol::Operation;

use super::*;
use crate::execution::Run;
use crate::layout::Leaf;
use crate::member::Member;
use crate::state::State;
use crate::{MemoryPages, Rules, Skip};

const CLIENT: Sender = Sender::Client(ClientId(0));

fn with_a_client(test: impl FnOnce(&mut ExecutionContext)) {
    let mut state = State::open(Arc::new(MemoryPages::new()), [], 256 << 20, Position(0));
    let (mut registry, key) = (Registry::new(Rules::default(), 1, Stake(1), Time(0)), key().public());
    let member = registry.add_member(Member::new("bank".into(), key, key, "bank:1".into(), Stake(1)));
    for (address, record) in clients::enrol(&mut registry.header, member, key) {
        state.put(address, record).unwrap();
    }
    test(&mut ExecutionContext::new(&mut state, Arc::new(registry), Time(1)));
}

fn key() -> SecretKey {
    SecretKey::from_seed(&[1; 32])
}

fn tag(nth: u64) -> KeyTag {
    KeyTag(u128::from(nth).to_le_bytes())
}

fn claims(context: &mut ExecutionContext, sender: Sender, nth: u64) -> Result<(), Failure> {
    use_tag(context, (RequestId { sender, sequence: Sequence(nth) }, tag(nth)), None, true).map(drop)
}

fn first_use(
    context: &mut ExecutionContext,
    sender: Sender,
    tag: KeyTag,
) -> Result<Option<Sequence>, Damage> {
    Ok(get(context.state, context.registry.header.tags, Subject::Tag(sender, tag))?.map(Sequence))
}

#[test]
fn every_tag_is_found_again_and_takes_under_100_bytes() {
    const TAGS: u64 = 100_000;
    with_a_client(|context| {
        let before = new_leaf(&mut context.edit().header.heap);
        for nth in 0..TAGS {
            assert_eq!(first_use(context, CLIENT, tag(nth)).unwrap(), None);
            assert!(claims(context, CLIENT, nth).is_ok());
        }
        assert!((0..TAGS).all(|nth| first_use(context, CLIENT, tag(nth)).unwrap() == Some(Sequence(nth))));
        let bytes = (new_leaf(&mut context.edit().header.heap) - before) * size_of::<Record>() as u64 / TAGS;
        assert!(bytes < 100, "a tag takes {bytes} bytes");
    });
}

#[test]
fn two_exports_in_a_row_carry_every_clients_tag_and_no_operators_and_no_count() {
    const EACH: u64 = 5000;
    let (operator, mut carried) = (Sender::Operator(MemberId(0)), None::<(InheritedTags, Vec<Record>)>);
    for network in 0..3 {
        with_a_client(|context| {
            if let Some((tags, slots)) = &carried {
                let header = &mut Arc::make_mut(&mut context.registry).header;
                let put = |address: u64, leaf: &Leaf| {
                    (address..).zip(*leaf).for_each(|(at, record)| context.state.put(at, record).unwrap());
                    Ok::<_, WrongTags>(())
                };
                header.tags = tags.plant(slots.iter().copied().map(Ok), &mut header.heap, put).ok().unwrap();
            }
            for nth in 0..network * EACH {
                let first = first_use(context, CLIENT, tag(nth)).unwrap();
                assert_eq!(first, Some(Sequence(Outcome::INHERITED + nth)));
            }
            let new = (network * EACH..).take(EACH as usize).map(|nth| (CLIENT, nth));
            for (sender, nth) in new.chain([(operator, 0)]) {
                assert_eq!(first_use(context, sender, tag(nth)).unwrap(), None);
                assert!(claims(context, sender, nth).is_ok());
                assert_eq!(first_use(context, sender, tag(nth)).unwrap(), Some(Sequence(nth)));
            }
            assert_eq!(
                get(context.state, context.registry.header.tags, Subject::CountOfClients(MemberId(0)))
                    .unwrap(),
                Some(EACH)
            );
            let mut slots = Vec::new();
            let each = |slot: &Record| {
                slots.push(*slot);
                Ok::<_, Damage>(())
            };
            carried = Some((
                InheritedTags::read(context.state, context.registry.header.tags, each).unwrap(),
                slots,
            ));
        });
    }
}

#[test]
fn beyond_the_quota_only_a_request_that_needs_no_new_slot_gets_an_entry() {
    with_a_client(|context| {
        context.edit().header.version = epochal_protocol::VERSION;
        context.edit()[MemberId(0)].quota.accounts = 1;
        begin_tree(context).unwrap();
        let begin = Search::begin(context.state, context.registry.header.tags).unwrap();
        set(context, begin(Subject::CountOfClients(MemberId(0))), FREE_TAGS).unwrap();
        let (operator, late, timely) = (Sender::Operator(MemberId(0)), Time(0), Time(2));
        let voids = [
            (CLIENT, 0, timely),
            (CLIENT, 1, timely),
            (CLIENT, 0, timely),
            (CLIENT, 1, late),
            (operator, 1, timely),
        ];
        let requests = Vec::from_iter((0..).zip(voids).map(|(sequence, (sender, nth, deadline))| {
            let id = RequestId { sender, sequence: Sequence(sequence) };
            let body = Request::body_with_tag(id, &Operation::Void, deadline, tag(nth));
            let signature = key().sign(NetworkId::ZERO, SigningDomain::Request, &body);
            Request::assemble(key().public(), &body, signature).unwrap()
        }));
        let done = Run::alone(
            ExecutionContext::new(context.state, context.registry.clone(), context.time),
            &requests,
        );
        let outcomes = Vec::from_iter(done.entries.iter().map(|entry| entry.request().unwrap().1.clone()));
        let (repeated, asked) = (Outcome::Repeated { first: Sequence(0) }, Outcome::Refused(Refusal::Late));
        assert_eq!(outcomes, [Outcome::Done, repeated, asked, Outcome::Done]);
        assert_eq!(done.skipped, [(1, Skip::TagQuota)]);
    });
}
