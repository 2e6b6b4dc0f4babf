//! A running node's one connection to its cosigner. It carries frames in order both ways, and tells the replica when it is
//! up and down. Requests are dropped while it is down, and the replica repeats them.
//!
//! Every vote waits for it, so it has a thread of its own, and never queues behind a block that is being sent to peers.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use epochal_consensus::cosigning::Request;
use epochal_replica::{Event, Status};
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};

use super::advice::advice;
use super::wire::{self, Dialler, Stream};
use crate::home::pairing::Paired;
use crate::p2p::Frame;
use crate::runtime::inbox::{Inbox, Input};
use crate::{Config, limits};

/// The handle through which the driver sends, and the status learns why the connection is down.
#[derive(Default)]
pub struct Link(Mutex<State>);

#[derive(Default)]
enum State {
    #[default]
    Untried,
    /// The queue is bounded by the replica, which has few requests open, and by the end of a silent connection.
    Up(UnboundedSender<Frame>),
    Down(String),
}

impl Link {
    /// Queues a request on the present connection, if there is one.
    pub fn send(&self, request: &Request) {
        if let State::Up(requests) = &*self.0.lock() {
            _ = requests.send(Frame::of(request));
        }
    }

    /// What the operator must do about the cosigner, if anything.
    pub fn advice(&self, status: &Status) -> Option<String> {
        advice(status, self.failure())
    }

    /// Why there is no connection.
    fn failure(&self) -> Option<String> {
        match &*self.0.lock() {
            State::Down(why) => Some(why.clone()),
            State::Untried | State::Up(_) => None,
        }
    }

    /// Dials whenever there is no connection, for as long as the node runs.
    pub fn keep_up(
        self: Arc<Self>,
        paired: &Paired,
        config: &Config,
        inbox: Inbox,
    ) -> impl Future<Output = ()> + use<> {
        let dialler = Dialler::new(paired, config);
        async move {
            let mut pause = limits::COSIGNER_FIRST_REDIAL;
            loop {
                let began = Instant::now();
                let error = match dialler.dial().await {
                    Ok(stream) => self.serve(stream, &inbox).await,
                    Err(error) => error,
                };
                let why = format!("its cosigner at {} cannot be used: {error}", dialler.address);
                if self.failure().as_ref() != Some(&why) {
                    tracing::info!(address = dialler.address, %error, "no link to the cosigner");
                }
                *self.0.lock() = State::Down(why);
                if began.elapsed() > limits::COSIGNER_SILENCE {
                    pause = limits::COSIGNER_FIRST_REDIAL;
                }
                sleep(pause).await;
                pause = (2 * pause).min(limits::COSIGNER_LONGEST_REDIAL);
            }
        }
    }

    /// Returns why the connection has ended.
    async fn serve(&self, stream: Stream, inbox: &Inbox) -> io::Error {
        let (sender, requests) = unbounded_channel();
        *self.0.lock() = State::Up(sender);
        tracing::info!("connected to the cosigner");
        inbox.push(Input::Event(Event::CosignerLink(true)));
        let Err(error) = carry(stream, requests, inbox).await;
        inbox.push(Input::Event(Event::CosignerLink(false)));
        error
    }
}

async fn carry(
    stream: Stream,
    mut requests: UnboundedReceiver<Frame>,
    inbox: &Inbox,
) -> io::Result<Infallible> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let sending = async {
        loop {
            let request = requests.recv().await.expect("the link holds the sender while it is up");
            wire::send(&mut writer, &request).await?;
        }
    };
    let receiving = async {
        loop {
            inbox.push(Input::Event(Event::Cosigned(wire::receive(&mut reader).await?)));
        }
    };
    tokio::select! {
        ended = sending => ended,
        ended = receiving => ended,
    }
}
