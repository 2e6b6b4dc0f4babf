//! The checks that run throughout every simulation. They share as little code as possible with what they check.

pub(crate) mod audit;
pub(crate) mod balances;
pub(crate) mod history;
pub(crate) mod liveness;
pub(crate) mod money;
pub(crate) mod safety;
pub(crate) mod seating;
