//! One idempotency key that a gateway signed without a tag, the import that gives the ledger its tag, and a later gateway's order.
//!
//! A store may be lost, a gateway killed and the network exported at any point. The ledger runs only the first request with the tag,
//! but any number without it. The operator gives no key up, so an import that lacks the old request for good never ends.

use crate::explore::{Move, Rules};

pub const TWICE: &str = "the key has paid twice";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// The old gateway can still sign once the import has begun.
    FormatNotRaised,
    /// The import reads the log while the old request may be on its way.
    NoFence,
    /// The mark is made before the key has its tag.
    MarkFirst,
    /// An order is signed though the ledger lacks the mark.
    NoMarkNeeded,
    /// After an export, an empty store passes for one with no old keys.
    NoFormerStoreNeeded,
}

/// How far the running gateway's import has come.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Step {
    #[default]
    Begun,
    Fenced,
    /// Whether the old request had run.
    Read(bool),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    payments: u8,
    has_old_signed: bool,
    is_old_on_its_way: bool,
    has_old_run: bool,
    is_format_raised: bool,
    step: Step,
    is_import_on_its_way: bool,
    is_order_on_its_way: bool,
    has_tag: bool,
    has_mark: bool,
    is_exported: bool,
    is_old_store_lost: bool,
}

pub struct Import {
    pub flaw: Option<Flaw>,
}

impl Rules for Import {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let (mut moves, has) = (Vec::new(), |flaw| self.flaw == Some(flaw));
        let mut add = |can: bool, who, does, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            moves.extend(can.then_some(Move { who, does, fair: false, next }));
        };
        let may_sign = !state.is_format_raised || has(Flaw::FormatNotRaised);
        add(may_sign && !state.has_old_signed && !state.is_exported, "the old gateway", "signs", &|next| {
            (next.has_old_signed, next.is_old_on_its_way) = (true, true);
        });
        add(state.is_old_on_its_way, "the ledger", "runs the old request", &|next| {
            (next.is_old_on_its_way, next.has_old_run) = (false, true);
            next.payments += 1;
        });
        add(true, "the gateway", "starts", &|next| (next.is_format_raised, next.step) = (true, Step::Begun));
        add(state.is_format_raised && state.step == Step::Begun, "the gateway", "fences", &|next| {
            next.step = Step::Fenced;
            next.is_old_on_its_way &= has(Flaw::NoFence);
        });
        // The log has the old request until an export, and only the old store has it afterwards.
        let can_read = !(state.is_exported && state.is_old_store_lost);
        let goes_on = state.step == Step::Fenced && (can_read || has(Flaw::NoFormerStoreNeeded));
        add(goes_on, "the gateway", "reads the old requests", &|next| {
            let has_run = can_read && state.has_old_run;
            next.step = Step::Read(has_run);
            next.is_import_on_its_way |= has_run;
        });
        add(state.is_import_on_its_way, "the ledger", "runs the import", &|next| {
            (next.is_import_on_its_way, next.has_tag) = (false, true);
        });
        let is_done =
            matches!(state.step, Step::Read(has_run) if !has_run || state.has_tag || has(Flaw::MarkFirst));
        add(is_done, "the gateway", "makes the mark", &|next| next.has_mark = true);
        let may_order = state.is_format_raised && (state.has_mark || has(Flaw::NoMarkNeeded));
        add(may_order, "the gateway", "signs the order", &|next| next.is_order_on_its_way = true);
        add(state.is_order_on_its_way, "the ledger", "runs the order", &|next| {
            next.payments += u8::from(!state.has_tag);
            (next.is_order_on_its_way, next.has_tag) = (false, true);
        });
        add(true, "the bank", "loses the old store", &|next| next.is_old_store_lost = true);
        add(true, "the members", "found a new network from an export", &|next| {
            (next.is_exported, next.step) = (true, Step::Begun);
            (next.is_old_on_its_way, next.is_import_on_its_way, next.is_order_on_its_way) =
                Default::default();
        });
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        (state.payments > 1).then_some(TWICE)
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
