//! Serves HTTP/1 and HTTP/2 on one connection, for the client API and the admin port.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::Cursor;
use std::pin::pin;
use std::sync::Arc;

use axum::BoxError;
use axum::body::Body;
use axum::http::HeaderValue;
use axum::http::header::CONNECTION;
use axum::response::Response;
use bytes::Bytes;
use futures_util::future::{Either, ready};
use h2::server::SendResponse;
use http_body_util::BodyExt;
use hyper::Request;
use hyper::body::{Body as _, Incoming};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::Semaphore;

use super::blockage::{Blockage, Watched};
use super::unread::Unread;
use crate::limits;

/// What becomes of a request.
pub enum Verdict<F> {
    /// This answers it.
    Answer(F),
    /// It gets this response, and the connection is closed.
    Dismiss(Response),
}

/// Answers each request on the stream as `respond` says, until the connection ends. At most `calls` are open at once.
pub async fn serve<F>(
    mut stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    calls: u32,
    respond: impl Fn(Request<Body>) -> Verdict<F>,
) where
    F: Future<Output = Result<Response, Infallible>> + Send + 'static,
{
    let mut method = [0; 4];
    if !matches!(
        tokio::time::timeout(limits::CLIENT_KEEPALIVE, stream.read_exact(&mut method)).await,
        Ok(Ok(_))
    ) {
        return;
    }
    let (reader, writer) = tokio::io::split(stream);
    let blockage = Blockage::default();
    let stream = tokio::io::join(Cursor::new(method).chain(reader), Watched(writer, blockage.clone()));
    let served = match &method {
        b"PRI " => Box::pin(serve_http2(stream, calls, blockage, respond)).await,
        _ => Box::pin(serve_http1(stream, respond)).await,
    };
    if let Err(error) = served {
        tracing::debug!(%error, "a caller's connection failed");
    }
}

async fn serve_http1<F>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    respond: impl Fn(Request<Body>) -> Verdict<F>,
) -> Result<(), BoxError>
where
    F: Future<Output = Result<Response, Infallible>>,
{
    let service =
        hyper::service::service_fn(|request: Request<Incoming>| match respond(request.map(Body::new)) {
            Verdict::Answer(answer) => Either::Left(answer),
            Verdict::Dismiss(mut response) => {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                Either::Right(ready(Ok(response)))
            }
        });
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).max_buf_size(limits::HEADER_BYTES);
    Ok(builder.serve_connection(TokioIo::new(stream), service).await?)
}

/// It drives `h2` itself, because Hyper gives a body's window back as soon as the body is [copied](Unread).
async fn serve_http2<F>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    calls: u32,
    blockage: Blockage,
    respond: impl Fn(Request<Body>) -> Verdict<F>,
) -> Result<(), BoxError>
where
    F: Future<Output = Result<Response, Infallible>> + Send + 'static,
{
    let mut builder = h2::server::Builder::new();
    builder
        .initial_connection_window_size(limits::CONNECTION_WINDOW_BYTES)
        .initial_window_size(limits::STREAM_WINDOW_BYTES)
        .max_concurrent_streams(calls)
        // A client that has gone elsewhere withdraws all its calls at once, and must not lose its connection for that.
        .max_pending_accept_reset_streams(limits::STREAMS_PER_CONNECTION as usize)
        .max_header_list_size(limits::HEADER_BYTES as u32);
    let mut connection = builder.handshake(stream).await?;
    // A call that is withdrawn frees its stream at once, but is held until its task has had a turn.
    let tasks = Arc::new(Semaphore::new(2 * calls as usize));
    while let Some((request, mut reply)) = connection.accept().await.transpose()? {
        if blockage.count_call() > limits::UNHEEDED_CALLS {
            return Err("it goes on calling, and reads nothing".into());
        }
        let Ok(place) = tasks.clone().try_acquire_owned() else {
            reply.send_reset(h2::Reason::REFUSED_STREAM);
            continue;
        };
        let (head, body) = request.into_parts();
        let (unread, body) = Unread::of(body);
        let mut request = Request::from_parts(head, body);
        request.extensions_mut().insert(unread.clone());
        match respond(request) {
            Verdict::Answer(answer) => {
                tokio::spawn(async move {
                    let _place = place;
                    let mut call = pin!(send(answer, reply));
                    let called = poll_fn(|context| {
                        unread.fill(context);
                        call.as_mut().poll(context)
                    });
                    _ = called.await.inspect_err(|error| tracing::debug!(%error, "a call failed"));
                });
            }
            Verdict::Dismiss(response) => {
                send(ready(Ok(response)), reply).await?;
                connection.graceful_shutdown();
                // Closing a socket with unread bytes resets it, which the caller might notice before the response.
                _ = tokio::time::timeout(limits::LINGER, poll_fn(|context| connection.poll_closed(context)))
                    .await;
                break;
            }
        }
    }
    Ok(())
}

/// Sends the answer to a call. It ends as soon as the caller withdraws the call, or the connection is closed.
async fn send(
    answer: impl Future<Output = Result<Response, Infallible>>,
    mut reply: SendResponse<Bytes>,
) -> Result<(), BoxError> {
    let Ok(response) = tokio::select! {
        biased;
        reset = poll_fn(|context| reply.poll_reset(context)) => return Err(h2::Error::from(reset?).into()),
        response = answer => response,
    };
    let (head, mut body) = response.into_parts();
    let mut has_ended = body.is_end_stream();
    let mut stream = reply.send_response(Response::from_parts(head, ()), has_ended)?;
    while !has_ended {
        let frame = tokio::select! {
            biased;
            reset = poll_fn(|context| stream.poll_reset(context)) => return Err(h2::Error::from(reset?).into()),
            frame = body.frame() => frame,
        };
        let frame = frame.transpose().inspect_err(|_| stream.send_reset(h2::Reason::INTERNAL_ERROR))?;
        let Some(frame) = frame else { return Ok(stream.send_data(Bytes::new(), true)?) };
        let data = match frame.into_data() {
            Ok(data) => data,
            Err(frame) => return Ok(stream.send_trailers(frame.into_trailers().unwrap_or_default())?),
        };
        has_ended = body.is_end_stream();
        // The body is polled no faster than the caller reads. Its last bytes need no task to wait with them.
        if !has_ended && !data.is_empty() {
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                poll_fn(|context| stream.poll_capacity(context)).await.ok_or("the stream is closed")??;
            }
        }
        stream.send_data(data, has_ended)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_that_withdraws_all_its_calls_at_once_keeps_its_connection() {
        // A paused clock moves on only when every task is idle.
        let all_is_sent = || tokio::time::sleep(Duration::from_secs(1));
        let (near, far) = tokio::io::duplex(1 << 20);
        let (mut client, connection) = h2::client::handshake(near).await.unwrap();
        tokio::spawn(connection);
        let mut call = async || {
            std::future::poll_fn(|context| client.poll_ready(context)).await.unwrap();
            client.send_request(Request::get("http://node/").body(()).unwrap(), true).unwrap()
        };

        let mut calls = Vec::new();
        for _ in 0..limits::STREAMS_PER_CONNECTION {
            calls.push(call().await);
        }
        all_is_sent().await;
        drop(calls);
        all_is_sent().await;
        // Only now does the node look, as a busy one might, and finds each call withdrawn before it was taken up.
        tokio::spawn(serve(far, limits::STREAMS_PER_CONNECTION, |_| {
            Verdict::Answer(ready(Ok(Response::default())))
        }));
        all_is_sent().await;
        assert!(call().await.0.await.unwrap().status().is_success());
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_are_withdrawn_at_once_do_not_pile_up() {
        const CALLS: u32 = 2;
        let all_is_sent = || tokio::time::sleep(Duration::from_secs(1));
        let (near, far) = tokio::io::duplex(1 << 20);
        let (mut client, connection) = h2::client::handshake(near).await.unwrap();
        tokio::spawn(connection);
        let mut call = async || {
            poll_fn(|context| client.poll_ready(context)).await.unwrap();
            client.send_request(Request::get("http://node/").body(()).unwrap(), true).unwrap()
        };
        for _ in 0..limits::STREAMS_PER_CONNECTION {
            let withdrawn = call().await;
            all_is_sent().await;
            drop(withdrawn);
            all_is_sent().await;
        }

        // It counts the most calls that were held at once.
        let most = Arc::new(AtomicUsize::new(0));
        let held = most.clone();
        tokio::spawn(serve(far, CALLS, move |_| {
            let held = held.clone();
            held.fetch_max(Arc::strong_count(&held) - 2, Relaxed);
            Verdict::Answer(async move {
                drop(held);
                Ok(Response::default())
            })
        }));
        all_is_sent().await;
        assert!(most.load(Relaxed) <= 2 * CALLS as usize, "{most:?} calls were held");
        assert!(call().await.0.await.unwrap().status().is_success());
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_reads_nothing_cannot_withdraw_calls_without_end() {
        let all_is_sent = || tokio::time::sleep(Duration::from_secs(1));
        let [(near, far), (_unread, full), (silent, _unwritten)] = [(); 3].map(|()| tokio::io::duplex(4096));
        let (mut client, connection) = h2::client::handshake(tokio::io::join(silent, near)).await.unwrap();
        tokio::spawn(connection);
        let node = tokio::spawn(serve(tokio::io::join(far, full), limits::STREAMS_PER_CONNECTION, |_| {
            Verdict::Answer(ready(Ok(Response::new(Body::from(vec![0; 8192])))))
        }));
        for nth in 0..limits::UNHEEDED_CALLS + 2 {
            assert!(!node.is_finished(), "it hung up after {nth} calls");
            poll_fn(|context| client.poll_ready(context)).await.unwrap();
            let withdrawn =
                client.send_request(Request::get("http://node/").body(()).unwrap(), true).unwrap();
            all_is_sent().await;
            drop(withdrawn);
            all_is_sent().await;
        }
        assert!(node.is_finished());
    }
}
