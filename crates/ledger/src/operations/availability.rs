//! Signing a bank off and on.

use epochal_protocol::{ClientId, MemberId, Outcome, Refusal};

use crate::context::{ExecutionContext, Failure, Verdict};
use crate::operations::{accounts, clients, participants};

/// Checks that a client may sign its bank, or one of that bank's participants, off and on. Returns its member.
pub fn check_speaks_for(
    context: &mut ExecutionContext,
    client: ClientId,
    participant: Option<&str>,
) -> Result<MemberId, Failure> {
    let (member, registry) = (clients::member(context, client)?, context.registry.clone());
    let place = participant.map(|bic| participants::sponsored(&registry, member, bic)).transpose()?;
    let of_participant = place.into_iter().flat_map(|place| &registry.scheme.participants[place].accounts);
    let of_member = registry.profiles.get(member).into_iter().flat_map(|profile| &profile.listing().accounts);
    for listed in of_participant.chain(of_member) {
        if accounts::read(context, listed.account)?.owner == client {
            return Ok(member);
        }
    }
    Err(Refusal::NotOwner.into())
}

/// Signs a member, or one of its participants, off or on. Saying the same again changes nothing.
pub fn set_signed_off(
    context: &mut ExecutionContext,
    member: MemberId,
    participant: Option<&str>,
    signed_off: bool,
) -> Verdict {
    let place = participant.map(|bic| participants::sponsored(&context.registry, member, bic)).transpose()?;
    context.edit().sign(member, place, signed_off);
    Ok(Outcome::Done)
}
