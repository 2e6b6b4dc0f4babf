//! Pins the bytes on disk. If these fail, nodes cannot read their own data after an upgrade: raise the format
//! in `frame.rs` and go on reading the old one. `EPOCHAL_BLESS=1` rewrites the fixture that no release has written.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochal_consensus::Keyring;
use epochal_protocol::codec;
use epochal_storage::{Disk, FaultyDisk, Store, StoreError};

use crate::archive::{archived, pruning};
use crate::chain::{BLOCKS, CHAIN, voting_key};
use crate::node::{Node, founded};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-2.bin");
/// The keys folder alone has a later format.
const KEYS_FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/keys-3.bin");

/// Each file's size, and its sectors that are not zeros.
type Image = BTreeMap<String, (u64, BTreeMap<u64, Vec<u8>>)>;

fn image(disk: &FaultyDisk) -> Image {
    let file = |name: String| {
        let file = disk.open(&name).unwrap().unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        let sectors = (0..).step_by(512).zip(bytes.chunks(512).map(<[u8]>::to_vec));
        (
            name,
            (bytes.len() as u64, sectors.filter(|(_, bytes)| bytes.iter().any(|&byte| byte != 0)).collect()),
        )
    };
    disk.list().unwrap().into_iter().map(file).collect()
}

fn disk(image: Image) -> FaultyDisk {
    let disk = FaultyDisk::new(0);
    for (name, (size, sectors)) in image {
        let file = disk.create(&name).unwrap();
        sectors.iter().for_each(|(offset, bytes)| file.write_at(*offset, bytes).unwrap());
        file.set_size(size).unwrap();
    }
    disk
}

/// The data, the keys and the archive, with a file of every kind.
fn written() -> [Image; 3] {
    let (data, keys, archive) = (founded(0), FaultyDisk::new(0), FaultyDisk::new(0));
    let (keyring, record) = Keyring::founding(CHAIN.checkpoint.clone(), voting_key(1));
    Store::init_keys(Arc::new(keys.clone()), &keyring, &record).unwrap();
    (1..BLOCKS).for_each(|height| Node::open(&data).unwrap().run_to(height).unwrap());
    data.remove(data.list().unwrap().iter().find(|name| name.starts_with("log-")).unwrap()).unwrap();
    let mut node = Node::open(&data).unwrap();
    while node.backfill().unwrap() {}
    drop(node);
    archived(&data, pruning(&archive)).unwrap();
    for kind in ["log-", "fill-", ".index", ".manifest", "senders-", "checkpoint-"] {
        assert!(data.list().unwrap().iter().any(|name| name.contains(kind)), "no {kind}");
    }
    [data, keys, archive].map(|disk| image(&disk))
}

#[test]
fn the_pinned_format_is_what_is_written_and_can_be_read() {
    let written = written();
    if std::env::var_os("EPOCHAL_BLESS").is_some() {
        std::fs::write(KEYS_FIXTURE, codec::encode(&written[1])).unwrap();
    }
    let [data, _, archive]: [Image; 3] = codec::decode(&std::fs::read(FIXTURE).unwrap()).unwrap();
    let pinned = [data, codec::decode(&std::fs::read(KEYS_FIXTURE).unwrap()).unwrap(), archive];
    for (written, pinned) in written.iter().zip(&pinned) {
        // Parity and bridges are optional, and the fixture is from before them. `disk/parity.rs` pins its own.
        let mut names = written
            .keys()
            .chain(pinned.keys())
            .filter(|name| !name.starts_with("parity-") && *name != "bridges");
        let changed = names.find(|name| written.get(*name) != pinned.get(*name));
        assert_eq!(changed, None, "the bytes on disk have changed; see the top of this file");
    }

    let [data, keys, archive] = pinned.map(disk);
    let mut node = Node::open_with(&data, pruning(&archive)).unwrap();
    assert!(node.committed == BLOCKS && node.serves_all(BLOCKS));
    let (_, recovered) = Store::open(Arc::new(data), Arc::new(keys), pruning(&archive)).unwrap();
    assert!(recovered.signing.unwrap().0.public_keys().eq([voting_key(1).public()]));
}

#[test]
fn keys_of_the_second_format_open_only_once_they_are_migrated() {
    let pinned: [Image; 3] = codec::decode(&std::fs::read(FIXTURE).unwrap()).unwrap();
    let [data, keys, archive] = pinned.clone().map(disk);
    let open = || Store::open(Arc::new(data.clone()), Arc::new(keys.clone()), pruning(&archive));
    assert!(matches!(open(), Err(StoreError::Unmigrated)) && image(&keys) == pinned[1]);
    assert!(Store::migrate_keys(&keys, |_| Ok::<_, StoreError>(())).unwrap());
    assert!(open().unwrap().1.signing.unwrap().0.public_keys().eq([voting_key(1).public()]));
}

/// Its votes signed no checkpoint.
#[test]
fn the_first_format_is_refused_and_left_as_it_is() {
    let bytes = std::fs::read(FIXTURE.replace("format-2", "format-1")).unwrap();
    let pinned: [Image; 3] = codec::decode(&bytes).unwrap();
    let [data, keys, archive] = pinned.clone().map(disk);
    let opened = Store::open(Arc::new(data.clone()), Arc::new(keys.clone()), pruning(&archive));
    assert!(matches!(opened, Err(StoreError::Format(1))));
    assert!([data, keys, archive].map(|disk| image(&disk)) == pinned);
}
