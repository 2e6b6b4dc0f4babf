//! Requests and payloads: parsed, checked, and then executed as if their signatures had held.

use epochal_protocol::*;
use rand::SeedableRng;

use crate::network::{NETWORK, NOW, payment, sign};

pub fn feed(bytes: &[u8]) {
    let _ = Request::parse(bytes.to_vec().into());
    let Ok(payload) = Payload::parse(bytes.to_vec().into()) else { return };
    let requests = payload.requests();
    assert_eq!(Payload::parse(Payload::new(requests).bytes().clone()).unwrap().requests(), requests);

    // Signatures are slow, and most inputs are better spent on the ledger.
    if payload.hash().0[0] < 16 {
        let rng = &mut SeededRng::seed_from_u64(0);
        let singly = requests.iter().all(|request| request.is_signed(NETWORK.id()));
        assert_eq!(Request::all_signed(requests, NETWORK.id(), BatchVerifier::fastest(), rng), singly);
        Request::verify_each(requests.to_vec(), NETWORK.id(), rng);
    }

    let [mut ledger, mut replayer] = [(); 2].map(|()| NETWORK.ledger());
    let execution = ledger.execute(Epoch(1), NOW, requests).unwrap();
    let entered: Vec<_> =
        execution.entries.iter().filter_map(Entry::request).map(|(request, _)| request.clone()).collect();
    assert_eq!(replayer.execute(Epoch(1), NOW, &entered).unwrap().ledger_head, execution.ledger_head);
}

pub fn seeds() -> Vec<Vec<u8>> {
    use Operation::*;
    let [secret, other, newcomer] = [109, 108, 107].map(|seed| SecretKey::from_seed(&[seed; 32]));
    let (network, key, account) = (NETWORK.id(), secret.public(), AccountId(0));
    let freeze = Freeze { debits: true, credits: false };
    let euro = "EUR".parse().unwrap();
    let from = |sender, operations: Vec<Operation>| -> Vec<_> {
        (0..)
            .zip(operations)
            .map(|(sequence, operation)| sign(network, sender, sequence, &operation))
            .collect()
    };
    let node = |member, operation| sign(network, Sender::Node(MemberId(member)), 0, &operation);
    let operator = from(
        Sender::Operator(MemberId(0)),
        vec![
            RegisterClient { key },
            SetStake { stake: Stake(30), account },
            SetAddress { address: "new:1".into() },
            Operation::rotate_node_key(MemberId(0), &secret),
            Operation::add_observer(MemberId(0), &other),
            RemoveObserver { key: other.public() },
            FreezeAccount { account: AccountId(1), freeze },
            Leave,
            Withdraw { account },
            RotateClient { client: ClientId(1), key },
            RevokeClient { client: ClientId(1) },
            Operation::set_recovery_key(&secret),
            Operation::set_recovery_key(&other),
            CancelKeyChange,
            Operation::rotate_operator_key(&secret),
        ],
    );
    let governor = from(
        Sender::Governor(GovernorId(0)),
        vec![
            Approve(Motion::admit("new".into(), &secret, &newcomer, "a:1".into(), Some(Stake(20)))),
            Approve(Motion::SetCeiling { member: MemberId(1), ceiling: Stake(40) }),
            Approve(Motion::SetQuota { member: MemberId(1), quota: Default::default() }),
            Approve(Motion::AllowVersion { version: 2 }),
            Approve(Motion::SetCurrency { currency: euro, decimals: 2, issuer: Some(ClientId(0)) }),
            Approve(Motion::FreezeMember { member: MemberId(1), freeze }),
            Approve(Motion::SetRules(RuleChange { epoch_seconds: Some(5), ..Default::default() })),
            Approve(Motion::CancelJoin { member: MemberId(0) }),
            Approve(Motion::Evict { member: MemberId(0) }),
            Approve(Motion::Acquit { member: MemberId(0) }),
            Approve(Motion::UpholdKeyChange { member: MemberId(0), replaces: KeyRole::Recovery, key }),
            Approve(Motion::AddArchive { location: "s3://first/log".into() }),
            Approve(Motion::DropArchive { location: "s3://first/log".into() }),
            Approve(Motion::WaiveHistory { first: Position(1), last: Position(1) }),
            Approve(Motion::WaiveCheckpoints { before: Position(1) }),
            Approve(Motion::Remove { member: MemberId(1) }),
            Approve(Motion::EarlyClose { call: 1 }),
            Approve(Motion::replace_governor(GovernorId(0), &secret)),
        ],
    );
    let (secret, epoch) = (VotingSecret::from_seed(&[9; 64]), Epoch(1));
    let possession = secret.prove_possession(network, MemberId(1), epoch);
    let mut nodes = vec![
        node(1, Answer { epoch, key: secret.public(), possession, newest_version: 1 }),
        node(1, RequestRekey { epoch }),
        node(1, HoldHistory { epoch, through: Position(1), revision: 0 }),
        node(1, Accuse(Box::new(NETWORK.evidence()))),
    ];
    nodes.extend((1..4).map(|member| node(member, Close { epoch })));
    let (amount, reference) = (1, Reference::ZERO);
    let transfer = Transfer { from: account, to: account, amount, reference };
    let counter = Some(CounterTransfer { from: account, to: AccountId(1), amount });
    let mut client = from(
        Sender::Client(ClientId(0)),
        vec![
            Void,
            OpenAccount { currency: euro },
            Issue { to: account, amount, reference },
            Redeem { from: account, amount, reference },
            Operation::Hold { transfer, counter, seconds: 1 },
            Operation::Hold { transfer, counter: None, seconds: 2 },
            Accept {
                hold: HoldId(0),
                exchange: counter.map(|counter| Exchange { to: account, amount, counter }),
            },
            Reject { hold: HoldId(1) },
            Return { transfer, original: PaymentId { position: Position(1), index: 0 } },
            CloseAccount { account },
        ],
    );
    client.extend([10, 1000, 100_000].map(|sequence| payment(network, sequence)));

    let everything = [&governor[..], &client, &operator, &nodes].concat();
    [client, operator, governor, everything, of_version_2()]
        .iter()
        .map(|requests| Payload::new(requests).bytes().to_vec())
        .collect()
}

fn of_version_2() -> Vec<Request> {
    use Operation::*;
    let (network, member, account, owner) = (NETWORK.id(), MemberId(0), AccountId(0), ClientId(0));
    let (key, public) = (EncryptionKey([9; 32]), SecretKey::from_seed(&[109; 32]).public());
    let transfer = Transfer { from: account, to: account, amount: 1, reference: Reference::ZERO };
    let recipients = vec![Recipient { key, encapsulated: key, wrapped: WrappedKey::ZERO }];
    let sealed = Some(Sealed {
        recipients,
        commitment: Hash::ZERO,
        ciphertext: vec![0; 20],
        text_digest: Default::default(),
    });
    let content = Content::Request { request: payment(network, 0), outcome: Outcome::Done };
    let entry = codec::encode(&Entry { position: Position(1), epoch: Epoch(1), time: NOW, content });
    let overseer = Some(Overseer { name: "O".into(), credentials: vec![public], encryption_key: key });
    let (client, operator, governor) =
        (Sender::Client(owner), Sender::Operator(member), Sender::Governor(GovernorId(0)));
    let operations = [
        (client, Queue { transfer, seconds: 1, others: Vec::new() }),
        (client, Queue { transfer, seconds: 1, others: vec![transfer] }),
        (client, SettleNet { payments: vec![QueuedPayment { position: Position(2), transfer }] }),
        (client, Unqueue { position: Position(1) }),
        (client, ProvePayment { index: 0, entry, proof: Default::default() }),
        (
            operator,
            SetEndpoints {
                endpoints: vec![ApiEndpoint { url: "https://a".into(), certificates: Vec::new() }],
            },
        ),
        (operator, SetSettlementAccounts { accounts: vec![account] }),
        (operator, SetEncryptionKey { key }),
        (
            operator,
            SetCredential {
                credential: ListedCredential { key: public, role: AccessRole::Member, expires: None },
            },
        ),
        (operator, RevokeCredential { key: public }),
        (
            client,
            Message { from: account, to: account, reference: Reference::ZERO }
                .with(Details { reason: Some("A".into()), sealed }),
        ),
        (
            client,
            SetAllowance { account, client: ClientId(1), caps: Some(Caps { per_payment: 1, per_day: 2 }) },
        ),
        (operator, SetTreasury { client: Some(owner) }),
        (operator, RequireApproval { account, rule: Some(ApprovalRule { approver: owner, above: 0 }) }),
        (client, ApprovePayment { spender: ClientId(1), transfer, seconds: 1 }),
        (governor, Approve(Motion::SetBic { member, bic: Some("BANKDEFFXXX".into()) })),
        (governor, Approve(Motion::SetOverseer { overseer })),
    ];
    (0..)
        .zip(operations)
        .chain([(limits::FENCE_STEP, (client, Fence))])
        .map(|(sequence, (sender, operation))| sign(network, sender, sequence, &operation))
        .collect()
}
