//! A message's way from one node's replica to the wire, and from the wire to another's.

use std::time::Duration;

use epochal_protocol::Time;
use epochal_replica::streams::{GRANT_BYTES, PIECE_BYTES, QUEUE_BYTES, SendQueue, TrafficClass};
use epochal_replica::{Event, Message};

use super::runtime::{Channel, Frame, Held, Receiving, Sending, Stage, Step, Stream, Thread};
use crate::{MachineId, Verdict, World};

/// A stream takes no more from its queue while so much of it is being encrypted and sent.
const WRITING_BYTES: usize = 512 << 10;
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
        Self { stream: Stream { peer, class: message.class() }, connection, bytes, message }
    }

    fn credit(&self) -> usize {
        self.stream.class.credit(self.bytes)
    }
}

impl World {
    /// Queues a message for a peer, or drops it if its stream is too far behind.
    pub(crate) fn offer_message(
        &mut self,
        from: MachineId,
        to: MachineId,
        connection: u64,
        message: &Message,
    ) {
        let frame = Frame::new(to, connection, Box::new(message.clone()));
        let (now, stream) = (self.now, frame.stream);
        let far_end = self.machines[to].process.as_ref().and_then(|process| process.runtime.as_ref());
        let far_end = far_end.and_then(|runtime| runtime.receiving.get(&Stream { peer: from, ..stream }));
        let (unread_bytes, ungranted) =
            far_end.map_or((0, 0), |end| (end.unread_bytes, end.held + end.freed));
        let streams = &mut self.runtime(from).sending;
        if streams.get(&stream).is_none_or(|sending| sending.connection != connection) {
            let mut queue = SendQueue::new(stream.class);
            queue.grant(stream.class.window().saturating_sub(ungranted));
            streams.insert(stream, Sending { connection, queue, unsent_bytes: 0 });
        }
        let queue = &mut streams.get_mut(&stream).expect("it is open").queue;
        // Votes take no credit. TCP pushes back instead, so what the peer has not read counts against the sender's queue.
        if unread_bytes >= QUEUE_BYTES + SOCKET_BYTES || !queue.offer(now, frame.bytes, frame) {
            return self.coverage.note("message dropped at a full link");
        }
        self.write_stream(from, stream, connection);
    }

    fn write_stream(&mut self, id: MachineId, stream: Stream, connection: u64) {
        let now = self.now;
        while let Some(sending) = self.sending(id, stream, connection)
            && (stream.class == TrafficClass::Votes || sending.unsent_bytes < WRITING_BYTES)
            && let Some(frame) = sending.queue.pop(now)
        {
            sending.unsent_bytes += frame.bytes;
            let thread = self.thread_of(id, stream.channel());
            self.run_on(id, thread, self.costs().of_message(frame.bytes), Step::FrameWritten(frame));
        }
    }

    pub(super) fn on_granted(&mut self, id: MachineId, stream: Stream, connection: u64, bytes: usize) {
        if let Some(sending) = self.sending(id, stream, connection) {
            sending.queue.grant(bytes);
            self.write_stream(id, stream, connection);
        }
    }

    pub(super) fn on_frame_written(&mut self, id: MachineId, frame: Frame) {
        if self.share_a_host(id, frame.stream.peer) {
            return self.on_frame_sent(id, frame);
        }
        self.transmit(id, Some(frame.stream.channel()), frame.bytes, Step::FrameSent(frame));
    }

    pub(super) fn on_frame_sent(&mut self, id: MachineId, frame: Frame) {
        let credit = frame.credit();
        let Frame { stream, connection, bytes, message } = frame;
        let arrives = self.propagate(id, stream.peer, connection, message);
        if let Some(sending) = self.sending(id, stream, connection) {
            sending.unsent_bytes -= bytes;
            // A real connection cannot lose one message and go on, so such a fault takes no credit with it.
            sending.queue.grant(if arrives { 0 } else { credit });
            self.write_stream(id, stream, connection);
        }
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
        self.receiving(to, frame.stream).unread_bytes += frame.bytes;
        if self.share_a_host(from, to) {
            return self.on_frame_received(to, frame);
        }
        // Only the pieces of these concern the replica.
        let (stream, channel) = (frame.stream, frame.stream.channel());
        let pieces = if channel.is_bulk { (frame.bytes - 1) / PIECE_BYTES } else { 0 };
        (0..pieces).for_each(|_| self.receive(to, Some(channel), PIECE_BYTES, Step::PieceReceived(stream)));
        self.receive(to, Some(channel), frame.bytes - pieces * PIECE_BYTES, Step::FrameReceived(frame));
    }

    pub(super) fn on_piece_received(&mut self, id: MachineId, stream: Stream) {
        let now = self.now;
        if let Some(bytes) = self.receiving(id, stream).progress.on_piece(now, stream.class) {
            self.post(
                id,
                self.incarnation(id),
                Event::Arriving { from: self.machines[stream.peer].node_key, bytes },
            );
        }
    }

    pub(super) fn on_frame_received(&mut self, id: MachineId, frame: Frame) {
        let stream = frame.stream;
        self.receiving(id, stream).unread.push_back(frame);
        self.read_stream(id, stream);
    }

    fn read_stream(&mut self, id: MachineId, stream: Stream) {
        loop {
            let end = self.receiving(id, stream);
            let room = stream.class.window() - end.held;
            let Some(frame) = end.unread.pop_front_if(|frame| frame.credit() <= room) else { return };
            end.held += frame.credit();
            end.unread_bytes -= frame.bytes;
            let thread = self.thread_of(id, stream.channel());
            self.run_on(id, thread, self.costs().of_message(frame.bytes), Step::FrameRead(frame));
        }
    }

    pub(super) fn on_frame_read(&mut self, id: MachineId, frame: Frame) {
        let held = Held { stream: frame.stream, bytes: frame.bytes };
        if self.connection(frame.stream.peer, id) != Some(frame.connection) {
            return self.release_credit(id, held);
        }
        self.runtime(id).credits.push(held);
        let from = self.machines[frame.stream.peer].node_key;
        self.post(id, self.incarnation(id), Event::Message { from, message: *frame.message });
    }

    /// Takes the credit of the messages that a turn has `handled`, and gives back all that budgets allow. Returns when to try the
    /// rest again.
    pub(super) fn settle_credit(&mut self, id: MachineId, handled: Vec<Held>) -> Verdict<Time> {
        let (clock, mut unpaid) = (self.clock(id), std::mem::take(&mut self.runtime(id).unpaid));
        handled.into_iter().for_each(|held| unpaid.push(held.stream, held));
        let mut slowed = Vec::new();
        let (paid, retry) = unpaid.settle(|&stream, held| {
            let peer = self.machines[stream.peer].node_key;
            let process = self.machines[id].process.as_mut().expect("running");
            // As in the lab, an attacker reads all that it is sent.
            if process.attacker.is_some() {
                return Ok(());
            }
            process.replica.pay(clock, &peer, stream.class, held.bytes).inspect_err(|_| slowed.push(stream))
        });
        self.runtime(id).unpaid = unpaid;
        paid.into_iter().for_each(|held| self.release_credit(id, held));
        for &Stream { peer, class } in &slowed {
            let is_allowed = class != TrafficClass::Votes || self.machines[peer].has_attacked;
            ensure!(is_allowed, Progress, "m{id} holds up the votes of m{peer}, which is honest");
            self.coverage.note(match class {
                TrafficClass::Requests => "link left unread for what it forwarded",
                _ => "link left unread for other traffic",
            });
        }
        Ok(if slowed.is_empty() { Time::NEVER } else { self.now + (retry - clock) })
    }

    fn release_credit(&mut self, id: MachineId, Held { stream, bytes }: Held) {
        let (end, credit) = (self.receiving(id, stream), stream.class.credit(bytes));
        end.held -= credit;
        end.freed += if stream.class == TrafficClass::Votes { 0 } else { credit };
        if end.freed >= GRANT_BYTES {
            let bytes = std::mem::take(&mut end.freed);
            if let Some(connection) = self.connection(stream.peer, id)
                && self.is_up(stream.peer)
            {
                let grant = Step::Granted { stream: Stream { peer: id, ..stream }, connection, bytes };
                self.after(self.one_way(id, stream.peer), stream.peer, grant);
            }
        }
        self.read_stream(id, stream);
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

    fn sending(&mut self, id: MachineId, stream: Stream, connection: u64) -> Option<&mut Sending> {
        self.runtime(id).sending.get_mut(&stream).filter(|sending| sending.connection == connection)
    }

    fn receiving(&mut self, id: MachineId, stream: Stream) -> &mut Receiving {
        self.runtime(id).receiving.entry(stream).or_default()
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
