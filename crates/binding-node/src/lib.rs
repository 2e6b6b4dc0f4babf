//! The native module of the Node.js SDK: [`epochal_binding`] as JavaScript sees it. `sdk/node/src/native.ts` has its types.
//!
//! Only JSON crosses, so the SDK needs no codec of its own. The message of each error that is thrown is the JSON of a
//! failure. All work runs under [`caught`], so no panic reaches Node.js.

// A panic must not abort Node.js. So under a profile whose panics abort, the library is empty: build it with `--profile native`.
#![cfg(any(panic = "unwind", doc))]

#[forbid(unsafe_code)]
mod calls;
#[forbid(unsafe_code)]
mod functions;
#[forbid(unsafe_code)]
mod json;
#[forbid(unsafe_code)]
mod keys;
#[forbid(unsafe_code)]
mod link;
#[forbid(unsafe_code)]
mod shown;

use std::cell::RefCell;
use std::sync::Arc;

use epochal_binding::{Failure, Object, caught};
use napi::bindgen_prelude::{AsyncTask, Function, ToNapiValue, TypeName};
use napi::threadsafe_function::ThreadsafeFunctionCallMode::NonBlocking;
use napi::{Env, Error, Result, Task};
use napi_derive::napi;

use crate::json::Hex;
use crate::link::Link;

type Fallible<T> = std::result::Result<T, Failure>;

fn now<T>(work: impl FnOnce() -> Fallible<T>) -> Result<T> {
    caught(work).map_err(|failure| Error::from_reason(shown::failure(failure)))
}

/// Work that may block, for Node's pool of threads.
pub struct Later<T>(Option<Box<dyn FnOnce() -> Fallible<T> + Send>>);

fn later<T>(work: impl FnOnce() -> Fallible<T> + Send + 'static) -> AsyncTask<Later<T>>
where
    Later<T>: Task,
{
    AsyncTask::new(Later(Some(Box::new(work))))
}

impl<T: ToNapiValue + TypeName + Send + 'static> Task for Later<T> {
    type Output = T;
    type JsValue = T;

    fn compute(&mut self) -> Result<T> {
        now(|| self.0.take().expect("a task runs once")())
    }

    fn resolve(&mut self, _: Env, output: T) -> Result<T> {
        Ok(output)
    }
}

/// One client. No method takes `&mut self`, which napi would refuse for as long as the task of a `verify` is open.
#[napi]
pub struct Core(RefCell<Link>);

#[napi]
impl Core {
    /// `deliver` does not keep the process alive. The script does that while it waits for an answer.
    #[napi(constructor)]
    pub fn new(deliver: Function<String, ()>) -> Result<Self> {
        let deliver = deliver.build_threadsafe_function().weak::<true>().build()?;
        now(|| Link::start(move |batch| _ = deliver.call(batch, NonBlocking)).map(|link| Self(link.into())))
    }

    #[napi]
    pub fn call(&self, id: f64, timeout_ms: f64, call: String) -> Result<()> {
        now(|| json::read(&call).map(|call| self.0.borrow_mut().call(id as u64, timeout_ms as u64, call)))
    }

    #[napi]
    pub fn tell(&self, told: String) -> Result<()> {
        now(|| json::read(&told).map(|told| self.0.borrow_mut().tell(told)))
    }

    #[napi]
    pub fn flush(&self) -> Result<()> {
        now(|| self.0.borrow_mut().flush())
    }

    #[napi]
    pub fn verify(&self, receipt: String) -> AsyncTask<Later<String>> {
        let shared = self.0.borrow().shared();
        later(move || shared?.verify(&json::read::<Hex>(&receipt)?.0))
    }
}

/// A secret key, or one in a hardware module.
#[napi]
pub struct Key(Arc<Object>);

#[napi]
impl Key {
    #[napi]
    pub fn apply(&self, to: String) -> Result<String> {
        now(|| keys::apply(&self.0, json::read(&to)?))
    }

    #[napi]
    pub fn apply_later(&self, to: String) -> AsyncTask<Later<String>> {
        let key = self.0.clone();
        later(move || keys::apply(&key, json::read(&to)?))
    }
}

fn key_from(source: &str) -> Fallible<Key> {
    Ok(Key(keys::open(json::read(source)?)?.into()))
}

#[napi]
pub fn open_key(source: String) -> Result<Key> {
    now(|| key_from(&source))
}

#[napi]
pub fn open_key_later(source: String) -> AsyncTask<Later<Key>> {
    later(move || key_from(&source))
}

#[napi]
pub fn compute(wanted: String) -> Result<String> {
    now(|| functions::answer(json::read(&wanted)?))
}
