//! A core whose one endpoint takes connections, and never answers.

use std::net::TcpListener;
use std::time::Duration;

use epochal_binding::messages::{Call, In, Out, Settings};
use epochal_binding::{Core, Failure, Kind};
use epochal_client::trust_file;
use epochal_protocol::codec::encode;
use epochal_protocol::{AccountId, CertifiedCheckpoint, LightClient, Receipt};

use crate::blob;

const WAIT: Duration = Duration::from_secs(60);

struct Scene {
    core: Core,
    _silent: TcpListener,
    _folder: tempfile::TempDir,
}

impl Scene {
    fn new() -> Self {
        let (silent, folder) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
        let (genesis, file) =
            (blob::<CertifiedCheckpoint>("checkpoint 0").checkpoint, folder.path().join("trust"));
        trust_file::save(&LightClient::new(genesis.clone()).unwrap(), &file).unwrap();
        let settings = Settings {
            endpoints: vec![format!("http://{}", silent.local_addr().unwrap())],
            digest: None,
            trust_file: Some(file.into()),
            token: None,
            ca_file: None,
            follow_committee: false,
        };
        let scene = Self { core: Core::start().unwrap(), _silent: silent, _folder: folder };
        scene.send([In::Call { id: 0, timeout_ms: 60_000, call: Call::Open(settings) }]);
        assert_eq!(scene.take(), [Out::Answer { id: 0, value: encode(&genesis.network) }]);
        scene
    }

    fn send(&self, messages: impl IntoIterator<Item = In>) {
        self.core.send(&encode(&Vec::from_iter(messages))).unwrap();
    }

    fn take(&self) -> Vec<Out> {
        self.core.take(WAIT).unwrap()
    }
}

fn read(id: u64, timeout_ms: u64) -> In {
    In::Call { id, timeout_ms, call: Call::Balance(AccountId(0)) }
}

fn only_failure(out: &[Out]) -> (Option<u64>, &Failure) {
    match out {
        [Out::Failed { id, failure }] => (Some(*id), failure),
        [Out::Ended { failure }] => (None, failure),
        _ => panic!("{out:?}"),
    }
}

#[test]
fn a_malformed_request_fails_alone_and_a_cancelled_call_is_not_answered() {
    let scene = Scene::new();
    let junk = In::Call { id: 3, timeout_ms: 100, call: Call::Submit { request: vec![1] } };
    scene.send([read(1, 500), read(2, 1_000), junk, In::Cancel { id: 1 }]);
    for expected in [(Some(3), Kind::Malformed), (Some(2), Kind::Unknown)] {
        let out = scene.take();
        let (id, failure) = only_failure(&out);
        assert_eq!((id, failure.kind.clone()), expected);
    }
    assert_eq!(scene.core.send(&[9]).unwrap_err().kind, Kind::Malformed);
}

#[test]
fn submissions_that_are_sent_together_keep_their_own_timeouts_and_are_cancelled_alone() {
    let scene = Scene::new();
    let receipt = blob::<Receipt>("receipt in epoch 1");
    let request = receipt.entry.request().unwrap().0.bytes().to_vec();
    let submit =
        |id, timeout_ms| In::Call { id, timeout_ms, call: Call::Submit { request: request.clone() } };
    scene.send([submit(1, 1_500), submit(2, 300), submit(3, 300), submit(4, 300), In::Cancel { id: 2 }]);
    scene.send([In::Cancel { id: 4 }]);
    for expected in [3, 1] {
        let out = scene.take();
        let (id, failure) = only_failure(&out);
        assert_eq!((id, failure.kind.clone()), (Some(expected), Kind::Unknown));
    }
}

#[test]
fn a_stop_or_a_panic_ends_the_core_with_the_outcome_unknown() {
    let panic = In::Call { id: 2, timeout_ms: 0, call: Call::Panic };
    for (last, words) in [(In::Stop, "was closed"), (panic, "it was asked to")] {
        let scene = Scene::new();
        scene.send([read(1, u64::MAX), last]);
        let out = scene.take();
        let (id, Failure { message, kind }) = only_failure(&out);
        assert_eq!((id, kind, message.contains(words)), (None, &Kind::Unknown, true), "{message}");
        scene.send([read(3, 0)]);
        assert_eq!(scene.take(), []);
    }
}
