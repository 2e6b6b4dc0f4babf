//! Answering clients' reads. Every answer is proved under the commit proof of the committed ledger.

mod balances;
mod epoch_gate;
mod gate;
mod inquiry;
mod read_index;
mod reads;
mod trail;

pub(crate) use balances::Balances;
pub(crate) use epoch_gate::EpochGate;
pub(crate) use gate::{Gate, GateInputs, GateKeeper};
pub(crate) use inquiry::Inquiry;
pub(crate) use read_index::{Coverage, ReadIndex};
pub(crate) use reads::{OpenCall, Reads, Routed};
pub(crate) use trail::Trail;
