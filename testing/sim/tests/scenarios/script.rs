//! The lines that most scripts share.

use std::ops::Range;

use epochal_protocol::{Block, Entry, Epoch, Position, RequestId};
use epochal_replica::{Message, Role};
use epochal_sim::{MachineId, Plan, Verdict, World, seconds};

/// Long enough for anything that a script waits for, unless it is stuck.
const LIMIT: std::time::Duration = seconds(10);

/// A network that has settled its first transfer.
pub fn running(plan: Plan) -> Verdict<World> {
    let mut world = World::new(plan)?;
    settle(&mut world, None)?;
    Ok(world)
}

pub fn four_equals() -> Verdict<World> {
    running(Plan::calm(&[25; 4]))
}

pub fn wait(world: &mut World, what: &str, goal: impl FnMut(&World) -> bool) -> Verdict {
    world.run_until(what, LIMIT, goal)
}

/// Makes a transfer, and waits for its verified receipt.
pub fn settle(world: &mut World, at: Option<MachineId>) -> Verdict<Entry> {
    let payment = world.pay(at);
    wait(world, "a transfer is saved", |world| world.saved(payment).is_some())?;
    Ok(world.saved(payment).expect("just seen").clone())
}

/// Has the governor carry a motion, and waits until it is on the log.
pub fn carry(world: &mut World, motion: epochal_protocol::Motion) -> Verdict {
    let approval = world.approve(motion);
    wait(world, "the motion is carried", |world| world.saved(approval).is_some())?;
    let outcome = world.saved(approval).and_then(Entry::request).map(|(_, outcome)| outcome);
    assert_eq!(outcome, Some(&epochal_protocol::Outcome::Done));
    Ok(())
}

/// Has a machine serve every receipt that clients hold, each of which is checked against the first.
pub fn serves_every_receipt(world: &mut World, id: MachineId) -> Verdict {
    let saved: Vec<_> = world.all_saved().collect();
    let ops: Vec<_> = saved.into_iter().map(|request| world.look_up(request, Some(id))).collect();
    wait(world, "every receipt is served", |world| ops.iter().all(|&op| world.is_finished(op)))
}

pub fn wait_for_role(world: &mut World, id: MachineId, role: Role) -> Verdict {
    wait(world, &format!("m{id} is {role}"), |world| {
        world.status(id).is_some_and(|status| status.role == role)
    })
}

pub fn wait_for_epoch(world: &mut World, epoch: Epoch) -> Verdict {
    wait(world, &format!("epoch {epoch} begins"), |world| world.history.checkpoints().len() as u64 >= epoch.0)
}

/// Calls a close, and waits until the next committee has saved a transfer.
pub fn hand_over(world: &mut World) -> Verdict {
    let next = world.history.epoch().next();
    wait(world, "every wish is on the log", World::changes_are_logged)?;
    world.call_close();
    wait_for_epoch(world, next)?;
    assert_eq!(settle(world, None)?.epoch, next);
    Ok(())
}

/// Newcomers that have copied the state and follow the head.
pub fn newcomers(world: &mut World, stakes: &[u64]) -> Verdict<Vec<MachineId>> {
    let ids: Vec<_> = stakes.iter().map(|&stake| world.join(stake)).collect();
    ids.iter().try_for_each(|&id| world.start(id))?;
    ids.iter().try_for_each(|&id| wait_for_role(world, id, Role::Observing))?;
    Ok(ids)
}

/// Runs a scenario of forwarding as the node ships, and again with every overdue list lost, since those would hide a fault.
pub fn with_and_without_lists(scenario: impl Fn(bool) -> Verdict) -> Verdict {
    [false, true].into_iter().try_for_each(scenario)
}

/// A small request whose signature is of another network.
pub fn forgery() -> epochal_protocol::Request {
    use epochal_protocol::{ClientId, NetworkId, Operation, Request, RequestId, SecretKey, Sender, Sequence};
    let id = RequestId { sender: Sender::Client(ClientId(9999)), sequence: Sequence(0) };
    Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[9; 32]), id, &Operation::Void)
        .expect("a client may void a sequence")
}

/// Makes a validator answer pings and sign timeouts, and take no other part.
pub fn withhold_votes_and_blocks(world: &mut World, id: MachineId) {
    world.lose_messages(Box::new(move |from, to, message| match message {
        Message::Vote(_) => from == id || to == id,
        Message::Block(_) | Message::Header(_) | Message::Shard(_) => from == id,
        _ => false,
    }));
}

/// Keeps a backlog from lengthening terms.
pub fn lose_backlog_reports(world: &mut World) {
    world.lose_messages(Box::new(|_, _, message| matches!(message, Message::Backlog { .. })));
}

pub fn start_everyone(world: &mut World) -> Verdict {
    world.machines().try_for_each(|id| world.start(id))
}

/// The machine that leads, as `observer` sees it.
pub fn leader(world: &World, observer: MachineId) -> MachineId {
    let leader = world.status(observer).expect("running").leader;
    world.machines().find(|&id| world.member(id) == Some(leader)).expect("someone runs it")
}

/// Each machine's stake in the latest committee.
pub fn stakes(world: &World) -> Vec<u64> {
    world.machines().map(|id| world.stake(id)).collect()
}

/// The QC that a message of consensus carries.
pub fn qc_in(message: &Message) -> Option<&epochal_protocol::Qc> {
    match message {
        Message::Certificate(epochal_consensus::ViewCertificate::Qc(qc)) => Some(qc),
        Message::Timeout { high_qc, .. } => Some(high_qc),
        Message::Block(block) => Some(&block.header().justify),
        Message::Header(proposal) => Some(&proposal.header.justify),
        _ => None,
    }
}

/// So that a whole term of m0's lies ahead.
pub fn wait_for_a_fresh_term_of_m0(world: &mut World) -> Verdict {
    wait(world, "m1 leads", |world| leader(world, 0) == 1)?;
    wait(world, "m0 leads", |world| leader(world, 0) == 0)
}

pub fn tells_of_commit_past(block: &Block, position: Position) -> bool {
    block.header().justify.vote_data.commits.is_some_and(|commit| commit.ledger_head.position > position)
}

/// Starts these machines, and asks m1 for the payment's receipt while they can commit nothing for a second.
pub fn never_denied_once_restarted(
    world: &mut World,
    mut ids: Range<MachineId>,
    payment: RequestId,
) -> Verdict {
    world.lose_messages(Box::new(|_, _, message| matches!(message, Message::Vote(_))));
    ids.try_for_each(|id| world.start(id))?;
    let op = world.look_up(payment, Some(1));
    world.run_for(seconds(1))?;
    world.heal_network();
    wait(world, "m1 finds the receipt", |world| world.is_finished(op))?;
    assert_eq!(world.coverage.count("client told NotFound"), 0);
    Ok(())
}
