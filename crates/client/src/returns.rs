//! Proves a payment to the ledger, which its payee must do before it returns any of it.

use std::sync::Arc;
use std::time::Duration;

use epochal_api::GetLogRequest;
use epochal_protocol::{LogPage, Operation, PaymentId, codec};

use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::{Client, Error};

impl Client {
    /// The [`Operation::ProvePayment`] for a payment, which its payee submits before the first
    /// [`Return`](Operation::Return). If the outcome is not `Done`, call this again and submit that: the log may
    /// outgrow the first proof, but not the second. It reads the log, which a credential that may only pay cannot.
    pub async fn payment_proof(&self, id: PaymentId, deadline: Duration) -> Result<Operation, Error> {
        let seen = self.min_position()?;
        let attempt = |connection: Arc<Connection>| async move {
            // A read of the log names no minimum position. This one waits until the node has reached ours.
            let reach = GetLogRequest { from: seen.0.max(1), limit: 1 };
            AttemptError::if_any(connection.api()?.get_log(reach).await?.into_inner().problem)?;
            let answer = connection
                .api()?
                .get_log(GetLogRequest { from: id.position.0, limit: 1 })
                .await?
                .into_inner();
            AttemptError::if_any(answer.problem)?;
            let LogPage { proved, commit_proof } = codec::decode(&answer.page)?;
            proved.verify(&self.verify_fresh(&commit_proof, seen, &connection).await?)?;
            match &proved.entries[..] {
                [entry] if entry.position == id.position => Ok(Operation::ProvePayment {
                    index: id.index,
                    entry: codec::encode(entry),
                    proof: proved.proof,
                }),
                _ => Err(AttemptError::Invalid("the page is not the one entry that was asked for".into())),
            }
        };
        Ok(self.ask(deadline, attempt).await?.0)
    }
}
