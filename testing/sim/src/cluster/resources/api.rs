//! A call's way from a client to the replica, and the reply's way back.

use std::time::Duration;

use epochal_replica::{Call, CallId, ConnectionId, Event, Reply, Response};

use super::credit::ClientCall;
use super::limits::BUSY_HEARTBEAT;
use super::runtime::{ClientReply, Step, Thread};
use crate::{MachineId, World};

/// The framing of gRPC, and the small fields of any call or reply.
const FRAMING_BYTES: usize = 32;

fn request_bytes(call: &Call) -> usize {
    if let Call::Submit(request) = call { request.bytes().len() } else { 0 }
}

fn answer_bytes(reply: &Reply) -> usize {
    let length = match &reply.answer {
        Ok(Response::Receipt(receipt)) => borsh::object_length(receipt),
        Ok(Response::Balance(balance, _)) => borsh::object_length(balance),
        _ => Ok(0),
    };
    length.expect("counting cannot fail")
}

impl World {
    /// The delay between a client and a machine, each way.
    pub(crate) fn client_delay(&self, client: usize, id: MachineId) -> Duration {
        self.link_faults.delay + self.hardware().round_trips.one_way(client, id)
    }

    /// Sends a call over a client's connection to a running node.
    pub(crate) fn send_call(&mut self, client: usize, id: MachineId, call_id: CallId, call: Call) {
        let call = Box::new(ClientCall { client, call_id, call });
        self.after(self.client_delay(client, id), id, Step::CallArrived(call));
    }

    pub(super) fn on_call_arrived(&mut self, id: MachineId, call: Box<ClientCall>) {
        self.receive(id, None, FRAMING_BYTES + request_bytes(&call.call), Step::CallReceived(call));
    }

    pub(super) fn on_call_received(&mut self, id: MachineId, call: Box<ClientCall>) {
        let client = call.client;
        if self.runtime(id).gate.receive(call) {
            self.on_heartbeat(id, client);
        } else {
            self.read_calls(id, client);
        }
    }

    /// Reads as many of a client's calls as its credit allows.
    fn read_calls(&mut self, id: MachineId, client: usize) {
        let (now, thread) = (self.now, self.api_thread(id, client));
        while let Some(call) = self.runtime(id).gate.read(now, client) {
            let costs = self.costs();
            let cost = costs.api_message + costs.message_kib * (request_bytes(&call.call) / 1024) as u32;
            self.run_on(id, thread, cost, Step::CallRead(call));
        }
    }

    pub(super) fn on_heartbeat(&mut self, id: MachineId, client: usize) {
        self.read_calls(id, client);
        let (now, gate) = (self.now, &mut self.runtime(id).gate);
        let (credit, has_unread) = (gate.credit(now, client), gate.has_unread(client));
        if gate.keeps_heartbeat(client) {
            self.after(BUSY_HEARTBEAT, id, Step::Heartbeat(client));
        }
        if has_unread {
            self.coverage.note("call left unread for want of credit");
        }
        if self.machines[id].process.as_ref().is_some_and(|process| process.paused_until <= now) {
            self.credit_arrives_after(self.client_delay(client, id), client, id, credit);
        }
    }

    pub(super) fn on_call_read(&mut self, id: MachineId, ClientCall { client, call_id, call }: ClientCall) {
        let connection = ConnectionId { credential: 1, number: client as u64 };
        self.post(id, self.incarnation(id), Event::Call { call_id, connection, call });
    }

    /// Takes the replica's reply to a call that holds credit.
    pub(crate) fn send_reply(&mut self, id: MachineId, call_id: CallId, reply: Reply) {
        let now = self.now;
        let client = self.runtime(id).gate.release(now, call_id, reply.answer.as_ref().err().copied());
        let (thread, reply) = (self.api_thread(id, client), Box::new(ClientReply { client, call_id, reply }));
        self.run_on(id, thread, self.costs().api_message, Step::ReplyWritten(reply));
        self.read_calls(id, client);
    }

    pub(super) fn on_reply_written(&mut self, id: MachineId, reply: Box<ClientReply>) {
        self.transmit(id, None, FRAMING_BYTES + answer_bytes(&reply.reply), Step::ReplySent(reply));
    }

    /// Before a client believes an answer, it verifies the certificate.
    pub(super) fn on_reply_sent(
        &mut self,
        id: MachineId,
        ClientReply { client, call_id, reply }: ClientReply,
    ) {
        let verifying = if reply.answer.is_ok() { self.costs().bls_verify } else { Duration::ZERO };
        let now = self.now;
        let credit = self.runtime(id).gate.credit(now, client);
        self.reply_arrives_after(self.client_delay(client, id) + verifying, call_id, Some((reply, credit)));
    }

    /// Each connection stays on one of the API's threads.
    pub(super) fn api_thread(&mut self, id: MachineId, connection: usize) -> Thread {
        Thread::Api(connection % self.runtime(id).api_threads)
    }
}
