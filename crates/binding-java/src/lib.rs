//! [`epochal_binding`] as Java sees it: the methods of the class `epochal.core.Native`.
//!
//! Each gives a byte that says whether it has failed, and then its answer or its [`Failure`]. The library never calls Java.

// A panic must not abort the JVM. So under a profile whose panics abort, the library is empty: build it with `--profile native`.
#![cfg(any(panic = "unwind", doc))]

mod handles;

use std::time::Duration;

use epochal_binding::messages::Out;
use epochal_binding::{Core, Failure, Object};
use epochal_protocol::codec::encode;
use jni::errors::ThrowRuntimeExAndDefault;
use jni::objects::{JByteArray, JClass};
use jni::{EnvUnowned, jni_mangle};

use crate::handles::Handles;

/// The taking thread then only calls again.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

static CORES: Handles<Core> = Handles::new();
static OBJECTS: Handles<Object> = Handles::new();

/// A panic that the binding has not caught becomes a `RuntimeException`.
fn answer<'a>(
    mut env: EnvUnowned<'a>,
    given: Option<JByteArray<'a>>,
    work: impl FnOnce(&[u8]) -> Result<Vec<u8>, Failure>,
) -> JByteArray<'a> {
    env.with_env(|env| {
        let given = given.map(|given| env.convert_byte_array(&given)).transpose()?;
        env.byte_array_from_slice(&match work(&given.unwrap_or_default()) {
            Ok(value) => [&[0], &value[..]].concat(),
            Err(failure) => encode(&(true, failure)),
        })
    })
    .resolve::<ThrowRuntimeExAndDefault>()
}

/// Gives the handle of a new core.
#[jni_mangle("epochal.core.Native")]
pub fn start<'a>(env: EnvUnowned<'a>, _: JClass<'a>) -> JByteArray<'a> {
    #[cfg(target_os = "linux")]
    epochal_client::set_locker(lock_open_file);
    answer(env, None, |_| Ok(CORES.add(Core::start()?)))
}

/// Each class loader has its own copy of this library, and an ordinary record lock would not keep two of them apart. This kind
/// does, and it conflicts with the ordinary locks of other programs.
#[cfg(target_os = "linux")]
fn lock_open_file(file: &std::fs::File) -> std::io::Result<()> {
    use nix::fcntl::{FcntlArg, fcntl};
    use nix::libc::{F_WRLCK, SEEK_SET, flock};

    let whole = flock { l_type: F_WRLCK as _, l_whence: SEEK_SET as _, l_start: 0, l_len: 0, l_pid: 0 };
    Ok(fcntl(file, FcntlArg::F_OFD_SETLK(&whole)).map(drop)?)
}

/// Gives nothing.
#[jni_mangle("epochal.core.Native")]
pub fn send<'a>(env: EnvUnowned<'a>, _: JClass<'a>, core: i64, messages: JByteArray<'a>) -> JByteArray<'a> {
    answer(env, Some(messages), |messages| CORES.get(core)?.send(messages).map(|()| Vec::new()))
}

/// Waits, and gives each message as a kind, a number and counted bytes. So Java reads of each only what it needs.
#[jni_mangle("epochal.core.Native")]
pub fn take<'a>(env: EnvUnowned<'a>, _: JClass<'a>, core: i64) -> JByteArray<'a> {
    let frame = |message| match message {
        Out::Answer { id, value: bytes } | Out::Receipt { id, entry: bytes } => Some((0u8, id, bytes)),
        Out::Failed { id, failure } => Some((1, id, encode(&failure))),
        Out::Sign { question, key, message } => Some((2, question, encode(&(key, message)))),
        Out::Log { text } => Some((3, 0, encode(&text))),
        Out::Ended { failure } => Some((4, 0, encode(&failure))),
        // Java's receipt is only its entry.
        Out::Proof { .. } => None,
    };
    answer(env, None, |_| {
        Ok(encode(&Vec::from_iter(CORES.get(core)?.take(LONGEST_WAIT)?.into_iter().filter_map(frame))))
    })
}

/// Gives the handle of the object that stands for the core's client.
#[jni_mangle("epochal.core.Native")]
pub fn client<'a>(env: EnvUnowned<'a>, _: JClass<'a>, core: i64) -> JByteArray<'a> {
    answer(env, None, |_| Ok(OBJECTS.add(CORES.get(core)?.client()?)))
}

/// Gives the handle of a new object.
#[jni_mangle("epochal.core.Native")]
pub fn make<'a>(env: EnvUnowned<'a>, _: JClass<'a>, make: JByteArray<'a>) -> JByteArray<'a> {
    answer(env, Some(make), |make| Ok(OBJECTS.add(Object::new(make)?)))
}

/// Gives the method's answer.
#[jni_mangle("epochal.core.Native")]
pub fn call<'a>(env: EnvUnowned<'a>, _: JClass<'a>, object: i64, method: JByteArray<'a>) -> JByteArray<'a> {
    answer(env, Some(method), |method| OBJECTS.get(object)?.call(method))
}

/// Gives the function's answer.
#[jni_mangle("epochal.core.Native")]
pub fn compute<'a>(env: EnvUnowned<'a>, _: JClass<'a>, function: JByteArray<'a>) -> JByteArray<'a> {
    answer(env, Some(function), epochal_binding::compute)
}

/// Drops a core or an object, and gives nothing.
#[jni_mangle("epochal.core.Native")]
pub fn release<'a>(env: EnvUnowned<'a>, _: JClass<'a>, handle: i64) -> JByteArray<'a> {
    answer(env, None, |_| {
        drop((CORES.remove(handle), OBJECTS.remove(handle)));
        Ok(Vec::new())
    })
}
