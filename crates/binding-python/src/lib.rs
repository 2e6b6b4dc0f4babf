//! The module `epochal._native`: [`epochal_binding`] as Python sees it. `sdk/python/src/epochal/_native.pyi` has its types.

// A panic must not abort the interpreter. So under a profile whose panics abort, the library is empty: build it with `--profile native`.
#![cfg(any(panic = "unwind", doc))]

use std::time::Duration;

use epochal_binding::messages::Out;
use epochal_binding::{self as binding, Failure};
use epochal_protocol::codec::encode;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

pyo3::create_exception!(_native, Failed, PyException, "Its one argument is the encoding of a failure.");

fn raise(failure: Failure) -> PyErr {
    Failed::new_err((encode(&failure),))
}

#[pyclass(frozen, module = "epochal._native")]
struct Core(binding::Core);

#[pymethods]
impl Core {
    #[new]
    fn new() -> PyResult<Self> {
        binding::Core::start().map(Self).map_err(raise)
    }

    fn send(&self, messages: &[u8]) -> PyResult<()> {
        self.0.send(messages).map_err(raise)
    }

    /// Each message as its variant's number, its first number or else 0, and the rest. Python would be slow to cut them apart.
    fn take<'py>(&self, py: Python<'py>) -> PyResult<Vec<(u8, u64, Bound<'py, PyBytes>)>> {
        let split = |message| {
            let (variant, number, rest) = match message {
                Out::Answer { id, value } => (0, id, value),
                Out::Receipt { id, entry } => (1, id, entry),
                Out::Proof { page } => (2, 0, page),
                Out::Failed { id, failure } => (3, id, encode(&failure)),
                Out::Sign { question, key, message } => (4, question, encode(&(key, message))),
                Out::Log { text } => (5, 0, text.into_bytes()),
                Out::Ended { failure } => (6, 0, encode(&failure)),
            };
            (variant, number, PyBytes::new(py, &rest))
        };
        Ok(self.0.take(Duration::ZERO).map_err(raise)?.into_iter().map(split).collect())
    }

    fn bell(&self) -> PyResult<i32> {
        self.0.bell().map_err(raise)
    }

    fn client(&self) -> PyResult<Object> {
        self.0.client().map(Object).map_err(raise)
    }
}

#[pyclass(frozen, module = "epochal._native")]
struct Object(binding::Object);

#[pymethods]
impl Object {
    #[new]
    fn new(py: Python<'_>, make: &[u8]) -> PyResult<Self> {
        py.detach(|| binding::Object::new(make)).map(Self).map_err(raise)
    }

    /// It keeps the interpreter's lock, which could take far longer to get back than the call does.
    fn call(&self, method: &[u8]) -> PyResult<Vec<u8>> {
        self.0.call(method).map_err(raise)
    }

    fn call_blocking(&self, py: Python<'_>, method: &[u8]) -> PyResult<Vec<u8>> {
        py.detach(|| self.0.call(method)).map_err(raise)
    }
}

#[pyfunction]
fn compute(function: &[u8]) -> PyResult<Vec<u8>> {
    binding::compute(function).map_err(raise)
}

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<Core>()?;
    module.add_class::<Object>()?;
    module.add_function(wrap_pyfunction!(compute, module)?)?;
    module.add("Failed", module.py().get_type::<Failed>())
}
