//! Byzantine validators that each pursue one named attack. The lab runs the same attacks on real nodes.

use epochal_byzantine::{ByzantineNode, Crowder, Lie as Attack, observer_keys};
use epochal_protocol::{
    Certifiable, Epoch, Equivocation, Evidence, Hash, LightClient, MemberId, Operation, Payload, Request,
    RequestId, SecretKey, Sender, Sequence, Time, VotingSecret,
};
use epochal_replica::{Action, Call, Event, Message, Replica, Response};
use epochal_storage::{FaultyDisk, Store};

use crate::cluster::cosigner::CosignerMachine;
use crate::cluster::participants::Participants;
use crate::{MachineId, World};

impl World {
    /// Makes a machine run these attacks from now on, across restarts. With none it is honest again.
    pub fn attack(&mut self, id: MachineId, attacks: &[Attack]) {
        attacks.iter().for_each(|attack| self.note(id, &format!("began to attack: {attack}")));
        self.machines[id].attacks = attacks.iter().copied().collect();
        self.machines[id].has_attacked |= !attacks.is_empty();
        if attacks.contains(&Attack::Crowd) {
            self.register_observers(id);
        }
        self.arm(id);
        self.wake_by(id, self.now);
    }

    /// Has the machine's member register as many observers as it may. They are keys, not machines.
    pub fn register_observers(&mut self, id: MachineId) {
        let bank = &self.participants.banks[self.machines[id].bank];
        let (Some(member), operator) = (bank.member, bank.operator.clone()) else { return };
        for key in observer_keys(self.machines[id].node_key) {
            self.submit(Sender::Operator(member), &operator, &Operation::add_observer(member, &key));
        }
        self.machines[id].observers =
            observer_keys(self.machines[id].node_key).map(|key| key.public()).collect();
    }

    /// Each of a machine's observers sends the message, if its recipient lets it in. What is sent back to them is lost.
    pub fn slip_from_observers(&mut self, from: MachineId, to: MachineId, message: &Message) {
        for key in self.machines[from].observers.clone() {
            if let Some(process) = &self.machines[to].process
                && process.peers.contains_key(&key)
            {
                self.post(to, process.incarnation, Event::Message { from: key, message: message.clone() });
            }
        }
    }

    /// A crowding machine's observers repeat each of its requests.
    pub(crate) fn join_crowd(&mut self, from: MachineId, to: MachineId, message: &Message) {
        if self.machines[from].attacks.contains(&Attack::Crowd) && Crowder::is_request(message) {
            self.slip_from_observers(from, to, message);
        }
    }

    /// How many things its present process has made up, altered or dropped.
    pub fn lies_told(&self, id: MachineId) -> u64 {
        self.machines[id]
            .process
            .as_ref()
            .and_then(|process| process.attacker.as_ref())
            .map_or(0, ByzantineNode::told)
    }

    /// Each founder's node key and first voting key, for a script that signs in an attacker's name.
    pub fn founders_keys(&self) -> Vec<(SecretKey, VotingSecret)> {
        let participants = Participants::new(&self.plan);
        participants
            .banks
            .into_iter()
            .map(|bank| bank.node)
            .zip(participants.founders.into_iter().map(|(key, _)| key))
            .collect()
    }

    /// Sends a request in the name of a founder's node to every machine, of which one leads.
    pub fn say_as(&mut self, founder: MachineId, operation: &Operation) {
        let network = self.history.latest_checkpoint().checkpoint.network;
        let id = RequestId { sender: Sender::Node(MemberId(founder as u32)), sequence: Sequence(0) };
        let request = Request::sign(network, &self.participants.banks[founder].node, id, operation);
        let requests = Payload::new([&request.expect("a node may say this")]);
        for to in self.machines() {
            self.slip(founder, to, Message::Forward { requests: requests.clone(), light: 0 });
        }
    }

    /// Has one founder sign two checkpoints for epoch 1 with another's first voting key, and report that. It returns
    /// false, and does nothing, if that key has not retired.
    pub fn accuse_with_retired_key(&mut self, thief: MachineId, victim: MachineId) -> bool {
        let Some(accusation) = self.retired_key_accusation(victim) else { return false };
        self.note(victim, "accused with a retired key");
        self.say_as(thief, &accusation);
        true
    }

    /// That report, if the key has retired.
    pub(crate) fn retired_key_accusation(&self, victim: MachineId) -> Option<Operation> {
        let old = self.founders_keys().swap_remove(victim).1;
        if self.history.latest_checkpoint().checkpoint.next.iter().any(|seat| seat.voting_key == old.public())
        {
            return None;
        }
        let retired = self.history.checkpoints()[0].checkpoint.next_committee().expect("it sat");
        let signed = [Hash([1; 32]), Hash([2; 32])].map(|log_root| {
            let mut rival = self.history.checkpoints()[1].checkpoint.clone();
            rival.ledger_head.log_root = log_root;
            (rival.digest(), old.share(&rival.message(&retired)))
        });
        let equivocation = Equivocation::TwoCheckpoints(Epoch(1), Box::new(signed));
        Some(Operation::Accuse(Box::new(Evidence { key: old.public(), equivocation })))
    }

    /// Stops checking signatures against the safety rules, for a script that signs blocks itself. The promises are
    /// still checked, so a broken rule shows as the fork or the loss that it leads to.
    pub fn judge_outcomes_only(&mut self) {
        self.safety_checker.switch_off();
    }

    /// Gives a running process the attacker that its machine should have.
    pub(crate) fn arm(&mut self, id: MachineId) {
        let machine = &mut self.machines[id];
        let Some(process) = &mut machine.process else { return };
        if process.attacker.is_none() && !machine.attacks.is_empty() {
            let node_key = self.participants.banks[machine.bank].node.clone();
            let mut attacker =
                ByzantineNode::new(node_key, &machine.trust.given().checkpoint, &self.plan.tuning);
            attacker.steal_cosigner_key(self.cosigners[machine.cosigner].key.clone());
            process.attacker = Some(attacker);
        }
        process.attacker.iter_mut().for_each(|attacker| attacker.tell(machine.attacks.clone()));
    }
}

/// One turn of a replica, by way of its attacker. Returns the actions and the deadline.
pub(crate) fn take_turn(
    attacker: &mut ByzantineNode,
    replica: &mut Replica,
    (keys, cosigner): (&FaultyDisk, &CosignerMachine),
    events: impl Iterator<Item = Event>,
    now: Time,
) -> (Vec<Action>, Time) {
    events.for_each(|event| attacker.handle(replica, now, event));
    if attacker.wants_keys()
        && let Ok(Some(keyring)) = Store::read_keyring(&keys.copy(0))
    {
        attacker.steal(&keyring, &cosigner.halves());
    }
    (attacker.advance(replica, now), attacker.deadline(replica))
}

/// Whether a client would find this answer false by verifying it. Any other answer is checked against the history.
pub(crate) fn is_exposed(call: &Call, answer: &Response, light_client: &LightClient, now: Time) -> bool {
    use epochal_protocol::TrustError::{Behind, Retired};
    let commit_proof = match answer {
        Response::Receipt(receipt) => &receipt.commit_proof,
        Response::Balance(balance, _) => &balance.commit_proof,
        Response::Log(page) => &page.commit_proof,
        Response::Checkpoints { page, .. } => {
            let mut light_client = light_client.clone();
            return page.iter().any(|certified| light_client.update((**certified).clone(), now).is_err());
        }
        _ => return false,
    };
    match (light_client.verify(commit_proof, now), call, answer) {
        (Err(trust_error), ..) => !matches!(trust_error, Behind { .. } | Retired { .. }),
        (Ok(ledger_head), _, Response::Receipt(receipt)) => receipt.verify(&ledger_head).is_err(),
        (Ok(ledger_head), _, Response::Log(page)) => page.proved.verify(&ledger_head).is_err(),
        (Ok(ledger_head), Call::Balance { account, .. }, Response::Balance(balance, _)) => {
            balance.proof.account(*account, &ledger_head.state_root).is_err()
        }
        _ => false,
    }
}
