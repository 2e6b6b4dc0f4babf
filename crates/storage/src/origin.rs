//! Where the store gets the genesis state from, which it does not keep.

use std::fmt::Debug;

use epochal_ledger::{Genesis, Page, PageIndex};
use epochal_protocol::{Checkpoint, Hash};

use crate::StoreError;

/// What takes each page of a state, with its hash.
pub type PageSink<'a> = &'a mut dyn FnMut(PageIndex, &Page, Hash) -> Result<(), StoreError>;

/// The files that a network was founded from.
pub trait Origin: Debug + Send + Sync {
    /// Builds the first state, as [`Genesis::build`] does.
    fn build(&self, page: PageSink) -> Result<Checkpoint, StoreError>;
}

/// For a network that imported no accounts.
impl Origin for Genesis {
    fn build(&self, page: PageSink) -> Result<Checkpoint, StoreError> {
        Genesis::build(self, std::iter::empty(), page)
    }
}
