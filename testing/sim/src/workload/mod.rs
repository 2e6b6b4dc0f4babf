//! Those who use the network, and those who change its committee.

pub(crate) mod administration;
mod banking;
pub(crate) mod churn;
pub(crate) mod clients;
pub(crate) mod market;
pub(crate) mod traffic;
