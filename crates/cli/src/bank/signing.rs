//! What passes to the offline operator key and back, and `epochal bank sign`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use epochal_client::SigningKey;
use epochal_keys::Location;
use epochal_protocol::{MemberId, NetworkId, Operation, PublicKey, Request, RequestId, Sender, Sequence};
use serde::{Deserialize, Serialize};

use super::file::Bank;
use super::papers;
use crate::output::{self, Output};
use crate::{files, keygen};

/// Operations for the operator key, under the sequences from `first` on.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ToSign {
    pub network: NetworkId,
    pub member: MemberId,
    pub operator_key: PublicKey,
    pub first: Sequence,
    pub operations: Vec<Operation>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Signed {
    signed_requests: Vec<String>,
}

impl ToSign {
    /// The file comes from a machine that is online, so it gets nothing signed that takes a key's or a stake's place.
    pub fn sign(&self, key: &SigningKey) -> Result<Vec<Request>> {
        use Operation::*;
        ensure!(
            key.public() == self.operator_key,
            "this is not the operator key of member {}, which is {}",
            self.member,
            self.operator_key
        );
        let sign = |(operation, nth): (&Operation, u64)| {
            ensure!(
                matches!(
                    operation,
                    RegisterClient { .. }
                        | SetCredential { .. }
                        | SetEndpoints { .. }
                        | SetEncryptionKey { .. }
                        | NameCosigner { .. }
                        | SetAddress { .. }
                        | SetSettlementAccounts { .. }
                        | SetStake { .. }
                ),
                "nothing was signed: `epochal bank` never asks for {}",
                serde_json::to_string(operation)?
            );
            let sequence = Sequence(self.first.0.checked_add(nth).context("its sequence is too high")?);
            let id = RequestId { sender: Sender::Operator(self.member), sequence };
            Ok(key.sign_request(self.network, id, operation, None)?)
        };
        self.operations.iter().zip(0..).map(sign).collect()
    }
}

/// Every request among the papers, with its file.
pub fn signed_requests(bank: &Bank) -> Result<Vec<(Request, PathBuf)>> {
    let mut all = Vec::new();
    for path in papers::all(bank, "signed")? {
        for text in files::read_json::<Signed>(&path)?.signed_requests {
            let parse = || anyhow::Ok(Request::parse(BASE64_STANDARD.decode(text)?.into())?);
            all.push((parse().with_context(|| format!("{} is damaged", path.display()))?, path.clone()));
        }
    }
    all.sort_by_key(|(request, _)| request.id().sequence);
    Ok(all)
}

#[derive(clap::Args)]
pub struct Args {
    /// The to-sign.json of a gateway. The answer is written beside it, as signed-NUMBER.json
    #[arg(value_name = "FILE")]
    to_sign: PathBuf,
    /// The operator key: a file, or a pkcs11: URI
    #[arg(long)]
    key: Location,
}

impl Args {
    pub fn run(self, output: Output) -> Result<()> {
        let to_sign: ToSign = files::read_json(&self.to_sign)?;
        let requests = to_sign.sign(&keygen::open(&self.key)?)?;
        let path = self.to_sign.with_file_name(format!("signed-{}.json", to_sign.first));
        let signed_requests = requests.iter().map(|request| files::to_field(request.bytes())).collect();
        files::Json::SIGNED.write(&path, &Signed { signed_requests })?;
        let lines =
            String::from_iter(requests.iter().map(|request| format!("  {}\n", output::summary(request))));
        output.show(
            serde_json::json!({ "file": path, "signed": requests }),
            format!(
                "Signed for the network {}:\n{lines}If all of that is right, put {} among the gateway's papers. Otherwise delete it.",
                to_sign.network,
                path.display()
            ),
        )
    }
}
