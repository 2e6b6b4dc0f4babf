//! Where segments end.

use epochal_storage::{Disk, Options};

use crate::node::options;
use crate::reread::long_log_with;

#[test]
fn a_stagger_shortens_the_first_segment_and_no_other() {
    let (disk, ..) = long_log_with(Options { segment_bytes: 4 << 20, stagger_bytes: 3 << 20, ..options() });
    let mut names = disk.list().unwrap();
    names.retain(|name| name.starts_with("log-") && !name.contains('.'));
    names.sort();
    let mib = names.iter().map(|name| disk.open(name).unwrap().unwrap().size().unwrap() >> 20);
    assert_eq!(Vec::from_iter(mib.skip_while(|&mib| mib == 0).take(3)), [1, 4, 4]);
}
