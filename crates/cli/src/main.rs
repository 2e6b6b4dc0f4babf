//! The `epochal` command. Each subcommand's options stand beside its code.

mod accounts;
mod amounts;
mod applying;
mod audit;
mod bank;
mod batch;
mod contact;
mod cosigner;
mod credentials;
mod currencies;
mod data;
mod details;
mod directory;
mod disaster;
mod doubt;
mod enrolling;
mod evidence;
mod exit;
mod files;
mod follower;
mod founding;
mod gateway;
mod governing;
mod hangups;
mod heap;
mod holding;
mod home;
mod join;
mod keygen;
mod localnet;
mod lookout;
mod membership;
mod output;
mod own_program;
mod owner;
mod pairing;
mod payee;
mod paying;
mod payroll;
mod profile;
mod publishing;
mod queueing;
mod reading;
mod receipt;
mod rerun;
mod resolving;
mod returnable;
mod returning;
mod scheme;
mod sending;
mod sent;
mod session;
mod signed_file;
mod spending;
mod standby;
mod statement;
mod status;
mod trust;
mod turn;
mod values;
mod waivers;
mod zones;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Result;
use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};
use epochal_protocol::Freeze;

use crate::output::Output;
use crate::profile::NetworkArgs;
use crate::session::block_on;

/// A settlement log kept by a changing committee of validators, some of which may crash or lie.
#[derive(Parser)]
#[command(name = "epochal", version = VERSION.as_str(), max_term_width = 110, after_help = AFTER_HELP)]
struct Cli {
    /// Print JSON, one value to a line
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

static VERSION: LazyLock<String> = LazyLock::new(|| {
    let wire: Vec<_> = epochal_node::WIRE_VERSIONS.iter().map(|version| version.number.to_string()).collect();
    format!(
        "{} (wire {}, protocol {})",
        epochal_node::SOFTWARE,
        wire.join(" and "),
        epochal_protocol::VERSION
    )
});

const AFTER_HELP: &str = "\
Start with `epochal localnet`.

Exit status: 0 done; 1 failed; 2 bad usage; 3 the ledger refused, with a receipt; 4 no receipt, safe to \
resend; 5 a batch was partly paid.";

#[derive(Subcommand)]
enum Command {
    /// Run a whole network on this machine, and settle a first transfer
    Localnet(localnet::Args),

    /// Move money, and wait for a verified receipt
    Transfer(paying::TransferArgs),
    /// Set money aside for a payee, who may accept or reject it: a two-phase transfer
    Hold(holding::HoldArgs),
    /// Settle a hold, as its payee
    Accept(holding::AcceptArgs),
    /// Give a hold back to its payer, as its payee
    Reject(holding::RejectArgs),
    /// Pay back a payment that you received, naming it
    Return(returning::Args),
    /// Payments that wait, and settle together by their net sums
    #[command(subcommand)]
    Queue(queueing::Command),
    /// Send another bank a sealed message that moves no money, such as a recall
    Message(details::MessageArgs),
    /// Open the sealed details of a payment or a message
    Details(details::OpenArgs),
    /// Show the overseer, and each bank's name, BIC, encryption keys, settlement accounts and endpoints
    Directory(directory::Args),
    /// Show the business day, the cut-off, the time limit, the largest amounts and who has signed off
    Scheme(scheme::Args),
    /// Create money, as the issuer of its currency
    Issue(currencies::IssueArgs),
    /// Destroy money of your own, which its issuer then owes you outside the ledger
    Redeem(currencies::RedeemArgs),
    /// List or register currencies
    #[command(subcommand)]
    Currency(currencies::Command),
    /// Open, list or close accounts
    #[command(subcommand)]
    Account(accounts::Command),
    /// Allowances on shared accounts, the treasury, and a second key's approval
    #[command(subcommand)]
    Limit(spending::Command),
    /// Stop the payments of an account, or of a whole member
    Freeze(accounts::FreezeArgs),
    /// Lift a freeze
    Unfreeze(accounts::FreezeTarget),
    /// Read an account, with a proof
    Balance(accounts::BalanceArgs),
    /// Prove what moved an account's money in a period, or find a payment by its reference
    Statement(statement::Args),
    /// Print or follow the payments and incoming holds of all a client's accounts
    Feed(statement::FeedArgs),
    /// Fetch or verify a receipt
    #[command(subcommand)]
    Receipt(receipt::Command),
    /// Send a request that was signed earlier, or elsewhere
    Submit(sending::SubmitArgs),
    /// Use up a sequence or an idempotency key, to fill a gap or to call off a request that is in doubt
    Void(sending::VoidArgs),
    /// Import the idempotency keys from before protocol version 3, or from before an export
    #[command(subcommand)]
    Outbox(sending::OutboxCommand),
    /// Print, follow or export the verified log
    Log(reading::LogArgs),
    /// Show a node's view of the network, its members and what their changes wait for
    Status(status::Args),
    /// Show or renew the checkpoint that is trusted
    #[command(subcommand)]
    Trust(trust::Command),

    /// Set up and run a bank's cosigner, node and gateways from one file
    #[command(subcommand)]
    Bank(bank::Command),
    /// Make a secret key, in a file or a hardware module, and print its public half
    Keygen(keygen::Args),
    /// Found a network from each bank's public file
    #[command(subcommand)]
    Genesis(founding::Command),
    /// Run a validator or an observer
    Node(home::NodeArgs),
    /// Run a bank's gateway, which signs and verifies for programs that speak plain JSON
    Gateway(gateway::Args),
    /// Write the verified log into PostgreSQL, and serve the page of a scheme's operator or overseer
    Follower(follower::Args),
    /// Run, make or pair a cosigner: the second machine without which a validator cannot vote
    Cosigner(cosigner::Args),
    /// Bring a stopped validator's home from release 0.1.0 to this one
    Migrate(cosigner::MigrateArgs),
    /// Make a new bank's home, and its application to join a network
    Apply(applying::ApplyArgs),
    /// Let an applicant use your node's API, and tell it which checkpoint to trust
    Invite(applying::InviteArgs),
    /// Turn an empty folder into a running observer
    Join(join::Args),
    /// Let a caller use a node's client API, or revoke that
    Credential(credentials::Args),
    /// Print the token that a credential shows to the first endpoint, for curl or the console
    Token(credentials::TokenArgs),
    /// Check a node's data, or an archive, against a trusted checkpoint
    Verify(data::VerifyArgs),
    /// Copy a node's data while it runs, without its keys
    Backup(data::BackupArgs),
    /// Put a backup into a stopped node's home
    Restore(data::RestoreArgs),
    /// Carry the log on after a quorum has been lost for good
    #[command(subcommand)]
    Disaster(disaster::Command),
    /// A bank's clients and its offline keys
    #[command(subcommand)]
    Member(membership::MemberCommand),
    /// A bank's seat, stake and nodes
    #[command(subcommand)]
    Validator(membership::ValidatorCommand),
    /// Prepare a second site, and move the validator there with no offline key
    #[command(subcommand)]
    Standby(standby::Command),
    /// Make, list or approve motions, as one of the governors
    #[command(subcommand)]
    Governor(governing::Command),

    /// Replay the log from genesis or a checkpoint, checking every signature, outcome, root and committee
    Audit(audit::Args),
    /// Check proof that a validator or a committee signed twice
    #[command(subcommand)]
    Evidence(evidence::Command),
    /// Print a shell's completions for this command
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let parsed =
        Cli::command().try_get_matches().and_then(|matches| Ok((Cli::from_arg_matches(&matches)?, matches)));
    let (Cli { json, command }, matches) = match parsed {
        Ok(parsed) => parsed,
        Err(error) if error.use_stderr() && std::env::args_os().any(|word| word == "--json") => {
            Output { json: true }.fail(&error.into());
            return ExitCode::from(exit::BAD_USAGE);
        }
        Err(error) => error.exit(),
    };
    if matches!(command, Command::Gateway(_)) {
        heap::favour_speed();
    }
    let output = Output { json };
    let mut matches = &matches;
    while let Some((_, inner)) = matches.subcommand() {
        matches = inner;
    }
    match prepare(matches).and_then(|()| run(command, output)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let error = doubt::judge(error, matches);
            output.fail(&error);
            ExitCode::from(exit::status(&error).0)
        }
    }
}

/// Applies the options that hold for the whole process, and finds its home and its profile for [`owner::assume`].
fn prepare(matches: &ArgMatches) -> Result<()> {
    let home = matches.try_get_one::<PathBuf>("home").ok().flatten().cloned();
    // Only the commands that take `NetworkArgs` have a timeout, which is always set.
    let has_profile = matches.try_contains_id("timeout").is_ok_and(|is_set| is_set);
    let network = has_profile.then(|| NetworkArgs::from_arg_matches(matches)).transpose()?;
    if let Some(network) = &network {
        epochal_client::set_lock_timeout(network.timeout);
        exit::NETWORK_OPTIONS.get_or_init(|| network.as_given());
    }
    owner::assume(home, network.and_then(|network| network.profile_path()))
}

fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Localnet(args) => block_on(args.run(output)),
        Command::Transfer(args) => block_on(args.run(output)),
        Command::Hold(args) => block_on(args.run(output)),
        Command::Accept(args) => block_on(args.run(output)),
        Command::Reject(args) => block_on(args.run(output)),
        Command::Return(args) => block_on(args.run(output)),
        Command::Message(args) => block_on(args.run(output)),
        Command::Details(args) => block_on(args.run(output)),
        Command::Directory(args) => block_on(args.run(output)),
        Command::Scheme(args) => block_on(args.run(output)),
        Command::Issue(args) => block_on(args.run(output)),
        Command::Redeem(args) => block_on(args.run(output)),
        Command::Currency(command) => block_on(command.run(output)),
        Command::Limit(command) => block_on(command.run(output)),
        Command::Queue(command) => block_on(command.run(output)),
        Command::Freeze(args) => block_on(args.run(output)),
        Command::Unfreeze(target) => block_on(target.set(Freeze::default(), output)),
        Command::Feed(args) => block_on(args.run(output)),
        Command::Account(command) => block_on(command.run(output)),
        Command::Balance(args) => block_on(args.run(output)),
        Command::Statement(args) => block_on(args.run(output)),
        Command::Receipt(command) => block_on(command.run(output)),
        Command::Submit(args) => block_on(args.run(output)),
        Command::Void(args) => block_on(args.run(output)),
        Command::Outbox(command) => block_on(command.run(output)),
        Command::Log(args) => block_on(args.run(output)),
        Command::Status(args) => block_on(args.run(output)),
        Command::Trust(command) => block_on(command.run(output)),
        Command::Bank(command) => command.run(output),
        Command::Keygen(args) => args.run(output),
        Command::Genesis(command) => command.run(output),
        Command::Node(args) => args.run(),
        Command::Gateway(args) => args.run(output),
        Command::Follower(args) => args.run(output),
        Command::Cosigner(args) => args.run(output),
        Command::Migrate(args) => args.run(output),
        Command::Apply(args) => args.run(output),
        Command::Invite(args) => block_on(args.run(output)),
        Command::Join(args) => block_on(args.prepare(output))?.run(),
        Command::Credential(args) => args.run(output),
        Command::Token(args) => args.run(output),
        Command::Verify(args) => args.run(output),
        Command::Backup(args) => args.run(output),
        Command::Restore(args) => args.run(output),
        Command::Disaster(command) => command.run(output),
        Command::Member(command) => block_on(command.run(output)),
        Command::Validator(command) => block_on(command.run(output)),
        Command::Standby(command) => block_on(command.run(output)),
        Command::Governor(command) => block_on(command.run(output)),
        Command::Audit(args) => args.run(output),
        Command::Evidence(command) => command.run(output),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "epochal", &mut script);
            output::print(String::from_utf8(script)?)
        }
    }
}

#[test]
fn the_options_of_every_command_are_consistent() {
    Cli::command().debug_assert();
}
