//! What is believed and what is refused, given who signed it.

mod certificates;
mod evidence;
mod office;
mod trust;
