//! What is believed and what is refused, given who signed it.

mod certificates;
mod evidence;
mod light_client;
mod office;
mod timeouts;
