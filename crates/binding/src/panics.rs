//! Keeps a panic from the host.
//!
//! Tokio catches the panic of a task, and the client's locks do not poison. So a client could go on with its state half
//! changed. A hook therefore ends the core on any of whose threads a panic begins.

use std::cell::OnceCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use crate::{Failure, Kind};

type OnPanic = Box<dyn Fn(Failure)>;

thread_local! {
    static ON_PANIC: OnceCell<OnPanic> = const { OnceCell::new() };
}

/// A request may have been sent before the panic.
fn failure(message: Option<&str>) -> Failure {
    Kind::Unknown.because(format!(
        "the SDK has a bug, which you should report ({}); the outcome is unknown, so make a new client and resend the same",
        message.unwrap_or("it panicked")
    ))
}

/// Runs something on one of the host's threads, and turns its panic into a failure.
pub fn caught<T>(work: impl FnOnce() -> Result<T, Failure>) -> Result<T, Failure> {
    panic::catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        Err(failure(panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied())))
    })
}

/// Has `on_panic` called if this thread panics, before it unwinds. The hook is the library's own, and no other's in the process.
pub fn watch_thread(on_panic: impl Fn(Failure) + 'static) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            _ = ON_PANIC.try_with(|own| own.get().map(|on_panic| on_panic(failure(panic.payload_as_str()))));
            print(panic);
        }));
    });
    ON_PANIC.with(|own| _ = own.set(Box::new(on_panic)));
}

#[test]
fn a_panic_on_the_callers_thread_becomes_a_failure() {
    let Failure { message, kind } = caught::<()>(|| panic!("at {}", std::hint::black_box(7))).unwrap_err();
    assert_eq!((kind, message.contains("(at 7)")), (Kind::Unknown, true));
}
