//! A localnet's gateway, which signs as client 0 and has one caller.

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::Result;
use epochal_gateway::Config;

use super::folder::{Folder, free_addresses};
use super::validators::{Kind, Validators};
use crate::files;

/// How far its port is above the first validator's.
const PORT_OFFSET: u16 = 400;
const START_POLL: Duration = Duration::from_millis(10);

/// Starts it, and returns its address. The first start writes its configuration.
pub fn start(folder: &Folder, processes: &mut Validators) -> Result<SocketAddr> {
    let home = folder.0.join("gateway");
    let [config, token, url] = ["toml", "token", "url"].map(|extension| home.with_extension(extension));
    if !token.exists() {
        files::write_secret(&token, hex::encode(crate::keygen::generate().seed()).as_bytes())?;
    }
    if !config.exists() {
        let first = folder.home(0).config()?.api_listen;
        let listen = free_addresses((first.ip(), first.port().saturating_add(PORT_OFFSET)).into(), 1)?[0];
        let text = format!(
            "listen = \"{listen}\"\nstore = \"gateway-store\"\nshares_client = true\ndecryption_keys = {:?}\n\n\
             [[callers]]\nname = \"local\"\ntoken_file = \"gateway.token\"\nclients = [0]\n",
            // A localnet that was founded under protocol version 1 has none.
            Vec::from_iter(["encryption-0.key"].iter().filter(|key| folder.0.join(key).exists())),
        );
        fs::write(&config, text)?;
    }
    let address = Config::read(&config)?.listen;
    fs::write(url, format!("http://{address}\n"))?;
    processes.start(Kind::Gateway, &home)?;
    Ok(address)
}

pub async fn listens(address: SocketAddr) {
    while TcpStream::connect(address).is_err() {
        tokio::time::sleep(START_POLL).await;
    }
}

/// A command that pays through it.
pub fn curl(folder: &Folder, address: SocketAddr) -> String {
    format!(
        "curl http://{address}/v1/payments -H \"Authorization: Bearer $(cat {:?})\" -H 'Idempotency-Key: first' \
         -d '{{\"from\": \"0\", \"to\": \"2\", \"amount\": \"2.50\", \"currency\": \"EUR\"}}'",
        folder.0.join("gateway.token")
    )
}
