//! The signals that stop a node, a cosigner or a gateway.

use tokio::signal::unix::{SignalKind, signal};

/// The signals are caught from now on, and not only once the future is polled.
pub fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    // With SIGXFSZ caught, exceeding a limit on file size is a write error that gets logged, and not a silent exit.
    drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
