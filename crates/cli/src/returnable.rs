//! How much of a payment has been returned. No call reads the ledger's own count, so the command reads the log.

use std::cell::RefCell;

use anyhow::{Result, bail};
use epochal_client::Error;
use epochal_protocol::{ClientId, CurrencyStatus, Movement, PaymentId, Position, Transfer};

use crate::exit::Repeated;
use crate::output::money;
use crate::session::Session;

/// A payment, of which the user says that a certain sum has been returned so far.
pub struct Returnable {
    id: PaymentId,
    paid: Transfer,
    /// The owner of the account that was paid.
    payee: ClientId,
    currency: CurrencyStatus,
    expected: u64,
    found: RefCell<Found>,
}

/// The returns before a position, each with its amount.
struct Found {
    before: Position,
    returns: Vec<(PaymentId, u64)>,
}

impl Returnable {
    pub fn new(
        id: PaymentId,
        paid: Transfer,
        payee: ClientId,
        currency: CurrencyStatus,
        expected: u64,
    ) -> Self {
        let found = Found { before: id.position.next(), returns: Vec::new() }.into();
        Self { id, paid, payee, currency, expected, found }
    }

    /// Fails unless just the expected sum has been returned, as of all that the session has seen.
    pub async fn check(&self, session: &Session) -> Result<()> {
        let through = session.client.seen();
        match self.search_feed(session, through).await {
            // Every node has the log, while none need keep statements, or have them up to date.
            Err(Error::Declined { .. } | Error::Unknown { .. }) => self.search_log(session, through).await?,
            searched => searched?,
        }
        let returns = &self.found.borrow().returns;
        let sum: i128 = returns.iter().map(|&(_, amount)| i128::from(amount)).sum();
        if sum == self.expected.into() {
            return Ok(());
        }
        let (id, so_far) = (self.id, money(sum, &self.currency));
        let ids = Vec::from_iter(returns.iter().map(|(id, _)| id.to_string())).join(", ");
        let stated = so_far.replace(' ', "");
        bail!(Repeated::Return(match sum {
            0 =>
                format!("nothing was signed; none of {id} has been returned, so leave out --already-returned"),
            _ if sum >= self.paid.amount.into() =>
                format!("nothing was signed; {id} was already returned, by {ids}"),
            _ => format!(
                "nothing was signed; {so_far} of {id} was already returned, by {ids}; to return more of it, give \
                 --already-returned {stated}"
            ),
        }))
    }

    async fn search_feed(&self, session: &Session, through: Position) -> Result<(), Error> {
        let mut feed = session.client.feed(self.payee, self.next());
        while self.next() <= through {
            let items = feed.poll(session.timeout).await?;
            for item in items.iter().filter(|item| item.account == self.paid.to) {
                self.note(item.position, &item.movement);
            }
            // An empty page is proved under a head that is no older than what the session had seen.
            self.found.borrow_mut().before = if items.is_empty() { through.next() } else { feed.position() };
        }
        Ok(())
    }

    async fn search_log(&self, session: &Session, through: Position) -> Result<(), Error> {
        while self.next() <= through {
            for entry in session.client.log(self.next(), 0, session.timeout).await? {
                entry.movements().iter().for_each(|movement| self.note(entry.position, movement));
                self.found.borrow_mut().before = entry.position.next();
            }
        }
        Ok(())
    }

    fn next(&self) -> Position {
        self.found.borrow().before
    }

    /// Anyone can name any payment in a return. Only one from the account that was paid counts.
    fn note(&self, position: Position, movement: &Movement) {
        if movement.original == Some(self.id) && movement.from == Some(self.paid.to) {
            self.found
                .borrow_mut()
                .returns
                .push((PaymentId { position, index: movement.index }, movement.amount));
        }
    }
}
