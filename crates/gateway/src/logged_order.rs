//! Reads an order back from its request in the log, for a key whose terms the gateway does not remember.

use epochal_protocol::{AccountId, Currency, Details, Operation, Reference, Transfer, UNTIL_DEADLINE};

use crate::error::Error;
use crate::gateway::Gateway;
use crate::order::{Action, Kind, Money, Order, Payee};
use crate::signed::{Signed, answer_of, transfer_of};
use crate::treasury::{ISSUER, terms_in};

impl Gateway {
    /// What the order's status says of it.
    pub(crate) async fn terms_of(&self, signed: &Signed) -> Result<(Kind, Transfer, Currency), Error> {
        if let Some(logged) = signed.state.logged() {
            self.ledger().client().has_seen(logged.position);
        }
        let operation = signed.request.operation();
        let (kind, transfer) = match answer_of(&operation) {
            Some((kind, id)) => {
                if self.stream().hold(id).await?.is_none() {
                    self.catch_up().await?;
                }
                let unfollowed = || {
                    Error::InDoubt(format!(
                        "the key's order is {}, and no caller has an account of its hold {id} any longer",
                        signed.describe()
                    ))
                };
                (kind, self.stream().hold(id).await?.ok_or_else(unfollowed)?.transfer)
            }
            // Only a false match of a tag can be a request that carries no order.
            None => transfer_of(&operation)
                .or(terms_in(self.ledger(), &operation).await?)
                .ok_or(Error::KeyReused)?,
        };
        let own = if transfer.from == ISSUER { transfer.to } else { transfer.from };
        let account = self.ledger().account(own).await?;
        let unknown = || Error::Unavailable(format!("the ledger does not show {} yet", own.printed()));
        Ok((kind, transfer, account.ok_or_else(unknown)?.1))
    }

    /// Whether the request does what the order asks, whatever its deadline. An order that names no reference has `default`.
    ///
    /// The log has a payee's account, and not how the order named it. That leaves no doubt if the details `name_the_payee`.
    pub(crate) async fn carries(
        &self,
        signed: &Signed,
        order: &Order,
        default: Reference,
        name_the_payee: bool,
    ) -> Result<bool, Error> {
        let ((_, transfer, currency), request) = (self.terms_of(signed).await?, &signed.request);
        let paid = Money { minor_units: transfer.amount, currency };
        let goes = async |from: &AccountId, to: &Payee, reference: &Option<Reference>| {
            let is_alike = (*from, reference.unwrap_or(default)) == (transfer.from, transfer.reference);
            Ok::<_, Error>(is_alike && self.may_be(to, transfer.to).await?)
        };
        let does_the_same = match (&order.action, request.operation()) {
            (Action::Pay { from, to, money, reference }, Operation::Transfers { .. }) => {
                *money == paid && goes(from, to, reference).await?
            }
            (Action::Hold { from, to, money, reference, seconds }, Operation::Hold { seconds: held, .. }) => {
                *money == paid
                    && [held, UNTIL_DEADLINE].contains(seconds)
                    && goes(from, to, reference).await?
            }
            (Action::Message { from, to, reference }, Operation::Message { .. }) => {
                goes(from, to, reference).await?
            }
            (Action::Accept { hold }, Operation::Accept { hold: answered, .. })
            | (Action::Reject { hold }, Operation::Reject { hold: answered }) => *hold == answered,
            (Action::Return { payment, money }, Operation::Return { original, .. })
                if *payment == original =>
            {
                match money {
                    Some(money) => *money == paid,
                    None => {
                        let missing = || Error::Unavailable(format!("no validator has given {original}"));
                        self.ledger().payment(original).await?.ok_or_else(missing)?.amount == transfer.amount
                    }
                }
            }
            (Action::Treasury(asked), operation) if asked.operation(transfer).1 == operation => match asked
                .payment()
            {
                Some((from, to, money, reference)) => money == paid && goes(&from, &to, &reference).await?,
                None => true,
            },
            _ => false,
        };
        let Details { reason, sealed } = *request.details().unwrap_or_default();
        if !does_the_same || reason != order.reason || sealed.is_some() != order.details.is_some() {
            return Ok(false);
        }
        if let Some(Payee::Bic(bic)) = order.action.payee().filter(|_| !name_the_payee) {
            match self.ledger().account_at(bic, currency).await {
                Ok(account) if account == transfer.to => {}
                // No new order could name that BIC, and the bank that had it is paid at that account.
                Err(Error::Invalid(_)) if self.ledger().is_settlement_account(transfer.to).await? => {}
                Ok(_) | Err(Error::Invalid(_)) => {
                    return Err(Error::InDoubt(format!(
                        "this was not sent, since the key has the order {}, which differs at most in its payee. {bic} is not paid at \
                         that account now, and the log does not show whether it was then. Get that order from /v1/orders",
                        signed.describe()
                    )));
                }
                Err(error) => return Err(error),
            }
        }
        let Some(details) = &order.details else { return Ok(true) };
        let closed = |why| {
            Error::InDoubt(format!(
                "this was not sent, since the key has an order that differs at most in its details, which the gateway \
                 cannot open ({why}). Add the bank's keys to `decryption_keys`, or get that order from /v1/orders"
            ))
        };
        Ok(self.open(request).map_err(closed)? == *details)
    }

    /// The directory forgets settlement accounts, but no BIC. So a BIC may have stood for any account of a bank that ever had it.
    async fn may_be(&self, payee: &Payee, account: AccountId) -> Result<bool, Error> {
        match payee {
            Payee::Account(named) => Ok(*named == account),
            Payee::Bic(bic) => self.ledger().may_have_reached(bic, account).await,
        }
    }
}
