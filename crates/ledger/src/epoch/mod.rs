//! Reconfiguration: how one committee ends and the next is chosen.
//!
//! `roll_call` collects the members' answers on the log and closes the epoch, and `seating` decides the next
//! committee from them. `evidence` slashes equivocators of this or a recent committee, and `history` tracks
//! when a member that has left may switch off. `cosigners` says whose endorsement an answer needs.

pub mod cosigners;
pub mod disaster;
pub mod evidence;
pub mod history;
pub mod overrun;
pub mod roll_call;
pub mod seating;
