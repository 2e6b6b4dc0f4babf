//! An account statement is made of postings: the entries whose movements name the account.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::verified::require;
use crate::{
    AccountId, Entry, Epoch, Invalid, Item, Movement, PaymentId, Position, Receipt, Reference, Time,
};

/// One entry of an account's statement. The receipt proves the entry, but the balances are not proved: they
/// are only what the serving node reports.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Posting {
    /// The entry, and the proof that it is final.
    pub receipt: Receipt,
    /// The account's balance before the entry.
    pub before: u64,
    /// Its balance after the entry.
    pub after: u64,
}

/// One entry of a client's feed. The receipt proves the entry, and a [`ListProof`](crate::ListProof) the rest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    /// The entry, and the proof that it is final.
    pub receipt: Receipt,
    /// The client's accounts that its movements name, in ascending order.
    pub accounts: Vec<AccountId>,
}

impl Notice {
    /// What the client's feed in the state has for it.
    pub fn item(&self) -> Item {
        Item { key: self.receipt.entry.position.0, accounts: self.accounts.clone() }
    }
}

/// One movement of money, as the account's holder sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Line {
    /// The position of the entry.
    pub position: Position,
    /// The entry's epoch.
    pub epoch: Epoch,
    /// The entry's time.
    pub time: Time,
    /// What moved, and why.
    pub movement: Movement,
    /// The change in the balance, which is negative for a debit.
    pub change: i128,
    /// The balance afterwards. It is proved only in an [`AccountStatement`](crate::AccountStatement).
    pub balance: u64,
}

impl Line {
    /// Its id. That of a payment is what a return names.
    pub fn id(&self) -> PaymentId {
        PaymentId { position: self.position, index: self.movement.index }
    }

    /// Whether the line has this reference.
    pub fn has(&self, reference: Reference) -> bool {
        self.movement.reference == Some(reference)
    }
}

impl Posting {
    /// The entry's lines for this account. Fails unless the entry moved the account's money, and accounts for
    /// the difference between the two balances.
    pub fn lines(&self, account: AccountId) -> Result<Vec<Line>, Invalid> {
        let unbalanced = Invalid::Shape("the balances do not follow from the entry");
        let entry = &self.receipt.entry;
        let Entry { position, epoch, time, .. } = *entry;
        let (mut lines, mut balance) = (Vec::new(), self.before);
        for movement in entry.movements() {
            if movement.accounts().any(|named| named == account) {
                let change = movement.change(account);
                balance = u64::try_from(i128::from(balance) + change).or(Err(unbalanced))?;
                lines.push(Line { position, epoch, time, movement, change, balance });
            }
        }
        require(!lines.is_empty(), Invalid::Shape("the entry did not move this account's money"))?;
        require(balance == self.after, unbalanced)?;
        Ok(lines)
    }
}

/// The lines of a page of postings that was requested from position `from`, restricted to `reference` if one
/// is given. It checks their order and the running balance. The caller must verify the receipts.
pub fn lines_of(
    page: &[Posting],
    account: AccountId,
    from: Position,
    reference: Option<Reference>,
) -> Result<Vec<Line>, Invalid> {
    let (mut lines, mut next, mut balance) = (Vec::new(), from, None);
    for posting in page {
        let position = posting.receipt.entry.position;
        require(position >= next, Invalid::Shape("the entries are out of order"))?;
        let follows = reference.is_some() || balance.is_none_or(|balance| balance == posting.before);
        require(follows, Invalid::Shape("the running balance skips"))?;
        let mut own = posting.lines(account)?;
        own.retain(|line| reference.is_none_or(|reference| line.has(reference)));
        require(!own.is_empty(), Invalid::Shape("the entry lacks that reference"))?;
        lines.extend(own);
        (next, balance) = (position.next(), Some(posting.after));
    }
    Ok(lines)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::*;

    const OURS: AccountId = AccountId(1);

    fn posting(position: u64, operation: Operation, outcome: Outcome, [before, after]: [u64; 2]) -> Posting {
        let is_clients = matches!(operation, Operation::Transfers { .. });
        let sender = if is_clients { Sender::Client(ClientId(0)) } else { Sender::Operator(MemberId(0)) };
        let id = RequestId { sender, sequence: Sequence(position) };
        let request =
            Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[1; 32]), id, &operation).unwrap();
        let (position, epoch, time, root) = (Position(position), Epoch(1), Time(0), Hash::ZERO);
        let entry = Entry { position, epoch, time, content: Content::Request { request, outcome } };
        let ledger_head =
            LedgerHead { epoch, position, time, log_root: root, state_root: root, effects_hash: root };
        let receipt = Receipt {
            entry,
            proof: Default::default(),
            commit_proof: CommitProof::Checkpoint(ledger_head.into()),
        };
        Posting { receipt, before, after }
    }

    fn pays(from: u64, to: u64) -> Operation {
        let transfer =
            Transfer { from: AccountId(from), to: AccountId(to), amount: 5, reference: Reference::ZERO };
        Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] }
    }

    #[test]
    fn a_page_that_does_not_add_up_is_refused() {
        let done = |position, operation, balances| posting(position, operation, Outcome::Done, balances);
        let withdraw = |position, balances| {
            posting(position, Operation::Withdraw { account: OURS }, Outcome::Moved(9), balances)
        };
        let (credit, debit) = (done(2, pays(0, 1), [0, 5]), done(4, pays(1, 0), [5, 0]));
        let honest = [credit.clone(), debit.clone(), withdraw(5, [0, 9])];
        let lines = lines_of(&honest, OURS, Position(2), None).unwrap();
        assert!(lines.iter().map(|line| (line.change, line.balance)).eq([(5, 5), (-5, 0), (9, 9)]));

        assert!(lines_of(&honest, OURS, Position(3), None).is_err());
        assert!(lines_of(&honest[..1], OURS, Position(1), Some(Reference([1; 16]))).is_err());
        for lie in [
            vec![debit, credit.clone()],
            vec![credit, done(3, pays(0, 1), [10, 15])],
            vec![done(2, pays(0, 1), [0, 6])],
            vec![done(2, pays(0, 1), [u64::MAX, 4])],
            vec![done(2, pays(0, 2), [0, 0])],
            vec![withdraw(2, [9, 0])],
            vec![withdraw(2, [0, 8])],
            vec![posting(2, pays(0, 1), Outcome::Refused(Refusal::InsufficientFunds), [0, 5])],
        ] {
            assert!(lines_of(&lie, OURS, Position(1), None).is_err(), "{lie:?}");
        }
    }
}
