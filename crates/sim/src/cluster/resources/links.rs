//! A message's way from one node's replica to the wire, and from the wire to another's.

use std::time::Duration;

use epochal_replica::{Event, Message};

use super::limits::{LINK_INBOX_BYTES, LINK_OUTBOX_BYTES, MESSAGE_OVERHEAD_BYTES};
use super::runtime::{Channel, Frame, Held, LinkQueues, Stage, Step, Thread};
use crate::{MachineId, World};

/// What the sockets of one connection hold, beside the node's own queue. It is Linux's default for sending.
const SOCKET_BYTES: usize = 4 << 20;
/// The headers of Ethernet, IP, TCP and TLS on each packet.
const PACKET_OVERHEAD_BYTES: usize = 90;
const PACKET_PAYLOAD_BYTES: usize = 1_448;

/// How long a link of this rate takes over a message.
fn transmission_time(bytes: usize, mbit: u32) -> Duration {
    let on_wire = bytes + PACKET_OVERHEAD_BYTES * bytes.div_ceil(PACKET_PAYLOAD_BYTES);
    Duration::from_nanos(8_000 * on_wire as u64 / u64::from(mbit))
}

impl Frame {
    fn new(peer: MachineId, connection: u64, message: Box<Message>) -> Self {
        let bytes = borsh::object_length(&message).expect("counting cannot fail");
        Self { channel: Channel { peer, is_bulk: message.is_bulk() }, connection, bytes, message }
    }

    /// The room that it takes in its link's inbox.
    fn credit(&self) -> usize {
        (self.bytes + MESSAGE_OVERHEAD_BYTES).min(LINK_INBOX_BYTES)
    }
}

impl World {
    /// Queues a message for a peer, or drops it if that link is too far behind.
    pub(crate) fn offer_message(
        &mut self,
        from: MachineId,
        to: MachineId,
        connection: u64,
        message: &Message,
    ) {
        let frame = Frame::new(to, connection, Box::new(message.clone()));
        // TCP pushes back, so what the peer has not read counts against the sender's queue.
        let far_end = self.machines[to].process.as_ref().and_then(|process| process.runtime.as_ref());
        let far_end = far_end.and_then(|runtime| runtime.links.get(&Channel { peer: from, ..frame.channel }));
        let unread_bytes = far_end.map_or(0, |link| link.unread_bytes);
        let link = self.link(from, frame.channel);
        if link.unsent_bytes + unread_bytes >= LINK_OUTBOX_BYTES + SOCKET_BYTES {
            return self.coverage.note("message dropped at a full link");
        }
        link.unsent_bytes += frame.bytes;
        let thread = self.thread_of(from, frame.channel);
        self.run_on(from, thread, self.costs().of_message(frame.bytes), Step::FrameWritten(frame));
    }

    pub(super) fn on_frame_written(&mut self, id: MachineId, frame: Frame) {
        if self.share_a_host(id, frame.channel.peer) {
            return self.on_frame_sent(id, frame);
        }
        self.transmit(id, Some(frame.channel), frame.bytes, Step::FrameSent(frame));
    }

    pub(super) fn on_frame_sent(&mut self, id: MachineId, frame: Frame) {
        self.link(id, frame.channel).unsent_bytes -= frame.bytes;
        self.propagate(id, frame.channel.peer, frame.connection, frame.message);
    }

    /// Takes a message whose last byte has crossed the wire.
    pub(crate) fn receive_message(
        &mut self,
        from: MachineId,
        to: MachineId,
        connection: u64,
        message: Box<Message>,
    ) {
        let frame = Frame::new(from, connection, message);
        self.link(to, frame.channel).unread_bytes += frame.bytes;
        if self.share_a_host(from, to) {
            return self.on_frame_received(to, frame);
        }
        self.receive(to, Some(frame.channel), frame.bytes, Step::FrameReceived(frame));
    }

    pub(super) fn on_frame_received(&mut self, id: MachineId, frame: Frame) {
        let channel = frame.channel;
        self.link(id, channel).unread.push_back(frame);
        self.read_link(id, channel);
    }

    /// Gives back room in a link's inbox, once the replica has paid for the message that held it.
    pub(super) fn release_inbox(&mut self, id: MachineId, channel: Channel, bytes: usize) {
        self.link(id, channel).inbox_bytes -= bytes;
        self.read_link(id, channel);
    }

    fn read_link(&mut self, id: MachineId, channel: Channel) {
        loop {
            let link = self.link(id, channel);
            let room = LINK_INBOX_BYTES - link.inbox_bytes;
            let Some(frame) = link.unread.pop_front_if(|frame| frame.credit() <= room) else { return };
            link.inbox_bytes += frame.credit();
            link.unread_bytes -= frame.bytes;
            let thread = self.thread_of(id, channel);
            self.run_on(id, thread, self.costs().of_message(frame.bytes), Step::FrameRead(frame));
        }
    }

    pub(super) fn on_frame_read(&mut self, id: MachineId, frame: Frame) {
        let (channel, credit) = (frame.channel, frame.credit());
        if self.connection(channel.peer, id) != Some(frame.connection) {
            return self.release_inbox(id, channel, credit);
        }
        self.runtime(id).credits.push(Held {
            channel,
            bytes: credit,
            is_forwarded: frame.message.forwarded().is_some(),
        });
        let (from, now) = (self.machines[channel.peer].node_key, self.clock(id));
        // As in the lab, an attacker reads all that it is sent.
        if let Some(process) = self.machines[id].process.as_mut().filter(|process| process.attacker.is_none())
        {
            process.replica.charge(now, &from, &frame.message);
        }
        self.post(id, self.incarnation(id), Event::Message { from, message: *frame.message });
    }

    /// Sends so many bytes through the host's egress.
    pub(super) fn transmit(&mut self, id: MachineId, channel: Option<Channel>, bytes: usize, then: Step) {
        let work = transmission_time(bytes, self.host(id).spec.egress_mbit);
        self.enqueue(id, Stage::Egress(channel), work, then);
    }

    /// Takes so many bytes through the host's ingress. An idle link was already receiving while they were being
    /// sent, so only a busy one delays them again.
    pub(super) fn receive(&mut self, id: MachineId, channel: Option<Channel>, bytes: usize, then: Step) {
        let (now, host) = (self.elapsed(), self.host(id));
        let work = host.ingress.backdate(now, transmission_time(bytes, host.spec.ingress_mbit));
        self.enqueue(id, Stage::Ingress(channel), work, then);
    }

    fn link(&mut self, id: MachineId, channel: Channel) -> &mut LinkQueues {
        self.runtime(id).links.entry(channel).or_default()
    }

    /// Bulk links run beside the clients, so that state sync never delays a vote.
    fn thread_of(&mut self, id: MachineId, channel: Channel) -> Thread {
        let nth = channel.peer % self.runtime(id).api_threads;
        if channel.is_bulk { Thread::Api(nth) } else { Thread::Peers(nth) }
    }

    fn share_a_host(&self, a: MachineId, b: MachineId) -> bool {
        self.hardware().host_of(a) == self.hardware().host_of(b)
    }
}
