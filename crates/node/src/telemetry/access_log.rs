//! Writes `access.log`, which has a line of JSON for each read of another bank's accounts or payments.
//!
//! It has a file of its own because the node's log drops lines under a flood. Whose account was read is looked up here, so
//! that no caller waits for it.

use std::path::PathBuf;

use epochal_protocol::{ClientId, MemberId, Position, Sender, Slot};
use epochal_replica::{Call, Response};
use epochal_serving::trail;
use serde::Serialize;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, timeout_at};

use crate::access::{Noted, Read};
use crate::limits;
use crate::runtime::dispatcher::Caller;

#[derive(Serialize)]
struct Line<'a> {
    time: String,
    credential: &'a str,
    member: Option<MemberId>,
    #[serde(flatten)]
    read: Read,
    of_member: Option<MemberId>,
}

/// Runs for as long as the node does.
pub async fn write(path: PathBuf, mut reads: UnboundedReceiver<Noted>, caller: Caller) {
    let mut batch = Vec::new();
    while reads.recv_many(&mut batch, usize::MAX).await > 0 {
        // A replica that does not answer must not let the queue grow, so after this reads are logged whoever's they are.
        let (mut text, deadline) = (String::new(), Instant::now() + limits::REPLY_TIMEOUT);
        for Noted { time, credential, member, read } in batch.drain(..) {
            let mut of_member = None;
            if Instant::now() < deadline {
                of_member = timeout_at(deadline, whose(read, &caller)).await.ok().flatten();
            }
            if of_member.is_none() || of_member != member {
                let time = humantime::format_rfc3339_millis(time).to_string();
                let line = Line { time, credential: &credential, member, read, of_member };
                text += &(serde_json::to_string(&line).expect("its keys are text") + "\n");
            }
        }
        let path = path.clone();
        if !text.is_empty()
            && let Ok(Err(error)) =
                tokio::task::spawn_blocking(move || trail::append(&path, 1, &mut text.into())).await
        {
            tracing::error!(%error, "cannot write access.log, so some reads are missing from it");
        }
    }
}

/// The one member whose affairs a read is of, if that can be told.
async fn whose(read: Read, caller: &Caller) -> Option<MemberId> {
    match read {
        Read::Balance { account } | Read::Statement { account } => {
            let reply = caller.ask(Call::Balance { account, min_position: Position(0) }).await;
            let Ok(Response::Balance(balance, _)) = reply.answer else { return None };
            member_of(balance.proof.owner_of(account)?, caller).await
        }
        Read::Feed { client } | Read::Accounts { client } => member_of(client, caller).await,
        Read::Receipt { sender } | Read::Sequence { sender } => match sender {
            Sender::Client(client) => member_of(client, caller).await,
            Sender::Operator(member) | Sender::Recovery(member) => Some(member),
            _ => None,
        },
        Read::Log | Read::Records | Read::TooManyToList => None,
    }
}

async fn member_of(client: ClientId, caller: &Caller) -> Option<MemberId> {
    let call = Call::Slot { slot: Slot::Window(Sender::Client(client)), min_position: Position(0) };
    let Ok(Response::Slot(proof)) = caller.ask(call).await.answer else { return None };
    proof.member_of(client, &proof.commit_proof.ledger_head()?.state_root).ok()?
}
