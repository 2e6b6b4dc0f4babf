//! A standby's *papers*: the requests that its operator has signed for it ahead of time.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use epochal_ledger::MemberStatus;
use epochal_protocol::{ApiEndpoint, MemberId, NetworkId, Operation, PublicKey, Request, Sender};
use epochal_replica::Status;
use serde::{Deserialize, Serialize};

use crate::files;
use crate::output::{self, Output};
use crate::session::Session;

const START_AGAIN: &str = "prepare a new standby";

pub struct Papers {
    /// These let the standby follow the ledger.
    pub admission: Vec<Request>,
    /// These give it the seat, in this order.
    pub promotion: Vec<Request>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PapersFile {
    admission: Vec<String>,
    promotion: Vec<String>,
}

impl Papers {
    pub fn write(&self, path: &Path) -> Result<()> {
        let encode =
            |requests: &[Request]| requests.iter().map(|request| files::to_field(request.bytes())).collect();
        let file = PapersFile { admission: encode(&self.admission), promotion: encode(&self.promotion) };
        files::write_secret(path, &serde_json::to_vec_pretty(&file)?)
    }

    pub fn read(path: &Path) -> Result<Self> {
        let PapersFile { admission, promotion } = files::read_json(path)?;
        let decode = |texts: Vec<String>| {
            let parse = |text| Ok(Request::parse(BASE64_STANDARD.decode(text)?.into())?);
            texts
                .into_iter()
                .map(parse)
                .collect::<Result<_>>()
                .with_context(|| format!("{} is damaged", path.display()))
        };
        Ok(Self { admission: decode(admission)?, promotion: decode(promotion)? })
    }

    /// The member, and the standby's node key.
    pub fn subject(&self) -> Result<(MemberId, PublicKey)> {
        let named =
            self.promotion.iter().find_map(|request| match (request.id().sender, request.operation()) {
                (Sender::Operator(member), Operation::RotateNodeKey { key, .. }) => Some((member, key)),
                _ => None,
            });
        named.context("these papers promote no node")
    }

    /// The endpoint that the promotion lists.
    pub fn endpoint(&self) -> Result<ApiEndpoint> {
        let listed = self.promotion.iter().find_map(|request| match request.operation() {
            Operation::SetEndpoints { endpoints } => endpoints.into_iter().next(),
            _ => None,
        });
        listed.context("these papers list no endpoint")
    }

    /// Fails unless each request of the promotion is on the log or could still get there, so that none is sent if a later one must fail.
    /// Returns their member.
    pub async fn check<'a>(&self, session: &Session, status: &'a Status) -> Result<&'a MemberStatus> {
        let (id, key) = self.subject()?;
        ensure!(self.are_for(status.network), "these papers are damaged, or were signed for another network");
        let member = status
            .members
            .iter()
            .find(|member| member.id == id)
            .with_context(|| format!("there is no member {id}"))?;
        for request in &self.promotion {
            match session.client.receipt(request.id(), session.timeout).await? {
                Some(saved) => {
                    ensure!(
                        saved.entry.request().is_some_and(|(logged, _)| logged == request),
                        "these papers are void, since sequence {} went to another request; {START_AGAIN}",
                        request.id().sequence
                    );
                    // Sending it again would only fetch this receipt.
                    let is_undone = !is_promoted(member, key)
                        && match request.operation() {
                            Operation::SetAddress { address } => {
                                *member.next_address.as_ref().unwrap_or(&member.address) != address
                            }
                            _ => true,
                        };
                    ensure!(
                        saved.is_done() && !is_undone,
                        "these papers are spent, since their promotion was refused or taken back; {START_AGAIN}"
                    );
                }
                None => ensure!(
                    request.key() == member.operator_key,
                    "these papers are not signed with member {id}'s present operator key; sign them again"
                ),
            }
        }
        Ok(member)
    }

    fn are_for(&self, network: NetworkId) -> bool {
        let all = [&self.admission[..], &self.promotion].concat();
        Request::verify_each(all.clone(), network, &mut epochal_node::rng()).into_iter().flatten().count()
            == all.len()
    }
}

/// Whether this is the member's node key, or will be after the next close.
pub fn is_promoted(member: &MemberStatus, key: PublicKey) -> bool {
    member.next_node_key.unwrap_or(member.node_key) == key
}

/// Submits each in turn. One that is on the log already gets its old receipt.
pub async fn submit(requests: &[Request], session: &Session, output: Output) -> Result<()> {
    for request in requests {
        let saved = session
            .client
            .submit(request, session.timeout)
            .await
            .context("it is not finished; run this again")?;
        let summary = output::summary(request);
        ensure!(saved.is_done(), "{summary}: {}", output::outcome(request, saved.outcome()));
        output.remark(format_args!("Done: {summary}"));
    }
    Ok(())
}
