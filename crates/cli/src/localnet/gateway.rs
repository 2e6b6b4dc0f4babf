//! A localnet's gateways. Each signs as its bank's client, and has one caller.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use epochal_gateway::Config;

use super::folder::Folder;
use super::validators::{Kind, Validators};

/// How far its port is above the first validator's.
const PORT_OFFSET: u16 = 400;

/// What the files of a bank's gateway are named after.
pub fn home(folder: &Folder, bank: usize) -> PathBuf {
    folder.0.join(if bank == 0 { "gateway".into() } else { format!("gateway-{bank}") })
}

/// Starts a bank's gateway, and returns its address once it listens. The first start writes its configuration.
pub async fn start(folder: &Folder, bank: usize, processes: &mut Validators) -> Result<SocketAddr> {
    let home = home(folder, bank);
    let [config, token, url] = ["toml", "token", "url"].map(|extension| home.with_extension(extension));
    Folder::token(&token)?;
    if !config.exists() {
        let (listen, name) =
            (folder.free_address(PORT_OFFSET)?, home.file_name().unwrap_or_default().display());
        let text = format!(
            "listen = \"{listen}\"\nstore = \"{name}-store\"\nshares_client = true\ndecryption_keys = {:?}\n\n\
             [[callers]]\nname = \"local\"\ntoken_file = \"{name}.token\"\nclients = [{bank}]\ntreasury = [\"issue\", \"redeem\", \"approve\"]\n",
            // A localnet that was founded under protocol version 1 has none.
            Vec::from_iter(
                [format!("encryption-{bank}.key")].iter().filter(|key| folder.0.join(key).exists())
            ),
        );
        fs::write(&config, text)?;
    }
    let address = Config::read(&config)?.listen;
    fs::write(url, format!("http://{address}\n"))?;
    processes.start(Kind::Gateway(folder.profile_of(bank)), &home)?;
    processes.await_port(address).await.map(|()| address)
}

/// A command that pays through it.
pub fn curl(folder: &Folder, address: SocketAddr) -> String {
    format!(
        "curl http://{address}/v1/payments -H \"Authorization: Bearer $(cat {:?})\" -H 'Idempotency-Key: first' \
         -d '{{\"from\": \"0\", \"to\": \"2\", \"amount\": \"2.50\", \"currency\": \"EUR\"}}'",
        folder.0.join("gateway.token")
    )
}
