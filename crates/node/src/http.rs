//! HTTP/1 and HTTP/2 on one connection, within our limits.

use std::convert::Infallible;

use axum::response::Response;
use hyper::Request;
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::limits;

pub async fn serve<F>(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    respond: impl Fn(Request<Incoming>) -> F,
) where
    F: Future<Output = Result<Response, Infallible>> + Send + 'static,
{
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).max_buf_size(limits::HEADER_BYTES);
    builder
        .http2()
        .max_concurrent_streams(limits::STREAMS_PER_CONNECTION)
        // A client that has gone elsewhere withdraws all its calls at once, and must not lose its connection for that.
        .max_pending_accept_reset_streams(limits::STREAMS_PER_CONNECTION as usize)
        .max_header_list_size(limits::HEADER_BYTES as u32);
    let served = builder.serve_connection(TokioIo::new(stream), hyper::service::service_fn(respond));
    if let Err(error) = served.await {
        tracing::debug!(%error, "a caller's connection failed");
    }
}
