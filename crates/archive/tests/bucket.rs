//! The archive in a folder, and in a real S3 server that checks signatures.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;

use epochal_archive::Bucket;
use epochal_storage::{Archive, Disk, FaultyDisk};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

/// Serves one bucket, `history`, until the runtime is dropped.
fn serve_s3(root: &Path) -> (Runtime, SocketAddr) {
    std::fs::create_dir(root.join("history")).unwrap();
    let mut builder = S3ServiceBuilder::new(s3s_fs::FileSystem::new(root).unwrap());
    builder.set_auth(SimpleAuth::from_single("bank", "secret"));
    let (service, runtime) = (builder.build(), Runtime::new().unwrap());
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    runtime.spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let http = auto::Builder::new(TokioExecutor::new());
            tokio::spawn(http.serve_connection(TokioIo::new(socket), service.clone()).into_owned());
        }
    });
    (runtime, address)
}

fn s3(address: SocketAddr, location: &str, secret: &str) -> Bucket {
    let endpoint = format!("http://{address}");
    let settings = [
        ("endpoint", &*endpoint),
        ("allow_http", "true"),
        ("access_key_id", "bank"),
        ("secret_access_key", secret),
    ];
    Bucket::open(location, &settings.map(|(key, value)| (key.into(), value.into())).into()).unwrap()
}

fn assert_round_trip(bucket: &Bucket) {
    let sizes = [("large".to_owned(), 20 << 20), ("small".to_owned(), 1000)];
    for (name, size) in &sizes {
        let bytes: Vec<_> = (0..*size).map(|at| (at % 251) as u8).collect();
        let file = FaultyDisk::new(0).create(name).unwrap();
        file.write_at(0, &bytes).unwrap();
        bucket.put(name, &*file).unwrap();
        for range in [0..10, size / 3..size / 2, size - 7..*size] {
            assert!(
                bucket.get(name, range.clone()).unwrap() == bytes[range.start as usize..range.end as usize]
            );
        }
    }
    let mut objects = bucket.objects().unwrap();
    objects.sort();
    assert_eq!(objects, sizes);
    assert!(bucket.get("absent", 0..1).is_err());
}

#[test]
fn a_folder_gives_back_what_was_put() {
    let folder = tempfile::tempdir().unwrap();
    assert_round_trip(&Bucket::open(folder.path().join("new").to_str().unwrap(), &BTreeMap::new()).unwrap());
}

#[test]
fn s3_gives_back_what_was_put_under_its_own_prefix_and_to_the_right_key() {
    let root = tempfile::tempdir().unwrap();
    let (_server, address) = serve_s3(root.path());
    assert_round_trip(&s3(address, "s3://history/bank/one", "secret"));
    assert_eq!(s3(address, "s3://history/bank", "secret").objects().unwrap(), []);
    assert!(s3(address, "s3://history/bank/one", "wrong").get("small", 0..1).is_err());
}

#[test]
fn a_server_that_never_answers_holds_up_one_read_and_not_the_next() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let bucket = s3(silent.local_addr().unwrap(), "s3://history", "secret");
    assert_eq!(bucket.get("any", 0..1).unwrap_err().kind(), std::io::ErrorKind::TimedOut);
    // A read that went out now would be refused instead.
    drop(silent);
    assert_eq!(bucket.get("any", 0..1).unwrap_err().kind(), std::io::ErrorKind::TimedOut);
}

#[test]
fn an_unknown_scheme_or_setting_is_refused() {
    assert!(Bucket::open("ftp://host", &BTreeMap::new()).is_err());
    assert!(Bucket::open("s3://history", &[("colour".into(), "red".into())].into()).is_err());
}
