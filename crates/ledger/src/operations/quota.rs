//! How much each member may add to the state.
//!
//! Every validator keeps the whole state, and nothing in it is ever freed, so a member that could grow it
//! freely could exhaust them all. A member's [`Usage`] is counted against its [`Quota`], which only the
//! governors change. What genesis creates is not counted. All else that a member can add has a fixed slot.

use epochal_protocol::{MemberId, Quota, Refusal};

use crate::Usage;
use crate::context::{Failure, require};
use crate::hold_shares::{OpenHolds, Pair};
use crate::limits::MAX_OPEN_HOLDS;
use crate::registry::Registry;
use crate::state::State;

/// Checks that the member may register one more client.
pub fn check_client(registry: &Registry, id: MemberId) -> Result<(), Refusal> {
    let member = &registry[id];
    require(member.usage.clients < member.quota.clients, Refusal::QuotaExceeded)?;
    require(registry.header.heap.is_open_to_members(), Refusal::TooMany)
}

/// Checks that the member's clients may open one more account.
pub fn check_account(registry: &Registry, id: MemberId) -> Result<(), Refusal> {
    let member = &registry[id];
    require(member.usage.accounts < member.quota.accounts, Refusal::QuotaExceeded)
}

/// Checks that the member's clients may place one more hold.
pub fn check_hold(registry: &Registry, id: MemberId) -> Result<(), Refusal> {
    let (member, header) = (&registry[id], &registry.header);
    require(member.usage.holds < member.quota.holds, Refusal::QuotaExceeded)?;
    let may_grow = header.holds.open < MAX_OPEN_HOLDS && header.heap.is_open_to_members();
    require(header.holds.has_free_slot() || may_grow, Refusal::TooMany)
}

/// Checks that the payee's [share](crate::hold_shares) has room for one more hold of this payer's.
pub fn check_share(state: &mut State, registry: &Registry, pair: Pair) -> Result<(), Failure> {
    let (header, payer) = (&registry.header, &registry[pair.payer]);
    let [between, to_payee] = header.hold_counts.of(state, pair)?;
    let open = OpenHolds { between, to_payee, of_payer: payer.usage.holds, in_all: header.holds.open };
    Ok(require(open.leave_room(payer.quota.holds, header.members.len()), Refusal::PayeeBacklog)?)
}

/// Whether a sender may borrow a ring. `payer` is the member of a client. Operators and governors are few,
/// and have no quota, so that a member's clients cannot hinder its operator.
pub fn allows_ring(registry: &Registry, payer: Option<MemberId>) -> bool {
    let is_within = |usage: Usage, quota: Quota| usage.windows < quota.windows;
    let header = &registry.header;
    payer.is_none_or(|id| is_within(registry[id].usage, registry[id].quota))
        && (header.heap.is_open_to_members() || !header.spare_rings.is_empty())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochal_protocol::state_tree::FIRST_ACCOUNT;
    use epochal_protocol::*;

    use crate::context::ExecutionContext;
    use crate::execution::Run;
    use crate::member::Member;
    use crate::operations::clients;
    use crate::registry::Registry;
    use crate::state::State;
    use crate::{MemoryPages, Rules, Skip};

    /// A ring beyond the heap would lie on the accounts, and marking a sequence in it would create money.
    #[test]
    fn a_full_heap_gives_members_no_more_rings_or_clients() {
        let key = SecretKey::from_seed(&[1; 32]);
        let mut state = State::open(Arc::new(MemoryPages::new()), [], 1 << 20, Position(0));
        let mut registry = Registry::new(Rules::default(), 1, Stake(1), Time(0));
        let bank = Member::new("bank".into(), key.public(), key.public(), "bank:1".into(), Stake(1));
        let member = registry.add_member(bank);
        for (address, record) in clients::enrol(&mut registry.header, member, key.public()) {
            state.put(address, record).unwrap();
        }
        let account = Account::new(0, ClientId(0), "EUR".parse().unwrap());
        state.put(FIRST_ACCOUNT + 1, account.to_record()).unwrap();
        let top = registry.header.heap.take(0);
        registry.header.heap.take(FIRST_ACCOUNT - top);

        let sign = |sender, sequence, operation| {
            let id = RequestId { sender, sequence: Sequence(sequence) };
            Request::sign(NetworkId::ZERO, &key, id, &operation).unwrap()
        };
        let requests = [
            sign(Sender::Client(ClientId(0)), 256 + 60, Operation::Void),
            sign(Sender::Operator(member), 0, Operation::RegisterClient { key: key.public() }),
        ];
        let context = ExecutionContext::new(&mut state, Arc::new(registry), Time(1));
        let execution = Run::alone(context, &requests);

        assert_eq!(state.get(FIRST_ACCOUNT + 1).unwrap(), account.to_record());
        assert_eq!(execution.skipped, [(0, Skip::WindowQuota)]);
        assert_eq!(execution.entries[0].request().unwrap().1, &Outcome::Refused(Refusal::TooMany));
    }
}
