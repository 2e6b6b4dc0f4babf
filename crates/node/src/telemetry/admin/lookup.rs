//! The console's look-ups of accounts, entries, receipts and checkpoints. The answers carry no proofs.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::get;
use axum::{Json, Router};
use epochal_protocol::{Account, AccountId, Checkpoint, Epoch, Freeze, Position, RequestId, Sequence};
use epochal_replica::{Call, CallError, Response};
use serde_json::{Value, json};

use crate::access::Access;
use crate::api::{Auth, account_in};
use crate::runtime::dispatcher::Caller;

/// An HTTP status, and a reason for a person to read.
pub type Failure = (StatusCode, String);
type Found = Result<Json<Value>, Failure>;

/// The routes of the look-ups.
pub fn routes() -> Router<Caller> {
    Router::new()
        .route("/accounts/{number}", get(account))
        .route("/entries/{position}", get(entry))
        .route("/receipts/{sender}/{sequence}", get(receipt))
        .route("/checkpoints/{from}", get(checkpoints))
}

/// A caller with the rights that its credential has on the client API.
struct MayRead(Caller);

impl FromRequestParts<Caller> for MayRead {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, caller: &Caller) -> Result<Self, Failure> {
        let auth = parts.extensions.get::<Arc<Auth>>().expect("the admin port adds it to every request");
        let origin = *parts.extensions.get::<Origin>().expect("and where it came from");
        Self::check(auth, origin, &parts.headers)
            .map(|access| Self(caller.clone().with_access(access)))
            .inspect_err(|_| _ = caller.dispatcher.metrics.unauthorized.inc())
    }
}

/// Where a connection comes from.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    ThisMachine,
    Elsewhere,
}

impl Origin {
    /// A connection to one of the machine's own addresses comes from that same address, unless it is a loopback one.
    pub fn of(from: IpAddr, to: Option<IpAddr>) -> Self {
        if from.to_canonical().is_loopback() || Some(from) == to {
            Self::ThisMachine
        } else {
            Self::Elsewhere
        }
    }
}

impl MayRead {
    /// This port has no TLS, so a caller on another machine is never asked for a token, and gets nothing for one.
    fn check(auth: &Auth, origin: Origin, headers: &HeaderMap) -> Result<Option<Arc<Access>>, Failure> {
        if auth.anyone().is_none() && origin == Origin::Elsewhere {
            let advice = "this port has no TLS, so look-ups must come through a tunnel that ends on the node's machine";
            return Err((StatusCode::FORBIDDEN, advice.into()));
        }
        let advice = "a look-up needs a token for this node's client API";
        auth.authenticate(headers)
            .map(|budgets| budgets.access.clone())
            .map_err(|_| (StatusCode::UNAUTHORIZED, advice.into()))
    }
}

async fn account(MayRead(caller): MayRead, Path(account): Path<String>) -> Found {
    let account = AccountId::parse(&account).map_err(|flaw| (StatusCode::BAD_REQUEST, flaw))?;
    let reply = caller.ask(Call::Balance { account, min_position: Position(0) }).await;
    let Ok(Response::Balance(balance, freeze)) = &reply.answer else { return Err(missing(reply.answer)) };
    let found = account_in(&balance.proof, freeze.as_ref(), account);
    let (found, governors) = found.ok_or((StatusCode::NOT_FOUND, "there is no such account".into()))?;
    let position = balance.commit_proof.ledger_head().map(|ledger_head| ledger_head.position);
    Ok(Json(json!({ "account": account_json(&found, found.frozen, governors), "as_of_position": position })))
}

/// An account as the console and the command show it. `frozen` is all that is in force, whoever set it.
pub fn account_json(account: &Account, bank: Freeze, governors: Freeze) -> Value {
    let mut value = json!(Account { frozen: bank.with(governors), ..*account });
    (value["frozen_by_bank"], value["frozen_by_governors"]) = (json!(bank), json!(governors));
    value
}

async fn entry(MayRead(caller): MayRead, Path(from): Path<Position>) -> Found {
    match caller.ask(Call::Log { from, limit: 1 }).await.answer {
        Ok(Response::Log(page)) => Ok(Json(json!(page.proved.entries.first()))),
        other => Err(missing(other)),
    }
}

async fn receipt(MayRead(caller): MayRead, Path((sender, sequence)): Path<(String, Sequence)>) -> Found {
    let sender = sender.parse().map_err(|flaw| (StatusCode::BAD_REQUEST, flaw))?;
    let id = RequestId { sender, sequence };
    match caller.ask(Call::Receipt { id, min_position: Position(0) }).await.answer {
        Ok(Response::Receipt(receipt)) => {
            let position = receipt.commit_proof.ledger_head().map(|ledger_head| ledger_head.position);
            Ok(Json(json!({ "entry": receipt.entry, "sealed_at_position": position })))
        }
        other => Err(missing(other)),
    }
}

async fn checkpoints(State(caller): State<Caller>, Path(from): Path<Epoch>) -> Found {
    match caller.ask(Call::Checkpoints { from }).await.answer {
        Ok(Response::Checkpoints { page, .. }) => {
            Ok(Json(page.iter().map(|certified| outline(&certified.checkpoint)).collect()))
        }
        other => Err(missing(other)),
    }
}

fn outline(checkpoint: &Checkpoint) -> Value {
    json!({
        "digest": checkpoint.digest(),
        "statement": checkpoint.ledger_head,
        "next": checkpoint.next.iter().map(|seat| seat.member).collect::<Vec<_>>(),
    })
}

fn missing(answer: Result<Response, CallError>) -> Failure {
    let error = answer.expect_err("an answer is of its call's kind");
    let status = match error {
        CallError::Forbidden => StatusCode::FORBIDDEN,
        _ if error.retry_after().is_some() => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::NOT_FOUND,
    };
    (status, error.to_string())
}

#[test]
fn no_token_is_asked_for_or_taken_from_another_machine() {
    use crate::{Config, Credential, Home};

    let address = ([127, 0, 0, 1], 1).into();
    let mut config = Config { localnet: true, ..Config::new(address, address) };
    config.credentials.insert(Credential::OWN.into(), Credential::digest("secret").into());
    let most = crate::runtime::descriptors::Descriptors::divide(1024, 8);
    let auth =
        Auth::new(&Home::at("unused"), &config, most, tokio::sync::mpsc::unbounded_channel().0).unwrap();
    let token = HeaderMap::from_iter([(axum::http::header::AUTHORIZATION, "Bearer secret".parse().unwrap())]);
    let statuses = |from: &str| {
        let origin = Origin::of(from.parse().unwrap(), Some([10, 0, 0, 5].into()));
        let status = |headers| MayRead::check(&auth, origin, headers).err().map(|(it, _)| it.as_u16());
        [&HeaderMap::new(), &token].map(status)
    };
    assert_eq!(["127.0.0.1", "::1", "::ffff:127.0.0.1"].map(statuses), [[Some(401), None]; 3]);
    assert_eq!(statuses("10.0.0.1"), [Some(403); 2]);
    assert_eq!(
        statuses("10.0.0.5"),
        [Some(401), None],
        "a tunnel ends at the address on which the port listens"
    );
}
