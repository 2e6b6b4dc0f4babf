//! From an operation to a receipt: sign, keep, send, and say what came of it.

mod import;
mod submit;
mod void;

use std::cell::OnceCell;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use epochal_client::{Error, Outbox, OutboxError, Pick, Sequences, Signer, SigningKey, VerifiedReceipt};
use epochal_keys::Location;
use epochal_protocol::{
    ClientId, NetworkId, Operation, Outcome, Reference, Request, RequestId, Sender, Sequence, Time,
};
use rand::Rng;
use serde_json::{Value, json};

pub use self::import::OutboxCommand;
pub use self::submit::SubmitArgs;
pub use self::void::VoidArgs;
use crate::exit::{self, Unsettled};
use crate::output::{self, Output};
use crate::profile::{self, NetworkArgs};
use crate::rerun::Unstated;
use crate::returnable::Returnable;
use crate::session::{Session, saved_light_client};
use crate::values::parse_deadline;
use crate::{files, keygen, receipt, sent};

/// How often a sequence may be lost to other commands of the same sender before this one gives up. Under an idempotency key the outcome
/// would then be unknown, so that goes on until its timeout has passed too.
const MAX_RACES: usize = 16;
/// The field that marks the file of a request which was signed under an idempotency key.
const KEYED: &str = "has_idempotency_key";
/// The field that marks a file which was signed after the sender's import, on a network that needs one.
const IMPORTED: &str = "is_after_import";
const NO_SIGNER: &str = "say who signs, with --as NUMBER";
/// How long a return waits before it looks again whether the lowest unused sequence is free.
const FLOOR_RETRY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(next_help_heading = "Signing")]
#[group(skip)]
pub struct SigningArgs {
    /// The number of the client, member or governor that signs [default: for a client the profile's, and for a governor the key's]
    #[arg(long = "as", value_name = "NUMBER")]
    signer: Option<u32>,
    /// Its secret key: a file, or a pkcs11: URI [default for a client: the profile's]
    #[arg(long)]
    key: Option<Location>,
    /// The sender's own count of its requests [default: the lowest unused, which nodes are asked for]
    #[arg(long)]
    sequence: Option<Sequence>,
    /// Your own name for this request. However often the command is run with it, even after a crash, the request is
    /// executed once. It is remembered in the folder `outbox`, beside the profile
    #[arg(long, value_name = "TEXT", conflicts_with = "sequence")]
    pub idempotency_key: Option<String>,
    /// From when the ledger must refuse the request: a duration such as 10s, or a time such as 2027-01-31T17:00:00Z
    #[arg(long, value_name = "WHEN", value_parser = parse_deadline)]
    pub deadline: Option<Time>,
    /// Send nothing, and write the signed request here, for `epochal submit`. With --sequence and either
    /// --network or a trust file, this needs no connection
    #[arg(long, value_name = "FILE", value_parser = files::Json::REQUEST.parser())]
    sign_to: Option<PathBuf>,
    /// The id of the network to sign for, which `epochal trust show` prints
    #[arg(long = "network", value_name = "ID", requires_all = ["sign_to", "sequence"])]
    network_id: Option<NetworkId>,
    #[command(flatten)]
    pub network: NetworkArgs,
    /// For a return: what must still be true of its payment when it is signed.
    #[arg(skip)]
    pub returnable: Option<Rc<Returnable>>,
    #[arg(skip)]
    pub unstated: Option<Unstated>,
    /// Whether the deadline is part of the order, as a hold's fixed expiry is. Otherwise a rerun's may differ.
    #[arg(skip)]
    pub is_deadline_a_term: bool,
    /// The key once it is open, so that a passphrase is asked for once.
    #[arg(skip)]
    opened: OnceCell<SigningKey>,
}

impl SigningArgs {
    /// The reference of the request's `nth` payment, if the user gave it none. It follows from the idempotency key if
    /// there is one, so that a rerun asks for the same.
    pub fn reference(&self, given: Option<Reference>, nth: usize) -> Reference {
        given.unwrap_or_else(|| match &self.idempotency_key {
            Some(key) => nth_reference(key, nth),
            None => random_reference(),
        })
    }

    /// Whether the options are only for a command that signs one request.
    pub fn is_for_one_request(&self) -> bool {
        self.sequence.is_some() || self.sign_to.is_some()
    }

    /// The same, with the profile's client and key where none is given.
    pub fn of_client(mut self) -> Result<Self> {
        self.default_to_client().map(|()| self)
    }

    pub fn default_to_client(&mut self) -> Result<()> {
        let profile = self.network.profile()?;
        self.signer = self.signer.or(profile.client.map(|client| client.0));
        if self.key.is_none() {
            self.key = profile.key()?;
        }
        Ok(())
    }

    /// The client's request that the outbox has under the idempotency key, whatever it does. This sends nothing.
    pub fn stored_request(&self, session: &Session) -> Result<Option<Request>> {
        let Some(key) = &self.idempotency_key else { return Ok(None) };
        let void = Draft::new(Sender::Client(self.client()?), self.open_key()?, Operation::Void);
        match void.once(key.clone()).outbox(session)?.stored(key, &Operation::Void) {
            Err(OutboxError::KeyReused(first)) => Ok(Some(first)),
            stored => Ok(stored?),
        }
    }

    pub fn client(&self) -> Result<ClientId> {
        self.signer.map(ClientId).context(NO_SIGNER)
    }

    pub fn open_key(&self) -> Result<SigningKey> {
        if let Some(key) = self.opened.get() {
            return Ok(key.clone());
        }
        let key = keygen::open(self.key.as_ref().context("give the signer's secret key, with --key FILE")?)?;
        Ok(self.opened.get_or_init(|| key).clone())
    }

    pub async fn send_as_client(self, operation: Operation, output: Output) -> Result<()> {
        self.of_client()?.send(|id| Sender::Client(ClientId(id)), operation, output).await
    }

    pub async fn send(self, kind: fn(u32) -> Sender, operation: Operation, output: Output) -> Result<()> {
        let key = self.open_key()?;
        let sender = kind(match (self.signer, kind(0)) {
            (Some(number), _) => number,
            (None, Sender::Governor(_)) => {
                self.network.session(async |session| session.governor_with(key.public()).await).await?
            }
            // Any member can name another's public key as its own, and would then get what that key signs.
            (None, _) => bail!(NO_SIGNER),
        });
        operation.check_new_keys(sender).context("nothing was signed")?;
        let draft = Draft {
            deadline: self.deadline,
            idempotency_key: self.idempotency_key.clone(),
            returnable: self.returnable.clone(),
            unstated: self.unstated,
            is_deadline_a_term: self.is_deadline_a_term,
            ..Draft::new(sender, key, operation)
        };
        if let (Some(returnable), Some(sequence)) = (&self.returnable, self.sequence) {
            let check = async |session: &Session| {
                // That read also brings the session up to date.
                draft.used_sequences(session).await?;
                match session.client.receipt(RequestId { sender, sequence }, session.timeout).await? {
                    // Under a sequence that is used, the command can only fetch a receipt.
                    Some(_) => Ok(()),
                    None => returnable.check(session).await,
                }
            };
            self.network.session(check).await?;
        }
        let Some(path) = &self.sign_to else {
            let settle = async |session: &Session| match self.sequence {
                Some(sequence) => {
                    keep_and_submit(session, &draft.sign(session.client.network().id(), sequence)?, None)
                        .await
                }
                None => draft.settle(session).await,
            };
            return self.network.settle(output, settle).await;
        };
        let mut is_after_import = false;
        let request = match (self.known_network()?, self.sequence) {
            (Some(network), Some(sequence)) => draft.sign(network, sequence)?,
            (None, Some(sequence)) => {
                self.network
                    .session(async |session| draft.sign(session.client.network().id(), sequence))
                    .await?
            }
            (_, None) => {
                let sign = async |session: &Session| {
                    is_after_import = self.idempotency_key.is_some()
                        && !session.client.has_always_kept_keys(sender, session.timeout).await?;
                    draft.sign_for_later(session).await
                };
                self.network.session(sign).await?
            }
        };
        let mut file = request_file(&request, self.idempotency_key.is_some());
        if is_after_import {
            file[IMPORTED] = true.into();
        }
        files::Json::REQUEST.write(path, &file)?;
        let text = format!(
            "Signed: {}\nSend it with `epochal submit {}`",
            output::summary(&request),
            path.display()
        );
        output.show(json!({ "file": path, "signed": request }), text)
    }

    pub fn known_network(&self) -> Result<Option<NetworkId>> {
        match self.network_id {
            Some(id) => Ok(Some(id)),
            // A session holds it against the trust file, and can fetch its checkpoint.
            None if self.network.digest.is_some() => Ok(None),
            None => Ok(saved_light_client(&self.network.profile()?)?
                .map(|light_client| light_client.latest().network)),
        }
    }
}

/// The options of a command that names its sender in full, and signs no order.
#[derive(clap::Args)]
#[group(skip)]
struct SenderArgs {
    /// The sender's secret key: a file, or a pkcs11: URI [default for the profile's client: the profile's]
    #[arg(long)]
    key: Option<Location>,
    #[command(flatten)]
    network: NetworkArgs,
}

impl SenderArgs {
    /// A void of that sender's, or else of the profile's client.
    fn void_of(&self, sender: Option<Sender>) -> Result<Draft> {
        let profile = self.network.profile()?;
        let client = profile.client.map(Sender::Client);
        let sender =
            sender.or(client).context("the profile has no client, so name the sender, like client:7")?;
        let key = match &self.key {
            None if client == Some(sender) => profile.key()?,
            given => given.clone(),
        };
        let key = keygen::open(&key.context("give the sender's secret key, with --key FILE")?)?;
        Ok(Draft::new(sender, key, Operation::Void))
    }
}

/// The reference of the `nth` payment under an idempotency key.
pub fn nth_reference(key: &str, nth: usize) -> Reference {
    match nth {
        0 => epochal_client::reference_of(key),
        _ => epochal_client::reference_of(&format!("{key}\0{nth}")),
    }
}

/// Without one, two like payments that raced for a sequence would be taken for the same.
pub fn random_reference() -> Reference {
    let mut reference = Reference::ZERO;
    epochal_node::rng().fill_bytes(&mut reference.0);
    reference
}

/// A request that has no sequence yet.
pub struct Draft {
    sender: Sender,
    key: SigningKey,
    operation: Operation,
    deadline: Option<Time>,
    idempotency_key: Option<String>,
    /// Whether it may be sent while the ledger cannot guard its key.
    is_harmless_twice: bool,
    returnable: Option<Rc<Returnable>>,
    unstated: Option<Unstated>,
    is_deadline_a_term: bool,
}

impl Draft {
    pub fn new(sender: Sender, key: SigningKey, operation: Operation) -> Self {
        Self {
            sender,
            key,
            operation,
            deadline: None,
            idempotency_key: None,
            is_harmless_twice: false,
            returnable: None,
            unstated: None,
            is_deadline_a_term: false,
        }
    }

    /// The same, to be executed once however often it is settled under this name.
    pub fn once(self, idempotency_key: String) -> Self {
        Self { idempotency_key: Some(idempotency_key), ..self }
    }

    /// As [`Self::once`], for what moves no money. It waits for no upgrade or import, before which only this outbox knows the name.
    pub fn once_if_possible(self, idempotency_key: String) -> Self {
        Self { is_harmless_twice: true, ..self.once(idempotency_key) }
    }

    /// Signs again only when a receipt shows that the sequence went to something else, and not to a void.
    pub async fn settle(&self, session: &Session) -> Result<Settled> {
        let (outbox, mut lost, mut races) = (self.outbox(session)?, None, 0);
        let (keyed, began) = (self.idempotency_key.as_deref().map(|key| (&outbox, key)), Instant::now());
        loop {
            let request = self.sign_next(session, &outbox, lost.as_ref()).await?;
            match keep_and_submit(session, &request, keyed).await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::SequenceTaken(_))) => {
                    (lost, races) = (Some(request), races + 1);
                    if races >= MAX_RACES && (keyed.is_none() || began.elapsed() >= session.timeout) {
                        return Err(error.context(format!(
                            "each of {races} sequences of {} had gone to another request; nothing was done",
                            self.sender
                        )));
                    }
                }
                result => return result,
            }
        }
    }

    /// Signs under a sequence that nodes say is unused, and that is above that of the `lost` request. They may be lying,
    /// so it takes a [`Signer`], whose requests cannot be mistaken for earlier ones.
    async fn sign_next(&self, session: &Session, outbox: &Outbox, lost: Option<&Request>) -> Result<Request> {
        let Self { operation, deadline, .. } = self;
        if let Some(returnable) = &self.returnable {
            return self.sign_return(session, outbox, returnable, lost).await;
        }
        if let Some(key) = &self.idempotency_key {
            let request = async |operation| {
                outbox.request(&session.client, key, &operation, *deadline, lost, session.timeout).await
            };
            return Ok(match (request(operation.clone()).await, self.unstated) {
                (Err(OutboxError::KeyReused(first)), Some(unstated))
                    if unstated.explains(&first.operation(), operation) =>
                {
                    request(first.operation()).await?
                }
                (Err(OutboxError::NeedsUpgrade(_)), _) if self.is_harmless_twice => {
                    outbox.request_without_tag(&session.client, key, operation, lost, session.timeout).await?
                }
                (Ok(stored), _) if self.is_deadline_a_term && stored.deadline() != *deadline => {
                    // Another folder may have used the key first, for this very order.
                    outbox.ask_ledger(&session.client, key, session.timeout).await?;
                    let first = request(operation.clone()).await?;
                    ensure!(first.deadline() == *deadline, OutboxError::KeyReused(first));
                    first
                }
                (result, _) => result?,
            });
        }
        let lowest = lost.map_or(Sequence(0), |lost| lost.id().sequence.next());
        let used = self.known(session.client.sequences_to_try(self.sender, session.timeout).await)?;
        let sequence = outbox.free_sequence(Sequences { floor: used.floor.max(lowest), ..used })?;
        let signer = Signer::new(session.client.network().id(), self.key.clone(), self.sender, sequence);
        Ok(signer.sign_until(operation, *deadline)?)
    }

    /// Every return is signed under the lowest unused sequence, once the log has been searched as far as the state that
    /// showed it. An earlier return, from any host, is then either found or after the same sequence.
    async fn sign_return(
        &self,
        session: &Session,
        outbox: &Outbox,
        returnable: &Returnable,
        lost: Option<&Request>,
    ) -> Result<Request> {
        let Self { operation, deadline, .. } = self;
        let Some(key) = &self.idempotency_key else {
            let floor = self.floor_for_return(session, outbox, returnable).await?.floor;
            let signer = Signer::new(session.client.network().id(), self.key.clone(), self.sender, floor);
            return Ok(signer.sign_until(operation, *deadline)?);
        };
        let find = || outbox.find(&session.client, key, operation, lost, session.timeout);
        if let Some(found) = find().await? {
            return Ok(found);
        }
        outbox.catch_up(&session.client, session.timeout).await?;
        match self.floor_for_return(session, outbox, returnable).await {
            Ok(used) => Ok(outbox.request_given(key, operation, *deadline, lost, used, Pick::Floor)?),
            // What stands in its way may be this key's own return, which another run has made meanwhile.
            Err(error) => {
                outbox.ask_ledger(&session.client, key, session.timeout).await?;
                find().await?.ok_or(error)
            }
        }
    }

    /// Waits until no request of the outbox is after the lowest unused sequence.
    async fn floor_for_return(
        &self,
        session: &Session,
        outbox: &Outbox,
        returnable: &Returnable,
    ) -> Result<Sequences> {
        let began = Instant::now();
        loop {
            let used = self.used_sequences(session).await?;
            returnable.check(session).await?;
            if outbox.free_sequence(used)? == used.floor {
                return Ok(used);
            }
            ensure!(
                began.elapsed() < session.timeout,
                "nothing was signed; a return needs the lowest unused sequence, {}, for which an earlier command has \
                 signed a request, so submit that or void the sequence",
                used.floor
            );
            tokio::time::sleep(FLOOR_RETRY).await;
        }
    }

    /// Signs under a sequence that later commands in this folder leave alone.
    async fn sign_for_later(&self, session: &Session) -> Result<Request> {
        let outbox = self.outbox(session)?;
        if self.idempotency_key.is_some() {
            return self.sign_next(session, &outbox, None).await;
        }
        let (used, pick) = match &self.returnable {
            Some(returnable) => (self.floor_for_return(session, &outbox, returnable).await?, Pick::Floor),
            None => (self.used_sequences(session).await?, Pick::FirstFree),
        };
        Ok(outbox.reserve(&self.operation, self.deadline, used, pick)?)
    }

    async fn used_sequences(&self, session: &Session) -> Result<Sequences> {
        self.known(session.client.sequences(self.sender, session.timeout).await)
    }

    fn known(&self, used: Result<Sequences, Error>) -> Result<Sequences> {
        used.with_context(|| {
            format!("nothing was signed, for the next sequence of {} is not known", self.sender)
        })
    }

    fn outbox(&self, session: &Session) -> Result<Outbox> {
        let beside = session.profile.as_deref().map(profile::outbox_beside);
        let folder = match (beside, &self.idempotency_key) {
            (Some(folder), Some(_)) => folder.context("nothing was signed")?,
            (Some(Ok(folder)), None) => folder,
            // It then only reserves sequences, and to miss a reservation costs no more than a race.
            (_, None) => session.folder().join("outbox"),
            (None, Some(_)) => bail!(
                "nothing was signed; an idempotency key is remembered beside the profile, so give one with --profile"
            ),
        };
        Ok(Outbox::new(&folder, session.client.network().id(), self.key.clone(), self.sender))
    }

    /// Signs under a sequence that the user chose. Repeating the command makes the same bytes, and so is a resend.
    fn sign(&self, network: NetworkId, sequence: Sequence) -> Result<Request> {
        let id = RequestId { sender: self.sender, sequence };
        Ok(self.key.sign_request(network, id, &self.operation, self.deadline)?)
    }
}

impl NetworkArgs {
    /// A session whose work ends with a request's receipt. Once there is one, nothing else decides the exit status,
    /// unless it is in doubt or the disk takes no trace of it.
    pub async fn settle(
        &self,
        output: Output,
        work: impl AsyncFnOnce(&Session) -> Result<Settled>,
    ) -> Result<()> {
        let session = Session::open(self.profile()?, self.timeout).await?;
        let settled = match work(&session).await {
            Ok(settled) => settled,
            Err(error) => return session.close(Err(error)),
        };
        session.learn_units(output, || output::entry_line(&settled.saved.entry)).await;
        let saved = session.save_progress();
        // The receipt may be of either history.
        session.stop_on_conflict()?;
        if let Err(error) = saved {
            // Whoever learned of the receipt could otherwise go on to read from before it.
            session.leave_note_of_position()?;
            output.remark(format_args!("{error:#}"));
        }
        match receipt::show(&settled.saved.receipt(), output) {
            Ok(()) => verdict(&settled.finish(), output),
            Err(error) => {
                let resend = exit::resend_command(&settled.kept_at);
                output.remark(format_args!("The receipt was not shown ({error}). `{resend}` gives it."));
                verdict(&settled.saved, output)
            }
        }
    }
}

/// A receipt that has not been shown yet. Until then, its request's file is the only trace of it.
pub struct Settled {
    saved: VerifiedReceipt,
    kept_at: PathBuf,
    /// Whether this command wrote the file, and not the user.
    is_temporary: bool,
    /// What was on [record](sent::record) before it was sent.
    before: Option<Unsettled>,
}

impl Settled {
    pub fn finish(self) -> VerifiedReceipt {
        if self.is_temporary {
            // A leftover is harmless: sending it again changes nothing.
            let _ = std::fs::remove_file(&self.kept_at);
        }
        sent::record(if self.saved.is_done() { Some(Unsettled::Incomplete) } else { self.before });
        self.saved
    }
}

/// The request is on disk until its outcome has been shown, even if this process is killed or the power fails.
async fn keep_and_submit(
    session: &Session,
    request: &Request,
    keyed: Option<(&Outbox, &str)>,
) -> Result<Settled> {
    // Neither a sequence nor a process id tells two commands apart.
    let RequestId { sender, sequence } = request.id();
    let name = format!("unsettled-{sender}-{sequence}-{:016x}.json", epochal_node::rng().next_u64());
    let kept_at = session.folder().join(name.replace(':', ""));
    files::create_json(&kept_at, &request_file(request, keyed.is_some())).context("nothing was sent")?;
    let before = sent::record(Some(Unsettled::Unknown(kept_at.clone())));
    let Session { client, timeout, .. } = session;
    let result = match keyed {
        Some((outbox, key)) => outbox.send(client, key, request, *timeout).await,
        None => client.submit(request, *timeout).await,
    };
    match result {
        // Only a receipt ends the doubt. A validator that declines a request has its bytes, and may have passed them on.
        Err(taken @ (Error::SequenceTaken(_) | Error::CalledOff(_))) => {
            sent::record(before);
            let _ = std::fs::remove_file(&kept_at);
            Err(taken.into())
        }
        result => Ok(Settled { saved: result?, kept_at, is_temporary: true, before }),
    }
}

fn request_file(request: &Request, is_keyed: bool) -> Value {
    let mut file = json!({ "says": request, "request": files::to_field(request.bytes()) });
    if is_keyed {
        file[KEYED] = true.into();
    }
    file
}

fn verdict(saved: &VerifiedReceipt, output: Output) -> Result<()> {
    if saved.outcome() == &Outcome::Approvals(1) {
        output
            .remark(format_args!("The others can run `epochal governor approve {}`.", saved.entry.position));
    }
    if saved.is_done() {
        return Ok(());
    }
    if let Some((request, Outcome::PartlyRefused(refused))) = saved.entry.request() {
        let total = output::transfers_in(request).len();
        if refused.len() < total {
            bail!(Unsettled::PartlyPaid { made: total - refused.len(), total });
        }
    }
    bail!(Unsettled::Refused(epochal_node::outcome_name(saved.outcome())))
}
