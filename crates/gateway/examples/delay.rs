//! Puts a server on this machine at a distance, for the benchmarks: `delay OWN_PORT SERVERS_PORT ROUND_TRIP_MS`.
//!
//! It uses threads, since an asynchronous timer is only good to a millisecond.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

/// Passes on what one side sends, each part so much later.
fn relay(mut from: TcpStream, mut to: TcpStream, delay: Duration) -> Result<()> {
    to.set_nodelay(true)?;
    let (sender, parts) = mpsc::sync_channel(1024);
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 18];
        while let Ok(length @ 1..) = from.read(&mut buffer)
            && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        _ = parts.iter().try_for_each(|(due, bytes)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        });
        _ = to.shutdown(Shutdown::Write);
    });
    Ok(())
}

fn main() -> Result<()> {
    let arguments: [String; 4] = Vec::from_iter(std::env::args())
        .try_into()
        .ok()
        .context("give OWN_PORT SERVERS_PORT ROUND_TRIP_MS")?;
    let [_, own, servers, round_trip] = arguments;
    let (servers, delay): (u16, _) =
        (servers.parse()?, Duration::from_secs_f64(round_trip.parse::<f64>()? / 2e3));
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, own.parse()?))?;
    println!("{{}}");
    for caller in listener.incoming() {
        if let (Ok(caller), Ok(server)) = (caller, TcpStream::connect((Ipv4Addr::LOCALHOST, servers))) {
            relay(caller.try_clone()?, server.try_clone()?, delay)?;
            relay(server, caller, delay)?;
        }
    }
    Ok(())
}
