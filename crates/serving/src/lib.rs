//! What keeps a port open through floods, leaks and renewals. A node, its cosigner and a gateway all use it.
//!
//! | Module | What it owns |
//! |---|---|
//! | [`descriptors`] | how many connections of each kind the limit on open files allows |
//! | [`listen`], [`lobby`] | open ports, and the turns in which their new connections begin |
//! | [`pending`], [`guests`] | the places of connections, before they have authenticated and afterwards |
//! | [`probation`] | how much is read from a caller that has shown no credential |
//! | [`crowding`] | the rule by which all of those share out turns and places |
//! | [`certificate`], [`reload`] | the certificate that a port serves, and when files are to be read again |
//! | [`exposition`], [`trail`], [`signals`] | the page of metrics, files of audit records, and stopping |

#![warn(missing_docs)]

pub mod certificate;
pub mod crowding;
pub mod descriptors;
pub mod exposition;
pub mod guests;
pub mod limits;
pub mod listen;
pub mod lobby;
pub mod pending;
pub mod probation;
pub mod reload;
pub mod signals;
pub mod trail;
