//! `epochal member` and `epochal validator`. Each is one signed request on the log.

use anyhow::Result;
use epochal_protocol::{
    AccountId, ClientId, EncryptionKey, MemberId, OfferedKey, Operation, PublicKey, Sender, Stake,
};

use crate::credentials::RoleArgs;
use crate::directory::parse_bic;
use crate::output::Output;
use crate::rerun::{self, Unstated};
use crate::sending::SigningArgs;
use crate::values::Expiry;
use crate::{enrolling, keygen, publishing};

/// Signed with the member's operator key, unless a command says otherwise.
#[derive(clap::Subcommand)]
pub enum MemberCommand {
    /// Let a service own accounts and make payments
    RegisterClient {
        #[arg(value_parser = keygen::parse_client_key)]
        public_key: PublicKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Give a client a new key. This also restores one that was revoked
    RotateClient {
        client: ClientId,
        #[arg(value_parser = keygen::parse_client_key)]
        public_key: PublicKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Stop a client at once. Its accounts keep their money
    RevokeClient {
        client: ClientId,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// List the key to which payments' details for this bank are sealed. Senders may use the one before until you run
    /// this again, with the same key or another
    SetEncryptionKey {
        /// The whole line that `epochal keygen --encryption` printed
        #[arg(value_parser = crate::directory::parse_encryption_key)]
        public_key: EncryptionKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// List the accounts that take payments to this bank's BIC, in place of those listed so far
    SetSettlementAccounts {
        /// At most one for each currency
        #[arg(value_name = "ACCOUNT", value_parser = AccountId::parse)]
        accounts: Vec<AccountId>,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// List the accounts of an indirect participant that this bank sponsors, in place of those listed so far
    SetParticipantAccounts {
        #[arg(value_parser = parse_bic)]
        bic: String,
        /// At most one for each currency. None may be listed under another BIC
        #[arg(value_name = "ACCOUNT", value_parser = AccountId::parse)]
        accounts: Vec<AccountId>,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Have other banks' payments that need this bank's answer refused at once, as during maintenance. It can still pay
    SignOff(Availability),
    /// Take such payments again
    SignOn(Availability),
    /// Let a credential in at every bank's nodes
    AddCredential {
        /// The file that `epochal credential` wrote, or the public key that it printed
        credential: String,
        #[command(flatten)]
        role: RoleArgs,
        /// From when it is refused: a duration such as 90days, or a date
        #[arg(long, value_name = "WHEN", value_parser = Expiry::parse)]
        expires: Option<Expiry>,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Take a credential off the ledger. It then ends at the nodes whose configs list it as yours, too
    RevokeCredential {
        /// Its file, or its public key
        credential: String,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Replace the operator key, at once
    RotateOperatorKey {
        /// The whole line that `epochal keygen` printed
        public_key: OfferedKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Name the key that can replace a lost or stolen operator key. The first takes effect at once. To replace it,
    /// run this twice: now, and after the recovery delay
    SetRecoveryKey {
        /// The whole line that `epochal keygen` printed
        public_key: OfferedKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Replace the operator key, signing with the recovery key. Run this twice: now, and after the recovery delay
    RecoverOperatorKey {
        /// The whole line that `epochal keygen` printed
        public_key: OfferedKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Withdraw a pending set-recovery-key
    CancelKeyChange {
        /// Withdraw a pending recover-operator-key instead, signing with the recovery key
        #[arg(long)]
        recovery: bool,
        #[command(flatten)]
        signing: SigningArgs,
    },
}

#[derive(clap::Args)]
pub struct Availability {
    /// Only the indirect participant with this BIC [default: the member, with all that it sponsors]
    #[arg(long, value_name = "BIC", value_parser = parse_bic)]
    participant: Option<String>,
    /// Sign as the client that owns one of the bank's listed accounts, and not as its operator
    #[arg(long)]
    client: bool,
    #[command(flatten)]
    signing: SigningArgs,
}

impl Availability {
    async fn set(self, signed_off: bool, output: Output) -> Result<()> {
        let operation = Operation::SetSignedOff { participant: self.participant, signed_off };
        match self.client {
            true => self.signing.send_as_client(operation, output).await,
            false => self.signing.send(operator, operation, output).await,
        }
    }
}

impl MemberCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let (operation, signing) = match self {
            Self::RegisterClient { public_key: key, signing } => (Operation::RegisterClient { key }, signing),
            Self::RotateClient { client, public_key: key, signing } => {
                (Operation::RotateClient { client, key }, signing)
            }
            Self::RevokeClient { client, signing } => (Operation::RevokeClient { client }, signing),
            Self::SetEncryptionKey { public_key: key, signing } => {
                (Operation::SetEncryptionKey { key }, signing)
            }
            Self::SetSettlementAccounts { accounts, signing } => {
                (Operation::SetSettlementAccounts { accounts }, signing)
            }
            Self::SetParticipantAccounts { bic, accounts, signing } => {
                (Operation::SetParticipantAccounts { bic, accounts }, signing)
            }
            Self::SignOff(bank) => return bank.set(true, output).await,
            Self::SignOn(bank) => return bank.set(false, output).await,
            Self::AddCredential { credential, role, mut expires, mut signing } => {
                if let Some(Expiry { time, duration: Some(duration) }) = &mut expires
                    && signing.idempotency_key.is_some()
                {
                    *time = rerun::stamped(*time, *duration);
                    signing.unstated = Some(Unstated::Expiry);
                }
                let key = publishing::credential_key(&credential)?;
                (publishing::set_credential(key, role.client()?, expires.map(|it| it.time)), signing)
            }
            Self::RevokeCredential { credential, signing } => {
                (Operation::RevokeCredential { key: publishing::credential_key(&credential)? }, signing)
            }
            Self::RotateOperatorKey { public_key: OfferedKey { key, proof }, signing } => {
                (Operation::RotateOperatorKey { key, proof }, signing)
            }
            Self::SetRecoveryKey { public_key: OfferedKey { key, proof }, signing } => {
                (Operation::SetRecoveryKey { key, proof }, signing)
            }
            Self::RecoverOperatorKey { public_key: OfferedKey { key, proof }, signing } => {
                return signing.send(recovery, Operation::RecoverOperatorKey { key, proof }, output).await;
            }
            Self::CancelKeyChange { recovery: true, signing } => {
                return signing.send(recovery, Operation::CancelKeyChange, output).await;
            }
            Self::CancelKeyChange { recovery: false, signing } => (Operation::CancelKeyChange, signing),
        };
        signing.send(operator, operation, output).await
    }
}

/// Signed with the member's operator key.
#[derive(clap::Subcommand)]
pub enum ValidatorCommand {
    /// For a new member: register a client, open an account, wait for the stake to be paid in, and ask for a seat
    Enrol(enrolling::Args),
    /// Ask for a seat with this stake from the next close: to join, or to raise or cut a stake. It must be within the
    /// member's ceiling
    Stake {
        stake: Stake,
        /// Where to take whatever the bond lacks. One of the member's clients must own it
        #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
        from: AccountId,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Ask to give up the seat. Keep the node running until `epochal status` says that it is safe to switch off
    Leave {
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Take back the stake that has finished unbonding
    Withdraw {
        /// One of the member's clients must own it
        #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
        to: AccountId,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Change where peers reach the validator; from the next close, if it has a seat
    SetAddress {
        /// host:port
        address: String,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Change where clients reach the member's nodes, or the certificates that they accept there, at once
    SetEndpoints {
        #[command(flatten)]
        listed: publishing::EndpointArgs,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Replace the validator's node key; from the next close, if it has a seat
    RotateNodeKey {
        /// The whole line that `epochal keygen --for node:MEMBER` printed
        public_key: OfferedKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Name the cosigner that must endorse a node's answers to roll calls. The node's own status gives both keys
    NameCosigner {
        /// The node key of your validator, or of its standby
        node_key: PublicKey,
        /// The `cosigner_key` in that node's cosigner.pairing
        cosigner_key: PublicKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Let a node with this key connect to validators, to verify and serve but not to vote
    AddObserver {
        /// The whole line that `epochal keygen --for observer:MEMBER` printed
        public_key: OfferedKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Shut an observer out
    RemoveObserver {
        public_key: PublicKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
}

impl ValidatorCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let (operation, signing) = match self {
            Self::Enrol(args) => return args.run(output).await,
            Self::Stake { stake, from, signing } => (Operation::SetStake { stake, account: from }, signing),
            Self::Leave { signing } => (Operation::Leave, signing),
            Self::Withdraw { to, signing } => (Operation::Withdraw { account: to }, signing),
            Self::SetAddress { address, signing } => (Operation::SetAddress { address }, signing),
            Self::SetEndpoints { listed, signing } => (listed.operation()?, signing),
            Self::RotateNodeKey { public_key: OfferedKey { key, proof }, signing } => {
                (Operation::RotateNodeKey { key, proof }, signing)
            }
            Self::NameCosigner { node_key, cosigner_key: cosigner, signing } => {
                (Operation::NameCosigner { node_key, cosigner }, signing)
            }
            Self::AddObserver { public_key: OfferedKey { key, proof }, signing } => {
                (Operation::AddObserver { key, proof }, signing)
            }
            Self::RemoveObserver { public_key: key, signing } => (Operation::RemoveObserver { key }, signing),
        };
        signing.send(operator, operation, output).await
    }
}

fn operator(member: u32) -> Sender {
    Sender::Operator(MemberId(member))
}

fn recovery(member: u32) -> Sender {
    Sender::Recovery(MemberId(member))
}
