//! Two outboxes of one client that each send an order under the same idempotency key.
//!
//! Either may lose its folder at any time. Whatever has been signed may get its entry at any later time, and so may a void or
//! another request of the client's. An outbox may pick any unused sequence, which covers whatever else it has reserved.

use crate::explore::{Move, Rules};

pub const TWICE: &str = "the key pays twice";
pub const FICKLE: &str = "two calls under the key get different outcomes";
pub const UNASKED: &str = "a key is called off that nobody voided";

const SEQUENCES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// The ledger has no rule, and an outbox looks in the log before it signs.
    OnlyASearch,
    /// The ledger drops a tag once the floor has passed it, and an outbox looks in the log before it signs.
    TagsEndAtTheFloor,
    /// An outbox reports a plain void as a call-off, and does not record that under the key.
    UnrecordedCallOff,
    /// A question that takes an order's sequence counts as its void.
    QuestionVoids,
    /// A question uses the key up.
    QuestionClaims,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Kind {
    Order,
    /// A void with the key's tag.
    CallOff,
    /// A late void with the key's tag.
    Question,
    Void,
    Other,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Answer {
    PaidBy(usize),
    CalledOff,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// For each sequence, what used it, and the earlier sequence that it repeats.
    log: [Option<(Kind, Option<usize>)>; SEQUENCES],
    /// What the ledger keeps under the tag.
    first: Option<usize>,
    is_signed: [bool; SEQUENCES],
    /// Whether an outbox has found its order voided, and so signs a call-off.
    calls_off: bool,
    folders: [Option<usize>; 2],
    payments: u8,
    answer: Option<Answer>,
    is_fickle: bool,
}

pub struct Outboxes(pub Option<Flaw>);

impl Outboxes {
    fn execute(&self, mut state: State, sequence: usize, kind: Kind) -> State {
        let is_tagged = !matches!(kind, Kind::Void | Kind::Other);
        let is_kept = |first: &usize| match self.0 {
            Some(Flaw::OnlyASearch) => false,
            Some(Flaw::TagsEndAtTheFloor) => state.log[..*first].contains(&None),
            _ => true,
        };
        let repeats = state.first.filter(|first| is_tagged && is_kept(first));
        if is_tagged && repeats.is_none() && (kind != Kind::Question || self.0 == Some(Flaw::QuestionClaims))
        {
            state.first = Some(sequence);
            state.payments += u8::from(kind == Kind::Order);
        }
        state.log[sequence] = Some((kind, repeats));
        state
    }
}

impl State {
    /// Answers a call from the entry of a request with the key's tag.
    fn answering(mut self, sequence: usize) -> Self {
        let first = self.log[sequence].and_then(|(_, repeats)| repeats).unwrap_or(sequence);
        let answer = match self.log[first] {
            Some((Kind::Order, _)) => Answer::PaidBy(first),
            _ => Answer::CalledOff,
        };
        self.is_fickle |= self.answer.replace(answer).is_some_and(|before| before != answer);
        self
    }

    fn kind_at(&self, sequence: usize) -> Option<Kind> {
        self.log[sequence].map(|(kind, _)| kind)
    }
}

impl Rules for Outboxes {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let is = |flaw| self.0 == Some(flaw);
        let mut moves = Vec::new();
        let mut add = |who, does, next| moves.push(Move { who, does, fair: false, next });
        let with_kind = |kind| (0..SEQUENCES).filter(move |&sequence| state.kind_at(sequence) == kind);
        for sequence in with_kind(None) {
            for (kind, is_possible, does) in [
                (Kind::Order, state.is_signed[sequence], "executes an order"),
                (Kind::CallOff, state.calls_off, "executes a call-off"),
                (Kind::Question, true, "executes a question"),
                (Kind::Void, true, "executes a void"),
                (Kind::Other, true, "executes another request"),
            ] {
                if is_possible {
                    add("the ledger", does, self.execute(*state, sequence, kind));
                }
            }
        }
        for (host, who) in ["outbox A", "outbox B"].into_iter().enumerate() {
            let mut emptied = *state;
            let stored = emptied.folders[host].take();
            add(who, "loses its folder", emptied);
            let taker = match stored.map(|sequence| state.kind_at(sequence)) {
                Some(None) => continue,
                Some(Some(Kind::Question)) if is(Flaw::QuestionVoids) => Kind::Void,
                taker => taker.flatten().unwrap_or(Kind::Other),
            };
            match (stored, taker) {
                (Some(own), Kind::Order | Kind::CallOff) => add(who, "answers", state.answering(own)),
                (Some(own), Kind::Void) if is(Flaw::UnrecordedCallOff) => {
                    add(who, "reports the void", state.answering(own));
                }
                (_, Kind::Void) => {
                    add(who, "signs a call-off", State { calls_off: true, ..*state });
                    with_kind(Some(Kind::CallOff)).for_each(|at| add(who, "answers", state.answering(at)));
                }
                _ if state.first.is_some() && (is(Flaw::OnlyASearch) || is(Flaw::TagsEndAtTheFloor)) => {}
                _ => {
                    for sequence in with_kind(None) {
                        let mut next = *state;
                        (next.folders[host], next.is_signed[sequence]) = (Some(sequence), true);
                        add(who, "signs its order", next);
                    }
                }
            }
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let is_called_off = state.answer == Some(Answer::CalledOff);
        if state.payments > 1 {
            Some(TWICE)
        } else if state.is_fickle || (is_called_off && state.payments > 0) {
            Some(FICKLE)
        } else {
            (is_called_off && !state.log.contains(&Some((Kind::Void, None)))).then_some(UNASKED)
        }
    }

    /// Only safety is checked, since the sequences run out.
    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
