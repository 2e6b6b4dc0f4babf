//! The record of what this run has sent, by which its failure is judged.

use std::sync::{Mutex, PoisonError};

use crate::exit::Unsettled;

/// What a failure would mean now. It is empty while nothing that this run has sent can settle, or has.
static RECORD: Mutex<Option<Unsettled>> = Mutex::new(None);

/// Call it before anything leaves. It returns what was on record until now.
pub fn record(state: Option<Unsettled>) -> Option<Unsettled> {
    std::mem::replace(&mut RECORD.lock().unwrap_or_else(PoisonError::into_inner), state)
}
