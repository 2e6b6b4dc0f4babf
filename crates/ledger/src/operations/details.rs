//! Sealed details, and the messages that carry nothing else.
//!
//! Validators cannot open details. They check only whom those name, so that a bank is not paid with details that an
//! honest sender sealed to a retired key, or without the overseer.

use epochal_protocol::{AccountId, ClientId, EncryptionKey, Operation, Outcome, Refusal, Sealed, Sender};

use crate::context::{ExecutionContext, Failure, Verdict, require};
use crate::operations::{accounts, clients};

/// Checks that each of the two banks and the overseer is a recipient, and that no one else is.
pub fn check_recipients(
    context: &mut ExecutionContext,
    sender: Sender,
    operation: &Operation,
    sealed: &Sealed,
) -> Result<(), Failure> {
    let accounts @ [_, payee] = accounts_of(context, operation)?;
    // Otherwise a stranger could test its guesses at a hold's two banks.
    if matches!(operation, Operation::Accept { .. } | Operation::Reject { .. })
        && context.registry.header.version >= 3
    {
        require(Sender::Client(accounts::read(context, payee)?.owner) == sender, Refusal::NotPayee)?;
    }
    let mut parties = Vec::from_iter(context.registry.profiles.oversight().encryption_keys());
    for account in accounts {
        let owner = accounts::read(context, account)?.owner;
        let member = clients::member(context, owner)?;
        let profile = context.registry.profiles.get(member);
        parties.push(profile.map(|it| it.listing().encryption_keys.clone()).unwrap_or_default());
    }
    let is_named = |keys: &Vec<EncryptionKey>| sealed.recipients.iter().any(|it| keys.contains(&it.key));
    let are_parties = sealed.recipients.iter().all(|it| parties.iter().any(|keys| keys.contains(&it.key)));
    Ok(require(parties.iter().all(is_named) && are_parties, Refusal::WrongRecipients)?)
}

/// Posts a message to both accounts, which puts it in their owners' feeds.
pub fn send_message(
    context: &mut ExecutionContext,
    client: ClientId,
    from: AccountId,
    to: AccountId,
) -> Verdict {
    let (sender, addressee) = (accounts::read_own(context, client, from)?, accounts::read(context, to)?);
    accounts::post(context, to, addressee)?;
    accounts::post(context, from, sender)?;
    Ok(Outcome::Done)
}

fn accounts_of(context: &mut ExecutionContext, operation: &Operation) -> Result<[AccountId; 2], Failure> {
    let transfer = match *operation {
        Operation::Message { from, to, .. } => return Ok([from, to]),
        Operation::Accept { hold, .. } | Operation::Reject { hold } => {
            context.registry.header.holds.get(context.state, hold)??.transfer
        }
        _ => *accounts::transfers_in(operation).first().expect("no other operation parses with details"),
    };
    Ok([transfer.from, transfer.to])
}
