//! A small network, with short ways to say things to its ledger.

use std::collections::BTreeMap;

use epochal_ledger::*;
use epochal_protocol::*;

pub const BALANCE: u64 = 10_000;
/// Accounts `0..EUROS` hold euros. Account `a` belongs to client `a % founders`, and client `c` to member `c`.
pub const EUROS: u64 = 40;
/// Client 0's account in another currency, which it issues.
pub const DOLLARS: u64 = EUROS;
/// Client 0's account that can hold no more.
pub const FULL: u64 = EUROS + 1;
pub const SECOND: u64 = 1_000_000;
pub const RECOVERY_SECONDS: u64 = 50;
pub const REKEY_SECONDS: u64 = 10;
pub const RULES_SECONDS: [u64; 3] = [100, 1_000, 2_000];

pub fn client(id: u32) -> Sender {
    Sender::Client(ClientId(id))
}

pub fn operator(id: u32) -> Sender {
    Sender::Operator(MemberId(id))
}

pub fn recovery(id: u32) -> Sender {
    Sender::Recovery(MemberId(id))
}

pub fn governor(id: u32) -> Sender {
    Sender::Governor(GovernorId(id))
}

pub fn node(id: u32) -> Sender {
    Sender::Node(MemberId(id))
}

/// The key that goes by this name. A sender's first key has the sender's.
pub fn key(name: impl ToString) -> SecretKey {
    SecretKey::from_seed(&Domain::NETWORK.digest(&name.to_string()).0)
}

/// The voting key that a member offers in an epoch; a founder's first is that of epoch 0.
pub fn voting_secret(member: u32, epoch: u64) -> VotingSecret {
    let half = Domain::NETWORK.digest(&(member, epoch)).0;
    VotingSecret::from_seed([half, half].as_flattened().try_into().unwrap())
}

pub fn currency(code: &str) -> Currency {
    code.parse().unwrap()
}

pub fn transfer(from: u64, to: u64, amount: u64) -> Transfer {
    Transfer { from: AccountId(from), to: AccountId(to), amount, reference: Reference::ZERO }
}

pub fn pay(from: u64, to: u64, amount: u64) -> Operation {
    Operation::Transfers { all_or_nothing: false, transfers: vec![transfer(from, to, amount)] }
}

pub fn endpoint(url: &str, certificate_bytes: usize) -> ApiEndpoint {
    ApiEndpoint { url: url.into(), certificates: vec![ApiCertificate { der: vec![0x30; certificate_bytes] }] }
}

pub fn credential(name: impl ToString, role: AccessRole) -> ListedCredential {
    ListedCredential { key: key(name).public(), role, expires: None }
}

pub fn overseer() -> Overseer {
    let credentials = vec![key("overseer").public()];
    Overseer { name: "Central bank".into(), credentials, encryption_key: EncryptionKey([99; 32]) }
}

/// Details that name these keys. The ledger cannot tell that they hold nothing.
pub fn sealed_to(keys: &[u8], text_bytes: usize) -> Details {
    let recipient = |&key| Recipient {
        key: EncryptionKey([key; 32]),
        encapsulated: EncryptionKey([5; 32]),
        wrapped: WrappedKey([6; 48]),
    };
    let (recipients, ciphertext) =
        (keys.iter().map(recipient).collect(), vec![8; text_bytes + SEAL_TAG_BYTES]);
    Details {
        reason: None,
        sealed: Some(Sealed {
            recipients,
            commitment: Hash([7; 32]),
            ciphertext,
            text_digest: Default::default(),
        }),
    }
}

pub fn message(from: u64, to: u64) -> Operation {
    Operation::Message { from: AccountId(from), to: AccountId(to), reference: Reference::ZERO }
}

pub fn allow(account: u64, client: u32, per_payment: u64, per_day: u64) -> Operation {
    Operation::SetAllowance {
        account: AccountId(account),
        client: ClientId(client),
        caps: Some(Caps { per_payment, per_day }),
    }
}

pub fn require_approval(account: u64, approver: u32, above: u64) -> Operation {
    Operation::RequireApproval {
        account: AccountId(account),
        rule: Some(ApprovalRule { approver: ClientId(approver), above }),
    }
}

pub fn berlin() -> TimeZone {
    let last_sunday = |month, hours: i32| ClockChange { month, week: 5, weekday: 0, seconds: 3600 * hours };
    let summer = SummerTime { offset: 7200, begins: last_sunday(3, 2), ends: last_sunday(10, 3) };
    TimeZone { name: "Europe/Berlin".into(), offset: 3600, summer: Some(summer) }
}

pub fn set_cutoff(from: &str, hour: u32, zone: TimeZone) -> Motion {
    Motion::SetCutoff(CutoffChange {
        from: from.parse().unwrap(),
        cutoff: Cutoff { seconds: 3600 * hour, zone },
    })
}

pub fn add_participant(sponsor: u32, bic: &str) -> Motion {
    Motion::AddParticipant { sponsor: MemberId(sponsor), bic: bic.into(), name: "Small Bank".into() }
}

pub fn list_for(bic: &str, accounts: &[u64]) -> Operation {
    Operation::SetParticipantAccounts {
        bic: bic.into(),
        accounts: accounts.iter().copied().map(AccountId).collect(),
    }
}

pub fn sign_off(participant: Option<&str>, signed_off: bool) -> Operation {
    Operation::SetSignedOff { participant: participant.map(Into::into), signed_off }
}

pub fn admission_without_node(id: u32) -> Motion {
    let OfferedKey { key: operator_key, proof: operator_proof } = key(operator(id)).offer(KeyUse::Signing);
    Motion::AdmitWithoutNode { name: format!("bank {id}"), operator_key, operator_proof }
}

pub fn set_stake(stake: u64, account: u64) -> Operation {
    Operation::SetStake { stake: Stake(stake), account: AccountId(account) }
}

pub fn admission(id: u32) -> Motion {
    admission_with(id, &key(node(id)))
}

pub fn admission_with(id: u32, node: &SecretKey) -> Motion {
    Motion::admit(
        format!("bank {id}"),
        &key(operator(id)),
        node,
        format!("bank{id}:7000"),
        Some(Stake(BALANCE)),
    )
}

/// The ledger leaves proofs of possession, and the signatures in evidence, to its caller.
pub fn offer(epoch: Epoch, key: VotingKey, newest_version: u32) -> Operation {
    Operation::Answer { epoch, key, possession: BlsSignature::ZERO, newest_version }
}

pub fn accusation(key: VotingKey, epoch: u64) -> Operation {
    let signed = Box::new([(Hash([1; 32]), SignatureShare::ZERO), (Hash([2; 32]), SignatureShare::ZERO)]);
    Operation::Accuse(Box::new(Evidence {
        key,
        equivocation: Equivocation::TwoCheckpoints(Epoch(epoch), signed),
    }))
}

pub fn signed(key: &SecretKey, sender: Sender, sequence: u64, operation: &Operation) -> Request {
    Request::sign(NetworkId::ZERO, key, RequestId { sender, sequence: Sequence(sequence) }, operation)
        .unwrap()
}

/// Founders with these stakes and no ceiling to speak of, and three governors of whom two decide.
/// It is of protocol version 1, whose rules and roots must never change.
pub fn genesis(stakes: &[u64]) -> Genesis {
    let founder = |(id, &stake): (u32, &u64)| Founder {
        name: format!("bank {id}"),
        operator_key: key(operator(id)).public(),
        node_key: key(node(id)).public(),
        voting_key: voting_secret(id, 0).public(),
        possession: voting_secret(id, 0).prove_possession(NetworkId::ZERO, MemberId(0), Epoch(0)),
        address: format!("bank{id}:7000"),
        stake: Stake(stake),
        ceiling: Some(Stake(u64::MAX)),
    };
    let owners = stakes.len() as u32;
    let run = |count, balance, code| AccountRun {
        count,
        balance,
        currency: currency(code),
        first_owner: ClientId(0),
        owners,
    };
    let [epoch_seconds, trusting_seconds, unbonding_seconds] = RULES_SECONDS;
    Genesis {
        name: "test".into(),
        time: Time(SECOND),
        version: 1,
        directory: Default::default(),
        tags: None,
        predecessor: None,
        term_seconds: None,
        rules: Rules {
            epoch_seconds,
            trusting_seconds,
            unbonding_seconds,
            min_stake: Stake(2),
            absences_to_remove: 2,
            recovery_seconds: RECOVERY_SECONDS,
            rekey_seconds: REKEY_SECONDS,
            ..Rules::default()
        },
        governors: (0..3).map(|id| key(governor(id)).public()).collect(),
        governor_threshold: 2,
        currencies: vec![GenesisCurrency {
            currency: currency("USD"),
            decimals: 2,
            issuer: Some(ClientId(0)),
        }],
        founders: (0..).zip(stakes).map(founder).collect(),
        clients: (0..owners)
            .map(|id| GenesisClient { member: MemberId(id), key: key(client(id)).public() })
            .collect(),
        accounts: vec![run(EUROS, BALANCE, "EUR"), run(1, BALANCE, "USD"), run(1, u64::MAX, "EUR")],
    }
}

pub struct Net {
    pub ledger: Ledger,
    pub now: Time,
    /// The epoch that is open.
    pub epoch: Epoch,
    pub log: Vec<Entry>,
    sequences: BTreeMap<Sender, u64>,
}

impl Net {
    pub fn new(stakes: &[u64]) -> Self {
        Self::founded(&genesis(stakes))
    }

    /// Four founders, under the newest protocol version.
    pub fn newest() -> Self {
        Self::founded(&Genesis { version: VERSION, ..genesis(&[10; 4]) })
    }

    /// Has the governors allow the newest protocol version, and closes the epoch with every seat ready for it.
    pub fn upgrade(&mut self) {
        self.upgrade_to(VERSION);
    }

    pub fn upgrade_to(&mut self, version: u32) {
        assert_eq!(self.enact(Motion::AllowVersion { version }), Outcome::Done);
        self.open_roll_call();
        let epoch = self.epoch;
        for (member, _) in self.seats() {
            let answer =
                self.endorsed(member, offer(epoch, voting_secret(member, epoch.0).public(), version));
            self.does(node(member), answer);
        }
        assert_eq!(self.checkpoint().unwrap().next_version, version);
    }

    pub fn founded(genesis: &Genesis) -> Self {
        let ledger = genesis.in_memory().unwrap().1;
        Self { ledger, now: Time(SECOND), epoch: Epoch(1), log: Vec::new(), sequences: BTreeMap::new() }
    }

    pub fn wait(&mut self, seconds: u64) {
        self.now.0 += seconds * SECOND;
    }

    /// Executes and commits one block.
    pub fn block(&mut self, requests: &[Request]) -> Execution {
        self.now = self.now.next();
        let execution = self.ledger.execute(self.epoch, self.now, requests).unwrap();
        self.ledger.commit().unwrap();
        self.log.extend_from_slice(&execution.entries);
        if closes(&execution) {
            self.epoch = self.epoch.next();
        }
        execution
    }

    /// Sends a request in a block of its own, having checked that admission foresees its fate.
    pub fn submit(&mut self, request: Request) -> Result<Outcome, Skip> {
        let eligibility = self.ledger.eligibility(&request).unwrap();
        let execution = self.block(&[request]);
        assert_eq!(execution.skipped.first().map(|(_, skip)| *skip), eligibility);
        eligibility
            .map_or_else(|| Ok(execution.entries.iter().find_map(Entry::request).unwrap().1.clone()), Err)
    }

    /// Sends an operation under the sender's next sequence.
    pub fn send_with(
        &mut self,
        key: &SecretKey,
        sender: Sender,
        operation: Operation,
    ) -> Result<Outcome, Skip> {
        let sequence = self.sequences.get(&sender).copied().unwrap_or(0);
        let outcome = self.submit(signed(key, sender, sequence, &operation))?;
        if !matches!(sender, Sender::Node(_)) {
            self.sequences.insert(sender, sequence + 1);
        }
        Ok(outcome)
    }

    pub fn try_send(&mut self, sender: Sender, operation: Operation) -> Result<Outcome, Skip> {
        self.send_with(&key(sender), sender, operation)
    }

    #[track_caller]
    pub fn send(&mut self, sender: Sender, operation: Operation) -> Outcome {
        self.try_send(sender, operation).unwrap()
    }

    /// Sends an operation that must succeed, with the outcome that belongs to its kind.
    #[track_caller]
    pub fn does(&mut self, sender: Sender, operation: Operation) {
        match *operation.bare() {
            Operation::SetStake { account, .. } | Operation::Withdraw { account } => {
                let balance =
                    |net: &mut Self| net.ledger.account(account).unwrap().map_or(0, |it| it.balance);
                let before = balance(self);
                let outcome = self.send(sender, operation);
                let moved = balance(self).abs_diff(before);
                assert_eq!(outcome, if moved == 0 { Outcome::Done } else { Outcome::Moved(moved) });
            }
            Operation::Accept { .. } | Operation::Reject { .. } => {
                let outcome = self.send(sender, operation);
                assert!(matches!(outcome, Outcome::Resolved(_)), "{outcome:?}");
            }
            _ => assert_eq!(self.send(sender, operation), Outcome::Done),
        }
    }

    #[track_caller]
    pub fn refuses(&mut self, sender: Sender, operation: Operation, refusal: Refusal) {
        assert_eq!(self.send(sender, operation), Outcome::Refused(refusal));
    }

    /// The position of the latest entry.
    pub fn position(&self) -> Position {
        self.ledger.tip().ledger_head.position
    }

    /// Proves a payment under the present ledger head.
    pub fn proof_of(&self, PaymentId { position, index }: PaymentId) -> Operation {
        let (tree, leaf) = (grow_log_tree(Default::default(), &self.log), position.0 - 1);
        let proof =
            log_tree::RangeProof::build(leaf..leaf + 1, self.position().0, |it| tree.get(it).ok_or(()));
        Operation::ProvePayment {
            index,
            entry: codec::encode(&self.log[leaf as usize]),
            proof: proof.unwrap(),
        }
    }

    pub fn enact(&mut self, motion: Motion) -> Outcome {
        assert_eq!(self.send(governor(0), Operation::Approve(motion.clone())), Outcome::Approvals(1));
        self.send(governor(1), Operation::Approve(motion))
    }

    /// Admits the next member, gives it a client with an account, and has it ask for a seat.
    pub fn newcomer(&mut self, stake: u64) -> u32 {
        let id = self.ledger.committed().members().len() as u32;
        assert_eq!(self.enact(admission(id)), Outcome::Created(id.into()));
        self.send(operator(id), Operation::RegisterClient { key: key(client(id)).public() });
        let Outcome::Created(account) =
            self.send(client(id), Operation::OpenAccount { currency: currency("EUR") })
        else {
            panic!("no account was opened")
        };
        self.does(client(0), pay(0, account, stake));
        self.does(operator(id), set_stake(stake, account));
        id
    }

    pub fn open_roll_call(&mut self) {
        self.wait(RULES_SECONDS[0]);
        assert_eq!(self.block(&[]).entries.last().unwrap().content, Content::RollCall);
    }

    pub fn answer(&mut self, member: u32) {
        assert_eq!(self.answer_with(node(member), member), Ok(Outcome::Done));
    }

    /// The answer as the member's honest node sends it. From version 4 its cosigner endorses it. The sitting key introduces that
    /// cosigner, and the operator of a member with no seat first names it.
    pub fn endorsed(&mut self, member: u32, answer: Operation) -> Operation {
        let (version, seats) = self.ledger.committed().seating();
        if version < ENDORSED_FROM_VERSION {
            return answer;
        }
        let (cosigner, status) = (key(format!("cosigner {member}")).public(), self.member(member));
        let node_key = status.next_node_key.unwrap_or(status.node_key);
        let sitting = seats.iter().find(|seat| seat.member == MemberId(member)).map(|seat| seat.voting_key);
        if sitting.is_none() && self.ledger.committed().cosigner_of(MemberId(member), node_key).is_none() {
            self.does(operator(member), Operation::NameCosigner { node_key, cosigner });
        }
        let introduction = sitting.map(|key| Introduction { key, proof: BlsSignature::ZERO });
        answer.endorsed(Some(Endorsement { cosigner, signature: Signature::ZERO, introduction }))
    }

    /// Answers with the node key of this name.
    pub fn answer_with(&mut self, name: impl ToString, member: u32) -> Result<Outcome, Skip> {
        let answer =
            self.endorsed(member, offer(self.epoch, voting_secret(member, self.epoch.0).public(), 1));
        self.send_with(&key(name), node(member), answer)
    }

    /// Ends the open roll call, with answers from all who were called but the absent.
    pub fn close_without(&mut self, absent: &[u32]) {
        let RollCall { epoch, called, answered, .. } = self.ledger.committed().roll_call().unwrap();
        called.difference(&answered).filter(|id| !absent.contains(&id.0)).for_each(|id| self.answer(id.0));
        for (member, _) in self.seats() {
            if self.epoch == epoch && self.member(member).node_key == key(node(member)).public() {
                self.does(node(member), Operation::Close { epoch });
            }
        }
        assert_eq!(self.epoch, epoch.next());
    }

    pub fn hand_over_without(&mut self, absent: &[u32]) {
        self.open_roll_call();
        self.close_without(absent);
    }

    pub fn recover(&mut self, keys: &FreshKeys) -> Execution {
        self.now = self.now.next();
        let execution = self.ledger.recover(self.epoch, self.now, keys).unwrap();
        self.ledger.commit().unwrap();
        self.log.extend_from_slice(&execution.entries);
        self.epoch = self.epoch.next();
        execution
    }

    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.ledger.committed().checkpoint(NetworkId::ZERO, Hash::ZERO)
    }

    /// Each sitting member with its stake.
    pub fn seats(&self) -> Vec<(u32, u64)> {
        self.ledger
            .committed()
            .members()
            .iter()
            .filter_map(|member| Some((member.id.0, member.stake?.0)))
            .collect()
    }

    pub fn member(&self, id: u32) -> MemberStatus {
        self.ledger.committed().members().swap_remove(id as usize)
    }

    pub fn account(&mut self, account: u64) -> Account {
        self.ledger.account(AccountId(account)).unwrap().unwrap()
    }

    pub fn balance(&mut self, account: u64) -> u64 {
        self.account(account).balance
    }
}

pub fn closes(execution: &Execution) -> bool {
    execution.entries.last().is_some_and(|entry| matches!(entry.content, Content::Close { .. }))
}
