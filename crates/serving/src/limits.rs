//! The bounds and timeouts that hold on every port.

use std::time::Duration;

/// Connections on one port that are in their handshakes. At least as many again may wait for theirs.
pub const PENDING_CONNECTIONS: usize = 1024;
/// A port remembers at least so many of the addresses that last authenticated, and at most twice as many.
pub const FAMILIAR_ADDRESSES: usize = 8192;
/// How long a connection has to authenticate.
pub const HANDSHAKE: Duration = Duration::from_secs(10);
/// What is read from a caller, apart from TLS, before it has shown a credential. The headers of its first call must fit.
pub const STRANGER_BYTES: usize = 8 << 10;
/// File descriptors that are kept for the store and for peers' links, or half of the limit if that is less.
pub const RESERVED_DESCRIPTORS: usize = 6 << 10;
/// Connections that the kernel queues for a port until they are accepted.
pub const LISTEN_BACKLOG: u32 = 4096;
/// Handshakes that one port begins before the thread's other tasks, sockets and timers have a turn.
pub const HANDSHAKES_PER_TURN: usize = 16;
/// Connections that may leave the kernel's queue for each handshake, so that in a flood emptying it has most of the time.
pub const ACCEPTS_PER_HANDSHAKE: usize = 32;
/// The pause after `accept` fails, as it does when file descriptors run out.
pub const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// A link is probed only once it has been quiet for this long for each link that the node has.
pub const KEEPALIVE_PER_LINK: Duration = Duration::from_millis(20);
/// The TCP keepalive period on the API and admin ports.
pub const CLIENT_KEEPALIVE: Duration = Duration::from_secs(30);
/// Concurrent connections to the admin port. Beyond that, the oldest from the source that has most is closed.
pub const ADMIN_CONNECTIONS: usize = 128;
/// Concurrent HTTP/2 streams on one of them. Nothing is charged for these, since they show no credential.
pub const ADMIN_STREAMS: u32 = 2;
/// How often the credentials and the certificate are checked for changes, and tokens for expiry.
pub const RELOAD_PERIOD: Duration = Duration::from_secs(1);
