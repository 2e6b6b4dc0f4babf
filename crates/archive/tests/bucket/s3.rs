//! A real S3 server that checks signatures. The tests of `epochal` use it too.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;

use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

/// Serves one bucket, `history`, until the runtime is dropped.
pub fn serve(root: &Path) -> (Runtime, SocketAddr) {
    std::fs::create_dir(root.join("history")).unwrap();
    let mut builder = S3ServiceBuilder::new(s3s_fs::FileSystem::new(root).unwrap());
    builder.set_auth(SimpleAuth::from_single("bank", "secret"));
    let (service, runtime) = (builder.build(), Runtime::new().unwrap());
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    runtime.spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let http = auto::Builder::new(TokioExecutor::new());
            tokio::spawn(http.serve_connection(TokioIo::new(socket), service.clone()).into_owned());
        }
    });
    (runtime, address)
}

/// How to reach it, with the right key.
pub fn settings(address: SocketAddr) -> BTreeMap<String, String> {
    let endpoint = format!("http://{address}");
    let settings = [
        ("endpoint", &*endpoint),
        ("allow_http", "true"),
        ("access_key_id", "bank"),
        ("secret_access_key", "secret"),
    ];
    settings.map(|(key, value)| (key.into(), value.into())).into()
}
