//! The faults that can be injected into machines and the network.
//!
//! Nothing here keeps to the fault bound. That is the caller's duty.

use std::time::Duration;

use epochal_protocol::{PublicKey, Request, Signature};
use epochal_replica::{Event, Message, Milestone, Tuning};
use epochal_storage::Disk;
use epochal_storage::FaultyDisk;

use super::rot::files;
use crate::checkers::safety::Sessions;
use crate::cluster::cosigner::CosignerMachine;
use crate::cluster::network::Filter;
use crate::world::SimEvent;
use crate::{Crash, MachineId, Verdict, World};

/// A crash that is set off when some machine reaches a milestone. It happens once.
#[derive(Clone, Debug)]
pub struct CrashPoint {
    /// The name of the [`Milestone`].
    pub at: &'static str,
    /// Who crashes.
    pub victims: Victims,
    /// How they go down.
    pub how: Crash,
    /// How long after the milestone. With zero, the rest of that turn's actions are not carried out.
    pub lag: Duration,
}

/// The machines that a [`CrashPoint`] takes down.
#[derive(Clone, Debug)]
pub enum Victims {
    /// The machine that reached the milestone.
    WhoeverReachedIt,
    /// These machines.
    These(Vec<MachineId>),
    /// Every machine.
    Everyone,
}

impl World {
    /// Stops a machine at once. It stays down until it is started.
    pub fn crash(&mut self, id: MachineId, how: Crash) {
        self.note(id, if how == Crash::Kill { "killed" } else { "lost power" });
        self.end_process(id);
        let machine = &mut self.machines[id];
        machine.crash_on_disk_error = None;
        for disk in [&machine.data, &machine.keys] {
            disk.mend();
            if how == Crash::PowerLoss {
                disk.lose_power();
            }
        }
    }

    /// Stops every machine at the same instant, and every cosigner. Each starts again with its node.
    pub fn crash_everyone(&mut self, how: Crash) {
        self.coverage.note("everyone crashed");
        self.machines().for_each(|id| self.crash(id, how));
        self.machines().for_each(|id| self.end_cosigner(id, how));
    }

    /// Crashes at one of the next few writes or syncs, even if that is during recovery.
    pub fn crash_in_mid_write(&mut self, id: MachineId, how: Crash) {
        let machine = &mut self.machines[id];
        let disk = if self.rng.percent(30) { &machine.keys } else { &machine.data };
        disk.fail_after(self.rng.within(0..=16));
        machine.crash_on_disk_error = Some(how);
    }

    /// Fails one of the next few syncs, which stops the machine, and leaves some of what it covered in the page cache alone.
    /// Now and then one of its cosigner's fails too.
    pub fn fail_sync(&mut self, id: MachineId) {
        self.note(id, "a sync is to fail");
        let machine = &mut self.machines[id];
        let disk = if self.rng.percent(30) { &machine.keys } else { &machine.data };
        disk.fail_sync_after(self.rng.within(0..=4));
        machine.crash_on_disk_error = Some(Crash::Kill);
        let rng = &mut self.cosigner_mut(id).rng;
        if rng.percent(30) {
            let syncs = rng.within(0..=4);
            self.fail_cosigner_sync(id, syncs);
        }
    }

    /// Makes every write to the machine's data disk fail, which stops it.
    pub fn fill_disk(&mut self, id: MachineId) {
        self.note(id, "disk filled");
        self.machines[id].data.fill();
        self.machines[id].crash_on_disk_error = Some(Crash::Kill);
    }

    /// Stops a machine as SIGTERM would, so that a leader can end its term first.
    pub fn stop(&mut self, id: MachineId) {
        let Some(incarnation) = self.machines[id].process.as_ref().map(|process| process.incarnation) else {
            return;
        };
        self.note(id, "resigned");
        self.post(id, incarnation, Event::Resign);
        self.event_queue.add(
            self.now + 10 * self.link_faults.delay,
            SimEvent::Crash { id, incarnation, how: Crash::Kill },
        );
    }

    /// Arms a crash point.
    pub fn set_crash_point(&mut self, crash_point: CrashPoint) {
        self.crash_points.push(crash_point);
    }

    /// On finite hardware, makes every thread of a machine take so many times as long.
    pub fn starve(&mut self, id: MachineId, times: u32) {
        self.machines[id].starvation = times;
    }

    /// Counts a milestone, and sets off any crash point that waits for it.
    pub(crate) fn reached(&mut self, id: MachineId, milestone: Milestone) {
        let text = format!("{milestone:?}");
        let name = text.split(['(', ' ']).next().unwrap_or_default();
        self.trace.step(self.now, format_args!("m{id} {text}"));
        self.coverage.note(name);
        if matches!(milestone, Milestone::TimedOut { declined: true, .. }) {
            self.coverage.note("turn declined");
        }
        if let Milestone::Objected { grievance, .. } = milestone {
            self.coverage.note(&format!("objected: {grievance:?}"));
        }
        let Some(crash_point) = self.crash_points.extract_if(.., |crash_point| crash_point.at == name).next()
        else {
            return;
        };
        let victims = match crash_point.victims {
            Victims::WhoeverReachedIt => vec![id],
            Victims::These(victims) => victims,
            Victims::Everyone => self.machines().collect(),
        };
        self.coverage.note(&format!("crash at {name}"));
        for id in victims {
            match &self.machines[id].process {
                Some(process) if !crash_point.lag.is_zero() => {
                    self.event_queue.add(
                        self.now + crash_point.lag,
                        SimEvent::Crash { id, incarnation: process.incarnation, how: crash_point.how },
                    );
                }
                _ => self.crash(id, crash_point.how),
            }
        }
    }

    /// Restarts a machine with timers and limits of its own.
    pub fn retune(&mut self, id: MachineId, tuning: Tuning) -> Verdict {
        self.crash(id, Crash::Kill);
        self.machines[id].tuning = tuning;
        self.start(id)
    }

    /// Gives the machine's replica no turn for this long. Its connections stay open.
    pub fn pause(&mut self, id: MachineId, span: Duration) {
        if let Some(process) = &mut self.machines[id].process {
            process.paused_until = self.now + span;
            self.note(id, "paused");
        }
    }

    /// Ends a machine's pause now.
    pub fn resume(&mut self, id: MachineId) {
        if let Some(process) = &mut self.machines[id].process {
            process.paused_until = self.now;
            self.wake_by(id, self.now);
        }
    }

    /// Makes a machine's disks and jobs this many times slower than planned.
    pub fn slow_down(&mut self, id: MachineId, times: u32) {
        self.note(id, "slowed");
        self.machines[id].slowness = times;
    }

    /// Makes a machine take this much longer to check each byte of requests.
    pub fn delay_checking(&mut self, id: MachineId, delay: Duration) {
        self.machines[id].checking_delay = delay;
    }

    /// Makes each batch of reads from a machine's history take this much longer, as a remote archive would.
    pub fn delay_reads(&mut self, id: MachineId, delay: Duration) {
        self.machines[id].read_delay = delay;
    }

    /// Adds a delay to every message between this machine and a peer, in both directions.
    pub fn delay_link(&mut self, id: MachineId, delay: Duration) {
        self.note(id, "link delayed");
        self.machines[id].link_delay = delay;
    }

    /// Sets a machine's clock so many microseconds ahead. Setting it back kills the process, which must never see time
    /// run backwards.
    pub fn skew_clock(&mut self, id: MachineId, ahead: i64) {
        self.note(id, "clock skewed");
        if ahead < std::mem::replace(&mut self.machines[id].skew, ahead) {
            self.crash(id, Crash::Kill);
        }
        self.wake_by(id, self.now);
    }

    /// Makes messages from one machine to the other vanish, while their connection stays open.
    pub fn cut(&mut self, from: MachineId, to: MachineId) {
        self.note(from, "cut off one way");
        self.network.silent.insert((from, to));
    }

    /// Separates these machines from the rest. If it is `noticed` their connections break, and otherwise they stay
    /// open.
    pub fn partition(&mut self, side: &[MachineId], noticed: bool) {
        self.coverage.note("partition");
        self.trace.step(self.now, format_args!("{side:?} parted from the rest; noticed: {noticed}"));
        let rest = self.machines().filter(|id| !side.contains(id));
        let ways = rest.flat_map(|a| side.iter().flat_map(move |&b| [(a, b), (b, a)]));
        if noticed { &mut self.network.severed } else { &mut self.network.silent }.extend(ways);
        self.relink_soon();
    }

    /// Breaks a machine's connections, which are soon made again.
    pub fn break_links(&mut self, id: MachineId) {
        let severed = self.network.severed.clone();
        self.partition(&[id], true);
        self.relink();
        self.network.severed = severed;
    }

    /// Loses every message for which the filter returns true. It replaces any earlier filter.
    pub fn lose_messages(&mut self, filter: Filter) {
        self.network.filter = Some(filter);
    }

    /// Sets whether every overdue list is lost, whatever else heals. The lists would hide a fault in forwarding.
    pub fn lose_overdue_lists(&mut self, loses: bool) {
        self.network.loses_overdue_lists = loses;
    }

    /// Hands a message over at once, past every cut and filter, as if the first machine had sent it.
    pub fn slip(&mut self, from: MachineId, to: MachineId, message: Message) {
        let Some(incarnation) = self.machines[to].process.as_ref().map(|process| process.incarnation) else {
            return;
        };
        self.post(to, incarnation, Event::Message { from: self.machines[from].node_key, message });
    }

    /// Like [`Self::slip`], over a stranger's link.
    pub fn slip_from_stranger(&mut self, from: PublicKey, to: MachineId, message: Message) {
        if let Some(incarnation) = self.machines[to].process.as_ref().map(|process| process.incarnation) {
            self.post(to, incarnation, Event::Stranger { from, message });
        }
    }

    /// Ends every cut, partition and filter.
    pub fn heal_network(&mut self) {
        self.trace.step(self.now, format_args!("the network heals"));
        self.network.silent.clear();
        self.network.severed.clear();
        self.network.filter = None;
        self.relink_soon();
    }

    /// Heals the network, disarms every crash that has yet to happen, and ends every slowdown. It starts no machine.
    pub fn clear_faults(&mut self) {
        self.heal_network();
        self.link_faults = self.plan.link_faults;
        self.crash_points.clear();
        for machine in &mut self.machines {
            (machine.crash_on_disk_error, machine.slowness, machine.link_delay) = (None, 1, Duration::ZERO);
            (machine.read_delay, machine.checking_delay) = (Duration::ZERO, Duration::ZERO);
            (machine.execution_delay, machine.page_delay) = (Duration::ZERO, Duration::ZERO);
            machine.data.mend();
            machine.keys.mend();
        }
        self.cosigners.iter().for_each(|cosigner| cosigner.disk.mend());
    }

    /// Kills a machine and empties its data disk. It keeps its keys.
    pub fn wipe(&mut self, id: MachineId) {
        self.crash(id, Crash::Kill);
        self.note(id, "data wiped");
        self.machines[id].data = FaultyDisk::new(self.rng.seed());
        self.machines[id].corrupted = false;
    }

    /// Gives a stopped machine the data that a founder had at genesis, so that it has all the log to replay.
    pub fn restore_genesis(&mut self, id: MachineId) {
        self.machines[id].data = self.genesis.copy(self.rng.seed());
    }

    /// Kills a machine and empties its keys disk, which holds its voting keys and its signing record.
    pub fn lose_keys(&mut self, id: MachineId) {
        self.crash(id, Crash::Kill);
        self.note(id, "keys lost");
        self.machines[id].keys = FaultyDisk::new(self.rng.seed());
        self.on_keys_replaced(id);
    }

    fn on_keys_replaced(&mut self, id: MachineId) {
        let cosigner = self.cosigner_mut(id);
        cosigner.has_node_gone_back = true;
        cosigner.signing_history.on_keys_replaced();
    }

    /// Copies a machine's disks, for [`Self::restore`].
    pub fn back_up(&mut self, id: MachineId) {
        self.note(id, "backed up");
        let (machine, rng) = (&mut self.machines[id], &mut self.rng);
        if !machine.corrupted {
            machine.backup = Some((machine.data.copy(rng.seed()), machine.keys.copy(rng.seed())));
        }
    }

    /// Like [`Self::back_up`], and the restore will take its trust file back too.
    pub fn back_up_with_trust(&mut self, id: MachineId) {
        self.back_up(id);
        self.machines[id].trust_backup = Some(self.machines[id].trust.clone());
    }

    /// Kills a machine and puts its last backup back, if it has one. Even with its old keys disk it must contradict
    /// nothing that it has signed.
    pub fn restore(&mut self, id: MachineId, keys_too: bool) {
        let Some((data, keys)) = self.machines[id].backup.take() else { return };
        self.crash(id, Crash::Kill);
        self.note(id, if keys_too { "old data and keys restored" } else { "old data restored" });
        let machine = &mut self.machines[id];
        (machine.data, machine.corrupted) = (data, false);
        if let Some(trust) = machine.trust_backup.take() {
            machine.trust = trust;
        }
        if keys_too {
            machine.keys = keys;
            self.on_keys_replaced(id);
        }
    }

    /// Flips a random bit on a machine's data disk.
    pub fn corrupt(&mut self, id: MachineId) {
        if let Some((file, offset)) = self.machines[id].data.corrupt_any() {
            self.machines[id].corrupted = true;
            self.coverage.note("data corrupted");
            self.trace.step(self.now, format_args!("m{id} has a bit flipped in {file}, at {offset}"));
        }
    }

    /// Flips one bit of this byte of its data.
    pub fn corrupt_at(&mut self, id: MachineId, file: &str, offset: u64) {
        self.machines[id].corrupted |= self.machines[id].data.corrupt(file, offset);
    }

    /// Flips a bit near the start of a file in a machine's data folder.
    pub fn corrupt_file(&mut self, id: MachineId, name: &str) {
        self.corrupt_at(id, name, 50);
    }

    /// Flips a bit in the first copy of this request in each segment of its log, which must hold one.
    pub fn corrupt_logged(&mut self, id: MachineId, request: &Request) {
        self.corrupt_logged_at(id, request, 0);
    }

    /// The same, in this byte of its signature.
    pub fn corrupt_logged_at(&mut self, id: MachineId, request: &Request, byte: usize) {
        // Only the signature is stored just as it was sent.
        let signature = &request.bytes()[request.bytes().len() - size_of::<Signature>()..];
        let (disk, mut was_found) = (self.machines[id].data.clone(), false);
        for (name, content) in files(&disk, |name| name.starts_with("log-") || name.starts_with("fill-")) {
            if let Some(offset) = content.windows(signature.len()).position(|window| window == signature) {
                self.corrupt_at(id, &name, (offset + byte) as u64);
                was_found = true;
            }
        }
        assert!(was_found, "m{id} has not logged {request:?}");
    }

    /// Deletes all the parity in a machine's data folder, so that any damage there is beyond it.
    pub fn lose_parity(&mut self, id: MachineId) {
        let disk = &self.machines[id].data;
        for name in disk.list().expect("it is up").iter().filter(|name| name.starts_with("parity-")) {
            disk.remove(name).expect("it is up");
        }
    }

    /// Flips one bit of its keys or its signing record, which must survive that. Only the first call does anything.
    pub fn corrupt_keys(&mut self, id: MachineId) {
        if !std::mem::replace(&mut self.machines[id].keys_corrupted, true) {
            self.machines[id].keys.corrupt_any();
            self.note(id, "keys corrupted");
        }
    }

    /// Adds a second machine with copies of this one's disks and its cosigner's, and does not start it. Both run honest
    /// code, and together they behave as one Byzantine validator (Bano et al., "Twins: BFT Systems Made Robust").
    pub fn twin(&mut self, id: MachineId) -> MachineId {
        self.note(id, "twinned");
        let twin = self.add_machine(self.machines[id].bank);
        self.copy_disks(id, twin);
        twin
    }

    /// Adds a second machine with copies of this one's disks, and does not start it. The two share one cosigner, so together
    /// they must behave as one honest validator.
    pub fn clone_node(&mut self, id: MachineId) -> MachineId {
        self.note(id, "cloned");
        let clone = self.add_machine(self.machines[id].bank);
        self.copy_disks(id, clone);
        self.machines[clone].cosigner = self.machines[id].cosigner;
        self.on_keys_replaced(id);
        let CosignerMachine { sessions, signing_history, .. } = self.cosigner_mut(id);
        sessions.get_or_insert_with(|| Sessions::after(signing_history.clone()));
        clone
    }

    /// Kills a machine, and gives copies of its disks to the one that has its member's next node key. That is a bank
    /// which replaces the key's file in its node's home.
    pub fn swap_node_key(&mut self, id: MachineId, successor: MachineId) {
        self.crash(id, Crash::Kill);
        self.copy_disks(id, successor);
        self.safety_checker.saw_key_replaced(self.machines[id].node_key, self.machines[successor].node_key);
    }

    /// Like [`Self::swap_node_key`], but the machine keeps its number: the two exchange their node keys instead.
    pub(crate) fn take_node_key(&mut self, id: MachineId, holder: MachineId) {
        self.crash(id, Crash::Kill);
        self.note(id, "given its next node key");
        let [ours, theirs] = self.machines.get_disjoint_mut([id, holder]).expect("two machines");
        self.safety_checker.saw_key_replaced(ours.node_key, theirs.node_key);
        std::mem::swap(&mut ours.node_key, &mut theirs.node_key);
        let [ours, theirs] =
            self.participants.banks.get_disjoint_mut([ours.bank, theirs.bank]).expect("two banks");
        std::mem::swap(&mut ours.node, &mut theirs.node);
    }

    fn copy_disks(&mut self, from: MachineId, to: MachineId) {
        let [original, copy] = self.machines.get_disjoint_mut([from, to]).expect("two machines");
        (copy.data, copy.keys) = (original.data.copy(self.rng.seed()), original.keys.copy(self.rng.seed()));
        (copy.trust, copy.corrupted) = (original.trust.clone(), original.corrupted);
        self.cosigners[copy.cosigner] = self.cosigners[original.cosigner].copy(&mut self.rng);
        copy.keys_corrupted = original.keys_corrupted;
    }
}
