//! The traders' use of what protocol version 2 adds, often rightly and often just not.

use epochal_protocol::log_tree::{Frontier, RangeProof};
use epochal_protocol::*;

use crate::{Rng, World};

/// How far back in the log a trader looks for something to act on.
const RECENT: usize = 200;

/// A request by one of the `traders`, about their `accounts`.
pub(super) fn draw(
    rng: &mut Rng,
    world: &World,
    traders: &[(ClientId, MemberId)],
    accounts: &[(AccountId, Account)],
) -> Option<(Sender, Operation)> {
    let log = world.history.entries();
    let recent = || log.iter().rev().take(RECENT);
    let owner_of = |id| accounts.iter().find(|(own, _)| *own == id).map(|(_, account)| account.owner);
    let ((from, payer), (to, payee)) =
        (rng.pick(accounts.iter().copied())?, rng.pick(accounts.iter().copied())?);
    let bank_of = |owner| traders.iter().find(|(client, _)| *client == owner).map(|&(_, member)| member);
    let banks = [bank_of(payer.owner)?, bank_of(payee.owner)?];
    let keys = banks.map(|bank| EncryptionKey([3 * (bank.0 % 64) as u8 + rng.within(2..=4) as u8; 32]));
    Some(match rng.within(0..=9) {
        0 => (Sender::Operator(banks[0]), Operation::SetEncryptionKey { key: keys[0] }),
        1 => {
            let recipients =
                keys.map(|key| Recipient { key, encapsulated: key, wrapped: WrappedKey::ZERO }).into();
            let sealed = Some(Sealed {
                recipients,
                commitment: Hash::ZERO,
                ciphertext: vec![0; 600],
                text_digest: Default::default(),
            });
            let message = Operation::Message { from, to, reference: Reference::ZERO };
            (Sender::Client(payer.owner), message.with(Details { reason: None, sealed }))
        }
        2..6 => {
            let received = recent().filter_map(|entry| Some((entry, owner_of(entry.payment(0)?.to)?)));
            let (entry, payee) = rng.pick(received)?;
            let (tree, leaf) =
                (epochal_ledger::grow_log_tree(Frontier::default(), log), entry.position.0 - 1);
            let proof =
                RangeProof::build(leaf..leaf + 1, log.len() as u64, |it| tree.get(it).ok_or(())).ok()?;
            let shown =
                Entry { time: if rng.percent(20) { entry.time.next() } else { entry.time }, ..entry.clone() };
            (Sender::Client(payee), Operation::ProvePayment { index: 0, entry: codec::encode(&shown), proof })
        }
        _ => {
            let shown = recent().filter_map(|entry| match entry.request()?.0.operation() {
                Operation::ProvePayment { entry, .. } => codec::decode::<Entry>(&entry).ok(),
                _ => None,
            });
            let shown = rng.pick(shown)?;
            let paid = shown.payment(0)?;
            let transfer =
                Transfer { from: paid.to, to: paid.from, amount: rng.within(0..=paid.amount), ..paid };
            let original = PaymentId { position: shown.position, index: 0 };
            (Sender::Client(owner_of(paid.to)?), Operation::Return { transfer, original })
        }
    })
}

/// Up to two requests about the first of the `accounts`, which its owner shares with a clerk at its bank.
pub(super) fn draw_on_limits(
    rng: &mut Rng,
    (owner, bank): (ClientId, MemberId),
    clerk: ClientId,
    accounts: &[(AccountId, Account)],
) -> Vec<(Sender, Operation)> {
    let (account, to) = (accounts[0].0, accounts[rng.one_of([0, 2])].0);
    let transfer =
        Transfer { from: account, to, amount: rng.one_of([1, 20, 40, 310]), reference: Reference::ZERO };
    let pay = Operation::Transfers {
        all_or_nothing: rng.percent(50),
        transfers: vec![transfer; rng.one_of([1, 2])],
    };
    let hold = Operation::Hold { transfer, counter: None, seconds: 1 };
    let payment = (Sender::Client(clerk), if rng.percent(30) { hold } else { pay });
    match rng.within(0..=19) {
        0..2 => {
            let caps = rng
                .percent(85)
                .then(|| Caps { per_payment: rng.one_of([30, 400]), per_day: rng.one_of([50, 700]) });
            let sender = rng.one_of([Sender::Client(owner), Sender::Operator(bank), Sender::Client(clerk)]);
            vec![(sender, Operation::SetAllowance { account, client: clerk, caps })]
        }
        2 => {
            let rule =
                rng.percent(70).then(|| ApprovalRule { approver: rng.one_of([owner, clerk]), above: 300 });
            vec![(Sender::Operator(bank), Operation::RequireApproval { account, rule })]
        }
        3 => vec![(
            Sender::Operator(bank),
            Operation::SetTreasury { client: rng.percent(50).then_some(clerk) },
        )],
        4..7 => {
            let approval =
                Operation::ApprovePayment { spender: clerk, transfer, seconds: rng.one_of([0, 1, 5]) };
            vec![(Sender::Client(owner), approval), payment]
        }
        7..11 => vec![payment],
        _ => Vec::new(),
    }
}

/// Perhaps a request that queues, cancels or settles payments between the traders' first accounts.
pub(super) fn draw_on_queue(
    rng: &mut Rng,
    world: &World,
    clerk: ClientId,
    accounts: &[(AccountId, Account)],
) -> Option<(Sender, Operation)> {
    let queued = world.history.entries().iter().rev().take(RECENT).filter_map(|entry| {
        match entry.request()?.0.operation() {
            Operation::Queue { transfer, .. } => Some(QueuedPayment { position: entry.position, transfer }),
            _ => None,
        }
    });
    let payments = Vec::from_iter(queued.take(rng.within(1..=3) as usize));
    let [(from, payer), (to, _)] =
        rng.one_of([[0, 2], [2, 0], [0, 2], [2, 0], [0, 0]]).map(|nth| accounts[nth]);
    let operation = match rng.within(0..=15) {
        0..5 => {
            let transfer = Transfer { from, to, amount: rng.one_of([20, 5_000]), reference: Reference::ZERO };
            let others =
                Vec::from_iter(rng.percent(30).then_some(Transfer { from: to, to: from, ..transfer }));
            Operation::Queue { transfer, seconds: rng.one_of([1, 10]), others }
        }
        5..9 if !payments.is_empty() => Operation::SettleNet { payments },
        9 => Operation::Unqueue { position: payments.last()?.position },
        _ => return None,
    };
    Some((Sender::Client(if rng.percent(15) { clerk } else { payer.owner }), operation))
}
