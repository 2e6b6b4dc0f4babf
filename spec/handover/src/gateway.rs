//! Two gateways of one client that share no lock, one idempotency key, and one look-up of it.
//!
//! A request that was signed may run at any time and any number of times, until a fence passes its block of sequences. So nothing
//! here rests on a timer. Callers hang up at any point, and their gateway notices that late. Gateways crash, a dead gateway's write to
//! the journal may still land, and the store may go back to before it had the order. The two may also have a store each.
//!
//! The first gateway makes the look-up. Whichever has a key file may sign for the key book at any time, which opens the book. That
//! covers the move from protocol version 3, and a sibling that has yet to notice it.

use std::collections::BTreeSet;

use crate::explore::{Move, Rules};

pub const TWICE: &str = "the key is used twice";
pub const DENIED: &str = "a key that got 404 is used by a call that had ended";
pub const FORGOTTEN: &str = "an order that got 202 is neither in the journal nor decided";
pub const STUCK: &str = "the ledger would not run a fully checked order for an unused key";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A gateway signs in a block that it has not claimed.
    Unclaimed,
    /// A look-up only asks the ledger, and stops nothing.
    NoFence,
    /// It does not ask again after the fence.
    AsksOnce,
    /// It takes itself for the only signer by a floor that it read after its question.
    LateFloor,
    /// A gateway takes its sequence after it has seen that a call still wants the order.
    LateSequence,
    /// It signs again for a call that has ended, though the journal lacks the order.
    SignsUnwanted,
    /// It signs for a call whose end it has yet to notice, and does not ask the connection.
    SignsUnheard,
    /// It writes the row of such a call.
    StoresUnheard,
    /// It signs a row's order again, though the log has another store's look-up of the key.
    DenialUnheeded,
    /// It reads the log for such a look-up before it takes its sequence.
    EarlyLog,
    /// A look-up ignores the journal.
    JournalUnread,
    /// It reads the journal only after its probe.
    JournalLast,
    /// It does not wait for writes that are under way.
    WriteUnawaited,
    /// A call gets 202 before the journal has its order.
    Early202,
    /// A row is deleted when its order is signed.
    EarlyDelete,
    /// A gateway signs again because it remembers a row, and does not look whether the store still has it.
    RemembersRow,
    /// A call gets 202 on that memory.
    Stale202,
    /// The write that puts a new request in a row makes the row if there is none.
    BlindUpdate,
    /// The ledger does not look at the stamps.
    NoStamps,
    /// A stamp that other keys push out of its bucket is forgotten.
    NoCatchAll,
    /// Any stamp stops an order, even one at or before `checked_through`.
    AnyStamp,
    /// A probe leaves no stamp.
    ProbeOnlyAsks,
    /// An order for the book is not held against the permanent tags.
    TreeUnread,
    /// A permanent tag is still taken once the book is open.
    TagsAfterMove,
    /// The gateway reads its key file's position after it has looked the key up.
    LatePosition,
    /// Its key file passes a record that it lacks.
    SkipsGap,
    /// A crash keeps the file's position and loses a key.
    TornIndex,
    /// An export drops the book's count and digest.
    BareExport,
    /// A position of the old network counts in the new one.
    OldPosition,
}

/// How often each thing may still happen.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Budget {
    pub calls: u8,
    pub claims: u8,
    pub signs: u8,
    pub floods: u8,
    pub crashes: u8,
    pub exports: u8,
    pub restores: u8,
}

/// A request: its block, and its `checked_through` unless it has a permanent tag.
type Request = (u8, Option<u8>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Gateway {
    /// A bit for each block that this process has won.
    won: u8,
    /// Whether it has a call whose end it has not noticed.
    has_call: bool,
    /// Whether that call's caller is still there.
    has_caller: bool,
    /// Whether the log had the look-up's question when it last read that. Only [`Flaw::EarlyLog`] sets this.
    saw_question: bool,
    /// Whether it knows the journal to have the order.
    is_journaled: bool,
    /// Whether it has signed the order, and so has it in memory.
    has_signed: bool,
    /// Whether it has yet to put its last request in the row. Only with [`Flaw::BlindUpdate`] does that change anything.
    owes_update: bool,
    /// What it has made ready, and whether it has since seen that the order is wanted.
    ready: Option<(Request, bool)>,
    /// The position through which its key file is proved, and whether that has the key.
    file: Option<(u8, bool)>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum LookUp {
    #[default]
    Unbegun,
    /// It has passed the journal, and knows this floor.
    Begun(u8),
    Asked(u8),
    /// It needs the floor to reach this block.
    Fencing(u8),
    /// Its probe has this position.
    Probed(u8),
    Free,
    Denied,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    left: Budget,
    claimed: u8,
    /// The lowest block that no fence has passed.
    floor: u8,
    position: u8,
    is_book_open: bool,
    is_in_tree: bool,
    /// The position of the key's record in the book.
    record: Option<u8>,
    /// The key's own stamp, and the one in its bucket that stands for every key.
    stamps: [u8; 2],
    wire: BTreeSet<Request>,
    gateways: [Gateway; 2],
    has_row: bool,
    /// A write of the row that is under way, and its gateway unless that has died.
    write: Option<Option<usize>>,
    look_up: LookUp,
    /// If there are two stores: how many blocks were claimed before the look-up's question, and its position if it is a probe.
    question: Option<(u8, Option<u8>)>,
    // Only the checks read the rest.
    uses: u8,
    is_promised: bool,
    /// Whether a call was open during the look-up, or came later.
    is_excused: bool,
}

pub struct Gateways {
    pub budget: Budget,
    pub have_key_files: [bool; 2],
    pub looks_up: bool,
    /// If not, only the second gateway takes the order, and the first cannot see its journal.
    pub share_a_store: bool,
    pub flaw: Option<Flaw>,
}

type Step<'a> = &'a mut dyn FnMut(bool, &'static str, &dyn Fn(&mut State));

impl Gateways {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_behind(&self, state: &State, checked: u8) -> bool {
        let checked = if self.has(Flaw::AnyStamp) { 0 } else { checked };
        !self.has(Flaw::NoStamps) && state.stamps.iter().any(|&stamp| stamp > checked)
    }

    /// The ledger's rule.
    fn run(&self, state: &mut State, checked: Option<u8>) {
        match checked {
            None if state.is_in_tree || state.is_book_open && !self.has(Flaw::TagsAfterMove) => {}
            None => (state.is_in_tree, state.uses) = (true, state.uses + 1),
            Some(checked) => {
                state.is_book_open = true;
                if (!state.is_in_tree || self.has(Flaw::TreeUnread)) && !self.is_behind(state, checked) {
                    state.position += 1;
                    (state.stamps[0], state.record) = (state.position, Some(state.position));
                    state.uses += 1;
                }
            }
        }
    }

    fn ledger_steps(&self, state: &State, step: Step) {
        for &(_, checked) in &state.wire {
            step(true, "runs a request", &|next| self.run(next, checked));
        }
        step(state.floor < state.claimed, "runs a fence", &|next| next.floor += 1);
        step(state.left.floods > 0 && state.is_book_open, "stamps other keys into the bucket", &|next| {
            (next.left.floods, next.position) = (next.left.floods - 1, next.position + 1);
            next.stamps =
                [0, if self.has(Flaw::NoCatchAll) { 0 } else { state.stamps[0].max(state.stamps[1]) }];
        });
        step(state.left.exports > 0, "is exported", &|next| {
            let file = |it: Gateway| it.file.filter(|_| self.has(Flaw::OldPosition));
            *next = State {
                left: Budget { exports: state.left.exports - 1, ..state.left },
                is_book_open: state.is_book_open,
                is_in_tree: state.is_in_tree,
                record: state.record.filter(|_| !self.has(Flaw::BareExport)).map(|_| 0),
                gateways: state.gateways.map(|it| Gateway { file: file(it), ..Gateway::default() }),
                uses: state.uses,
                ..State::default()
            };
        });
        step(state.write.is_some(), "sees the journal's write land", &|next| {
            next.has_row = true;
            next.write.take().flatten().into_iter().for_each(|own| next.gateways[own].is_journaled = true);
        });
        step(state.left.restores > 0, "sees the store go back", &|next| {
            next.left.restores -= 1;
            (next.has_row, next.write, next.is_promised) = (false, None, false);
        });
        step(state.has_row && state.uses > 0, "has a gateway delete the row", &|next| next.has_row = false);
    }

    fn call_steps(&self, state: &State, own: usize, step: Step) {
        let gateway = state.gateways[own];
        if own == 0 && !self.share_a_store {
            return;
        }
        step(state.left.calls > 0 && !gateway.has_call, "gets the order", &|next| {
            (next.left.calls, next.gateways[own].has_call) = (next.left.calls - 1, true);
            next.gateways[own].has_caller = true;
            next.is_excused |= state.look_up != LookUp::Unbegun;
        });
        let end =
            |next: &mut State| (next.gateways[own].has_call, next.gateways[own].has_caller) = (false, false);
        step(gateway.has_call, "answers 503, or notices the hang-up", &end);
        if self.looks_up {
            step(gateway.has_caller, "has its caller hang up", &|next| next.gateways[own].has_caller = false);
            let is_heard = gateway.has_caller || gateway.has_call && self.has(Flaw::StoresUnheard);
            let is_stored = gateway.is_journaled && (state.has_row || self.has(Flaw::Stale202));
            let may_write = is_heard && !is_stored && state.write.is_none();
            step(may_write, "writes to the journal", &|next| next.write = Some(Some(own)));
            step(gateway.has_call && (is_stored || self.has(Flaw::Early202)), "answers 202", &|next| {
                end(next);
                next.is_promised = true;
            });
            step(gateway.owes_update, "updates the row", &|next| {
                (next.has_row, next.gateways[own].owes_update) = (true, false);
            });
            step(state.has_row, "adopts the row", &|next| next.gateways[own].is_journaled = true);
        }
        step(state.left.crashes > 0, "crashes", &|next| {
            let torn =
                gateway.file.filter(|_| self.has(Flaw::TornIndex)).map(|(through, _)| (through, false));
            (next.left.crashes, next.gateways[own]) =
                (next.left.crashes - 1, Gateway { file: torn, ..Gateway::default() });
            next.write = state.write.map(|writer| writer.filter(|&it| it != own));
        });
    }

    fn signing_steps(&self, state: &State, own: usize, step: Step) {
        let gateway = state.gateways[own];
        step(state.left.claims > 0, "claims a block", &|next| {
            next.gateways[own].won |= 1 << state.claimed;
            (next.left.claims, next.claimed) = (next.left.claims - 1, next.claimed + 1);
        });
        step(self.have_key_files[own], "brings its key file up to date", &|next| {
            let has_key = state.record.is_some() && !self.has(Flaw::SkipsGap);
            next.gateways[own].file = Some((state.position, has_key));
        });
        step(self.has(Flaw::EarlyLog) && gateway.ready.is_none(), "reads the log", &|next| {
            next.gateways[own].saw_question = state.question.is_some();
        });
        let is_heard = gateway.has_caller || gateway.has_call && self.has(Flaw::SignsUnheard);
        let has_row = gateway.is_journaled && (state.has_row || self.has(Flaw::RemembersRow));
        let newest = gateway.won.checked_ilog2().map(|block| block as u8);
        let Some(block) = newest.or(self.has(Flaw::Unclaimed).then_some(state.claimed)) else { return };
        match gateway.ready {
            None if state.left.signs > 0 && (gateway.has_call || has_row || gateway.has_signed) => {
                let checked = gateway.file.filter(|&(_, has_key)| !has_key).map(|(through, _)| Some(through));
                for checked in checked.into_iter().chain([None]) {
                    step(true, "takes a sequence, and looks the key up", &|next| {
                        next.left.signs -= 1;
                        next.gateways[own].ready = Some(((block, checked), false));
                    });
                }
            }
            None => {}
            Some((request, false)) => step(true, "sees whether the order is wanted", &|next| {
                let is_wanted = is_heard || has_row && !self.finds_denial(state, gateway, request);
                next.gateways[own].ready =
                    (is_wanted || self.has(Flaw::SignsUnwanted)).then_some((request, true));
            }),
            Some(((taken, checked), true)) => step(true, "signs", &|next| {
                let late = gateway.file.filter(|_| self.has(Flaw::LatePosition)).map(|(through, _)| through);
                let block = if self.has(Flaw::LateSequence) { block } else { taken };
                next.wire.insert((block, checked.map(|read| late.unwrap_or(read))));
                (next.gateways[own].ready, next.gateways[own].has_signed) = (None, true);
                next.gateways[own].owes_update |= gateway.is_journaled && self.has(Flaw::BlindUpdate);
                next.has_row &= !self.has(Flaw::EarlyDelete);
            }),
        }
    }

    /// Whether a gateway finds another store's question in the log. It may lag, and so reads only up to its claim and its position.
    fn finds_denial(&self, state: &State, gateway: Gateway, (block, checked): Request) -> bool {
        let is_read =
            |(claimed, probe): (u8, Option<u8>)| block >= claimed || probe.is_some() && checked >= probe;
        match self.flaw {
            Some(Flaw::DenialUnheeded) => false,
            Some(Flaw::EarlyLog) => gateway.saw_question,
            _ => state.question.is_some_and(is_read),
        }
    }

    fn look_up_steps(&self, state: &State, step: Step) {
        let gateway = state.gateways[0];
        let is_free = !state.is_in_tree && !state.is_book_open;
        let mut go = |can, does, stage| step(can, does, &|next| next.look_up = stage);
        match state.look_up {
            LookUp::Unbegun => {
                let is_empty = !state.has_row && (state.write.is_none() || self.has(Flaw::WriteUnawaited));
                let passes = is_empty
                    || !self.share_a_store
                    || self.has(Flaw::JournalUnread)
                    || self.has(Flaw::JournalLast);
                let is_flying = gateway.has_signed || gateway.ready.is_some();
                step(passes && !is_flying, "begins a look-up", &|next| {
                    next.look_up = LookUp::Begun(state.floor);
                    next.is_excused = state.gateways.iter().any(|it| it.has_caller);
                });
            }
            LookUp::Begun(floor) => {
                let question = |probe| (!self.share_a_store).then_some((state.claimed, probe));
                step(is_free, "asks the ledger", &|next| {
                    next.look_up = if self.has(Flaw::NoFence) { LookUp::Free } else { LookUp::Asked(floor) };
                    next.question = question(None);
                });
                step(self.have_key_files[0] && !state.is_in_tree, "has a probe run", &|next| {
                    (next.is_book_open, next.position) = (true, state.position + 1);
                    next.stamps[0] =
                        if self.has(Flaw::ProbeOnlyAsks) { state.stamps[0] } else { next.position };
                    (next.look_up, next.question) =
                        (LookUp::Probed(next.position), question(Some(next.position)));
                });
            }
            LookUp::Asked(floor) => {
                let floor = if self.has(Flaw::LateFloor) { state.floor } else { floor };
                let is_alone = (floor..state.claimed).all(|block| gateway.won >> block & 1 == 1);
                go(
                    true,
                    "reads the window",
                    if is_alone { LookUp::Free } else { LookUp::Fencing(state.claimed) },
                );
            }
            LookUp::Fencing(end) => {
                go(state.floor >= end && (is_free || self.has(Flaw::AsksOnce)), "asks again", LookUp::Free);
            }
            LookUp::Probed(position) => {
                let is_free = gateway.file.is_some_and(|(through, has_key)| through >= position && !has_key);
                go(is_free, "finds no record", LookUp::Free);
            }
            LookUp::Free => {
                go(!(self.has(Flaw::JournalLast) && state.has_row), "answers 404", LookUp::Denied)
            }
            LookUp::Denied => {}
        }
    }
}

impl Rules for Gateways {
    type State = State;

    fn start(&self) -> State {
        State { left: self.budget, ..State::default() }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut take = |who, steps: &dyn Fn(Step)| {
            steps(&mut |can, does, change| {
                if can {
                    let mut next = state.clone();
                    change(&mut next);
                    next.wire.retain(|&(block, _)| block >= next.floor);
                    moves.push(Move { who, does, fair: false, next });
                }
            });
        };
        take("the ledger", &|step| self.ledger_steps(state, step));
        for (own, who) in ["the first gateway", "the second gateway"].into_iter().enumerate() {
            take(who, &|step| self.call_steps(state, own, step));
            take(who, &|step| self.signing_steps(state, own, step));
        }
        if self.looks_up {
            take("the first gateway", &|step| self.look_up_steps(state, step));
        }
        // A second use ends the search, and each further one would be a new state.
        moves.retain(|_| state.uses < 2);
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let is_unused = state.uses == 0;
        [
            (state.uses > 1, TWICE),
            (state.look_up == LookUp::Denied && !state.is_excused && !is_unused, DENIED),
            (state.is_promised && !state.has_row && is_unused, FORGOTTEN),
            (is_unused && self.is_behind(state, state.position), STUCK),
        ]
        .into_iter()
        .find_map(|(is_broken, promise)| is_broken.then_some(promise))
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
