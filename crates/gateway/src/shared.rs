//! What the follower does as a gateway does: logging in at PostgreSQL, reading settings and tokens, and serving a page.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::extract::Request;
use axum::http::HeaderMap;
use epochal_serving::listen::Port;
use tokio::net::TcpListener;
use tower::ServiceExt;

use crate::config::TlsConfig;
pub use crate::config::read_text;
pub use crate::credentials::read_tokens;
pub use crate::http::streamed;
use crate::listener::{Link, Listener, claim_descriptors};
pub use crate::page::STYLE_SHEET;
pub use crate::store::postgres_login::{Hosts, LoginError};
use crate::tls::Tls;

/// An open port that serves HTTP, and keeps room for those who have a token.
pub struct Site {
    socket: TcpListener,
    places: Arc<Listener>,
    /// Where it is reached.
    pub url: String,
}

impl Site {
    /// `tls` has the files of its certificate and of its key.
    pub fn open(address: SocketAddr, tls: Option<(PathBuf, PathBuf)>) -> Result<Self> {
        let read = |(certificate, key)| {
            Tls::new(&TlsConfig { certificate, key, client_authority: None, client_revocations: None })
        };
        let (tls, socket) = (tls.map(read).transpose()?, Port::claim("listen", address)?.open()?);
        let url = format!("{}://{}", if tls.is_some() { "https" } else { "http" }, socket.local_addr()?);
        Ok(Self { socket, places: Listener::new(tls.map(Arc::new), claim_descriptors()), url })
    }

    /// It never returns. `is_known` only decides who keeps a connection, so the routes must still authenticate.
    pub async fn serve(self, routes: Router, is_known: impl Fn(&HeaderMap) -> bool + Clone + Send + 'static) {
        let respond = move |request: Request, link: Arc<Link>| {
            link.take_place(is_known(request.headers()));
            let (open, answer) = (link.open_call(), routes.clone().oneshot(request));
            async move {
                let (Ok(response), _open) = (answer.await, open);
                response
            }
        };
        self.places.serve(self.socket, std::future::pending(), respond).await;
    }
}
