//! The archive in a folder, and in S3.

mod s3;
mod strict;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::SocketAddr;

use epochal_archive::{Bucket, Purpose};
use epochal_storage::{Archive, Disk, FaultyDisk};

fn s3(address: SocketAddr, location: &str, secret: &str) -> Bucket {
    let mut settings = s3::settings(address);
    settings.insert("secret_access_key".into(), secret.into());
    Bucket::open(location, &settings, Purpose::Own).unwrap()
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
    assert_eq!(bucket.size_of("small").unwrap(), Some(1000));
    assert_eq!(bucket.size_of("absent").unwrap(), None);
    assert_eq!(bucket.get("absent", 0..1).unwrap_err().kind(), ErrorKind::NotFound);
}

fn begin(folder: &std::path::Path) -> Bucket {
    std::fs::create_dir_all(folder).unwrap();
    std::fs::write(folder.join(epochal_archive::MARKER), "").unwrap();
    Bucket::open(folder.to_str().unwrap(), &BTreeMap::new(), Purpose::Own).unwrap()
}

#[test]
fn a_missing_bucket_or_folder_is_not_taken_for_a_missing_object() {
    let root = tempfile::tempdir().unwrap();
    let (_server, address) = s3::serve(root.path());
    let folder = root.path().join("unmounted");
    let unmounted = begin(&folder);
    std::fs::remove_dir_all(folder).unwrap();
    for bucket in [unmounted, s3(address, "s3://mistyped", "secret"), s3(address, "s3://history", "wrong")] {
        assert_ne!(bucket.get("any", 0..1).unwrap_err().kind(), ErrorKind::NotFound, "{bucket:?}");
        assert!(bucket.size_of("any").is_err(), "{bucket:?}");
        bucket.uncache("any");
    }
    assert!(!root.path().join("unmounted").exists());
}

/// A mount point is another folder, and an empty one, while its disk is not mounted.
#[test]
fn an_empty_mount_point_is_not_taken_for_an_archive_that_has_lost_everything() {
    let root = tempfile::tempdir().unwrap();
    let [folder, disk] = ["archive", "disk"].map(|name| root.path().join(name));
    let (location, file) = (folder.to_str().unwrap(), FaultyDisk::new(0).create("object").unwrap());
    let running = begin(&folder);
    running.put("object", &*file).unwrap();

    std::fs::rename(&folder, &disk).unwrap();
    std::fs::create_dir(&folder).unwrap();
    let restarted = Bucket::open(location, &BTreeMap::new(), Purpose::Own).unwrap();
    for bucket in [&running, &restarted] {
        assert!(bucket.size_of("object").is_err() && bucket.objects().is_err());
        assert_ne!(bucket.get("object", 0..1).unwrap_err().kind(), ErrorKind::NotFound);
        assert!(bucket.put("other", &*file).is_err());
    }

    // This fails if anything was written to the wrong disk.
    std::fs::rename(&disk, &folder).unwrap();
    for bucket in [&running, &restarted] {
        assert_eq!(bucket.objects().unwrap(), [("object".into(), 0)]);
    }
    std::fs::remove_file(folder.join("object")).unwrap();
    assert_eq!(restarted.size_of("object").unwrap(), None, "the same folder, emptied, is a loss");
}

/// Opening a named pipe blocks, as every call does on a network file system whose server has gone.
#[test]
fn a_folder_that_hangs_fails_an_upload_and_does_not_hold_it_for_ever() {
    let folder = tempfile::tempdir().unwrap();
    let pipe = folder.path().join("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let bucket = begin(folder.path());
    let (done, outcome) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        // These take up every thread that the bucket has.
        let reads = [(); 8].map(|()| scope.spawn(|| bucket.get("pipe", 0..1)));
        reads.into_iter().for_each(|read| assert!(read.join().unwrap().is_err()));
        scope.spawn(|| done.send(bucket.put("object", &*FaultyDisk::new(0).create("object").unwrap())));
        let outcome = outcome.recv_timeout(std::time::Duration::from_secs(60));
        let writer = std::fs::File::options().read(true).write(true).open(&pipe).unwrap();
        std::fs::remove_file(&pipe).unwrap();
        assert!(matches!(outcome, Ok(Err(_))), "{outcome:?}");
        writer
    });
}

#[test]
fn a_folder_gives_back_what_was_put() {
    let folder = tempfile::tempdir().unwrap();
    assert_round_trip(&begin(&folder.path().join("new")));
}

#[test]
fn s3_gives_back_what_was_put_under_its_own_prefix_and_to_the_right_key() {
    let root = tempfile::tempdir().unwrap();
    let (_server, address) = s3::serve(root.path());
    assert_round_trip(&s3(address, "s3://history/bank/one", "secret"));
    assert_eq!(s3(address, "s3://history/bank", "secret").objects().unwrap(), []);
    assert!(s3(address, "s3://history/bank/one", "wrong").get("small", 0..1).is_err());
}

#[test]
fn a_server_that_never_answers_holds_up_one_read_and_not_the_next() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let bucket = s3(silent.local_addr().unwrap(), "s3://history", "secret");
    assert_eq!(bucket.get("any", 0..1).unwrap_err().kind(), ErrorKind::TimedOut);
    // A read that went out now would be refused instead.
    drop(silent);
    assert_eq!(bucket.get("any", 0..1).unwrap_err().kind(), ErrorKind::TimedOut);
}

#[test]
fn an_unknown_scheme_or_setting_is_refused() {
    assert!(Bucket::open("ftp://host", &BTreeMap::new(), Purpose::Own).is_err());
    assert!(Bucket::open("s3://history", &[("colour".into(), "red".into())].into(), Purpose::Read).is_err());
}

#[test]
fn a_folder_is_listed_whatever_else_it_holds() {
    use std::os::unix::ffi::OsStrExt;
    use std::os::unix::fs::{DirBuilderExt, symlink};

    let folder = tempfile::tempdir().unwrap();
    let (bucket, path) =
        (begin(folder.path()), |name: &[u8]| folder.path().join(std::ffi::OsStr::from_bytes(name)));
    std::fs::DirBuilder::new().mode(0o000).create(path(b"lost+found")).unwrap();
    for name in [&b"Icon\r"[..], b"caf\xe9.txt", b"object#1"] {
        std::fs::write(path(name), "stray").unwrap();
    }
    for (target, name) in [(".", "here"), ("loop", "loop"), ("gone", "dangling")] {
        symlink(target, path(name.as_bytes())).unwrap();
    }
    let expected = Vec::from_iter((1000..3100).map(|number| (format!("log-{number}"), 1)));
    expected.iter().for_each(|(name, _)| std::fs::write(path(name.as_bytes()), "x").unwrap());
    let mut objects = bucket.objects().unwrap();
    objects.sort();
    assert_eq!(objects, expected);
    std::fs::remove_dir(path(b"lost+found")).unwrap();
}

#[test]
fn objects_go_under_the_prefix_as_written_unless_an_earlier_release_began_them_under_its_encoding() {
    let root = tempfile::tempdir().unwrap();
    let (_server, address) = s3::serve(root.path());
    std::fs::create_dir(root.path().join("history/old%7E1")).unwrap();
    std::fs::write(root.path().join("history/old%7E1/first"), "kept").unwrap();
    for (prefix, folder, objects) in [("zürich~1", "zürich~1", 1), ("old~1", "old%7E1", 2)] {
        let bucket = s3(address, &format!("s3://history/{prefix}"), "secret");
        bucket.put("next", &*FaultyDisk::new(0).create("next").unwrap()).unwrap();
        assert!(root.path().join("history").join(folder).join("next").exists(), "{prefix}");
        assert_eq!((bucket.objects().unwrap().len(), bucket.size_of("next").unwrap()), (objects, Some(0)));
    }
}
