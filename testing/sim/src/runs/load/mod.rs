//! A run under open-loop load, which takes the lab's flags and prints the lab's figures, in simulated time.

mod events;
mod options;
mod report;
mod run;
mod utilisation;

pub use self::options::Load;
pub use self::report::{Report, Span};
pub use self::utilisation::Utilisation;
